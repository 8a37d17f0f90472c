//! Why history could not be read or extended.

use interlane_channel::DeliveryError;
use interlane_primitives::codec::DecodeError;
use interlane_primitives::{ChainId, QueueId};

pub(crate) type Result<T> = std::result::Result<T, HistoryError>;

/// Why history could not be read or extended.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("history storage failed: {0}")]
    Io(#[from] std::io::Error),
    #[error("unreadable history: {0}")]
    Decode(#[from] DecodeError),
    #[error("corrupt history: {0}")]
    Corrupt(String),
    #[error("pruned history unavailable: block {number} is below this node's earliest block {earliest}")]
    BlockPruned { number: u64, earliest: u64 },
    #[error("pruned history unavailable: entry {index} of {queue} is below this node's earliest entry {earliest}")]
    EntryPruned { queue: QueueId, index: u64, earliest: u64 },
    #[error("gap in the history of chain {chain}: expected block {expected}, actual {actual}")]
    BlockGap { chain: ChainId, expected: u64, actual: u64 },
    #[error("gap in {queue}: expected entry {expected}, actual {actual}")]
    EntryGap { queue: QueueId, expected: u64, actual: u64 },
    #[error("the snapshot of {queue} does not match the committed queue head")]
    InvalidSnapshot { queue: QueueId },
    #[error("the copy of block {number} of chain {chain} does not match its hash")]
    InvalidBlock { chain: ChainId, number: u64 },
    #[error("a request may read at most {} keys of an old state", crate::MAX_PAST_READS)]
    TooManyPastReads,
    #[error(transparent)]
    Delivery(#[from] DeliveryError),
}
