//! Follows the node's storage groups through the registry, and signals when it has copied a group that it joins.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use interlane_follower::FinalizedState;
use interlane_primitives::{Height, NodeGroup, NodeId, Registry};
use interlane_wire::RequestError;
use interlane_wire::base::{ChainFilter, GetCheckpoint, PostReadiness};
use tracing::info;

use crate::legacy_snapshots::copy_snapshots;
use crate::node::StorageNode;
use crate::progress::StorageProgress;
use crate::repair::RETRY_DELAY;

/// Pause between two readiness signals.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(500);
/// How often a node without a group asks for the registry, unless its process learns of a change.
const IDLE_QUERY_INTERVAL: Duration = Duration::from_secs(5);
/// After this many answers of single validators, it asks all of them again.
const MAX_UNCHECKED_QUERIES: usize = 12;

/// Returns the groups whose data `node` must hold, given the `registry` at the finalized `height`.
///
/// A pending member copies that data, and a former one signs the uploads that are still in flight.
pub(crate) fn list_groups(registry: &Registry, height: Height, node: NodeId) -> BTreeSet<u16> {
    let is_member = |&index: &u16| {
        let former = registry.find_former_storage_group(index).filter(|former| height <= former.max_expiry_height);
        registry.is_future_member(NodeGroup::Storage(index), node)
            || former.is_some_and(|former| former.members.contains(&node))
    };
    (0..=u16::MAX).take(registry.storage_groups.len()).filter(is_member).collect()
}

impl StorageNode {
    /// Returns the groups that the newest finalized registry gives this node, if they differ from its present ones.
    pub fn find_changed_groups(&self) -> Option<BTreeSet<u16>> {
        let view = self.base.get()?.get_view();
        let groups = list_groups(&view.finalized().registry, view.finalized().header.height, self.network.node_id());
        (groups != *self.groups.lock()).then_some(groups)
    }

    /// Succeeds if the registry gives the node no group. With an empty disk, it knows only those of the genesis at first.
    pub fn check_idle(&self) -> Result<(), String> {
        let is_current = self.base.get().is_some() && self.find_changed_groups().is_none();
        (is_current || self.is_idle.load(Ordering::SeqCst))
            .then_some(())
            .ok_or_else(|| "storage has not received the registry that names its groups".into())
    }

    /// Makes `groups` those of the node. Its progress says nothing about an added one, so repair then starts again.
    pub async fn adopt_groups(self: &Arc<Self>, groups: BTreeSet<u16>) -> Result<(), RequestError> {
        if groups == *self.groups.lock() {
            return Ok(());
        }
        info!(?groups, "the storage groups of this node have changed");
        let write_groups = move |node: &StorageNode| {
            let _guard = node.progress_write_lock.lock();
            let has_added_group = !groups.is_subset(&node.groups.lock());
            if has_added_group {
                *node.progress.lock() = StorageProgress::default();
                node.has_unexpired_batches.store(false, Ordering::SeqCst);
                node.batches.write_progress(&StorageProgress::default())?;
            }
            node.batches.write_groups(&groups)?;
            *node.groups.lock() = groups;
            if has_added_group {
                node.discard_signal.notify_one();
            }
            Ok(())
        };
        self.access_disk(write_groups).await
    }
}

/// Returns a finalized registry that names the node. Until then the node follows no feed, and so costs nearly nothing.
pub(crate) async fn wait_for_group(node: &Arc<StorageNode>) -> Arc<Registry> {
    loop {
        let state = node.client.wait_for_state(0, &ChainFilter::Only(Default::default())).await;
        let groups = list_groups(&state.registry, state.header.block().height, node.network.node_id());
        node.is_idle.store(groups.is_empty(), Ordering::SeqCst);
        if !groups.is_empty() {
            return state.registry;
        }
        // After a failed write the node keeps its groups, which ends the wait.
        node.adopt_groups(groups).await.ok();
        wait_for_registry_change(node, &state).await;
    }
}

/// Returns once the finalized registry may differ from that of `state`.
///
/// Every validator that stores no batches runs this, so each query takes one validator's answer, unchecked. A wrong one
/// costs a query of all validators, or a delay of at most [`MAX_UNCHECKED_QUERIES`] intervals.
async fn wait_for_registry_change(node: &StorageNode, state: &FinalizedState) {
    let (chains, known_registry_hash) = (ChainFilter::Only(Default::default()), state.header.header().registry_hash);
    let request = GetCheckpoint { height: None, chains, known_registry_hash };
    for _ in 0..MAX_UNCHECKED_QUERIES {
        let deadline = node.runtime().now() + IDLE_QUERY_INTERVAL;
        while node.runtime().now() < deadline {
            node.runtime().sleep(RETRY_DELAY).await;
            if node.network.get_change_count() > state.registry.change_count {
                return;
            }
        }
        let is_known = node.client.fetch(&request, |checkpoint| Ok(checkpoint.registry.is_none())).await;
        if !is_known.unwrap_or(false) || !node.groups.lock().is_empty() {
            return;
        }
    }
}

/// Tells the validators, for each due change of a group that names this node, up to which height it holds the batches.
pub(crate) async fn signal_readiness(node: Arc<StorageNode>) {
    // The change for which the node has last copied the snapshots of all its groups.
    let mut copied_sequence = None;
    loop {
        node.runtime().sleep(SIGNAL_INTERVAL).await;
        let Some(registry) = node.base.get().map(|base| base.get_view().finalized().registry.clone()) else { continue };
        let groups = node.groups.lock().clone();
        for group in groups.into_iter().map(NodeGroup::Storage) {
            let create_readiness = || {
                let height = node.progress.lock().position.height;
                registry
                    .create_readiness(group, node.network.node_id(), height)
                    .filter(|_| node.get_readiness().is_ok())
            };
            let Some(sequence) = create_readiness().map(|readiness| readiness.sequence) else { continue };
            if copied_sequence < Some(sequence) && copy_snapshots(&node, |_| true).await.is_empty() {
                copied_sequence = Some(sequence);
            }
            if let Some(readiness) = create_readiness().filter(|_| copied_sequence >= Some(sequence)) {
                let signal = PostReadiness(node.network.key().sign(node.network.network_id(), readiness));
                node.network.broadcast(&node.client.get_validators(), &signal);
            }
        }
    }
}
