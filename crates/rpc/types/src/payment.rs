//! Everything that becomes of one transaction, as `interlane_waitForOutcome` reports it.

use serde::{Deserialize, Serialize};

use crate::{ChannelProof, DeliveryProof, Encoded, MessageStatus, OutcomeProof, TransactionProof, TransactionStatus};

/// The options of `interlane_waitForOutcome`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default, deny_unknown_fields)]
pub struct OutcomeOptions {
    pub timeout_ms: u64,
    pub include_proofs: bool,
}

impl Default for OutcomeOptions {
    fn default() -> Self {
        // viem gives up a request after 10 seconds.
        Self { timeout_ms: 8_000, include_proofs: false }
    }
}

/// A transaction and the messages that it has sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct PaymentOutcome {
    /// Whether neither the transaction's status nor a message's can change.
    pub is_final: bool,
    /// Absent if the node does not know the hash, or if that is a delivered message's id.
    pub transaction: Option<TransactionStatus>,
    /// Empty until the transaction is finalized.
    pub messages: Vec<MessageStatus>,
    /// Present on request, once the transaction is finalized.
    pub proofs: Option<PaymentProofs>,
}

/// The proofs of a [`PaymentOutcome`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentProofs {
    pub transaction: Encoded<TransactionProof>,
    /// For the first 16 messages.
    pub messages: Vec<MessageProofs>,
}

/// The proofs of the steps that one message has taken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageProofs {
    pub sending: Encoded<DeliveryProof>,
    pub outcome: Option<Encoded<OutcomeProof>>,
    /// The source's counters, once it has consumed the message's return.
    pub r#return: Option<Encoded<ChannelProof>>,
}
