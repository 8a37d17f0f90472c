//! The memory of trie nodes: runs of cache lines with stable addresses, which are read without a lock.
//!
//! An extent is written only while no version reaches it. Passing a version to another thread, and the lock of the free
//! lists, order that write with every read. The words are therefore relaxed atomics, which compile to plain moves.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

/// Lines in the largest extent.
pub const MAX_EXTENT_LINES: usize = 9;
/// Lines in one allocation of 128 KiB.
const CHUNK_LINES: usize = 2048;

/// The value of one cache line. Its halves are a key and a value, or the two inputs of a branch hash.
pub type Line = [[u8; 32]; 2];

/// Returns the line that consists of `words`.
pub fn pack_words(words: [u64; 8]) -> Line {
    let mut line = Line::default();
    line.as_flattened_mut().copy_from_slice(words.map(u64::to_ne_bytes).as_flattened());
    line
}

/// A [`Line`] in the arena.
#[derive(Default)]
#[repr(align(64))]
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
    #[allow(unsafe_code, reason = "the hint is an intrinsic of one architecture")]
    pub fn prefetch(&self) {
        #[cfg(target_arch = "x86_64")]
        {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            // SAFETY: every x86-64 CPU has SSE, and a prefetch has no observable effect.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(self).cast()) };
        }
    }
}

/// Consecutive lines of one chunk: the index of the first in the upper 56 bits, and their count in the lower 8.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Extent(pub u64);

impl Extent {
    pub fn new(first_line: usize, line_count: usize) -> Self {
        Self((first_line as u64) << 8 | line_count as u64)
    }

    pub fn line_count(self) -> usize {
        usize::from(self.0 as u8)
    }

    fn first_line(self) -> usize {
        (self.0 >> 8) as usize
    }
}

/// The nodes of all related versions. Freed extents are reused, and memory is released when the arena is dropped.
#[derive(Default)]
pub struct Arena {
    chunks: boxcar::Vec<Box<[StoredLine; CHUNK_LINES]>>,
    free_space: Mutex<FreeSpace>,
}

#[derive(Default)]
struct FreeSpace {
    /// By line count.
    free_lists: [Vec<Extent>; MAX_EXTENT_LINES + 1],
    /// The lines of the last chunk that were never allocated.
    unused_lines: std::ops::Range<usize>,
    allocated_count: usize,
}

impl Arena {
    /// Returns the lines of `extent`.
    #[inline]
    pub fn get_lines(&self, extent: Extent) -> &[StoredLine] {
        if extent.line_count() == 0 {
            return &[];
        }
        &self.chunks[extent.first_line() / CHUNK_LINES][extent.first_line() % CHUNK_LINES..][..extent.line_count()]
    }

    /// Replaces each of `extents` by an unused extent with the same line count.
    pub fn allocate_extents<'a>(&self, extents: impl Iterator<Item = &'a mut Extent>) {
        let FreeSpace { free_lists, unused_lines, allocated_count } = &mut *self.free_space.lock();
        for extent in extents {
            let line_count = extent.line_count();
            *allocated_count += 1;
            *extent = free_lists[line_count].pop().unwrap_or_else(|| {
                if unused_lines.len() < line_count {
                    let first_line = self.chunks.push(create_chunk()) * CHUNK_LINES;
                    *unused_lines = first_line..first_line + CHUNK_LINES;
                }
                unused_lines.start += line_count;
                Extent::new(unused_lines.start - line_count, line_count)
            });
        }
    }

    /// Makes the allocated `extents` available for reuse.
    pub fn free_extents(&self, extents: impl IntoIterator<Item = Extent>) {
        let mut free_space = self.free_space.lock();
        for extent in extents {
            free_space.allocated_count -= 1;
            free_space.free_lists[extent.line_count()].push(extent);
        }
    }

    /// Returns the number of extents in use.
    pub fn count_allocated(&self) -> usize {
        self.free_space.lock().allocated_count
    }
}

fn create_chunk() -> Box<[StoredLine; CHUNK_LINES]> {
    let lines: Box<[_]> = (0..CHUNK_LINES).map(|_| StoredLine::default()).collect();
    lines.try_into().ok().expect("the slice has CHUNK_LINES elements")
}
