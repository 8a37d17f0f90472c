//! Proofs of scattered leaves of a mountain range, and the nodes that a store keeps to make them later.
//!
//! As in a range proof, a proof is the hash of each maximal span without a proved leaf, from left to right. Leaf indexes
//! are strictly increasing.

use std::collections::BTreeMap;
use std::ops::Range;

use interlane_primitives::{Hash, QueueHead};

use crate::error::ProofError;
use crate::mountain_range::{hash_root, read_span, split_span};
use crate::node_hash::{NodeTag, hash_node};
use crate::{MAX_LEAF_COUNT, MountainRange, count_nodes, list_peak_positions};

/// Proves the leaves at `indexes` against the root of the first `leaf_count` leaves. `get_node` reads by position.
pub fn prove_leaves(
    leaf_count: u64,
    indexes: &[u64],
    mut get_node: impl FnMut(u64) -> Option<Hash>,
) -> Result<Vec<Hash>, ProofError> {
    check_indexes(leaf_count, indexes.iter().copied())?;
    let (mut proof, mut spans) = (Vec::new(), vec![(0..leaf_count, indexes)]);
    while let Some((span, indexes)) = spans.pop() {
        if indexes.is_empty() {
            proof.push(read_span(span, &mut get_node)?);
        } else if span.end - span.start > 1 {
            let (left, right) = split_span(span);
            let (left_indexes, right_indexes) = indexes.split_at(indexes.partition_point(|&index| index < right.start));
            spans.extend([(right, right_indexes), (left, left_indexes)]);
        }
    }
    Ok(proof)
}

/// Returns the head under which `proof` places `leaves`, each given with its index. The caller authenticates it.
pub fn compute_proved_head(leaf_count: u64, leaves: &[(u64, Hash)], proof: &[Hash]) -> Result<QueueHead, ProofError> {
    let top = fold_proof(leaf_count, leaves, proof, |_, _| ())?;
    Ok(QueueHead { leaf_count, root: hash_root(leaf_count, &top) })
}

/// Like [`compute_proved_head`], and also returns by position each complete subtree that the proof reveals.
pub fn compute_proved_nodes(
    leaf_count: u64,
    leaves: &[(u64, Hash)],
    proof: &[Hash],
) -> Result<(QueueHead, BTreeMap<u64, Hash>), ProofError> {
    let mut nodes = BTreeMap::new();
    let top = fold_proof(leaf_count, leaves, proof, |span, hash| {
        nodes.extend((span.end - span.start).is_power_of_two().then(|| (get_position(span), hash)));
    })?;
    Ok((QueueHead { leaf_count, root: hash_root(leaf_count, &top) }, nodes))
}

/// Returns how many nodes of a proof are to the right of its last leaf, which has `index`. Only they depend on `leaf_count`.
pub fn count_trailing_nodes(leaf_count: u64, index: u64) -> Result<usize, ProofError> {
    Ok(prove_leaves(leaf_count, &[index], |_| Some(Hash::ZERO))?.len() - index.count_ones() as usize)
}

/// Derives the proof of `kept_indexes`, which must be among those of `leaves`, from the `proof` of `leaves`.
pub fn narrow_leaf_proof(
    leaf_count: u64,
    leaves: &[(u64, Hash)],
    proof: &[Hash],
    kept_indexes: &[u64],
) -> Result<Vec<Hash>, ProofError> {
    let mut outside: Vec<(u64, Hash)> = Vec::new();
    fold_proof(leaf_count, leaves, proof, |span, hash| {
        let next_index = kept_indexes.get(kept_indexes.partition_point(|&index| index < span.start));
        if next_index.is_none_or(|&index| index >= span.end) {
            // A parent is visited after its children, and replaces them.
            outside.truncate(outside.partition_point(|(span_start, _)| *span_start < span.start));
            outside.push((span.start, hash));
        }
    })?;
    Ok(outside.into_iter().map(|(_, hash)| hash).collect())
}

/// Returns, in increasing order, the positions of the peaks of `leaf_count` leaves, of every node between them and the
/// leaves at `indexes`, and of those nodes' siblings.
///
/// With all later nodes, they prove any of those leaves under any later root.
pub fn list_path_positions(leaf_count: u64, indexes: &[u64]) -> Vec<u64> {
    let mut positions = Vec::new();
    let mut spans = Vec::from_iter(iter_peak_spans(leaf_count));
    while let Some(span) = spans.pop() {
        positions.push(get_position(&span));
        let next_index = indexes.get(indexes.partition_point(|&index| index < span.start));
        if span.end - span.start > 1 && next_index.is_some_and(|&index| index < span.end) {
            spans.extend(<[_; 2]>::from(split_span(span)));
        }
    }
    positions.sort_unstable();
    positions
}

/// Returns the peaks of `range`, and those of the untrusted `nodes`, by position, that hash up to a peak.
pub fn select_authentic_nodes(range: &MountainRange, nodes: &BTreeMap<u64, Hash>) -> BTreeMap<u64, Hash> {
    let mut authentic = BTreeMap::from_iter(list_peak_positions(range.leaf_count()).zip(range.peaks().iter().copied()));
    let mut spans = Vec::from_iter(iter_peak_spans(range.leaf_count()));
    while let Some(span) = spans.pop() {
        if span.end - span.start == 1 {
            continue;
        }
        let (parent, children) = (authentic[&get_position(&span)], <[_; 2]>::from(split_span(span)));
        if let [Some(left), Some(right)] = children.each_ref().map(|child| nodes.get_key_value(&get_position(child)))
            && hash_node(NodeTag::RangeBranch, left.1, right.1) == parent
        {
            authentic.extend([(*left.0, *left.1), (*right.0, *right.1)]);
            spans.extend(children);
        }
    }
    authentic
}

fn iter_peak_spans(leaf_count: u64) -> impl Iterator<Item = Range<u64>> {
    (0..u64::BITS).rev().filter(move |level| leaf_count >> level & 1 == 1).map(move |level| {
        let end = leaf_count >> level << level;
        end - (1 << level)..end
    })
}

/// `span` is a complete subtree.
fn get_position(span: &Range<u64>) -> u64 {
    count_nodes(span.end - 1) + u64::from((span.end - span.start).ilog2())
}

fn check_indexes(leaf_count: u64, indexes: impl DoubleEndedIterator<Item = u64> + Clone) -> Result<(), ProofError> {
    if leaf_count > MAX_LEAF_COUNT {
        return Err(ProofError::LeafCount { maximum: MAX_LEAF_COUNT, actual: leaf_count });
    }
    let (start, end) =
        (indexes.clone().next().unwrap_or(0), indexes.clone().next_back().map_or(0, |last| last.saturating_add(1)));
    if end == 0 || end > leaf_count || !indexes.is_sorted_by(|left, right| left < right) {
        return Err(ProofError::NotCovered { start, end, leaf_count });
    }
    Ok(())
}

/// Returns the hash of the span `0..leaf_count`, and calls `visit` in post-order for every span on the way.
fn fold_proof(
    leaf_count: u64,
    leaves: &[(u64, Hash)],
    proof: &[Hash],
    mut visit: impl FnMut(&Range<u64>, Hash),
) -> Result<Hash, ProofError> {
    check_indexes(leaf_count, leaves.iter().map(|leaf| leaf.0))?;
    let mut nodes = proof.iter();
    let top = fold_span(0..leaf_count, leaves, &mut nodes, &mut visit)
        .ok_or(ProofError::TooFewNodes { actual: proof.len() })?;
    match nodes.len() {
        0 => Ok(top),
        unused_count => Err(ProofError::TooManyNodes { maximum: proof.len() - unused_count, actual: proof.len() }),
    }
}

fn fold_span(
    span: Range<u64>,
    leaves: &[(u64, Hash)],
    nodes: &mut std::slice::Iter<Hash>,
    visit: &mut impl FnMut(&Range<u64>, Hash),
) -> Option<Hash> {
    let hash = if leaves.is_empty() {
        *nodes.next()?
    } else if span.end - span.start == 1 {
        leaves[0].1
    } else {
        let (left, right) = split_span(span.clone());
        let (left_leaves, right_leaves) = leaves.split_at(leaves.partition_point(|leaf| leaf.0 < right.start));
        let left = fold_span(left, left_leaves, nodes, visit)?;
        hash_node(NodeTag::RangeBranch, &left, &fold_span(right, right_leaves, nodes, visit)?)
    };
    visit(&span, hash);
    Some(hash)
}
