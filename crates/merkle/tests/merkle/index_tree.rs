//! The index tree against a dense tree.

use std::collections::BTreeMap;

use interlane_merkle::{IndexTree, ProofError, compute_index_root};
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{ChainIndex, Hash};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::{get_seeded_config, hash_number, hash_tagged};

fn compute_dense_root(leaves: &[Hash]) -> Hash {
    if leaves.len() == 1 || leaves.iter().all(Hash::is_zero) {
        return leaves[0];
    }
    let (left, right) = leaves.split_at(leaves.len() / 2);
    hash_tagged(0x80, compute_dense_root(left), compute_dense_root(right))
}

fn generate_writes() -> impl Strategy<Value = Vec<(ChainIndex, Hash)>> {
    let index = prop_oneof![0..8u16, 0..MAX_CHAINS as u16].prop_map(ChainIndex);
    vec((index, prop_oneof![Just(Hash::ZERO), (0..9u64).prop_map(hash_number)]), 0..40)
}

proptest! {
    #![proptest_config(get_seeded_config())]

    #[test]
    fn matches_dense_tree_and_proves_every_index(writes in generate_writes(), probe in 0..MAX_CHAINS as u16) {
        let tree = IndexTree::from_iter(writes.clone());
        let mut leaves = vec![Hash::ZERO; MAX_CHAINS];
        writes.iter().for_each(|(index, leaf)| leaves[usize::from(index.0)] = *leaf);
        assert_eq!(tree.root(), compute_dense_root(&leaves));
        for index in writes.iter().map(|(index, _)| *index).chain([ChainIndex(probe)]) {
            assert_eq!(compute_index_root(leaves[usize::from(index.0)], &tree.prove(index)), Ok(tree.root()));
            assert_ne!(compute_index_root(hash_number(99), &tree.prove(index)), Ok(tree.root()));
        }
    }

    #[test]
    fn lists_differences_from_a_clone(first in generate_writes(), second in generate_writes()) {
        let old_tree = IndexTree::from_iter(first.clone());
        let mut new_tree = old_tree.clone();
        second.iter().for_each(|(index, leaf)| new_tree.set(*index, *leaf));
        let old_leaves = BTreeMap::from_iter(first);
        let mut expected = BTreeMap::from_iter(second);
        expected.retain(|index, leaf| old_leaves.get(index).unwrap_or(&Hash::ZERO) != leaf);
        assert_eq!(new_tree.list_differences(&old_tree), Vec::from_iter(expected.into_keys()));
    }
}

#[test]
fn f03_index_with_unused_high_bits_is_refused() {
    let tree = IndexTree::from_iter([(ChainIndex(5), hash_number(5))]);
    let mut proof = tree.prove(ChainIndex(5));
    proof.index.0 += MAX_CHAINS as u16;
    assert!(matches!(compute_index_root(hash_number(5), &proof), Err(ProofError::NotCovered { .. })));
}
