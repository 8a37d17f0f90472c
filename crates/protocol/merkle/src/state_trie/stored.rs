//! What a store on disk provides to a trie, and what it asks of one.
//!
//! A stub says that a subtree is the same as in the nearest stored ancestor of its version, and names no file. So the
//! store can replace its files without touching a trie.

use std::any::Any;
use std::io;
use std::sync::Arc;

use interlane_primitives::Hash;

use super::lineage::UnstoredChanges;
use super::node::{BRANCH_BITS, BRANCH_LINES, BRANCH_WIDTH, Entry, get_child_index, get_hash_index};
use super::prefix::KeyPrefix;
use super::proof::hash_entries;
use super::{StateTrie, Version};

/// Prefixes whose paths are loaded into the CPU's cache together.
const PREFETCHED_PATH_COUNT: usize = 64;

/// The entries of one version, which never change. They are divided into buckets, each of which is a subtree.
pub trait StoredEntries: Any + Send + Sync {
    /// Returns the value of `key`, or zero.
    fn read_value(&self, key: &Hash) -> io::Result<Hash>;
    /// Like [`Self::read_value`], or `None` if that would read the disk.
    fn get_cached_value(&self, key: &Hash) -> Option<Hash>;
    /// Appends the entries with `prefix` to `entries`, in key order.
    fn read_entries(&self, prefix: KeyPrefix, entries: &mut Vec<Entry>) -> io::Result<()>;
    /// Reads the buckets of `keys` concurrently, so that the other methods find them in memory.
    fn prefetch_keys(&self, keys: &[Hash]);
    /// Returns the depth of the bucket of `key`. Subtrees above it stay in memory.
    fn get_bucket_depth(&self, key: &Hash) -> usize;
    /// Runs before a method of [`StateTrie`] that returns no error panics with `error`.
    fn report_read_failure(&self, error: &io::Error);
}

/// What the parent of a subtree needs for its own hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubtreeRoot {
    /// Zero if the subtree is empty.
    pub hash: Hash,
    /// Whether the subtree has exactly one entry.
    pub is_leaf: bool,
}

impl StateTrie {
    /// Returns the nearest stored version among this one and its ancestors, and the changes since. Returns `None` for a
    /// trie that is only in memory.
    pub fn list_unstored_changes(&self) -> Option<UnstoredChanges> {
        Some(self.0.lineage.as_ref()?.list_changes())
    }

    /// Declares that `stored` has the entries of this version. Its descendants read their stubs from there, and may
    /// evict every node that they share with it.
    ///
    /// # Panics
    ///
    /// If the trie is only in memory.
    pub fn mark_stored(&self, stored: Arc<dyn StoredEntries>) {
        self.0.lineage.as_ref().expect("the trie comes from a TrieBuilder").mark_stored(stored);
        self.0.family.cache.clock.allow_revolution();
    }

    /// Returns the root of the subtree at each of `prefixes`.
    pub fn read_subtree_roots(&self, prefixes: &[KeyPrefix]) -> io::Result<Vec<SubtreeRoot>> {
        let mut roots = Vec::with_capacity(prefixes.len());
        for prefixes in prefixes.chunks(PREFETCHED_PATH_COUNT) {
            let keys = prefixes.iter().map(KeyPrefix::first_key);
            self.0.get_arena().prefetch_paths(self.0.root.node.extent, 0, keys, BRANCH_LINES);
            for prefix in prefixes {
                roots.push(self.0.read_subtree_root(*prefix)?);
            }
        }
        Ok(roots)
    }
}

impl Version {
    fn read_subtree_root(&self, prefix: KeyPrefix) -> io::Result<SubtreeRoot> {
        let (arena, key) = (self.get_arena(), prefix.first_key());
        let (mut node, mut depth) = (self.root.node.extent, 0);
        if prefix.depth() == 0 {
            return Ok(SubtreeRoot { hash: self.root.hash, is_leaf: node.is_leaf() });
        }
        while node.is_branch() {
            let child = arena.find_child(node, key, depth);
            let width = BRANCH_WIDTH >> (prefix.depth() - depth).min(BRANCH_BITS + 1);
            if width >= child.get_width() {
                let first_child = get_child_index(key, depth);
                let hash = arena.read_hash(node, get_hash_index(first_child, width));
                let is_leaf = !hash.is_zero() && !arena.read_children(node).has_multiple_entries(first_child, width);
                return Ok(SubtreeRoot { hash, is_leaf });
            }
            (node, depth) = (child, depth + BRANCH_BITS);
        }
        let entries = self.read_entries(node, prefix)?;
        let entries = prefix.select_entries(&entries);
        Ok(SubtreeRoot { hash: hash_entries(entries, prefix.depth()), is_leaf: entries.len() == 1 })
    }
}
