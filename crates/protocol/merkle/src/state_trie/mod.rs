//! A persistent binary Merkle trie from 32-byte keys to 32-byte values.
//!
//! The root is defined on the bits of the keys, most significant first. A subtree hashes to zero if it has no entry,
//! to the leaf hash if it has one, and otherwise to the branch hash of its two halves.
//!
//! The memory layout does not affect the root. `node` packs three levels into a branch and small subtrees into sorted
//! buckets, `arena` holds them, `update` copies the changed paths, and `versions` frees the nodes that no handle reaches.
//!
//! A trie is either only in memory, or a cache of a store on disk, whose interface is in `stored`. Then `builder` makes
//! its first version, `lineage` tracks what the store lacks, and `eviction` replaces stored subtrees by stubs.
//! `journal/decisions/state-trie.md` and `journal/decisions/state-shards.md` have the alternatives and measurements.

mod arena;
mod builder;
mod entries;
mod eviction;
mod free_space;
mod hashing;
mod lineage;
mod node;
mod node_cache;
mod prefix;
mod proof;
mod region;
mod stored;
mod stubs;
mod update;
mod versions;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use interlane_primitives::Hash;
use parking_lot::Mutex;

use self::arena::{Arena, Extent};
pub use self::builder::TrieBuilder;
pub use self::entries::StateEntries;
use self::eviction::Evictor;
pub use self::hashing::{hash_branch as hash_state_branch, hash_subtrees};
use self::lineage::Lineage;
pub use self::lineage::{Fork, UnstoredChanges};
pub use self::node::split_entries;
use self::node::{Entry, NodeRef, Subtree, list_stub_keys};
pub use self::node_cache::NodeCache;
pub use self::prefix::KeyPrefix;
pub use self::proof::{StateProof, verify_state_proof};
pub use self::stored::{StoredEntries, SubtreeRoot};
use self::update::{UpdateContext, UpdateEffects};
pub use self::update::{compare_state_keys, normalize_changes};
use self::versions::{FIRST_VERSION_ID, VersionId, VersionTree};

/// Entries that a load sorts and applies at a time.
const LOAD_BATCH_ENTRIES: usize = 1 << 18;

/// One immutable version of a key-value map. A zero value means that the key is absent.
///
/// Cloning takes constant time. Any version can be read and updated from any thread. Dropping the last clone of a
/// version frees the nodes that only it uses, so both rollback and finalization are a drop.
///
/// Keys must be hashes: a caller that chooses keys freely controls the depth of the trie.
///
/// # Panics
///
/// In a trie from a [`TrieBuilder`], every method that reads entries can block on the disk. One that returns no error
/// panics if the read fails, after [`StoredEntries::report_read_failure`].
#[derive(Clone)]
pub struct StateTrie(Arc<Version>);

struct Version {
    family: Arc<Family>,
    id: VersionId,
    root: Subtree,
    /// `None` if the trie is only in memory.
    lineage: Option<Lineage>,
    /// The position of the cache's clock up to which this version and its ancestors have evicted.
    eviction_hand: AtomicU64,
}

/// What all versions derived from one first version share.
struct Family {
    cache: Arc<NodeCache>,
    versions: Mutex<VersionTree>,
}

impl StateTrie {
    /// Builds a trie in memory from `entries` in any order. The last entry of a key wins.
    pub fn from_entries(entries: Vec<(Hash, Hash)>) -> Self {
        Self::default().update(entries)
    }

    /// Returns the root, which is zero for an empty trie.
    pub fn root(&self) -> Hash {
        self.0.root.hash
    }

    /// Returns the value of `key`, or zero.
    pub fn get(&self, key: &Hash) -> Hash {
        self.get_in_arena(key).unwrap_or_else(|| self.expect_read(self.0.get_stored().read_value(key)))
    }

    /// Like [`Self::get`], with an error instead of a panic.
    pub fn try_get(&self, key: &Hash) -> io::Result<Hash> {
        self.get_in_arena(key).map_or_else(|| self.0.get_stored().read_value(key), Ok)
    }

    /// Like [`Self::get`], or `None` if that would read the disk.
    pub fn get_cached(&self, key: &Hash) -> Option<Hash> {
        self.get_in_arena(key).or_else(|| self.0.get_stored().get_cached_value(key))
    }

    #[inline]
    fn get_in_arena(&self, key: &Hash) -> Option<Hash> {
        let arena = self.0.get_arena();
        arena.find_value(arena.find_leaf_node(self.0.root.node.extent, 0, key), key)
    }

    /// Returns the value of each of `keys`, faster than separate reads because their cache misses and disk reads overlap.
    /// A read that fails gives `None`.
    pub fn read_values(&self, keys: &[Hash]) -> Vec<Option<Hash>> {
        let arena = self.0.get_arena();
        let nodes = arena.prefetch_paths(self.0.root.node.extent, 0, keys.iter(), 1);
        let mut values = Vec::from_iter(nodes.iter().zip(keys).map(|(&node, key)| arena.find_value(node, key)));
        let missing_keys = list_stub_keys(&nodes, keys.iter());
        if !missing_keys.is_empty() {
            let stored = self.0.get_stored();
            stored.prefetch_keys(&missing_keys);
            let missing_values = values.iter_mut().filter(|value| value.is_none());
            missing_values.zip(&missing_keys).for_each(|(value, key)| *value = stored.get_cached_value(key));
        }
        values
    }

    /// Loads the paths of `keys` into the CPU's cache, and their buckets from the disk into memory, all together. That
    /// is faster than a miss in each later read or update. A read that fails is left to those.
    pub fn prefetch(&self, keys: &[Hash]) {
        self.read_values(keys);
    }

    /// Returns the version after `changes`, which may be in any order. The last change of a key wins.
    ///
    /// A large update is hashed in parallel on the current rayon pool.
    #[must_use]
    pub fn update(&self, changes: Vec<(Hash, Hash)>) -> Self {
        self.expect_read(self.try_update(changes))
    }

    /// Like [`Self::update`], with an error instead of a panic.
    pub fn try_update(&self, mut changes: Vec<(Hash, Hash)>) -> io::Result<Self> {
        if changes.is_empty() {
            return Ok(self.clone());
        }
        update::normalize_changes(&mut changes);
        let (parent, NodeCache { arena, clock }) = (&*self.0, &*self.0.family.cache);
        let id = parent.family.versions.lock().reserve_id();
        let ancestor = parent.lineage.as_ref().map(Lineage::find_stored_ancestor);
        let stored = ancestor.as_ref().map(|ancestor| &*ancestor.entries);
        let context = UpdateContext { arena, version: id, stored };
        let (mut root, mut effects) = update::apply_changes(context, parent.root.node, 0, &changes);
        let mut hand = parent.eviction_hand.load(Relaxed);
        if let Some(ancestor) = &ancestor {
            let evictor = Evictor { arena, clock, version: id, ancestor, effects: &mut effects };
            (root.node, hand) = evictor.evict_after_update(root.node, hand);
        }
        // After an error, dropping the version frees its nodes.
        let trie = self.create_child(id, root, effects.superseded, changes, hand);
        effects.error.map_or(Ok(trie), Err)
    }

    /// Returns a version with the same entries and fewer nodes, if the cache needs memory that this one can give up.
    ///
    /// Updates evict by themselves, so it is for a trie that has none: call it now and then, and replace `self` by the
    /// result. It takes constant time while the cache has room, and otherwise up to about 100 ms.
    pub fn evict_nodes(&self) -> Option<Self> {
        let (parent, NodeCache { arena, clock }) = (&*self.0, &*self.0.family.cache);
        let ancestor = &parent.lineage.as_ref()?.find_stored_ancestor();
        let (id, mut effects) = (parent.family.versions.lock().reserve_id(), UpdateEffects::default());
        let evictor = Evictor { arena, clock, version: id, ancestor, effects: &mut effects };
        let (node, hand) = evictor.evict_while_idle(parent.root.node, parent.eviction_hand.load(Relaxed));
        if effects.superseded.is_empty() {
            parent.eviction_hand.store(hand, Relaxed);
            return None;
        }
        Some(self.create_child(id, Subtree { node, ..parent.root }, effects.superseded, Vec::new(), hand))
    }

    fn create_child(
        &self,
        id: VersionId,
        root: Subtree,
        superseded: Vec<NodeRef>,
        changes: Vec<Entry>,
        hand: u64,
    ) -> Self {
        let family = self.0.family.clone();
        family.versions.lock().insert(id, Some(self.0.id), root.node, superseded);
        let lineage = self.0.lineage.as_ref().map(|lineage| lineage.create_child(id, changes));
        Self(Arc::new(Version { family, id, root, lineage, eviction_hand: hand.into() }))
    }

    /// Like [`Self::update`], for a whole state in memory. It is fastest if `entries` are sorted.
    ///
    /// It buffers a bounded number of entries and, unless `self` has a clone, reuses the memory of the replaced nodes.
    #[must_use]
    pub fn load_entries(mut self, entries: impl IntoIterator<Item = (Hash, Hash)>) -> Self {
        let mut entries = entries.into_iter().fuse().peekable();
        while entries.peek().is_some() {
            self = self.update(entries.by_ref().take(LOAD_BATCH_ENTRIES).collect());
            self.0.get_arena().merge_free_extents();
        }
        self
    }

    /// Proves the value or the absence of `key`.
    pub fn prove(&self, key: &Hash) -> StateProof {
        self.expect_read(self.try_prove(key))
    }

    /// Like [`Self::prove`], with an error instead of a panic.
    pub fn try_prove(&self, key: &Hash) -> io::Result<StateProof> {
        proof::build_proof(&self.0, key)
    }

    /// Iterates over the keys from `start` and their values, in key order. The iterator holds this version.
    pub fn iter_from(&self, start: Hash) -> StateEntries {
        StateEntries::new(self.clone(), start)
    }

    /// Calls `visit` with every key and value, in key order.
    pub fn for_each(&self, mut visit: impl FnMut(&Hash, &Hash)) {
        self.iter_from(Hash::ZERO).map(|entry| self.expect_read(entry)).for_each(|(key, value)| visit(&key, &value));
    }

    /// Returns the number of nodes held by this version and all others in the same memory.
    pub fn count_allocated_nodes(&self) -> usize {
        self.0.get_arena().count_allocated()
    }

    fn expect_read<T>(&self, result: io::Result<T>) -> T {
        result.unwrap_or_else(|error| {
            self.0.get_stored().report_read_failure(&error);
            panic!("cannot read the stored state: {error}")
        })
    }
}

/// An empty trie whose versions all stay in memory.
impl Default for StateTrie {
    fn default() -> Self {
        Self(Arc::new(Version::new_first(NodeCache::new(usize::MAX), Subtree::default(), None)))
    }
}

impl std::fmt::Debug for StateTrie {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("StateTrie").field("root", &self.root()).finish_non_exhaustive()
    }
}

impl Version {
    fn new_first(cache: Arc<NodeCache>, root: Subtree, stored: Option<Arc<dyn StoredEntries>>) -> Self {
        let (versions, eviction_hand) =
            (Mutex::new(VersionTree::new(root.node, stored.is_some())), cache.clock.get_hand().into());
        cache.clock.allow_revolution();
        let lineage = stored.map(|stored| Lineage::new(FIRST_VERSION_ID, stored));
        Self { family: Arc::new(Family { cache, versions }), id: FIRST_VERSION_ID, root, lineage, eviction_hand }
    }

    #[inline]
    fn get_arena(&self) -> &Arena {
        &self.family.cache.arena
    }

    #[cold]
    fn get_stored(&self) -> Arc<dyn StoredEntries> {
        self.lineage.as_ref().expect("only a stored trie has stubs").find_stored_ancestor().entries
    }

    fn prefetch_stubs(&self, keys: &[Hash]) {
        if !keys.is_empty() {
            self.get_stored().prefetch_keys(keys);
        }
    }

    /// Returns the sorted entries of `node`, which is not a branch. Of a stub it returns only those with `prefix`.
    fn read_entries(&self, node: Extent, prefix: KeyPrefix) -> io::Result<Vec<Entry>> {
        if !node.is_stub() {
            return Ok(self.get_arena().iter_entries(node).collect());
        }
        let mut entries = Vec::new();
        self.get_stored().read_entries(prefix, &mut entries)?;
        Ok(entries)
    }
}

impl Drop for Version {
    fn drop(&mut self) {
        self.family.versions.lock().release(self.id, self.get_arena());
    }
}
