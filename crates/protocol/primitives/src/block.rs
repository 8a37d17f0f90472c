//! Base blocks.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::extension::{FlagCarrier, deserialize_extension, implement_extended_borsh};
use crate::{
    ApprovedChange, Attestation, BlockRef, Bytes, ChainIndex, CommitmentReport, Epoch, EpochEnd, ForcedBatch, Hash,
    Hashable, Height, HistorySignal, NodeSignature, Readiness, Rules, Signed, Slot, SlotTip,
};

/// The header of a base block. Its hash is the digest that the log certifies.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Header {
    /// Position in the log. It exceeds `height` by the number of blocks that reorgs have dropped.
    pub log_index: u64,
    /// The previous log entry, which is the parent unless this block is a reorg. The network id in the genesis.
    pub log_parent_hash: Hash,
    pub height: Height,
    pub parent_hash: Hash,
    pub timestamp_ms: u64,
    pub body_hash: Hash,
    /// Root of the index tree of [`crate::ChainRecord`]s after this block.
    pub chains_root: Hash,
    /// The chains whose record differs from the parent's.
    pub changed_chains: ChainSet,
    /// The newest finalized block. It never rewinds. In the genesis header its hash is zero.
    pub finalized: BlockRef,
    pub epoch: Epoch,
    pub slot_tip: SlotTip,
    pub registry_hash: Hash,
    pub chain_count: u16,
    pub asset_count: u16,
    pub rules: Rules,
}

implement_extended_borsh! {
    Header {
        log_index, log_parent_hash, height, parent_hash, timestamp_ms, body_hash, chains_root, changed_chains,
        finalized, epoch, slot_tip, registry_hash, chain_count, asset_count
    }
    extension: rules
}

impl Hashable for Header {
    const DOMAIN: &'static str = "header";
}

impl Header {
    /// Returns the block's height and hash.
    pub fn compute_ref(&self) -> BlockRef {
        BlockRef { height: self.height, hash: self.compute_hash() }
    }

    /// Returns the newest finalized block. The genesis is final by itself.
    pub fn get_finalized(&self) -> BlockRef {
        if self.height == 0 { self.compute_ref() } else { self.finalized }
    }
}

/// A set of chains as a bitmap: chain `i` is bit `i % 8` of byte `i / 8`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainSet(Vec<u8>);

impl ChainSet {
    /// Returns whether the set holds `index`.
    pub fn contains(&self, index: ChainIndex) -> bool {
        self.0.get(usize::from(index.0 / 8)).is_some_and(|byte| byte & (1 << (index.0 % 8)) != 0)
    }

    /// Returns the members in increasing order.
    pub fn iter(&self) -> impl Iterator<Item = ChainIndex> + '_ {
        (0..=u16::MAX).take(self.0.len() * 8).map(ChainIndex).filter(|&index| self.contains(index))
    }
}

impl FromIterator<ChainIndex> for ChainSet {
    fn from_iter<I: IntoIterator<Item = ChainIndex>>(indexes: I) -> Self {
        let mut bytes = Vec::new();
        for ChainIndex(index) in indexes {
            let byte_index = usize::from(index / 8);
            bytes.resize(bytes.len().max(byte_index + 1), 0);
            bytes[byte_index] |= 1 << (index % 8);
        }
        Self(bytes)
    }
}

/// The operations of a base block, applied in field order. One invalid operation makes the block invalid.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Body {
    pub fault: Option<Signed<FaultRequest>>,
    pub slots: Vec<Arc<Slot>>,
    /// At most one for each chain.
    pub forced: Vec<ForcedBatch>,
    /// The evidence for `commitments`.
    pub attestations: Vec<Arc<Signed<Attestation>>>,
    pub commitments: Vec<CommitmentReport>,
    pub epoch_end: Option<EpochEnd>,
    pub changes: Vec<ApprovedChange>,
    pub signals: Signals,
}

/// The statements of nodes that let an approved change take effect, or record stored history.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Signals {
    /// A validator's signature on [`crate::PendingActivation::compute_signal_hash`].
    pub rules: Option<NodeSignature>,
    /// The signals of one group are consecutive, and hand it over. They are applied before `rules`.
    pub readiness: Vec<Signed<Readiness>>,
    /// The signals for one snapshot are consecutive, and certify it. They are applied before `readiness`.
    pub history: Vec<Signed<HistorySignal>>,
}

// The fields of rules version 4 are one extension.
impl BorshSerialize for Signals {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let is_extended = !self.readiness.is_empty() || !self.history.is_empty();
        self.rules.serialize_with_flag(is_extended, writer)?;
        if is_extended { (&self.readiness, &self.history).serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for Signals {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (rules, is_extended) = Option::deserialize_with_flag(reader)?;
        let (readiness, history) = deserialize_extension(is_extended, reader)?;
        Ok(Self { rules, readiness, history })
    }
}

implement_extended_borsh! {
    Body { fault, slots, forced, attestations, commitments, epoch_end, changes }
    extension: signals
}

impl Hashable for Body {
    const DOMAIN: &'static str = "body";
}

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: Header,
    pub body: Body,
}

/// A failure of a real base layer that the holder of the fault key can reproduce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fault {
    /// Drops the newest `depth` blocks.
    Reorg { depth: u64 },
    /// Holds the finalized height for `duration_ms` of block time.
    StallFinality { duration_ms: u64 },
}

/// A request for a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FaultRequest {
    /// Must exceed that of every earlier request, dropped blocks included, so that a request cannot be replayed.
    pub sequence: u64,
    pub fault: Fault,
}

impl Hashable for FaultRequest {
    const DOMAIN: &'static str = "fault";
}

/// Evidence that a block is finalized, which a light client checks from the genesis alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalityProof {
    /// The block first. Each later header names the one before it: as its parent, until one names it as finalized;
    /// from there on as its parent or log parent.
    pub headers: Vec<Header>,
    /// The log's certificate for the last header.
    pub certificate: Bytes,
}
