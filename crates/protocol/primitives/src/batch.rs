//! Batches, and the certificates that a storage group holds them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError, PROTOCOL_VERSION};
use crate::limits::MIN_CHARGED_BYTES;
use crate::{Bytes, ChainId, Delivery, Hash, Hashable, Height, NodeSignature};

/// One unit of a chain's input. Execution skips an invalid item.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// A signed Ethereum transaction in its EIP-2718 encoding.
    Transaction(Bytes),
    Delivery(Arc<Delivery>),
}

/// The bytes of a list of items, as they are stored and hashed. Bytes that do not decode are an empty batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch(pub Bytes);

impl Hashable for Batch {
    const DOMAIN: &'static str = "batch";
}

impl Item {
    /// Returns the oldest rules that can decode the item.
    pub fn get_rules_version(&self) -> crate::RulesVersion {
        match self {
            Self::Delivery(delivery) if delivery.entries.has_message(|message| !message.get_reference().is_zero()) => {
                crate::Feature::PaymentReferences.get_version()
            }
            Self::Delivery(delivery) if delivery.entries.has_message(|message| message.get_fee_change_count() > 0) => {
                crate::Feature::SendTimeGasCosts.get_version()
            }
            Self::Delivery(delivery) if delivery.entries.count_old_entries() < delivery.entries.len() => {
                crate::Feature::Releases.get_version()
            }
            _ => crate::RulesVersion::V1,
        }
    }
}

impl Batch {
    /// Encodes `items`.
    pub fn from_items(items: &[Item]) -> Self {
        Self(codec::encode_versioned(PROTOCOL_VERSION, items).into())
    }

    /// Decodes the items.
    pub fn decode_items(&self) -> Result<Vec<Item>, DecodeError> {
        codec::decode_versioned(PROTOCOL_VERSION, &self.0)
    }
}

/// An amount of input, measured as the base layer caps it.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    std::hash::Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Usage {
    pub bytes: u64,
    /// Declared gas. Execution runs no item past it.
    pub gas: u64,
}

impl Usage {
    /// Adds both measures, saturating.
    pub fn saturating_add(self, other: Self) -> Self {
        Self { bytes: self.bytes.saturating_add(other.bytes), gas: self.gas.saturating_add(other.gas) }
    }

    /// Subtracts both measures, saturating.
    pub fn saturating_sub(self, other: Self) -> Self {
        Self { bytes: self.bytes.saturating_sub(other.bytes), gas: self.gas.saturating_sub(other.gas) }
    }

    /// Returns what a batch of this usage counts against the cap on uncommitted input.
    pub fn to_charge(self) -> Self {
        Self { bytes: self.bytes.max(MIN_CHARGED_BYTES), ..self }
    }

    /// Returns whether neither measure exceeds `limit`.
    pub fn fits_within(self, limit: Self) -> bool {
        self.bytes <= limit.bytes && self.gas <= limit.gas
    }
}

/// What the leader and the log know of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub struct BatchInfo {
    pub chain: ChainId,
    /// The hash of the [`Batch`].
    pub digest: Hash,
    pub usage: Usage,
    /// The lowest anchor height of a slot that may order the batch.
    pub min_anchor: Height,
}

/// The batches of one upload. Their chains share one storage group.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub storage_group: u16,
    /// The last base height at which the batches may be ordered.
    pub expiry_height: Height,
    pub batches: Vec<BatchInfo>,
}

impl Hashable for Manifest {
    const DOMAIN: &'static str = "manifest";
}

/// Signatures of a quorum of a storage group, stating that the manifest's batches are on their disks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AvailabilityCertificate {
    pub manifest: Manifest,
    pub signatures: Vec<NodeSignature>,
}
