//! The node's certified snapshots.

use interlane_primitives::{ChainId, SnapshotId};

use crate::node::StorageNode;

impl StorageNode {
    /// Returns the verified and durable snapshots of `chain` for which the node may signal, oldest first.
    pub fn list_held_snapshots(&self, _chain: ChainId) -> Vec<SnapshotId> {
        Vec::new()
    }

    /// Returns whether all of the snapshot `id` of `chain` is durable.
    pub fn holds_snapshot(&self, _chain: ChainId, _id: &SnapshotId) -> bool {
        false
    }
}
