//! Why the base layer refuses a block or an operation.

use interlane_primitives::{
    Amount, AssetIndex, BlockRef, ChainId, Hash, Height, NodeGroup, NodeId, RulesVersion, SignatureError,
    UnsupportedRules, Usage,
};

use crate::ConfigurationError;

/// A violated settlement rule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettlementError {
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error(transparent)]
    Configuration(#[from] ConfigurationError),
    #[error(transparent)]
    UnsupportedRules(#[from] UnsupportedRules),

    #[error("block timestamp {actual_ms} ms is before the next block interval at {earliest_ms} ms")]
    EarlyBlock { earliest_ms: u64, actual_ms: u64 },
    #[error("header differs from the result of its body: expected {expected}, actual {actual}")]
    HeaderMismatch { expected: Hash, actual: Hash },
    #[error("{subject} of {actual} bytes exceeds the limit of {limit}")]
    TooLarge { subject: &'static str, limit: usize, actual: usize },
    #[error("operations must be added in the order of the body's fields")]
    OperationOrder,
    #[error("fault request has sequence {actual}, which is not above {last}")]
    FaultReplayed { last: u64, actual: u64 },
    #[error("reorg depth {actual} is outside 1 to {limit}")]
    ReorgDepth { limit: u64, actual: u64 },
    #[error("no input is accepted while {unfinalized_count} blocks are unfinalized")]
    FinalityStalled { unfinalized_count: u64 },

    #[error("wrong epoch: expected {expected}, actual {actual}")]
    WrongEpoch { expected: Hash, actual: Hash },
    #[error("wrong leader: expected {expected}, actual {actual}")]
    WrongLeader { expected: NodeId, actual: NodeId },
    #[error("slot {actual} with parent {parent_hash} does not extend slot {tip_number}")]
    SlotParent { tip_number: u64, actual: u64, parent_hash: Hash },
    #[error("the entries of slot {number} do not match its entries_hash")]
    EntriesMismatch { number: u64 },
    #[error("slot timestamp {actual_ms} ms is before {earliest_ms} ms, that of its parent or anchor")]
    SlotTooEarly { earliest_ms: u64, actual_ms: u64 },
    #[error("slot timestamp {actual_ms} ms is after the block's {block_ms} ms")]
    SlotInFuture { block_ms: u64, actual_ms: u64 },
    #[error("anchor height {actual} is below the required {required}")]
    AnchorTooLow { required: Height, actual: Height },
    #[error("anchor {anchor:?} is not a finalized block; the finalized height is {finalized_height}")]
    AnchorNotFinalized { anchor: BlockRef, finalized_height: Height },
    #[error("certificate expired at height {expiry_height}, before {height}")]
    CertificateExpired { expiry_height: Height, height: Height },
    #[error("batch_indexes must be non-empty, strictly increasing and below {batch_count}")]
    BatchIndexes { batch_count: usize },
    #[error("wrong storage group for chain {chain}: expected {expected}, actual {actual}")]
    WrongStorageGroup { chain: ChainId, expected: u16, actual: u16 },
    #[error("the two slots are not different slots with one number")]
    NoEquivocation,

    #[error("unknown chain {0}")]
    UnknownChain(ChainId),
    #[error("chain {0} is the base ledger, which takes forced items only")]
    LedgerBatch(ChainId),
    #[error("batch of chain {chain} with {actual:?} exceeds the limit {limit:?}")]
    BatchTooLarge { chain: ChainId, limit: Usage, actual: Usage },
    #[error("uncommitted input {actual:?} of chain {chain} would exceed the cap {limit:?}")]
    UncommittedCap { chain: ChainId, limit: Usage, actual: Usage },
    #[error("forced batch of chain {0} is empty, or is its second in this block")]
    RedundantForcedBatch(ChainId),

    #[error("commitment to block {actual} of chain {chain} is not newer than block {committed}")]
    StaleCommitment { chain: ChainId, committed: u64, actual: u64 },
    #[error("input hash {input_hash} is not that of block {block_number} of chain {chain}")]
    UnknownInput { chain: ChainId, block_number: u64, input_hash: Hash },
    #[error("commitment of chain {chain} has {actual} attesting verifiers, expected {expected}")]
    TooFewAttestations { chain: ChainId, expected: usize, actual: usize },
    #[error(
        "totals of chain {0} do not match flow_hash, are unsorted, name an unknown asset, or change after the closure"
    )]
    MalformedTotals(ChainId),
    #[error("supply of asset {asset} on chain {chain} would be negative or exceed {limit}, its supply plus escrow")]
    UnbackedSupply { chain: ChainId, asset: AssetIndex, limit: Amount },
    #[error("the report of chain {0} is in the format of a rules version that does not apply to it")]
    WrongReportFormat(ChainId),
    #[error("releases of chain {0} are too many, do not extend its log to flow_hash, or name a wrong chain or asset")]
    MalformedReleases(ChainId),
    #[error("chain {chain} releases {debit} of asset {asset}, but its balance is {balance}")]
    Overdraft { chain: ChainId, asset: AssetIndex, balance: i128, debit: Amount },

    #[error("wrong sequence number of a registry change: expected {expected}, actual {actual}")]
    ChangeSequence { expected: u64, actual: u64 },
    #[error(
        "the registry change expired at Unix time {expiry_ms} ms, and block time is {timestamp_ms}; draft it again"
    )]
    ChangeExpired { expiry_ms: u64, timestamp_ms: u64 },
    #[error("node {0} is not a sequencer")]
    UnknownSequencer(NodeId),
    #[error("node {node} is not a verifier of rollup {chain}")]
    UnknownVerifier { chain: ChainId, node: NodeId },
    #[error("rollup {chain} would have fewer verifiers than its threshold of {threshold}; freeze it instead")]
    RevocationBelowThreshold { chain: ChainId, threshold: u16 },
    #[error("rollup {0} is frozen")]
    Frozen(ChainId),
    #[error("rollup {0} is not frozen")]
    NotFrozen(ChainId),
    #[error(
        "new verifiers of a frozen rollup, abandoning its history, new validators or storage nodes, \
         and consensus parameters (set-consensus) also need the signatures of f+1 validators, \
         and an immediate change of members those of 2f+1: {0}"
    )]
    ValidatorApproval(SignatureError),
    #[error("the operation needs rules version {0}, which the network has not activated")]
    InactiveRules(RulesVersion),
    #[error(
        "the network has no governors, so a change can only activate rules, from version 3 revoke, freeze or resume, \
         and from version 4 move nodes, replace validators and storage nodes, and set the history policy"
    )]
    NoGovernors,
    #[error("no activation is pending, or validator {0} has already signalled support for it")]
    RedundantSignal(NodeId),

    #[error("the added key {0} has not signed the change")]
    UnprovedKey(NodeId),
    #[error("no change of {0} is pending")]
    NoPendingMembers(NodeGroup),
    #[error("the readiness of node {node} is repeated, or is not for a due change that makes it a member of {group}")]
    UnexpectedReadiness { group: NodeGroup, node: NodeId },
    #[error("the height of a readiness signal is {actual}, expected {lowest} to {highest}")]
    ReadinessHeight { lowest: Height, highest: Height, actual: Height },
    #[error("the change of {group} waits until height {due_height} is finalized")]
    ChangeNotFinalized { group: NodeGroup, due_height: Height },
    #[error("node {node}, which joins {group}, has not signalled its readiness")]
    MemberNotReady { group: NodeGroup, node: NodeId },
    #[error("{actual} new members of {group} have signalled their readiness, expected {expected}")]
    TooFewReadyMembers { group: NodeGroup, expected: usize, actual: usize },

    #[error("the height of a history signal is {actual}, expected {lowest} to {highest}")]
    HistorySignalHeight { lowest: Height, highest: Height, actual: Height },
    #[error("node {0} has signalled twice, or is not the archiver or storage member that its history signal needs")]
    UnexpectedHistorySigner(NodeId),
    #[error("{0:?} is not at a finalized snapshot height, not committed, or not newer than the recorded claim")]
    InvalidHistoryClaim(Box<interlane_primitives::HistoryClaim>),
    #[error("{actual} storage nodes have signalled a snapshot of chain index {chain}, expected {expected}")]
    TooFewSnapshotSignals { chain: interlane_primitives::ChainIndex, expected: usize, actual: usize },
}
