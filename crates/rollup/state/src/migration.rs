//! Moves the states of releases up to 639ee01 from the key-value store to the state store.
//!
//! Those releases kept the entries that differ from the genesis, each under the chain's big-endian index followed by the
//! entry's key, and the head under the index alone. Nothing is written there any more. A state is streamed into new
//! files, checked, and committed. The keyspace is removed once each of its chains has a new state, so an interrupted
//! migration only has to start again.

use std::io;

use interlane_history::ChainHistory;
use interlane_primitives::{Bytes, ChainIndex, codec};
use interlane_runtime::{Keyspace, STORE_DIRECTORY, Store};
use itertools::Itertools;
use parking_lot::Mutex;
use tracing::info;

use crate::node::StateSlot;
use crate::{ChainStore, NodeStore, StorageError, StoredHead};

const KEYSPACE_NAME: &str = "rollup-state";
/// Those releases rebuilt it at each start.
pub(crate) const SCRATCH_DIRECTORY: &str = "scratch";
const HEAD_VERSION: u8 = 2;
/// Added to a chain's index in the keys of a second, older state, which only shortened a replay and is not migrated.
const BACKFILL_INDEX_OFFSET: u16 = 1 << 15;

/// The keyspace of earlier releases, while it exists.
pub(crate) struct LegacyStates {
    store: Store,
    keyspace: Mutex<Option<Keyspace>>,
}

pub(crate) struct LegacyState {
    head: StoredHead,
    keyspace: Keyspace,
    prefix: [u8; 2],
}

impl LegacyState {
    fn scan_entries(&self) -> impl Iterator<Item = io::Result<(Bytes, Bytes)>> {
        let rows = self.keyspace.scan_prefix(self.prefix);
        rows.map_ok(|(key, value)| (key.slice(self.prefix.len()..), value)).filter_ok(|(key, _)| !key.is_empty())
    }
}

impl LegacyStates {
    pub fn open(store: Store) -> io::Result<Self> {
        let keyspace =
            store.contains_keyspace(KEYSPACE_NAME).then(|| store.open_keyspace(KEYSPACE_NAME)).transpose()?;
        Ok(Self { store, keyspace: Mutex::new(keyspace) })
    }

    pub fn find_state(&self, index: ChainIndex) -> Result<Option<LegacyState>, StorageError> {
        let (Some(keyspace), prefix) = (self.get_keyspace(), index.0.to_be_bytes()) else { return Ok(None) };
        let Some(head) = keyspace.get(prefix)? else { return Ok(None) };
        Ok(Some(LegacyState { head: codec::decode_versioned(HEAD_VERSION, &head)?, keyspace, prefix }))
    }

    fn get_keyspace(&self) -> Option<Keyspace> {
        self.keyspace.lock().clone()
    }

    fn list_chains(&self) -> io::Result<Vec<ChainIndex>> {
        let (Some(keyspace), mut indexes) = (self.get_keyspace(), Vec::<ChainIndex>::new()) else {
            return Ok(Vec::new());
        };
        loop {
            let start = indexes.last().map_or(0, |index| index.0 + 1);
            let first_row = keyspace.scan_range(start.to_be_bytes()..BACKFILL_INDEX_OFFSET.to_be_bytes()).next();
            let Some(prefix) = first_row.transpose()?.and_then(|(key, _)| key.first_chunk().copied()) else {
                return Ok(indexes);
            };
            indexes.push(ChainIndex(u16::from_be_bytes(prefix)));
        }
    }
}

impl NodeStore {
    /// Returns the chains whose states are only in the format of an earlier release. If there is none, it deletes the
    /// states in that format.
    pub fn finish_migration(&self) -> io::Result<Vec<ChainIndex>> {
        let mut indexes = self.legacy.list_chains()?;
        indexes.retain(|&index| !self.contains_state(StateSlot::Current(index)));
        if let Some(keyspace) = self.legacy.get_keyspace().filter(|_| indexes.is_empty()) {
            // The keyspace of the code table was created later.
            self.legacy.store.remove_keyspace(keyspace)?;
            self.legacy.keyspace.lock().take();
            info!("deleted the states in the format of an earlier release");
        }
        Ok(indexes)
    }
}

impl ChainStore {
    /// Converts the chain's state if it is in the format of an earlier release.
    ///
    /// One that is malformed, or is not the one that `history` records for its block, is reported as damage.
    pub fn migrate_states(&self, history: &ChainHistory) -> Result<(), StorageError> {
        if self.has_state() {
            return Ok(());
        }
        self.convert_legacy_state(history).map_err(|error| self.report_if_damage(STORE_DIRECTORY, error))
    }

    fn convert_legacy_state(&self, history: &ChainHistory) -> Result<(), StorageError> {
        let Some(legacy) = self.node.legacy.find_state(self.index)? else { return Ok(()) };
        let (chain, number) = (self.spec.id, legacy.head.block_number);
        info!(%chain, number, "migrating a stored state");
        let expected_root = self.find_expected_root(history, number)?;
        let block = self.load_entries(&legacy.head, || legacy.scan_entries(), expected_root)?;
        self.create_state(&block)?;
        info!(%chain, number, "migrated a stored state");
        Ok(())
    }
}
