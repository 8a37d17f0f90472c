//! A replaced state, as its difference from the next one. It holds no version of the trie, and so none of its nodes.

use std::sync::{Arc, LazyLock, OnceLock};

use interlane_merkle::StateTrie;
use interlane_primitives::Hash;

use crate::layered_trie::LayeredTrie;
use crate::state::StateVersion;
use crate::{ChainState, StateChanges};

static EMPTY_TRIE: LazyLock<StateTrie> = LazyLock::new(StateTrie::default);

/// What [`ChainState::rewind`] needs to undo one block.
pub struct PastState {
    /// Its trie is empty.
    version: StateVersion,
    previous_values: Arc<Vec<(Hash, Hash)>>,
    /// `previous_values` by key, once a reader has needed them.
    undo_changes: OnceLock<Arc<StateChanges>>,
}

impl PastState {
    /// Describes `state`, after which a block has made `changes`.
    pub fn new(state: &ChainState, changes: &StateChanges) -> Self {
        let version = StateVersion { trie: LayeredTrie::new(EMPTY_TRIE.clone()), ..(*state.0).clone() };
        Self { version, previous_values: changes.previous_values.clone(), undo_changes: OnceLock::new() }
    }

    /// Returns the number of the state's block.
    pub fn number(&self) -> u64 {
        self.version.header.number
    }

    /// Returns the number of keys in which the next state differs.
    pub fn count_changed_keys(&self) -> usize {
        self.previous_values.len()
    }

    fn get_undo_changes(&self) -> Arc<StateChanges> {
        let create_changes = || {
            let mut changes = StateChanges::default();
            changes.values.extend(self.previous_values.iter().copied());
            Arc::new(changes)
        };
        self.undo_changes.get_or_init(create_changes).clone()
    }
}

impl ChainState {
    /// Returns the first of `states`, which are the consecutive states before this one. Each of them adds one lookup to
    /// every read of the result.
    pub fn rewind(&self, states: &[Arc<PastState>]) -> Self {
        let Some(oldest) = states.first() else { return self.clone() };
        let trie = self.0.trie.with_unhashed_changes(states.iter().rev().map(|state| state.get_undo_changes()));
        Self(Arc::new(StateVersion { trie, ..oldest.version.clone() }))
    }
}
