//! Deliveries, and the records on the path from an outbox leaf to a base header.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::extension::FlagCarrier;
use crate::limits::{DELIVERY_ENTRY_GAS, INDEX_TREE_DEPTH};
use crate::{
    Address, BlockRef, ChainId, ChainIndex, ChainRecord, Hash, Hashable, Message, QueueId, QueueKind, Release,
    ReleaseProof, Return,
};

/// The path from a leaf of an index tree to its root.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IndexProof {
    pub index: ChainIndex,
    /// From the leaf's sibling upwards.
    pub siblings: [Hash; INDEX_TREE_DEPTH],
}

/// The hash of the `2^level` leaves of an index tree that start at `first_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IndexSubtree {
    pub first_index: ChainIndex,
    pub level: u8,
    pub hash: Hash,
}

/// The size and root of one queue's mountain range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QueueHead {
    pub leaf_count: u64,
    pub root: Hash,
}

/// What a chain has produced for, and consumed from, one peer. The leaf at the peer's index under the outbox root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChannelRecord {
    pub peer: ChainId,
    pub messages: QueueHead,
    pub returns: QueueHead,
    /// The nonce of the peer's next message: the whole consumed set of that channel.
    pub consumed_messages: u64,
    /// The index of the peer's next return.
    pub consumed_returns: u64,
}

impl Hashable for ChannelRecord {
    const DOMAIN: &'static str = "channel";
}

impl ChannelRecord {
    /// Returns the head of the outbound queue of `kind`.
    pub fn get_head(&self, kind: QueueKind) -> QueueHead {
        match kind {
            QueueKind::Messages => self.messages,
            QueueKind::Returns => self.returns,
        }
    }

    /// Returns how many entries of the peer's queue of `kind` this chain has consumed.
    pub fn get_consumed_count(&self, kind: QueueKind) -> u64 {
        match kind {
            QueueKind::Messages => self.consumed_messages,
            QueueKind::Returns => self.consumed_returns,
        }
    }
}

/// A leaf of an index tree with its path, which has not necessarily been checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inclusion<T> {
    pub record: T,
    pub proof: IndexProof,
}

/// Consecutive entries of one queue.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum QueueEntries {
    Messages(Vec<Message>),
    Returns(Vec<Return>),
}

impl QueueEntries {
    /// Returns the kind of queue that holds these entries.
    pub fn kind(&self) -> QueueKind {
        match self {
            Self::Messages(_) => QueueKind::Messages,
            Self::Returns(_) => QueueKind::Returns,
        }
    }

    /// Returns the number of entries.
    pub fn len(&self) -> usize {
        match self {
            Self::Messages(messages) => messages.len(),
            Self::Returns(returns) => returns.len(),
        }
    }

    /// Returns the length that the producer's release log had before the entry at `offset`, unless that entry is of
    /// rules version 1.
    pub fn get_log_length(&self, offset: usize) -> Option<u64> {
        match self {
            Self::Messages(messages) => messages[offset].terms.map(|terms| terms.release_index),
            Self::Returns(returns) => returns[offset].terms.as_ref().map(|terms| terms.release_index),
        }
    }

    /// Returns how many entries are of rules version 1.
    pub fn count_old_entries(&self) -> usize {
        (0..self.len()).filter(|&offset| self.get_log_length(offset).is_none()).count()
    }

    /// Returns whether a message, or a returned one, satisfies `predicate`.
    pub fn has_message(&self, predicate: impl Fn(&Message) -> bool) -> bool {
        match self {
            Self::Messages(messages) => messages.iter().any(predicate),
            Self::Returns(returns) => {
                returns.iter().filter_map(|entry| entry.terms.as_ref()).any(|terms| predicate(&terms.message))
            }
        }
    }

    /// Returns the index of the release of the entry at `offset`, if it has one.
    pub fn get_release_index(&self, offset: usize) -> Option<u64> {
        match self {
            Self::Messages(messages) => messages[offset].get_release_index(),
            Self::Returns(returns) => returns[offset].get_release_index(),
        }
    }

    /// Returns the index of each release.
    pub fn iter_release_indexes(&self) -> impl Iterator<Item = u64> {
        (0..self.len()).filter_map(|offset| self.get_release_index(offset))
    }

    /// Returns each release with its index, if these are the entries from `start` of a queue to `consumer`.
    pub fn iter_releases(&self, consumer: ChainIndex, start: u64) -> impl Iterator<Item = (u64, Release)> {
        (0..self.len()).filter_map(move |offset| {
            let (asset, amount, fee) = match self {
                Self::Messages(messages) => {
                    (messages[offset].asset, messages[offset].amount, messages[offset].get_fee())
                }
                Self::Returns(returns) => (returns[offset].asset, returns[offset].amount, 0),
            };
            let queue_index = start.saturating_add(offset as u64);
            Some((
                self.get_release_index(offset)?,
                Release { consumer, kind: self.kind(), queue_index, asset, amount, fee },
            ))
        })
    }

    /// Returns whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

/// A contiguous range of one queue, with the proof that is its only authorization.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// The base block whose `chains_root` the proof ends in.
    pub header: BlockRef,
    /// The producer's record under that root.
    pub chain: Inclusion<ChainRecord>,
    /// The consumer's record under the producer's outbox root.
    pub channel: Inclusion<ChannelRecord>,
    /// The queue index of the first entry.
    pub start: u64,
    pub entries: QueueEntries,
    /// The mountain range nodes that link the entries to the queue's root.
    pub range_proof: Vec<Hash>,
    /// A chain consumes the delivery only if this is present exactly when an entry has a release.
    pub release_proof: Option<ReleaseProof>,
    /// Receives the relayer's share of the fee of each message that this delivery consumes. No proof covers it.
    pub payee: Option<Address>,
}

// The last two fields are encoded only if an entry has a release, so a delivery of rules version 1 keeps its bytes.
// Every message with a fee has a release.
impl BorshSerialize for Delivery {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (self.header, &self.chain, &self.channel, self.start, &self.entries, &self.range_proof).serialize(writer)?;
        if self.entries.iter_release_indexes().next().is_none() {
            return Ok(());
        }
        self.release_proof.serialize_with_flag(self.payee.is_some(), writer)?;
        self.payee.iter().try_for_each(|payee| payee.serialize(writer))
    }
}

impl BorshDeserialize for Delivery {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (header, chain, channel, start, entries, range_proof) = BorshDeserialize::deserialize_reader(reader)?;
        let mut delivery =
            Self { header, chain, channel, start, entries, range_proof, release_proof: None, payee: None };
        if delivery.entries.iter_release_indexes().next().is_some() {
            let has_payee;
            (delivery.release_proof, has_payee) = FlagCarrier::deserialize_with_flag(reader)?;
            delivery.payee = has_payee.then(|| Address::deserialize_reader(reader)).transpose()?;
        }
        Ok(delivery)
    }
}

impl Delivery {
    /// Returns the queue that the delivery claims to come from.
    pub fn queue(&self) -> QueueId {
        QueueId {
            producer: self.chain.record.commitment.chain,
            consumer: self.channel.record.peer,
            kind: self.entries.kind(),
        }
    }

    /// Returns the queue index after the last entry.
    pub fn end(&self) -> u64 {
        self.start.saturating_add(self.entries.len() as u64)
    }

    /// Returns the gas that a batch must declare for every entry to be consumed.
    pub fn compute_declared_gas(&self) -> u64 {
        let add_entry = |total: u64, gas: u64| total.saturating_add(gas).saturating_add(DELIVERY_ENTRY_GAS);
        match &self.entries {
            QueueEntries::Messages(messages) => messages.iter().map(|entry| entry.gas_limit).fold(0, add_entry),
            QueueEntries::Returns(returns) => returns.iter().map(|entry| entry.callback_gas_limit).fold(0, add_entry),
        }
    }
}
