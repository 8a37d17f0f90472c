//! Builds the first version of a stored trie from its buckets.

use std::sync::Arc;

use interlane_primitives::Hash;
use rayon::prelude::*;

use super::arena::Extent;
use super::hashing::hash_branch;
use super::node::{
    BRANCH_BITS, BRANCH_LINES, BRANCH_WIDTH, Children, Entry, FIRST_HASH_LINE, NodeRef, Subtree, get_child_index,
    group_by_child,
};
use super::node_cache::NodeCache;
use super::stored::StoredEntries;
use super::stubs::compute_branch_lines;
use super::update::{UpdateContext, apply_changes};
use super::versions::{FIRST_VERSION_ID, list_nodes_created_after};
use super::{StateTrie, Version};

/// Just below the start of eviction. Loaded nodes are stored, so updates can evict them at once.
const MAX_LOAD_UTILIZATION: f64 = 0.7;
/// An entry's own line, and about its share of the branches.
const LINES_PER_ENTRY: usize = 2;

/// Takes subtrees in key order, which together cover every key.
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
        self.cache.arena.compute_utilization(LINES_PER_ENTRY * entry_count) < MAX_LOAD_UTILIZATION
    }

    /// Adds a subtree that stays on disk. It has at least two entries, or a zero `hash` and none.
    pub fn push_stub(&mut self, depth: usize, hash: Hash) {
        let (node_depth, width) = round_up_depth(depth);
        let node = if hash.is_zero() { NodeRef::default() } else { NodeRef::new_stub(width) };
        (0..width).for_each(|_| self.push_subtree(node_depth, Subtree { node, hash }));
    }

    /// Adds `subtrees` in memory. Each is given by its sorted entries, none of which is zero, and its depth.
    pub fn push_entries(&mut self, subtrees: &[(&[Entry], usize)]) {
        let mut nodes = Vec::new();
        for &(entries, depth) in subtrees {
            match (round_up_depth(depth), entries.first()) {
                ((node_depth, width @ 2..), Some((key, _))) => {
                    let first_child = get_child_index(key, node_depth - BRANCH_BITS) / width * width;
                    let children = group_by_child(entries, node_depth - BRANCH_BITS);
                    nodes.extend(children[first_child..][..width].iter().map(|entries| (*entries, node_depth)));
                }
                ((node_depth, width), _) => nodes.extend(std::iter::repeat_n((entries, node_depth), width)),
            }
        }
        let context = UpdateContext { arena: &self.cache.arena, version: FIRST_VERSION_ID, stored: None };
        let build_subtree = |(entries, depth): (&[Entry], usize)| match entries {
            [] => (depth, Subtree::default()),
            _ => (depth, apply_changes(context, NodeRef::default(), depth, entries).0),
        };
        let subtrees: Vec<_> = nodes.into_par_iter().with_min_len(64).map(build_subtree).collect();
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
        let (arena, lines) = (&self.cache.arena, compute_branch_lines(&subtrees));
        let mut extent = Extent::new(0, BRANCH_LINES);
        if children.are_all_stubs() {
            extent = arena.fold_branch(&lines, |index| children.0[index].extent.get_width());
        } else {
            arena.allocate_extents(std::iter::once(&mut extent));
            arena.get_lines(extent).iter().zip(&lines).for_each(|(stored, line)| stored.store(line));
        }
        let [left, right] = lines[FIRST_HASH_LINE].map(Hash::new);
        Subtree { node: NodeRef { extent, created_in: FIRST_VERSION_ID }, hash: hash_branch(&left, &right) }
    }
}

/// Returns the depth and the number of the highest nodes within a subtree at `depth`.
fn round_up_depth(depth: usize) -> (usize, usize) {
    let node_depth = depth.next_multiple_of(BRANCH_BITS);
    (node_depth, 1 << (node_depth - depth))
}

impl Drop for TrieBuilder {
    fn drop(&mut self) {
        for subtree in self.levels.iter().flatten() {
            self.cache.arena.free_extents(list_nodes_created_after(&self.cache.arena, subtree.node, 0));
        }
    }
}
