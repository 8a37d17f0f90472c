//! The changes that one block makes to a chain's channels: send, consume and return.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_merkle::{count_nodes, locate_node};
use interlane_primitives::limits::{MAX_CALLBACK_GAS, MAX_MESSAGE_GAS, MAX_PAYLOAD_BYTES};
use interlane_primitives::{
    ChainId, ChainIndex, Delivery, Hash, Message, MessageId, QueueEntries, QueueId, QueueKind, Return, ReturnReason,
    ReturnTerms,
};

use crate::{Channel, Channels, DeliveryError, SendError, VerifiedDelivery};

/// Checks that a destination could execute `message`. The caller checks that the destination and the asset exist.
pub fn validate_message(message: &Message, timestamp_ms: u64) -> Result<(), SendError> {
    if message.destination == message.source {
        return Err(SendError::OwnChain { chain: message.source });
    }
    validate_content(message, timestamp_ms)
}

/// Like [`validate_message`], whatever the chains are.
pub fn validate_content(message: &Message, timestamp_ms: u64) -> Result<(), SendError> {
    if is_expired(message, timestamp_ms) {
        Err(SendError::PastDeadline { deadline_ms: message.deadline_ms, timestamp_ms })
    } else if message.payload.len() > MAX_PAYLOAD_BYTES {
        Err(SendError::PayloadTooLarge { maximum: MAX_PAYLOAD_BYTES, actual: message.payload.len() })
    } else if message.gas_limit == 0 && !message.payload.is_empty() {
        Err(SendError::PayloadWithoutGas)
    } else if message.gas_limit > MAX_MESSAGE_GAS {
        Err(SendError::GasLimitTooHigh { maximum: MAX_MESSAGE_GAS, actual: message.gas_limit })
    } else if message.callback_gas_limit > MAX_CALLBACK_GAS {
        Err(SendError::CallbackGasLimitTooHigh { maximum: MAX_CALLBACK_GAS, actual: message.callback_gas_limit })
    } else {
        Ok(())
    }
}

/// Returns whether a block at `timestamp_ms` is too late to execute `message`.
pub fn is_expired(message: &Message, timestamp_ms: u64) -> bool {
    message.deadline_ms != 0 && timestamp_ms >= message.deadline_ms
}

/// The entries that one block appended to one queue. Under [`QueueId::for_release_log`] it has only nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QueueAppend {
    pub queue: QueueId,
    /// The queue index of the first entry.
    pub start: u64,
    pub entries: QueueEntries,
    /// The new mountain range nodes, leaves included, from position [`Self::get_first_position`].
    pub nodes: Vec<Hash>,
}

impl QueueAppend {
    /// Returns the position of the first of `nodes`.
    pub fn get_first_position(&self) -> u64 {
        count_nodes(self.start)
    }

    /// Returns the leaf count after the append.
    pub fn get_end(&self) -> u64 {
        if self.queue.is_release_log() {
            return locate_node(self.get_first_position() + self.nodes.len() as u64).0;
        }
        self.start + self.entries.len() as u64
    }
}

/// An entry whose counter has advanced, and what the chain must do for it.
#[derive(Debug, PartialEq, Eq)]
pub enum Consumed<'a> {
    /// Credit and call the recipient. If the call fails, undo both and call [`ChannelsUpdater::return_reverted`].
    Executable { id: MessageId, message: &'a Message },
    /// Run nothing. The return is already appended.
    Expired { id: MessageId, message: &'a Message },
    /// Pay the sender, then run its callback.
    Returned(&'a Return),
    /// Do nothing. Only a producer whose verifiers lie makes such an entry.
    Void,
}

/// Accumulates one block's changes. Each touched channel is hashed once, in [`Self::finish`].
#[derive(Debug)]
pub struct ChannelsUpdater {
    parent: Channels,
    timestamp_ms: u64,
    /// The length of the chain's release log, with the entries so far.
    release_count: u64,
    voids_old_entries: bool,
    touched: BTreeMap<ChainIndex, TouchedChannel>,
}

#[derive(Debug, Default)]
struct TouchedChannel {
    channel: Channel,
    messages: Vec<Message>,
    message_nodes: Vec<Hash>,
    returns: Vec<Return>,
    return_nodes: Vec<Hash>,
}

impl ChannelsUpdater {
    /// Starts the block at `timestamp_ms` after the state `parent`.
    pub fn new(parent: Channels, timestamp_ms: u64) -> Self {
        Self { parent, timestamp_ms, release_count: 0, voids_old_entries: false, touched: BTreeMap::new() }
    }

    /// Continues a release log of `release_count` leaves.
    pub fn with_release_count(self, release_count: u64) -> Self {
        Self { release_count, ..self }
    }

    /// Returns the index of the next release.
    pub fn release_count(&self) -> u64 {
        self.release_count
    }

    /// Returns the nonce of the next message to the chain at `destination_index`.
    pub fn get_next_nonce(&self, destination_index: ChainIndex) -> u64 {
        self.get_channel(destination_index).map_or(0, |channel| channel.messages.leaf_count())
    }

    /// Appends `message` and returns its id. `destination_index` is the registry index of `message.destination`.
    pub fn send(&mut self, destination_index: ChainIndex, message: Message) -> Result<MessageId, SendError> {
        validate_message(&message, self.timestamp_ms)?;
        let expected = self.get_next_nonce(destination_index);
        if message.nonce != expected {
            let queue = QueueId { producer: message.source, consumer: message.destination, kind: QueueKind::Messages };
            return Err(SendError::WrongNonce { queue, expected, actual: message.nonce });
        }
        let id = message.compute_id(self.parent.network_id());
        self.release_count += u64::from(message.get_release_index().is_some());
        let touched = self.touch_channel(destination_index, message.destination);
        touched.channel.messages.append(message.compute_leaf(id), &mut touched.message_nodes);
        touched.messages.push(message);
        Ok(id)
    }

    /// Returns the offset in `delivery` of the entry that is next in its queue.
    pub fn find_next_offset(&self, delivery: VerifiedDelivery) -> Result<usize, DeliveryError> {
        let delivery = delivery.proven().delivery();
        let queue = delivery.queue();
        let consumed_count = self.get_channel(delivery.chain.proof.index).map_or(0, |channel| match queue.kind {
            QueueKind::Messages => channel.consumed_messages,
            QueueKind::Returns => channel.consumed_returns,
        });
        if queue.consumer != self.parent.chain() {
            Err(DeliveryError::WrongConsumer { expected: self.parent.chain(), actual: queue.consumer })
        } else if delivery.start > consumed_count {
            Err(DeliveryError::NonceGap { queue, expected: consumed_count, actual: delivery.start })
        } else if delivery.end() <= consumed_count {
            Err(DeliveryError::AlreadyConsumed { queue, consumed_count, end: delivery.end() })
        } else {
            Ok((consumed_count - delivery.start) as usize)
        }
    }

    /// Returns whether this chain could have sent the message that `entry`, a return of `delivery`, names.
    ///
    /// A return of rules version 1 carries no message, so it cannot be checked.
    fn is_return_authentic(&self, delivery: &Delivery, entry: &Return) -> bool {
        let Some(ReturnTerms { message, release_index }) = entry.terms.as_deref() else { return true };
        let id = message.compute_id(self.parent.network_id());
        (message.source, message.destination) == (self.parent.chain(), delivery.queue().producer)
            && message.nonce < self.get_next_nonce(delivery.chain.proof.index)
            && *entry == Return::from_message(id, message, entry.reason, *release_index)
    }

    /// Accepts any deadline, for a simulation whose time can move back.
    pub fn ignore_deadlines(&mut self) {
        self.timestamp_ms = 0;
    }

    /// Makes entries of rules version 1 void. The old escrow has closed, so only a lying producer can have one.
    pub fn void_old_entries(&mut self) {
        self.voids_old_entries = true;
    }

    /// Consumes the next entry of `delivery`, and subtracts its whole declared gas from `remaining_gas`.
    ///
    /// Returns `None` and changes nothing if that gas is not available, or if [`Self::find_next_offset`] fails.
    pub fn consume_next<'a>(
        &mut self,
        delivery: VerifiedDelivery<'a>,
        remaining_gas: &mut u64,
    ) -> Option<Consumed<'a>> {
        let offset = self.find_next_offset(delivery).ok()?;
        let proven = delivery.proven();
        *remaining_gas = remaining_gas.checked_sub(crate::get_entry_gas(&proven.delivery().entries, offset))?;
        let producer_index = proven.delivery().chain.proof.index;
        let is_void = (self.voids_old_entries && proven.delivery().entries.get_log_length(offset).is_none())
            || matches!(&proven.delivery().entries, QueueEntries::Returns(returns)
                if !self.is_return_authentic(proven.delivery(), &returns[offset]));
        let channel = &mut self.touch_channel(producer_index, proven.delivery().queue().producer).channel;
        match &proven.delivery().entries {
            QueueEntries::Returns(returns) => {
                channel.consumed_returns += 1;
                Some(if is_void { Consumed::Void } else { Consumed::Returned(&returns[offset]) })
            }
            QueueEntries::Messages(messages) => {
                channel.consumed_messages += 1;
                if is_void {
                    return Some(Consumed::Void);
                }
                let (id, message) = (proven.message_ids()[offset], &messages[offset]);
                if !is_expired(message, self.timestamp_ms) {
                    return Some(Consumed::Executable { id, message });
                }
                self.append_return(producer_index, id, message, ReturnReason::Expired);
                Some(Consumed::Expired { id, message })
            }
        }
    }

    /// Hands back the value of the [`Consumed::Executable`] message of `delivery` whose call has just failed.
    pub fn return_reverted(&mut self, delivery: VerifiedDelivery, id: MessageId, message: &Message) {
        self.append_return(delivery.proven().delivery().chain.proof.index, id, message, ReturnReason::Reverted);
    }

    /// Returns the state after the block, and the entries and nodes for the outbox store.
    pub fn finish(self) -> (Channels, Vec<QueueAppend>) {
        let (mut channels, mut appends) = (self.parent, Vec::new());
        for (peer_index, touched) in self.touched {
            let channel = touched.channel;
            let queues = [
                (&channel.messages, QueueEntries::Messages(touched.messages), touched.message_nodes),
                (&channel.returns, QueueEntries::Returns(touched.returns), touched.return_nodes),
            ];
            for (range, entries, nodes) in queues.into_iter().filter(|(_, entries, _)| !entries.is_empty()) {
                let queue = QueueId { producer: channels.chain(), consumer: channel.peer, kind: entries.kind() };
                appends.push(QueueAppend { queue, start: range.leaf_count() - entries.len() as u64, entries, nodes });
            }
            channels.insert(peer_index, channel);
        }
        (channels, appends)
    }

    fn append_return(&mut self, source_index: ChainIndex, id: MessageId, message: &Message, reason: ReturnReason) {
        let entry = Return::from_message(id, message, reason, self.release_count);
        self.release_count += u64::from(entry.get_release_index().is_some());
        let leaf = entry.compute_leaf(self.parent.network_id());
        let touched = self.touch_channel(source_index, message.source);
        touched.channel.returns.append(leaf, &mut touched.return_nodes);
        touched.returns.push(entry);
    }

    fn get_channel(&self, peer_index: ChainIndex) -> Option<&Channel> {
        self.touched.get(&peer_index).map(|touched| &touched.channel).or_else(|| self.parent.get_channel(peer_index))
    }

    fn touch_channel(&mut self, peer_index: ChainIndex, peer: ChainId) -> &mut TouchedChannel {
        self.touched.entry(peer_index).or_insert_with(|| TouchedChannel {
            channel: self.parent.get_channel(peer_index).cloned().unwrap_or(Channel { peer, ..Channel::default() }),
            ..TouchedChannel::default()
        })
    }
}
