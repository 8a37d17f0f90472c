//! The memory limit that the tries of a process share.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::page_store::{PageStore, ScratchFile};

/// A limit on the memory of several tries, with the file that holds what does not fit.
///
/// At the limit, each trie keeps the memory that it has, and evicts subtrees to make room for its updates. Three things
/// can exceed the limit: the branches above evicted subtrees, the nodes of old versions, and a failure to write the file.
pub struct MemoryBudget {
    limit_bytes: usize,
    pub(super) used_bytes: AtomicUsize,
    pages: PageStore,
}

impl MemoryBudget {
    /// Creates a budget whose owner calls [`PageStore::flush`] several times a second. It overwrites `file`.
    pub fn new(limit_bytes: usize, file: impl ScratchFile + 'static) -> Self {
        Self { limit_bytes, used_bytes: AtomicUsize::new(0), pages: PageStore::new(Box::new(file)) }
    }

    /// Returns the memory that the tries have allocated for nodes, including the part that is free for reuse.
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// Returns the store of the evicted subtrees.
    pub fn pages(&self) -> &PageStore {
        &self.pages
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
