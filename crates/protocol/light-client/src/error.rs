//! Why data about the base layer was refused.

use interlane_primitives::{CertificateError, ChainIndex, Height, UnsupportedRules};

/// A failed check of data that came from an untrusted node.
#[derive(Debug, thiserror::Error)]
pub enum VerificationError {
    #[error("invalid log certificate: {0}")]
    Certificate(#[from] CertificateError),
    #[error("the header at height {height} is not linked to the expected block")]
    BrokenLink { height: Height },
    #[error("no header of the finality proof names its predecessor as finalized")]
    NotFinalized,
    #[error("the header at height {height} is later than the end of validator epoch {epoch}, which certified it")]
    RetiredValidators { epoch: u64, height: Height },
    #[error("wrong block height: expected {expected}, actual {actual}")]
    WrongHeight { expected: Height, actual: Height },
    #[error("the chains listed for height {height} are not the requested chains of that block")]
    WrongChains { height: Height },
    #[error("the record of chain index {index} is not under the chains_root at height {height}")]
    RecordNotIncluded { index: ChainIndex, height: Height },
    #[error("the inputs of chain index {index} at height {height} do not lead to its input hash")]
    WrongInputs { index: ChainIndex, height: Height },
    #[error("the registry does not match the registry_hash at height {height}")]
    WrongRegistry { height: Height },
    /// The header is authentic, so no other node can give a usable answer.
    #[error(transparent)]
    UnsupportedRules(#[from] UnsupportedRules),
    #[error("the history table does not match the header at height {height}")]
    WrongHistory { height: Height },
    #[error("the settlement state at height {height} does not have a hash that the next header states")]
    WrongSettlement { height: Height },
    #[error("the inputs of chain index {chain} do not lead to the input hash of block {last_number}")]
    WrongInputPage { chain: ChainIndex, last_number: u64 },
}

impl VerificationError {
    /// Returns whether the data may be valid, but needs handovers that the light client lacks.
    pub fn is_unknown_epoch(&self) -> bool {
        matches!(self, Self::Certificate(CertificateError::UnknownEpoch { .. }))
    }
}
