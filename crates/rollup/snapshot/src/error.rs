//! The errors of this crate.

use interlane_merkle::ProofError;
use interlane_network::NetworkError;
use interlane_primitives::codec::DecodeError;
use interlane_primitives::{ChainId, Hash, QueueId};
use interlane_rollup_state::StorageError;
use interlane_wire::RequestError;

/// Why a snapshot could not be read, fetched or accepted.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    History(#[from] interlane_history::HistoryError),
    #[error(transparent)]
    Outbox(#[from] interlane_channel::DeliveryError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error(transparent)]
    Refused(#[from] RequestError),
    #[error(transparent)]
    Finality(#[from] interlane_light_client::VerificationError),
    #[error("invalid proof of queue entries: {0}")]
    Proof(#[from] ProofError),
    #[error("invalid manifest: {0}")]
    InvalidManifest(&'static str),
    #[error("the entries of a state chunk are malformed, or do not have the hash {0}")]
    InvalidStateChunk(Hash),
    #[error("invalid chunk of the {queue}: {cause}")]
    InvalidQueueChunk { queue: QueueId, cause: &'static str },
    #[error("the code with hash {0} is missing or wrong")]
    InvalidCode(Hash),
    #[error("the receipts are not those of block {0}")]
    InvalidReceipts(u64),
    #[error(
        "the transfer of block {block_number} is slow, and too few verifiers have that block to exclude faulty sources"
    )]
    UnverifiedSources { block_number: u64 },
    #[error("no node has a snapshot of chain {chain} at block {block_number}")]
    NoSource { chain: ChainId, block_number: u64 },
}

impl From<SnapshotError> for RequestError {
    fn from(error: SnapshotError) -> Self {
        match error {
            SnapshotError::Refused(refusal) => refusal,
            SnapshotError::History(_) | SnapshotError::Proof(_) => Self::NotFound(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}
