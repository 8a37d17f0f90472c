//! The hops from a transaction through its messages to their returns, as traced or simulated. They are not proved.

use alloy_primitives::{Bytes, I256, U256};
use interlane_primitives::{Address, Amount, AssetIndex, ChainId, Hash, Message, MessageId};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Route {
    /// The transaction is first, and each other hop follows its parent.
    pub hops: Vec<Hop>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[serde(rename_all = "lowercase")]
#[display(rename_all = "lowercase")]
pub enum HopKind {
    #[default]
    Transaction,
    /// A message, on its destination.
    Delivery,
    /// The payback of a reverted or expired message, on its source.
    Return,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[serde(rename_all = "lowercase")]
#[display(rename_all = "lowercase")]
pub enum HopStatus {
    /// The hop has not happened yet, or could not be read or simulated. [`Hop::error`] says which.
    #[default]
    Unknown,
    /// A return succeeds even if its callback reverts.
    Succeeded,
    Reverted,
    Expired,
}

/// What one transaction, message or return does on one chain.
#[serde_as]
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Hop {
    /// The index of the hop that has caused this one.
    pub parent: Option<usize>,
    pub chain_id: ChainId,
    pub kind: HopKind,
    pub status: HopStatus,
    /// That of its receipt. Absent in a simulation.
    pub hash: Option<Hash>,
    /// The block of its receipt, or in a simulation the block whose state it starts from.
    pub block_number: Option<u64>,
    /// The message that is delivered or returned.
    pub message: Option<HopMessage>,
    /// Of the transaction, the recipient's call or the callback.
    pub gas_limit: u64,
    pub gas_used: u64,
    /// In a simulation, a gas limit with which the transaction or the recipient's call succeeds, if there is one.
    pub required_gas: Option<u64>,
    /// In the native asset. That of a delivery is part of its parent's.
    #[serde_as(as = "DisplayFromStr")]
    pub fee: Amount,
    pub revert_data: Option<Bytes>,
    pub revert_reason: Option<String>,
    pub balance_changes: Vec<BalanceChange>,
    /// The first 256, in the order of their starts.
    pub calls: Vec<HopCall>,
    pub omitted_call_count: usize,
    pub sent_messages: Vec<HopMessage>,
    /// Why the status is unknown, or why `calls` and `balance_changes` are missing.
    pub error: Option<String>,
}

impl Hop {
    /// Returns the hops that this one, which is at `index`, causes. Their status is unknown.
    pub fn list_children(&self, index: usize) -> Vec<Self> {
        let create_hop = |kind, chain_id, message: &HopMessage| Self {
            parent: Some(index),
            chain_id,
            kind,
            message: Some(message.clone()),
            ..Self::default()
        };
        let is_returned =
            self.kind == HopKind::Delivery && matches!(self.status, HopStatus::Reverted | HopStatus::Expired);
        match &self.message {
            Some(message) if is_returned => vec![create_hop(HopKind::Return, message.source, message)],
            _ => self.sent_messages.iter().map(|sent| create_hop(HopKind::Delivery, sent.destination, sent)).collect(),
        }
    }
}

#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct HopMessage {
    /// In a simulation, it holds only if no other message takes the nonce first.
    pub id: MessageId,
    pub source: ChainId,
    pub destination: ChainId,
    pub sender: Address,
    pub recipient: Address,
    pub asset: AssetIndex,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: Amount,
}

impl HopMessage {
    pub fn new(id: MessageId, message: &Message) -> Self {
        let &Message { source, destination, sender, recipient, asset, amount, .. } = message;
        Self { id, source, destination, sender, recipient, asset, amount }
    }
}

/// The net change of a balance in a registered asset.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct BalanceChange {
    pub account: Address,
    /// Zero for the native asset.
    pub asset: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: I256,
}

/// One call frame. `input` and `output` have at most their first 1,024 bytes.
#[serde_as]
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct HopCall {
    pub depth: usize,
    /// The instruction, such as `CALL`.
    pub kind: String,
    pub from: Address,
    pub to: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub value: U256,
    pub gas_used: u64,
    pub input: Bytes,
    pub output: Bytes,
    pub error: Option<String>,
}
