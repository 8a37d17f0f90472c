//! The states of recently finalized blocks, for clients that read at a block that they were told about.
//!
//! A version of the trie costs the copied path of each changed key. So only the newest state has one, and the others are
//! read through the values that later blocks have overwritten (`journal/decisions/recent-states.md`).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use interlane_execution::{ChainState, ExecutedBlock, PastState};
use interlane_runtime::Instant;

/// One chain's overwritten values: 10 seconds of 50,000 payments a second. Each takes 64 bytes, or about 160 once read.
const MAX_CHANGED_KEYS: usize = 1_500_000;
/// Bounds the lookups of one read, and the states of a fast replay.
const MAX_STATES: usize = 2048;

#[derive(Default)]
pub(crate) struct RecentStates {
    /// The consecutive states before `newest`, each with the time at which it was replaced.
    past: VecDeque<(Instant, Arc<PastState>)>,
    newest: Option<ChainState>,
    changed_key_count: usize,
}

impl RecentStates {
    /// Adds the states of `blocks`, which follow the finalized state `parent`.
    pub fn push_blocks<'a>(
        &mut self,
        mut parent: &'a ChainState,
        blocks: impl Iterator<Item = &'a ExecutedBlock>,
        now: Instant,
    ) {
        // A snapshot has skipped blocks.
        if self.newest.as_ref().is_some_and(|newest| newest.block_hash() != parent.block_hash()) {
            *self = Self::default();
        }
        for block in blocks {
            let state = PastState::new(std::mem::replace(&mut parent, &block.state), &block.changes);
            self.changed_key_count += state.count_changed_keys();
            self.past.push_back((now, Arc::new(state)));
        }
        self.newest = Some(parent.clone());
        while self.past.len() > MAX_STATES || self.changed_key_count > MAX_CHANGED_KEYS {
            self.remove_oldest();
        }
    }

    pub fn get_oldest_number(&self) -> Option<u64> {
        Some(self.past.front()?.1.number())
    }

    /// Returns the arguments with which [`ChainState::rewind`] gives the state after block `number`.
    pub fn find_path(&self, number: u64) -> Option<(ChainState, Vec<Arc<PastState>>)> {
        let index = usize::try_from(number.checked_sub(self.past.front()?.1.number())?).ok()?;
        let newest = self.newest.clone().filter(|_| index <= self.past.len())?;
        Some((newest, self.past.range(index..).map(|(_, state)| state.clone()).collect()))
    }

    /// Removes the states that were replaced more than `retention` ago.
    pub fn remove_expired(&mut self, retention: Duration, now: Instant) {
        while self.past.front().is_some_and(|&(replaced_at, _)| now > replaced_at + retention) {
            self.remove_oldest();
        }
    }

    fn remove_oldest(&mut self) {
        self.changed_key_count -= self.past.pop_front().map_or(0, |(_, state)| state.count_changed_keys());
        if self.past.is_empty() {
            self.newest = None;
        }
    }
}
