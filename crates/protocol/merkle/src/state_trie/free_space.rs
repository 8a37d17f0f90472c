//! The unused lines of an arena.
//!
//! A freed extent is normally reused by a node of the same size. The sizes that a trie needs shift as it grows, so an
//! arena that must not grow also merges its surplus extents into runs, from which any size can be allocated.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::arena::{CHUNK_LINES, Extent, MAX_EXTENT_LINES};

#[derive(Default)]
pub struct FreeSpace {
    /// By line count.
    free_lists: [Vec<Extent>; MAX_EXTENT_LINES + 1],
    /// Serves the sizes whose free list is empty.
    current_run: Range<usize>,
    /// The length of each other run, by its first line. A run is within one chunk.
    runs: BTreeMap<usize, usize>,
    /// The length and the first line of each of `runs`.
    runs_by_length: BTreeSet<(usize, usize)>,
    /// How many extents of the largest size fit `runs`.
    largest_extent_count: usize,
}

impl FreeSpace {
    /// Removes an extent of `line_count` lines. If there is none, `add_chunk` returns the first line of a new chunk.
    #[inline]
    pub fn take_extent(&mut self, line_count: usize, add_chunk: impl FnOnce() -> usize) -> Extent {
        if let Some(extent) = self.free_lists[line_count].pop() {
            return extent;
        }
        if self.current_run.len() < line_count {
            if !self.current_run.is_empty() {
                self.insert_extent(Extent::new(self.current_run.start, self.current_run.len()));
            }
            self.current_run = match self.runs_by_length.range((line_count, 0)..).next() {
                Some(&(_, first_line)) => self.remove_run(first_line),
                None => {
                    let first_line = add_chunk();
                    first_line..first_line + CHUNK_LINES
                }
            };
        }
        self.current_run.start += line_count;
        Extent::new(self.current_run.start - line_count, line_count)
    }

    #[inline]
    pub fn insert_extent(&mut self, extent: Extent) {
        self.free_lists[extent.line_count()].push(extent);
    }

    /// Returns the number of lines from which an extent of any size can be allocated.
    pub fn count_reserve_lines(&self) -> usize {
        self.current_run.len() + self.largest_extent_count * MAX_EXTENT_LINES
    }

    /// Merges up to `max_merged_count` extents of each size into runs, but leaves `retained_count` in each free list.
    pub fn merge_surplus(&mut self, retained_count: usize, max_merged_count: usize) {
        let mut surplus = Vec::new();
        for list in &mut self.free_lists {
            let merged_count = list.len().saturating_sub(retained_count).min(max_merged_count);
            surplus.extend(list.drain(list.len() - merged_count..));
        }
        surplus.sort_unstable_by_key(|extent| extent.0);
        let get_end = |extent: &Extent| extent.first_line() + extent.line_count();
        for extents in surplus.chunk_by(|left, right| get_end(left) == right.first_line()) {
            self.insert_run(extents[0].first_line()..get_end(&extents[extents.len() - 1]));
        }
    }

    fn insert_run(&mut self, mut run: Range<usize>) {
        if let Some((&first_line, &length)) = self.runs.range(..run.start).next_back()
            && first_line + length == run.start
        {
            run.start = self.remove_run(first_line).start;
        }
        if self.runs.contains_key(&run.end) {
            run.end = self.remove_run(run.end).end;
        }
        self.runs.insert(run.start, run.len());
        self.runs_by_length.insert((run.len(), run.start));
        self.largest_extent_count += run.len() / MAX_EXTENT_LINES;
    }

    fn remove_run(&mut self, first_line: usize) -> Range<usize> {
        let length = self.runs.remove(&first_line).expect("the caller found the run");
        self.runs_by_length.remove(&(length, first_line));
        self.largest_extent_count -= length / MAX_EXTENT_LINES;
        first_line..first_line + length
    }
}
