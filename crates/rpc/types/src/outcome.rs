//! A compact account of each finalized block, for clients that follow many operations at once.

use interlane_primitives::{ChainId, Hash, MessageId};
use serde::{Deserialize, Serialize};

use crate::Status;

/// Selects the items of `interlane_subscribeOutcomes`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default, deny_unknown_fields)]
pub struct OutcomeFilter {
    /// The first block to report. By default, the next one to be finalized.
    pub from_block: Option<u64>,
    /// Leaves out transactions, and blocks without message events.
    pub messages_only: bool,
}

/// What one finalized block did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct BlockOutcomes {
    pub number: u64,
    pub hash: Hash,
    pub timestamp_ms: u64,
    /// The gas price of a transaction without a priority fee. A node that has only rules version 1 omits it.
    #[serde(default = "get_lowest_base_fee")]
    pub base_fee: u64,
    /// Signed transactions, in execution order.
    pub transactions: Vec<TransactionOutcome>,
    /// In execution order. A delivery or return comes before the messages that it sent.
    pub messages: Vec<MessageEvent>,
}

fn get_lowest_base_fee() -> u64 {
    interlane_primitives::LOWEST_BASE_FEE
}

/// The result of one signed transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TransactionOutcome {
    pub hash: Hash,
    pub success: bool,
    pub gas_used: u64,
}

/// One message's change of status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MessageEvent {
    pub id: MessageId,
    /// The other chain of the channel.
    pub peer: ChainId,
    pub nonce: u64,
    /// Never [`Status::Pending`].
    pub status: Status,
    /// For [`Status::Sent`]: the hash of the sending transaction, or the id of the message whose delivery or
    /// callback sent this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<Hash>,
}
