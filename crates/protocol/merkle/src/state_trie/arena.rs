//! The memory of trie nodes: runs of cache lines with stable addresses, which are read without a lock.
//!
//! An extent is written only while no version reaches it. Passing a version to another thread, and the lock of the free
//! lists, order that write with every read. The words are therefore relaxed atomics, which compile to plain moves.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::free_space::FreeSpace;
use super::region::{REGION_LINES, Region};

/// Lines in the largest extent.
pub const MAX_EXTENT_LINES: usize = 9;
/// The difference between the line indexes of consecutive chunks.
const CHUNK_STRIDE: usize = 2048;
/// Lines by which an arena grows. The gap in the indexes keeps the extents of different chunks from being adjacent.
pub const CHUNK_LINES: usize = CHUNK_STRIDE - 1;
const CHUNK_BYTES: usize = CHUNK_STRIDE * size_of::<Line>();
/// The start of an arena has no huge pages, so that a small trie takes little memory.
const SMALL_PAGE_LINES: usize = (2 << 20) / size_of::<Line>();
/// Extents of each size that one update merges at most, which bounds the time for which it holds the lock.
const MAX_MERGED_EXTENTS: usize = 8192;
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

/// Consecutive lines of one chunk: the index of the first in the upper 48 bits, and their count in the lower 4. The bits
/// in between describe a stub (`stubs`).
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Extent(pub u64);

impl Extent {
    pub fn new(first_line: usize, line_count: usize) -> Self {
        Self((first_line as u64) << 16 | line_count as u64)
    }

    pub fn line_count(self) -> usize {
        (self.0 & 0xf) as usize
    }

    pub fn first_line(self) -> usize {
        (self.0 >> 16) as usize
    }

    /// Returns the same kind of node with the lines of `other`.
    pub fn move_to(self, other: Self) -> Self {
        Self(self.0 & 0xffff | other.0)
    }
}

/// The nodes of several versions. Freed extents are reused.
///
/// An allocation never fails. Beyond the capacity it uses overflow chunks, whose memory returns to the operating system
/// once they are empty. Other memory is released when the arena is dropped.
pub struct Arena {
    regions: boxcar::Vec<Region>,
    /// The index of the first overflow chunk.
    capacity_chunks: usize,
    allocator: Mutex<Allocator>,
    /// The lines of all extents in use. It changes under the lock of `allocator`.
    used_line_count: AtomicUsize,
}

#[derive(Default)]
struct Allocator {
    free_space: FreeSpace,
    overflow_space: FreeSpace,
    chunk_count: usize,
    /// The first lines of the overflow chunks that have no memory.
    released_chunks: Vec<usize>,
    allocated_count: usize,
    overflow_line_count: usize,
    /// Whether an allocation has used `overflow_space` since `free_space` was last defragmented.
    has_overflowed: bool,
}

impl Arena {
    pub fn new(capacity_bytes: usize) -> Self {
        let (regions, allocator, used_line_count) = Default::default();
        Self { regions, capacity_chunks: capacity_bytes / CHUNK_BYTES, allocator, used_line_count }
    }

    /// Returns the lines of `extent`.
    #[inline]
    pub fn get_lines(&self, extent: Extent) -> &[StoredLine] {
        if extent.line_count() == 0 {
            return &[];
        }
        let lines = self.regions[extent.first_line() / REGION_LINES].lines();
        &lines[extent.first_line() % REGION_LINES..][..extent.line_count()]
    }

    /// Replaces each of `extents` by an unused extent with the same line count, and returns the sum of those counts.
    pub fn allocate_extents<'a>(&self, extents: impl Iterator<Item = &'a mut Extent>) -> usize {
        let allocator = &mut *self.allocator.lock();
        let mut total_line_count = 0;
        for extent in extents {
            let line_count = extent.line_count();
            allocator.allocated_count += 1;
            total_line_count += line_count;
            *extent = allocator.free_space.take_extent(line_count).unwrap_or_else(|| self.grow(allocator, line_count));
        }
        self.used_line_count.fetch_add(total_line_count, Relaxed);
        total_line_count
    }

    /// Allocates an extent for which `allocator.free_space` has neither a run nor an extent of the same size.
    #[cold]
    fn grow(&self, allocator: &mut Allocator, line_count: usize) -> Extent {
        if allocator.chunk_count < self.capacity_chunks {
            let chunk = self.add_chunk(allocator);
            return allocator.free_space.take_from_chunk(chunk, line_count);
        }
        if let Some(extent) = allocator.free_space.split_larger_extent(line_count) {
            return extent;
        }
        allocator.has_overflowed = true;
        allocator.overflow_line_count += line_count;
        allocator.overflow_space.take_extent(line_count).unwrap_or_else(|| {
            let chunk = allocator.released_chunks.pop().unwrap_or_else(|| self.add_chunk(allocator));
            allocator.overflow_space.take_from_chunk(chunk, line_count)
        })
    }

    /// Makes the allocated `extents` available for reuse.
    pub fn free_extents(&self, extents: impl IntoIterator<Item = Extent>) {
        let allocator = &mut *self.allocator.lock();
        let mut total_line_count = 0;
        for extent in extents {
            let extent = Extent::new(extent.first_line(), extent.line_count());
            allocator.allocated_count -= 1;
            total_line_count += extent.line_count();
            if self.is_in_overflow(extent) {
                allocator.overflow_line_count -= extent.line_count();
                allocator.overflow_space.insert_extent(extent);
            } else {
                allocator.free_space.insert_extent(extent);
            }
        }
        self.used_line_count.fetch_sub(total_line_count, Relaxed);
    }

    /// Makes the surplus extents of each size available to the other sizes.
    pub fn merge_free_extents(&self) {
        let retained_count = self.count_used_lines() / LINES_PER_RETAINED_EXTENT;
        self.allocator.lock().free_space.merge_surplus(retained_count, usize::MAX);
    }

    /// Does a bounded part of defragmenting an arena that has exceeded its capacity, and releases its empty overflow
    /// chunks. Returns whether another call would do more.
    pub fn reclaim_memory(&self) -> bool {
        let allocator = &mut *self.allocator.lock();
        if allocator.chunk_count <= self.capacity_chunks {
            return false;
        }
        let retained_count = self.count_used_lines() / LINES_PER_RETAINED_EXTENT;
        if allocator.has_overflowed {
            allocator.has_overflowed = allocator.free_space.merge_surplus(retained_count, MAX_MERGED_EXTENTS);
        }
        let retained_count = if self.compute_utilization(0) < 1.0 { 0 } else { 8 * retained_count };
        let has_surplus = allocator.overflow_space.merge_surplus(retained_count, MAX_MERGED_EXTENTS);
        while let Some(first_line) = allocator.overflow_space.remove_empty_chunk() {
            let offset = first_line % REGION_LINES;
            self.regions[first_line / REGION_LINES].release_lines(offset..offset + CHUNK_STRIDE);
            allocator.released_chunks.push(first_line);
        }
        has_surplus || allocator.has_overflowed
    }

    /// Returns whether any overflow chunk holds a node.
    pub fn has_overflow(&self) -> bool {
        self.allocator.lock().overflow_line_count > 0
    }

    /// Returns whether `extent`, which has lines, is beyond the capacity.
    pub fn is_in_overflow(&self, extent: Extent) -> bool {
        extent.first_line() / CHUNK_STRIDE >= self.capacity_chunks
    }

    /// Returns the lines in use and `added_line_count` as a fraction of the capacity. It can exceed 1.
    pub fn compute_utilization(&self, added_line_count: usize) -> f64 {
        (self.count_used_lines() + added_line_count) as f64 / (self.capacity_chunks * CHUNK_LINES).max(1) as f64
    }

    pub fn count_used_lines(&self) -> usize {
        self.used_line_count.load(Relaxed)
    }

    /// Returns the memory of the chunks, including the part that is free for reuse.
    pub fn count_resident_bytes(&self) -> usize {
        let allocator = self.allocator.lock();
        (allocator.chunk_count - allocator.released_chunks.len()) * CHUNK_BYTES
    }

    /// Returns the number of extents in use.
    pub fn count_allocated(&self) -> usize {
        self.allocator.lock().allocated_count
    }

    /// Returns the first line of a new chunk.
    fn add_chunk(&self, allocator: &mut Allocator) -> usize {
        let first_line = allocator.chunk_count * CHUNK_STRIDE;
        allocator.chunk_count += 1;
        if first_line.is_multiple_of(REGION_LINES) {
            // Overflow chunks are released one at a time, and so have no huge pages either.
            let to_offset = |line: usize| line.saturating_sub(first_line).min(REGION_LINES);
            self.regions.push(Region::new(to_offset(SMALL_PAGE_LINES)..to_offset(self.capacity_chunks * CHUNK_STRIDE)));
        }
        first_line
    }
}
