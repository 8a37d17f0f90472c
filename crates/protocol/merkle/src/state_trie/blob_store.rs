//! Byte strings by their hash, such as contract code, within a [`MemoryBudget`].
//!
//! Every blob is a page of the scratch file, and the recently used ones are also in the budget's cache. The index from
//! hashes to pages is a trie, so it is evicted too (`journal/decisions/code-in-the-memory-budget.md`).

use std::marker::PhantomData;
use std::sync::Arc;

use interlane_primitives::{Bytes, Hash};
use parking_lot::Mutex;

use super::page_store::{PageRange, get_segment_index};
use super::{MemoryBudget, StateTrie};

/// The length of the longest blob. It fits a segment of the scratch file.
pub const MAX_BLOB_BYTES: usize = 32 << 10;

/// The form that a blob has in memory. Cloning it is cheap.
pub trait Blob: Clone + Send + Sync + 'static {
    /// Builds it from the stored `bytes`.
    fn decode(bytes: Bytes) -> Self;
    /// Returns the memory that it occupies.
    fn count_memory_bytes(&self) -> usize;
}

/// A set of blobs that only grows. Dropping it frees their pages.
///
/// # Panics
///
/// Like a [`StateTrie`], it can block on the scratch file, and panics if that is unreadable or corrupt.
pub struct BlobStore<T> {
    budget: Arc<MemoryBudget>,
    pages: Mutex<BlobPages>,
    blob_type: PhantomData<fn() -> T>,
}

struct BlobPages {
    /// A value is the result of [`encode_range`].
    index: StateTrie,
    /// The part of each segment that holds blobs.
    used: Vec<PageRange>,
    /// The rest of the last segment.
    unused: PageRange,
}

impl<T: Blob> BlobStore<T> {
    /// Returns an empty store.
    pub fn new(budget: Arc<MemoryBudget>) -> Self {
        let pages = BlobPages { index: StateTrie::new(Some(budget.clone())), used: Vec::new(), unused: 0..0 };
        Self { budget, pages: Mutex::new(pages), blob_type: PhantomData }
    }

    /// Adds `bytes`, which are at most [`MAX_BLOB_BYTES`] long and have the collision-resistant `hash`.
    pub fn insert(&self, hash: Hash, bytes: Bytes) {
        assert!(bytes.len() <= MAX_BLOB_BYTES, "blob of {} bytes, maximum {MAX_BLOB_BYTES}", bytes.len());
        {
            let BlobPages { index, used, unused } = &mut *self.pages.lock();
            if !index.get(&hash).is_zero() {
                return;
            }
            let page = self.budget.pages().add_page(unused, bytes.to_vec());
            *index = index.update(vec![(hash, encode_range(&page))]);
            match used.last_mut() {
                Some(last) if get_segment_index(last) == get_segment_index(&page) => last.end = page.end,
                _ => used.push(page),
            }
        }
        self.decode_and_cache(hash, bytes);
    }

    /// Returns whether the blob with `hash` was added to this store.
    pub fn contains(&self, hash: &Hash) -> bool {
        self.find_page(hash).is_some()
    }

    /// Returns the blob with `hash`. It may also find one that was added to another store of the budget.
    pub fn get(&self, hash: &Hash) -> Option<T> {
        self.budget.blobs.get(hash).or_else(|| {
            let page = self.find_page(hash)?;
            Some(self.decode_and_cache(*hash, self.budget.pages().read_page(&page)))
        })
    }

    fn find_page(&self, hash: &Hash) -> Option<PageRange> {
        let index = self.pages.lock().index.clone();
        Some(decode_range(index.get(hash))).filter(|page| !page.is_empty())
    }

    fn decode_and_cache(&self, hash: Hash, bytes: Bytes) -> T {
        let blob = T::decode(bytes);
        self.budget.blobs.insert(hash, blob.clone(), self.budget.compute_blob_capacity());
        blob
    }
}

impl<T> Drop for BlobStore<T> {
    fn drop(&mut self) {
        let BlobPages { used, unused, .. } = self.pages.get_mut();
        used.iter().for_each(|range| self.budget.pages().free_adjacent_pages(range));
        self.budget.pages().close_segment(unused);
    }
}

fn encode_range(page: &PageRange) -> Hash {
    Hash::left_padding_from([page.start, page.end].map(u64::to_be_bytes).as_flattened())
}

fn decode_range(value: Hash) -> PageRange {
    let (words, _) = value.as_chunks();
    u64::from_be_bytes(words[2])..u64::from_be_bytes(words[3])
}
