//! The workload file: a network, its traffic, a fault schedule and pass criteria. See `workloads/README.md`.

mod check;
mod fault;
mod overrides;
mod stream;
mod validation;

use std::path::Path;

use anyhow::{Context, Result};
pub use check::*;
pub use fault::*;
pub use overrides::Overrides;
use serde::Deserialize;
pub use stream::*;

/// A parsed and validated workload.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub schema_version: u32,
    pub name: String,
    #[serde(default)]
    pub description: String,
    pub seed: u64,
    pub setup_timeout_s: f64,
    pub warmup_s: f64,
    pub duration_s: f64,
    pub drain_timeout_s: f64,
    pub audit_timeout_s: f64,
    pub hardware: Hardware,
    pub topology: Topology,
    #[serde(default)]
    pub network: NetworkConditions,
    pub base_layer: BaseLayer,
    /// Of every chain.
    #[serde(default)]
    pub fees: interlane_launcher::topology::FeeSettings,
    pub rollups: Rollups,
    pub wallets: Wallets,
    pub assets: Assets,
    pub swaps: Option<crate::swaps::Markets>,
    pub client: Client,
    pub streams: Vec<Stream>,
    pub history: Option<History>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub checks: Vec<Check>,
}

/// The machines for which the workload's checks are stated.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hardware {
    pub machines: usize,
    pub cores_per_machine: usize,
    pub memory_gib_per_machine: f64,
    pub client_machines: usize,
    /// The memory of each node for its chains' states.
    pub state_memory_mib: Option<usize>,
    /// Whether the page cache may keep the state files. By default it may.
    pub state_page_cache: Option<bool>,
}

/// Failure domains and minimum replica counts.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    pub zones: usize,
    pub base_nodes: usize,
    pub storage_nodes: Option<usize>,
    pub sequencers: usize,
    pub operators_per_rollup: usize,
    pub verifiers_per_rollup: usize,
    pub verifier_threshold: Option<u16>,
    pub relayers: usize,
    #[serde(default)]
    pub dedicated_rollups: Vec<u16>,
}

/// Conditions of the links between zones.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct NetworkConditions {
    pub rtt_ms: Vec<Vec<f64>>,
    pub jitter_ms: f64,
    pub loss_ratio: f64,
    pub bandwidth_mbit_s: Option<f64>,
}

impl NetworkConditions {
    /// Returns whether any link is delayed.
    pub fn has_delay(&self) -> bool {
        self.rtt_ms.iter().flatten().chain([&self.jitter_ms]).any(|&delay_ms| delay_ms > 0.0)
    }

    /// Returns the fields that are set, and that only separate machines can apply.
    pub fn list_packet_fields(&self) -> Vec<&'static str> {
        let loss = (self.loss_ratio > 0.0).then_some("network.loss_ratio");
        loss.into_iter().chain(self.bandwidth_mbit_s.map(|_| "network.bandwidth_mbit_s")).collect()
    }
}

/// Block time and finality depth.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BaseLayer {
    pub block_time_ms: u64,
    pub finality_depth: u64,
}

impl BaseLayer {
    /// Returns the latency floor of an operation with `hop_count` messages.
    pub fn compute_floor_ms(&self, hop_count: usize) -> f64 {
        (hop_count + 1) as f64 * (self.finality_depth as f64 + 1.0) * self.block_time_ms as f64
    }
}

/// The rollups and their shares of the traffic.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollups {
    pub count: u16,
    pub traffic_share: Vec<TrafficTier>,
}

/// The next `count` rollups split `share` evenly.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrafficTier {
    pub count: u16,
    pub share: f64,
}

impl Rollups {
    /// Returns each rollup's share of the traffic.
    pub fn list_shares(&self) -> Vec<f64> {
        let expand = |tier: &TrafficTier| std::iter::repeat_n(tier.share / f64::from(tier.count), tier.count.into());
        self.traffic_share.iter().flat_map(expand).collect()
    }
}

/// The funded wallets.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wallets {
    pub count: u32,
    pub initial_balance: u64,
}

/// The assets, and the skew of wallets' tokens.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Assets {
    pub count: u16,
    pub zipf_exponent: f64,
}

/// Retry and polling behaviour of clients.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Client {
    pub retry_interval_ms: u32,
    pub backoff_multiplier: f64,
    pub max_retries: u8,
    pub poll_interval_ms: u32,
    #[serde(default)]
    pub protocol: Protocol,
    #[serde(default)]
    pub send_method: SendMethod,
}

/// The method by which batches send transactions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub enum SendMethod {
    /// A node admits each transaction or refuses it.
    #[default]
    #[serde(rename = "eth_sendRawTransaction")]
    Ethereum,
    /// A saturated node may also queue it unchecked.
    #[serde(rename = "interlane_sendRawTransactions")]
    Interlane,
}

/// How clients reach the nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    /// JSON-RPC batches on a few WebSockets.
    #[default]
    Batch,
    /// The calls of a wallet library, one HTTP request each.
    Wallet,
}

/// Payments that are finalized before the warm-up, and the queries and replays of them.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct History {
    pub message_count: u64,
    pub source: Distribution,
    pub destination: Distribution,
    #[serde(default)]
    pub proof_queries_per_s: f64,
    #[serde(default)]
    pub replays_per_s: f64,
}

impl Workload {
    /// Reads and validates the workload at `path`.
    pub fn load(path: &Path, overrides: &Overrides) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text, overrides).with_context(|| format!("invalid workload {}", path.display()))
    }

    /// Parses and validates a workload.
    pub fn parse(text: &str, overrides: &Overrides) -> Result<Self> {
        let mut document = toml::Value::Table(text.trim_start_matches('\u{feff}').parse()?);
        overrides.apply_assignments(&mut document)?;
        inherit_stream_fields(&mut document);
        let mut workload: Self = document.try_into()?;
        overrides.add_faults(&mut workload)?;
        overrides.apply_scaling(&mut workload)?;
        validation::validate_workload(&workload)?;
        Ok(workload)
    }

    /// Returns the number of zones that have clients of their own. Without delays, one stands for all.
    pub fn count_client_zones(&self) -> usize {
        if self.network.has_delay() { self.topology.zones } else { 1 }
    }

    /// Returns the number of stream wallets on each rollup.
    pub fn get_wallets_per_rollup(&self) -> u32 {
        self.wallets.count / u32::from(self.rollups.count)
    }
}

/// Copies the fields of the first stream into the later streams that omit them.
fn inherit_stream_fields(document: &mut toml::Value) {
    let streams = document.get_mut("streams").and_then(toml::Value::as_array_mut);
    let Some([toml::Value::Table(background), others @ ..]) = streams.map(Vec::as_mut_slice) else { return };
    for stream in others.iter_mut().filter_map(toml::Value::as_table_mut) {
        for (key, value) in background.iter() {
            stream.entry(key).or_insert_with(|| value.clone());
        }
    }
}
