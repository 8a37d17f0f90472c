//! The memory limit that the tries and the blob stores of a process share.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::blob_cache::BlobCache;
use super::page_store::{PageStore, ScratchFile};

/// The limit divided by this is the most that cached blobs take.
const MAX_BLOB_SHARE_DIVISOR: usize = 8;
/// The limit divided by this is what cached blobs may take even if the tries, which never shrink, have the whole limit.
const MIN_BLOB_SHARE_DIVISOR: usize = 64;

/// A limit on the memory of several tries and blob stores, with the file that holds what does not fit.
///
/// At the limit, each trie keeps the memory that it has, and evicts subtrees to make room for its updates. Three things
/// can exceed the limit: the branches above evicted subtrees, the nodes of old versions, and a failure to write the file.
pub struct MemoryBudget {
    limit_bytes: usize,
    pub(super) trie_bytes: AtomicUsize,
    pub(super) blobs: BlobCache,
    pages: PageStore,
}

impl MemoryBudget {
    /// Creates a budget whose owner calls [`PageStore::flush`] several times a second. It overwrites `file`.
    pub fn new(limit_bytes: usize, file: impl ScratchFile + 'static) -> Self {
        let pages = PageStore::new(Box::new(file));
        Self {
            limit_bytes,
            trie_bytes: AtomicUsize::new(0),
            blobs: BlobCache::new(limit_bytes / MAX_BLOB_SHARE_DIVISOR),
            pages,
        }
    }

    /// Returns the memory of the cached blobs and of the tries' nodes, including the part that is free for reuse.
    pub fn get_used_bytes(&self) -> usize {
        self.trie_bytes.load(Relaxed) + self.blobs.get_used_bytes()
    }

    /// Returns the store of the evicted subtrees.
    pub fn pages(&self) -> &PageStore {
        &self.pages
    }

    pub(super) fn compute_blob_capacity(&self) -> usize {
        let remaining_bytes = self.limit_bytes.saturating_sub(self.trie_bytes.load(Relaxed));
        remaining_bytes.clamp(self.limit_bytes / MIN_BLOB_SHARE_DIVISOR, self.limit_bytes / MAX_BLOB_SHARE_DIVISOR)
    }

    pub(super) fn is_exhausted_for_updates(&self) -> bool {
        self.must_evict_above(self.limit_bytes)
    }

    /// Loads leave a quarter of the limit to the branches of the tries that load later, and to the tries that are busy.
    pub(super) fn is_exhausted_for_loads(&self) -> bool {
        self.must_evict_above(self.limit_bytes / 4 * 3)
    }

    fn must_evict_above(&self, limit_bytes: usize) -> bool {
        self.get_used_bytes() >= limit_bytes && !self.pages.has_failed()
    }
}
