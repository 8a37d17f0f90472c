//! A persistent binary Merkle trie from 32-byte keys to 32-byte values.
//!
//! The root is defined on the bits of the keys, most significant first. A subtree hashes to zero if it has no entry,
//! to the leaf hash if it has one, and otherwise to the branch hash of its two halves.
//!
//! The memory layout does not affect the root. `node` packs three levels into a branch and small subtrees into sorted
//! buckets, `arena` holds them, `update` copies the changed paths, and `versions` frees the nodes that no handle reaches.
//! `journal/state-trie.md` has the alternatives and measurements.

mod arena;
mod hashing;
mod node;
mod proof;
mod update;
mod versions;

use std::sync::Arc;

use interlane_primitives::Hash;
use parking_lot::Mutex;

use self::arena::Arena;
use self::node::{BRANCH_BITS, NodeRef, Subtree};
pub use self::proof::{StateProof, verify_state_proof};
use self::versions::{VersionId, VersionTree};

/// One immutable version of a key-value map. A zero value means that the key is absent.
///
/// Cloning takes constant time. Any version can be read and updated from any thread. Dropping the last clone of a
/// version frees the nodes that only it uses, so both rollback and finalization are a drop.
///
/// Keys must be hashes: a caller that chooses keys freely controls the depth of the trie.
#[derive(Clone)]
pub struct StateTrie(Arc<Version>);

struct Version {
    storage: Arc<Storage>,
    id: VersionId,
    root: Subtree,
}

/// What all versions derived from one empty trie share.
#[derive(Default)]
struct Storage {
    arena: Arena,
    versions: Mutex<VersionTree>,
}

impl StateTrie {
    /// Builds a trie from `entries` in any order. The last entry of a key wins.
    pub fn from_entries(entries: Vec<(Hash, Hash)>) -> Self {
        Self::default().update(entries)
    }

    /// Returns the root, which is zero for an empty trie.
    pub fn root(&self) -> Hash {
        self.0.root.hash
    }

    /// Returns the value of `key`, or zero.
    pub fn get(&self, key: &Hash) -> Hash {
        let arena = &self.0.storage.arena;
        let (mut node, mut depth) = (self.0.root.node.extent, 0);
        while node.is_branch() {
            node = arena.find_child(node, key, depth);
            depth += BRANCH_BITS;
        }
        arena.iter_entries(node).find(|entry| entry.0 == *key).map_or(Hash::ZERO, |entry| entry.1)
    }

    /// Loads the paths of `keys` into the CPU's cache together, which is faster than a miss in each later read.
    pub fn prefetch(&self, keys: &[Hash]) {
        self.0.storage.arena.prefetch_paths(self.0.root.node.extent, 0, keys.iter(), 1);
    }

    /// Returns the version after `changes`, which may be in any order. The last change of a key wins.
    ///
    /// A large update is hashed in parallel on the current rayon pool.
    #[must_use]
    pub fn update(&self, mut changes: Vec<(Hash, Hash)>) -> Self {
        if changes.is_empty() {
            return self.clone();
        }
        update::normalize_changes(&mut changes);
        let storage = self.0.storage.clone();
        let id = storage.versions.lock().reserve_id();
        let (root, superseded) = update::apply_changes(&storage.arena, id, self.0.root.node, 0, &changes);
        storage.versions.lock().insert(id, Some(self.0.id), root.node, superseded);
        Self(Arc::new(Version { storage, id, root }))
    }

    /// Proves the value or the absence of `key`.
    pub fn prove(&self, key: &Hash) -> StateProof {
        proof::build_proof(&self.0.storage.arena, self.0.root.node.extent, key)
    }

    /// Calls `visit` with every key and value, in key order.
    pub fn for_each(&self, mut visit: impl FnMut(&Hash, &Hash)) {
        let arena = &self.0.storage.arena;
        let mut stack = vec![self.0.root.node];
        while let Some(NodeRef { extent, .. }) = stack.pop() {
            if extent.is_branch() {
                stack.extend(arena.read_children(extent).0.iter().rev());
            } else {
                arena.iter_entries(extent).for_each(|(key, value)| visit(&key, &value));
            }
        }
    }

    /// Returns the number of nodes held by this version and all related versions together.
    pub fn count_allocated_nodes(&self) -> usize {
        self.0.storage.arena.count_allocated()
    }
}

impl Default for StateTrie {
    fn default() -> Self {
        let mut versions = VersionTree::default();
        let id = versions.reserve_id();
        versions.insert(id, None, NodeRef::default(), Vec::new());
        let storage = Arc::new(Storage { arena: Arena::default(), versions: Mutex::new(versions) });
        Self(Arc::new(Version { storage, id, root: Subtree::default() }))
    }
}

impl std::fmt::Debug for StateTrie {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("StateTrie").field("root", &self.root()).finish_non_exhaustive()
    }
}

impl Drop for Version {
    fn drop(&mut self) {
        self.storage.versions.lock().release(self.id, &self.storage.arena);
    }
}
