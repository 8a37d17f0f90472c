//! Changes that a shard's file lacks. Runs are immutable, so the versions of a state share them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::{EitherOrBoth, Itertools};

use crate::encoding::{Entry, count_entries, encode_entries, iter_entries, merge_changes};

/// A run is merged with the next newer one unless it is this many times as large.
const MIN_SIZE_RATIO: usize = 4;

/// Sorted changes to the buckets of one shard file.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Run {
    /// Ascending.
    bucket_indexes: Vec<u32>,
    /// For each of `bucket_indexes`, the end of its changes in `bytes`.
    end_offsets: Vec<u32>,
    bytes: Vec<u8>,
}

impl Run {
    /// Adds the sorted `changes` of a bucket after all earlier ones.
    pub fn push_bucket(&mut self, bucket_index: u32, changes: &[Entry]) {
        encode_entries(changes, &mut self.bytes);
        self.finish_bucket(bucket_index);
    }

    pub fn bucket_indexes(&self) -> &[u32] {
        &self.bucket_indexes
    }

    /// Iterates over all changes, in key order.
    pub fn iter_entries(&self) -> impl Iterator<Item = Entry> {
        iter_entries(&self.bytes)
    }

    /// Returns the encoded changes of a bucket.
    pub fn find_changes(&self, bucket_index: u32) -> Option<&[u8]> {
        Some(self.get_changes(self.bucket_indexes.binary_search(&bucket_index).ok()?))
    }

    /// Returns whether a bucket has more than `max_count` changes.
    pub fn has_bucket_above(&self, max_count: usize) -> bool {
        // An entry is longer than its key, which rules out most buckets without reading them.
        (0..self.bucket_indexes.len())
            .map(|position| self.get_changes(position))
            .any(|changes| changes.len() > 32 * max_count && count_entries(changes) > max_count)
    }

    pub fn count_memory_bytes(&self) -> usize {
        self.bytes.len() + 2 * size_of_val(&self.bucket_indexes[..])
    }

    pub fn shrink_to_fit(&mut self) {
        self.bucket_indexes.shrink_to_fit();
        self.end_offsets.shrink_to_fit();
        self.bytes.shrink_to_fit();
    }

    fn get_changes(&self, position: usize) -> &[u8] {
        let start = position.checked_sub(1).map_or(0, |previous| self.end_offsets[previous]);
        &self.bytes[start as usize..self.end_offsets[position] as usize]
    }

    fn finish_bucket(&mut self, bucket_index: u32) {
        self.bucket_indexes.push(bucket_index);
        self.end_offsets.push(self.bytes.len().try_into().expect("the changes of one shard are below 4 GiB"));
    }

    fn iter_buckets(&self) -> impl Iterator<Item = (u32, &[u8])> {
        self.bucket_indexes.iter().enumerate().map(|(position, index)| (*index, self.get_changes(position)))
    }

    fn merge_newer(&self, newer: &Self) -> Self {
        let bucket_count = self.bucket_indexes.len() + newer.bucket_indexes.len();
        let mut merged = Self {
            bucket_indexes: Vec::with_capacity(bucket_count),
            end_offsets: Vec::with_capacity(bucket_count),
            bytes: Vec::with_capacity(self.bytes.len() + newer.bytes.len()),
        };
        for buckets in self.iter_buckets().merge_join_by(newer.iter_buckets(), |older, newer| older.0.cmp(&newer.0)) {
            match buckets {
                EitherOrBoth::Both(older, newer) => merge_changes(older.1, newer.1, &mut merged.bytes),
                EitherOrBoth::Left(only) | EitherOrBoth::Right(only) => merged.bytes.extend_from_slice(only.1),
            }
            merged.finish_bucket(buckets.into_left().0);
        }
        merged.shrink_to_fit();
        merged
    }
}

/// Appends `run` to `runs`, which are oldest first, and merges them so that their number stays logarithmic.
pub fn push_run(runs: &mut Vec<Arc<Run>>, mut run: Arc<Run>) {
    while let Some(older) = runs.pop_if(|older| older.bytes.len() < MIN_SIZE_RATIO * run.bytes.len()) {
        run = Arc::new(older.merge_newer(&run));
    }
    runs.push(run);
}
