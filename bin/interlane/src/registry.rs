//! `interlane registry`, and the connection to the base validators that `interlane change` shares.

use std::path::PathBuf;

use anyhow::Context;
use interlane_api::NetworkFile;
use interlane_follower::{BaseClient, FinalizedState};
use interlane_network::Network;
use interlane_node::create_network_file;
use interlane_primitives::{ChainSet, Genesis};
use interlane_runtime::Runtime;
use interlane_wire::base::ChainFilter;

#[derive(clap::Args)]
pub struct Args {
    /// The network's network.json
    #[arg(long, value_name = "FILE", env = "INTERLANE_NETWORK")]
    network: PathBuf,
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
        let state = self.client.fetch_latest_state(&ChainFilter::Only(ChainSet::default())).await;
        state.context("cannot fetch the registry from the base validators")
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let file = NetworkFile::read(&args.network)?;
    let registry = Validators::new(&file.genesis)?.fetch_state().await?.registry;
    if args.update {
        let NetworkFile { base, rollups, assets, .. } = create_network_file(&file.genesis, &registry);
        println!("{} now lists {} rollups and {} assets.", args.network.display(), rollups.len(), assets.len());
        NetworkFile { base, rollups, assets, ..file }.write(&args.network)?;
    } else {
        println!("{}", serde_json::to_string_pretty(&registry)?);
    }
    Ok(())
}
