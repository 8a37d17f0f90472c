//! Builds the first version of a stored trie from its buckets.

use std::sync::Arc;

use interlane_primitives::Hash;
use rayon::prelude::*;

use super::arena::{Extent, Line};
use super::hashing::hash_branch;
use super::node::{
    BRANCH_BITS, BRANCH_LINES, BRANCH_WIDTH, Children, Entry, FIRST_HASH_LINE, NodeRef, Subtree, get_hash_index,
};
use super::node_cache::{MAX_EXPANSION_UTILIZATION, NodeCache};
use super::stored::StoredEntries;
use super::update::{UpdateContext, apply_changes};
use super::versions::{FIRST_VERSION_ID, list_nodes_created_after};
use super::{StateTrie, Version};

/// An entry's own line, and about its share of the branches.
const LINES_PER_ENTRY: usize = 2;

/// Takes subtrees in key order. They cover every key, and their depths are multiples of [`BRANCH_BITS`].
pub struct TrieBuilder {
    cache: Arc<NodeCache>,
    /// By depth in branches, the children of the unfinished branch above. The first level receives the root.
    levels: Vec<Vec<Subtree>>,
}

impl TrieBuilder {
    pub fn new(cache: Arc<NodeCache>) -> Self {
        Self { cache, levels: Vec::new() }
    }

    /// Returns whether the cache has room for `entry_count` entries that could stay on disk.
    pub fn has_capacity_for(&self, entry_count: usize) -> bool {
        self.cache.arena.compute_utilization(LINES_PER_ENTRY * entry_count) < MAX_EXPANSION_UTILIZATION
    }

    /// Adds a subtree that stays on disk. It has at least two entries, or a zero `hash` and none.
    pub fn push_stub(&mut self, depth: usize, hash: Hash) {
        self.push_subtree(
            depth,
            Subtree { node: if hash.is_zero() { NodeRef::default() } else { NodeRef::STUB }, hash },
        );
    }

    /// Adds `subtrees` in memory. Each is given by its sorted entries, none of which is zero, and its depth.
    pub fn push_entries(&mut self, subtrees: &[(&[Entry], usize)]) {
        let arena = &self.cache.arena;
        let context = UpdateContext { arena, version: FIRST_VERSION_ID, stored: None };
        let build_subtree = |&(entries, depth): &(&[Entry], usize)| match entries {
            [] => (depth, Subtree::default()),
            _ => (depth, apply_changes(context, NodeRef::default(), depth, entries).0),
        };
        let subtrees: Vec<_> = subtrees.par_iter().with_min_len(64).map(build_subtree).collect();
        subtrees.into_iter().for_each(|(depth, subtree)| self.push_subtree(depth, subtree));
    }

    /// Returns the trie whose entries are `stored`.
    ///
    /// # Panics
    ///
    /// If the subtrees do not cover every key exactly once.
    pub fn build(mut self, stored: Arc<dyn StoredEntries>) -> StateTrie {
        let root = self.levels.first_mut().and_then(Vec::pop).expect("the subtrees cover every key");
        assert!(self.levels.iter().all(Vec::is_empty), "the subtrees cover a key twice");
        StateTrie(Arc::new(Version::new_first(self.cache.clone(), root, Some(stored))))
    }

    fn push_subtree(&mut self, depth: usize, subtree: Subtree) {
        let level = depth / BRANCH_BITS;
        self.levels.resize_with(self.levels.len().max(level + 1), Vec::new);
        self.levels[level].push(subtree);
        if let Ok(children) = <[Subtree; BRANCH_WIDTH]>::try_from(&self.levels[level][..]) {
            self.levels[level].clear();
            self.push_subtree(depth - BRANCH_BITS, self.build_branch(children));
        }
    }

    fn build_branch(&self, subtrees: [Subtree; BRANCH_WIDTH]) -> Subtree {
        let children = Children(subtrees.map(|subtree| subtree.node));
        if !children.has_multiple_entries(0, BRANCH_WIDTH) {
            return children.find_occupied_child(0, BRANCH_WIDTH).map_or(Subtree::default(), |index| subtrees[index]);
        }
        let (mut lines, mut hashes) = ([Line::default(); BRANCH_LINES], subtrees.map(|subtree| subtree.hash));
        lines[..FIRST_HASH_LINE].copy_from_slice(&children.to_lines());
        for width in (0..BRANCH_BITS).map(|level| 1 << level) {
            for index in (0..BRANCH_WIDTH).step_by(2 * width) {
                let (left, right) = (hashes[index], hashes[index + width]);
                lines[get_hash_index(index, width) / 2] = [left.0, right.0];
                // Without several entries, at least one half is zero, and the other is the hash of both.
                let is_branch = children.has_multiple_entries(index, 2 * width);
                hashes[index] = if is_branch { hash_branch(&left, &right) } else { left | right };
            }
        }
        let mut extent = Extent::new(0, BRANCH_LINES);
        self.cache.arena.allocate_extents(std::iter::once(&mut extent));
        self.cache.arena.get_lines(extent).iter().zip(&lines).for_each(|(stored, line)| stored.store(line));
        Subtree { node: NodeRef { extent, created_in: FIRST_VERSION_ID }, hash: hashes[0] }
    }
}

impl Drop for TrieBuilder {
    fn drop(&mut self) {
        for subtree in self.levels.iter().flatten() {
            self.cache.arena.free_extents(list_nodes_created_after(&self.cache.arena, subtree.node, 0));
        }
    }
}
