//! An append-only Merkle mountain range with proofs of contiguous leaf ranges.
//!
//! The tree has the shape of RFC 6962: a span of leaves splits after the largest power of two below its length. The
//! root also binds the leaf count. Complete subtrees never change, and are numbered in the order of their creation:
//!
//! ```text
//!       6
//!     2   5     9
//!    0 1 3 4   7 8   10      positions of the nodes of 7 leaves; the peaks are 6, 9 and 10
//! ```
//!
//! A proof is the hash of each maximal span outside the range, from left to right. It carries no positions: the
//! verifier derives the shape from the leaf count and the range, and must use every node.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Hash, QueueHead};

use crate::error::{ProofError, check_root};
use crate::node_hash::{NodeTag, hash_node};

/// Leaves in one mountain range. The limit keeps node positions within `u64`.
pub const MAX_LEAF_COUNT: u64 = 1 << 62;

/// The peaks of a mountain range: enough to append and to compute the root. The caller stores the other nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MountainRange {
    leaf_count: u64,
    /// One for each set bit of `leaf_count`, highest first.
    peaks: Vec<Hash>,
}

impl MountainRange {
    /// Resumes a range from the nodes at [`list_peak_positions`], unless their number does not fit `leaf_count`.
    pub fn from_peaks(leaf_count: u64, peaks: Vec<Hash>) -> Option<Self> {
        let is_valid = leaf_count <= MAX_LEAF_COUNT && peaks.len() == leaf_count.count_ones() as usize;
        is_valid.then_some(Self { leaf_count, peaks })
    }

    /// Returns the number of leaves.
    pub fn leaf_count(&self) -> u64 {
        self.leaf_count
    }

    /// Returns the peaks, highest first.
    pub fn peaks(&self) -> &[Hash] {
        &self.peaks
    }

    /// Appends `leaf`, and pushes it and its completed ancestors to `new_nodes`.
    ///
    /// They have consecutive positions, starting at [`count_nodes`] of the leaf's index.
    pub fn append(&mut self, leaf: Hash, new_nodes: &mut Vec<Hash>) {
        let kept_count = self.peaks.len() - self.leaf_count.trailing_ones() as usize;
        let mut node = leaf;
        new_nodes.push(node);
        for peak in self.peaks.drain(kept_count..).rev() {
            node = hash_node(NodeTag::RangeBranch, &peak, &node);
            new_nodes.push(node);
        }
        self.peaks.push(node);
        self.leaf_count += 1;
    }

    /// Returns the leaf count and the root, which is zero without leaves.
    pub fn compute_head(&self) -> QueueHead {
        let top = self.peaks.iter().rev().copied().reduce(|right, left| hash_node(NodeTag::RangeBranch, &left, &right));
        QueueHead { leaf_count: self.leaf_count, root: top.map_or(Hash::ZERO, |top| hash_root(self.leaf_count, &top)) }
    }
}

// The peak count is implied by the leaf count, so no encoding can break the invariant between them.
impl BorshSerialize for MountainRange {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.leaf_count.serialize(writer)?;
        self.peaks.iter().try_for_each(|peak| peak.serialize(writer))
    }
}

impl BorshDeserialize for MountainRange {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let leaf_count = u64::deserialize_reader(reader)?;
        let peaks = (0..leaf_count.count_ones()).map(|_| Hash::deserialize_reader(reader)).collect::<Result<_, _>>()?;
        Ok(Self { leaf_count, peaks })
    }
}

/// Returns the number of nodes of `leaf_count` leaves, which is also the position of the leaf with that index.
pub fn count_nodes(leaf_count: u64) -> u64 {
    leaf_count.saturating_mul(2) - u64::from(leaf_count.count_ones())
}

/// Returns the index of the leaf whose append created the node at `position`, and the node's level above that leaf.
pub fn locate_node(position: u64) -> (u64, usize) {
    let leaf_index = (0..MAX_LEAF_COUNT.ilog2()).rev().fold(0, |index, bit| {
        let candidate = index | 1 << bit;
        if count_nodes(candidate) <= position { candidate } else { index }
    });
    (leaf_index, (position - count_nodes(leaf_index)) as usize)
}

/// Returns the positions of the peaks of `leaf_count` leaves, in increasing order.
///
/// Proofs of leaves from index `leaf_count` on read no other node below `count_nodes(leaf_count)`, so a store that
/// prunes a prefix keeps only these.
pub fn list_peak_positions(leaf_count: u64) -> impl Iterator<Item = u64> {
    (0..u64::BITS)
        .rev()
        .filter(move |level| leaf_count >> level & 1 == 1)
        .map(move |level| count_nodes(leaf_count >> level << level) - 1)
}

/// Proves the leaves in `range` against the root of the first `leaf_count` leaves. `get_node` reads by position.
pub fn prove_range(
    leaf_count: u64,
    range: Range<u64>,
    mut get_node: impl FnMut(u64) -> Option<Hash>,
) -> Result<Vec<Hash>, ProofError> {
    check_range(leaf_count, &range)?;
    let mut proof = Vec::new();
    let mut spans = Vec::new();
    spans.push(0..leaf_count);
    while let Some(span) = spans.pop() {
        if is_disjoint(&span, &range) {
            proof.push(read_span(span, &mut get_node)?);
        } else if span.start < range.start || span.end > range.end {
            let (left, right) = split_span(span);
            spans.extend([right, left]);
        }
    }
    Ok(proof)
}

/// Checks that `leaves` are the leaves from index `start` under `head`.
pub fn verify_range(head: &QueueHead, start: u64, leaves: &[Hash], proof: &[Hash]) -> Result<(), ProofError> {
    let top = fold_proof(head.leaf_count, start, leaves, proof, |_, _| ())?;
    check_root(head.root, hash_root(head.leaf_count, &top))
}

/// Derives the proof of `subrange` from the `proof` of `leaves`, which begin at index `start` and include `subrange`.
pub fn narrow_range_proof(
    leaf_count: u64,
    start: u64,
    leaves: &[Hash],
    proof: &[Hash],
    subrange: Range<u64>,
) -> Result<Vec<Hash>, ProofError> {
    if subrange.is_empty() || subrange.start < start || subrange.end - start > leaves.len() as u64 {
        return Err(ProofError::NotCovered { start: subrange.start, end: subrange.end, leaf_count });
    }
    let mut outside: Vec<(u64, Hash)> = Vec::new();
    fold_proof(leaf_count, start, leaves, proof, |span, hash| {
        if is_disjoint(span, &subrange) {
            // A parent is visited after its children, and replaces them.
            outside.truncate(outside.partition_point(|(span_start, _)| *span_start < span.start));
            outside.push((span.start, hash));
        }
    })?;
    Ok(outside.into_iter().map(|(_, hash)| hash).collect())
}

/// Returns the hash of the span `0..leaf_count`, and calls `visit` in post-order for every span on the way.
fn fold_proof(
    leaf_count: u64,
    start: u64,
    leaves: &[Hash],
    proof: &[Hash],
    mut visit: impl FnMut(&Range<u64>, Hash),
) -> Result<Hash, ProofError> {
    let range = start..start.saturating_add(leaves.len() as u64);
    check_range(leaf_count, &range)?;
    let mut nodes = proof.iter();
    let top = fold_span(0..leaf_count, &range, leaves, &mut nodes, &mut visit)
        .ok_or(ProofError::TooFewNodes { actual: proof.len() })?;
    match nodes.len() {
        0 => Ok(top),
        unused_count => Err(ProofError::TooManyNodes { maximum: proof.len() - unused_count, actual: proof.len() }),
    }
}

fn fold_span(
    span: Range<u64>,
    range: &Range<u64>,
    leaves: &[Hash],
    nodes: &mut std::slice::Iter<Hash>,
    visit: &mut impl FnMut(&Range<u64>, Hash),
) -> Option<Hash> {
    let hash = if is_disjoint(&span, range) {
        *nodes.next()?
    } else if span.end - span.start == 1 {
        leaves[(span.start - range.start) as usize]
    } else {
        let (left, right) = split_span(span.clone());
        let left = fold_span(left, range, leaves, nodes, visit)?;
        hash_node(NodeTag::RangeBranch, &left, &fold_span(right, range, leaves, nodes, visit)?)
    };
    visit(&span, hash);
    Some(hash)
}

pub(crate) fn read_span(span: Range<u64>, get_node: &mut impl FnMut(u64) -> Option<Hash>) -> Result<Hash, ProofError> {
    let length = span.end - span.start;
    if length.is_power_of_two() {
        let position = count_nodes(span.end - 1) + u64::from(length.ilog2());
        return get_node(position).ok_or(ProofError::MissingNode { position });
    }
    let (left, right) = split_span(span);
    Ok(hash_node(NodeTag::RangeBranch, &read_span(left, get_node)?, &read_span(right, get_node)?))
}

fn check_range(leaf_count: u64, range: &Range<u64>) -> Result<(), ProofError> {
    if leaf_count > MAX_LEAF_COUNT {
        return Err(ProofError::LeafCount { maximum: MAX_LEAF_COUNT, actual: leaf_count });
    }
    if range.is_empty() || range.end > leaf_count {
        return Err(ProofError::NotCovered { start: range.start, end: range.end, leaf_count });
    }
    Ok(())
}

pub(crate) fn split_span(span: Range<u64>) -> (Range<u64>, Range<u64>) {
    let middle = span.start + (1 << (span.end - span.start - 1).ilog2());
    (span.start..middle, middle..span.end)
}

fn is_disjoint(span: &Range<u64>, range: &Range<u64>) -> bool {
    span.end <= range.start || range.end <= span.start
}

pub(crate) fn hash_root(leaf_count: u64, top: &Hash) -> Hash {
    hash_node(NodeTag::RangeRoot, &Hash::left_padding_from(&leaf_count.to_be_bytes()), top)
}
