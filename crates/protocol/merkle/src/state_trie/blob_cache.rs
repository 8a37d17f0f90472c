//! The decoded blobs that are in memory. All stores of a budget share them.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use interlane_primitives::Hash;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;

use super::Blob;

/// The cache's own memory for an entry, and the headers of its allocations.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// Sizes the list of recently evicted keys, which tells a frequently used blob from one that a scan reads once.
const EXPECTED_ENTRY_COUNT: usize = 4096;

struct CachedBlob {
    value: Arc<dyn Any + Send + Sync>,
    byte_count: usize,
}

struct ByteWeighter;

impl Weighter<Hash, CachedBlob> for ByteWeighter {
    fn weight(&self, _: &Hash, blob: &CachedBlob) -> u64 {
        blob.byte_count as u64
    }
}

pub struct BlobCache {
    entries: Mutex<Cache<Hash, CachedBlob, ByteWeighter>>,
    /// The weight of `entries`, which every trie update reads.
    used_bytes: AtomicUsize,
}

impl BlobCache {
    pub fn new(capacity_bytes: usize) -> Self {
        let entries = Cache::with_weighter(EXPECTED_ENTRY_COUNT, capacity_bytes as u64, ByteWeighter);
        Self { entries: Mutex::new(entries), used_bytes: AtomicUsize::new(0) }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub fn get<T: Blob>(&self, hash: &Hash) -> Option<T> {
        self.entries.lock().get(hash)?.value.downcast_ref().cloned()
    }

    /// Adds `blob`, and evicts down to `capacity_bytes`.
    pub fn insert<T: Blob>(&self, hash: Hash, blob: T, capacity_bytes: usize) {
        let blob = CachedBlob { byte_count: blob.count_memory_bytes() + ENTRY_OVERHEAD_BYTES, value: Arc::new(blob) };
        let mut entries = self.entries.lock();
        if entries.capacity() != capacity_bytes as u64 {
            entries.set_capacity(capacity_bytes as u64);
        }
        entries.insert(hash, blob);
        self.used_bytes.store(entries.weight() as usize, Relaxed);
    }
}
