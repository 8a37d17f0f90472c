//! The index tree against a dense tree.

use std::collections::BTreeMap;

use interlane_merkle::{IndexTree, ProofError, compute_index_root};
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{ChainIndex, Hash, IndexSubtree};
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

#[test]
fn a_partial_tree_follows_the_root_and_no_subtree_hides_a_selected_leaf() {
    let is_selected = |index: ChainIndex| index.0 == 37;
    let (mut complete, mut partial) = (IndexTree::default(), IndexTree::default());
    // Each row is a range of changed leaves, and the number of hashes that describe the change.
    for (round, (indexes, expected_count)) in (1..).zip([(0..1024, 11), (512..1024, 1), (36..38, 2)]) {
        let previous = complete.clone();
        indexes.for_each(|index| complete.set(ChainIndex(index), Hash::repeat_byte(round)));
        let changes = complete.list_changed_subtrees(&previous, is_selected);
        assert_eq!(changes.len(), expected_count);
        for subtree in changes {
            if is_selected(subtree.first_index) {
                partial.set(subtree.first_index, subtree.hash);
            } else {
                assert!(partial.set_subtree(subtree, is_selected));
            }
        }
        assert_eq!(partial.root(), complete.root());
    }
    for (first_index, level) in [(37, 0), (32, 3), (0, 11), (38, 2), (0, 200), (2048, 0), (u16::MAX, 0)] {
        let subtree = IndexSubtree { first_index: ChainIndex(first_index), level, hash: Hash::repeat_byte(9) };
        assert!(!partial.set_subtree(subtree, is_selected), "{subtree:?}");
    }
    assert_eq!(partial.root(), complete.root());
}
