//! Violations, and the reasons why an audit cannot reach a verdict.

use interlane_archive::{ArchiveError, LocationError, SourceError};
use interlane_execution::GenesisError;
use interlane_primitives::{ChainId, Hash, Height, NetworkId};
use interlane_rollup_state::StorageError;
use interlane_settlement::ConfigurationError;
use serde::Serialize;

/// A property that the audit checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, derive_more::Display)]
#[serde(rename_all = "camelCase")]
pub enum Promise {
    #[display("P1 (one outcome for every sent message)")]
    OneOutcome,
    #[display("P2 (nothing executes unproved or twice)")]
    ProvedOnce,
    #[display("P3 (nonce order)")]
    NonceOrder,
    #[display("P4 (execution or refund, by the deadline)")]
    Deadline,
    #[display("P5 (supply)")]
    Supply,
    #[display("the rule that every commitment matches re-execution")]
    CorrectCommitment,
    #[display("the rule that slots form one chain")]
    OneSlotChain,
}

/// The first finalized height at which a promise does not hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[error("violation of {promise} at base height {height}: {detail}")]
pub struct Violation {
    pub promise: Promise,
    pub height: Height,
    pub detail: String,
}

/// Returns a [`Violation`] of `promise` at `height` from the enclosing function, unless `condition` holds.
macro_rules! ensure_promise {
    ($condition:expr, $promise:ident, $height:expr, $($detail:tt)+) => {
        if !$condition {
            let detail = format!($($detail)+);
            return Err($crate::Violation { promise: $crate::Promise::$promise, height: $height, detail }.into());
        }
    };
}
pub(crate) use ensure_promise;

/// Why an audit did not pass. Only [`Self::Violation`] is a verdict on the network.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error(transparent)]
    Violation(#[from] Violation),
    #[error(transparent)]
    Configuration(#[from] ConfigurationError),
    #[error("cannot read allocation file {hash} of chain {chain}: {error}")]
    Allocation { chain: ChainId, hash: Hash, error: std::io::Error },
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    Source(#[from] SourceError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Location(#[from] LocationError),
    #[error("{source_error}, and {archive_error}")]
    AllSources { source_error: Box<SourceError>, archive_error: Box<ArchiveError> },
    #[error("the archive's block at height {height} does not extend the audited log")]
    ForeignBlock { height: Height },
    #[error("cannot use the audit's stored state: {0}")]
    Storage(StorageError),
    #[error("the stored audit belongs to another network: expected {expected}, actual {actual}")]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error("the log page lacks batch {digest}")]
    MissingBatch { digest: Hash },
}

impl AuditError {
    /// Returns whether the archives or the network have failed to supply data, which they may supply later.
    pub(crate) fn is_read_failure(&self) -> bool {
        match self {
            Self::Archive(error) => !matches!(error, ArchiveError::WrongNetwork { .. }),
            error => matches!(error, Self::Source(_) | Self::AllSources { .. }),
        }
    }
}

impl From<StorageError> for AuditError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

impl From<std::io::Error> for AuditError {
    fn from(error: std::io::Error) -> Self {
        Self::Storage(error.into())
    }
}
