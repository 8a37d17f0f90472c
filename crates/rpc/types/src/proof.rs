//! Answers that a light client checks from the genesis alone. They travel as [`crate::Encoded`].

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{
    Bytes, ChainId, ChainIndex, ChainRecord, ChannelRecord, Delivery, FinalityProof, Hash, Inclusion, QueueEntries,
    QueueKind, Registry,
};
use serde::{Deserialize, Serialize};

/// A chain's record, and so its latest commitment, under a finalized header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainProof {
    /// Its first header has the `chains_root` that `chain` leads to.
    pub finality: FinalityProof,
    pub chain: Inclusion<ChainRecord>,
}

/// The registry of a finalized header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistryProof {
    pub finality: FinalityProof,
    pub registry: Registry,
}

/// A range of a queue. It proves that a message was sent, and is ready to relay.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeliveryProof {
    /// Its first header is `delivery.header`.
    pub finality: FinalityProof,
    pub delivery: Delivery,
}

/// A delivery to relay. It also decodes from a [`DeliveryProof`], so that a caller can pass one on unchanged.
#[derive(Clone, Debug, BorshSerialize)]
pub struct SubmittedDelivery(pub Delivery);

impl BorshDeserialize for SubmittedDelivery {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        let proved = borsh::from_slice(&bytes).map(|proof: DeliveryProof| proof.delivery);
        proved.or_else(|_| borsh::from_slice(&bytes)).map(Self)
    }
}

/// A chain's counters towards one peer. On a source, `consumed_returns` above a return's index proves its payment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChannelProof {
    pub chain: ChainProof,
    pub channel: Inclusion<ChannelRecord>,
}

/// What a destination did with the message at one nonce.
///
/// The destination's `consumed_messages` above the nonce shows that the message has an outcome. Returns are queued
/// by increasing nonce, so the message executed exactly if the return queue skips its nonce.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OutcomeProof {
    /// The return queue is empty.
    NoReturns(Box<ChannelProof>),
    /// The message's own return; or else the last return with a lower nonce and the first with a higher one, of
    /// which one is missing at either end of the queue.
    Returns(Box<DeliveryProof>),
}

/// A balance under a finalized state root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BalanceProof {
    pub chain: ChainProof,
    /// The encoded state proof of the `execution` crate.
    pub state_proof: Bytes,
}

/// Several balances under one finalized state root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BalancesProof {
    pub chain: ChainProof,
    /// One for each requested asset, like [`BalanceProof::state_proof`].
    pub state_proofs: Vec<Bytes>,
}

/// A transaction's receipt under a finalized block hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransactionProof {
    pub chain: ChainProof,
    /// The encoded receipt proof of the `execution` crate.
    pub receipt_proof: Bytes,
}

/// A chain's committed state at one base height. The records of all chains together give that header's `chains_root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateProofs {
    pub record: ChainRecord,
    /// The encoded header of the committed block.
    pub block_header: Bytes,
    /// All of them, by the peer's increasing index.
    pub channels: Vec<(ChainIndex, ChannelRecord)>,
    /// One for each requested key, like [`BalanceProof::state_proof`].
    pub state_proofs: Vec<Bytes>,
}

/// The last entries of a queue when it had `end` of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QueueSuffix {
    pub consumer: ChainId,
    pub kind: QueueKind,
    pub start: u64,
    pub end: u64,
}

/// The first entries of a [`QueueSuffix`], under the queue's root at its `end`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SuffixProof {
    pub entries: QueueEntries,
    pub range_proof: Vec<Hash>,
}

/// Trie keys, or suffixes of queues, in one request.
pub const MAX_PROVED_ITEMS: usize = 1024;
