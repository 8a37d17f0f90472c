//! Slots and epochs of the shared sequencer.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AvailabilityCertificate, BatchInfo, BlockRef, ChainId, Hash, Hashable, Height, NetworkId, NodeId, NodeKey, Signed,
    hash_value,
};

/// One leader's term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Epoch {
    pub number: u64,
    /// Unique to the log entry that opened the epoch, so an epoch dropped by a reorg never comes back.
    pub id: Hash,
    pub leader: NodeId,
    /// The height of the epoch's opening block or, if later, of its last slot.
    pub last_active_height: Height,
}

/// The signed part of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotHeader {
    pub number: u64,
    pub parent_hash: Hash,
    pub epoch_id: Hash,
    pub timestamp_ms: u64,
    /// A finalized base block.
    pub anchor: BlockRef,
    /// The result of [`Slot::hash_entries`].
    pub entries_hash: Hash,
}

impl Hashable for SlotHeader {
    const DOMAIN: &'static str = "slot";
}

impl SlotHeader {
    /// Returns the tip of a slot chain that ends in this slot.
    pub fn to_tip(&self) -> SlotTip {
        SlotTip { number: self.number, hash: self.compute_hash(), timestamp_ms: self.timestamp_ms, anchor: self.anchor }
    }
}

/// The end of the slot chain. The default is the tip before slot 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotTip {
    pub number: u64,
    pub hash: Hash,
    pub timestamp_ms: u64,
    pub anchor: BlockRef,
}

/// Some batches of one certificate. The others can follow in later slots, so that a capped chain delays no other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotEntry {
    pub certificate: Arc<AvailabilityCertificate>,
    /// Strictly increasing indexes into the manifest's batches.
    pub batch_indexes: Vec<u16>,
}

impl SlotEntry {
    /// Returns the selected batches. Indexes past the manifest, which the base layer refuses, select nothing.
    pub fn batches(&self) -> impl Iterator<Item = &BatchInfo> + Clone {
        self.batch_indexes.iter().filter_map(|&index| self.certificate.manifest.batches.get(usize::from(index)))
    }
}

/// The leader's order of batches for all rollups.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slot {
    pub header: Signed<SlotHeader>,
    pub entries: Vec<SlotEntry>,
}

impl Slot {
    /// Signs the slot that follows `parent`.
    pub fn sign(
        key: &NodeKey,
        network_id: NetworkId,
        epoch_id: Hash,
        parent: &SlotTip,
        timestamp_ms: u64,
        anchor: BlockRef,
        entries: Vec<SlotEntry>,
    ) -> Self {
        let header = SlotHeader {
            number: parent.number + 1,
            parent_hash: parent.hash,
            epoch_id,
            timestamp_ms,
            anchor,
            entries_hash: Self::hash_entries(&entries),
        };
        Self { header: key.sign(network_id, header), entries }
    }

    /// Returns the hash by which a slot header commits to `entries`.
    pub fn hash_entries(entries: &[SlotEntry]) -> Hash {
        hash_value("slot-entries", entries)
    }

    /// Returns the input of each rollup that has a batch in this slot.
    pub fn split_by_chain(&self) -> BTreeMap<ChainId, SlotInput> {
        let SlotHeader { number, epoch_id, timestamp_ms, anchor, .. } = self.header.value;
        let empty = SlotInput { slot_number: number, epoch_id, timestamp_ms, anchor, batches: Vec::new() };
        let mut inputs = BTreeMap::new();
        for batch in self.entries.iter().flat_map(SlotEntry::batches) {
            inputs.entry(batch.chain).or_insert_with(|| empty.clone()).batches.push(*batch);
        }
        inputs
    }
}

/// One rollup's part of a slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotInput {
    pub slot_number: u64,
    pub epoch_id: Hash,
    pub timestamp_ms: u64,
    pub anchor: BlockRef,
    pub batches: Vec<BatchInfo>,
}

/// A sequencer's vote to end an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochVote {
    pub epoch_id: Hash,
}

impl Hashable for EpochVote {
    const DOMAIN: &'static str = "epoch-vote";
}

/// Grounds for ending the current epoch before its timeout.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EpochEnd {
    /// Signatures on the [`EpochVote`] by a majority of the sequencers that may lead. One of them leads next.
    Votes(Vec<crate::NodeSignature>),
    /// Two different slots with one number, both signed by the leader.
    Equivocation(Box<[Signed<SlotHeader>; 2]>),
}
