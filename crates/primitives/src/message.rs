//! Messages and returns: the leaves of an outbox.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, Amount, AssetIndex, Bytes, ChainId, Hash, NetworkId, hash_value};

/// The hash that identifies a message, and its outbox leaf.
pub type MessageId = Hash;

/// A payment or call from one chain to another.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Message {
    pub source: ChainId,
    pub destination: ChainId,
    /// Position on the channel, from 0.
    pub nonce: u64,
    pub sender: Address,
    pub recipient: Address,
    pub asset: AssetIndex,
    pub amount: Amount,
    /// Unix time in milliseconds at which the message expires. 0 means never.
    pub deadline_ms: u64,
    /// Gas of the recipient's call. 0 makes a plain payment.
    pub gas_limit: u64,
    /// Gas of the sender's callback after a return. 0 means no callback.
    pub callback_gas_limit: u64,
    /// Whether anyone may send the message again, once, after it reverted and was returned.
    pub is_resendable: bool,
    pub payload: Bytes,
}

impl Message {
    /// Returns the message's id on one network.
    pub fn compute_id(&self, network_id: NetworkId) -> MessageId {
        hash_value("message", &(network_id, self))
    }
}

/// Why a destination handed a message's value back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum ReturnReason {
    Reverted,
    Expired,
}

/// A destination's record that a message left no effects. The source pays the sender when it consumes the record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Return {
    pub message_id: MessageId,
    /// The message's nonce. The return's own position in its queue is not a field.
    pub nonce: u64,
    pub reason: ReturnReason,
    pub sender: Address,
    pub asset: AssetIndex,
    pub amount: Amount,
    pub callback_gas_limit: u64,
    pub is_resendable: bool,
}

impl Return {
    /// Returns the outbox leaf on one network.
    pub fn compute_leaf(&self, network_id: NetworkId) -> Hash {
        hash_value("return", &(network_id, self))
    }
}

/// Which of a chain's two queues towards a peer is meant.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    std::hash::Hash,
    derive_more::Display,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "camelCase")]
pub enum QueueKind {
    #[display("messages")]
    Messages,
    #[display("returns")]
    Returns,
}

impl QueueKind {
    /// Both kinds.
    pub const ALL: [Self; 2] = [Self::Messages, Self::Returns];
}

/// One queue of an outbox. The producer of a return is the destination of its message.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    std::hash::Hash,
    derive_more::Display,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[display("{kind} from {producer} to {consumer}")]
pub struct QueueId {
    pub producer: ChainId,
    pub consumer: ChainId,
    pub kind: QueueKind,
}
