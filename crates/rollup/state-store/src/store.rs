//! The store's handle, and what its writing methods share.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use interlane_merkle::{NodeCache, StateTrie};
use interlane_primitives::{Hash, codec};
use parking_lot::{Mutex, RwLock};

use crate::change_file::ChangeFile;
use crate::change_log::ChangeLog;
use crate::earlier_versions::EarlierVersions;
use crate::files::Files;
use crate::log::{Log, LogPosition};
use crate::log_record::StateChanges;
use crate::manifest::{MANIFEST_NAME, Manifest, StateManifest};
use crate::snapshot::{Snapshot, StoredVersion};

/// The log keeps whole segments, so it exceeds what it needs by at most one of these parts of a cycle.
const SEGMENTS_PER_CYCLE: u64 = 16;
/// The rest of the budget is for the blocks that are already executed.
const FULL_MEMORY_RATIO: f64 = 0.95;

/// The caller's name for a state.
pub type StateId = u32;
/// The caller's small values that belong to one version of a state, such as its block. They stay in memory.
pub type Records = BTreeMap<Bytes, Bytes>;

/// The last checkpoint of a state.
pub struct StoredState {
    pub trie: StateTrie,
    pub records: Records,
}

/// The sizes of a store, and the counts since it was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct StateStoreStatistics {
    /// Memory of the tries' nodes, including the part that is free for reuse.
    pub node_bytes: u64,
    /// The part of `node_bytes` that a version reaches.
    pub used_node_bytes: u64,
    /// Memory of the committed changes that the shards lack.
    pub buffer_bytes: u64,
    /// Memory of the cached buckets.
    pub cache_bytes: u64,
    /// Memory of the buckets' offsets, and of the records.
    pub index_bytes: u64,
    pub shard_count: u64,
    pub shard_bytes: u64,
    pub log_bytes: u64,
    /// Files of the changes that are kept for exports.
    pub change_bytes: u64,
    /// Buckets that were read for a trie.
    pub read_count: u64,
    pub written_bytes: u64,
}

impl StateStoreStatistics {
    /// Returns the sum that [`StateStoreConfig::memory_bytes`](crate::StateStoreConfig::memory_bytes) limits.
    pub fn count_memory_bytes(&self) -> u64 {
        self.node_bytes + self.buffer_bytes + self.cache_bytes + self.index_bytes
    }
}

/// The states in one directory, which no other process may use. It has no thread of its own.
///
/// The methods that write block on the disk and on each other. They never block a trie.
pub struct StateStore {
    pub(crate) files: Arc<Files>,
    pub(crate) node_cache: Arc<NodeCache>,
    pub(crate) writer: Mutex<Writer>,
    /// Changes only under the lock of `writer`.
    pub(crate) records: RwLock<BTreeMap<StateId, Records>>,
    /// The sizes that only `writer` changes.
    pub(crate) sizes: Mutex<StateStoreStatistics>,
}

pub(crate) struct Writer {
    pub files: Arc<Files>,
    pub log: Log,
    pub states: BTreeMap<StateId, State>,
    /// Describes `states`.
    pub manifest: Manifest,
    /// Whether a failed write may have left another manifest on disk.
    pub is_manifest_stale: bool,
    /// The result of `StateStoreConfig::compute_cycle_bytes`.
    pub cycle_bytes: u64,
    /// The end of the log at the last sweep.
    pub swept_position: LogPosition,
    /// Bytes of shards that the sweep may rewrite.
    pub sweep_credit_bytes: u64,
    /// They are deleted once no export reads them.
    pub retired_change_files: Vec<Arc<ChangeFile>>,
}

pub(crate) struct State {
    pub head: Arc<StoredVersion>,
    pub root: Hash,
    /// The last record of the log that has all records of this state.
    pub records_position: LogPosition,
    pub earlier_versions: EarlierVersions,
    pub change_log: ChangeLog,
}

impl StateStore {
    /// Durably removes the state `id`, if there is one. Its tries stay readable, and a sweep deletes its files after them.
    pub fn remove_state(&self, id: StateId) -> io::Result<()> {
        let writer = &mut *self.writer.lock();
        let mut manifest = writer.manifest.clone();
        if manifest.states.remove(&id).is_some() {
            writer.repair_files()?;
            writer.write_manifest(manifest)?;
            writer.remove_state(id);
            self.records.write().remove(&id);
            self.update_sizes(writer);
        }
        Ok(())
    }

    /// Returns the committed records of the state `id`, without waiting for the disk.
    pub fn get_records(&self, id: StateId) -> Option<Records> {
        self.records.read().get(&id).cloned()
    }

    /// Verifies the checksums of the newest shard below `cursor`, which starts at `u64::MAX`. Returns the next cursor and
    /// the bytes that it has read, or `None` after the oldest shard. A sweep only adds newer ones, so a pass always ends.
    pub fn scan_next_shard(&self, cursor: u64) -> io::Result<Option<(u64, u64)>> {
        let snapshots = Vec::from_iter(self.writer.lock().states.values().map(|state| state.head.get_snapshot()));
        let files = snapshots.iter().flat_map(|snapshot| &snapshot.shards).map(|shard| &shard.file);
        let Some(file) = files.filter(|file| file.reference.id < cursor).max_by_key(|file| file.reference.id) else {
            return Ok(None);
        };
        file.visit_buckets(|_, _| ())?;
        Ok(Some((file.reference.id, file.get_length())))
    }

    /// Returns whether the memory in use has nearly reached the budget, with more nodes than their share of it. Eviction
    /// prevents that as long as it finds committed nodes, so only a commit then makes room.
    pub fn is_memory_full(&self) -> bool {
        let config = &self.files.config;
        self.node_cache.count_used_bytes() > config.compute_node_cache_bytes() && {
            let statistics = self.get_statistics();
            let used_bytes = statistics.count_memory_bytes() - statistics.node_bytes + statistics.used_node_bytes;
            used_bytes as f64 > FULL_MEMORY_RATIO * config.memory_bytes as f64
        }
    }

    /// Returns the sizes and counts, without waiting for the disk.
    pub fn get_statistics(&self) -> StateStoreStatistics {
        let sizes = *self.sizes.lock();
        StateStoreStatistics {
            node_bytes: self.node_cache.count_resident_bytes() as u64,
            used_node_bytes: self.node_cache.count_used_bytes() as u64,
            cache_bytes: self.files.bucket_cache.count_used_bytes() as u64,
            read_count: self.files.read_count.load(Relaxed),
            written_bytes: self.files.written_bytes.load(Relaxed),
            ..sizes
        }
    }

    pub(crate) fn update_sizes(&self, writer: &mut Writer) {
        let count_bytes = |(key, value): (&Bytes, &Bytes)| (key.len() + value.len()) as u64;
        let record_bytes = self.records.read().values().flatten().map(count_bytes).sum();
        let log_bytes = writer.log.get_end() - writer.log.get_start();
        let mut sizes = StateStoreStatistics { index_bytes: record_bytes, log_bytes, ..Default::default() };
        for state in writer.states.values() {
            sizes.buffer_bytes += state.change_log.count_memory_bytes();
            sizes.change_bytes += state.change_log.files.iter().map(|file| file.get_length()).sum::<u64>();
            for shard in &state.head.get_snapshot().shards {
                sizes.buffer_bytes += shard.runs.iter().map(|run| run.count_memory_bytes() as u64).sum::<u64>();
                sizes.index_bytes += shard.file.count_memory_bytes() as u64;
                sizes.shard_bytes += shard.file.get_length();
                sizes.shard_count += 1;
            }
        }
        writer.cycle_bytes = self.files.config.compute_cycle_bytes(sizes.shard_bytes, record_bytes);
        *self.sizes.lock() = sizes;
    }
}

impl Writer {
    /// Makes the files on disk agree with the memory again after a failed write. Every other write follows it.
    pub fn repair_files(&mut self) -> io::Result<()> {
        // The other manifest may need a record that the log is about to lose.
        if self.is_manifest_stale {
            self.files.directory.write_file(MANIFEST_NAME, &self.manifest.encode())?;
            self.is_manifest_stale = false;
        }
        self.log.repair_tail()
    }

    pub fn remove_state(&mut self, id: StateId) {
        if let Some(State { mut change_log, .. }) = self.states.remove(&id) {
            change_log.clear();
            self.retired_change_files.append(&mut change_log.retired_files);
        }
    }

    pub fn append_changes(&mut self, changes: &[StateChanges]) -> io::Result<()> {
        self.log.append_record(&codec::encode(&changes), self.cycle_bytes / SEGMENTS_PER_CYCLE)
    }

    /// Replaces the manifest. After an error, the old one stays in effect.
    pub fn write_manifest(&mut self, mut manifest: Manifest) -> io::Result<()> {
        (manifest.next_job_id, manifest.log_end) = (self.files.next_job_id.load(Relaxed), self.log.get_end());
        let directory = &self.files.directory;
        if let Err(error) = directory.write_file(MANIFEST_NAME, &manifest.encode()) {
            // On a full disk the old manifest could not be written again before the unused files are deleted.
            self.is_manifest_stale = directory.read_file(MANIFEST_NAME).ok().flatten() != Some(self.manifest.encode());
            return Err(error);
        }
        self.manifest = manifest;
        Ok(())
    }
}

impl StateManifest {
    pub(crate) fn new(head: &StoredVersion, snapshot: &Snapshot) -> Self {
        Self { generation: head.generation, shards: snapshot.shards.iter().map(|shard| shard.file.reference).collect() }
    }
}
