//! The steps that messages take in one block.

use interlane_execution::{ChainBlock, Origin, Receipt};
use interlane_primitives::{Address, ChainId, Message, MessageId, Return, ReturnReason};

/// What a chain did with a message.
#[derive(Clone, Copy, Debug)]
pub enum StepKind<'a> {
    Queued(&'a Message),
    /// Consumed on its destination. The reason is absent if it executed.
    Delivered(&'a Message, Option<ReturnReason>),
    /// Its return was consumed on its source.
    Returned(&'a Return),
}

/// One step of one message.
#[derive(Clone, Copy, Debug)]
pub struct Step<'a> {
    pub id: MessageId,
    /// The other chain of the channel.
    pub peer: ChainId,
    pub nonce: u64,
    /// The message's party on this chain.
    pub wallet: Address,
    pub kind: StepKind<'a>,
    pub receipt: &'a Receipt,
}

impl<'a> Step<'a> {
    /// Returns the step that `receipt` exists for, or `None` for a signed transaction or an issuance.
    pub fn from_origin(receipt: &'a Receipt) -> Option<Self> {
        let (id, peer, nonce, wallet, kind) = match &receipt.origin {
            Origin::Transaction(_) | Origin::Issuance(_) => return None,
            Origin::Message { id, message, return_reason } => {
                (*id, message.source, message.nonce, message.recipient, StepKind::Delivered(message, *return_reason))
            }
            Origin::Return { destination, entry, .. } => {
                (entry.message_id, *destination, entry.nonce, entry.sender, StepKind::Returned(entry))
            }
        };
        Some(Self { id, peer, nonce, wallet, kind, receipt })
    }

    /// Returns the steps of the messages that `receipt` queued.
    pub fn iter_queued(receipt: &'a Receipt) -> impl Iterator<Item = Self> {
        receipt.sent_messages.iter().map(move |sent| Self {
            id: sent.id,
            peer: sent.message.destination,
            nonce: sent.message.nonce,
            wallet: sent.message.sender,
            kind: StepKind::Queued(&sent.message),
            receipt,
        })
    }
}

/// Returns the steps in `block`. A delivery or return comes before the messages that it sent.
pub fn iter_steps(block: &ChainBlock) -> impl Iterator<Item = Step<'_>> {
    block.receipts.iter().flat_map(|receipt| Step::from_origin(receipt).into_iter().chain(Step::iter_queued(receipt)))
}
