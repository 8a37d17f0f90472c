//! Copies the certified snapshots that the node lacks, and deletes those that are no longer certified.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use interlane_primitives::{ChainId, ChainIndex, NodeGroup, SnapshotId};
use interlane_runtime::Task;
use tracing::warn;

use crate::history::FinalizedHistory;
use crate::node::StorageNode;
use crate::repair::RETRY_DELAY;
use crate::snapshot_pull::{Targets, pull_snapshots};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Runs one task for each chain of the node's groups, and deletes obsolete snapshots.
pub(crate) async fn maintain_snapshots(node: Arc<StorageNode>) {
    let (targets, mut tasks) = (Arc::new(Targets::default()), BTreeMap::new());
    loop {
        node.runtime().sleep(CHECK_INTERVAL).await;
        let (Some(history), registry) = (node.get_history(), node.get_registry()) else { continue };
        tasks.retain(|_, task: &mut Task| task.now_or_never().is_none());
        for (index, spec, _) in node.iter_snapshot_chains(&registry) {
            let (node, targets, chain) = (node.clone(), targets.clone(), spec.id);
            tasks.entry(chain).or_insert_with(|| {
                node.runtime().clone().spawn(async move {
                    let has_copy_failed = &AtomicBool::new(false);
                    futures::join!(
                        copy_snapshots(&node, index, chain, has_copy_failed),
                        pull_snapshots(&node, &targets, index, chain, has_copy_failed)
                    );
                })
            });
        }
        for chain in node.certified.list_chains() {
            // The registry can be older than the snapshots of an added rollup.
            let Some((index, _)) = registry.find_chain(chain) else { continue };
            if let Err(error) = delete_obsolete_snapshots(&node, index, chain, &history).await {
                warn!(%chain, %error, "failed to delete a snapshot");
            }
        }
        metrics::gauge!("interlane_storage_snapshot_bytes").set(node.certified.count_bytes() as f64);
    }
}

/// A node that has left the chain's group keeps its snapshots, as it keeps its batches, until they leave the table.
async fn delete_obsolete_snapshots(
    node: &StorageNode,
    index: ChainIndex,
    chain: ChainId,
    history: &FinalizedHistory,
) -> std::io::Result<()> {
    // The history may have moved on since, and the node may have signalled at that height.
    let signal_height = node.get_history().map_or(0, |newest| newest.header.height);
    let parameters = node.client.light_client().parameters().get_effective(&history.header);
    let min_signal_height = parameters.get_lowest_anchor_height(&history.header);
    node.certified.retain_snapshots(chain, history.table.get_snapshots(index), signal_height, min_signal_height).await
}

impl StorageNode {
    /// Returns the group that stores the snapshots of the chain at `index`, if this node is in it.
    pub fn find_snapshot_group(&self, index: ChainIndex) -> Option<u16> {
        self.get_registry().find_snapshot_group(index).filter(|group| self.groups.lock().contains(group))
    }
}

/// Returns `snapshots`, which are oldest first, with those that stay in the table longest first. Neighbours are adjacent in
/// time, so each is copied as its changes. The next certificate can replace the newest.
fn iter_by_lifetime(snapshots: &[SnapshotId]) -> impl Iterator<Item = SnapshotId> {
    let (older, newest) = snapshots.split_at(snapshots.len().saturating_sub(1));
    older.iter().rev().chain(newest).copied()
}

/// It ends when the node leaves the chain's group.
async fn copy_snapshots(node: &StorageNode, index: ChainIndex, chain: ChainId, has_failed: &AtomicBool) {
    let mut failed_ids = BTreeSet::new();
    while let Some(group) = node.find_snapshot_group(index) {
        // The table can change during each copy.
        let find_missing = |history: FinalizedHistory| {
            iter_by_lifetime(history.table.get_snapshots(index))
                .find(|id| !failed_ids.contains(id) && !node.certified.holds_snapshot(chain, id))
        };
        let Some(id) = node.get_history().and_then(find_missing) else {
            has_failed.store(!std::mem::take(&mut failed_ids).is_empty(), Ordering::Relaxed);
            node.runtime().sleep(CHECK_INTERVAL).await;
            continue;
        };
        let registry = node.get_registry();
        let former = registry.find_former_storage_group(group).map_or(&[][..], |former| &former.members);
        // A rollup node has the block of an idle chain, so it can replace a file that every member has lost.
        let peers =
            [registry.get_members(NodeGroup::Storage(group)), former, &registry.chains[usize::from(index.0)].verifiers]
                .concat();
        if let Err(error) = node.certified.copy_snapshot(node.client.light_client(), chain, id, &peers).await {
            warn!(%chain, height = id.base_height, %error, "failed to copy a certified snapshot");
        }
        if !node.certified.holds_snapshot(chain, &id) {
            failed_ids.insert(id);
            node.runtime().sleep(RETRY_DELAY).await;
        }
    }
}
