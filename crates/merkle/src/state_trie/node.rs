//! The nodes of the state trie, their hashes, and the slabs that hold them.

use interlane_primitives::Hash;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use super::versions::VersionId;
use crate::node_hash::{NodeTag, hash_node};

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

    /// Returns the hash over the `width` children from `first_child`, from the stored hashes of its halves.
    pub fn hash_span(&self, first_child: usize, width: usize) -> Hash {
        let left_index = get_hash_index(first_child, width / 2);
        let (left, right) = (&self.hashes[left_index], &self.hashes[left_index + 1]);
        if self.has_multiple_entries(first_child, width) {
            hash_node(NodeTag::StateBranch, left, right)
        } else if left.is_zero() {
            *right
        } else {
            *left
        }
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

/// Returns the hash of the subtree at `depth` that holds the sorted `entries`.
pub fn hash_entries(entries: &[Entry], depth: usize) -> Hash {
    match entries {
        [] => Hash::ZERO,
        [(key, value)] => hash_node(NodeTag::StateLeaf, key, value),
        _ => {
            let (left, right) = split_entries(entries, depth);
            hash_node(NodeTag::StateBranch, &hash_entries(left, depth + 1), &hash_entries(right, depth + 1))
        }
    }
}

/// The nodes of all related versions.
#[derive(Default)]
pub struct Nodes {
    pub branches: Slab<Branch>,
    pub buckets: Slab<Bucket>,
}

impl Nodes {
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

impl<T> Slab<T> {
    /// Returns the node at `index`.
    pub fn read(&self, index: u32) -> RwLockReadGuard<'_, T> {
        self.slots[index as usize].read()
    }

    /// Stores `node` and returns its index.
    pub fn insert(&self, node: T) -> u32 {
        let Some(index) = self.free_indexes.lock().pop() else {
            return self.slots.push(RwLock::new(node)).try_into().expect("a trie has fewer than 2^32 nodes");
        };
        *self.slots[index as usize].write() = node;
        index
    }

    /// Returns the number of slots in use.
    pub fn count_allocated(&self) -> usize {
        let free_count = self.free_indexes.lock().len();
        self.slots.count() - free_count
    }
}
