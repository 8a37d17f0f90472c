//! The status of a message, assembled from what its source and its destination know.

use alloy_primitives::Bytes;
use interlane_primitives::{Address, Amount, AssetIndex, ChainId, Hash, Message, MessageId};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

/// The stage of a message. A later stage compares greater. Every stage from `Sent` on is irrevocable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, derive_more::Display)]
#[serde(rename_all = "lowercase")]
#[display(rename_all = "lowercase")]
pub enum Status {
    Pending,
    /// Final on the source. The destination does not answer, so any later stage may have been reached.
    Unknown,
    Sent,
    Executed,
    Reverted,
    Returned,
    Expired,
    Refunded,
}

impl Status {
    /// Returns whether no other status can follow.
    pub fn is_terminal(self) -> bool {
        matches!(self, Self::Executed | Self::Returned | Self::Refunded)
    }
}

/// The fields of a message, apart from its channel and nonce.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MessageContent {
    pub sender: Address,
    pub recipient: Address,
    pub asset: AssetIndex,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: Amount,
    /// A string, because the sender can choose a value that a JSON number cannot hold.
    #[serde_as(as = "DisplayFromStr")]
    pub deadline_ms: u64,
    pub gas_limit: u64,
    pub callback_gas_limit: u64,
    pub is_resendable: bool,
    pub payload: Bytes,
}

impl From<Message> for MessageContent {
    fn from(message: Message) -> Self {
        Self {
            sender: message.sender,
            recipient: message.recipient,
            asset: message.asset,
            amount: message.amount,
            deadline_ms: message.deadline_ms,
            gas_limit: message.gas_limit,
            callback_gas_limit: message.callback_gas_limit,
            is_resendable: message.is_resendable,
            payload: message.payload.into(),
        }
    }
}

/// Where one step of a message happened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MessageStep {
    pub block_number: u64,
    pub timestamp_ms: u64,
    /// The transaction whose receipt holds the step's logs.
    pub transaction_hash: Hash,
    /// Of that transaction in its block.
    #[serde(default)]
    pub transaction_index: u64,
    /// The messages that the recipient or the sender's callback sent in this step.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub follow_on_messages: Vec<MessageId>,
}

/// What a node knows of one message. It is not proved.
///
/// A node knows only the steps on the chains that it hosts. [`MessageStatus::merge`] joins the answers of two nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MessageStatus {
    pub id: MessageId,
    pub source: ChainId,
    pub destination: ChainId,
    pub nonce: u64,
    pub status: Status,
    /// What must happen next, as a sentence. Absent once the status is terminal.
    pub waiting_for: Option<String>,
    /// Known to the source.
    pub content: Option<MessageContent>,
    /// The message whose delivery or callback sent this one.
    pub parent_message: Option<MessageId>,
    /// On the source: the message entered the outbox.
    pub queued: Option<MessageStep>,
    /// On the destination: the message executed, reverted or expired.
    pub delivered: Option<MessageStep>,
    /// On the source: the sender got the value back.
    pub returned: Option<MessageStep>,
    /// The start of the recipient's revert data.
    pub revert_data: Option<Bytes>,
    /// `revert_data`, decoded.
    pub revert_reason: Option<String>,
}

impl MessageStatus {
    /// Joins two accounts of the same message. The one at the later stage wins where they differ.
    pub fn merge(self, other: Self) -> Self {
        let (later, earlier) = if other.status > self.status { (other, self) } else { (self, other) };
        Self {
            content: later.content.or(earlier.content),
            parent_message: later.parent_message.or(earlier.parent_message),
            queued: later.queued.or(earlier.queued.filter(|_| earlier.status != Status::Pending)),
            delivered: later.delivered.or(earlier.delivered),
            returned: later.returned.or(earlier.returned),
            revert_data: later.revert_data.or(earlier.revert_data),
            revert_reason: later.revert_reason.or(earlier.revert_reason),
            ..later
        }
    }
}

/// Selects one page of a wallet's messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default, deny_unknown_fields)]
pub struct PageRequest {
    /// [`MessagePage::next_cursor`] of the previous page.
    pub cursor: Option<PageCursor>,
    pub limit: Option<usize>,
}

/// A position among a chain's message events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct PageCursor {
    pub block_number: u64,
    pub event_index: u32,
}

/// Messages that a wallet sent from a chain or received on it, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MessagePage {
    pub messages: Vec<MessageStatus>,
    pub next_cursor: Option<PageCursor>,
    /// Messages in blocks below this one may be missing. It is 1 on a node that has the chain's whole history.
    pub earliest_block: u64,
}
