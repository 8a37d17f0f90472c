//! Writes a whole state from a stream of entries.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use interlane_merkle::{KeyPrefix, StateTrie, TrieBuilder, compare_state_keys};
use interlane_primitives::Hash;

use crate::StateStore;
use crate::encoding::Entry;
use crate::files::{FileId, Files, JobId, WRITER_THREAD_COUNT, iter_file_ids, run_writers};
use crate::partition::{ShardSplitter, split_into_buckets};
use crate::shard_file::ShardFile;
use crate::snapshot::{Shard, Snapshot, StoredVersion};

/// A new state that is being written.
///
/// It buffers a few shards, and keeps the entries in memory too while the budget has room. Several loads can run at
/// once, beside any other method. The state has no id, and survives no restart, until its trie or a descendant is
/// committed. Once the loader and all of those are dropped, a sweep deletes its files.
pub struct StateLoader {
    files: Arc<Files>,
    generation: JobId,
    file_ids: Range<FileId>,
    previous_key: Option<Hash>,
    splitter: ShardSplitter,
    unwritten: Vec<(FileId, KeyPrefix, Vec<Entry>)>,
    builder: TrieBuilder,
    shards: Vec<Arc<Shard>>,
}

impl StateStore {
    /// Starts a new state, without I/O.
    pub fn start_load(&self) -> StateLoader {
        let generation = self.files.start_job();
        StateLoader {
            files: self.files.clone(),
            generation,
            file_ids: iter_file_ids(generation),
            previous_key: None,
            splitter: ShardSplitter::new(self.files.config.max_shard_entries),
            unwritten: Vec::new(),
            builder: TrieBuilder::new(self.node_cache.clone()),
            shards: Vec::new(),
        }
    }

    /// Writes `entries` through a [`StateLoader`], and returns their trie.
    pub fn load_state(&self, entries: impl IntoIterator<Item = io::Result<(Hash, Hash)>>) -> io::Result<StateTrie> {
        let mut loader = self.start_load();
        entries.into_iter().try_for_each(|entry| loader.push_entry(entry?))?;
        loader.finish()
    }
}

impl StateLoader {
    /// Adds an entry whose key is above all earlier ones. It skips a zero value. After an error, the load must be dropped.
    #[inline]
    pub fn push_entry(&mut self, (key, value): Entry) -> io::Result<()> {
        if let Some(previous_key) = self.previous_key.replace(key)
            && compare_state_keys(&previous_key, &key).is_ge()
        {
            let message = format!("the keys of a state must ascend, but {key} follows {previous_key}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        if !value.is_zero() {
            self.splitter.push_entry((key, value));
            while self.splitter.has_whole_shard() && self.take_shard()? {}
        }
        Ok(())
    }

    /// Writes the last shards, and returns the trie.
    pub fn finish(mut self) -> io::Result<StateTrie> {
        while self.take_shard()? {}
        self.write_shards()?;
        Ok(self.builder.build(StoredVersion::new(&self.files, self.generation, Snapshot::new(self.shards), true)))
    }

    /// Returns whether there was another shard.
    fn take_shard(&mut self) -> io::Result<bool> {
        let Some((prefix, entries)) = self.splitter.take_shard() else { return Ok(false) };
        let id = self.file_ids.next().ok_or_else(|| io::Error::other("the state has too many shards"))?;
        self.unwritten.push((id, prefix, entries));
        if self.unwritten.len() == WRITER_THREAD_COUNT {
            self.write_shards()?;
        }
        Ok(true)
    }

    fn write_shards(&mut self) -> io::Result<()> {
        let (files, batch) = (&self.files, std::mem::take(&mut self.unwritten));
        let created = run_writers(&batch, |(id, prefix, entries)| ShardFile::create(files, *id, *prefix, entries))?;
        for ((_, prefix, entries), (file, headers)) in batch.iter().zip(created) {
            let buckets = split_into_buckets(entries, prefix.depth(), files.config.max_bucket_entries);
            if self.builder.has_capacity_for(entries.len()) {
                self.builder.push_entries(&buckets);
            } else {
                for (bucket, header) in buckets.into_iter().zip(headers) {
                    match header.is_leaf {
                        true => self.builder.push_entries(&[bucket]),
                        false => self.builder.push_stub(bucket.1, header.hash),
                    }
                }
            }
            self.shards.push(Arc::new(Shard::new(file)));
        }
        Ok(())
    }
}
