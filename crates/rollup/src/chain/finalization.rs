//! Compares the node's results with finalized commitments, and publishes the blocks that they cover.

use std::convert::Infallible;

use interlane_execution::ChainState;
use interlane_history::BlockCommitment;
use interlane_primitives::{Commitment, Height};

use super::execution::iter_nonces;
use super::{FinalizedBlock, Halt, Progress};
use crate::ChainHandle;

/// I/O threads, which all chains share, also take the pool's lock.
const MAX_REMOVALS_PER_LOCK: usize = 512;

impl ChainHandle {
    pub(super) async fn finalize_blocks(&self) -> Result<Infallible, Halt> {
        let find_hashed = |progress: &Progress| {
            let oldest = *progress.unchecked.front()?;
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
            self.chain.update_progress_if(|progress| {
                progress.unchecked.pop_front();
                progress.unchecked.is_empty() && !std::mem::replace(&mut progress.has_caught_up, true)
            });
        }
    }

    /// Checks `state`, which is the finalized or a hashed pending one, against `expected`, and finalizes the blocks
    /// up to it.
    pub(super) fn finalize_state(
        &self,
        state: ChainState,
        expected: Commitment,
        commit_height: Height,
    ) -> Result<(), Halt> {
        let number = expected.block_number;
        let blocks: Vec<_> =
            self.chain.progress.read().pending.iter().take_while(|block| block.number() <= number).cloned().collect();
        let actual =
            blocks.last().map_or_else(|| state.compute_report().commitment, |last| last.compute_report().commitment);
        if actual != expected {
            return Err(Halt::Divergence { expected: expected.into(), actual: actual.into() });
        }
        let (Some(last), Some(history)) = (blocks.last(), self.chain.history.get()) else { return Ok(()) };

        let commitment = BlockCommitment { state_root: expected.state_root, base_height: commit_height };
        for block in &blocks {
            let commitment = (block.number() == number).then_some(commitment);
            history.append(block.executed.block.clone(), &block.executed.outbox, commitment)?;
        }
        let previous = self.chain.update_progress(|progress| {
            // A block that was executed from a preview learns its base height here.
            let resume_height = progress.inputs.get_input(number).unwrap_or(&last.input).base_height;
            let resume_height = resume_height.or(progress.finalized.as_ref().map(|block| block.resume_height));
            progress.pending.drain(..blocks.len());
            progress.unpersisted.extend(blocks.iter().map(|block| block.executed.changes.clone()));
            progress.inputs.prune(number, progress.finalized_height);
            progress.finalized.replace(FinalizedBlock {
                state,
                commit_height,
                resume_height: resume_height.unwrap_or(1),
            })
        });
        self.chain.finalized_number.send_replace(number);

        // Freeing trie nodes and pool entries takes about as long as creating them, so it runs in the background.
        let handle = self.clone();
        drop(self.node.runtime.compute(move || {
            drop(previous);
            for block in blocks {
                handle.node.batches.remove_batches(&block.input.input);
                for receipts in block.executed.block.receipts.chunks(MAX_REMOVALS_PER_LOCK) {
                    handle.chain.mempool.lock().apply_finalized(iter_nonces(receipts));
                }
            }
        }));
        Ok(())
    }
}
