//! A persistent Merkle tree of fixed depth with one leaf per chain.
//!
//! An unset leaf is zero, and so is the parent of two zero nodes.

use std::sync::Arc;

use interlane_primitives::limits::{INDEX_TREE_DEPTH, MAX_CHAINS};
use interlane_primitives::{ChainIndex, Hash, Hashable, Inclusion, IndexProof, IndexSubtree};

use crate::error::{ProofError, check_root};
use crate::node_hash::{NodeTag, hash_node};

/// A map from [`ChainIndex`] to leaf hash. Cloning takes constant time, and clones share unchanged nodes.
#[derive(Clone, Debug, Default)]
pub struct IndexTree {
    hash: Hash,
    children: Option<Arc<[IndexTree; 2]>>,
}

impl IndexTree {
    /// Returns the root, which is zero for an empty tree.
    pub fn root(&self) -> Hash {
        self.hash
    }

    /// Replaces the leaf at `index`.
    ///
    /// # Panics
    /// If `index` is not below [`MAX_CHAINS`].
    pub fn set(&mut self, index: ChainIndex, leaf: Hash) {
        assert!(usize::from(index.0) < MAX_CHAINS, "chain index {index} is not below {MAX_CHAINS}");
        self.set_below(INDEX_TREE_DEPTH, IndexSubtree { first_index: index, level: 0, hash: leaf });
    }

    /// Replaces `subtree` by its hash, in a tree that holds only the leaves for which `is_selected` is true.
    ///
    /// Returns `false` and changes nothing if `subtree` is malformed or would hide a selected leaf.
    pub fn set_subtree(&mut self, subtree: IndexSubtree, is_selected: impl Fn(ChainIndex) -> bool) -> bool {
        let is_valid = usize::from(subtree.level) <= INDEX_TREE_DEPTH
            && usize::from(subtree.first_index.0) < MAX_CHAINS
            && subtree.first_index.0.trailing_zeros() >= subtree.level.into()
            && !iter_indexes(subtree).any(is_selected);
        if is_valid {
            self.set_below(INDEX_TREE_DEPTH, subtree);
        }
        is_valid
    }

    /// Returns the path of the leaf at `index`, set or not.
    pub fn prove(&self, index: ChainIndex) -> IndexProof {
        let mut proof = IndexProof { index, ..IndexProof::default() };
        let mut node = self;
        for level in (0..INDEX_TREE_DEPTH).rev() {
            let Some(children) = &node.children else { break };
            let side = get_side(index, level);
            proof.siblings[level] = children[1 - side].hash;
            node = &children[side];
        }
        proof
    }

    /// Returns the indexes whose leaves differ from those of `other`, in increasing order. It skips equal subtrees.
    pub fn list_differences(&self, other: &Self) -> Vec<ChainIndex> {
        self.list_changed_subtrees(other, |_| true).into_iter().map(|leaf| leaf.first_index).collect()
    }

    /// Returns what differs from `other`, in increasing order: each leaf for which `is_selected` is true, and the
    /// largest subtrees without such a leaf.
    pub fn list_changed_subtrees(&self, other: &Self, is_selected: impl Fn(ChainIndex) -> bool) -> Vec<IndexSubtree> {
        let empty_children = <[Self; 2]>::default();
        let (mut stack, mut subtrees) = (vec![(self, other, INDEX_TREE_DEPTH as u8, 0)], Vec::new());
        while let Some((own, other, level, prefix)) = stack.pop() {
            if own.hash == other.hash {
                continue;
            }
            let subtree = IndexSubtree { first_index: ChainIndex(prefix << level), level, hash: own.hash };
            if level > 0 && iter_indexes(subtree).any(&is_selected) {
                let [own, other] = [own, other].map(|node| node.children.as_deref().unwrap_or(&empty_children));
                stack.extend([1, 0].map(|side| (&own[side], &other[side], level - 1, 2 * prefix + side as u16)));
            } else {
                subtrees.push(subtree);
            }
        }
        subtrees
    }

    fn set_below(&mut self, level: usize, subtree: IndexSubtree) {
        if level == usize::from(subtree.level) {
            *self = Self { hash: subtree.hash, children: None };
            return;
        }
        let children = Arc::make_mut(self.children.get_or_insert_default());
        children[get_side(subtree.first_index, level - 1)].set_below(level - 1, subtree);
        self.hash = hash_branch(&children[0].hash, &children[1].hash);
    }
}

impl FromIterator<(ChainIndex, Hash)> for IndexTree {
    fn from_iter<I: IntoIterator<Item = (ChainIndex, Hash)>>(leaves: I) -> Self {
        let mut tree = Self::default();
        leaves.into_iter().for_each(|(index, leaf)| tree.set(index, leaf));
        tree
    }
}

/// Returns the root of the tree that has `leaf` at `proof.index`. A zero `leaf` proves that the index is unset.
pub fn compute_index_root(leaf: Hash, proof: &IndexProof) -> Result<Hash, ProofError> {
    if usize::from(proof.index.0) >= MAX_CHAINS {
        let start = u64::from(proof.index.0);
        return Err(ProofError::NotCovered { start, end: start + 1, leaf_count: MAX_CHAINS as u64 });
    }
    Ok(proof.siblings.iter().enumerate().fold(leaf, |node, (level, sibling)| match get_side(proof.index, level) {
        0 => hash_branch(&node, sibling),
        _ => hash_branch(sibling, &node),
    }))
}

/// Checks that the hash of `inclusion.record` is the leaf at `inclusion.proof.index` under `root`.
pub fn verify_inclusion<T: Hashable>(root: Hash, inclusion: &Inclusion<T>) -> Result<(), ProofError> {
    check_root(root, compute_index_root(inclusion.record.compute_hash(), &inclusion.proof)?)
}

fn iter_indexes(subtree: IndexSubtree) -> impl Iterator<Item = ChainIndex> {
    (subtree.first_index.0..subtree.first_index.0 + (1 << subtree.level)).map(ChainIndex)
}

fn get_side(index: ChainIndex, level: usize) -> usize {
    usize::from(index.0 >> level & 1)
}

fn hash_branch(left: &Hash, right: &Hash) -> Hash {
    if left.is_zero() && right.is_zero() { Hash::ZERO } else { hash_node(NodeTag::IndexBranch, left, right) }
}
