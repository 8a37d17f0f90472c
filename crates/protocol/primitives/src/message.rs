//! Messages and returns: the leaves of an outbox.

use std::io::{Error, ErrorKind, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::extension::{FlagCarrier, deserialize_extension};
use crate::{Address, Amount, AssetIndex, Bytes, ChainId, Hash, NetworkId, hash_value};

/// The hash that identifies a message.
pub type MessageId = Hash;

/// What rules version 2 adds to a message. Its id does not cover them, but its outbox leaf does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MessageTerms {
    /// Native value that the destination keeps on any outcome.
    pub fee: Amount,
    /// The length of the source's release log before the message, and so the index of its release if it has one.
    pub release_index: u64,
    /// From rules version 3, the number of fee changes after which the call's gas costs are read. With 0, which is not
    /// encoded, they are the lowest.
    pub fee_change_count: u32,
    /// From rules version 4, the sender's reference. Zero means none, and is not encoded.
    pub reference: Hash,
}

impl BorshSerialize for MessageTerms {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        BorshSerialize::serialize(&(self.fee, self.release_index), writer)?;
        if self.fee_change_count > 0 {
            BorshSerialize::serialize(&self.fee_change_count, writer)?;
        }
        if self.reference.is_zero() { Ok(()) } else { BorshSerialize::serialize(&self.reference, writer) }
    }
}

/// A payment or call from one chain to another.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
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
    /// Absent in a message of rules version 1.
    pub terms: Option<MessageTerms>,
}

impl Message {
    /// Returns the message's id on one network.
    pub fn compute_id(&self, network_id: NetworkId) -> MessageId {
        hash_value("message", &(network_id, self.get_fixed_fields(), self.is_resendable, &self.payload))
    }

    /// Returns the outbox leaf, given the message's `id`.
    pub fn compute_leaf(&self, id: MessageId) -> Hash {
        self.terms.map_or(id, |terms| hash_value("message-entry", &(id, terms)))
    }

    /// Returns the fee, which is 0 under rules version 1.
    pub fn get_fee(&self) -> Amount {
        self.terms.map_or(0, |terms| terms.fee)
    }

    /// Returns [`MessageTerms::fee_change_count`], which is 0 under rules version 1.
    pub fn get_fee_change_count(&self) -> u32 {
        self.terms.map_or(0, |terms| terms.fee_change_count)
    }

    /// Returns [`MessageTerms::reference`], which is zero under rules version 1.
    pub fn get_reference(&self) -> Hash {
        self.terms.map_or(Hash::ZERO, |terms| terms.reference)
    }

    /// Returns the index of the message's release. Only one with terms, and an amount or a fee, has a release.
    pub fn get_release_index(&self) -> Option<u64> {
        self.terms.filter(|terms| self.amount > 0 || terms.fee > 0).map(|terms| terms.release_index)
    }

    fn get_fixed_fields(&self) -> impl BorshSerialize {
        let &Self { source, destination, nonce, sender, recipient, asset, amount, deadline_ms, gas_limit, .. } = self;
        (source, destination, nonce, sender, recipient, asset, amount, deadline_ms, gas_limit, self.callback_gas_limit)
    }
}

// The byte of `is_resendable` holds these flags. Earlier versions refuse each, so no bytes that they accept change meaning.
const TERMS_FLAG: u8 = 0x80;
const FEE_CHANGE_COUNT_FLAG: u8 = 0x40;
const REFERENCE_FLAG: u8 = 0x20;

impl BorshSerialize for Message {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        self.get_fixed_fields().serialize(writer)?;
        let flags = (TERMS_FLAG * u8::from(self.terms.is_some()))
            | (FEE_CHANGE_COUNT_FLAG * u8::from(self.get_fee_change_count() > 0))
            | (REFERENCE_FLAG * u8::from(!self.get_reference().is_zero()));
        BorshSerialize::serialize(&(flags | u8::from(self.is_resendable), &self.payload), writer)?;
        self.terms.iter().try_for_each(|terms| terms.serialize(writer))
    }
}

impl BorshDeserialize for Message {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let (source, destination, nonce, sender, recipient, asset, amount, deadline_ms, gas_limit, callback_gas_limit) =
            BorshDeserialize::deserialize_reader(reader)?;
        let byte = u8::deserialize_reader(reader)?;
        let (is_resendable, flags) = (byte & 1 == 1, byte & !1);
        if flags != 0 && flags & !(FEE_CHANGE_COUNT_FLAG | REFERENCE_FLAG) != TERMS_FLAG {
            return Err(Error::new(ErrorKind::InvalidData, format!("invalid message flags {byte:#04x}")));
        }
        let payload = Bytes::deserialize_reader(reader)?;
        let read_terms = || -> Result<MessageTerms> {
            let (fee, release_index) = BorshDeserialize::deserialize_reader(reader)?;
            let fee_change_count = deserialize_extension(flags & FEE_CHANGE_COUNT_FLAG != 0, reader)?;
            let reference = deserialize_extension(flags & REFERENCE_FLAG != 0, reader)?;
            Ok(MessageTerms { fee, release_index, fee_change_count, reference })
        };
        let terms = (flags != 0).then(read_terms).transpose()?;
        Ok(Self {
            source,
            destination,
            nonce,
            sender,
            recipient,
            asset,
            amount,
            deadline_ms,
            gas_limit,
            callback_gas_limit,
            is_resendable,
            payload,
            terms,
        })
    }
}

/// Why a destination handed a message's value back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum ReturnReason {
    Reverted,
    Expired,
}

/// What rules version 2 adds to a return.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReturnTerms {
    /// The whole returned message, from which its source recomputes every other field of the return.
    pub message: Message,
    /// Like [`MessageTerms::release_index`], in the destination's release log.
    pub release_index: u64,
}

/// A destination's record that a message left no effects. The source pays the sender when it consumes the record.
#[derive(Clone, Debug, PartialEq, Eq)]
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
    /// Absent in the return of a message of rules version 1.
    pub terms: Option<Box<ReturnTerms>>,
}

impl BorshSerialize for Return {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        let &Self { message_id, nonce, reason, sender, asset, amount, callback_gas_limit, .. } = self;
        BorshSerialize::serialize(&(message_id, nonce, reason, sender, asset, amount, callback_gas_limit), writer)?;
        self.is_resendable.serialize_with_flag(self.terms.is_some(), writer)?;
        self.terms.iter().try_for_each(|terms| terms.serialize(writer))
    }
}

impl BorshDeserialize for Return {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let (message_id, nonce, reason, sender, asset, amount, callback_gas_limit) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (is_resendable, has_terms) = bool::deserialize_with_flag(reader)?;
        let terms = has_terms.then(|| Box::deserialize_reader(reader)).transpose()?;
        Ok(Self { message_id, nonce, reason, sender, asset, amount, callback_gas_limit, is_resendable, terms })
    }
}

impl Return {
    /// Returns the return of `message`, in that message's format. `release_index` is the length of the release log.
    pub fn from_message(message_id: MessageId, message: &Message, reason: ReturnReason, release_index: u64) -> Self {
        let &Message { nonce, sender, asset, amount, callback_gas_limit, is_resendable, .. } = message;
        let terms = message.terms.map(|_| Box::new(ReturnTerms { message: message.clone(), release_index }));
        Self { message_id, nonce, reason, sender, asset, amount, callback_gas_limit, is_resendable, terms }
    }

    /// Returns the index of the return's release. Only one with terms and an amount has a release.
    pub fn get_release_index(&self) -> Option<u64> {
        self.terms.as_ref().filter(|_| self.amount > 0).map(|terms| terms.release_index)
    }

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

impl QueueId {
    /// Returns the id under which an outbox store keeps the nodes of the release log of `chain`. No chain has a queue
    /// to itself.
    pub fn for_release_log(chain: ChainId) -> Self {
        Self { producer: chain, consumer: chain, kind: QueueKind::Messages }
    }

    /// Returns whether this is the result of [`Self::for_release_log`].
    pub fn is_release_log(&self) -> bool {
        self.producer == self.consumer
    }
}
