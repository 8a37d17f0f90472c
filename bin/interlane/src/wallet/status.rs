//! `status`.

use anyhow::{Context, Result};
use interlane_api::MessageStep;
use interlane_client::{Client, MessageStatus, NetworkFile, Status, parse};
use interlane_primitives::{AssetSpec, ChainId};
use serde_json::json;

use super::CommonArgs;
use super::account::resolve_address;
use super::format::{format_quantity, format_table, format_time, get_chain_name};

#[derive(clap::Args)]
pub struct Args {
    /// A message id, a transaction hash, a wallet's address or the index of a devnet account
    query: String,
    /// Wait for each message's final outcome
    #[arg(long)]
    wait: bool,
    /// Deliver each open message yourself, which needs no key, and wait for its outcome
    #[arg(long)]
    relay: bool,
    /// How many of a wallet's newest messages to show
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..=100))]
    limit: u16,
    #[command(flatten)]
    common: CommonArgs,
}

pub async fn show_status(args: Args) -> Result<()> {
    let client = args.common.create_client()?;
    let mut messages = find_messages(&client, &args).await?;
    if args.wait || args.relay {
        // A reorg can change a pending message's id, so wait for its transaction and search again.
        if let Some(MessageStatus { status: Status::Pending, source, queued: Some(step), .. }) = messages.first() {
            client.wait_for_receipt(*source, step.transaction_hash).await?;
            messages = find_messages(&client, &args).await?;
        }
        for message in messages.iter_mut().filter(|message| !message.status.is_terminal()) {
            *message = if args.relay {
                client.relay_message(message.source, message.id).await?
            } else {
                client.wait_for_outcome(message.source, message.id).await?
            };
        }
    }
    args.common.print_result(json!(messages), format_messages(&client, &messages).await?)
}

async fn find_messages(client: &Client, args: &Args) -> Result<Vec<MessageStatus>> {
    if let Ok(hash) = parse::parse_hash(&args.query) {
        return client
            .find_messages(hash)
            .await?
            .with_context(|| format!("no chain knows a message or transaction {hash}"));
    }
    let wallet = resolve_address(&args.query, client.network())
        .context("the query is neither a hash of 64 hexadecimal digits nor a wallet")?;
    Ok(client.list_wallet_messages(wallet, args.limit.into()).await?)
}

pub async fn format_messages(client: &Client, messages: &[MessageStatus]) -> Result<String> {
    if messages.is_empty() {
        return Ok("no messages".into());
    }
    let highest_asset = messages.iter().filter_map(|message| Some(message.content.as_ref()?.asset)).max();
    let assets = client.list_assets(highest_asset.unwrap_or_default()).await?;
    Ok(messages.iter().map(|message| format_message(client.network(), &assets, message) + "\n").collect())
}

fn format_message(network: &NetworkFile, assets: &[AssetSpec], message: &MessageStatus) -> String {
    let [source, destination] = [message.source, message.destination].map(|chain| get_chain_name(network, chain));
    let mut rows = vec![("message", message.id.to_string()), ("status", message.status.to_string())];
    rows.extend(message.waiting_for.clone().map(|step| ("waiting for", step)));
    let reason = message.revert_reason.clone().or(message.revert_data.as_ref().map(ToString::to_string));
    rows.extend(reason.map(|reason| ("revert reason", reason)));
    rows.push(("channel", format!("{source} to {destination}, nonce {}", message.nonce)));
    if let Some(content) = &message.content {
        rows.extend(
            assets.get(usize::from(content.asset.0)).map(|asset| ("amount", format_quantity(content.amount, asset))),
        );
        rows.extend([("sender", content.sender.to_string()), ("recipient", content.recipient.to_string())]);
        rows.push((
            "deadline",
            if content.deadline_ms == 0 { "none".into() } else { format_time(content.deadline_ms) },
        ));
        if content.gas_limit > 0 {
            rows.push(("call", format!("{} bytes of payload, {} gas", content.payload.len(), content.gas_limit)));
        }
    }
    rows.extend(message.parent_message.map(|id| ("caused by", id.to_string())));
    let steps = [
        ("queued", message.source, &message.queued),
        ("delivered", message.destination, &message.delivered),
        ("paid back", message.source, &message.returned),
    ];
    for (label, chain, step) in steps {
        let Some(step) = step else { continue };
        rows.push((label, format_step(network, chain, step)));
        rows.extend(step.follow_on_messages.iter().map(|id| ("follow-on", id.to_string())));
    }
    format_table(&rows.into_iter().map(|(label, value)| [label.into(), value]).collect::<Vec<_>>())
}

fn format_step(network: &NetworkFile, chain: ChainId, step: &MessageStep) -> String {
    format!("{} in block {} of {}", format_time(step.timestamp_ms), step.block_number, get_chain_name(network, chain))
}
