//! What base validators answer.

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::limits::{MAX_CHAINS, MAX_REPORT_RELEASES};
use interlane_primitives::{
    ApprovedChange, Attestation, Block, BlockInput, BlockRef, Bytes, ChainIndex, ChainRecord, ChainSet, ChainSpec,
    CommitmentReport, Delivery, EpochVote, FaultRequest, FinalityProof, Hash, Header, Height, HistorySignal,
    HistoryTable, Inclusion, Readiness, Registry, Signed, Slot, SlotHeader,
};

use crate::compression::{CompressedField, compress_field, decompress_field};

/// Commitments under one signature. A base block that uses one of them holds the hashes of all.
pub const MAX_ATTESTED_COMMITMENTS: usize = 256;
/// Operations in one [`PostChange`]: twice the most assets.
pub const MAX_CHANGE_OPERATIONS: u32 = 1 << 17;
/// Signals in one [`PostHistorySignals`].
pub const MAX_HISTORY_SIGNALS: usize = 256;
/// The snapshots of one chain for which a validator keeps a storage node's signals.
pub const MAX_SIGNALLED_SNAPSHOTS: usize = 4;
/// The encoded reports of one attestation. Each can have the totals of every asset of rules version 1.
const MAX_ATTESTED_BYTES: usize = 16 << 20;
/// One encoded report. It exceeds [`MAX_REPORT_RELEASES`] of the longest releases, with all totals.
const MAX_REPORT_BYTES: u64 = 64 * MAX_REPORT_RELEASES as u64;

crate::define_methods! {
    100: SubscribeBase => BaseUpdate,
    101: GetBaseStatus => BaseStatus,
    102: GetCheckpoint => Checkpoint,
    103: GetHeaders => Vec<Header>,
    104: GetBlocks => Vec<Block>,
    105: ListSettlementSnapshots => Vec<SnapshotInfo>,
    106: GetSettlementSnapshot => SettlementSnapshot,
    107: GetRegistryProof => Option<Checkpoint>,
    108: GetHistoryTable => HistoryProof,
    109: GetInputs => Vec<BlockInput>,
    110: PostSlots => (),
    111: PostAttestation => (),
    112: PostEpochVote => (),
    113: PostEquivocation => (),
    114: PostLedgerTransactions => (),
    115: PostDeliveries => (),
    116: PostChange => (),
    117: PostFault => (),
    118: PostReadiness => (),
    119: PostHistorySignals => (); max_elements = MAX_HISTORY_SIGNALS,
    120: GetSettlementState => Bytes,
}

/// The chains that a follower asks about.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ChainFilter {
    /// Every chain, including those added later.
    All,
    Only(ChainSet),
}

impl ChainFilter {
    /// Selects the chains of `registry` that pass `predicate`, and every chain that is added later.
    pub fn select_with_future_chains(registry: &Registry, predicate: impl Fn(&ChainSpec) -> bool) -> Self {
        let indexes = (0..MAX_CHAINS).filter(|&index| registry.chains.get(index).is_none_or(&predicate));
        Self::Only(indexes.map(|index| ChainIndex(index as u16)).collect())
    }

    /// Returns whether the filter selects `index`.
    pub fn contains(&self, index: ChainIndex) -> bool {
        match self {
            Self::All => true,
            Self::Only(chains) => chains.contains(index),
        }
    }
}

/// Subscription: the canonical blocks from `start_height` to the head, then every new log entry.
///
/// A reorg is an update whose height is not above its predecessor's.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubscribeBase {
    pub start_height: Height,
    pub chains: ChainFilter,
    /// Whether [`ChainUpdate::inputs`] is filled.
    pub include_inputs: bool,
}

/// One base block, as far as it concerns a follower.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BaseUpdate {
    pub header: Header,
    /// The log's certificate. A block without one is authenticated by its first descendant that has one.
    pub certificate: Option<Bytes>,
    /// The subscribed members of `header.changed_chains`, by increasing index.
    #[borsh(serialize_with = "compress_field", deserialize_with = "decompress_field")]
    pub chains: Vec<ChainUpdate>,
    /// Present exactly when `header.registry_hash` differs from the parent's.
    pub registry: Option<Arc<Registry>>,
    /// Whether the validator had caught up and knew no later block.
    pub is_head: bool,
}

/// A [`SubscribeBase`] as a follower sends it, which decompresses only the updates that it has authenticated.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubscribeCompressedBase(pub SubscribeBase);

impl crate::Method for SubscribeCompressedBase {
    const ID: u16 = SubscribeBase::ID;
    const NAME: &'static str = SubscribeBase::NAME;
    type Response = CompressedBaseUpdate;
}

/// It has the encoding of a [`BaseUpdate`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompressedBaseUpdate {
    pub header: Header,
    pub certificate: Option<Bytes>,
    pub chains: CompressedField,
    pub registry: Option<Arc<Registry>>,
    pub is_head: bool,
}

impl CompressedBaseUpdate {
    /// Decodes `chains`.
    pub fn decompress_chains(self) -> io::Result<BaseUpdate> {
        let Self { header, certificate, chains, registry, is_head } = self;
        Ok(BaseUpdate { header, certificate, chains: chains.decode_value()?, registry, is_head })
    }
}

/// What one base block did to one chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainUpdate {
    /// The chain's record after the block, under the header's `chains_root`.
    pub chain: Inclusion<ChainRecord>,
    /// The inputs that the block appended.
    pub inputs: Vec<BlockInput>,
}

/// Call: the validator's own, unproved, view of its progress.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetBaseStatus;

/// The answer to [`GetBaseStatus`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BaseStatus {
    pub head: Header,
    /// The lowest height that has not been pruned.
    pub earliest_height: Height,
    pub is_ready: bool,
}

/// Call: the validator's newest finalized block, with proofs. A follower can start after it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetCheckpoint {
    /// Asks for this finalized height instead. Only the chains that changed in that block are then returned, unless
    /// [`Header::has_committed_snapshot`].
    pub height: Option<Height>,
    pub chains: ChainFilter,
    /// The hash of a registry that the caller has.
    pub known_registry_hash: Hash,
}

/// The answer to [`GetCheckpoint`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub finality: FinalityProof,
    /// By increasing index.
    pub chains: Vec<Inclusion<ChainRecord>>,
    /// Absent if its hash is `known_registry_hash`.
    pub registry: Option<Arc<Registry>>,
}

/// Call, which every node answers: a checkpoint without chains that proves the newest registry that the node knows.
///
/// The answer is `None` unless that registry has more than `known_change_count` changes.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetRegistryProof {
    pub known_change_count: u64,
}

/// Call: the canonical headers that end in `last`, newest first. The answer may be shorter than `count`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetHeaders {
    pub last: BlockRef,
    pub count: u32,
}

/// Call: whole finalized blocks from `start_height`, for audits. The answer may be shorter than `count`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetBlocks {
    pub start_height: Height,
    pub count: u32,
}

/// Call, from validators only: the snapshots of the settlement state that the validator holds.
///
/// The first is the oldest, and the log entries up to it may have been pruned. The others follow, newest first.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListSettlementSnapshots;

/// Identifies the settlement state after one finalized block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SnapshotInfo {
    pub height: Height,
    pub log_index: u64,
    /// The result of [`interlane_primitives::hash_settlement_snapshot`].
    pub hash: Hash,
}

/// Call: the encoded settlement state after the finalized block at `height`, whose hash the next header has.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetSettlementState {
    pub height: Height,
}

/// Call: the floor and the certified snapshots at the validator's newest finalized block.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetHistoryTable;

/// The answer to [`GetHistoryTable`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HistoryProof {
    pub finality: FinalityProof,
    pub history: Arc<HistoryTable>,
}

/// Call: consecutive finalized inputs of one chain, newest first. They may be pinned ones below the floor.
///
/// The answer starts with block `last_number`, and may end before `first_number`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetInputs {
    pub chain: ChainIndex,
    pub first_number: u64,
    pub last_number: u64,
}

/// Call, from validators only: one listed snapshot.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetSettlementSnapshot {
    pub height: Height,
}

/// The answer to [`GetSettlementSnapshot`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SettlementSnapshot {
    pub state: Bytes,
    /// The newest certified log entry at or below the snapshot, from which the caller's log continues.
    pub log_floor: CertifiedHeader,
}

/// A header with its own log certificate.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CertifiedHeader {
    pub header: Header,
    pub certificate: Bytes,
}

/// Notification: consecutive slots.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PostSlots(pub Vec<Arc<Slot>>);

/// Notification, from its signer only: a verifier's results. `reports` match the attested hashes one to one, and have
/// at most [`MAX_REPORT_RELEASES`] releases together.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PostAttestation {
    pub attestation: Arc<Signed<Attestation>>,
    #[borsh(serialize_with = "compress_field", deserialize_with = "decompress_field")]
    pub reports: Vec<CommitmentReport>,
}

/// A [`PostAttestation`] as a validator receives it, before it has authorized the sender.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompressedAttestation {
    pub attestation: Arc<Signed<Attestation>>,
    pub reports: CompressedField,
}

impl crate::Method for CompressedAttestation {
    const ID: u16 = PostAttestation::ID;
    const NAME: &'static str = PostAttestation::NAME;
    type Response = ();
}

impl CompressedAttestation {
    /// Returns one report for each attested hash. It stops at the first limit that the request exceeds.
    pub fn decode_reports(&self) -> io::Result<Vec<CommitmentReport>> {
        let mut reader = &self.reports.decompress_bytes(MAX_ATTESTED_BYTES)?[..];
        let (hash_count, report_count) =
            (self.attestation.value.commitment_hashes.len(), u32::deserialize_reader(&mut reader)? as usize);
        if hash_count != report_count || hash_count > MAX_ATTESTED_COMMITMENTS {
            return Err(io::Error::other(format!(
                "{hash_count} hashes and {report_count} reports: expected equal counts up to {MAX_ATTESTED_COMMITMENTS}"
            )));
        }
        let mut release_count = 0;
        let decode_report = |_| {
            let report = CommitmentReport::deserialize_reader(&mut reader.by_ref().take(MAX_REPORT_BYTES))?;
            release_count += report.releases().len();
            if release_count > MAX_REPORT_RELEASES {
                return Err(io::Error::other(format!("the reports have more than {MAX_REPORT_RELEASES} releases")));
            }
            Ok(report)
        };
        (0..report_count).map(decode_report).collect()
    }
}

/// Notification: a sequencer's vote to end the epoch. Validators forget a vote that is not repeated.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PostEpochVote(pub Signed<EpochVote>);

/// Notification: two slots with one number from the leader.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PostEquivocation(pub Box<[Signed<SlotHeader>; 2]>);

/// Notification, from validators only: ledger transactions that the sender's ledger node has admitted.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PostLedgerTransactions(pub Vec<Bytes>);

/// Call: deliveries to force into their consumers, the ledger or rollups.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PostDeliveries(pub Vec<Arc<Delivery>>);

/// Call: a change of the registry.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PostChange(pub ApprovedChange);

impl crate::Undecoded<PostChange> {
    /// Returns the stated number of operations, which follows the sequence number.
    pub fn peek_operation_count(&self) -> u32 {
        <(u64, u32)>::deserialize(&mut &self.bytes[..]).map_or(0, |(_, count)| count)
    }
}

/// Call: a reorg or finality stall, signed with the fault key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PostFault(pub Signed<FaultRequest>);

/// Notification, from its signer only: a pending validator's or storage node's signal, which it repeats while it is ready.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PostReadiness(pub Signed<Readiness>);

/// Notification, from their signer only: signals that it repeats until settlement has recorded their claims.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PostHistorySignals(pub Vec<Signed<HistorySignal>>);
