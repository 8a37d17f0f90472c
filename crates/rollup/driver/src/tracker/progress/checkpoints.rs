//! What the next checkpoint of the chain writes.

use std::sync::Arc;

use interlane_execution::ChainState;
use interlane_primitives::Height;
use interlane_rollup_state::FinalizedBlock;

use super::ChainProgress;
use crate::tracker::unpersisted::{DueCheckpoint, Unpersisted};

impl ChainProgress {
    pub fn unpersisted(&self) -> &Unpersisted {
        &self.unpersisted
    }

    pub fn unpersisted_mut(&mut self) -> &mut Unpersisted {
        &mut self.unpersisted
    }

    /// Returns the finalized state, if it is on the disk and no block follows it.
    pub fn find_idle_state(&self) -> Option<&ChainState> {
        self.finalized
            .as_ref()
            .map(|block| &block.state)
            .filter(|_| self.pending.is_empty() && self.unpersisted.is_empty())
    }

    /// Replaces the result of [`Self::find_idle_state`] by the equal `state`, unless the chain has moved on.
    pub fn replace_idle_state(&mut self, state: ChainState) {
        if self.find_idle_state().is_some_and(|idle| idle.block_hash() == state.block_hash())
            && let Some(block) = &mut self.finalized
        {
            block.state = state;
            // The store holds the replaced version until the next checkpoint of the chain.
            self.unpersisted.push_changes(Arc::default());
        }
    }

    /// Records that the finalized block is still the committed one at `height`.
    pub(super) fn record_committed(&mut self, height: Height) {
        if let (Some(interval), Some(finalized)) = (self.snapshot_interval, &self.finalized) {
            self.unpersisted.record_committed(finalized, height, interval);
        }
    }

    /// Returns what the next checkpoint writes, with the highest `resume_height` that the feed supports.
    pub fn plan_checkpoint(&mut self) -> Option<DueCheckpoint> {
        if self.has_caught_up && self.unchecked.is_empty() {
            self.record_committed(self.finalized_height);
        }
        let block = self.finalized.clone()?;
        let resume_height = self.find_resume_height().unwrap_or(block.resume_height);
        Some(self.unpersisted.plan_checkpoint(FinalizedBlock { resume_height, ..block }))
    }

    pub(super) fn find_resume_height(&self) -> Option<Height> {
        let number = self.get_finalized_number();
        let next_height = self.inputs.get_input(number + 1).and_then(|input| input.base_height);
        let height = next_height.unwrap_or(Height::MAX).min(self.finalized_height + 1);
        (!self.records.is_empty() && number >= self.inputs.start().number).then_some(height)
    }
}
