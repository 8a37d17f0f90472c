//! Assembles the services of each hosted chain.

mod handle;
mod past_states;
mod remote_outcomes;

use std::collections::BTreeMap;
use std::sync::Arc;

use interlane_follower::BaseClient;
use interlane_history::History;
use interlane_mempool::{ChainPool, Mempool};
use interlane_network::{Network, PeerPermits};
use interlane_primitives::{ChainId, ChainIndex, Registry};
use interlane_wire::RequestError;
use parking_lot::RwLock;
use tokio::sync::Notify;
use tracing::info;

pub use self::handle::{ChainHandle, RollupHandle};
pub use self::past_states::PastState;
pub use self::remote_outcomes::RemoteOutcomes;
use crate::attestation::ReportQueue;
use crate::batches::{BatchCache, BatchService};
use crate::chain::{ChainDriver, DriverDependencies, RecoveryLimits};
use crate::consumption::ConsumedCounts;
use crate::context::NodeContext;
use crate::proofs::ProofService;
use crate::snapshot::SnapshotService;
use crate::tracker::ChainTracker;
use crate::{Config, StorageError};

/// The process-wide resources and the hosted chains. Only process-wide tasks hold it, and no chain's service does.
pub(crate) struct Node {
    pub context: Arc<NodeContext>,
    pub batches: Arc<BatchCache>,
    pub mempool: Arc<Mempool>,
    pub history: Arc<History>,
    pub consumed: Arc<ConsumedCounts>,
    pub reports: Arc<ReportQueue>,
    recovery_limits: Arc<RecoveryLimits>,
    export_permits: Arc<PeerPermits>,
    chains: RwLock<BTreeMap<ChainId, Arc<ChainServices>>>,
    /// Signals that a chain has been added to `chains`, or removed.
    pub chains_changed: Notify,
}

/// The services of one hosted chain. Each depends only on those before it.
pub(crate) struct ChainServices {
    pub tracker: Arc<ChainTracker>,
    pub pool: Arc<ChainPool>,
    pub batches: Arc<BatchService>,
    pub proofs: Arc<ProofService>,
    pub snapshots: Arc<SnapshotService>,
    driver: Arc<ChainDriver>,
}

impl Node {
    /// Opens the storage. The node hosts no chain before [`Self::apply_registry`].
    pub fn open(network: &Network, base_client: BaseClient, config: Config) -> Result<Arc<Self>, StorageError> {
        let history = History::open(network.runtime(), network.network_id())?;
        let mempool_config = interlane_mempool::Config {
            genesis: config.genesis.clone(),
            is_replica: config.replicated_chains.is_some(),
            pool_capacity_bytes: config.pool_capacity_bytes,
            deferred_capacity_bytes: config.deferred_capacity_bytes,
            gap_timeout: config.gap_timeout,
        };
        let context = Arc::new(NodeContext::new(network, base_client, config)?);
        Ok(Arc::new(Self {
            batches: Arc::default(),
            mempool: Mempool::start(network, context.clone(), mempool_config),
            history: Arc::new(history),
            consumed: Arc::new(ConsumedCounts::new(context.clone())),
            reports: Arc::default(),
            recovery_limits: Arc::default(),
            export_permits: Arc::new(PeerPermits::new(1, 1)),
            chains: RwLock::default(),
            chains_changed: Notify::new(),
            context,
        }))
    }

    pub fn get_chain(self: &Arc<Self>, id: ChainId) -> Option<ChainHandle> {
        Some(ChainHandle::new(self.clone(), self.chains.read().get(&id)?.clone()))
    }

    pub fn require_chain(self: &Arc<Self>, chain: ChainId) -> Result<ChainHandle, RequestError> {
        self.get_chain(chain).ok_or_else(|| RequestError::NotFound(format!("this node does not host chain {chain}")))
    }

    pub fn list_chains(self: &Arc<Self>) -> Vec<ChainHandle> {
        self.chains.read().values().map(|services| ChainHandle::new(self.clone(), services.clone())).collect()
    }

    fn create_services(&self, registry: &Registry, id: ChainId, index: ChainIndex) -> ChainServices {
        let node = &self.context;
        let tracker = Arc::new(ChainTracker::new(node.clone(), id, index, node.create_chain_store(registry, index)));
        let pool = self.mempool.add_chain(id, index, tracker.clone());
        let batches = Arc::new(BatchService::new(node.clone(), tracker.clone(), pool.clone(), self.batches.clone()));
        let proofs = Arc::new(ProofService::new(node.clone(), tracker.clone()));
        let snapshots = Arc::new(SnapshotService::new(
            node.clone(),
            tracker.clone(),
            proofs.clone(),
            self.consumed.clone(),
            self.export_permits.clone(),
        ));
        let driver = Arc::new(ChainDriver::new(DriverDependencies {
            node: node.clone(),
            chain: tracker.clone(),
            pool: pool.clone(),
            batches: batches.clone(),
            proofs: proofs.clone(),
            snapshots: snapshots.clone(),
            reports: self.reports.clone(),
            history: self.history.clone(),
            limits: self.recovery_limits.clone(),
        }));
        ChainServices { tracker, pool, batches, proofs, snapshots, driver }
    }

    /// Starts and stops chains, so that the node hosts those that are assigned to it under `registry`.
    pub fn apply_registry(&self, registry: &Arc<Registry>) {
        for (index, spec) in registry.iter_chains() {
            let is_assigned = self.context.is_assigned(registry, spec);
            let mut chains = self.chains.write();
            if is_assigned && !chains.contains_key(&spec.id) {
                let services = self.create_services(registry, spec.id, index);
                self.context.runtime.spawn(services.driver.clone().run_chain());
                chains.insert(spec.id, Arc::new(services));
                self.chains_changed.notify_waiters();
            } else if !is_assigned && let Some(services) = chains.remove(&spec.id) {
                info!(chain = %spec.id, "the registry no longer assigns the chain to this node");
                self.mempool.remove_chain(spec.id);
                services.driver.stop_chain();
                self.chains_changed.notify_waiters();
            }
        }
        self.context.publish_registry(registry.clone());
    }
}
