//! An ordered key-value store with named keyspaces and atomic batches.
//!
//! Every method can block on the disk, so call commits, syncs and long scans through
//! [`Runtime::run_blocking`](crate::Runtime::run_blocking). A committed batch survives a crash of the process. It
//! survives a power loss once [`Store::sync`] has returned; a power loss drops only a suffix of the batches.

mod errors;
mod integrity;
mod journals;

use std::{
    io,
    ops::{Bound, RangeBounds},
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use fjall::Readable;
use parking_lot::Mutex;

use self::{
    errors::ErrorReporter,
    integrity::{CommitRecord, OpenError},
    journals::{JournalMarker, MARKER_KEY},
};
#[cfg(feature = "simulation")]
use crate::simulation::Disk;
use crate::{DiskHealth, file_system::sync_parent, health::catch_panic};

/// The name of a process's store in its data directory.
pub const STORE_DIRECTORY: &str = "store";
/// Mostly scans fill the cache, and the operating system caches the files as well. It has up to 256 shards, each of which
/// holds several blocks because filters and indexes are partitioned.
const CACHE_SIZE_BYTES: u64 = 16 << 20;
const MEMTABLE_SIZE_BYTES: u64 = 16 << 20;
/// Bounds the journals that a restart replays. With this minimum, fjall flushes every keyspace of a journal as
/// soon as it starts the next one.
const MAX_JOURNAL_SIZE_BYTES: u64 = 64 << 20;
/// fjall's first worker requeues compactions in a busy loop while all the others are compacting, and a single worker can
/// block on its own full queue (`journal/decisions/retention.md`).
const BACKGROUND_THREAD_COUNT: usize = 4;

/// Other writers wait for each commit.
const MAX_REMOVALS_PER_COMMIT: usize = 1024;

/// Keys and values in ascending key order; use `rev()` for descending order. It reads from one consistent snapshot.
pub type Entries = Box<dyn DoubleEndedIterator<Item = io::Result<(Bytes, Bytes)>> + Send>;

#[derive(Clone)]
pub(crate) enum Backend<T> {
    Fjall(T),
    #[cfg(feature = "simulation")]
    Simulated(Disk),
}

/// A fjall database whose readers see only whole batches.
///
/// fjall's plain reads see writes as they are made, and a compaction can publish a half-applied batch to a new snapshot.
/// So all reads use a snapshot that was taken between two commits (`journal/decisions/retention.md`).
pub(crate) struct Database {
    engine: fjall::Database,
    record: CommitRecord,
    journal_marker: JournalMarker,
    errors: ErrorReporter,
    commit_lock: Mutex<()>,
    snapshot: Mutex<Arc<fjall::Snapshot>>,
}

impl Database {
    fn open(errors: &ErrorReporter) -> Result<Self, OpenError> {
        let path = &errors.path;
        // fjall cannot open a database whose creation was interrupted, so it is created under another name.
        if !path.try_exists()? {
            let partial_path = path.with_extension("partial");
            if partial_path.try_exists()? {
                std::fs::remove_dir_all(&partial_path)?;
            }
            drop(open_engine(&partial_path)?);
            std::fs::rename(partial_path, path)?;
            sync_parent(path)?;
        }
        integrity::check_files(path)?;
        let engine = open_engine(path)?;
        let record = CommitRecord::open(&engine, path)?;
        let snapshot = Mutex::new(Arc::new(engine.snapshot()));
        let (journal_marker, commit_lock) = Default::default();
        Ok(Self { engine, record, journal_marker, errors: errors.clone(), commit_lock, snapshot })
    }

    fn sync(&self) -> io::Result<()> {
        let number = self.record.get_latest_number();
        crate::sync_delay::apply_sync_delay();
        self.engine.persist(fjall::PersistMode::SyncData).map_err(|error| self.errors.report_write_error(error))?;
        self.record
            .mark_synced(number)
            .map_err(|error| self.errors.health.report_resource_error(&self.errors.path, &error))
    }

    fn get_snapshot(&self) -> Arc<fjall::Snapshot> {
        self.snapshot.lock().clone()
    }

    fn publish_writes(&self, write: impl FnOnce() -> fjall::Result<()>) -> io::Result<()> {
        let _guard = self.commit_lock.lock();
        write().map_err(|error| self.errors.report_write_error(error))?;
        *self.snapshot.lock() = Arc::new(self.engine.snapshot());
        Ok(())
    }
}

/// A handle of the store.
#[derive(Clone)]
pub struct Store(pub(crate) Backend<Arc<Database>>);

fn open_engine(path: &Path) -> fjall::Result<fjall::Database> {
    fjall::Database::builder(path)
        .cache_size(CACHE_SIZE_BYTES)
        .max_journaling_size(MAX_JOURNAL_SIZE_BYTES)
        .worker_threads(BACKGROUND_THREAD_COUNT)
        .open()
}

impl Store {
    /// Opens or creates the store at `path`. The error kind is `InvalidData` if it has lost any synced batch.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::open_with_health(path, DiskHealth::default())
    }

    pub(crate) fn open_with_health(path: &Path, health: DiskHealth) -> io::Result<Self> {
        let errors = ErrorReporter { path: std::path::absolute(path)?, health };
        match catch_panic(|| Database::open(&errors)) {
            Some(Ok(database)) => Ok(Self(Backend::Fjall(Arc::new(database)))),
            Some(Err(OpenError::Engine(error))) => Err(errors.report_read_error(error)),
            Some(Err(OpenError::Damaged(damage))) => Err(errors.health.report_damage(&damage.path, damage.cause)),
            None => Err(errors.health.report_damage(&errors.path, "the storage engine cannot parse its files")),
        }
    }

    /// Returns every keyspace.
    pub(crate) fn list_keyspaces(&self) -> io::Result<Vec<Keyspace>> {
        match &self.0 {
            Backend::Fjall(database) => {
                let open_existing = |name: &str| {
                    let keyspace = database.engine.keyspace(name, Default::default);
                    let keyspace = keyspace.map_err(|error| database.errors.report_read_error(error))?;
                    Ok(Keyspace(Arc::new((name.to_owned(), Backend::Fjall((database.clone(), keyspace))))))
                };
                database.engine.list_keyspace_names().iter().map(|name| open_existing(name)).collect()
            }
            #[cfg(feature = "simulation")]
            Backend::Simulated(_) => Ok(Vec::new()),
        }
    }

    /// Opens or creates a keyspace. Each one has its own memtable, so use a few, with a key prefix per chain.
    pub fn open_keyspace(&self, name: &str) -> io::Result<Keyspace> {
        let backend = match &self.0 {
            Backend::Fjall(database) => {
                // A table's whole filter or index can exceed a cache shard, and is then read again by every lookup.
                let create_options = || {
                    fjall::KeyspaceCreateOptions::default()
                        .max_memtable_size(MEMTABLE_SIZE_BYTES)
                        .filter_block_partitioning_policy(fjall::config::PartitioningPolicy::all(true))
                        .index_block_partitioning_policy(fjall::config::PartitioningPolicy::all(true))
                };
                let keyspace = database.engine.keyspace(name, create_options);
                let keyspace = keyspace.map_err(|error| database.errors.report_write_error(error))?;
                database.publish_writes(|| database.record.add_keyspace(&database.engine, name))?;
                Backend::Fjall((database.clone(), keyspace))
            }
            #[cfg(feature = "simulation")]
            Backend::Simulated(disk) => Backend::Simulated(disk.clone()),
        };
        Ok(Keyspace(Arc::new((name.to_owned(), backend))))
    }

    /// Returns whether the keyspace `name` has been created.
    pub fn contains_keyspace(&self, name: &str) -> bool {
        match &self.0 {
            Backend::Fjall(database) => database.engine.keyspace_exists(name),
            #[cfg(feature = "simulation")]
            Backend::Simulated(disk) => disk.contains_keyspace(name),
        }
    }

    /// Durably removes `keyspace`. Its files are deleted once no handle and no journal refers to it.
    ///
    /// A keyspace that was created after it must exist. fjall would otherwise reuse its id, and replay its journal
    /// entries into the new keyspace.
    pub fn remove_keyspace(&self, keyspace: Keyspace) -> io::Result<()> {
        match &keyspace.0.1 {
            Backend::Fjall((database, removed)) => {
                database.publish_writes(|| database.record.remove_keyspace(&database.engine, keyspace.name()))?;
                database.sync()?;
                let errors = &database.errors;
                integrity::mark_removed(&errors.path, removed.path())
                    .map_err(|error| errors.health.report_resource_error(&errors.path, &error))?;
                database.publish_writes(|| database.engine.delete_keyspace(removed.clone()))
            }
            #[cfg(feature = "simulation")]
            Backend::Simulated(disk) => disk.remove_keyspace(keyspace.name()),
        }
    }

    /// Applies all of `batch` or none of it, without a sync. Of several writes to one key, the last one wins.
    pub fn commit(&self, batch: WriteBatch) -> io::Result<()> {
        match &self.0 {
            Backend::Fjall(_) if batch.is_empty() => Ok(()),
            Backend::Fjall(database) => {
                let mut fjall_batch = database.engine.batch();
                for (keyspace, mut writes) in batch.writes {
                    let keyspace = match &keyspace.0.1 {
                        Backend::Fjall((_, keyspace)) => keyspace,
                        #[cfg(feature = "simulation")]
                        Backend::Simulated(_) => return Err(io::Error::other("keyspace belongs to another store")),
                    };
                    // fjall gives a whole batch one sequence number, so it must see each key once. Sorted inserts
                    // are also faster in its memtable.
                    writes.reverse();
                    writes.sort_by(|left, right| left.0.cmp(&right.0));
                    writes.dedup_by(|next, previous| next.0 == previous.0);
                    for (key, value) in writes {
                        match value {
                            Some(value) => fjall_batch.insert(keyspace, key, value),
                            None => fjall_batch.remove(keyspace, key),
                        }
                    }
                }
                database.publish_writes(|| {
                    database.journal_marker.add_markers(&database.engine, &mut fjall_batch)?;
                    database.record.commit_batch(fjall_batch)
                })
            }
            #[cfg(feature = "simulation")]
            Backend::Simulated(disk) => disk.commit(batch),
        }
    }

    /// Removes the keys of `keyspace` in `range`, in ascending order and in commits of a bounded size, without a sync.
    pub fn remove_range<K: AsRef<[u8]>>(&self, keyspace: &Keyspace, range: impl RangeBounds<K>) -> io::Result<()> {
        let mut batch = WriteBatch::new();
        for entry in keyspace.scan_range(range) {
            batch.remove(keyspace, entry?.0);
            if batch.len() == MAX_REMOVALS_PER_COMMIT {
                self.commit(std::mem::take(&mut batch))?;
            }
        }
        self.commit(batch)
    }

    /// Makes every committed batch durable.
    pub fn sync(&self) -> io::Result<()> {
        match &self.0 {
            Backend::Fjall(database) => database.sync(),
            #[cfg(feature = "simulation")]
            Backend::Simulated(disk) => {
                disk.sync_store();
                Ok(())
            }
        }
    }
}

/// One ordered map of a [`Store`]. Keys have 1 to 65,535 bytes, and do not start with 256 bytes of 0xff.
#[derive(Clone)]
pub struct Keyspace(Arc<(String, Backend<FjallKeyspace>)>);

type FjallKeyspace = (Arc<Database>, fjall::Keyspace);

impl Keyspace {
    /// Returns the name that the keyspace was opened with.
    pub fn name(&self) -> &str {
        &self.0.0
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: impl AsRef<[u8]>) -> io::Result<Option<Bytes>> {
        match &self.0.1 {
            Backend::Fjall((database, keyspace)) => {
                let value = database.get_snapshot().get(keyspace, key);
                let value = value.map_err(|error| database.errors.report_read_error(error))?;
                Ok(value.map(|value| Bytes::copy_from_slice(&value)))
            }
            #[cfg(feature = "simulation")]
            Backend::Simulated(disk) => Ok(disk.get_value(self.name(), key.as_ref())),
        }
    }

    /// Applies all of `writes` or none, without holding them in memory, and makes them and all earlier batches durable.
    ///
    /// The keys must strictly ascend, and `None` removes one. After a failure, the space of the partial result is
    /// reclaimed when the store is next opened.
    pub fn ingest_sorted(&self, writes: impl Iterator<Item = io::Result<(Vec<u8>, Option<Bytes>)>>) -> io::Result<()> {
        match &self.0.1 {
            Backend::Fjall((database, keyspace)) => {
                // These files are not part of the database yet, so an error leaves it usable.
                let convert_error = |error| database.errors.report_ingestion_error(error);
                let mut ingestion = keyspace.start_ingestion().map_err(convert_error)?;
                for write in writes {
                    match write? {
                        (key, Some(value)) => ingestion.write(key, &value[..]),
                        (key, None) => ingestion.write_tombstone(key),
                    }
                    .map_err(convert_error)?;
                }
                // Otherwise a compaction can drop all of these writes, and a start would replay the older ones.
                ingestion.write(MARKER_KEY, []).map_err(convert_error)?;
                database.publish_writes(|| {
                    database.engine.persist(fjall::PersistMode::SyncData)?;
                    ingestion.finish()
                })
            }
            #[cfg(feature = "simulation")]
            Backend::Simulated(disk) => {
                let mut batch = WriteBatch::new();
                for write in writes {
                    match write? {
                        (key, Some(value)) => batch.insert(self, key, value),
                        (key, None) => batch.remove(self, key),
                    }
                }
                disk.commit(batch).inspect(|()| disk.sync_store())
            }
        }
    }

    /// Iterates over the entries whose keys are in `range`.
    pub fn scan_range<K: AsRef<[u8]>>(&self, range: impl RangeBounds<K>) -> Entries {
        let bounds = (range.start_bound().map(AsRef::as_ref), range.end_bound().map(AsRef::as_ref));
        match &self.0.1 {
            Backend::Fjall((database, keyspace)) => {
                let errors = database.errors.clone();
                let bounds =
                    if bounds.1 == Bound::Unbounded { (bounds.0, Bound::Excluded(MARKER_KEY)) } else { bounds };
                Box::new(database.get_snapshot().range::<&[u8], _>(keyspace, bounds).map(move |entry| {
                    let (key, value) = entry.into_inner().map_err(|error| errors.report_read_error(error))?;
                    Ok((Bytes::copy_from_slice(&key), Bytes::copy_from_slice(&value)))
                }))
            }
            #[cfg(feature = "simulation")]
            Backend::Simulated(disk) => disk.scan_range(self.name(), bounds),
        }
    }

    /// Iterates over the entries whose keys start with `prefix`, which may be empty.
    pub fn scan_prefix(&self, prefix: impl AsRef<[u8]>) -> Entries {
        let prefix = prefix.as_ref();
        let end = prefix.iter().rposition(|&byte| byte != u8::MAX).map_or(Bound::Unbounded, |index| {
            let mut end = prefix[..=index].to_vec();
            end[index] += 1;
            Bound::Excluded(end)
        });
        self.scan_range::<Vec<u8>>((Bound::Included(prefix.to_vec()), end))
    }
}

/// A key, and its new value or `None` for a removal.
type Write = (fjall::Slice, Option<fjall::Slice>);

/// Writes to any keyspaces of one store, which [`Store::commit`] applies atomically.
#[derive(Clone, Default)]
pub struct WriteBatch {
    pub(crate) writes: Vec<(Keyspace, Vec<Write>)>,
}

impl WriteBatch {
    /// Creates an empty batch.
    pub fn new() -> Self {
        Self::default()
    }

    fn get_writes(&mut self, keyspace: &Keyspace) -> &mut Vec<Write> {
        let index = self.writes.iter().position(|(known, _)| known.name() == keyspace.name()).unwrap_or_else(|| {
            self.writes.push((keyspace.clone(), Vec::new()));
            self.writes.len() - 1
        });
        &mut self.writes[index].1
    }

    /// Sets `key` to `value`.
    pub fn insert(&mut self, keyspace: &Keyspace, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.get_writes(keyspace).push((key.as_ref().into(), Some(value.as_ref().into())));
    }

    /// Removes `key`.
    pub fn remove(&mut self, keyspace: &Keyspace, key: impl AsRef<[u8]>) {
        self.get_writes(keyspace).push((key.as_ref().into(), None));
    }

    /// Adds the writes of `other` after those of `self`.
    pub fn append(&mut self, other: Self) {
        for (keyspace, mut writes) in other.writes {
            self.get_writes(&keyspace).append(&mut writes);
        }
    }

    /// Returns the number of writes.
    pub fn len(&self) -> usize {
        self.writes.iter().map(|(_, writes)| writes.len()).sum()
    }

    /// Returns whether the batch has no writes.
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }
}
