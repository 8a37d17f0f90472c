//! A chain's snapshots: those that this node exports, and the choice among those that it could load.
//!
//! `interlane-snapshot` has their format and their transfer.

mod exports;
mod maintenance;
mod offers;

use std::collections::BTreeMap;
use std::sync::Arc;

use interlane_network::PeerPermits;
use interlane_primitives::NodeId;
pub(crate) use interlane_snapshot::{LoadedSnapshot, SnapshotError};
use parking_lot::Mutex;

use self::exports::Exports;
pub(crate) use self::exports::serve_exports;
pub(crate) use self::maintenance::maintain_exports;
use crate::chain::ChainTracker;
use crate::consumption::ConsumedCounts;
use crate::context::NodeContext;
use crate::proofs::ProofService;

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
        }
    }
}
