//! `interlane relay`.

use std::{path::PathBuf, sync::Arc, time::Duration};

use interlane_api::NetworkFile;
use interlane_network::Network;
use interlane_node::{ProcessSettings, listen_for_termination, monitoring};
use interlane_runtime::Runtime;

const STATUS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The network's network.json
    #[arg(long, value_name = "FILE", env = "INTERLANE_NETWORK")]
    network: PathBuf,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let genesis = Arc::new(NetworkFile::read(&args.network)?.genesis);
    monitoring::initialize_logging(&ProcessSettings::default())?;
    let network = Network::from_genesis(&Runtime::without_storage(), &genesis, None);
    let relayer = interlane_relayer::start(&network, genesis, interlane_relayer::Config::default())?;
    tokio::select! {
        () = listen_for_termination()? => Ok(()),
        () = log_status_changes(&relayer) => Ok(()),
    }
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
