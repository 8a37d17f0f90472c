//! The data of the front page, and the loops that refresh it.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::{Duration, UNIX_EPOCH};

use interlane_client::ClientError;
use interlane_client::parse::format_amount;
use interlane_health::{HealthProber, HealthReport};
use interlane_primitives::{ChainId, NetworkId, NodeId};
use interlane_rpc_types::{BaseProgress, NetworkFile, Role};
use serde::Serialize;
use tokio::time::sleep;

use crate::Explorer;
use crate::channels::{ChannelRow, ChannelSampler};
use crate::health::{HealthSampler, NodeRow};
use crate::stalls::Stall;

const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// On a large network the interval grows, which bounds the rate of requests.
const INTERVAL_PER_CHAIN: Duration = Duration::from_millis(20);
/// A round of probes opens a connection to every node.
const MEMBER_INTERVAL: Duration = Duration::from_secs(5);
const MAX_SERIES_POINTS: usize = 120;
const MAX_EVENTS: usize = 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) enum Series {
    TransactionRate,
    MessageRate,
    MedianLatencyMs,
    HighestLatencyMs,
}

/// Amounts are in whole units.
#[derive(Serialize)]
struct SupplyRow {
    symbol: String,
    rollups: String,
    escrow: String,
    deposits: String,
    withdrawals: String,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Event {
    timestamp_ms: u64,
    height: u64,
    text: String,
}

#[derive(Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Overview {
    network_id: NetworkId,
    interval_ms: u128,
    /// The explorer's clock at the time of the answer.
    pub now_ms: u64,
    chains: Vec<(ChainId, String)>,
    sequencer_names: BTreeMap<NodeId, String>,
    pub base: Option<BaseProgress>,
    /// Newest first.
    events: VecDeque<Event>,
    pub nodes: Vec<NodeRow>,
    /// The nodes of the registry, as their peer ports answer.
    members: HealthReport,
    /// When that round of probes ended, by the explorer's clock.
    members_probed_ms: Option<u64>,
    pub channels: Vec<ChannelRow>,
    /// The chains whose channels are missing, because they do not answer or the network file lacks them.
    pub omitted_chains: Vec<ChainId>,
    pub backlog: u64,
    supply: Vec<SupplyRow>,
    /// Times by the explorer's clock with values, oldest first.
    series: BTreeMap<Series, VecDeque<(u64, f64)>>,
    pub stalls: Vec<Stall>,
    /// The chains with executed blocks that are not final. `channels` lacks the messages of those blocks.
    pub unfinalized_chain_count: usize,
    /// When each section's newest successful sample began, by the explorer's clock.
    sampled_ms: BTreeMap<&'static str, u64>,
    /// Why a section shows old data.
    errors: BTreeMap<&'static str, String>,
}

pub(crate) fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn compute_interval(network: &NetworkFile) -> Duration {
    MIN_INTERVAL.max(INTERVAL_PER_CHAIN * network.rollups.len() as u32)
}

/// Names each sequencer by its address or, on a devnet, by its process. Those are listed in the registry's order.
fn list_sequencer_names(network: &NetworkFile) -> BTreeMap<NodeId, String> {
    let registry = &network.genesis.registry;
    let mut names = network.peers.as_ref().map_or(&registry.addresses, |peers| &peers.addresses).clone();
    let processes = network.nodes.iter().filter(|node| node.role == Role::Sequencer);
    names.extend(registry.sequencers.iter().copied().zip(processes.map(|node| node.name.clone())));
    names
}

impl Overview {
    pub fn new(network: &NetworkFile) -> Self {
        Self {
            network_id: network.genesis.compute_network_id(),
            interval_ms: compute_interval(network).as_millis(),
            chains: network.iter_chains().map(|chain| (chain.chain_id, chain.name.clone())).collect(),
            sequencer_names: list_sequencer_names(network),
            ..Self::default()
        }
    }

    pub fn add_point(&mut self, series: Series, value: f64) {
        let points = self.series.entry(series).or_default();
        points.push_back((get_unix_time_ms(), value));
        points.drain(..points.len().saturating_sub(MAX_SERIES_POINTS));
    }

    /// Takes a newer view of the base layer. Its counters are cumulative, so nothing between two samples is missed.
    pub fn update_base(&mut self, current: BaseProgress) {
        // A view from the future was false, and must not hold back the true ones.
        let newer_range = current.head_timestamp_ms.saturating_add(1)..=get_unix_time_ms();
        if self.base.as_ref().is_some_and(|previous| newer_range.contains(&previous.head_timestamp_ms)) {
            return;
        }
        let Some(previous) = self.base.replace(current.clone()) else { return };
        let dropped_count = current.dropped_block_count.saturating_sub(previous.dropped_block_count);
        let texts = [
            (dropped_count > 0).then(|| format!("Reorg: {dropped_count} unfinalized blocks dropped")),
            (current.epoch != previous.epoch)
                .then(|| format!("Epoch {} followed epoch {}", current.epoch, previous.epoch)),
        ];
        for text in texts.into_iter().flatten() {
            self.events.push_front(Event {
                timestamp_ms: current.head_timestamp_ms,
                height: current.head_height,
                text,
            });
        }
        self.events.truncate(MAX_EVENTS);
    }
}

/// Refreshes each section by itself, so that an unreachable chain does not hide the health of the nodes.
pub(crate) async fn run_samplers(explorer: &Explorer, prober: HealthProber) -> io::Result<()> {
    let interval = compute_interval(explorer.client.network());
    let (health, channels) = (HealthSampler::new(explorer.client.network())?, ChannelSampler::default());
    let prober = tokio::sync::Mutex::new(prober);
    let sample_members = || async {
        let report = prober.lock().await.probe_nodes().await;
        let mut overview = explorer.overview.lock();
        (overview.members, overview.members_probed_ms) = (report, Some(get_unix_time_ms()));
        Ok(())
    };
    tokio::join!(
        repeat_sample(explorer, "members", MEMBER_INTERVAL, sample_members),
        repeat_sample(explorer, "nodes", interval, || health.take_sample(explorer)),
        repeat_sample(explorer, "channels", interval, || channels.take_sample(explorer)),
        repeat_sample(explorer, "supply", 2 * interval, || sample_supply(explorer)),
    );
    Ok(())
}

/// Takes a sample after each request of a viewer, at most once in `interval`.
async fn repeat_sample<F: Future<Output = Result<(), ClientError>>>(
    explorer: &Explorer,
    section: &'static str,
    interval: Duration,
    take_sample: impl Fn() -> F,
) {
    let mut activity = explorer.viewer_activity.subscribe();
    while activity.changed().await.is_ok() {
        let (delay, start_ms) = (sleep(interval), get_unix_time_ms());
        match take_sample().await {
            Ok(()) => {
                let mut overview = explorer.overview.lock();
                overview.sampled_ms.insert(section, start_ms);
                overview.errors.remove(section)
            }
            Err(error) => explorer.overview.lock().errors.insert(section, error.to_string()),
        };
        delay.await;
    }
}

async fn sample_supply(explorer: &Explorer) -> Result<(), ClientError> {
    let summaries = explorer.client.get_supply().await?;
    let assets = explorer.client.list_assets(summaries.keys().last().copied().unwrap_or_default()).await?;
    let rows = summaries.into_iter().filter_map(|(index, summary)| {
        let asset = assets.get(usize::from(index.0))?;
        let [rollups, escrow, deposits, withdrawals] =
            [summary.rollups, summary.escrow, summary.deposits, summary.withdrawals]
                .map(|amount| format_amount(amount, asset.decimals));
        Some(SupplyRow { symbol: asset.symbol.clone(), rollups, escrow, deposits, withdrawals })
    });
    explorer.overview.lock().supply = rows.collect();
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_reorgs_and_epochs_once_and_ignores_a_lagging_node() {
        let mut overview = Overview::default();
        for (head_timestamp_ms, dropped_block_count, epoch) in [(1, 2, 0), (3, 5, 0), (2, 2, 0), (4, 5, 1), (5, 5, 1)] {
            overview.update_base(BaseProgress { head_timestamp_ms, dropped_block_count, epoch, ..Default::default() });
        }
        let texts: Vec<_> = overview.events.iter().map(|event| &event.text).collect();
        assert_eq!(texts, ["Epoch 1 followed epoch 0", "Reorg: 3 unfinalized blocks dropped"]);
    }

    #[test]
    fn replaces_a_view_from_the_future() {
        let mut overview = Overview::default();
        for head_timestamp_ms in [u64::MAX, 5] {
            overview.update_base(BaseProgress { head_timestamp_ms, ..Default::default() });
        }
        assert_eq!(overview.base.map(|base| base.head_timestamp_ms), Some(5));
    }
}
