//! How keys divide into shards, and a shard into buckets. Both divisions depend only on the entries.

use interlane_merkle::{KeyPrefix, compare_state_keys, split_entries};
use interlane_primitives::Hash;

use crate::encoding::Entry;

/// The end of a shard then fits 32 bits too.
const POSITION_BITS: usize = 31;
/// Buckets around an interpolated index that are searched first.
const SEARCH_RADIUS: usize = 16;

/// Divides ascending entries into the largest subtrees with at most `max_entries`. The subtrees cover every key, so some
/// may be empty.
pub struct ShardSplitter {
    max_entries: usize,
    next_prefix: Option<KeyPrefix>,
    buffer: Vec<Entry>,
}

impl ShardSplitter {
    pub fn new(max_entries: usize) -> Self {
        Self { max_entries, next_prefix: Some(KeyPrefix::ROOT), buffer: Vec::new() }
    }

    #[inline]
    pub fn push_entry(&mut self, entry: Entry) {
        self.buffer.push(entry);
    }

    /// Returns whether no later entry can change the result of [`Self::take_shard`].
    pub fn has_whole_shard(&self) -> bool {
        self.buffer.len() > self.max_entries
    }

    /// Returns the next subtree, if the entries end here.
    pub fn take_shard(&mut self) -> Option<(KeyPrefix, Vec<Entry>)> {
        let mut prefix = self.next_prefix.take()?;
        while self.buffer.get(self.max_entries).is_some_and(|(key, _)| prefix.contains(key)) {
            prefix = prefix.split()[0];
        }
        self.next_prefix = prefix.find_successor();
        let remainder = self.buffer.split_off(prefix.select_entries(&self.buffer).len());
        Some((prefix, std::mem::replace(&mut self.buffer, remainder)))
    }
}

/// Divides the sorted `entries`, which have `prefix`, as a [`ShardSplitter`] does.
pub fn split_into_shards(prefix: KeyPrefix, entries: &[Entry], max_entries: usize) -> Vec<(KeyPrefix, &[Entry])> {
    let mut first_key = *prefix.first_key();
    let add_prefix = |(entries, depth)| {
        let prefix = KeyPrefix::new(&first_key, depth);
        first_key = prefix.find_successor().map_or(first_key, |successor| *successor.first_key());
        (prefix, entries)
    };
    split_into_buckets(entries, prefix.depth(), max_entries).into_iter().map(add_prefix).collect()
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
