//! The nodes of the state trie, their hashes, and the slabs that hold them.

use interlane_primitives::Hash;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use super::versions::VersionId;

/// Levels of the binary trie in one [`Branch`].
pub const BRANCH_BITS: usize = 3;
/// Children of one [`Branch`].
pub const BRANCH_WIDTH: usize = 1 << BRANCH_BITS;
/// Entries in one [`Bucket`]. At least `BRANCH_WIDTH / 2`, so that no branch reads past the last bit of a key.
pub const MAX_BUCKET_ENTRIES: usize = 8;

/// A key and its value.
pub type Entry = (Hash, Hash);

/// The slab index of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum NodeRef {
    #[default]
    Empty,
    Bucket {
        index: u32,
        entry_count: u8,
    },
    /// Has at least two entries below it.
    Branch {
        index: u32,
    },
}

/// A node with its hash.
#[derive(Clone, Copy, Default)]
pub struct Subtree {
    pub node: NodeRef,
    pub hash: Hash,
}

/// A subtree that is stored as sorted entries. Its inner hashes are recomputed when needed.
#[derive(Default)]
pub struct Bucket {
    pub created_in: VersionId,
    pub entries: Box<[Entry]>,
}

/// [`BRANCH_BITS`] levels of the trie. It holds its children's hashes, so an update reads no sibling.
#[derive(Clone, Default)]
#[repr(C)] // Keeps `children` next to the slot's lock: a lookup reads nothing else.
pub struct Branch {
    pub children: [NodeRef; BRANCH_WIDTH],
    pub created_in: VersionId,
    /// A binary heap without its root. See [`get_hash_index`].
    pub hashes: [Hash; 2 * BRANCH_WIDTH - 2],
}

impl Branch {
    /// Returns whether the `width` children from `first_child` have more than one entry in total.
    pub fn has_multiple_entries(&self, first_child: usize, width: usize) -> bool {
        let get_minimum_count = |child: &NodeRef| match child {
            NodeRef::Empty => 0,
            NodeRef::Bucket { entry_count, .. } => usize::from(*entry_count),
            NodeRef::Branch { .. } => 2,
        };
        self.children[first_child..first_child + width].iter().map(get_minimum_count).sum::<usize>() > 1
    }

    /// Returns the index of the first of the `width` children from `first_child` that is not empty.
    pub fn find_occupied_child(&self, first_child: usize, width: usize) -> Option<usize> {
        (first_child..first_child + width).find(|&index| self.children[index] != NodeRef::Empty)
    }
}

/// Returns the index in [`Branch::hashes`] of the aligned span of `width` children that includes `child_index`.
pub fn get_hash_index(child_index: usize, width: usize) -> usize {
    ((BRANCH_WIDTH + child_index) >> width.trailing_zeros()) - 2
}

/// Returns whether the bit of `key` at `depth` is set.
pub fn get_bit(key: &Hash, depth: usize) -> bool {
    key[depth / 8] & (0x80 >> (depth % 8)) != 0
}

/// Returns the [`BRANCH_BITS`] bits of `key` from `depth`.
pub fn get_child_index(key: &Hash, depth: usize) -> usize {
    let window = u16::from_be_bytes([key[depth / 8], key.get(depth / 8 + 1).copied().unwrap_or(0)]);
    usize::from(window) >> (16 - BRANCH_BITS - depth % 8) & (BRANCH_WIDTH - 1)
}

/// Splits sorted `entries`, whose keys share their first `depth` bits, by the next bit.
pub fn split_entries(entries: &[Entry], depth: usize) -> (&[Entry], &[Entry]) {
    entries.split_at(entries.partition_point(|(key, _)| !get_bit(key, depth)))
}

/// The nodes of all related versions.
#[derive(Default)]
pub struct Nodes {
    pub branches: Slab<Branch>,
    pub buckets: Slab<Bucket>,
}

impl Nodes {
    /// Walks the paths of `keys` from `node` one level at a time, so that their cache misses overlap.
    pub fn prefetch_paths<'a>(&self, node: NodeRef, mut depth: usize, keys: impl Iterator<Item = &'a Hash>) {
        let mut cursors: Vec<_> = keys.map(|key| (key, node)).collect();
        while !cursors.is_empty() {
            cursors.retain_mut(|(key, node)| match *node {
                NodeRef::Empty => false,
                NodeRef::Bucket { index, .. } => {
                    prefetch_memory(&*self.buckets.read(index).entries);
                    false
                }
                NodeRef::Branch { index } => {
                    *node = self.branches.read(index).children[get_child_index(key, depth)];
                    true
                }
            });
            // A loop of its own, because taking a lock waits for all earlier loads.
            for (_, node) in &cursors {
                match *node {
                    NodeRef::Empty => {}
                    NodeRef::Bucket { index, .. } => self.buckets.prefetch(index),
                    NodeRef::Branch { index } => self.branches.prefetch(index),
                }
            }
            depth += BRANCH_BITS;
        }
    }

    /// Makes the slots of `nodes` available for reuse.
    pub fn free(&self, nodes: impl IntoIterator<Item = NodeRef>) {
        let (mut branches, mut buckets) = (self.branches.free_indexes.lock(), self.buckets.free_indexes.lock());
        for node in nodes {
            match node {
                NodeRef::Empty => {}
                NodeRef::Bucket { index, .. } => buckets.push(index),
                NodeRef::Branch { index } => branches.push(index),
            }
        }
    }
}

/// Slots with stable indexes. A slot is written only while no version reaches it, so its lock never blocks.
pub struct Slab<T> {
    slots: boxcar::Vec<RwLock<T>>,
    free_indexes: Mutex<Vec<u32>>,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self { slots: boxcar::Vec::new(), free_indexes: Mutex::default() }
    }
}

impl<T: Default> Slab<T> {
    /// Returns the node at `index`.
    pub fn read(&self, index: u32) -> RwLockReadGuard<'_, T> {
        self.slots[index as usize].read()
    }

    /// Returns an unused index, and starts to load its slot for a later [`Self::write`].
    pub fn allocate(&self) -> u32 {
        let Some(index) = self.free_indexes.lock().pop() else {
            return self.slots.push(RwLock::default()).try_into().expect("a trie has fewer than 2^32 nodes");
        };
        self.prefetch(index);
        index
    }

    /// Stores `node` at an allocated `index`.
    pub fn write(&self, index: u32, node: T) {
        *self.slots[index as usize].write() = node;
    }

    /// Starts to load the slot at `index`.
    pub fn prefetch(&self, index: u32) {
        prefetch_memory(&self.slots[index as usize]);
    }

    /// Returns the number of slots in use.
    pub fn count_allocated(&self) -> usize {
        let free_count = self.free_indexes.lock().len();
        self.slots.count() - free_count
    }
}

/// Starts to load `value` into the CPU's cache, without waiting.
#[allow(unsafe_code, unused_variables, reason = "the hint is an intrinsic of one architecture")]
pub fn prefetch_memory<T: ?Sized>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of_val(value) + 63).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        let address = std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset.min(size_of_val(value)));
        // SAFETY: every x86-64 CPU has SSE, and a prefetch of any address has no observable effect.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
    }
}
