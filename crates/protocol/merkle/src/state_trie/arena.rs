//! The memory of trie nodes: runs of cache lines with stable addresses, which are read without a lock.
//!
//! An extent is written only while no version reaches it. Passing a version to another thread, and the lock of the free
//! lists, order that write with every read. The words are therefore relaxed atomics, which compile to plain moves.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::budget::MemoryBudget;
use super::free_space::FreeSpace;
use super::page_store::{PageRange, PageStore};
use super::region::{REGION_LINES, Region};

/// Lines in the largest extent.
pub const MAX_EXTENT_LINES: usize = 9;
/// The difference between the line indexes of consecutive chunks.
const CHUNK_STRIDE: usize = 2048;
/// Lines by which an arena grows. The gap in the indexes keeps the extents of different chunks from being adjacent.
pub const CHUNK_LINES: usize = CHUNK_STRIDE - 1;
const CHUNK_BYTES: usize = CHUNK_STRIDE * size_of::<Line>();
/// The start of an arena has no huge pages, so that a small trie takes little memory.
const SMALL_PAGE_BYTES: usize = 2 << 20;
/// An arena that must not grow tries to keep one line in this many free. That covers the updates of the time for which
/// older versions still hold the evicted nodes.
const LINES_PER_RESERVE_LINE: usize = 16;
/// Each chunk that an arena adds beyond the budget shows that its reserve was too small, and raises it by this many
/// chunks, up to half of the arena.
const RESERVE_CHUNKS_PER_EXCESS_CHUNK: usize = 4;
/// A free list has a surplus above one extent for this many lines of the arena.
const LINES_PER_RETAINED_EXTENT: usize = 1024;

/// The value of one cache line. Its halves are a key and a value, or the two inputs of a branch hash.
pub type Line = [[u8; 32]; 2];

/// Returns the line that consists of `words`.
pub fn pack_words(words: [u64; 8]) -> Line {
    let mut line = Line::default();
    line.as_flattened_mut().copy_from_slice(words.map(u64::to_ne_bytes).as_flattened());
    line
}

/// A [`Line`] in the arena.
#[repr(C, align(64))]
pub struct StoredLine([AtomicU64; 8]);

impl StoredLine {
    pub fn load_word(&self, index: usize) -> u64 {
        self.0[index].load(Relaxed)
    }

    pub fn load(&self) -> Line {
        pack_words(std::array::from_fn(|index| self.load_word(index)))
    }

    pub fn store(&self, line: &Line) {
        for (word, bytes) in self.0.iter().zip(line.as_flattened().as_chunks().0) {
            word.store(u64::from_ne_bytes(*bytes), Relaxed);
        }
    }

    /// Starts to load the line into the CPU's cache, without waiting.
    pub fn prefetch(&self) {
        interlane_primitives::prefetch_memory(self);
    }
}

/// Consecutive lines of one chunk: the index of the first in the upper 56 bits, and their count in the lower 8.
///
/// It can also be a page in the scratch file; see [`Self::is_page`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Extent(pub u64);

impl Extent {
    pub fn new(first_line: usize, line_count: usize) -> Self {
        Self((first_line as u64) << 8 | line_count as u64)
    }

    pub fn line_count(self) -> usize {
        usize::from(self.0 as u8)
    }

    pub fn first_line(self) -> usize {
        (self.0 >> 8) as usize
    }
}

/// The nodes of all related versions. Freed extents are reused, and memory is released when the arena is dropped.
pub struct Arena {
    regions: boxcar::Vec<Region>,
    chunk_count: AtomicUsize,
    allocator: Mutex<Allocator>,
    budget: Option<Arc<MemoryBudget>>,
    excess_chunk_count: AtomicUsize,
    /// The unused end of the segment that receives new pages. `None` until the first page.
    open_segment: Mutex<Option<PageRange>>,
}

#[derive(Default)]
struct Allocator {
    free_space: FreeSpace,
    allocated_count: usize,
    /// The lines of all allocations so far, including the freed ones.
    cumulative_line_count: usize,
}

impl Arena {
    pub fn new(budget: Option<Arc<MemoryBudget>>) -> Self {
        let (regions, chunk_count, allocator, excess_chunk_count, open_segment) = Default::default();
        Self { regions, chunk_count, allocator, budget, excess_chunk_count, open_segment }
    }

    /// Returns the lines of `extent`, which is not a page.
    #[inline]
    pub fn get_lines(&self, extent: Extent) -> &[StoredLine] {
        if extent.line_count() == 0 {
            return &[];
        }
        let lines = self.regions[extent.first_line() / REGION_LINES].lines();
        &lines[extent.first_line() % REGION_LINES..][..extent.line_count()]
    }

    /// Replaces each of `extents` by an unused extent with the same line count.
    pub fn allocate_extents<'a>(&self, extents: impl Iterator<Item = &'a mut Extent>) {
        let allocator = &mut *self.allocator.lock();
        for extent in extents {
            allocator.allocated_count += 1;
            allocator.cumulative_line_count += extent.line_count();
            *extent = allocator.free_space.take_extent(extent.line_count(), || self.add_chunk());
        }
    }

    /// Returns a new page with `content`.
    pub fn allocate_page(&self, content: Vec<u8>) -> Extent {
        self.allocator.lock().allocated_count += 1;
        Extent::from_page_range(
            self.get_page_store().add_page(self.open_segment.lock().get_or_insert_default(), content),
        )
    }

    /// Makes the allocated `extents`, which may be pages, available for reuse.
    pub fn free_extents(&self, extents: impl IntoIterator<Item = Extent>) {
        let mut allocator = self.allocator.lock();
        for extent in extents {
            allocator.allocated_count -= 1;
            if extent.is_page() {
                self.get_page_store().free_page(&extent.to_page_range());
            } else {
                allocator.free_space.insert_extent(extent);
            }
        }
    }

    /// Makes up to `max_merged_count` surplus extents of each size available to the other sizes.
    pub fn merge_free_extents(&self, max_merged_count: usize) {
        let retained_count = self.count_lines() / LINES_PER_RETAINED_EXTENT;
        self.allocator.lock().free_space.merge_surplus(retained_count, max_merged_count);
    }

    /// Returns the missing fraction of the reserve of free lines. It is zero unless the budget `is_exhausted`.
    pub fn compute_reserve_deficit(&self, is_exhausted: fn(&MemoryBudget) -> bool) -> f64 {
        if !self.budget.as_deref().is_some_and(is_exhausted) {
            return 0.0;
        }
        let line_count = self.count_lines();
        let added_lines = self.excess_chunk_count.load(Relaxed) * RESERVE_CHUNKS_PER_EXCESS_CHUNK * CHUNK_LINES;
        let target_lines = (line_count / LINES_PER_RESERVE_LINE + added_lines).min(line_count / 2).max(CHUNK_LINES);
        target_lines.saturating_sub(self.allocator.lock().free_space.count_reserve_lines()) as f64 / target_lines as f64
    }

    /// Returns the number of extents in use.
    pub fn count_allocated(&self) -> usize {
        self.allocator.lock().allocated_count
    }

    /// Returns the lines of all allocations so far, including the freed ones.
    pub fn get_cumulative_line_count(&self) -> usize {
        self.allocator.lock().cumulative_line_count
    }

    /// Returns whether any page has ever been allocated.
    pub fn has_allocated_pages(&self) -> bool {
        self.open_segment.lock().is_some()
    }

    pub fn get_page_store(&self) -> &PageStore {
        self.budget.as_ref().expect("only an arena with a budget has pages").pages()
    }

    fn count_lines(&self) -> usize {
        self.chunk_count.load(Relaxed) * CHUNK_LINES
    }

    /// Returns the first line of a new chunk. The caller holds the lock of `allocator`.
    fn add_chunk(&self) -> usize {
        if let Some(budget) = &self.budget {
            self.excess_chunk_count.fetch_add(budget.is_exhausted_for_updates().into(), Relaxed);
            budget.trie_bytes.fetch_add(CHUNK_BYTES, Relaxed);
        }
        let first_line = self.chunk_count.fetch_add(1, Relaxed) * CHUNK_STRIDE;
        if first_line.is_multiple_of(REGION_LINES) {
            self.regions.push(Region::new(if first_line == 0 { SMALL_PAGE_BYTES } else { 0 }));
        }
        first_line
    }
}

impl Drop for Arena {
    fn drop(&mut self) {
        if let Some(budget) = &self.budget {
            budget.trie_bytes.fetch_sub(self.chunk_count.load(Relaxed) * CHUNK_BYTES, Relaxed);
            budget.pages().close_segment(self.open_segment.get_mut().get_or_insert_default());
        }
    }
}
