//! Range proofs, exhaustively for small sizes.

use std::ops::Range;

use interlane_merkle::*;
use interlane_primitives::{Hash, QueueHead, codec};

use crate::{hash_number, hash_tagged};

/// A mountain range with every node and every historical head.
struct History {
    leaves: Vec<Hash>,
    nodes: Vec<Hash>,
    heads: Vec<QueueHead>,
}

impl History {
    fn new(leaf_count: u64) -> Self {
        let leaves: Vec<_> = (0..leaf_count).map(hash_number).collect();
        let (mut range, mut nodes) = (MountainRange::default(), Vec::new());
        let mut heads = vec![range.compute_head()];
        for leaf in &leaves {
            range.append(*leaf, &mut nodes);
            range = codec::decode(&codec::encode(&range)).unwrap();
            heads.push(range.compute_head());
        }
        Self { leaves, nodes, heads }
    }

    fn prove(&self, leaf_count: u64, range: Range<u64>) -> Result<Vec<Hash>, ProofError> {
        prove_range(leaf_count, range, |position| self.nodes.get(position as usize).copied())
    }

    fn get_leaves(&self, range: &Range<u64>) -> &[Hash] {
        &self.leaves[range.start as usize..range.end as usize]
    }
}

fn list_subranges(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    range.clone().flat_map(move |start| (start + 1..=range.end).map(move |end| start..end))
}

/// Returns `hashes` with one element added, dropped, repeated, replaced or swapped with its successor.
fn list_mutations(hashes: &[Hash]) -> Vec<Vec<Hash>> {
    let foreign = [hash_number(u64::MAX)];
    let mut mutations = vec![[hashes, &foreign].concat()];
    for index in 0..hashes.len() {
        let (before, element, after) = (&hashes[..index], &hashes[index..=index], &hashes[index + 1..]);
        mutations.push([before, after].concat());
        mutations.push([before, element, element, after].concat());
        mutations.push([before, &foreign, after].concat());
        mutations.extend(after.split_at_checked(1).map(|(next, rest)| [before, next, element, rest].concat()));
    }
    mutations
}

#[test]
fn root_matches_level_by_level_construction() {
    let history = History::new(130);
    assert_eq!(history.heads[0], QueueHead::default());
    for head in &history.heads[1..] {
        let mut level = history.get_leaves(&(0..head.leaf_count)).to_vec();
        assert_eq!(compute_list_root(&level), head.root);
        while level.len() > 1 {
            let hash_pair = |pair: &[Hash]| pair.get(1).map_or(pair[0], |right| hash_tagged(0x81, pair[0], *right));
            level = level.chunks(2).map(hash_pair).collect();
        }
        assert_eq!(head.root, hash_tagged(0x82, Hash::with_last_byte(head.leaf_count as u8), level[0]));
    }
}

#[test]
fn f02_every_altered_range_proof_is_refused() {
    let history = History::new(65);
    for head in &history.heads {
        for range in list_subranges(0..head.leaf_count) {
            let (start, leaves) = (range.start, history.get_leaves(&range));
            let proof = history.prove(head.leaf_count, range.clone()).unwrap();
            assert_eq!(verify_range(head, start, leaves, &proof), Ok(()));
            for altered in list_mutations(&proof) {
                assert!(verify_range(head, start, leaves, &altered).is_err());
            }
            // Each of the long ranges gets a different sample of the leaf mutations.
            let step = 1 + leaves.len() / 2;
            for altered in list_mutations(leaves).iter().skip((start + head.leaf_count) as usize % step).step_by(step) {
                assert!(verify_range(head, start, altered, &proof).is_err());
            }
            assert!(verify_range(head, start, &[], &proof).is_err());
        }
    }
}

#[test]
fn f03_leaves_verify_at_one_index_and_one_leaf_count() {
    let history = History::new(17);
    for head in &history.heads {
        for range in list_subranges(0..head.leaf_count) {
            let proof = history.prove(head.leaf_count, range.clone()).unwrap();
            for number in (0..20).chain([MAX_LEAF_COUNT, u64::MAX - 1, u64::MAX]) {
                let leaves = history.get_leaves(&range);
                assert_eq!(verify_range(head, number, leaves, &proof).is_ok(), number == range.start);
                let resized = QueueHead { leaf_count: number, ..*head };
                assert_eq!(verify_range(&resized, range.start, leaves, &proof).is_ok(), number == head.leaf_count);
            }
        }
    }
}

#[test]
fn f06_only_leaves_under_the_root_are_proved() {
    let history = History::new(70);
    for head in &history.heads[1..=65] {
        let count = head.leaf_count;
        let proof = history.prove(count, count - 1..count).unwrap();
        assert_eq!(verify_range(head, count - 1, &[hash_number(count - 1)], &proof), Ok(()));
        for range in [count..count + 1, count + 1..count + 2, count - 1..count + 1, 0..0, 0..u64::MAX] {
            assert!(matches!(history.prove(count, range), Err(ProofError::NotCovered { .. })));
        }
        let leaves = history.get_leaves(&(0..count));
        let proof = prove_list_element(leaves, leaves.len() - 1).unwrap();
        assert_eq!(verify_list_element(head.root, hash_number(count - 1), &proof), Ok(()));
        assert!(matches!(prove_list_element(leaves, leaves.len()), Err(ProofError::NotCovered { .. })));
    }
}

#[test]
fn narrowed_proof_equals_proof_from_the_store() {
    let history = History::new(19);
    for leaf_count in 1..=19 {
        for range in list_subranges(0..leaf_count) {
            let proof = history.prove(leaf_count, range.clone()).unwrap();
            let narrow =
                |subrange| narrow_range_proof(leaf_count, range.start, history.get_leaves(&range), &proof, subrange);
            for subrange in list_subranges(range.clone()) {
                assert_eq!(narrow(subrange.clone()), history.prove(leaf_count, subrange));
            }
            assert!(narrow(range.start..range.end + 1).is_err());
        }
    }
}

#[test]
fn pruned_prefix_needs_only_its_peaks() {
    let history = History::new(40);
    for pruned_count in 0..40 {
        let peaks: Vec<_> = list_peak_positions(pruned_count).collect();
        let get_node = |position| {
            (position >= count_nodes(pruned_count) || peaks.contains(&position))
                .then(|| history.nodes[position as usize])
        };
        for range in list_subranges(pruned_count..40) {
            assert_eq!(prove_range(40, range.clone(), get_node), history.prove(40, range));
        }
    }
}

#[test]
fn locates_the_leaf_that_created_each_node() {
    for leaf_index in (0..300).chain([(1 << 40) - 1, MAX_LEAF_COUNT - 1]) {
        for level in 0..=u64::trailing_ones(leaf_index) {
            assert_eq!(locate_node(count_nodes(leaf_index) + u64::from(level)), (leaf_index, level as usize));
        }
    }
}

#[test]
fn f28_proof_reads_are_logarithmic_in_the_leaf_count() {
    for leaf_count in [100_000u64, 10_000_001, (1 << 27) - 1, MAX_LEAF_COUNT - 1] {
        for start in [0, leaf_count / 3, leaf_count - 100] {
            let mut read_count = 0;
            let count_read = |position| {
                read_count += 1;
                Some(hash_number(position))
            };
            prove_range(leaf_count, start..start + 100, count_read).unwrap();
            assert!(read_count <= 2 * leaf_count.ilog2() + 8, "{read_count} reads for {leaf_count} leaves");
        }
    }
}
