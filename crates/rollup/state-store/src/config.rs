//! The settings of a store, and how it divides its memory.

use std::io;
use std::sync::Arc;

/// Below it, the buckets that a prefetch reads would be gone before they are used.
const MIN_BUCKET_CACHE_BYTES: usize = 1 << 20;
/// A quarter of a million buckets, which are several seconds of a disk's reads.
const MAX_BUCKET_CACHE_BYTES: usize = 1 << 30;
/// Bounds the replay at a start. It takes about a second.
const MAX_CYCLE_BYTES: u64 = 1 << 30;
/// Keeps small states from being rewritten often.
const SMALL_STATE_CYCLE_BYTES: u64 = 32 << 20;
const MIN_CYCLE_BYTES: u64 = 16 << 10;
/// Rather than write more than this, the runs exceed their share of the memory.
const MAX_WRITE_AMPLIFICATION: u64 = 64;

/// The settings of a [`StateStore`](crate::StateStore). Any of them may change between starts.
#[derive(Clone)]
pub struct StateStoreConfig {
    /// The memory of all states together.
    ///
    /// Two things can exceed it: the paths that have changed since the last commit, and the hashes of the buckets, which
    /// take about a byte a key.
    pub memory_bytes: usize,
    /// Drops each page from the operating system's cache after its use, so that a measurement shows the disk's speed.
    /// It is off because spare memory saves reads. Turn it on only in a benchmark (`journal/decisions/state-shards.md`).
    pub bypass_page_cache: bool,
    /// Runs before a method of a trie that returns no error panics with the given one.
    pub on_read_failure: Arc<dyn Fn(&io::Error) + Send + Sync>,
    /// A shard with more entries is split in two when it is written. At least 8.
    pub max_shard_entries: usize,
    /// A bucket with more entries is split in two when its shard is written. At least 8.
    pub max_bucket_entries: usize,
}

impl StateStoreConfig {
    pub fn new(memory_bytes: usize) -> Self {
        Self {
            memory_bytes,
            bypass_page_cache: false,
            on_read_failure: Arc::new(|_| ()),
            max_shard_entries: 1 << 17,
            max_bucket_entries: 128,
        }
    }

    pub(crate) fn compute_bucket_cache_bytes(&self) -> usize {
        (self.memory_bytes / 8).clamp(MIN_BUCKET_CACHE_BYTES, MAX_BUCKET_CACHE_BYTES)
    }

    /// Returns what the buckets' cache, the runs and the shards' indexes leave, which is at least 9/16.
    pub(crate) fn compute_node_cache_bytes(&self) -> usize {
        let cache_bytes = (self.memory_bytes / 8).min(MAX_BUCKET_CACHE_BYTES);
        let run_bytes = (self.memory_bytes / 4).min(MAX_CYCLE_BYTES as usize / 2);
        self.memory_bytes - cache_bytes - run_bytes - self.memory_bytes / 16
    }

    /// Returns the growth of the log in which the sweep rewrites every changed shard once. The runs hold about half of
    /// a cycle's changes, so they take less than half of this.
    pub(crate) fn compute_cycle_bytes(&self, shard_bytes: u64, record_bytes: u64) -> u64 {
        let affordable_bytes = MAX_CYCLE_BYTES.min(self.memory_bytes as u64 / 2);
        // The sweep then writes as much as the log. A longer cycle would save at most half of their sum.
        let target_bytes = shard_bytes.max(SMALL_STATE_CYCLE_BYTES);
        // Each cycle logs every record again.
        let min_bytes = MIN_CYCLE_BYTES.max(shard_bytes / MAX_WRITE_AMPLIFICATION).max(4 * record_bytes);
        target_bytes.min(affordable_bytes).max(min_bytes)
    }
}
