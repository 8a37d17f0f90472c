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
}

impl FreeSpace {
    /// Removes an extent of `line_count` lines from the free list of that size, or else from a run.
    #[inline]
    pub fn take_extent(&mut self, line_count: usize) -> Option<Extent> {
        if let Some(extent) = self.free_lists[line_count].pop() {
            return Some(extent);
        }
        if self.current_run.len() < line_count {
            let &(_, first_line) = self.runs_by_length.range((line_count, 0)..).next()?;
            let run = self.remove_run(first_line);
            self.replace_current_run(run);
        }
        self.current_run.start += line_count;
        Some(Extent::new(self.current_run.start - line_count, line_count))
    }

    /// Adds the unused chunk at `first_line`, without its first `line_count` lines, and returns those.
    pub fn take_from_chunk(&mut self, first_line: usize, line_count: usize) -> Extent {
        self.replace_current_run(first_line + line_count..first_line + CHUNK_LINES);
        Extent::new(first_line, line_count)
    }

    /// Removes the first `line_count` lines of the smallest extent that has more.
    pub fn split_larger_extent(&mut self, line_count: usize) -> Option<Extent> {
        let extent = self.free_lists[line_count + 1..].iter_mut().find_map(Vec::pop)?;
        self.insert_extent(Extent::new(extent.first_line() + line_count, extent.line_count() - line_count));
        Some(Extent::new(extent.first_line(), line_count))
    }

    /// Removes a run that is a whole chunk, and returns its first line.
    pub fn remove_empty_chunk(&mut self) -> Option<usize> {
        let &(_, first_line) = self.runs_by_length.range((CHUNK_LINES, 0)..).next()?;
        Some(self.remove_run(first_line).start)
    }

    fn replace_current_run(&mut self, run: Range<usize>) {
        let remainder = std::mem::replace(&mut self.current_run, run);
        if !remainder.is_empty() {
            self.insert_extent(Extent::new(remainder.start, remainder.len()));
        }
    }

    #[inline]
    pub fn insert_extent(&mut self, extent: Extent) {
        self.free_lists[extent.line_count()].push(extent);
    }

    /// Merges up to `max_merged_count` extents of each size into runs, but leaves `retained_count` in each free list.
    /// Returns whether a surplus remains.
    pub fn merge_surplus(&mut self, retained_count: usize, max_merged_count: usize) -> bool {
        let mut surplus = Vec::new();
        for list in &mut self.free_lists {
            let merged_count = list.len().saturating_sub(retained_count).min(max_merged_count);
            surplus.extend(list.drain(list.len() - merged_count..));
            list.shrink_to(4 * list.len().max(retained_count).max(CHUNK_LINES));
        }
        surplus.sort_unstable_by_key(|extent| extent.0);
        let get_end = |extent: &Extent| extent.first_line() + extent.line_count();
        for extents in surplus.chunk_by(|left, right| get_end(left) == right.first_line()) {
            self.insert_run(extents[0].first_line()..get_end(&extents[extents.len() - 1]));
        }
        self.free_lists.iter().any(|list| list.len() > retained_count)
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
    }

    fn remove_run(&mut self, first_line: usize) -> Range<usize> {
        let length = self.runs.remove(&first_line).expect("the caller found the run");
        self.runs_by_length.remove(&(length, first_line));
        first_line..first_line + length
    }
}
