//! The disk that each role needs for the history at a given load. See `docs/operating/sizing.md`.

use std::collections::BTreeMap;
use std::fmt;

use interlane_rpc_types::Role;

use crate::NodeError;
use crate::topology::{Topology, TopologyNode};

/// For each transaction of the reference mix: a storage node's batches, an archive's, a rollup node's blocks with their
/// index, and its old state.
const STORED_BATCH_BYTES: f64 = 190.0;
const ARCHIVED_BATCH_BYTES: f64 = 165.0;
const ROLLUP_HISTORY_BYTES: f64 = 240.0;
const PAST_STATE_BYTES: f64 = 45.0;
/// For each base block on a validator: its header, each signature of its certificate, and each chain that it changes.
const BLOCK_BYTES: f64 = 1_500.0;
const SIGNATURE_BYTES: f64 = 150.0;
const CHAIN_UPDATE_BYTES: f64 = 2_000.0;
/// The part of those bytes that an archive needs, without the signatures.
const ARCHIVED_BASE_RATIO: f64 = 0.3;
/// The floor moves in steps of an eighth of the retention.
const FLOOR_STEP_FACTOR: f64 = 1.125;
/// Pruning stops while an archive is down, and the disks must outlast that.
const ARCHIVE_OUTAGE_MS: f64 = 3.0 * 86_400_000.0;
const YEAR_SECONDS: f64 = 365.0 * 86_400.0;

/// The history on the busiest node of one role.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct DiskEstimate {
    /// Of what is never pruned.
    pub yearly_bytes: f64,
    /// Of what is.
    pub steady_bytes: f64,
}

impl DiskEstimate {
    fn add_stream(&mut self, bytes_per_second: f64, retained_ms: Option<f64>) {
        match retained_ms {
            Some(retained_ms) => self.steady_bytes += bytes_per_second * retained_ms / 1000.0,
            None => self.yearly_bytes += bytes_per_second * YEAR_SECONDS,
        }
    }
}

impl fmt::Display for DiskEstimate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [steady, yearly] = [self.steady_bytes, self.yearly_bytes].map(format_bytes);
        match (self.steady_bytes > 0.0, self.yearly_bytes > 0.0) {
            (_, false) => write!(formatter, "{steady}"),
            (false, true) => write!(formatter, "{yearly} more each year"),
            (true, true) => write!(formatter, "{steady}, and {yearly} more each year"),
        }
    }
}

pub(super) fn format_bytes(byte_count: f64) -> String {
    let units = [(1e12, "TB"), (1e9, "GB")];
    let (unit_bytes, unit) = units.into_iter().find(|&(bytes, _)| byte_count >= bytes).unwrap_or((1e6, "MB"));
    format!("{:.1} {unit}", byte_count / unit_bytes)
}

/// Returns the estimate for each role with a history, if the rollups share `transactions_per_second` by their loads. That
/// of an archiver is the size of its archive.
pub fn estimate_disks(
    topology: &Topology,
    transactions_per_second: f64,
) -> Result<BTreeMap<Role, DiskEstimate>, NodeError> {
    let (placement, history) = (topology.compute_placement()?, &topology.history);
    let loads = Vec::from_iter(topology.rollups.iter().map(|rollup| rollup.load.unwrap_or(1.0)));
    let total_load: f64 = loads.iter().sum();
    let rates = Vec::from_iter(loads.iter().map(|load| transactions_per_second * load / total_load));
    let block_rate = 1000.0 / topology.block_time_ms as f64;
    // A block changes a rollup if any transaction of it has arrived meanwhile.
    let changed_count: f64 = rates.iter().map(|rate| 1.0 - (-rate / block_rate).exp()).sum();
    let base_rate = block_rate * (BLOCK_BYTES + changed_count * CHAIN_UPDATE_BYTES);
    let certificate_rate = block_rate * placement.validators.len() as f64 * SIGNATURE_BYTES;
    let outage_ms = if history.archives.iter().flatten().count() > 0 { ARCHIVE_OUTAGE_MS } else { 0.0 };

    let mut estimates = BTreeMap::<Role, DiskEstimate>::new();
    for node in &placement.nodes {
        let (settings, mut estimate) = (topology.create_node_settings(node.name)?, DiskEstimate::default());
        let is_among = |nodes: &[TopologyNode<'_>]| nodes.iter().any(|other| other.name == node.name);
        let get_retained_ms = |own_ms: Option<u64>| {
            let retention_ms = own_ms.or(settings.retention_ms)?.max(history.retention_ms?);
            Some(retention_ms as f64 * FLOOR_STEP_FACTOR + outage_ms)
        };
        match node.role {
            Role::Base => {
                estimate.add_stream(base_rate + certificate_rate, get_retained_ms(settings.base.retention_ms))
            }
            Role::Archiver => estimate
                .add_stream(transactions_per_second * ARCHIVED_BATCH_BYTES + base_rate * ARCHIVED_BASE_RATIO, None),
            _ => {}
        }
        for (rollup, rate) in placement.rollups.iter().zip(&rates) {
            if is_among(&placement.storage_groups[rollup.storage_group]) {
                estimate.add_stream(rate * STORED_BATCH_BYTES, get_retained_ms(settings.storage.retention_ms));
            }
            if is_among(&rollup.operators) || is_among(&rollup.verifiers) {
                let retention_ms = settings.rollup.retention_ms.or(settings.retention_ms).map(|time_ms| time_ms as f64);
                let state_ms = (!settings.rollup.keep_all_states).then_some(settings.rpc.state_retention_ms as f64);
                estimate.add_stream(rate * ROLLUP_HISTORY_BYTES, retention_ms);
                estimate.add_stream(
                    rate * PAST_STATE_BYTES,
                    [state_ms, retention_ms].into_iter().flatten().reduce(f64::min),
                );
            }
        }
        if estimate > estimates.get(&node.role).copied().unwrap_or_default() {
            estimates.insert(node.role, estimate);
        }
    }
    Ok(estimates)
}
