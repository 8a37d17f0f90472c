//! What the export and the import of a snapshot need of a chain's store.

use std::collections::BTreeMap;
use std::io;

use interlane_channel::Channel;
use interlane_primitives::{Bytes, ChainIndex, Hash};
use interlane_state_store::{StateExport, StateLoader};

use crate::chain::check_root;
use crate::node::StateSlot;
use crate::{ChainStore, FinalizedBlock, StorageError, StoredHead};

impl ChainStore {
    /// Pins `block`, the result of [`Self::read_state`], in subtrees of at most `max_entries`. The caller excludes checkpoints.
    pub fn export_state(&self, block: &FinalizedBlock, max_entries: usize) -> io::Result<StateExport> {
        self.node.engine.export_state(StateSlot::Current(self.index).to_id(), block.state.compute_trie(), max_entries)
    }

    /// Keeps the changes after block `min_number` for exports, or from the next checkpoint on none. A start keeps all.
    ///
    /// See [`StateStore::compact_changes`](interlane_state_store::StateStore::compact_changes) for `kept_numbers`.
    pub fn retain_changes(&self, min_number: Option<u64>, kept_numbers: &[u64]) -> io::Result<()> {
        let id = StateSlot::Current(self.index).to_id();
        let Some(min_number) = min_number else {
            self.node.unrecorded_ids.lock().insert(id);
            return Ok(());
        };
        self.node.unrecorded_ids.lock().remove(&id);
        self.node.engine.compact_changes(id, min_number, kept_numbers)
    }

    /// Returns the code with `hash`, past the cache.
    pub fn read_code(&self, hash: &Hash) -> Option<Bytes> {
        self.node.codes.read_code(self.index, hash)
    }

    /// Durably stores those of `codes`, by their Keccak-256 hashes, that the chain lacks.
    pub fn write_codes(&self, codes: BTreeMap<Hash, Bytes>) -> io::Result<()> {
        let missing = Vec::from_iter(codes.into_iter().filter(|(hash, _)| self.read_code(hash).is_none()));
        self.node.codes.write_codes(missing.into_iter().map(|(hash, code)| Ok(((self.index, hash), code))))
    }

    /// Starts the keys and values of a new state, without I/O.
    pub fn start_load(&self) -> StateLoader {
        self.node.engine.start_load()
    }

    /// Returns the block of `head`, if the entries of `loader` have `expected_root`. The caller has stored their code.
    pub fn finish_load(
        &self,
        loader: StateLoader,
        head: &StoredHead,
        channels: Vec<(ChainIndex, Channel)>,
        expected_root: Hash,
    ) -> Result<FinalizedBlock, StorageError> {
        let trie = loader.finish()?;
        check_root(head.block_number, Some(expected_root), &trie)?;
        Ok(head.to_block(self.origin.restore_state(trie, channels, &head.checkpoint)?))
    }
}
