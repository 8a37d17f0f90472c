//! The root of a fixed list of hashes, which is that of a mountain range with the same leaves.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Hash, QueueHead};

use crate::{MountainRange, ProofError, prove_range, verify_range};

/// The path from one element of a list to the list's root.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListProof {
    pub index: u64,
    pub leaf_count: u64,
    /// The range proof of `index..index + 1`.
    pub nodes: Vec<Hash>,
}

/// Returns the root of `leaves`, which is zero for an empty list.
pub fn compute_list_root(leaves: &[Hash]) -> Hash {
    build_range(leaves).0.compute_head().root
}

/// Proves the element of `leaves` at `index`.
pub fn prove_list_element(leaves: &[Hash], index: usize) -> Result<ListProof, ProofError> {
    let (index, leaf_count) = (index as u64, leaves.len() as u64);
    let (_, stored_nodes) = build_range(leaves);
    let get_node = |position| stored_nodes.get(position as usize).copied();
    Ok(ListProof { index, leaf_count, nodes: prove_range(leaf_count, index..index.saturating_add(1), get_node)? })
}

/// Checks that `leaf` is the element at `proof.index` of the list under `root`.
pub fn verify_list_element(root: Hash, leaf: Hash, proof: &ListProof) -> Result<(), ProofError> {
    verify_range(&QueueHead { leaf_count: proof.leaf_count, root }, proof.index, &[leaf], &proof.nodes)
}

fn build_range(leaves: &[Hash]) -> (MountainRange, Vec<Hash>) {
    let mut range = MountainRange::default();
    let mut nodes = Vec::with_capacity(2 * leaves.len());
    leaves.iter().for_each(|leaf| range.append(*leaf, &mut nodes));
    (range, nodes)
}
