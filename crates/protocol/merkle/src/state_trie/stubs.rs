//! The nodes that stand for subtrees on disk. Each has at least two entries, which are the same as in the stored ancestor
//! of the version.
//!
//! A branch spans three levels, but a bucket on disk can have any depth, so that buckets vary in size by a factor of two
//! and not of eight:
//!
//! | Node | Lines | Meaning |
//! |---|---|---|
//! | Stub of width 1 | None | One child of a branch, which has its hash |
//! | Stub of width 2 or 4 | None | Repeated in that many children of a branch, which has only their common hash |
//! | Folded branch | 1 to 4 | A branch whose children are all stubs. It has one hash for each, and no inner ones |
//!
//! Most branches above the buckets are folded, which halves their memory.

use interlane_primitives::Hash;

use super::arena::{Arena, Extent, Line, StoredLine};
use super::hashing::hash_branch;
use super::node::{
    BRANCH_BITS, BRANCH_LINES, BRANCH_WIDTH, Children, FIRST_HASH_LINE, NodeRef, Subtree, get_hash_index,
};

/// The bit of an extent that marks all three kinds.
const STUB_FLAG: u64 = 0x80;
/// The position of a byte with the width of a stub, or with a bit for each child of a folded branch that starts a stub.
const SHAPE_SHIFT: u32 = 8;

/// The lines of a branch.
pub type BranchLines = [Line; BRANCH_LINES];

impl NodeRef {
    /// Like the empty subtree it is older than every version, and so is never freed.
    pub fn new_stub(width: usize) -> Self {
        Self { extent: Extent(STUB_FLAG | (width as u64) << SHAPE_SHIFT), created_in: 0 }
    }
}

impl Extent {
    /// Returns whether all entries of the node are on disk. That includes a folded branch.
    #[inline]
    pub fn is_stub(self) -> bool {
        self.0 & STUB_FLAG != 0
    }

    #[inline]
    pub fn is_folded_branch(self) -> bool {
        self.is_stub() && self.line_count() > 0
    }

    /// Returns how many children of its parent the node is.
    #[inline]
    pub fn get_width(self) -> usize {
        if self.is_stub() && self.line_count() == 0 { self.get_shape().into() } else { 1 }
    }

    fn get_shape(self) -> u8 {
        (self.0 >> SHAPE_SHIFT) as u8
    }
}

impl Children {
    /// Returns whether a branch with these children can be folded.
    pub fn are_all_stubs(&self) -> bool {
        self.0.iter().all(|child| child.extent.is_stub() && !child.extent.is_folded_branch())
    }
}

impl Arena {
    /// Returns a new folded branch with the hashes in `lines`. `get_width` returns the width of the stub that starts at a
    /// child, which is below [`BRANCH_WIDTH`] and at least that child's own.
    pub fn fold_branch(&self, lines: &BranchLines, mut get_width: impl FnMut(usize) -> usize) -> Extent {
        let (mut folded, mut shape) = ([Line::default(); BRANCH_WIDTH / 2], 0u8);
        let mut index = 0;
        while index < BRANCH_WIDTH {
            let width = get_width(index);
            folded.as_flattened_mut()[shape.count_ones() as usize] = lines.as_flattened()[get_hash_index(index, width)];
            shape |= 1 << index;
            index += width;
        }
        let mut extent = Extent::new(0, shape.count_ones().div_ceil(2) as usize);
        self.allocate_extents(std::iter::once(&mut extent));
        self.get_lines(extent).iter().zip(&folded).for_each(|(stored, line)| stored.store(line));
        Extent(extent.0 | STUB_FLAG | u64::from(shape) << SHAPE_SHIFT)
    }

    /// Returns the children and the lines of `branch`, which may be folded.
    pub fn unfold_branch(&self, branch: Extent) -> (Children, BranchLines) {
        let stored = self.get_lines(branch);
        if branch.is_branch() {
            return (self.read_children(branch), std::array::from_fn(|index| stored[index].load()));
        }
        let mut hashes = stored.iter().flat_map(StoredLine::load).map(Hash::new);
        let (mut subtrees, mut index) = ([Subtree::default(); BRANCH_WIDTH], 0);
        while index < BRANCH_WIDTH {
            let later_starts = (u32::from(branch.get_shape()) | 1 << BRANCH_WIDTH) >> (index + 1);
            let width = later_starts.trailing_zeros() as usize + 1;
            let hash = hashes.next().expect("each stub has a hash");
            subtrees[index..index + width].fill(Subtree { node: NodeRef::new_stub(width), hash });
            index += width;
        }
        (Children(subtrees.map(|subtree| subtree.node)), compute_branch_lines(&subtrees))
    }
}

/// Returns the lines of the branch with the children `subtrees`. Each copy of a wide stub has its whole hash.
pub fn compute_branch_lines(subtrees: &[Subtree; BRANCH_WIDTH]) -> BranchLines {
    let children = Children(subtrees.map(|subtree| subtree.node));
    let (mut lines, mut hashes) = (BranchLines::default(), subtrees.map(|subtree| subtree.hash));
    lines[..FIRST_HASH_LINE].copy_from_slice(&children.to_lines());
    for width in (0..BRANCH_BITS).map(|level| 1 << level) {
        for index in (0..BRANCH_WIDTH).step_by(2 * width) {
            let (left, right) = (hashes[index], hashes[index + width]);
            lines[get_hash_index(index, width) / 2] = [left.0, right.0];
            if 2 * width < BRANCH_WIDTH && children.0[index].extent.get_width() <= width {
                // Without several entries, at least one half is zero, and the other is the hash of both.
                let is_branch = children.has_multiple_entries(index, 2 * width);
                hashes[index] = if is_branch { hash_branch(&left, &right) } else { left | right };
            }
        }
    }
    lines
}
