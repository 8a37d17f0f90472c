//! Writes a whole state from a stream of entries.

use std::io;
use std::sync::Arc;

use interlane_merkle::{KeyPrefix, StateTrie, TrieBuilder, compare_state_keys};
use interlane_primitives::Hash;
use itertools::Itertools;

use crate::StateStore;
use crate::files::{WRITER_THREAD_COUNT, iter_file_ids, run_writers};
use crate::partition::{split_into_buckets, split_into_shards};
use crate::shard_file::ShardFile;
use crate::snapshot::{Shard, Snapshot, StoredVersion};

impl StateStore {
    /// Writes `entries`, whose keys strictly ascend, as a new state, and returns its trie. It skips zero values.
    ///
    /// It buffers a few shards, and keeps the entries in memory too while the budget has room. Several loads can run at
    /// once, beside any other method. The state has no id, and survives no restart, until its trie or a descendant is
    /// committed. Once all of those are dropped, a sweep deletes its files.
    pub fn load_state(&self, entries: impl IntoIterator<Item = io::Result<(Hash, Hash)>>) -> io::Result<StateTrie> {
        let (files, generation) = (&self.files, self.files.start_job());
        let mut previous_key = None;
        let entries = entries.into_iter().fuse().map(|entry| {
            let (key, value) = entry?;
            match previous_key.replace(key) {
                Some(previous_key) if compare_state_keys(&previous_key, &key).is_ge() => {
                    let message = format!("the keys of a state must ascend, but {key} follows {previous_key}");
                    Err(io::Error::new(io::ErrorKind::InvalidInput, message))
                }
                _ => Ok((key, value)),
            }
        });
        let entries = entries.filter_ok(|(_, value)| !value.is_zero());
        let mut pending = split_into_shards(KeyPrefix::ROOT, entries, files.config.max_shard_entries)
            .zip(iter_file_ids(generation))
            .map(|(shard, id)| shard.map(|(prefix, entries)| (id, prefix, entries)));
        let (mut builder, mut shards) = (TrieBuilder::new(self.node_cache.clone()), Vec::new());
        loop {
            let batch = pending.by_ref().take(WRITER_THREAD_COUNT).collect::<io::Result<Vec<_>>>()?;
            if batch.is_empty() {
                return Ok(builder.build(StoredVersion::new(files, generation, Snapshot::new(shards), true)));
            }
            let created = run_writers(&batch, |(id, prefix, entries)| ShardFile::create(files, *id, *prefix, entries))?;
            for ((_, prefix, entries), (file, headers)) in batch.iter().zip(created) {
                let buckets = split_into_buckets(entries, prefix.depth(), files.config.max_bucket_entries);
                if builder.has_capacity_for(entries.len()) {
                    builder.push_entries(&buckets);
                } else {
                    for (bucket, header) in buckets.into_iter().zip(headers) {
                        match header.is_leaf {
                            true => builder.push_entries(&[bucket]),
                            false => builder.push_stub(bucket.1, header.hash),
                        }
                    }
                }
                shards.push(Arc::new(Shard::new(file)));
            }
        }
    }
}
