//! The states of recently finalized blocks, for clients that read at a block that they were told about.
//!
//! A version of the trie costs the copied path of each changed key. So only one state in [`CHECKPOINT_INTERVAL`] keeps
//! its own, and the others read their blocks' changes over it (`journal/recent-states.md`).

use std::collections::VecDeque;
use std::time::Duration;

use interlane_execution::{ChainState, ExecutedBlock};
use interlane_runtime::Instant;

/// Bounds the sets of changes that one read searches.
const CHECKPOINT_INTERVAL: u64 = 64;
/// The keys and values of one chain's retained changes: 10 seconds of 50,000 payments a second.
const MAX_CHANGED_BYTES: usize = 96 << 20;
/// What a state counts for beside its changes.
const STATE_OVERHEAD_BYTES: usize = 4096;

struct RecentState {
    state: ChainState,
    finalized_at: Instant,
    byte_count: usize,
}

/// By increasing block number.
#[derive(Default)]
pub(crate) struct RecentStates {
    states: VecDeque<RecentState>,
    byte_count: usize,
}

impl RecentStates {
    /// Adds the states of `blocks`, which follow the finalized state `parent`.
    pub fn push_blocks<'a>(
        &mut self,
        parent: &ChainState,
        blocks: impl Iterator<Item = &'a ExecutedBlock>,
        now: Instant,
    ) {
        let mut previous = match self.states.back() {
            Some(newest) if newest.state.block_hash() == parent.block_hash() => newest.state.clone(),
            _ => self.push_state(parent.clone(), 0, now),
        };
        for ExecutedBlock { state, changes, .. } in blocks {
            let is_checkpoint = state.header().number.is_multiple_of(CHECKPOINT_INTERVAL);
            let state = if is_checkpoint { state.clone() } else { state.rebase_trie(&previous, changes.clone()) };
            previous =
                self.push_state(state, changes.iter_entries().map(|(key, value)| key.len() + value.len()).sum(), now);
        }
    }

    fn push_state(&mut self, state: ChainState, changed_bytes: usize, now: Instant) -> ChainState {
        let byte_count = STATE_OVERHEAD_BYTES + changed_bytes;
        self.byte_count += byte_count;
        self.states.push_back(RecentState { state: state.clone(), finalized_at: now, byte_count });
        state
    }

    pub fn find_state(&self, number: u64) -> Option<ChainState> {
        let index = self.states.binary_search_by_key(&number, |recent| recent.state.header().number).ok()?;
        Some(self.states[index].state.clone())
    }

    /// Removes the states that were replaced more than `retention` ago, and the oldest ones above the memory limit.
    /// Dropping the result frees trie nodes, which can take milliseconds.
    pub fn take_expired(&mut self, retention: Duration, now: Instant) -> Vec<ChainState> {
        let mut expired = Vec::new();
        // The newest state has no successor. It can go too, because the chain itself still has it.
        while let Some(successor) = self.states.get(1).or(self.states.front())
            && (now > successor.finalized_at + retention || self.byte_count > MAX_CHANGED_BYTES)
            && let Some(oldest) = self.states.pop_front()
        {
            self.byte_count -= oldest.byte_count;
            expired.push(oldest.state);
        }
        expired
    }
}
