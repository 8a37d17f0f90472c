//! Snapshots: a chain's stored state, its unconsumed outbox entries, and the proof that the state is finalized.
//!
//! A snapshot is checked from the genesis alone, so it can come from any peer or from the storage group, however much
//! the validators have pruned.

mod change_log;
mod entries;
mod export;
mod format;
mod import;
mod layout;
mod merge;
mod missing_history;
mod older_blocks;
mod older_entries;
mod older_snapshots;
mod sources;
mod upload;

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_history::{HashedReceipts, QueueSnapshot, ReleaseNodes};
use interlane_primitives::codec::DecodeError;
use interlane_primitives::{Bytes, ChainIndex, ChainRecord, FinalityProof, Inclusion, NodeId, get_fault_tolerance};
use interlane_rollup_state::StoredHead;
use interlane_wire::Refusal;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub(crate) use self::change_log::ChangeLog;
pub(crate) use self::export::publish_snapshot;
pub(crate) use self::import::SnapshotImport;
pub(crate) use self::missing_history::serve_older_history;
pub(crate) use self::older_snapshots::OlderSnapshot;
pub(crate) use self::upload::upload_snapshots;
use crate::StorageError;
use crate::chain::ChainTracker;
use crate::consumption::ConsumedCounts;
use crate::context::NodeContext;
use crate::proofs::ProofService;

const CHUNK_BYTES: usize = 2 * 1024 * 1024;
/// The uncompressed size of about 100 million changed state entries.
const MAX_SNAPSHOT_BYTES: u64 = 8 << 30;

/// Exports, uploads and imports the snapshots of one chain.
pub(crate) struct SnapshotService {
    node: Arc<NodeContext>,
    chain: Arc<ChainTracker>,
    proofs: Arc<ProofService>,
    consumed: Arc<ConsumedCounts>,
    /// Shared by the chains of a process.
    export_permits: Arc<Semaphore>,
    /// Each export holds a scan and a buffer, and queues for `export_permits`.
    peer_permits: Mutex<BTreeMap<NodeId, Arc<Semaphore>>>,
}

impl SnapshotService {
    pub fn new(
        node: Arc<NodeContext>,
        chain: Arc<ChainTracker>,
        proofs: Arc<ProofService>,
        consumed: Arc<ConsumedCounts>,
        export_permits: Arc<Semaphore>,
    ) -> Self {
        Self { node, chain, proofs, consumed, export_permits, peer_permits: Mutex::default() }
    }

    /// Returns how many of the chain's verifiers include a correct one.
    fn count_credible_verifiers(&self) -> usize {
        let spec = &self.node.get_registry().chains[usize::from(self.chain.index().0)];
        match self.chain.index() {
            ChainIndex::LEDGER => get_fault_tolerance(spec.verifiers.len()) + 1,
            _ => spec.threshold.into(),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Snapshot {
    finality: FinalityProof,
    /// The chain's record under the finalized header, whose commitment is to `head`.
    record: Inclusion<ChainRecord>,
    head: StoredHead,
    /// Sorted by key. Only version 3 has its state entries here.
    inline_entries: Vec<(Bytes, Bytes)>,
    /// Those of the state's own block.
    receipts: HashedReceipts,
    /// One for each queue that is not empty, in the order of the channel records.
    queues: Vec<QueueSnapshot>,
    /// They prove the releases of `queues`. They follow the other fields, from version 5 on.
    #[borsh(skip)]
    release_nodes: ReleaseNodes,
}

/// Why a snapshot could not be made, fetched or accepted.
#[derive(Debug, thiserror::Error)]
pub(crate) enum SnapshotError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    History(#[from] interlane_history::HistoryError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Network(#[from] interlane_network::NetworkError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Fetch(#[from] interlane_availability::FetchError),
    #[error(transparent)]
    Upload(#[from] interlane_availability::QuorumError),
    #[error(transparent)]
    Finality(#[from] interlane_follower::VerificationError),
    #[error("the snapshot has more than {MAX_SNAPSHOT_BYTES} bytes")]
    TooLarge,
    #[error("the snapshot has more than {max_chunk_count} chunks, far more than the stored ones")]
    UnexpectedSize { max_chunk_count: u64 },
    #[error("the snapshot's block {number} does not match its finalized commitment")]
    WrongState { number: u64 },
    #[error("the snapshot's block {number} is not newer than this node's state")]
    Outdated { number: u64 },
    #[error("the snapshot's queues are not those of its state")]
    WrongQueues,
}

impl SnapshotError {
    /// Returns whether the error shows that no correct node has made the snapshot.
    fn is_invalid_snapshot(&self) -> bool {
        matches!(
            self,
            Self::Storage(StorageError::Restore(_) | StorageError::WrongRoot { .. })
                | Self::History(_)
                | Self::Decode(_)
                | Self::Finality(_)
                | Self::TooLarge
                | Self::WrongState { .. }
                | Self::WrongQueues
        )
    }
}
