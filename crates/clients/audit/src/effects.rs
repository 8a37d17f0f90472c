//! What one chain block did to channels and balances.

use std::collections::BTreeMap;

use interlane_execution::{ChainState, ExecutedBlock, Origin};
use interlane_primitives::{AssetIndex, ChainId, Height, Message, MintTotals, QueueEntries, Return, ReturnReason};

/// One step in the life of a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChannelEvent {
    /// The source appended the message to its outbox.
    MessageQueued(Message),
    /// The destination consumed the message. `return_reason` is absent if it executed.
    MessageConsumed { message: Message, return_reason: Option<ReturnReason> },
    /// The destination appended a return for `source` to its outbox.
    ReturnQueued { source: ChainId, entry: Return },
    /// The source paid a return from `destination`.
    ReturnPaid { destination: ChainId, entry: Return },
}

/// The effects of one block of one chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockEffects {
    pub chain: ChainId,
    pub timestamp_ms: u64,
    pub anchor_height: Height,
    /// Consumed entries in execution order, then appended entries in queue order.
    pub events: Vec<ChannelEvent>,
    /// The net change of the balances in the state trie.
    pub balance_changes: BTreeMap<AssetIndex, i128>,
    /// What the receipts log as minted and burned.
    pub mints: BTreeMap<AssetIndex, MintTotals>,
}

impl BlockEffects {
    /// Reads the effects from the receipts, the outbox leaves and the trie writes of `executed`.
    pub fn from_execution(parent: &ChainState, executed: &ExecutedBlock) -> Self {
        let mut events = Vec::from_iter(executed.block.receipts.iter().filter_map(|receipt| match &receipt.origin {
            Origin::Transaction(_) | Origin::Issuance(_) => None,
            Origin::Message { message, return_reason, .. } => {
                Some(ChannelEvent::MessageConsumed { message: Message::clone(message), return_reason: *return_reason })
            }
            Origin::Return { destination, entry, .. } => {
                Some(ChannelEvent::ReturnPaid { destination: *destination, entry: Return::clone(entry) })
            }
        }));
        for append in &executed.outbox {
            let source = append.queue.consumer;
            match append.entries.clone() {
                QueueEntries::Messages(messages) => {
                    events.extend(messages.into_iter().map(ChannelEvent::MessageQueued))
                }
                QueueEntries::Returns(returns) => {
                    events.extend(returns.into_iter().map(|entry| ChannelEvent::ReturnQueued { source, entry }));
                }
            }
        }
        let mut balance_changes = BTreeMap::<AssetIndex, i128>::new();
        for (asset, old_balance, new_balance) in executed.changes.iter_balance_changes(parent) {
            let change = balance_changes.entry(asset).or_default();
            *change = change.saturating_add(new_balance.wrapping_sub(old_balance).cast_signed());
        }
        let header = &executed.block.header;
        Self {
            chain: header.chain,
            timestamp_ms: header.timestamp_ms,
            anchor_height: header.anchor.height,
            events,
            balance_changes,
            mints: parent.sum_logged_mints(&executed.block.receipts),
        }
    }
}
