//! A chain's snapshots: those that this node exports, and the choice among those that it could load.
//!
//! `interlane-snapshot` has their format and their transfer.

mod exports;
mod offers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use interlane_network::PeerPermits;
use interlane_primitives::NodeId;
pub(crate) use interlane_snapshot::{LoadedSnapshot, SnapshotError};
use parking_lot::Mutex;

use self::exports::Exports;
use crate::consumption::ConsumedCounts;
use crate::context::NodeContext;
use crate::proofs::ProofService;
use crate::tracker::ChainTracker;

/// Exports and loads the snapshots of one chain.
pub(crate) struct SnapshotService {
    node: Arc<NodeContext>,
    chain: Arc<ChainTracker>,
    proofs: Arc<ProofService>,
    consumed: Arc<ConsumedCounts>,
    /// Shared by the chains of a process.
    export_permits: Arc<PeerPermits>,
    exports: Mutex<Exports>,
    /// How often the snapshot that a peer has offered could not be loaded, or was slower than another.
    failure_counts: Mutex<BTreeMap<NodeId, u32>>,
    /// Whether a load has failed on the disk, after which downloads keep no chunks.
    is_cache_disabled: AtomicBool,
}

impl SnapshotService {
    pub fn new(
        node: Arc<NodeContext>,
        chain: Arc<ChainTracker>,
        proofs: Arc<ProofService>,
        consumed: Arc<ConsumedCounts>,
        export_permits: Arc<PeerPermits>,
    ) -> Self {
        Self {
            node,
            chain,
            proofs,
            consumed,
            export_permits,
            exports: Mutex::default(),
            failure_counts: Mutex::default(),
            is_cache_disabled: false.into(),
        }
    }
}
