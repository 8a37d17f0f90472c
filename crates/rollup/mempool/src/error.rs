//! Why a node refuses a transaction or a query.

use std::time::Duration;

use interlane_execution::TransactionError;
use interlane_primitives::{Address, Amount, ChainId, Hash};
use interlane_wire::RequestError;

/// Why a node does not answer for a chain. Ask another node, or retry later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReady {
    #[error("the node has not caught up with the base layer")]
    Starting,
    #[error("the node's newest base block is {lag:?} old")]
    BaseFeedStale { lag: Duration },
    #[error("chain {chain} is loading its state")]
    Loading { chain: ChainId },
    #[error("chain {chain} is catching up: expected finalized block {expected}, actual {actual}")]
    CatchingUp { chain: ChainId, expected: u64, actual: u64 },
    #[error("chain {chain} is behind its inputs: expected executed block {expected}, actual {actual}")]
    ExecutionBehind { chain: ChainId, expected: u64, actual: u64 },
    #[error("chain {chain} is copying history that only its other nodes may have: earliest block {earliest_number}")]
    CopyingHistory { chain: ChainId, earliest_number: u64 },
    #[error("chain {chain} is halted: {reason}")]
    Halted { chain: ChainId, reason: String },
}

impl From<NotReady> for RequestError {
    fn from(error: NotReady) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// Why a chain does not take a transaction at the moment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Overload {
    #[error("the transaction pool is nearly full, and takes only senders that it already has or that pay more")]
    NewSender,
    #[error("the sender has more than {limit} bytes in a transaction pool that is half full")]
    SenderShareFull { limit: usize },
    #[error("a delegated sender has more than {limit} transactions and authorizations behind its next transaction")]
    DelegatedSenderFull { limit: usize },
    #[error("nonce {nonce} of the sender was refused, and must be sent again first")]
    PredecessorRefused { nonce: u64 },
    #[error("the chain has a backlog of this client address")]
    ClientBacklog,
    #[error("nonce too high until the lower ones have arrived: expected at most {expected}, actual {actual}")]
    GapTooLarge { expected: u64, actual: u64 },
    #[error("the sender's funds are reserved for its transactions in the backlog")]
    FundsReserved,
    #[error("the transaction pool is full")]
    PoolFull,
    #[error("more than {limit} transactions, or too many bytes, are waiting for admission")]
    AdmissionQueueFull { limit: usize },
    #[error("too many transactions are waiting for a lower nonce")]
    GapQueueFull,
    #[error("too many transactions are waiting to force an item into chain {chain}")]
    ForcedQueueFull { chain: ChainId },
}

impl Overload {
    /// Returns the value of the `reason` label in metrics.
    pub(crate) fn get_label(&self) -> &'static str {
        match self {
            Self::NewSender => "new_sender",
            Self::SenderShareFull { .. } => "sender_share_full",
            Self::DelegatedSenderFull { .. } => "delegated_sender_full",
            Self::PredecessorRefused { .. } => "predecessor_refused",
            Self::ClientBacklog => "client_backlog",
            Self::GapTooLarge { .. } => "gap_too_large",
            Self::FundsReserved => "funds_reserved",
            Self::PoolFull => "pool_full",
            Self::AdmissionQueueFull { .. } => "admission_queue_full",
            Self::GapQueueFull => "gap_queue_full",
            Self::ForcedQueueFull { .. } => "forced_queue_full",
        }
    }
}

/// Why a transaction was not admitted. The messages start with the phrases that Ethereum libraries recognize.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdmissionError {
    #[error(transparent)]
    NotReady(#[from] NotReady),
    #[error("overloaded, retry later: {0}")]
    Overloaded(#[from] Overload),
    /// Not a refusal: the transaction may have been sent for ordering.
    #[error("the chain stopped on this node during the transaction's admission")]
    Interrupted,
    /// Not a refusal: the transaction waits in memory for its check, and may execute.
    #[error("queued unchecked")]
    Deferred,
    /// Like [`Self::Deferred`], for a call that queued nothing itself.
    #[error("is queued unchecked by an earlier call")]
    AlreadyDeferred(Hash),
    /// Not a refusal: the admission queue is full, and the transaction's hash does not rule out that it has executed.
    #[error("may have executed, and this node is too busy to check it: send it again later")]
    PossiblyExecuted(Hash),
    /// The transaction is invalid in every state.
    #[error(transparent)]
    Invalid(#[from] TransactionError),
    #[error("the forced item is for chain {0}, which is not a rollup")]
    UnknownRollup(ChainId),
    #[error("rollup {0} is frozen, and takes no transactions until governors resume it")]
    Frozen(ChainId),
    #[error("nonce too low: expected at least {expected}, actual {actual}")]
    NonceTooLow { expected: u64, actual: u64 },
    /// The block that has used the nonce can still be rolled back.
    #[error("nonce too low: nonce {0} is used by a block that is not final yet; retry unless a receipt follows")]
    NonceUsedSpeculatively(u64),
    #[error("nonce too high: expected at most {expected}, actual {actual}")]
    NonceTooHigh { expected: u64, actual: u64 },
    #[error("nonce too high: nonce gap, expected {expected}, actual {actual}; the transaction was not admitted")]
    NonceGap { sender: Address, expected: u64, actual: u64 },
    /// Another node may have admitted the refused transaction, and may have finalized it if this node lags.
    #[error(
        "replacement transaction underpriced: nonce {nonce} of {sender} has already been sent to a sequencer, or the priority fee is not 10% higher"
    )]
    NonceInUse { sender: Address, nonce: u64 },
    /// As with [`Self::NonceInUse`], another node may have admitted the refused transaction.
    #[error("nonce too low: a pending transaction of {sender} has an authorization that uses nonce {nonce}")]
    NonceInAuthorization { sender: Address, nonce: u64 },
    #[error("max fee per gas less than block base fee: max fee {actual}, base fee after the queued work {expected}")]
    FeeCapTooLow { expected: u64, actual: u128 },
    #[error("insufficient funds for gas * price + value: expected {expected}, actual {actual}")]
    InsufficientFunds { expected: Amount, actual: Amount },
}

impl AdmissionError {
    /// Returns whether the same bytes can succeed later or elsewhere.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::NotReady(_)
                | Self::Overloaded(_)
                | Self::Interrupted
                | Self::Deferred
                | Self::AlreadyDeferred(_)
                | Self::PossiblyExecuted(_)
                | Self::Frozen(_)
                | Self::NonceUsedSpeculatively(_)
                | Self::NonceInUse { .. }
                | Self::NonceInAuthorization { .. }
        )
    }
}
