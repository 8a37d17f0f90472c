//! Deletes the segments whose batches are either below a stored snapshot or expired without being ordered.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{ChainId, Height};
use tracing::warn;

use crate::batch_store::UNKNOWN_CHAIN;
use crate::node::StorageNode;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// How far the node has compared its batches with the finalized blocks.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    pub height: Height,
    /// For each chain that has input, a block number at or above that of its last input up to `height`.
    pub block_numbers: BTreeMap<ChainId, u64>,
}

/// Returns, for each rollup, a finalized height up to which its stored snapshots replace its batches.
pub(crate) fn list_rebuild_heights(node: &StorageNode) -> BTreeMap<ChainId, Height> {
    let (registry, progress) = (node.get_registry(), node.progress.lock().clone());
    let heights = node.iter_rollups(&registry).map(|(_, spec)| {
        let coverage = node.snapshots.get_coverage(spec);
        // The snapshot of an idle rollup stays current, and must not hold back the others.
        let is_current = progress.block_numbers.get(&spec.id).is_none_or(|&number| number <= coverage.block_number);
        (spec.id, if is_current { progress.height } else { coverage.base_height.min(progress.height) })
    });
    heights.collect()
}

pub(crate) async fn maintain_segments(node: Arc<StorageNode>) {
    loop {
        node.runtime().sleep(MAINTENANCE_INTERVAL).await;
        node.quota.lock().remove_expired(node.get_head_height(), MAINTENANCE_INTERVAL.as_millis() as u64);
        let maintenance = node.access_disk(|node| {
            let progress = node.progress.lock().clone();
            node.batches.write_progress(&progress)?;
            node.batches.flush_indexes()?;
            prune_segments(node, progress.height)
        });
        if let Err(error) = maintenance.await {
            warn!(%error, "maintenance of the batch storage failed");
        }
    }
}

fn prune_segments(node: &StorageNode, finalized_height: Height) -> io::Result<()> {
    let Some(retention_ms) = node.config.retention_ms else { return Ok(()) };
    let retained_height = finalized_height.saturating_sub(retention_ms.div_ceil(node.parameters().block_time_ms));
    let mut rebuild_heights = list_rebuild_heights(node);
    rebuild_heights.insert(UNKNOWN_CHAIN, rebuild_heights.values().copied().min().unwrap_or(0));
    let is_obsolete = |(chain, &last_height): (&ChainId, &Height)| {
        rebuild_heights.get(chain).is_some_and(|&height| last_height <= height.min(retained_height))
    };
    for summary in node.batches.iter_summaries() {
        let summary = summary?;
        if summary.last_heights.iter().all(is_obsolete) {
            node.batches.remove_segment(summary.segment)?;
            metrics::counter!("interlane_storage_pruned_segments_total").increment(1);
        }
    }
    Ok(())
}
