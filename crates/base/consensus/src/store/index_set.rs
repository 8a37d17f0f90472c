//! A set of log indexes, whose memory depends only on its number of gaps.

use std::ops::Range;

use rangemap::RangeSet;

#[derive(Default)]
pub(crate) struct IndexSet(RangeSet<u64>);

impl FromIterator<Range<u64>> for IndexSet {
    fn from_iter<T: IntoIterator<Item = Range<u64>>>(ranges: T) -> Self {
        Self(ranges.into_iter().collect())
    }
}

impl IndexSet {
    pub fn contains(&self, index: u64) -> bool {
        self.0.contains(&index)
    }

    pub fn insert(&mut self, indexes: Range<u64>) {
        self.0.insert(indexes);
    }

    pub fn remove(&mut self, indexes: Range<u64>) {
        if !indexes.is_empty() {
            self.0.remove(indexes);
        }
    }

    pub fn last_index(&self) -> Option<u64> {
        self.0.last().map(|range| range.end - 1)
    }

    /// Returns the runs that end at or after `index`, in increasing order.
    pub fn iter_from(&self, index: u64) -> impl Iterator<Item = Range<u64>> {
        self.0.overlapping(index..u64::MAX).cloned()
    }

    /// Returns the last index of the run that holds `index`, and the first index of the next run.
    pub fn find_next_gap(&self, index: u64) -> (Option<u64>, Option<u64>) {
        let next_run = self.iter_from(index).find(|range| range.start > index);
        (self.0.get(&index).map(|range| range.end - 1), next_run.map(|range| range.start))
    }
}
