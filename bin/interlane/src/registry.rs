//! `interlane registry`, and the connection to the base validators that `interlane change` shares.

use std::time::{Duration, Instant};

use anyhow::Context;
use interlane_client::text::escape_json;
use interlane_follower::{BaseClient, FetchError, FinalizedState, VerificationError};
use interlane_launcher::{create_endpoint, create_network_file};
use interlane_network::Network;
use interlane_primitives::{ChainId, ChainSet, Hash};
use interlane_rpc_types::{ChainEntry, Encoded, NetworkFile};
use interlane_runtime::Runtime;
use interlane_wire::base::ChainFilter;

use crate::network_path::NetworkPath;
use crate::output::{print_diagnostic, print_text};

const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkPath,
    /// Update the chains, assets, members, node addresses and node URLs in the network file. URLs that you have set yourself are kept
    #[arg(long)]
    update: bool,
}

/// The base validators, reached with an ephemeral key.
pub struct Validators {
    pub network: Network,
    pub client: BaseClient,
}

impl Validators {
    pub fn new(file: &NetworkFile) -> anyhow::Result<Self> {
        let network = create_endpoint(&Runtime::without_storage(), file, None);
        Ok(Self { client: BaseClient::new(&network, &file.genesis)?, network })
    }

    /// Returns the newest finalized header and registry, verified from the genesis.
    pub async fn fetch_state(&self) -> anyhow::Result<FinalizedState> {
        let state =
            retry_fetch(async || self.client.fetch_confirmed_state(&ChainFilter::Only(ChainSet::default())).await)
                .await;
        state.context("cannot fetch the registry from the base validators")
    }
}

/// Repeats `fetch` for a few seconds. A validator refuses requests while it lags, and blocks that it has not stored yet.
pub async fn retry_fetch<T>(fetch: impl AsyncFn() -> Result<T, FetchError>) -> Result<T, FetchError> {
    let start = Instant::now();
    loop {
        match fetch().await {
            result @ Err(FetchError::Verification(VerificationError::UnsupportedRules(_))) => return result,
            Err(_) if start.elapsed() < RETRY_TIMEOUT => tokio::time::sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let file = args.network.read_file()?;
    let validators = Validators::new(&file)?;
    let FinalizedState { header, registry, .. } = validators.fetch_state().await?;
    if args.update {
        let NetworkFile { mut base, mut rollups, assets, peers, members, .. } =
            create_network_file(&file.genesis, &registry);
        for chain in std::iter::once(&mut base).chain(&mut rollups) {
            keep_custom_urls(chain, &file);
        }
        let (rollup_count, asset_count) = (rollups.len(), assets.len());
        let handovers = validators.client.handovers().epochs().list_handovers(0, usize::MAX);
        let handovers = handovers.into_iter().map(Encoded).collect();
        NetworkFile { base, rollups, assets, peers, members, handovers, ..file }.write(&args.network.path)?;
        println!("{} now lists {rollup_count} rollups and {asset_count} assets.", args.network.path.display());
    } else {
        print_text(&escape_json(&serde_json::to_string_pretty(&registry)?))?;
        crate::output::print_diagnostic(crate::change::activation::describe_rules(&registry));
        print_diagnostic(crate::change::history::describe_history(&registry, header.header()));
        if header.header().decode_added_fields().history_hash != Hash::ZERO {
            let (_, table) = retry_fetch(async || validators.client.fetch_history(header.block().height).await).await?;
            crate::change::history::describe_awaited_chains(&registry, &table).into_iter().for_each(print_diagnostic);
        }
        crate::change::membership::describe_pending_members(&registry).for_each(print_diagnostic);
    }
    Ok(())
}

/// Returns whether `url` has the form that the registry's addresses give: plain HTTP, a port and the chain's id.
fn is_node_url(url: &str, chain: ChainId) -> bool {
    let address = url.strip_prefix("http://").and_then(|rest| rest.strip_suffix(&format!("/{chain}")));
    let host_and_port =
        address.filter(|address| !address.contains(['@', '/', '?'])).and_then(|address| address.rsplit_once(':'));
    host_and_port.is_some_and(|(_, port)| port.parse::<u16>().is_ok())
}

/// Restores the URLs that the user has set for `chain` in `file`, such as those of a TLS proxy. A chain that had only
/// such URLs gets no plaintext ones.
fn keep_custom_urls(chain: &mut ChainEntry, file: &NetworkFile) {
    let (id, name) = (chain.chain_id, &chain.name);
    let Some(previous) = file.find_chain(id) else {
        if file.iter_chains().any(|other| other.rpc_urls.iter().any(|url| !is_node_url(url, other.chain_id))) {
            print_diagnostic(format!(
                "warning: the new chain {name} has its nodes' plaintext URLs; set your own in the file"
            ));
        }
        return;
    };
    let custom_urls = Vec::from_iter(previous.rpc_urls.iter().filter(|url| !is_node_url(url, id)).cloned());
    // A plaintext proxy looks like a node that has moved.
    for url in previous.rpc_urls.iter().filter(|url| is_node_url(url, id) && !chain.rpc_urls.contains(url)) {
        print_diagnostic(format!("Removed {url}, where the registry has no node of {name}."));
    }
    if custom_urls.is_empty() {
        return;
    }
    print_diagnostic(format!("Kept {} custom RPC URLs of {name}.", custom_urls.len()));
    if custom_urls.len() == previous.rpc_urls.len() {
        chain.rpc_urls.clear();
    }
    chain.rpc_urls.splice(0..0, custom_urls);
}
