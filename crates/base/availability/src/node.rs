//! The state that a storage node's tasks and handlers share.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use interlane_follower::{BaseClient, ViewWatch};
use interlane_network::{Network, PeerPermits};
use interlane_primitives::{ChainId, ChainIndex, ChainSpec, Genesis, Height, NodeGroup, NodeId, Parameters, Registry};
use interlane_runtime::Runtime;
use interlane_snapshot::SnapshotStore;
use interlane_wire::RequestError;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, mpsc};

use crate::batch_store::BatchStore;
use crate::corruption::Corruption;
use crate::history::FinalizedHistory;
use crate::legacy_snapshots::LegacySnapshots;
use crate::membership::list_groups;
use crate::progress::StorageProgress;
use crate::upload_quota::UploadQuota;
use crate::uploads::Write;
use crate::{Config, StartError};

/// Requests, other than uploads of batches, that use the disk at one time.
const DISK_REQUEST_COUNT: usize = 8;
/// How far repair may be behind the finalized height on a node that is ready.
const MAX_READY_LAG_MS: u64 = 1_000;

pub(crate) struct StorageNode {
    pub network: Network,
    pub client: BaseClient,
    pub config: Config,
    pub batches: BatchStore,
    pub certified: Arc<SnapshotStore>,
    pub legacy_snapshots: LegacySnapshots,
    pub writes: mpsc::Sender<Write>,
    pub quota: Mutex<UploadQuota>,
    /// The indexes of the storage groups that `progress` covers. Only repair changes them.
    pub groups: Mutex<BTreeSet<u16>>,
    /// Whether the validators have shown, before the node follows them, that it is in no group.
    pub is_idle: AtomicBool,
    pub progress: Mutex<StorageProgress>,
    /// Held on a blocking thread from reading `progress` until it is written, so that no reset is overwritten.
    pub progress_write_lock: Mutex<()>,
    pub history: Mutex<Option<FinalizedHistory>>,
    pub corruptions: Mutex<BTreeSet<Corruption>>,
    /// The head of the base layer, which repair can be far behind. Empty until the validators answer.
    pub base: OnceLock<ViewWatch>,
    /// The newest finalized registry at the start, which validators also supply while their log is stopped.
    pub start_registry: OnceLock<Arc<Registry>>,
    /// Whether the node has copied the batches that it may have certified before its start, and that can still be ordered.
    pub has_unexpired_batches: AtomicBool,
    /// Signals that a corrupt batch was discarded without a replacement, or that the node has joined a group.
    pub discard_signal: Notify,
    /// Whether the node has copied the snapshots of earlier releases that its groups held at its start.
    pub has_snapshots: AtomicBool,
    /// Held while a snapshot of an earlier release is copied, or all of them are deleted.
    pub snapshot_copy_lock: tokio::sync::Mutex<()>,
    genesis_registry: Arc<Registry>,
    disk_requests: Semaphore,
    /// For the reads that anyone may request.
    pub read_permits: PeerPermits,
}

impl StorageNode {
    pub fn open(
        network: &Network,
        genesis: &Genesis,
        config: Config,
        writes: mpsc::Sender<Write>,
    ) -> Result<Self, StartError> {
        let batches = BatchStore::open(network.runtime(), config.segment_size_bytes)?;
        batches.set_archive_mode(config.retention_ms.is_none())?;
        let (legacy_snapshots, corruptions) = LegacySnapshots::open(network.runtime(), network.network_id())?;
        Ok(Self {
            network: network.clone(),
            client: BaseClient::new(network, genesis)?,
            config,
            groups: Mutex::new(
                (batches.read_groups()?).unwrap_or_else(|| list_groups(&genesis.registry, 0, network.node_id())),
            ),
            is_idle: AtomicBool::new(false),
            progress_write_lock: Mutex::default(),
            progress: Mutex::new(batches.read_progress()?),
            history: Mutex::default(),
            batches,
            corruptions: Mutex::new(corruptions),
            certified: Arc::new(SnapshotStore::open(network, Default::default())?),
            legacy_snapshots,
            writes,
            quota: Mutex::default(),
            base: OnceLock::new(),
            start_registry: OnceLock::new(),
            has_unexpired_batches: AtomicBool::new(false),
            discard_signal: Notify::new(),
            has_snapshots: AtomicBool::new(false),
            snapshot_copy_lock: Default::default(),
            genesis_registry: Arc::new(genesis.registry.clone()),
            disk_requests: Semaphore::new(DISK_REQUEST_COUNT),
            read_permits: PeerPermits::new(DISK_REQUEST_COUNT, DISK_REQUEST_COUNT),
        })
    }

    pub fn runtime(&self) -> &Runtime {
        self.network.runtime()
    }

    /// Returns the parameters in effect at the head of the base layer.
    pub fn parameters(&self) -> Parameters {
        let genesis = self.client.light_client().parameters();
        self.base.get().map_or(*genesis, |base| genesis.get_effective(&base.get_view().head().header))
    }

    /// Returns the newest known registry, which is that of the genesis until the validators answer.
    pub fn get_registry(&self) -> Arc<Registry> {
        self.require_registry().unwrap_or_else(|_| self.genesis_registry.clone())
    }

    /// Like [`Self::get_registry`], for decisions that an added rollup, a revocation or a freeze would change.
    pub fn require_registry(&self) -> Result<Arc<Registry>, RequestError> {
        (self.base.get().map(|base| base.get_view().registry().clone()))
            .or_else(|| self.start_registry.get().cloned())
            .ok_or_else(|| RequestError::Unavailable("storage has not received the registry".into()))
    }

    /// Returns the current members of each group whose data this node holds.
    pub fn list_groups(&self) -> Vec<Vec<NodeId>> {
        let registry = self.get_registry();
        self.groups.lock().iter().map(|&index| registry.get_members(NodeGroup::Storage(index)).into()).collect()
    }

    pub fn get_head_height(&self) -> Height {
        self.find_head_height().unwrap_or(0)
    }

    /// Returns the height of the head, once the validators have answered. It is at or above that of any earlier
    /// result of [`Self::get_registry`].
    pub fn find_head_height(&self) -> Option<Height> {
        self.base.get().map(|base| base.get_view().head().header.height)
    }

    /// Returns the rollups of the groups that this node is in.
    pub fn iter_rollups<'a>(&self, registry: &'a Registry) -> impl Iterator<Item = (ChainIndex, &'a ChainSpec)> {
        registry.iter_chains().skip(1).filter(|(_, spec)| self.is_member(spec.storage_group))
    }

    pub fn find_rollup<'a>(&self, registry: &'a Registry, chain: ChainId) -> Result<&'a ChainSpec, RequestError> {
        (registry.chains.iter().skip(1).find(|spec| spec.id == chain))
            .filter(|spec| self.is_member(spec.storage_group))
            .ok_or_else(|| RequestError::NotFound(format!("this node does not store chain {chain}")))
    }

    fn is_member(&self, group: u16) -> bool {
        self.groups.lock().contains(&group)
    }

    /// Runs `job` on a blocking thread, once fewer than [`DISK_REQUEST_COUNT`] others run.
    pub async fn access_disk<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T, RequestError> {
        let (_permit, node) = (self.disk_requests.acquire().await, self.clone());
        self.runtime().run_blocking(move || job(&node)).await.map_err(|error| convert_disk_error(&error))
    }

    pub fn get_readiness(&self) -> Result<(), String> {
        if self.groups.lock().is_empty() {
            return self.check_idle();
        }
        self.check_repair()?;
        if self.progress.lock().pins.is_none() {
            return Err("storage has not copied the batches that chains pin below the floor".into());
        }
        if let Some(corruption) = self.corruptions.lock().first() {
            return Err(format!("storage is replacing corrupt data from its group: {corruption:?}"));
        }
        for (is_copied, subject) in
            [(&self.has_unexpired_batches, "unordered batches"), (&self.has_snapshots, "snapshots")]
        {
            if !is_copied.load(Ordering::SeqCst) {
                return Err(format!("storage has not yet copied the {subject} of a quorum of its group"));
            }
        }
        self.check_certified_snapshots()
    }

    /// Succeeds if repair has reached the newest finalized blocks.
    pub fn check_repair(&self) -> Result<(), String> {
        let view = self.base.get().ok_or("storage has not reached the head of the base layer")?.get_view();
        let (repaired_height, finalized_height) =
            (self.progress.lock().position.height, view.finalized().header.height);
        if finalized_height > repaired_height + MAX_READY_LAG_MS.div_ceil(self.parameters().block_time_ms) {
            return Err(format!("storage holds the batches up to height {repaired_height} of {finalized_height}"));
        }
        Ok(())
    }
}

pub(crate) fn convert_disk_error(error: &io::Error) -> RequestError {
    match error.kind() {
        io::ErrorKind::InvalidInput => RequestError::Invalid(error.to_string()),
        _ => RequestError::Unavailable(format!("disk error: {error}")),
    }
}
