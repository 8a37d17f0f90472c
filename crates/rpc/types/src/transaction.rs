//! The status of a signed transaction on one node.

use interlane_primitives::{Address, Hash};
use serde::{Deserialize, Serialize};

/// How far a transaction has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[serde(rename_all = "lowercase")]
#[display(rename_all = "lowercase")]
pub enum TransactionStage {
    /// In the node's pool, behind a missing nonce.
    Queued,
    /// In the node's pool, and sent for ordering.
    Submitted,
    /// In a block that is not final.
    Pending,
    Executed,
    Reverted,
    /// The node will not submit it again.
    Dropped,
}

/// Why a node no longer holds a transaction. Unless the reason is [`Self::NonceUsed`], the same bytes can still execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[serde(rename_all = "camelCase")]
pub enum DropReason {
    #[display("a lower nonce of its sender did not arrive in time, or its forced item was not ordered in time")]
    Expired,
    #[display("the pool was full, and it paid the least or its sender had the most transactions behind a nonce gap")]
    Evicted,
    #[display("another transaction with its nonce replaced it in the pool")]
    Replaced,
    #[display("its sender's balance no longer covered its cost")]
    InsufficientFunds,
    #[display("the base fee rose above its fee cap")]
    Underpriced,
    #[display("another transaction with its nonce is finalized")]
    NonceUsed,
    #[display("it was forced into a block, and was invalid at that position")]
    Skipped,
    #[display("the chain stopped on this node, or the rollup into which it forces an item is frozen")]
    ChainStopped,
    /// A reason that a later version has added.
    #[display("the node gave an unknown reason")]
    #[serde(other)]
    Unknown,
}

/// What a node knows of one signed transaction. It is not proved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TransactionStatus {
    pub hash: Hash,
    pub sender: Address,
    pub nonce: u64,
    pub status: TransactionStage,
    /// Present once the transaction is finalized.
    pub block_number: Option<u64>,
    /// Present if the transaction is dropped.
    pub reason: Option<DropReason>,
    /// Why the transaction is queued or dropped, as a sentence.
    pub message: Option<String>,
}
