//! What the chains of one process share: the state store, the code table and their memory budget.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use interlane_execution::StateChanges;
use interlane_merkle::StateTrie;
use interlane_primitives::{Bytes, ChainIndex, codec};
use interlane_runtime::{Directory, Runtime};
use interlane_state_store::{Checkpoint, StateId, StateStore, StateStoreConfig, StoredState};
use metrics::{counter, gauge};
use parking_lot::Mutex;

use crate::code::CodeTable;
use crate::damage::{check_newest_files, create_failure_handler, report_recorded_damage};
use crate::migration::{LegacyStates, SCRATCH_DIRECTORY};
use crate::{FinalizedBlock, StorageError};

/// The name of the state store in a data directory.
pub const STATE_DIRECTORY: &str = "state";
/// Version of the head record, and of the layout of records and ids. The other records are the entries of the channels.
pub(crate) const HEAD_VERSION: u8 = 3;
pub(crate) const HEAD_KEY: Bytes = Bytes::from_static(b"head");
/// The memory budget divided by this is the capacity of the code cache.
const CODE_CACHE_DIVISOR: usize = 16;

/// What a stored state is for.
#[derive(Clone, Copy)]
pub(crate) enum StateSlot {
    /// The last checkpoint of a chain.
    Current(ChainIndex),
    /// The state of the process's one replay of older blocks. A start discards it.
    Replay,
}

impl StateSlot {
    pub fn to_id(self) -> StateId {
        match self {
            Self::Current(index) => index.0.into(),
            Self::Replay => 2 << 16,
        }
    }
}

/// A finalized block of one chain, with the changes since the chain's stored state.
pub struct ChainCheckpoint {
    pub index: ChainIndex,
    pub block: FinalizedBlock,
    /// Oldest first.
    pub changes: Vec<Arc<StateChanges>>,
}

/// The stored states of all chains of a process.
pub struct NodeStore {
    pub(crate) data_directory: Directory,
    pub(crate) engine: StateStore,
    pub(crate) codes: Arc<CodeTable>,
    pub(crate) legacy: LegacyStates,
    /// The last committed version of each state.
    tries: Mutex<BTreeMap<StateId, StateTrie>>,
    /// The states whose changes are not kept for exports.
    pub(crate) unrecorded_ids: Mutex<BTreeSet<StateId>>,
    /// Held by [`Self::create_state`].
    creation_lock: Mutex<()>,
}

fn create_checkpoint(slot: StateSlot, block: &FinalizedBlock, channels: BTreeMap<Bytes, Bytes>) -> Checkpoint {
    let head = (HEAD_KEY, codec::encode_versioned(HEAD_VERSION, &block.to_head()).into());
    let (trie, records) = (block.state.compute_trie().clone(), channels.into_iter().chain([head]).collect());
    let number = matches!(slot, StateSlot::Current(_)).then_some(block.state.header().number);
    Checkpoint { id: slot.to_id(), trie, records, number }
}

impl NodeStore {
    /// Opens the states of the data directory. They keep at most `memory_bytes` of finalized data in memory.
    pub fn open(runtime: &Runtime, memory_bytes: usize) -> Result<Self, StorageError> {
        // The lock of this store excludes other processes from the data directory.
        let store = runtime.open_store()?;
        let (data_directory, legacy) = (runtime.open_data_directory()?, LegacyStates::open(store.clone())?);
        data_directory.remove_subdirectory(SCRATCH_DIRECTORY)?;
        let directory = runtime.open_directory(STATE_DIRECTORY)?;
        report_recorded_damage(runtime, &directory)?;
        let (code_bytes, on_read_failure) =
            (memory_bytes / CODE_CACHE_DIVISOR, create_failure_handler(runtime, &directory)?);
        let codes = Arc::new(CodeTable::open(&store, code_bytes, on_read_failure.clone())?);
        let config = StateStoreConfig { on_read_failure, ..StateStoreConfig::new(memory_bytes - code_bytes) };
        let (engine, states) = StateStore::open(directory, config)?;
        check_newest_files(&engine)?;
        let opened = Self {
            data_directory,
            engine,
            codes,
            legacy,
            tries: Mutex::new(states.into_iter().map(|(id, state)| (id, state.trie)).collect()),
            unrecorded_ids: Mutex::default(),
            creation_lock: Mutex::default(),
        };
        opened.remove_replay_state()?;
        gauge!("interlane_state_memory_limit_bytes").set(memory_bytes as f64);
        Ok(opened)
    }

    /// Durably moves all chains of `checkpoints` forward, or none. After an error the call may be repeated.
    pub fn write_checkpoints(&self, checkpoints: &[ChainCheckpoint]) -> io::Result<()> {
        let convert_checkpoint = |ChainCheckpoint { index, block, changes }: &ChainCheckpoint| {
            let channels = BTreeMap::from_iter(changes.iter().flat_map(|changes| changes.iter_channel_entries()));
            let copy_entry = |(key, value)| (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
            create_checkpoint(StateSlot::Current(*index), block, channels.into_iter().map(copy_entry).collect())
        };
        self.commit(checkpoints.iter().map(convert_checkpoint).collect())
    }

    /// Rewrites the files that are due, which bounds the work of the next start. One task calls it after each checkpoint.
    pub fn sweep_files(&self) -> io::Result<()> {
        self.engine.sweep()
    }

    /// Stores the state of a replay of older blocks, so that its changes can leave memory.
    pub fn write_replay_state(&self, trie: StateTrie) -> io::Result<()> {
        self.engine.commit(vec![Checkpoint::new(StateSlot::Replay.to_id(), trie, Vec::new())])
    }

    /// Deletes what [`Self::write_replay_state`] has stored.
    pub fn remove_replay_state(&self) -> io::Result<()> {
        self.remove_state(StateSlot::Replay)
    }

    /// Returns the memory that the budget limits. It does not block.
    pub fn count_memory_bytes(&self) -> u64 {
        self.engine.get_statistics().count_memory_bytes() + self.codes.count_memory_bytes() as u64
    }

    /// Returns whether further changes would exceed the budget unless a checkpoint comes first. It does not block.
    pub fn is_memory_full(&self) -> bool {
        self.engine.is_memory_full()
    }

    /// Sets the gauges and counters of the states. It does not block.
    pub fn record_metrics(&self) {
        let statistics = self.engine.get_statistics();
        gauge!("interlane_state_memory_bytes").set(self.count_memory_bytes() as f64);
        gauge!("interlane_state_disk_bytes")
            .set((statistics.shard_bytes + statistics.log_bytes + statistics.change_bytes) as f64);
        counter!("interlane_state_reads_total").absolute(statistics.read_count);
        counter!("interlane_state_written_bytes_total").absolute(statistics.written_bytes);
    }

    pub(crate) fn contains_state(&self, slot: StateSlot) -> bool {
        self.engine.get_records(slot.to_id()).is_some()
    }

    /// The caller excludes commits to `slot`.
    pub(crate) fn get_state(&self, slot: StateSlot) -> Option<StoredState> {
        let trie = self.tries.lock().get(&slot.to_id())?.clone();
        Some(StoredState { trie, records: self.engine.get_records(slot.to_id())? })
    }

    /// Durably replaces the state in `slot` by `block`, whose trie has been loaded since that state.
    pub(crate) fn replace_state(&self, slot: StateSlot, block: &FinalizedBlock) -> io::Result<()> {
        let channels = block.state.iter_channel_entries();
        let channels = channels.map(|(key, value)| (Bytes::copy_from_slice(key.as_ref()), value.into()));
        self.commit(vec![create_checkpoint(slot, block, channels.collect())])
    }

    /// Like [`Self::replace_state`], unless `slot` has a state. A job can outlive the task of a chain that was reassigned.
    pub(crate) fn create_state(&self, slot: StateSlot, block: &FinalizedBlock) -> io::Result<()> {
        let _guard = self.creation_lock.lock();
        if self.contains_state(slot) { Ok(()) } else { self.replace_state(slot, block) }
    }

    pub(crate) fn remove_state(&self, slot: StateSlot) -> io::Result<()> {
        if self.contains_state(slot) {
            self.engine.remove_state(slot.to_id())?;
        }
        let _trie = self.tries.lock().remove(&slot.to_id());
        Ok(())
    }

    fn commit(&self, mut checkpoints: Vec<Checkpoint>) -> io::Result<()> {
        for Checkpoint { id, number, .. } in &mut checkpoints {
            number.take_if(|_| self.unrecorded_ids.lock().contains(id));
        }
        let tries = Vec::from_iter(checkpoints.iter().map(|checkpoint| (checkpoint.id, checkpoint.trie.clone())));
        self.codes.write_deployed_codes()?;
        self.engine.commit(checkpoints)?;
        for (id, trie) in tries {
            // Freeing the previous version takes too long for the lock.
            let _previous = self.tries.lock().insert(id, trie);
        }
        Ok(())
    }
}
