//! Pauses execution while the blocks that are not on the disk take too much memory.

use super::ChainDriver;
use crate::timing::RETRY_DELAY;
use crate::tracker::ChainProgress;

/// Execution waits while a chain's finalized blocks have changed more keys than this since its last checkpoint.
const MAX_UNPERSISTED_KEYS: usize = 1 << 20;
/// The path of such a key takes over 1 kB, which cannot be evicted. A checkpoint starts early once one chain's paths take
/// about a tenth of the budget.
const BUDGET_BYTES_PER_UNPERSISTED_KEY: usize = 16 << 10;
/// Keys whose paths take less than about a fortieth of the budget never make execution wait, nor do fewer than the
/// minimum. That bounds the rate of checkpoints under a budget that is too small.
const BUDGET_BYTES_PER_BLOCKING_KEY: usize = 64 << 10;
const MIN_BLOCKING_KEYS: usize = 4096;

impl ChainDriver {
    /// Bounds the memory of finalized blocks while the disk is full or slow, or while the chain catches up.
    pub(super) async fn wait_for_disk(&self) {
        let budgeted_key_count = self.node.config.state_memory_bytes / BUDGET_BYTES_PER_UNPERSISTED_KEY;
        let due_key_count = budgeted_key_count.clamp(MAX_UNPERSISTED_KEYS / 128, MAX_UNPERSISTED_KEYS / 4);
        let find_capacity = |progress: &ChainProgress| {
            let lacks_checkpoint = self.must_wait_for_checkpoint(progress);
            if lacks_checkpoint || progress.unpersisted().key_count() > due_key_count {
                self.node.checkpoints.request_checkpoint();
            }
            (!lacks_checkpoint && !self.must_wait_for_finalization(progress) && !self.history.is_backlogged())
                .then_some(())
        };
        // The memory and the history belong to all chains, so they can change without any progress of this one.
        while self.node.runtime.timeout(RETRY_DELAY, self.chain.wait_until(&find_capacity)).await.is_err() {}
    }

    /// Returns whether the finalized keys that are not on the disk leave no memory for another block. While most changes
    /// are not final yet, a checkpoint would free little.
    pub(super) fn must_wait_for_checkpoint(&self, progress: &ChainProgress) -> bool {
        let key_count = progress.unpersisted().key_count();
        key_count > MAX_UNPERSISTED_KEYS
            || (key_count > self.get_blocking_key_count()
                && key_count > progress.count_pending_keys()
                && self.node.states.is_memory_full())
    }

    /// Returns whether execution is far ahead of a block that only needs hashing to become final, and so fit for a checkpoint.
    pub(super) fn must_wait_for_finalization(&self, progress: &ChainProgress) -> bool {
        let oldest = progress.get_oldest_unchecked(true);
        let committed = oldest.and_then(|oldest| progress.get_pending_block(oldest.commitment.block_number));
        committed.is_some_and(|block| block.report.get().is_none())
            && progress.count_pending_keys() > self.get_blocking_key_count()
    }

    fn get_blocking_key_count(&self) -> usize {
        (self.node.config.state_memory_bytes / BUDGET_BYTES_PER_BLOCKING_KEY).max(MIN_BLOCKING_KEYS)
    }
}
