//! Errors of proof construction and verification.

use interlane_primitives::Hash;

/// Why a proof could not be built or was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("leaf range {start}..{end} is empty or not covered by a root of {leaf_count} leaves")]
    NotCovered { start: u64, end: u64, leaf_count: u64 },
    #[error("leaf count {actual} exceeds the maximum {maximum}")]
    LeafCount { maximum: u64, actual: u64 },
    #[error("node store has no node at position {position}")]
    MissingNode { position: u64 },
    #[error("proof with {actual} nodes is too short")]
    TooFewNodes { actual: usize },
    #[error("proof has too many nodes: expected at most {maximum}, actual {actual}")]
    TooManyNodes { maximum: usize, actual: usize },
    #[error("proof leads to another root: expected {expected}, actual {actual}")]
    RootMismatch { expected: Hash, actual: Hash },
}

pub(crate) fn check_root(expected: Hash, actual: Hash) -> Result<(), ProofError> {
    if expected == actual { Ok(()) } else { Err(ProofError::RootMismatch { expected, actual }) }
}
