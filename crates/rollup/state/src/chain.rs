//! Creates, reads and replaces the stored states of one chain.

use std::io;
use std::sync::{Arc, Weak};

use interlane_execution::{
    Allocation, BlockHeader, ChainOrigin, CodeKey, DecodedEntries, EntryDecoder, GenesisEntries, GenesisError,
    RestoreError, decode_channel_entry,
};
use interlane_history::{ChainHistory, HistoryError};
use interlane_merkle::StateTrie;
use interlane_primitives::{Bytes, ChainIndex, ChainSpec, Hash, NetworkId, Registry, codec};
use interlane_state_store::StoredState;
use itertools::{EitherOrBoth, Itertools};
use parking_lot::Mutex;

use crate::code::ChainCodes;
use crate::node::{HEAD_KEY, HEAD_VERSION, StateSlot};
use crate::{FinalizedBlock, NodeStore, STATE_DIRECTORY, StorageError, StoredHead};

/// Returns the allocation of a chain. It may block on the disk, and its result is checked against the genesis.
pub type AllocationLoader = Arc<dyn Fn(&ChainSpec) -> io::Result<Allocation> + Send + Sync>;

/// The stored states of one chain.
///
/// A method whose name starts with `load` writes the files of a new state. They are deleted with the last clone of that
/// state, unless it or a descendant has been stored.
pub struct ChainStore {
    pub(crate) node: Arc<NodeStore>,
    pub(crate) index: ChainIndex,
    pub(crate) spec: ChainSpec,
    pub(crate) origin: ChainOrigin,
    load_allocation: AllocationLoader,
    /// Shared by concurrent scans and loads.
    genesis_entries: Mutex<Weak<GenesisEntries>>,
}

impl ChainStore {
    /// Returns the store of the chain at `index` of `registry`, without I/O.
    pub fn new(
        node: Arc<NodeStore>,
        network_id: NetworkId,
        registry: &Registry,
        index: ChainIndex,
        load_allocation: AllocationLoader,
    ) -> Self {
        let origin =
            ChainOrigin::new(network_id, registry, index, Arc::new(ChainCodes { table: node.codes.clone(), index }));
        let spec = registry.chains[usize::from(index.0)].clone();
        Self { node, index, spec, origin, load_allocation, genesis_entries: Mutex::default() }
    }

    /// Returns the header and the state root of block 0.
    pub fn describe_genesis(&self) -> (BlockHeader, Hash) {
        (*self.origin.header(), self.spec.genesis.state_root)
    }

    /// Returns whether the chain has a state in the current format.
    pub fn has_state(&self) -> bool {
        self.node.contains_state(StateSlot::Current(self.index))
    }

    /// Stores the result of [`Self::load_genesis`] as the chain's first state.
    pub fn create_state(&self, genesis: &FinalizedBlock) -> io::Result<()> {
        self.node.create_state(StateSlot::Current(self.index), genesis)
    }

    /// Returns the chain's last checkpoint. The caller excludes checkpoints.
    pub fn read_state(&self) -> Result<FinalizedBlock, StorageError> {
        self.read_slot(StateSlot::Current(self.index))?.ok_or(StorageError::NotStored)
    }

    /// Like [`Self::read_state`]. A state that is malformed, or is not the one that `history` records for its block, is
    /// reported as damage.
    pub fn read_checked_state(&self, history: &ChainHistory) -> Result<FinalizedBlock, StorageError> {
        let read_and_check = || {
            let block = self.read_state()?;
            let number = block.state.header().number;
            check_root(number, self.find_expected_root(history, number)?, block.state.compute_trie())?;
            Ok(block)
        };
        read_and_check().map_err(|error| self.report_if_damage(STATE_DIRECTORY, error))
    }

    /// Durably replaces the chain's state by a result of [`Self::load_entries`]. The caller excludes checkpoints.
    pub fn replace_state(&self, block: &FinalizedBlock) -> io::Result<()> {
        self.node.replace_state(StateSlot::Current(self.index), block)
    }

    /// Loads block 0 from the allocation file.
    pub fn load_genesis(&self) -> Result<FinalizedBlock, StorageError> {
        let entries = self.list_genesis_entries()?;
        let trie = self.node.engine.load_state(entries.iter().map(Ok))?;
        entries.check_genesis(&self.spec, trie.root())?;
        self.write_genesis_codes(&entries)?;
        Ok(FinalizedBlock::from_genesis(self.origin.create_genesis_state(trie)))
    }

    /// Loads the block of `head` from the untrusted entries in which it differs from the genesis. `list_entries` returns
    /// them with strictly ascending keys. Their code is stored only if the state's root is `expected_root`, if that is known.
    pub fn load_entries<I: Iterator<Item = io::Result<(Bytes, Bytes)>>>(
        &self,
        head: &StoredHead,
        list_entries: impl Fn() -> I,
        expected_root: Option<Hash>,
    ) -> Result<FinalizedBlock, StorageError> {
        let (genesis, mut decoder) = (self.list_genesis_entries()?, EntryDecoder::default());
        let trie_entries = list_entries().map(|entry| -> Result<_, StorageError> {
            let (key, value) = entry?;
            Ok(decoder.decode_entry(&key, &value)?)
        });
        let trie = itertools::process_results(trie_entries, |entries| {
            let merged = genesis.iter().merge_join_by(entries.flatten(), |left, right| left.0.cmp(&right.0));
            self.node.engine.load_state(merged.map(|entry| Ok(EitherOrBoth::reduce(entry, |_, changed| changed))))
        })??;
        let DecodedEntries { channels, code_hashes } = decoder.finish(|hash| genesis.codes().contains_key(hash))?;
        check_root(head.block_number, expected_root, &trie)?;
        let state = self.origin.restore_state(trie, channels, &head.checkpoint)?;
        self.write_genesis_codes(&genesis)?;
        let find_code = |(key, code): (Bytes, Bytes)| {
            let hash = Hash::from_slice(&CodeKey::try_from(&key[..]).ok()?[..size_of::<Hash>()]);
            code_hashes.contains(&hash).then_some(((self.index, hash), code))
        };
        self.node.codes.write_codes(list_entries().filter_map_ok(find_code).take(code_hashes.len()))?;
        Ok(head.to_block(state))
    }

    /// Derives the entries of the allocation file, unless another caller still holds them.
    pub(crate) fn list_genesis_entries(&self) -> Result<Arc<GenesisEntries>, StorageError> {
        if let Some(entries) = self.genesis_entries.lock().upgrade() {
            return Ok(entries);
        }
        let allocation = (self.load_allocation)(&self.spec).map_err(StorageError::Allocation)?;
        let entries = Arc::new(allocation.list_entries().map_err(GenesisError::from)?);
        // The hash of the allocation binds its entries, so only a load of the genesis itself compares the root.
        entries.check_genesis(&self.spec, self.spec.genesis.state_root)?;
        *self.genesis_entries.lock() = Arc::downgrade(&entries);
        Ok(entries)
    }

    /// Returns the root that `history` records for the stored block `number`, unless it is pruned.
    pub(crate) fn find_expected_root(&self, history: &ChainHistory, number: u64) -> Result<Option<Hash>, StorageError> {
        match history.get_header(number) {
            Ok(None) => Err(StorageError::BlockNotInHistory(number)),
            Err(HistoryError::BlockPruned { .. }) => Ok(None),
            result => Ok(result?.and_then(|header| header.commitment).map(|commitment| commitment.state_root)),
        }
    }

    /// Reports `error` as damage of `directory_name` if it shows that a stored state is wrong.
    pub(crate) fn report_if_damage(&self, directory_name: &str, error: StorageError) -> StorageError {
        match error {
            // A format that does not decode may be that of a later release.
            StorageError::Restore(RestoreError::Decode(_)) => error,
            StorageError::Restore(_) | StorageError::WrongRoot { .. } | StorageError::BlockNotInHistory(_) => {
                let cause = format!("the stored state of chain {}: {error}", self.spec.id);
                self.node.data_directory.report_damage(directory_name, cause).into()
            }
            _ => error,
        }
    }

    fn read_slot(&self, slot: StateSlot) -> Result<Option<FinalizedBlock>, StorageError> {
        let Some(StoredState { trie, records }) = self.node.get_state(slot) else { return Ok(None) };
        let head: StoredHead = codec::decode_versioned(HEAD_VERSION, records.get(&HEAD_KEY).map_or(&[], |head| head))?;
        let channels = records.iter().filter_map(|(key, value)| decode_channel_entry(key, value)).try_collect()?;
        Ok(Some(head.to_block(self.origin.restore_state(trie, channels, &head.checkpoint)?)))
    }

    fn write_genesis_codes(&self, entries: &GenesisEntries) -> io::Result<()> {
        self.node.codes.write_codes(entries.codes().iter().map(|(&hash, code)| Ok(((self.index, hash), code.clone()))))
    }
}

pub(crate) fn check_root(number: u64, expected: Option<Hash>, trie: &StateTrie) -> Result<(), StorageError> {
    match expected.filter(|&expected| expected != trie.root()) {
        Some(expected) => Err(StorageError::WrongRoot { number, expected, actual: trie.root() }),
        None => Ok(()),
    }
}
