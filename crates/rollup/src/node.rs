//! What all chains of one process share, and the start of the process-wide tasks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use interlane_follower::BaseClient;
use interlane_history::History;
use interlane_network::Network;
use interlane_primitives::{ChainId, Parameters, Registry};
use interlane_runtime::Runtime;
use parking_lot::RwLock;
use tokio::sync::{Notify, Semaphore, watch};
use tracing::info;

use crate::admission::SenderCache;
use crate::attestation::ReportQueue;
use crate::base::BaseStatus;
use crate::batches::BatchCache;
use crate::chain::Chain;
use crate::consumption::ConsumedCounts;
use crate::headers::FinalizedHeaders;
use crate::persistence::StateStore;
use crate::submission::SubmissionQueue;
use crate::{ChainHandle, Config, RollupHandle, StorageError};

/// Chains that load their stored state at one time. Each load is parallel, so more would only delay the first.
const MAX_LOADING_CHAINS: usize = 4;
/// Chains that replay old blocks or fetch a snapshot at one time.
const MAX_RECOVERING_CHAINS: usize = 16;
/// Snapshots that are made at one time.
/// Each export takes a core, at a time when the node that asks for it does not verify (`journal/retention.md`).
const MAX_CONCURRENT_EXPORTS: usize = 1;

pub(crate) struct Node {
    pub runtime: Runtime,
    pub network: Network,
    pub config: Config,
    pub parameters: Parameters,
    pub base_client: BaseClient,
    pub base: RwLock<BaseStatus>,
    pub headers: Arc<FinalizedHeaders>,
    pub batches: BatchCache,
    pub senders: SenderCache,
    pub submissions: SubmissionQueue,
    /// The size of the transactions of all chains that wait for a lower nonce.
    pub total_gapped_bytes: Arc<AtomicUsize>,
    pub reports: ReportQueue,
    pub history: History,
    pub store: StateStore,
    pub state_budget: Arc<interlane_merkle::MemoryBudget>,
    pub consumed: ConsumedCounts,
    pub load_permits: Semaphore,
    pub recovery_permits: Semaphore,
    pub backfill_lock: tokio::sync::Mutex<()>,
    pub export_permits: Semaphore,
    pub head_changed: Notify,
    /// The finalized registry, which is published once `chains` matches it.
    pub registry: watch::Sender<Arc<Registry>>,
    chains: RwLock<BTreeMap<ChainId, Arc<Chain>>>,
}

/// Opens the node's storage, registers its handlers on `network` and starts its tasks.
///
/// It returns before the chains have caught up; see [`RollupHandle::check_ready`].
pub fn start(network: &Network, base_client: BaseClient, config: Config) -> Result<RollupHandle, StorageError> {
    let runtime = network.runtime();
    let node = Arc::new(Node {
        runtime: runtime.clone(),
        network: network.clone(),
        parameters: config.genesis.parameters,
        base: RwLock::new(BaseStatus::from_genesis(base_client.light_client())),
        headers: Arc::new(FinalizedHeaders::new(base_client.clone())),
        base_client,
        batches: BatchCache::default(),
        senders: SenderCache::default(),
        submissions: SubmissionQueue::default(),
        total_gapped_bytes: Arc::default(),
        reports: ReportQueue::default(),
        history: History::open(runtime, network.network_id())?,
        store: StateStore::open(runtime)?,
        state_budget: crate::state_memory::start_budget(runtime, config.state_memory_bytes)?,
        load_permits: Semaphore::new(MAX_LOADING_CHAINS),
        recovery_permits: Semaphore::new(MAX_RECOVERING_CHAINS),
        backfill_lock: Default::default(),
        export_permits: Semaphore::new(MAX_CONCURRENT_EXPORTS),
        consumed: ConsumedCounts::default(),
        head_changed: Notify::new(),
        registry: watch::Sender::new(Arc::new(config.genesis.registry.clone())),
        chains: RwLock::default(),
        config,
    });
    node.apply_registry(&node.get_registry());
    crate::server::register_handlers(&node);
    runtime.spawn(crate::base::follow_base(node.clone()));
    runtime.spawn(crate::previews::follow_sequencers(node.clone()));
    runtime.spawn(crate::submission::run_submission(node.clone()));
    runtime.spawn(crate::attestation::post_attestations(node.clone()));
    runtime.spawn(crate::persistence::write_checkpoints(node.clone()));
    runtime.spawn(crate::maintenance::update_gauges(node.clone()));
    runtime.spawn(crate::snapshot::upload_snapshots(node.clone()));
    if let Some(retention) = node.config.retention {
        runtime.spawn(crate::maintenance::prune_history(node.clone(), retention));
    }
    Ok(RollupHandle(node))
}

impl Node {
    pub fn get_chain(self: &Arc<Self>, id: ChainId) -> Option<ChainHandle> {
        Some(ChainHandle { node: self.clone(), chain: self.chains.read().get(&id)?.clone() })
    }

    pub fn list_chains(self: &Arc<Self>) -> Vec<ChainHandle> {
        self.chains.read().values().map(|chain| ChainHandle { node: self.clone(), chain: chain.clone() }).collect()
    }

    /// Returns whether any chain is loading its state or catching up.
    pub fn is_recovering(&self) -> bool {
        self.load_permits.available_permits() < MAX_LOADING_CHAINS
            || self.recovery_permits.available_permits() < MAX_RECOVERING_CHAINS
    }

    pub fn get_registry(&self) -> Arc<Registry> {
        self.registry.borrow().clone()
    }

    /// Starts and stops chains, so that the node hosts those for which `registry` names its key.
    pub fn apply_registry(self: &Arc<Self>, registry: &Arc<Registry>) {
        let node_id = self.network.node_id();
        for (index, spec) in registry.iter_chains() {
            let is_assigned = registry.is_chain_node(spec, node_id);
            let mut chains = self.chains.write();
            if is_assigned && !chains.contains_key(&spec.id) {
                let chain = Arc::new(Chain::new(spec.id, index, self));
                chains.insert(spec.id, chain.clone());
                self.runtime.spawn(ChainHandle { node: self.clone(), chain }.run_chain());
            } else if !is_assigned && let Some(chain) = chains.remove(&spec.id) {
                info!(chain = %spec.id, "the registry no longer assigns the chain to this node");
                chain.removal.notify_one();
            }
        }
        self.registry.send_replace(registry.clone());
    }
}

/// Waits until `find` returns a value, and calls it again after each [`Notify::notify_waiters`] of `changed`.
///
/// A `watch` channel would wake its receivers in an order that a simulation's seed does not fix.
pub(crate) async fn wait_until<T>(changed: &Notify, mut find: impl FnMut() -> Option<T>) -> T {
    loop {
        let notified = changed.notified();
        if let Some(value) = find() {
            return value;
        }
        notified.await;
    }
}

/// Records the duration of one stage of a payment's path.
pub(crate) fn record_stage(stage: &'static str, duration: Duration) {
    metrics::histogram!("interlane_stage_seconds", "stage" => stage).record(duration);
}
