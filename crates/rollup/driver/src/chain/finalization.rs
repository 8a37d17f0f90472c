//! Compares the node's results with finalized commitments, and publishes the blocks that they cover.

use std::convert::Infallible;

use interlane_execution::ChainState;
use interlane_history::BlockCommitment;
use interlane_primitives::{Commitment, Height, InputContent};

use super::{ChainDriver, Halt};
use crate::tracker::ChainProgress;

impl ChainDriver {
    /// See [`ChainProgress::get_oldest_unchecked`] for `is_replaying`.
    pub(super) async fn finalize_blocks(&self, is_replaying: bool) -> Result<Infallible, Halt> {
        let find_hashed = |progress: &ChainProgress| {
            let oldest = progress.get_oldest_unchecked(is_replaying)?;
            let number = oldest.commitment.block_number;
            if number < progress.get_finalized_number() {
                return Some((oldest, None));
            }
            let state = progress.find_committed_state(&oldest.commitment)?;
            let is_hashed = progress.get_pending_block(number).is_none_or(|block| block.report.get().is_some());
            is_hashed.then(|| (oldest, Some(state.clone())))
        };
        loop {
            let (oldest, state) = self.chain.wait_until(find_hashed).await;
            if let Some(state) = state {
                self.finalize_state(state, oldest.commitment, oldest.commit_height)?;
            }
            self.chain.update_progress_if(ChainProgress::pop_unchecked);
        }
    }

    /// Checks `state`, which is the finalized or a hashed pending one, against `expected`, and finalizes the blocks
    /// up to it.
    fn finalize_state(&self, state: ChainState, expected: Commitment, commit_height: Height) -> Result<(), Halt> {
        let number = expected.block_number;
        let blocks: Vec<_> =
            self.chain.read_progress().pending().iter().take_while(|block| block.number() <= number).cloned().collect();
        let actual =
            blocks.last().map_or_else(|| state.compute_report().commitment, |last| last.compute_report().commitment);
        if actual != expected {
            return Err(Halt::Divergence { expected: expected.into(), actual: actual.into() });
        }
        let (Some(last), Ok(history)) = (blocks.last(), self.chain.get_history()) else { return Ok(()) };

        let commitment = BlockCommitment { state_root: expected.state_root, base_height: commit_height };
        for block in &blocks {
            let commitment = (block.number() == number).then_some(commitment);
            history.append(block.executed.block.clone(), &block.executed.outbox, commitment)?;
        }
        let parent = self.chain.read_progress().finalized().map(|block| block.state.clone());
        if let Some(parent) = parent {
            self.node.record_past_states(&parent, blocks.iter().map(|block| &block.executed));
        }
        let previous = self.chain.update_progress(|progress| progress.finalize_blocks(last, commit_height));

        blocks.iter().for_each(|block| self.pool.queue_finalized(block.executed.block.clone()));
        // Freeing trie nodes and pool entries takes about as long as creating them, so it runs in the background.
        let (batches, pool) = (self.batches.clone(), self.pool.clone());
        drop(self.node.runtime.compute(move || {
            drop(previous);
            for block in blocks {
                batches.remove_batches(&block.input.input);
                pool.apply_finalized(&block.executed.block);
                if let InputContent::Forced(_) = block.input.input.content {
                    pool.record_skipped(&block.executed);
                }
            }
        }));
        Ok(())
    }
}
