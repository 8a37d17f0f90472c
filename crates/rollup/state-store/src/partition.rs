//! How keys divide into shards, and a shard into buckets. Both divisions depend only on the entries.

use std::io;

use interlane_merkle::{KeyPrefix, compare_state_keys, split_entries};
use interlane_primitives::Hash;

use crate::encoding::Entry;

/// The end of a shard then fits 32 bits too.
const POSITION_BITS: usize = 31;
/// Buckets around an interpolated index that are searched first.
const SEARCH_RADIUS: usize = 16;

/// Divides the ascending `entries`, which have `prefix`, into the largest subtrees with at most `max_entries`. The
/// subtrees cover the prefix, so some may be empty.
pub fn split_into_shards(
    prefix: KeyPrefix,
    mut entries: impl Iterator<Item = io::Result<Entry>>,
    max_entries: usize,
) -> impl Iterator<Item = io::Result<(KeyPrefix, Vec<Entry>)>> {
    let (mut next_prefix, mut buffer) = (Some(prefix), Vec::<Entry>::new());
    std::iter::from_fn(move || {
        let mut shard_prefix = next_prefix.take()?;
        for entry in entries.by_ref().take(max_entries + 1 - buffer.len()) {
            match entry {
                Ok(entry) => buffer.push(entry),
                Err(error) => return Some(Err(error)),
            }
        }
        while buffer.get(max_entries).is_some_and(|(key, _)| shard_prefix.contains(key)) {
            shard_prefix = KeyPrefix::new(shard_prefix.first_key(), shard_prefix.depth() + 1);
        }
        next_prefix = shard_prefix.find_successor().filter(|successor| prefix.contains(successor.first_key()));
        let remainder = buffer.split_off(shard_prefix.select_entries(&buffer).len());
        Some(Ok((shard_prefix, std::mem::replace(&mut buffer, remainder))))
    })
}

/// Divides the sorted `entries` of a subtree at `depth` into the largest subtrees with at most `max_entries`, and returns
/// the entries and the depth of each.
pub fn split_into_buckets(entries: &[Entry], depth: usize, max_entries: usize) -> Vec<(&[Entry], usize)> {
    let (mut buckets, mut stack) = (Vec::new(), vec![(entries, depth)]);
    while let Some((entries, depth)) = stack.pop() {
        if entries.len() <= max_entries {
            buckets.push((entries, depth));
        } else {
            let (left, right) = split_entries(entries, depth);
            stack.extend([(right, depth + 1), (left, depth + 1)]);
        }
    }
    buckets
}

/// Finds the bucket of a key in one shard.
pub enum BucketIndex {
    /// The [`POSITION_BITS`] bits after the shard's prefix of each bucket's first key, and then the end of the last.
    Positions { shard_depth: usize, positions: Vec<u32> },
    /// Some keys share more bits than that.
    Prefixes(Vec<KeyPrefix>),
}

impl BucketIndex {
    /// Indexes the result of [`split_into_buckets`] for the shard at `prefix`, given the `depths` in it.
    pub fn new(prefix: KeyPrefix, depths: impl ExactSizeIterator<Item = usize> + Clone) -> Self {
        let shard_depth = prefix.depth();
        if depths.clone().all(|depth| depth - shard_depth <= POSITION_BITS) {
            let mut positions = Vec::with_capacity(depths.len() + 1);
            positions.push(0);
            depths.for_each(|depth| {
                positions.push(positions[positions.len() - 1] + (1 << (POSITION_BITS + shard_depth - depth)))
            });
            return Self::Positions { shard_depth, positions };
        }
        let mut first_key = *prefix.first_key();
        let take_prefix = |depth| {
            let prefix = KeyPrefix::new(&first_key, depth);
            first_key = prefix.find_successor().map_or(first_key, |successor| *successor.first_key());
            prefix
        };
        Self::Prefixes(depths.map(take_prefix).collect())
    }

    /// Returns the index and the depth of the bucket of `key`, which is in the shard.
    pub fn find_bucket(&self, key: &Hash) -> (u32, usize) {
        match self {
            Self::Positions { shard_depth, positions } => {
                let mut bytes = [0; 8];
                bytes.iter_mut().zip(&key[shard_depth / 8..]).for_each(|(byte, source)| *byte = *source);
                let position = (u64::from_be_bytes(bytes) << (shard_depth % 8) >> (64 - POSITION_BITS)) as u32;
                let index = find_last_position_up_to(positions, position);
                (index as u32, shard_depth + POSITION_BITS - (positions[index + 1] - positions[index]).ilog2() as usize)
            }
            Self::Prefixes(prefixes) => {
                let index = prefixes.partition_point(|prefix| compare_state_keys(prefix.first_key(), key).is_le()) - 1;
                (index as u32, prefixes[index].depth())
            }
        }
    }

    pub fn count_memory_bytes(&self) -> usize {
        match self {
            Self::Positions { positions, .. } => size_of_val(&positions[..]),
            Self::Prefixes(prefixes) => size_of_val(&prefixes[..]),
        }
    }
}

/// Keys are hashes, so an interpolation nearly always comes close, which saves most cache misses of a binary search.
fn find_last_position_up_to(positions: &[u32], position: u32) -> usize {
    let estimate = ((u64::from(position) * (positions.len() as u64 - 1)) >> POSITION_BITS) as usize;
    let mut range = estimate.saturating_sub(SEARCH_RADIUS)..(estimate + SEARCH_RADIUS).min(positions.len() - 1);
    if !(positions[range.start]..positions[range.end]).contains(&position) {
        range = 0..positions.len();
    }
    range.start + positions[range].partition_point(|other| *other <= position) - 1
}
