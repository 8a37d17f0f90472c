//! The environment that every service of a process reads: its settings, its peers and the base layer.

use std::sync::Arc;

use interlane_execution::{ChainState, ExecutedBlock, OverwrittenValues};
use interlane_follower::BaseClient;
use interlane_history::StateHistory;
use interlane_network::Network;
use interlane_primitives::{
    ChainId, ChainIndex, ChainSpec, Feature, Height, NodeId, Parameters, Registry, get_fault_tolerance,
};
use interlane_rollup_state::{ChainStore, NodeStore};
use interlane_runtime::Runtime;
use interlane_wire::sequencer::SequencerUpdate;
use rand::seq::SliceRandom;
use tokio::sync::{Notify, broadcast, watch};

use crate::base_monitor::BaseMonitor;
use crate::headers::FinalizedHeaders;
use crate::{Config, StorageError};

/// A replica that is further behind subscribes again, and fetches the batches that it has missed.
const MAX_UNRELAYED_UPDATES: usize = 128;

/// Coordinates the checkpoints with the other users of the stored states.
#[derive(Default)]
pub(crate) struct Checkpoints {
    /// Held from reading a chain's progress until that is written, so that a snapshot cannot come in between.
    pub write_lock: tokio::sync::Mutex<()>,
    pub requested: Notify,
}

impl Checkpoints {
    /// Starts the next checkpoint before its interval has passed, unless one is running.
    pub fn request_checkpoint(&self) {
        self.requested.notify_waiters();
    }
}

/// It holds no chain and no service, so it gives a service no access to another one.
pub(crate) struct NodeContext {
    pub runtime: Runtime,
    pub network: Network,
    pub config: Config,
    pub parameters: Parameters,
    pub base_client: BaseClient,
    pub base: BaseMonitor,
    pub headers: Arc<FinalizedHeaders>,
    pub state_history: StateHistory,
    pub states: Arc<NodeStore>,
    pub checkpoints: Checkpoints,
    /// What the sequencers announce, for the replicas that follow this node.
    pub sequencer_updates: broadcast::Sender<(NodeId, Arc<SequencerUpdate>)>,
    registry: watch::Sender<Arc<Registry>>,
}

impl NodeContext {
    pub fn new(network: &Network, base_client: BaseClient, config: Config) -> Result<Self, StorageError> {
        let runtime = network.runtime();
        Ok(Self {
            runtime: runtime.clone(),
            network: network.clone(),
            parameters: config.genesis.parameters,
            base: BaseMonitor::new(runtime.clone(), base_client.light_client(), network.has_upstream()),
            headers: Arc::new(FinalizedHeaders::new(base_client.clone())),
            base_client,
            state_history: StateHistory::open(
                runtime,
                runtime.open_directory("past-state")?,
                config.get_state_retention(),
            )?,
            states: Arc::new(NodeStore::open(runtime, config.state_memory_bytes)?),
            checkpoints: Checkpoints::default(),
            sequencer_updates: broadcast::Sender::new(MAX_UNRELAYED_UPDATES),
            registry: watch::Sender::new(Arc::new(config.genesis.registry.clone())),
            config,
        })
    }

    pub fn create_chain_store(&self, registry: &Registry, index: ChainIndex) -> ChainStore {
        let (network_id, load_allocation) = (self.network.network_id(), self.config.load_allocation.clone());
        ChainStore::new(self.states.clone(), network_id, registry, index, load_allocation)
    }

    /// Keeps the states that the finalized `blocks` replace. The first of them follows `parent`.
    pub fn record_past_states<'a>(&self, mut parent: &'a ChainState, blocks: impl Iterator<Item = &'a ExecutedBlock>) {
        for block in blocks.filter(|_| !self.config.state_retention.is_zero()) {
            let values = OverwrittenValues::new(std::mem::replace(&mut parent, &block.state), block);
            self.state_history.append_block(block.state.header(), values);
        }
    }

    /// Returns the finalized registry.
    pub fn get_registry(&self) -> Arc<Registry> {
        self.registry.borrow().clone()
    }

    pub fn subscribe_registry(&self) -> watch::Receiver<Arc<Registry>> {
        self.registry.subscribe()
    }

    /// Publishes the finalized `registry`, which the hosted chains must already match.
    pub fn publish_registry(&self, registry: Arc<Registry>) {
        self.registry.send_replace(registry);
    }

    /// Returns the retention of the node's history, which is the highest value if it keeps everything.
    pub fn get_retention_ms(&self) -> u64 {
        self.config.retention.and_then(|retention| retention.as_millis().try_into().ok()).unwrap_or(u64::MAX)
    }

    /// Returns the finalized height above which ready validators and storage nodes hold everything.
    pub fn get_floor_height(&self) -> Height {
        self.base.get_finalized().header.get_floor_height()
    }

    /// Returns the finalized height below which the node's retention keeps nothing.
    pub fn get_cutoff_height(&self) -> Height {
        let retained_count = self.get_retention_ms().div_ceil(self.parameters.block_time_ms);
        self.base.get_finalized().header.height.saturating_sub(retained_count)
    }

    /// Returns whether the network began before rules version 4 and has no floor yet. An earlier release may then have
    /// pruned anything.
    pub fn has_legacy_history(&self) -> bool {
        !self.config.genesis.registry.rules.get_current_version().has(Feature::CertifiedHistory)
            && self.get_floor_height() == 0
    }

    /// Returns whether validators, storage nodes or the archive have the inputs of all that the node's retention keeps.
    pub fn can_replay_retained_history(&self) -> bool {
        !self.has_legacy_history()
            && (self.config.archive.is_some() || self.get_floor_height() <= self.get_cutoff_height())
    }

    /// Returns whether the node is a read replica.
    pub fn is_replica(&self) -> bool {
        self.config.replicated_chains.is_some()
    }

    /// Returns whether `registry`, or a replica's settings, assign the chain of `spec` to this node.
    pub fn is_assigned(&self, registry: &Registry, spec: &ChainSpec) -> bool {
        match &self.config.replicated_chains {
            Some(chains) => spec.id != registry.chains[0].id && (chains.is_empty() || chains.contains(&spec.id)),
            None => registry.is_chain_node(spec, self.network.node_id()),
        }
    }

    /// Returns the chains of the finalized registry that are assigned to this node.
    pub fn list_hosted_ids(&self) -> Vec<ChainId> {
        let registry = self.get_registry();
        registry.chains.iter().filter(|spec| self.is_assigned(&registry, spec)).map(|spec| spec.id).collect()
    }

    /// Returns the verifiers of the chain at `index`, and how many of them include a correct one.
    pub fn list_verifiers(&self, index: ChainIndex) -> (Vec<NodeId>, usize) {
        let registry = self.get_registry();
        let spec = &registry.chains[usize::from(index.0)];
        let credible_count = match index {
            ChainIndex::LEDGER => get_fault_tolerance(spec.verifiers.len()) + 1,
            _ => spec.threshold.into(),
        };
        (spec.verifiers.clone(), credible_count)
    }

    /// Returns the operators and verifiers of `chain` in random order.
    pub fn shuffle_chain_nodes(&self, chain: ChainId) -> Vec<NodeId> {
        let registry = self.get_registry();
        let mut nodes =
            registry.find_chain(chain).map_or(Vec::new(), |(_, spec)| [&spec.verifiers[..], &spec.operators].concat());
        nodes.shuffle(&mut self.runtime.create_rng());
        nodes
    }
}
