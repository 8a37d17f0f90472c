//! Answers that a light client checks from the genesis alone. They travel as [`crate::Encoded`].

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Bytes, ChainRecord, ChannelRecord, Delivery, FinalityProof, Inclusion, Registry};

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
