//! What a chain has finalized since its last checkpoint, and the block at which the next one must stop for a snapshot.

use std::sync::Arc;

use interlane_execution::StateChanges;
use interlane_primitives::Height;
use interlane_rollup_state::FinalizedBlock;

/// The block that is committed at a snapshot's base height.
struct SnapshotBlock {
    base_height: Height,
    block: FinalizedBlock,
    /// How many of the changes lead to `block`.
    change_count: usize,
}

/// One chain's part of a checkpoint.
pub(crate) struct DueCheckpoint {
    pub block: FinalizedBlock,
    pub changes: Vec<Arc<StateChanges>>,
    /// The height of the snapshot that holds `block`, if there is one.
    pub snapshot_height: Option<Height>,
}

#[derive(Default)]
pub(crate) struct Unpersisted {
    /// Between the stored state and the finalized one, oldest first.
    changes: Vec<Arc<StateChanges>>,
    key_count: usize,
    snapshot_block: Option<SnapshotBlock>,
    last_snapshot_height: Height,
}

impl Unpersisted {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.snapshot_block.is_none()
    }

    /// Returns the sum of the changed keys of all blocks.
    pub fn key_count(&self) -> usize {
        self.key_count
    }

    pub fn push_changes(&mut self, changes: Arc<StateChanges>) {
        self.key_count += changes.count_changed_keys();
        self.changes.push(changes);
    }

    /// Records that `finalized`, the block after all changes, is still the committed one at `height`. Only the newest
    /// multiple of `interval` counts, so a chain that catches up skips snapshots.
    pub fn record_committed(&mut self, finalized: &FinalizedBlock, height: Height, interval: u64) {
        let base_height = height - height % interval;
        if base_height > self.last_snapshot_height && base_height >= finalized.commit_height {
            self.last_snapshot_height = base_height;
            self.snapshot_block =
                Some(SnapshotBlock { base_height, block: finalized.clone(), change_count: self.changes.len() });
        }
    }

    /// Returns the checkpoint of the block of a due snapshot, or else that of `finalized`.
    pub fn plan_checkpoint(&self, finalized: FinalizedBlock) -> DueCheckpoint {
        match &self.snapshot_block {
            Some(SnapshotBlock { base_height, block, change_count }) => DueCheckpoint {
                block: block.clone(),
                changes: self.changes[..*change_count].to_vec(),
                snapshot_height: Some(*base_height),
            },
            None => DueCheckpoint { block: finalized, changes: self.changes.clone(), snapshot_height: None },
        }
    }

    /// Records that a result of [`Self::plan_checkpoint`] with `change_count` and `snapshot_height` is on the disk.
    pub fn mark_persisted(&mut self, change_count: usize, snapshot_height: Option<Height>) {
        self.key_count -= self.changes.drain(..change_count).map(|changes| changes.count_changed_keys()).sum::<usize>();
        self.snapshot_block.take_if(|due| Some(due.base_height) == snapshot_height);
        if let Some(due) = &mut self.snapshot_block {
            due.change_count -= change_count;
        }
    }
}
