//! The layout of trie nodes in the arena.
//!
//! The line count tells the kind of a node. An empty subtree has no line. A bucket has one line for each of its sorted
//! entries, and its inner hashes are recomputed when needed. `stubs` has the nodes that stand for subtrees on
//! disk. A branch holds [`BRANCH_BITS`] levels of the trie:
//!
//! | Line | Content |
//! |---|---|
//! | 0 | The extent of each child. A lookup reads nothing else |
//! | 1 | The version that created each child |
//! | 2 to 8 | The hashes below the branch, as a binary heap without its root. An update therefore reads no sibling |

use interlane_primitives::Hash;

use super::arena::{Arena, Extent, Line, MAX_EXTENT_LINES, StoredLine, pack_words};
use super::versions::VersionId;

/// Levels of the binary trie in one branch.
pub const BRANCH_BITS: usize = 3;
/// Children of one branch.
pub const BRANCH_WIDTH: usize = 1 << BRANCH_BITS;
/// Lines of one branch.
pub const BRANCH_LINES: usize = MAX_EXTENT_LINES;
/// The first line of a branch that holds hashes.
pub const FIRST_HASH_LINE: usize = 2;
/// Entries in one bucket. At least `BRANCH_WIDTH / 2`, so that no branch reads past the last bit of a key.
pub const MAX_BUCKET_ENTRIES: usize = BRANCH_LINES - 1;

/// A key and its value.
pub type Entry = (Hash, Hash);

/// A pointer to a node. The default is the empty subtree.
#[derive(Clone, Copy, Default)]
pub struct NodeRef {
    pub extent: Extent,
    pub created_in: VersionId,
}

/// A node with its hash.
#[derive(Clone, Copy, Default)]
pub struct Subtree {
    pub node: NodeRef,
    pub hash: Hash,
}

impl Extent {
    /// Returns the number of entries if that is 0 or 1, and otherwise more.
    fn estimate_entry_count(self) -> usize {
        usize::from(self.0 as u8)
    }

    pub fn is_empty(self) -> bool {
        self.estimate_entry_count() == 0
    }

    /// Returns whether the node is a bucket with one entry.
    pub fn is_leaf(self) -> bool {
        self.estimate_entry_count() == 1
    }

    /// Returns whether the node is a branch that is not folded. It has at least two entries below it.
    pub fn is_branch(self) -> bool {
        self.line_count() == BRANCH_LINES
    }
}

/// The children of a branch.
#[derive(Clone, Copy, Default)]
pub struct Children(pub [NodeRef; BRANCH_WIDTH]);

impl Children {
    /// Reads the first lines of a branch.
    #[inline]
    pub fn from_lines([extents, versions]: &[StoredLine; FIRST_HASH_LINE]) -> Self {
        let read_child =
            |index| NodeRef { extent: Extent(extents.load_word(index)), created_in: versions.load_word(index) };
        Self(std::array::from_fn(read_child))
    }

    /// Returns the lines of a branch before [`FIRST_HASH_LINE`].
    pub fn to_lines(self) -> [Line; FIRST_HASH_LINE] {
        [pack_words(self.0.map(|child| child.extent.0)), pack_words(self.0.map(|child| child.created_in))]
    }

    /// Returns whether the `width` children from `first_child` have more than one entry in total.
    #[inline]
    pub fn has_multiple_entries(&self, first_child: usize, width: usize) -> bool {
        self.0[first_child..first_child + width].iter().map(|child| child.extent.estimate_entry_count()).sum::<usize>()
            > 1
    }

    /// Returns the index of the first of the `width` children from `first_child` that is not empty.
    pub fn find_occupied_child(&self, first_child: usize, width: usize) -> Option<usize> {
        (first_child..first_child + width).find(|&index| !self.0[index].extent.is_empty())
    }
}

impl Arena {
    /// Returns the children of `branch`.
    pub fn read_children(&self, branch: Extent) -> Children {
        Children::from_lines(self.get_lines(branch).first_chunk().expect("a branch has lines"))
    }

    /// Returns the child of `branch`, which is at `depth`, on the path of `key`.
    #[inline]
    pub fn find_child(&self, branch: Extent, key: &Hash, depth: usize) -> Extent {
        Extent(self.get_lines(branch)[0].load_word(get_child_index(key, depth)))
    }

    /// Returns the first node that is not a branch on the path of `key` from `node`, which is at `depth`.
    #[inline]
    pub fn find_leaf_node(&self, mut node: Extent, mut depth: usize, key: &Hash) -> Extent {
        while node.is_branch() {
            node = self.find_child(node, key, depth);
            depth += BRANCH_BITS;
        }
        node
    }

    /// Returns the hash of `branch` at `hash_index`, which is a result of [`get_hash_index`].
    pub fn read_hash(&self, branch: Extent, hash_index: usize) -> Hash {
        Hash::new(self.get_lines(branch)[hash_index / 2].load()[hash_index % 2])
    }

    /// Returns the sorted entries of `bucket`, which may be the empty subtree.
    pub fn iter_entries(&self, bucket: Extent) -> impl Iterator<Item = Entry> {
        self.get_lines(bucket).iter().map(|line| line.load().map(Hash::new).into())
    }

    /// Returns the value of `key` in `node`, which is not a branch, or `None` for a stub.
    #[inline]
    pub fn find_value(&self, node: Extent, key: &Hash) -> Option<Hash> {
        if node.is_stub() {
            return None;
        }
        let first_word = u64::from_ne_bytes(*key.first_chunk().expect("a key has 32 bytes"));
        let mut candidates = self.get_lines(node).iter().filter(|line| line.load_word(0) == first_word);
        Some(
            candidates.find_map(|line| Some(line.load()).filter(|line| line[0] == key.0)).unwrap_or_default()[1].into(),
        )
    }

    /// Returns a new node with the lines of `node`. A branch gets `children`, which have the same entries as its own.
    pub fn copy_node(&self, node: Extent, children: Option<Children>) -> Extent {
        let mut copy = node;
        self.allocate_extents(std::iter::once(&mut copy));
        let kept_lines = &self.get_lines(node)[children.map_or(0, |_| FIRST_HASH_LINE)..];
        let lines = children.into_iter().flat_map(Children::to_lines).chain(kept_lines.iter().map(StoredLine::load));
        self.get_lines(copy).iter().zip(lines).for_each(|(stored, line)| stored.store(&line));
        node.move_to(copy)
    }

    /// Starts to load a whole bucket, or the first `branch_line_count` lines of a branch, into the CPU's cache.
    #[inline]
    pub fn prefetch_node(&self, node: Extent, branch_line_count: usize) {
        if !node.is_stub() {
            let line_count = if node.is_branch() { branch_line_count } else { node.line_count() };
            self.get_lines(node)[..line_count].iter().for_each(StoredLine::prefetch);
        }
    }

    /// Walks the paths of `keys` from `node` one level at a time, so that their cache misses overlap. Returns the
    /// first node on each path that is not a branch.
    pub fn prefetch_paths<'a>(
        &self,
        node: Extent,
        mut depth: usize,
        keys: impl Iterator<Item = &'a Hash>,
        branch_line_count: usize,
    ) -> Vec<Extent> {
        let mut cursors = Vec::from_iter(keys.enumerate());
        let mut nodes = vec![node; cursors.len()];
        if !node.is_branch() {
            return nodes;
        }
        while !cursors.is_empty() {
            // A loop of its own, in which no jump depends on a load that can miss.
            cursors.iter().for_each(|&(index, key)| nodes[index] = self.find_child(nodes[index], key, depth));
            let mut previous = Extent::default();
            cursors.retain(|&(index, _)| {
                if std::mem::replace(&mut previous, nodes[index]) != nodes[index] {
                    self.prefetch_node(nodes[index], branch_line_count);
                }
                nodes[index].is_branch()
            });
            depth += BRANCH_BITS;
        }
        nodes
    }
}

/// Returns those of `keys` whose element of `nodes` is a stub.
pub fn list_stub_keys<'a>(nodes: &[Extent], keys: impl Iterator<Item = &'a Hash>) -> Vec<Hash> {
    nodes.iter().zip(keys).filter(|(node, _)| node.is_stub()).map(|(_, key)| *key).collect()
}

/// Returns the half line of a branch that holds the hash of the aligned span of `width` children with `child_index`.
pub fn get_hash_index(child_index: usize, width: usize) -> usize {
    2 * FIRST_HASH_LINE + ((BRANCH_WIDTH + child_index) >> width.trailing_zeros()) - 2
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

/// Splits sorted `entries`, whose keys share their first `depth` bits, by the child of the branch at that depth.
pub fn group_by_child(entries: &[Entry], depth: usize) -> [&[Entry]; BRANCH_WIDTH] {
    let mut groups = [&entries[..0]; BRANCH_WIDTH];
    iter_child_groups(entries, depth).for_each(|(child_index, group)| groups[child_index] = group);
    groups
}

/// Like [`group_by_child`], for only the children that have entries, each with its index.
#[inline]
pub fn iter_child_groups(mut entries: &[Entry], depth: usize) -> impl Iterator<Item = (usize, &[Entry])> {
    std::iter::from_fn(move || {
        let ((first_key, _), others) = entries.split_first()?;
        let child_index = get_child_index(first_key, depth);
        let group_length = 1 + others.partition_point(|(key, _)| get_child_index(key, depth) == child_index);
        Some((child_index, entries.split_off(..group_length)?))
    })
}
