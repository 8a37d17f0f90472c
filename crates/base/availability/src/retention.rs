//! Deletes the segments below both the floor and the node's own retention, after it has secured the pinned batches.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{Height, HistoryTable, InputContent};
use interlane_wire::base::ChainFilter;
use tracing::warn;

use crate::history::FinalizedHistory;
use crate::node::StorageNode;
use crate::progress::Pins;
use crate::repair::{OrderedBatch, POLL_INTERVAL, RETRY_DELAY, RepairError, restore_batches};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const PIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl StorageNode {
    /// Returns the height up to which the floor of `history` and this node's settings allow deletion.
    pub fn get_prunable_height(&self, history: &FinalizedHistory) -> Height {
        let (policy, block_time_ms) = (&self.get_registry().rules.history, self.parameters().block_time_ms);
        policy.get_prunable_height(block_time_ms, &history.header, self.config.retention_ms)
    }
}

/// Keeps [`crate::progress::StorageProgress::pins`] current.
pub(crate) async fn follow_floor(node: Arc<StorageNode>) {
    loop {
        // A reset of the progress during the pass clears the flag, and voids its result.
        node.progress.lock().is_pinning = true;
        let Some(history) = node.get_history() else {
            node.runtime().sleep(if node.groups.lock().is_empty() { RETRY_DELAY } else { POLL_INTERVAL }).await;
            continue;
        };
        let pins =
            Pins { floor_height: history.table.floor_height, prunable_height: node.get_prunable_height(&history) };
        if node.progress.lock().pins != Some(pins) {
            if let Err(error) = secure_pinned_batches(&node, &history, pins.prunable_height).await {
                warn!(floor_height = pins.floor_height, %error, "cannot store the batches that chains pin below the floor");
                node.runtime().sleep(RETRY_DELAY).await;
                continue;
            }
            let mut progress = node.progress.lock();
            progress.pins = progress.is_pinning.then_some(pins);
        }
        node.runtime().sleep(PIN_CHECK_INTERVAL).await;
    }
}

/// Gives each batch that is pinned at the floor of `history` a copy that outlasts pruning up to `prunable_height`.
///
/// A segment is shared by all chains, so a stopped chain's batches move to the newest one, once in each retention.
async fn secure_pinned_batches(
    node: &Arc<StorageNode>,
    history: &FinalizedHistory,
    prunable_height: Height,
) -> Result<(), RepairError> {
    let table @ HistoryTable { floor_height: 1.., .. } = &*history.table else { return Ok(()) };
    let floor = node.client.fetch_state_at(table.floor_height, &ChainFilter::All).await?;
    for (index, spec) in Vec::from_iter(node.iter_rollups(&floor.registry)) {
        let last = floor.chains[usize::from(index.0)].record.input;
        let (origin_number, mut end) = (table.get_origin_number(index), (last.number, last.hash));
        while end.0 > origin_number {
            let inputs = node.client.fetch_input_page(index, origin_number, end).await?;
            let mut pinned = Vec::new();
            for input in inputs {
                end = (input.number - 1, input.parent_hash);
                let InputContent::Batches(batches) = input.content else { continue };
                let (height, last_height) = (prunable_height + 1, history.header.height);
                pinned.extend(batches.into_iter().map(|info| OrderedBatch {
                    info,
                    height,
                    last_height,
                    is_required: true,
                }));
            }
            restore_batches(node, spec.storage_group, pinned, &mut Default::default()).await?;
        }
    }
    Ok(())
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
            progress.pins.map_or(Ok(()), |pins| prune_segments(node, pins.prunable_height))
        });
        if let Err(error) = maintenance.await {
            warn!(%error, "maintenance of the batch storage failed");
        }
    }
}

fn prune_segments(node: &StorageNode, prunable_height: Height) -> io::Result<()> {
    if prunable_height == 0 {
        return Ok(());
    }
    for summary in node.batches.list_pruning_candidates(prunable_height)? {
        node.batches.remove_segment(summary.segment)?;
        metrics::counter!("interlane_storage_pruned_segments_total").increment(1);
    }
    Ok(())
}
