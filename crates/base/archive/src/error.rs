//! Why history could not be read or written.

use interlane_follower::{FeedError, FetchError, VerificationError};
use interlane_network::NetworkError;
use interlane_primitives::{ChainIndex, Hash, Height, NetworkId};
use interlane_wire::RequestError;

/// Why the validators and storage nodes did not supply a page of the log.
#[derive(Debug, thiserror::Error)]
pub enum SourceError {
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error("cannot read the whole log: {0}")]
    Feed(#[from] FeedError),
    #[error("no validator has sent a block for {timeout_s} s, at finalized height {height}")]
    FeedTimeout { height: Height, timeout_s: u64 },
    #[error(transparent)]
    Storage(#[from] interlane_availability::FetchError),
    #[error("every storage node of its group has pruned batch {0}")]
    BatchPruned(Hash),
    #[error(transparent)]
    Snapshot(#[from] interlane_snapshot::SnapshotError),
    #[error(
        "the oldest blocks are pruned, and no later state is certified yet; that takes rules version 4, and a snapshot \
         of every chain"
    )]
    NoOrigin,
    #[error("the nodes' answers do not fit together: {0}")]
    Invalid(SegmentError),
}

impl SourceError {
    /// Returns whether the nodes have deleted the requested blocks or batches.
    pub fn is_pruned(&self) -> bool {
        matches!(
            self,
            Self::BatchPruned(_)
                | Self::Feed(FeedError::Pruned { .. })
                | Self::Fetch(FetchError::Network(NetworkError::Refused(RequestError::Pruned(_))))
        )
    }
}

/// Why the bytes of an object are not those that an archiver has written.
#[derive(Debug, thiserror::Error)]
pub enum SegmentError {
    #[error("malformed: {0}")]
    Malformed(#[from] std::io::Error),
    #[error(transparent)]
    Verification(#[from] VerificationError),
    #[error("the body at height {height} does not match its header")]
    WrongBody { height: Height },
    #[error("the batches of chain index {index} are not those that the blocks order")]
    WrongBatches { index: ChainIndex },
}

/// Why an operation on an archive failed. `object` is the location, followed by the object's name.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("cannot access {object}: {cause}")]
    Unavailable { object: String, cause: String },
    #[error("{object} is missing")]
    Missing { object: String },
    #[error("{object} is invalid: {cause}")]
    Invalid { object: String, cause: SegmentError },
    #[error("{object} belongs to another network: expected {expected}, actual {actual}")]
    WrongNetwork { object: String, expected: NetworkId, actual: NetworkId },
    #[error(
        "{0}, and the network has pruned its blocks; restore the object, name another copy in archive.sources, \
         or set a new archive.location"
    )]
    Irreparable(Box<Self>),
    #[error("the base layer still records height {recorded_height} for an earlier archive of this key")]
    EarlierClaim { recorded_height: Height },
    #[error(transparent)]
    Source(#[from] SourceError),
}

impl ArchiveError {
    /// Returns whether the storage has answered, without the expected object.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Missing { .. } | Self::Invalid { .. })
    }
}

pub(crate) fn describe_malformed(cause: impl ToString) -> SegmentError {
    std::io::Error::other(cause.to_string()).into()
}
