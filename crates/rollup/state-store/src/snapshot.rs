//! The entries of one committed version: shard files, and the runs on top of them.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use interlane_merkle::{KeyPrefix, StoredEntries, compare_state_keys};
use interlane_primitives::Hash;
use parking_lot::RwLock;

use crate::encoding::{Entry, decode_changed_entries, find_value, merge_changes};
use crate::files::{FileId, Files, JobId};
use crate::log::LogPosition;
use crate::run::{Run, push_run};
use crate::shard_file::ShardFile;

/// Reads that one prefetch keeps in flight. A deeper queue costs CPU time and gains nothing.
const MAX_CONCURRENT_READS: usize = 64;
/// A bucket is overgrown if one run changes this many times the entries that a new bucket may have.
const MAX_BUCKET_GROWTH: usize = 4;

/// One key prefix of a snapshot.
#[derive(Clone)]
pub struct Shard {
    pub file: Arc<ShardFile>,
    /// Oldest first.
    pub runs: Vec<Arc<Run>>,
    /// The first record of the log with a change that `file` lacks.
    pub oldest_change: Option<LogPosition>,
    /// Whether a bucket has grown so much that each miss in it is slow.
    pub has_overgrown_bucket: bool,
}

impl Shard {
    pub fn new(file: ShardFile) -> Self {
        Self { file: Arc::new(file), runs: Vec::new(), oldest_change: None, has_overgrown_bucket: false }
    }

    /// Adds `run`, which the log has at `position`.
    pub fn add_run(&mut self, run: Arc<Run>, position: LogPosition, max_bucket_entries: usize) {
        push_run(&mut self.runs, run);
        self.oldest_change.get_or_insert(position);
        let max_count = MAX_BUCKET_GROWTH * max_bucket_entries;
        self.has_overgrown_bucket |= self.runs.last().is_some_and(|run| run.has_bucket_above(max_count));
    }

    /// Appends the current entries of a bucket to `entries`.
    pub fn read_bucket_entries(&self, index: u32, entries: &mut Vec<Entry>) -> io::Result<()> {
        decode_changed_entries(&self.file.read_bucket(index)?, &self.merge_bucket_changes(index), entries);
        Ok(())
    }

    /// Returns all current entries, past the cache.
    pub fn read_all_entries(&self) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        self.file.visit_buckets(|index, bucket| {
            decode_changed_entries(bucket, &self.merge_bucket_changes(index), &mut entries);
        })?;
        Ok(entries)
    }

    fn merge_bucket_changes(&self, index: u32) -> Cow<'_, [u8]> {
        let changes = self.runs.iter().rev().filter_map(|run| run.find_changes(index).map(Cow::Borrowed));
        let merge = |newer: Cow<[u8]>, older: Cow<[u8]>| {
            let mut merged = Vec::with_capacity(older.len() + newer.len());
            merge_changes(&older, &newer, &mut merged);
            Cow::Owned(merged)
        };
        changes.reduce(merge).unwrap_or_default()
    }

    fn find_changed_value(&self, index: u32, key: &Hash) -> Option<Hash> {
        self.runs.iter().rev().find_map(|run| find_value(run.find_changes(index)?, key))
    }
}

/// Shards in key order, which cover every key.
#[derive(Clone)]
pub struct Snapshot {
    /// Of each shard. A search reads only these.
    first_keys: Arc<[Hash]>,
    pub shards: Vec<Arc<Shard>>,
}

impl Snapshot {
    pub fn new(shards: Vec<Arc<Shard>>) -> Self {
        Self { first_keys: shards.iter().map(|shard| *shard.file.prefix.first_key()).collect(), shards }
    }

    pub fn find_shard(&self, key: &Hash) -> usize {
        self.first_keys.partition_point(|first_key| compare_state_keys(first_key, key).is_le()) - 1
    }

    /// Adds the sorted `changes`, which the log has at `position`. Returns the run of each changed shard, and the prefix of
    /// each bucket in those.
    pub fn add_changes(
        &mut self,
        mut changes: &[Entry],
        position: LogPosition,
        max_bucket_entries: usize,
    ) -> (Vec<(FileId, Arc<Run>)>, Vec<KeyPrefix>) {
        let (mut runs, mut prefixes) = (Vec::new(), Vec::new());
        while let Some((first_key, _)) = changes.first() {
            let shard_index = self.find_shard(first_key);
            let (shard, mut run) = (Arc::make_mut(&mut self.shards[shard_index]), Run::default());
            while let Some((key, _)) = changes.first().filter(|(key, _)| shard.file.prefix.contains(key)) {
                let (bucket_index, depth) = shard.file.index.find_bucket(key);
                let prefix = KeyPrefix::new(key, depth);
                let last_key = prefix.compute_last_key();
                let change_count =
                    changes.iter().take_while(|(key, _)| compare_state_keys(key, &last_key).is_le()).count();
                run.push_bucket(bucket_index, &changes[..change_count]);
                prefixes.push(prefix);
                changes = &changes[change_count..];
            }
            run.shrink_to_fit();
            let run = Arc::new(run);
            shard.add_run(run.clone(), position, max_bucket_entries);
            runs.push((shard.file.reference.id, run));
        }
        (runs, prefixes)
    }

    fn find_bucket(&self, key: &Hash) -> (&Shard, u32) {
        let shard = &self.shards[self.find_shard(key)];
        (shard, shard.file.index.find_bucket(key).0)
    }
}

/// What a trie reads its stubs from.
pub struct StoredVersion {
    pub generation: JobId,
    /// Whether it comes from a load, and no commit has adopted its generation.
    pub is_uncommitted: AtomicBool,
    /// A sweep replaces it by another with the same entries, while this is the newest version.
    pub snapshot: RwLock<Arc<Snapshot>>,
    pub files: Arc<Files>,
}

impl StoredVersion {
    pub fn new(files: &Arc<Files>, generation: JobId, snapshot: Snapshot, is_uncommitted: bool) -> Arc<Self> {
        let (snapshot, is_uncommitted) = (RwLock::new(Arc::new(snapshot)), is_uncommitted.into());
        Arc::new(Self { generation, is_uncommitted, snapshot, files: files.clone() })
    }

    pub fn get_snapshot(&self) -> Arc<Snapshot> {
        self.snapshot.read().clone()
    }
}

impl StoredEntries for StoredVersion {
    fn read_value(&self, key: &Hash) -> io::Result<Hash> {
        let snapshot = self.get_snapshot();
        let (shard, index) = snapshot.find_bucket(key);
        match shard.find_changed_value(index, key) {
            Some(value) => Ok(value),
            None => Ok(find_value(&shard.file.read_bucket(index)?, key).unwrap_or_default()),
        }
    }

    fn get_cached_value(&self, key: &Hash) -> Option<Hash> {
        let snapshot = self.get_snapshot();
        let (shard, index) = snapshot.find_bucket(key);
        let find_stored_value = || Some(find_value(&shard.file.get_cached_bucket(index)?, key).unwrap_or_default());
        shard.find_changed_value(index, key).or_else(find_stored_value)
    }

    fn read_entries(&self, prefix: KeyPrefix, entries: &mut Vec<Entry>) -> io::Result<()> {
        let (snapshot, start) = (self.get_snapshot(), entries.len());
        let mut next_key = Some(*prefix.first_key());
        while let Some(key) = next_key {
            let shard = &snapshot.shards[snapshot.find_shard(&key)];
            let (index, depth) = shard.file.index.find_bucket(&key);
            shard.read_bucket_entries(index, entries)?;
            if depth < prefix.depth() {
                let selected_count = prefix.select_entries(&entries[start..]).len();
                let lower_count =
                    entries[start..].partition_point(|(other, _)| compare_state_keys(other, &key).is_lt());
                entries.truncate(start + lower_count + selected_count);
                entries.drain(start..start + lower_count);
            }
            let successor = KeyPrefix::new(&key, depth).find_successor();
            next_key = successor.map(|successor| *successor.first_key()).filter(|key| prefix.contains(key));
        }
        Ok(())
    }

    fn prefetch_keys(&self, keys: &[Hash]) {
        let snapshot = self.get_snapshot();
        let buckets = keys.iter().map(|key| snapshot.find_bucket(key)).map(|(shard, index)| (&*shard.file, index));
        let is_missing =
            |(file, index): &(&ShardFile, u32)| !self.files.bucket_cache.retain((file.reference.id, *index));
        let mut missing: Vec<_> = buckets.filter(is_missing).collect();
        missing.sort_unstable_by_key(|(file, index)| (file.reference.id, *index));
        missing.dedup_by_key(|(file, index)| (file.reference.id, *index));
        let mut unstarted = missing.iter().skip(1);
        unstarted.by_ref().take(MAX_CONCURRENT_READS - 1).for_each(|(file, index)| file.start_read(*index));
        for (file, index) in &missing {
            // The method that needs the bucket reads it again, and returns the error.
            file.read_bucket(*index).ok();
            if let Some((file, index)) = unstarted.next() {
                file.start_read(*index);
            }
        }
    }

    fn get_bucket_depth(&self, key: &Hash) -> usize {
        let snapshot = self.snapshot.read();
        snapshot.shards[snapshot.find_shard(key)].file.index.find_bucket(key).1
    }

    fn report_read_failure(&self, error: &io::Error) {
        (self.files.config.on_read_failure)(error);
    }
}
