//! What rollup nodes answer, including the ledger's node inside each validator.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{
    BlockRef, Bytes, ChainId, ChainIndex, ChainRecord, ChannelRecord, Delivery, Hash, Height, Inclusion, IndexSubtree,
    Message, QueueId, ReturnReason,
};

use crate::RequestError;
use crate::base::ChainFilter;

crate::define_methods! {
    400: SubscribeChannels => ChannelsUpdate,
    401: GetChannels => ChannelProofs,
    402: GetDeliveries => Vec<Result<Arc<Delivery>, RequestError>>,
    404: GetOlderEntries => Option<Bytes>,
    405: GetOlderBlocks => Bytes,
    406: GetHistoryStatus => HistoryStatus,
    407: GetBlockSummaries => Vec<BlockSummary>,
    420: GetOutcomes => ChannelOutcomes,
    421: GetOutcomeProof => Bytes,
    422: SimulateEntries => SimulatedHop,
}

/// Ranges in one [`GetDeliveries`].
pub const MAX_REQUESTED_RANGES: usize = 8192;

/// Subscription: the channel records of `chains`, as soon as a base block commits them, finalized or not.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubscribeChannels {
    pub chains: Vec<ChainId>,
    /// A record is sent only if this selects its chain or its peer.
    pub filter: ChainFilter,
    /// The node waits this long after each round of updates, and merges the changes meanwhile.
    pub min_interval_ms: u32,
}

/// One item of [`SubscribeChannels`]: the subscribed chains whose outbox root under `header` is new to the subscriber.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChannelsUpdate {
    pub header: BlockRef,
    pub chains: Vec<ChainChannels>,
}

/// The changes to one chain's outbox. A subscriber that applies them can recompute the committed outbox root.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChainChannels {
    pub chain: ChainId,
    /// Whether `channels` replaces every earlier record, as it does at first and after a reorg.
    pub is_complete: bool,
    /// Records by the peer's index.
    pub channels: Vec<(ChainIndex, ChannelRecord)>,
    /// The changed hashes over the records that the subscription's filter excludes.
    pub subtrees: Vec<IndexSubtree>,
}

/// Call: some channel records of `chain`, under the newest finalized header that the node has executed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetChannels {
    pub chain: ChainId,
    pub peers: Vec<ChainId>,
}

/// The answer to [`GetChannels`]. It omits peers that have no record.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChannelProofs {
    pub header: BlockRef,
    pub chain: Inclusion<ChainRecord>,
    pub channels: Vec<Inclusion<ChannelRecord>>,
}

/// Call, from registered nodes only: an encoded page of the entries of `queue` that ends before the index `end`, with the
/// paths of their releases to the peaks of the first `release_count`. It is absent if the node retains no such entry.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetOlderEntries {
    pub queue: QueueId,
    pub end: u64,
    pub release_count: u64,
    /// No page is served whose entries are known to have been resolved before this time.
    pub min_timestamp_ms: u64,
}

/// Call, from registered nodes only: an encoded page of the retained blocks of `chain` below the number `end`, newest first.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetOlderBlocks {
    pub chain: ChainId,
    pub end: u64,
    /// No earlier block is served.
    pub min_timestamp_ms: u64,
    /// One block can exceed a response, so the answer is one part of the page. A part of under 16 MiB is the last.
    pub part_index: u8,
}

/// Call, from registered nodes only: whether the node has the history of `chain` that a caller with `retention_ms` keeps.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetHistoryStatus {
    pub chain: ChainId,
    pub retention_ms: u64,
}

/// The response to [`GetHistoryStatus`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryStatus {
    /// It has all of it that a replay could restore.
    Complete,
    /// Its own retention is shorter.
    Pruned,
    /// It is still restoring what its snapshot skipped.
    Backfilling,
}

/// Call, from registered nodes only: up to `count` of the retained blocks of `chain` below the number `end`, newest first.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetBlockSummaries {
    pub chain: ChainId,
    pub end: u64,
    pub count: u32,
    pub includes_details: bool,
}

/// What the hash of a block may not cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockSummary {
    /// The state root, and the base block that accepted it.
    pub commitment: Option<(Hash, Height)>,
    /// The hash of the receipts' details, if it was requested.
    pub details: Option<Hash>,
}

/// Call: what `destination` has done with the messages of `source`, as of the finalized `header` or a later one.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetOutcomes {
    pub header: BlockRef,
    pub source: ChainId,
    pub destination: ChainId,
    pub first_return: u64,
}

/// The answer to [`GetOutcomes`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ChannelOutcomes {
    /// The destination has no return from `first_return` on.
    NoReturns(Box<ChannelProofs>),
    /// The longest delivery of the returns from `first_return` on.
    Returns(Arc<Delivery>),
}

/// Call: the encoded result of `interlane_getOutcomeProof`, from a node that serves JSON-RPC.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetOutcomeProof {
    pub destination: ChainId,
    pub source: ChainId,
    pub nonce: u64,
}

/// Call: what the last of `entries` would do on `chain` after the others, from a node that serves JSON-RPC.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SimulateEntries {
    pub chain: ChainId,
    /// The block whose state they start from. By default the newest speculative one.
    pub block_number: Option<u64>,
    pub entries: Vec<SimulatedEntry>,
}

/// A message, or with `return_reason` its return.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SimulatedEntry {
    pub timestamp_ms: u64,
    pub message: Message,
    pub return_reason: Option<ReturnReason>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SimulatedHop {
    /// A hop of `interlane_simulateRoute`.
    pub json: String,
    pub sent_messages: Vec<Message>,
}

/// Call: for each range, the longest delivery from its start that the protocol's limits allow.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetDeliveries {
    /// The header to prove against, which need not be finalized. The node uses its newest finalized header if this
    /// is absent or older.
    pub header: Option<BlockRef>,
    pub ranges: Vec<QueueRange>,
}

/// The entries `start..end` of a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QueueRange {
    pub queue: QueueId,
    pub start: u64,
    pub end: u64,
}
