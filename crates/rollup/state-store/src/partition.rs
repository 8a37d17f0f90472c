//! How keys divide into shards, and a shard into buckets. Both divisions depend only on the entries.

use std::io;

use interlane_merkle::{BRANCH_BITS, BRANCH_WIDTH, KeyPrefix, get_child_index};
use interlane_primitives::Hash;

use crate::encoding::Entry;

/// Marks a slot that holds the index of a node instead of a bucket.
const NODE_FLAG: u32 = 1 << 31;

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

/// Divides the `entries` of the shard at `prefix` into the largest nodes of the trie with at most `max_entries`, and
/// returns the entries and the depth of each.
pub fn split_into_buckets(prefix: KeyPrefix, entries: &[Entry], max_entries: usize) -> Vec<(&[Entry], usize)> {
    let (mut buckets, mut stack) = (Vec::new(), Vec::new());
    let (root_depth, root_count) = get_roots(prefix);
    match root_count {
        1 => stack.push((entries, root_depth)),
        _ => push_children(&mut stack, entries, root_depth - BRANCH_BITS, root_count),
    }
    while let Some((entries, depth)) = stack.pop() {
        if entries.len() <= max_entries {
            buckets.push((entries, depth));
        } else {
            push_children(&mut stack, entries, depth, BRANCH_WIDTH);
        }
    }
    buckets
}

/// Pushes the `child_count` children, last first, into which the branch at `depth` divides `entries`.
fn push_children<'a>(
    stack: &mut Vec<(&'a [Entry], usize)>,
    mut entries: &'a [Entry],
    depth: usize,
    child_count: usize,
) {
    for index in (0..child_count).rev() {
        let child;
        (entries, child) =
            entries.split_at(entries.partition_point(|(key, _)| get_child_index(key, depth) % child_count < index));
        stack.push((child, depth + BRANCH_BITS));
    }
}

/// Returns the depth and the number of the highest nodes of the trie that are within `prefix`.
fn get_roots(prefix: KeyPrefix) -> (usize, usize) {
    let depth = prefix.depth().next_multiple_of(BRANCH_BITS);
    (depth, 1 << (depth - prefix.depth()))
}

/// Finds the bucket of a key in one shard.
pub struct BucketIndex {
    root_depth: usize,
    root_count: usize,
    /// The first node has the roots.
    nodes: Vec<[u32; BRANCH_WIDTH]>,
}

impl BucketIndex {
    /// Indexes the result of [`split_into_buckets`], given the `depths` in it.
    pub fn new(prefix: KeyPrefix, depths: impl Iterator<Item = usize>) -> Self {
        let (root_depth, root_count) = get_roots(prefix);
        let mut nodes = vec![[0; BRANCH_WIDTH]];
        // For each level, the node and its next slot.
        let mut path = vec![(0, 0)];
        for (bucket_index, depth) in (0..).zip(depths) {
            while path.last().is_some_and(|(_, slot)| *slot == BRANCH_WIDTH) {
                path.pop();
            }
            loop {
                let is_bucket = root_depth + BRANCH_BITS * (path.len() - 1) >= depth;
                let (node, slot) = path.last_mut().expect("the buckets are within the shard");
                nodes[*node][*slot] = if is_bucket { bucket_index } else { NODE_FLAG | nodes.len() as u32 };
                *slot += 1;
                if is_bucket {
                    break;
                }
                path.push((nodes.len(), 0));
                nodes.push([0; BRANCH_WIDTH]);
            }
        }
        nodes.shrink_to_fit();
        Self { root_depth, root_count, nodes }
    }

    /// Returns the index and the depth of the bucket of `key`, which is in the shard.
    pub fn find_bucket(&self, key: &Hash) -> (u32, usize) {
        let mut depth = self.root_depth;
        let mut slot = self.nodes[0][get_child_index(key, depth.saturating_sub(BRANCH_BITS)) & (self.root_count - 1)];
        while slot & NODE_FLAG != 0 {
            slot = self.nodes[(slot & !NODE_FLAG) as usize][get_child_index(key, depth)];
            depth += BRANCH_BITS;
        }
        (slot, depth)
    }

    pub fn count_memory_bytes(&self) -> usize {
        size_of_val(&self.nodes[..])
    }
}
