//! Proofs of a key's value or absence under a state root.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::Hash;

use super::Version;
use super::hashing::{hash_branch, hash_leaf};
use super::node::{BRANCH_BITS, Entry, get_bit, get_child_index, get_hash_index, split_entries};
use super::prefix::KeyPrefix;
use crate::error::{ProofError, check_root};

const KEY_BITS: usize = 256;

/// The path along a key's bits to the first subtree with at most one entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateProof {
    /// The key and value in that subtree. No entry, or another key, proves absence.
    pub leaf: Option<(Hash, Hash)>,
    /// From the root downwards.
    pub siblings: Vec<Hash>,
}

/// Returns the value that `proof` establishes for `key` under `root`. Zero means that the key is absent.
pub fn verify_state_proof(root: Hash, key: &Hash, proof: &StateProof) -> Result<Hash, ProofError> {
    if proof.siblings.len() > KEY_BITS {
        return Err(ProofError::TooManyNodes { maximum: KEY_BITS, actual: proof.siblings.len() });
    }
    let mut node = hash_entries(proof.leaf.as_slice(), proof.siblings.len());
    for (depth, sibling) in proof.siblings.iter().enumerate().rev() {
        let (left, right) = if get_bit(key, depth) { (sibling, &node) } else { (&node, sibling) };
        node = hash_branch(left, right);
    }
    check_root(root, node)?;
    Ok(proof.leaf.filter(|(leaf_key, _)| leaf_key == key).map_or(Hash::ZERO, |(_, value)| value))
}

pub(super) fn build_proof(version: &Version, key: &Hash) -> io::Result<StateProof> {
    let (arena, mut node) = (version.get_arena(), version.root.node.extent);
    let mut siblings = Vec::new();
    while node.is_branch() || node.is_folded_branch() {
        let (children, lines) = arena.unfold_branch(node);
        let child_index = get_child_index(key, siblings.len());
        let (mut first_child, mut width) = (0, 1 << BRANCH_BITS);
        while width > children.0[child_index].extent.get_width() && children.has_multiple_entries(first_child, width) {
            width /= 2;
            first_child += child_index & width;
            siblings.push(Hash::new(lines.as_flattened()[get_hash_index(first_child ^ width, width)]));
        }
        node = children.0[children.find_occupied_child(first_child, width).unwrap_or(first_child)].extent;
    }
    let mut entries = &version.read_entries(node, KeyPrefix::new(key, siblings.len()))?[..];
    while entries.len() > 1 {
        let depth = siblings.len();
        let (left, right) = split_entries(entries, depth);
        let (on_path, off_path) = if get_bit(key, depth) { (right, left) } else { (left, right) };
        siblings.push(hash_entries(off_path, depth + 1));
        entries = on_path;
    }
    Ok(StateProof { leaf: entries.first().copied(), siblings })
}

/// Returns the hash of the subtree at `depth` that holds the sorted `entries`.
pub(super) fn hash_entries(entries: &[Entry], depth: usize) -> Hash {
    match entries {
        [] => Hash::ZERO,
        [(key, value)] => hash_leaf(key, value),
        _ => {
            let (left, right) = split_entries(entries, depth);
            hash_branch(&hash_entries(left, depth + 1), &hash_entries(right, depth + 1))
        }
    }
}
