use interlane_execution::{GenesisError, RestoreError};
use interlane_history::HistoryError;
use interlane_primitives::Hash;
use interlane_primitives::codec::DecodeError;

/// Why a state could not be built, or the node's data directory could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("state storage failed: {0}")]
    Io(#[from] std::io::Error),
    #[error("unreadable stored state: {0}")]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    History(#[from] HistoryError),
    #[error("invalid stored state: {0}")]
    Restore(#[from] RestoreError),
    #[error("wrong root at block {number}: expected {expected}, actual {actual}")]
    WrongRoot { number: u64, expected: Hash, actual: Hash },
    #[error("no state has been stored yet")]
    NotStored,
    #[error("the history ends below block {0}")]
    BlockNotInHistory(u64),
    #[error("cannot read the allocation file: {0}")]
    Allocation(std::io::Error),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
}

impl StorageError {
    /// Returns whether the chain's allocation file is missing or wrong, which only an administrator can repair.
    pub fn is_allocation_error(&self) -> bool {
        matches!(self, Self::Allocation(_) | Self::Genesis(_))
    }
}
