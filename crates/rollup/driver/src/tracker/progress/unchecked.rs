//! The commitments that the node has yet to compare with its own results.

use interlane_execution::{ChainState, MAX_UNHASHED_BLOCKS};
use interlane_primitives::{Commitment, Height};
use interlane_runtime::Instant;
use itertools::Itertools;

use super::ChainProgress;
use crate::inputs::get_window_length;

/// A finalized commitment that has not been compared with the node's own result.
#[derive(Clone, Copy)]
pub(crate) struct UncheckedCommitment {
    pub commitment: Commitment,
    pub commit_height: Height,
    /// The block of the chain's preceding commitment, or an upper bound of it.
    pub(super) previous_number: u64,
    pub(super) finalized_at: Instant,
}

impl ChainProgress {
    pub(super) fn push_unchecked(&mut self, unchecked: UncheckedCommitment) {
        // A replay reads the commitments from before the window again. The oldest stays, to measure the lag.
        if self.unchecked.len() as u64 > 2 * get_window_length(&self.parameters) {
            self.unchecked.remove(1);
        }
        self.unchecked.push_back(unchecked);
    }

    /// Returns the next commitment to compare. While `is_replaying`, one from the live feed waits for all before it, so
    /// that each committed block gets its own.
    pub fn get_oldest_unchecked(&self, is_replaying: bool) -> Option<UncheckedCommitment> {
        let is_next =
            |oldest: &&UncheckedCommitment| !is_replaying || oldest.previous_number <= self.get_finalized_number();
        self.replayed.front().or(self.unchecked.front().filter(is_next)).copied()
    }

    /// Removes the result of [`Self::get_oldest_unchecked`], and returns whether that made the chain catch up.
    pub fn pop_unchecked(&mut self) -> bool {
        if self.replayed.pop_front().is_some() {
            return false;
        }
        self.unchecked.pop_front();
        self.unchecked.is_empty() && !std::mem::replace(&mut self.has_caught_up, true)
    }

    /// Prepares for a replay, and returns the block up to which it must read the commitments that the live feed lacks.
    pub fn start_replay(&mut self) -> u64 {
        self.require_catch_up();
        self.replayed.clear();
        self.unchecked.front().map_or(0, |oldest| oldest.commitment.block_number)
    }

    /// Adds the next commitment that a replay has read.
    pub fn push_replayed(&mut self, commitment: Commitment, commit_height: Height, now: Instant) {
        self.replayed.push_back(UncheckedCommitment {
            commitment,
            commit_height,
            previous_number: 0,
            finalized_at: now,
        });
    }

    /// Returns, in increasing order, the committed blocks that have no report yet. They need not be executed.
    pub fn iter_unhashed_commitments(&self) -> impl Iterator<Item = u64> {
        let finalized = self.replayed.iter().chain(&self.unchecked).map(|unchecked| unchecked.commitment.block_number);
        let unfinalized = self.records.iter().skip(1).map(|record| record.chain.record.commitment.block_number);
        finalized.chain(unfinalized).dedup().filter(|&number| {
            number > self.get_finalized_number()
                && self.get_pending_block(number).is_none_or(|block| block.report.get().is_none())
        })
    }

    /// Returns whether execution must pause after `state` until the committed blocks up to it are hashed.
    ///
    /// Each block stays in memory until then. Continuing would also hash their changes together, and so twice.
    pub fn must_wait_for_hashing(&self, state: &ChainState) -> bool {
        state.count_unhashed_blocks() >= MAX_UNHASHED_BLOCKS
            && self.iter_unhashed_commitments().next().is_some_and(|number| number <= state.header().number)
    }
}
