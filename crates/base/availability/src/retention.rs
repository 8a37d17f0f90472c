//! Deletes the segments whose batches are either committed and below a stored snapshot, or expired without being ordered.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{ChainId, Height};
use interlane_wire::base::ChainUpdate;
use tracing::warn;

use crate::batch_store::UNKNOWN_CHAIN;
use crate::gap::Gap;
use crate::node::StorageNode;
use crate::older_snapshots::count_replayable_blocks;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// How far the node has compared its batches with the finalized blocks.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    pub height: Height,
    /// For each chain that has input, a block number at or above that of its last input up to `height`.
    pub block_numbers: BTreeMap<ChainId, u64>,
    /// For each chain, one or two consecutive ranges that hold all its inputs without a commitment at `height`.
    #[borsh(skip)]
    pub uncommitted: BTreeMap<ChainId, Vec<InputRange>>,
    /// Set while batches up to `height` are left out that a silent peer may hold.
    #[borsh(skip)]
    pub gap: Option<Gap>,
    /// The `height` that an earlier release had reached, or 0 if this node may since have lost or skipped batches.
    #[borsh(skip)]
    pub pre_upgrade_height: Height,
}

/// Consecutive inputs of one chain.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct InputRange {
    first_height: Height,
    last_number: u64,
}

impl Progress {
    /// Records the inputs and the commitment of `update`, from the finalized block at `height`.
    pub fn record_update(&mut self, height: Height, update: &ChainUpdate) {
        let record = &update.chain.record;
        let (chain, last_number) = (record.commitment.chain, record.input.number);
        let ranges = self.uncommitted.entry(chain).or_default();
        // The first range never grows, so commitments pass it even if they never reach the newest input.
        match ranges.get_mut(1) {
            Some(second) => second.last_number = last_number,
            None if update.inputs.is_empty() => {}
            None => ranges.push(InputRange { first_height: height, last_number }),
        }
        ranges.retain(|range| range.last_number > record.commitment.block_number);
        if ranges.is_empty() {
            self.uncommitted.remove(&chain);
        }
    }
}

/// Returns, for each rollup, a finalized height up to which its inputs are committed and its stored snapshots replace
/// them. Any other rollup of this node's groups has no input up to the highest of these heights.
pub(crate) fn list_rebuild_heights(node: &StorageNode) -> BTreeMap<ChainId, Height> {
    let Ok(registry) = node.require_registry() else { return BTreeMap::new() };
    let progress = node.progress.lock().clone();
    let heights = node.iter_rollups(&registry).map(|(_, spec)| {
        let coverage = node.snapshots.get_coverage(spec);
        // The snapshot of an idle rollup stays current, and must not hold back the others.
        let is_current = progress.block_numbers.get(&spec.id).is_none_or(|&number| number <= coverage.block_number);
        let uncommitted = progress.uncommitted.get(&spec.id).and_then(|ranges| ranges.first());
        let committed_height = uncommitted.map_or(progress.height, |range| range.first_height - 1);
        (spec.id, if is_current { committed_height } else { coverage.base_height.min(committed_height) })
    });
    // Repair has a feed of its own, which can be ahead of `registry`.
    let known_chains = BTreeSet::from_iter(registry.chains.iter().map(|spec| spec.id));
    let unknown_chains = progress.block_numbers.keys().filter(|chain| !known_chains.contains(chain));
    heights.chain(unknown_chains.map(|&chain| (chain, 0))).collect()
}

pub(crate) async fn maintain_segments(node: Arc<StorageNode>) {
    loop {
        node.runtime().sleep(MAINTENANCE_INTERVAL).await;
        node.quota.lock().remove_expired(node.get_head_height(), MAINTENANCE_INTERVAL.as_millis() as u64);
        let maintenance = node.access_disk(|node| {
            let _guard = node.progress_write_lock.lock();
            let progress = node.progress.lock().clone();
            node.batches.write_progress(&progress)?;
            node.batches.flush_indexes()?;
            prune_segments(node, progress.height)?;
            remove_older_snapshots(node)
        });
        if let Err(error) = maintenance.await {
            warn!(%error, "maintenance of the batch storage failed");
        }
    }
}

/// An older snapshot must not outlast its batches while nothing is uploaded, because a longer retention would select it again.
fn remove_older_snapshots(node: &StorageNode) -> io::Result<()> {
    let (registry, Some(head_height)) = (node.get_registry(), node.find_head_height()) else { return Ok(()) };
    node.iter_rollups(&registry).try_for_each(|(_, spec)| node.snapshots.older.remove_unselected(spec.id, head_height))
}

fn prune_segments(node: &StorageNode, finalized_height: Height) -> io::Result<()> {
    let Some(retention_ms) = node.config.retention_ms else { return Ok(()) };
    let retained_height =
        finalized_height.saturating_sub(count_replayable_blocks(retention_ms, node.parameters().block_time_ms));
    let mut rebuild_heights = list_rebuild_heights(node);
    rebuild_heights.insert(UNKNOWN_CHAIN, rebuild_heights.values().copied().min().unwrap_or(0));
    let is_obsolete = |(chain, &last_height): (&ChainId, &Height)| {
        rebuild_heights.get(chain).is_some_and(|&height| last_height <= height.min(retained_height))
    };
    for summary in node.batches.list_pruning_candidates(retained_height)? {
        if summary.last_heights.iter().all(is_obsolete) {
            node.batches.remove_segment(summary.segment)?;
            metrics::counter!("interlane_storage_pruned_segments_total").increment(1);
        }
    }
    Ok(())
}
