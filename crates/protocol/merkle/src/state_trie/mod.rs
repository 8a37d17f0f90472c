//! A persistent binary Merkle trie from 32-byte keys to 32-byte values.
//!
//! The root is defined on the bits of the keys, most significant first. A subtree hashes to zero if it has no entry,
//! to the leaf hash if it has one, and otherwise to the branch hash of its two halves.
//!
//! The memory layout does not affect the root. `node` packs three levels into a branch and small subtrees into sorted
//! buckets, `arena` holds them, `update` copies the changed paths, and `versions` frees the nodes that no handle reaches.
//! Above a [`MemoryBudget`], `eviction` replaces subtrees by pages in a scratch file. `journal/decisions/state-trie.md` and
//! `journal/decisions/state-on-disk.md` have the alternatives and measurements.

mod arena;
mod blob_cache;
mod blob_store;
mod budget;
mod eviction;
mod free_space;
mod hashing;
mod node;
mod page;
mod page_store;
mod proof;
mod region;
mod update;
mod versions;

use std::sync::Arc;

use interlane_primitives::Hash;
use parking_lot::Mutex;

use self::arena::{Arena, Extent};
pub use self::blob_store::{Blob, BlobStore, MAX_BLOB_BYTES};
pub use self::budget::MemoryBudget;
use self::eviction::{Cursor, Evictor};
use self::node::{BRANCH_BITS, NodeRef, Subtree};
pub use self::page_store::{PageStatistics, PageStore, ScratchFile};
pub use self::proof::{StateProof, verify_state_proof};
use self::update::UpdateKind;
pub use self::update::compare_state_keys;
use self::versions::{VersionId, VersionTree};

/// Entries that a load sorts and applies at a time.
const LOAD_BATCH_ENTRIES: usize = 1 << 18;
/// Lines that an update evicts for each line by which it grows the trie, when the arena has no reserve. The rate falls to
/// zero as the reserve fills. Replaced lines do not count: they are freed with the old versions, as evicted ones are.
const MAX_EVICTION_RATIO: f64 = 4.0;
/// The growth counts as at least one in this many allocated lines, because fragmentation uses up the reserve too.
const ALLOCATED_LINES_PER_MIN_GROWTH: usize = 16;

/// One immutable version of a key-value map. A zero value means that the key is absent.
///
/// Cloning takes constant time. Any version can be read and updated from any thread. Dropping the last clone of a
/// version frees the nodes that only it uses, so both rollback and finalization are a drop.
///
/// Keys must be hashes: a caller that chooses keys freely controls the depth of the trie.
///
/// # Panics
///
/// Above its [`MemoryBudget`], every method that reads entries can block on the scratch file. It panics if the file is
/// unreadable or corrupt.
#[derive(Clone)]
pub struct StateTrie(Arc<Version>);

struct Version {
    storage: Arc<Storage>,
    id: VersionId,
    root: Subtree,
}

/// What all versions derived from one empty trie share.
struct Storage {
    arena: Arena,
    versions: Mutex<VersionTree>,
    sweep_cursor: Mutex<Cursor>,
}

impl StateTrie {
    /// Returns an empty trie. Without a `budget`, all its versions stay in memory.
    pub fn new(budget: Option<Arc<MemoryBudget>>) -> Self {
        let mut versions = VersionTree::default();
        let id = versions.reserve_id();
        versions.insert(id, None, NodeRef::default(), Vec::new());
        let storage =
            Storage { arena: Arena::new(budget), versions: Mutex::new(versions), sweep_cursor: Mutex::default() };
        Self(Arc::new(Version { storage: Arc::new(storage), id, root: Subtree::default() }))
    }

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
        if node.is_page() {
            return arena.read_page(node).get_value(key);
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
    pub fn update(&self, changes: Vec<(Hash, Hash)>) -> Self {
        if changes.is_empty() { self.clone() } else { self.create_version(changes, UpdateKind::Block) }
    }

    /// Like [`Self::update`], for a whole state. It is fastest if `entries` are sorted.
    ///
    /// It buffers a bounded number of entries and, unless `self` has a clone, reuses the memory of the replaced nodes.
    #[must_use]
    pub fn load_entries(mut self, entries: impl IntoIterator<Item = (Hash, Hash)>) -> Self {
        let mut entries = entries.into_iter().fuse().peekable();
        while entries.peek().is_some() {
            self = self.create_version(entries.by_ref().take(LOAD_BATCH_ENTRIES).collect(), UpdateKind::Load);
            self.0.storage.arena.merge_free_extents(usize::MAX);
        }
        self
    }

    fn create_version(&self, mut changes: Vec<(Hash, Hash)>, kind: UpdateKind) -> Self {
        update::normalize_changes(&mut changes);
        let storage = self.0.storage.clone();
        let Storage { arena, versions, sweep_cursor } = &*storage;
        let id = versions.lock().reserve_id();
        let initial_line_count = arena.get_cumulative_line_count();
        let (mut root, mut superseded) = update::apply_changes(arena, id, kind, self.0.root.node, 0, &changes);
        let deficit = arena.compute_reserve_deficit(MemoryBudget::is_exhausted_for_updates);
        if kind == UpdateKind::Block && deficit > 0.0 {
            let allocated_line_count = arena.get_cumulative_line_count() - initial_line_count;
            let replaced = superseded.iter().map(|node| node.extent).filter(|extent| !extent.is_page());
            let growth = allocated_line_count.saturating_sub(replaced.map(Extent::line_count).sum());
            let growth = growth.max(allocated_line_count.div_ceil(ALLOCATED_LINES_PER_MIN_GROWTH));
            let line_count = (MAX_EVICTION_RATIO * deficit * growth as f64).ceil() as usize;
            arena.merge_free_extents(line_count);
            root.node =
                Evictor::new(arena, id, &mut superseded).sweep_trie(root.node, &mut sweep_cursor.lock(), line_count);
        }
        versions.lock().insert(id, Some(self.0.id), root.node, superseded);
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
                arena.read_entries(extent).iter().for_each(|(key, value)| visit(key, value));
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
        Self::new(None)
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
