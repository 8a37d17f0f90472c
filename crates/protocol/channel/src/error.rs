//! Why a message or a delivery is refused.

use interlane_merkle::ProofError;
use interlane_primitives::{BlockRef, ChainId, ChainIndex, Hash, Height, QueueId};

/// Why a source refuses a message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("destination {chain} is the source chain")]
    OwnChain { chain: ChainId },
    #[error("deadline {deadline_ms} ms is not after the block timestamp {timestamp_ms} ms")]
    PastDeadline { deadline_ms: u64, timestamp_ms: u64 },
    #[error("payload is too large: maximum {maximum} bytes, actual {actual}")]
    PayloadTooLarge { maximum: usize, actual: usize },
    #[error("a message with a payload needs a gas limit above 0")]
    PayloadWithoutGas,
    #[error("gas limit is too high: maximum {maximum}, actual {actual}")]
    GasLimitTooHigh { maximum: u64, actual: u64 },
    #[error("callback gas limit is too high: maximum {maximum}, actual {actual}")]
    CallbackGasLimitTooHigh { maximum: u64, actual: u64 },
    #[error("wrong nonce for {queue}: expected {expected}, actual {actual}")]
    WrongNonce { queue: QueueId, expected: u64, actual: u64 },
}

/// Why a delivery is refused or cannot be built.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeliveryError {
    #[error("delivery has too many {measure}: maximum {maximum}, actual {actual}")]
    TooLarge { measure: &'static str, maximum: u64, actual: u64 },
    #[error("range proof: {0}")]
    RangeProof(ProofError),
    #[error("channel proof: {0}")]
    ChannelProof(ProofError),
    #[error("chain proof: {0}")]
    ChainProof(ProofError),
    #[error("release proof: {0}")]
    ReleaseProof(ProofError),
    #[error("the delivery does not prove that the producer released the value of its entries")]
    MissingReleaseProof,
    #[error("entry {index} of {queue} names another source, destination or nonce")]
    MisplacedMessage { queue: QueueId, index: u64 },
    #[error("header at height {height} is not finalized: the anchor is at height {anchor_height}")]
    NotFinalized { height: Height, anchor_height: Height },
    #[error("header at height {height} is too old: the proof window starts at height {minimum_height}")]
    HeaderTooOld { height: Height, minimum_height: Height },
    #[error("wrong header at height {}: expected {expected}, actual {}", actual.height, actual.hash)]
    WrongHeader { expected: Hash, actual: BlockRef },
    #[error("delivery is for another chain: expected {expected}, actual {actual}")]
    WrongConsumer { expected: ChainId, actual: ChainId },
    #[error("nonce gap in {queue}: expected {expected}, actual {actual}")]
    NonceGap { queue: QueueId, expected: u64, actual: u64 },
    #[error("{queue} are consumed up to {consumed_count}, and the delivery ends at {end}")]
    AlreadyConsumed { queue: QueueId, consumed_count: u64, end: u64 },
    #[error("outbox store has no entry {index} of {queue}")]
    MissingEntry { queue: QueueId, index: u64 },
    #[error("delivery pool has no room for entries {start}.. of {queue}; retry later")]
    PoolFull { queue: QueueId, start: u64 },
}

/// A stored or received channel names an index that no chain can have.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("peer index {0} is outside the outbox tree")]
pub struct PeerIndexError(pub ChainIndex);
