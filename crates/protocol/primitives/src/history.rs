//! Certified snapshots of the chains, and the floor below which nodes may delete history.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ChainIndex, Hash, Hashable, Header, Height, NodeGroup, NodeId, Registry, hash_value};

/// Validators store the settlement state at the multiples of this height. Snapshots and the floor are at such heights.
pub const SETTLEMENT_SNAPSHOT_INTERVAL: u64 = 256;
/// The fewest steps in which the floor crosses one retention, unless a snapshot interval is longer than such a step.
const FLOOR_STEP_COUNT: u64 = 8;

/// Returns the hash of an encoded settlement state.
pub fn hash_settlement_snapshot(state: &[u8]) -> Hash {
    hash_value("settlement-snapshot", state)
}

/// How much history the network must hold, and how often its chains get snapshots.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, rename_all = "camelCase", deny_unknown_fields)]
pub struct HistoryPolicy {
    /// Absent to keep the floor where it is.
    pub retention_ms: Option<u64>,
    pub snapshot_interval_ms: u64,
    /// The nodes that export the history to an archive.
    pub archivers: Vec<NodeId>,
    /// How many of `archivers` must have exported a block before the floor passes it. It is 0 without archivers.
    pub archive_threshold: u16,
}

impl Default for HistoryPolicy {
    fn default() -> Self {
        Self { retention_ms: None, snapshot_interval_ms: 600_000, archivers: Vec::new(), archive_threshold: 0 }
    }
}

impl HistoryPolicy {
    /// Returns the number of blocks between two snapshot heights, which are its multiples.
    pub fn get_snapshot_interval(&self, block_time_ms: u64) -> u64 {
        self.snapshot_interval_ms.div_ceil(block_time_ms).max(1).next_multiple_of(SETTLEMENT_SNAPSHOT_INTERVAL)
    }

    /// Returns the least number of finalized blocks above the floor. It covers one interval, the time to certify a snapshot.
    pub fn get_retained_count(&self, block_time_ms: u64) -> Option<u64> {
        Some(self.retention_ms?.div_ceil(block_time_ms).max(self.get_snapshot_interval(block_time_ms)))
    }

    /// Returns the number of blocks by which the floor moves.
    pub fn get_floor_step(&self, block_time_ms: u64) -> Option<u64> {
        let interval = self.get_snapshot_interval(block_time_ms);
        Some((self.get_retained_count(block_time_ms)? / FLOOR_STEP_COUNT / interval).max(1) * interval)
    }

    /// Returns the height up to which a node with the setting `retention_ms` deletes history, at the `finalized` header.
    pub fn get_prunable_height(&self, block_time_ms: u64, finalized: &Header, retention_ms: Option<u64>) -> Height {
        let Some(retention_ms) = retention_ms else { return 0 };
        let height = finalized.height.saturating_sub(retention_ms.div_ceil(block_time_ms));
        let step = self.get_floor_step(block_time_ms).unwrap_or(SETTLEMENT_SNAPSHOT_INTERVAL);
        finalized.get_floor_height().min(height - height % step)
    }
}

/// Identifies the snapshot of one chain at one base height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SnapshotId {
    pub chain: ChainIndex,
    /// A finalized height.
    pub base_height: Height,
    /// The block that the chain's record at `base_height` commits.
    pub block_number: u64,
    pub manifest_hash: Hash,
}

/// What a node has stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum HistoryClaim {
    /// A storage node has verified this snapshot, and holds it.
    Snapshot(SnapshotId),
    /// An archiver has read back the blocks up to this height, with their batches. A later claim may be lower.
    Archive(Height),
}

/// A node's statement that `claim` is true when its finalized height is `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistorySignal {
    pub claim: HistoryClaim,
    /// The signal expires once this is below [`crate::Parameters::get_lowest_anchor_height`].
    pub height: Height,
}

impl Hashable for HistorySignal {
    const DOMAIN: &'static str = "history-signal";
}

/// The last recorded claim of an archiver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveProgress {
    pub archived_height: Height,
    /// The [`HistorySignal::height`], which the next signal must exceed.
    pub signal_height: Height,
}

/// The floor, and the certified snapshots that storage nodes must hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryTable {
    /// Ready nodes hold everything above this height. It is 0 until it first moves.
    pub floor_height: Height,
    /// The height at which the network last went from no retention to one. The floor moves to no lower height.
    pub retention_start_height: Height,
    /// Only the policy's archivers have an entry.
    pub archives: BTreeMap<NodeId, ArchiveProgress>,
    /// By chain index. A chain past the end has the default.
    pub chains: Vec<Arc<ChainHistory>>,
}

/// One chain's part of the [`HistoryTable`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainHistory {
    /// Whether the chain committed a block before rules version 4, so that its first inputs may have been pruned.
    pub has_uncertified_start: bool,
    /// The block up to which [`crate::RegistryOperation::AbandonHistory`] has released the chain's inputs, or 0.
    pub abandoned_number: u64,
    /// Oldest first. At most the first is at or below the floor.
    pub snapshots: Vec<SnapshotId>,
}

impl Hashable for HistoryTable {
    const DOMAIN: &'static str = "history-table";
}

impl HistoryTable {
    /// Returns the hash in [`crate::AddedFields::history_hash`], which is zero for the default table.
    pub fn compute_header_hash(&self) -> Hash {
        if *self == Self::default() { Hash::ZERO } else { self.compute_hash() }
    }

    /// Returns the height that the threshold of the archivers of `policy` have reached, if it has any.
    pub fn get_archived_height(&self, policy: &HistoryPolicy) -> Option<Height> {
        let get_height = |archiver| self.archives.get(archiver).map_or(0, |progress| progress.archived_height);
        let mut heights = Vec::from_iter(policy.archivers.iter().map(get_height));
        heights.sort_unstable();
        heights.into_iter().nth_back(usize::from(policy.archive_threshold).checked_sub(1)?)
    }

    /// Returns the snapshots of `chain`, oldest first.
    pub fn get_snapshots(&self, chain: ChainIndex) -> &[SnapshotId] {
        self.chains.get(usize::from(chain.0)).map_or(&[], |history| &history.snapshots)
    }

    /// Returns the snapshot from which the retained history of `chain` can be replayed. Without one, that is its genesis.
    pub fn find_origin(&self, chain: ChainIndex) -> Option<&SnapshotId> {
        self.get_snapshots(chain).first().filter(|snapshot| snapshot.base_height <= self.floor_height)
    }

    /// Returns the block number of the origin of `chain`. No later input may be deleted, even below the floor.
    pub fn get_origin_number(&self, chain: ChainIndex) -> u64 {
        let abandoned_number = self.chains.get(usize::from(chain.0)).map_or(0, |history| history.abandoned_number);
        self.find_origin(chain).map_or(0, |origin| origin.block_number).max(abandoned_number)
    }

    /// Returns whether the floor cannot move before `chain` has its first snapshot.
    pub fn awaits_snapshot(&self, chain: ChainIndex) -> bool {
        let history = self.chains.get(usize::from(chain.0));
        history.is_some_and(|history| history.has_uncertified_start && history.snapshots.is_empty())
    }
}

impl Registry {
    /// Returns the index of the storage group that holds the snapshots of `chain`, unless either does not exist.
    pub fn find_snapshot_group(&self, chain: ChainIndex) -> Option<u16> {
        let spec = self.chains.get(usize::from(chain.0))?;
        let index = if chain == ChainIndex::LEDGER { 0 } else { spec.storage_group };
        (!self.get_members(NodeGroup::Storage(index)).is_empty()).then_some(index)
    }
}
