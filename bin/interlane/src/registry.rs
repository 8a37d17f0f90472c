//! `interlane registry`, and the connection to the base validators that `interlane change` shares.

use std::time::{Duration, Instant};

use anyhow::Context;
use interlane_api::NetworkFile;
use interlane_follower::{BaseClient, FetchError, FinalizedState};
use interlane_network::Network;
use interlane_node::create_network_file;
use interlane_primitives::{ChainSet, Genesis};
use interlane_runtime::Runtime;
use interlane_wire::base::ChainFilter;

use crate::network_path::NetworkPath;

const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkPath,
    /// Replace the chains, RPC URLs and assets in the network file with those of the registry
    #[arg(long)]
    update: bool,
}

/// The base validators, reached with an ephemeral key.
pub struct Validators {
    pub network: Network,
    pub client: BaseClient,
}

impl Validators {
    pub fn new(genesis: &Genesis) -> anyhow::Result<Self> {
        let network = Network::from_genesis(&Runtime::without_storage(), genesis, None);
        Ok(Self { client: BaseClient::new(&network, genesis)?, network })
    }

    /// Returns the newest finalized header and registry, verified from the genesis.
    pub async fn fetch_state(&self) -> anyhow::Result<FinalizedState> {
        let state =
            retry_fetch(async || self.client.fetch_latest_state(&ChainFilter::Only(ChainSet::default())).await).await;
        state.context("cannot fetch the registry from the base validators")
    }
}

/// Repeats `fetch` for a few seconds. A validator refuses requests while it lags, and blocks that it has not stored yet.
pub async fn retry_fetch<T>(fetch: impl AsyncFn() -> Result<T, FetchError>) -> Result<T, FetchError> {
    let start = Instant::now();
    loop {
        match fetch().await {
            Err(_) if start.elapsed() < RETRY_TIMEOUT => tokio::time::sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let file = args.network.read_file()?;
    let registry = Validators::new(&file.genesis)?.fetch_state().await?.registry;
    if args.update {
        let NetworkFile { base, rollups, assets, .. } = create_network_file(&file.genesis, &registry);
        println!("{} now lists {} rollups and {} assets.", args.network.path.display(), rollups.len(), assets.len());
        NetworkFile { base, rollups, assets, ..file }.write(&args.network.path)?;
    } else {
        println!("{}", serde_json::to_string_pretty(&registry)?);
    }
    Ok(())
}
