//! Why a node cannot use its disk.

use interlane_execution::RestoreError;
use interlane_history::HistoryError;
use interlane_primitives::codec::DecodeError;

/// Why the node's data directory could not be read or written.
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
}
