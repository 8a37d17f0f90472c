//! `interlane relay`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use interlane_client::{
    Client, ClientOptions, MessageStatus, NetworkFile, Status,
    parse::{parse_address, parse_chain, parse_hash},
};
use interlane_launcher::{ProcessSettings, listen_for_termination, logging};
use interlane_network::Network;
use interlane_primitives::{Address, ChainId, Hash};
use interlane_relayer::ClearingReport;
use interlane_runtime::{ExitRequest, Runtime};

use crate::network_path::NetworkPath;
use crate::wallet::{delete_sending_record, get_chain_name};

const STATUS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkPath,
    /// Resolve this channel's current messages and their returns, say what was done, and exit
    #[arg(long, num_args = 2, value_names = ["SOURCE", "DESTINATION"], action = clap::ArgAction::Set)]
    channel: Vec<String>,
    /// Likewise for one message, by its id or its transaction's hash. Earlier messages of its channel go first
    #[arg(long, value_name = "HASH", conflicts_with = "channel", value_parser = parse_hash)]
    message: Option<Hash>,
    /// The account that receives the relayer's share of each message's fee, on the message's destination
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address, conflicts_with_all = ["channel", "message"])]
    payee: Option<Address>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let file = args.network.read_file()?;
    logging::initialize_logging(&ProcessSettings::default())?;
    let network = interlane_launcher::create_endpoint(&Runtime::without_storage(), &file, None);
    if let [source, destination] = &args.channel[..] {
        return clear_channel(&network, &file, parse_chain(source, &file)?, parse_chain(destination, &file)?, None)
            .await;
    }
    if let Some(hash) = args.message {
        return clear_messages(&network, &Client::new(file)?, hash).await;
    }
    let config = interlane_relayer::Config { payee: args.payee, ..interlane_relayer::Config::default() };
    let relayer = interlane_relayer::start(&network, Arc::new(file.genesis), config)?;
    tokio::select! {
        () = listen_for_termination()? => Ok(()),
        () = log_status_changes(&relayer) => Ok(()),
        ExitRequest::Error(message) = network.runtime().wait_for_exit_request() => Err(anyhow::anyhow!(message)),
    }
}

async fn clear_channel(
    network: &Network,
    file: &NetworkFile,
    source: ChainId,
    destination: ChainId,
    last_nonce: Option<u64>,
) -> anyhow::Result<()> {
    ensure!(source != destination, "the source and the destination are both chain {source}");
    let timeout = ClientOptions::new(&file.genesis.parameters).timeout;
    let report = tokio::time::timeout(
        timeout,
        interlane_relayer::clear_channel(network, &file.genesis, source, destination, last_nonce),
    )
    .await;
    let ClearingReport { message_nonces, return_count, submitted_count, finalized_height } =
        report.with_context(|| {
            format!("the channel is not clear after {timeout:?}; repeating the command continues from there")
        })??;
    let deliveries = match message_nonces.clone().count() {
        0 => "no message was waiting".to_owned(),
        count => format!("delivered {count} (nonces {} to {})", message_nonces.start, message_nonces.end - 1),
    };
    let [source, destination] = [source, destination].map(|chain| get_chain_name(file, chain));
    println!("Channel {source} -> {destination}: {deliveries}, returned {return_count}.");
    println!("This relayer submitted {submitted_count} entries. Final at base height {finalized_height}.");
    Ok(())
}

async fn clear_messages(network: &Network, client: &Client, hash: Hash) -> anyhow::Result<()> {
    let mut messages =
        client.find_messages(hash).await?.with_context(|| format!("no chain has a message or a transaction {hash}"))?;
    ensure!(!messages.is_empty(), "transaction {hash} sent no message");
    // A reorg can change a pending message's id, so wait for its transaction and search again.
    if let MessageStatus { status: Status::Pending, source, queued: Some(step), .. } = &messages[0] {
        client.wait_for_receipt(*source, step.transaction_hash).await?;
        messages = client.find_messages(hash).await?.with_context(|| format!("a reorg has changed the id {hash}"))?;
    }
    let mut last_nonces = BTreeMap::new();
    for message in messages.iter().filter(|message| !message.status.is_terminal()) {
        let last_nonce = last_nonces.entry((message.source, message.destination)).or_default();
        *last_nonce = message.nonce.max(*last_nonce);
    }
    for ((source, destination), last_nonce) in last_nonces {
        clear_channel(network, client.network(), source, destination, Some(last_nonce)).await?;
    }
    for &MessageStatus { source, id, .. } in &messages {
        println!("Message {id}: {}.", client.wait_for_outcome(source, id).await?.status);
    }
    delete_sending_record(client, &messages[0]).await;
    Ok(())
}

async fn log_status_changes(relayer: &interlane_relayer::Handle) {
    let mut previous = None;
    loop {
        tokio::time::sleep(STATUS_INTERVAL).await;
        let status = relayer.get_status();
        match status {
            _ if previous.replace(status) == Some(status) => {}
            Some(status) => {
                tracing::info!(status.backlog_count, status.submitted_count, status.unknown_chain_count, "relaying")
            }
            None => tracing::info!("waiting for the base validators"),
        }
    }
}
