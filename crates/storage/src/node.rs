//! The state that a storage node's tasks and handlers share.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, OnceLock};

use interlane_follower::{BaseClient, ViewWatch};
use interlane_network::Network;
use interlane_primitives::{ChainId, ChainIndex, ChainSpec, Genesis, Height, Parameters, Registry};
use interlane_runtime::Runtime;
use interlane_wire::Refusal;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};

use crate::batch_store::BatchStore;
use crate::corruption::Corruption;
use crate::retention::Progress;
use crate::snapshot_store::SnapshotStore;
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
    pub snapshots: SnapshotStore,
    pub writes: mpsc::Sender<Write>,
    pub quota: Mutex<UploadQuota>,
    pub progress: Mutex<Progress>,
    pub corruptions: Mutex<BTreeSet<Corruption>>,
    /// The head of the base layer, which repair can be far behind. Empty until the validators answer.
    pub base: OnceLock<ViewWatch>,
    genesis_registry: Arc<Registry>,
    disk_requests: Semaphore,
    snapshot_writer: Semaphore,
}

impl StorageNode {
    pub fn open(
        network: &Network,
        genesis: &Genesis,
        config: Config,
        writes: mpsc::Sender<Write>,
    ) -> Result<Self, StartError> {
        let batches = BatchStore::open(network.runtime(), config.segment_size_bytes)?;
        let directory = network.runtime().open_directory("stored-snapshots")?.without_damage_reports();
        let snapshots = SnapshotStore::open(directory, network.network_id())?;
        Ok(Self {
            network: network.clone(),
            client: BaseClient::new(network, genesis)?,
            config,
            progress: Mutex::new(batches.read_progress()?),
            batches,
            corruptions: Mutex::new(snapshots.list_lost_files()?),
            snapshots,
            writes,
            quota: Mutex::default(),
            base: OnceLock::new(),
            genesis_registry: Arc::new(genesis.registry.clone()),
            disk_requests: Semaphore::new(DISK_REQUEST_COUNT),
            snapshot_writer: Semaphore::new(1),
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

    pub fn get_registry(&self) -> Arc<Registry> {
        self.base.get().map_or_else(|| self.genesis_registry.clone(), |base| base.get_view().registry().clone())
    }

    pub fn get_head_height(&self) -> Height {
        self.base.get().map_or(0, |base| base.get_view().head().header.height)
    }

    /// Returns the rollups of the groups that this node is in.
    pub fn iter_rollups<'a>(&self, registry: &'a Registry) -> impl Iterator<Item = (ChainIndex, &'a ChainSpec)> {
        registry.iter_chains().skip(1).filter(|(_, spec)| self.is_member(registry, spec.storage_group))
    }

    pub fn find_rollup<'a>(&self, registry: &'a Registry, chain: ChainId) -> Result<&'a ChainSpec, Refusal> {
        (registry.chains.iter().skip(1).find(|spec| spec.id == chain))
            .filter(|spec| self.is_member(registry, spec.storage_group))
            .ok_or_else(|| Refusal::NotFound(format!("this node does not store chain {chain}")))
    }

    fn is_member(&self, registry: &Registry, group: u16) -> bool {
        registry.storage_groups[usize::from(group)].contains(&self.network.node_id())
    }

    /// Runs `job` on a blocking thread, once fewer than [`DISK_REQUEST_COUNT`] others run.
    pub async fn access_disk<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (_permit, node) = (self.disk_requests.acquire().await, self.clone());
        self.runtime().run_blocking(move || job(&node)).await.map_err(|error| convert_disk_error(&error))
    }

    /// Like [`Self::access_disk`], one at a time, so that many uploading verifiers delay no reader of batches.
    pub async fn write_snapshots<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&SnapshotStore) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let _permit = self.snapshot_writer.acquire().await;
        self.access_disk(|node| job(&node.snapshots)).await
    }

    pub fn get_readiness(&self) -> Result<(), String> {
        let view = self.base.get().ok_or("storage has not reached the head of the base layer")?.get_view();
        if let Some(corruption) = self.corruptions.lock().first() {
            return Err(format!("storage is replacing corrupt data from its group: {corruption:?}"));
        }
        let (repaired_height, finalized_height) = (self.progress.lock().height, view.finalized().header.height);
        if finalized_height > repaired_height + MAX_READY_LAG_MS.div_ceil(self.parameters().block_time_ms) {
            return Err(format!("storage holds the batches up to height {repaired_height} of {finalized_height}"));
        }
        Ok(())
    }
}

pub(crate) fn convert_disk_error(error: &io::Error) -> Refusal {
    match error.kind() {
        io::ErrorKind::InvalidInput => Refusal::Invalid(error.to_string()),
        _ => Refusal::Unavailable(format!("disk error: {error}")),
    }
}
