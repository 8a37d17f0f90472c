//! The pools of one process, and the tasks that they share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use interlane_network::Network;
use interlane_primitives::{ChainId, ChainIndex, NodeId};
use parking_lot::RwLock;

use crate::context::Context;
use crate::overload::DeferredMemory;
use crate::{ChainPool, ChainSource, Config, NodeSource};

/// The pending transactions of every hosted chain.
pub struct Mempool {
    pub(crate) context: Arc<Context>,
    chains: RwLock<BTreeMap<ChainId, Arc<ChainPool>>>,
}

impl Mempool {
    /// Starts the shared tasks, and admits the transactions that replicas forward through `network`.
    pub fn start(network: &Network, source: Arc<dyn NodeSource>, config: Config) -> Arc<Self> {
        let (runtime, (small_queues, submissions, shared_pool_state)) = (network.runtime(), Default::default());
        let context = Context {
            runtime: runtime.clone(),
            network: network.clone(),
            deferred_memory: DeferredMemory::new(config.deferred_capacity_bytes),
            finalized_filter: RwLock::default(),
            config,
            source,
            small_queues,
            submissions,
            shared_pool_state,
        };
        let mempool = Arc::new(Self { context: Arc::new(context), chains: RwLock::default() });
        crate::forwarding::register_handler(&mempool);
        runtime.spawn(mempool.context.small_queues.clone().run_jobs(runtime.clone()));
        runtime.spawn(crate::submission::run_submission(mempool.clone()));
        mempool
    }

    /// Returns a new pool for the chain with `id`. It admits transactions during [`ChainPool::run_admission`].
    pub fn add_chain(&self, id: ChainId, index: ChainIndex, source: Arc<dyn ChainSource>) -> Arc<ChainPool> {
        let chain = Arc::new(ChainPool::new(self.context.clone(), id, index, source));
        self.chains.write().insert(id, chain.clone());
        chain
    }

    /// Stops submitting the transactions of the chain with `id`.
    pub fn remove_chain(&self, id: ChainId) {
        self.chains.write().remove(&id);
    }

    pub(crate) fn get_chain(&self, id: ChainId) -> Option<Arc<ChainPool>> {
        self.chains.read().get(&id).cloned()
    }

    pub(crate) fn list_chains(&self) -> Vec<Arc<ChainPool>> {
        self.chains.read().values().cloned().collect()
    }

    /// Records that `batcher` may have lost what it had accepted, although no call has failed.
    pub fn record_disconnection(&self, batcher: NodeId) {
        self.context.submissions.record_disconnection(batcher);
    }

    /// Returns how often submitted transactions have not been ordered in time.
    pub fn count_submission_timeouts(&self) -> u64 {
        self.context.submissions.timeout_count.load(Ordering::Relaxed)
    }
}
