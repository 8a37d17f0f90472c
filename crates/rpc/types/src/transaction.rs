//! The result of sending a signed transaction, and its status on one node.

use interlane_primitives::{Address, Hash};
use jsonrpsee::types::ErrorObjectOwned;
use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// What `eth_sendRawTransaction` would return for one transaction of `interlane_sendRawTransactions`.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum SendResult {
    Hash(Hash),
    Error(ErrorObjectOwned),
}

/// A derived implementation would buffer the value, which the raw JSON of an error's `data` does not allow.
impl<'de> Deserialize<'de> for SendResult {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(SendResultVisitor)
    }
}

struct SendResultVisitor;

impl<'de> Visitor<'de> for SendResultVisitor {
    type Value = SendResult;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a transaction hash or an error object")
    }

    fn visit_str<E: serde::de::Error>(self, text: &str) -> Result<SendResult, E> {
        text.parse().map(SendResult::Hash).map_err(E::custom)
    }

    fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<SendResult, A::Error> {
        Deserialize::deserialize(MapAccessDeserializer::new(members)).map(SendResult::Error)
    }
}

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
