//! The settlement state after one block: everything that a reorg rewinds.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_merkle::{IndexTree, MountainRange};
use interlane_primitives::{
    Amount, AssetTotals, ChainId, ChainIndex, ChainRecord, ChainSpec, Epoch, Feature, Hash, Hashable, Height,
    HistoryTable, NetworkId, OldEntryCounts, Registry, SlotTip, Usage,
};

use crate::SettlementError;
use crate::inflows::NetInflows;

/// What the base layer tracks for one chain.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChainState {
    pub record: ChainRecord,
    /// The input hash and usage of each block after the latest commitment.
    pub uncommitted_inputs: Vec<(Hash, Usage)>,
    /// The flows of entries of rules version 1.
    pub totals: Arc<Vec<AssetTotals>>,
    /// Absent until the chain's first commitment in the format of rules version 2.
    #[borsh(skip)]
    pub flows: Option<ChainFlows>,
    /// The base height of each of the last `uncommitted_inputs`. Those from before rules version 3 have none.
    #[borsh(skip)]
    pub input_heights: Vec<Height>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChainFlows {
    pub release_log: MountainRange,
    pub old_entry_counts: OldEntryCounts,
    pub drain_time_ms: u64,
}

/// Clones share the registry and every chain that neither has changed. Its decoding is that of snapshot version 1.
#[derive(Clone, Default, BorshDeserialize)]
pub(crate) struct BlockState {
    pub registry: Arc<Registry>,
    pub chains: Vec<Arc<ChainState>>,
    /// By asset index: value in entries of rules version 1 that one chain has debited and no chain has credited.
    pub escrow: Arc<Vec<Amount>>,
    /// Whether no such entry can be in flight.
    #[borsh(skip)]
    pub is_escrow_closed: bool,
    #[borsh(skip)]
    pub net_inflows: NetInflows,
    pub epoch: Epoch,
    pub slot_tip: SlotTip,
    pub registry_hash: Hash,
    pub chain_indexes: Arc<BTreeMap<ChainId, ChainIndex>>,
    #[borsh(skip)]
    pub chain_tree: IndexTree,
    #[borsh(skip)]
    pub history: Arc<HistoryTable>,
    #[borsh(skip)]
    pub history_hash: Hash,
    /// The hash of the settlement snapshot after this block, for its children's headers. The next log entry sets it.
    #[borsh(skip)]
    pub snapshot_hash: Option<Hash>,
}

impl BlockState {
    /// Replaces the registry, and starts the chains and assets that it adds.
    pub fn set_registry(&mut self, network_id: NetworkId, registry: Registry) {
        let is_genesis = self.chains.is_empty();
        self.is_escrow_closed |= is_genesis && registry.rules.get_current_version().has(Feature::Releases);
        for spec in &registry.chains[self.chains.len()..] {
            let record = ChainRecord::from_genesis(network_id, spec);
            self.chains.push(Arc::new(ChainState {
                record,
                uncommitted_inputs: Vec::new(),
                totals: Arc::default(),
                flows: None,
                input_heights: Vec::new(),
            }));
        }
        Arc::make_mut(&mut self.escrow).resize(registry.assets.len(), 0);
        self.replace_registry(registry);
    }

    pub fn replace_registry(&mut self, registry: Registry) {
        self.chain_indexes = Arc::new(registry.iter_chains().map(|(index, spec)| (spec.id, index)).collect());
        self.registry_hash = registry.compute_hash();
        self.registry = Arc::new(registry);
    }

    pub fn replace_history(&mut self, history: Arc<HistoryTable>) {
        (self.history_hash, self.history) = (history.compute_header_hash(), history);
    }

    /// Rehashes the chains that are not shared with `parent_chains`, and returns their indexes.
    pub fn update_chain_tree(&mut self, parent_chains: &[Arc<ChainState>]) -> Vec<ChainIndex> {
        let mut changed = Vec::new();
        for (index, chain) in (0..).zip(&self.chains) {
            if !parent_chains.get(usize::from(index)).is_some_and(|parent| Arc::ptr_eq(parent, chain)) {
                self.chain_tree.set(ChainIndex(index), chain.record.compute_hash());
                changed.push(ChainIndex(index));
            }
        }
        changed
    }

    pub fn find_chain(&self, chain: ChainId) -> Result<ChainIndex, SettlementError> {
        self.chain_indexes.get(&chain).copied().ok_or(SettlementError::UnknownChain(chain))
    }

    pub fn get_spec(&self, index: ChainIndex) -> &ChainSpec {
        &self.registry.chains[usize::from(index.0)]
    }

    pub fn get_chain(&self, index: ChainIndex) -> &ChainState {
        &self.chains[usize::from(index.0)]
    }

    pub fn get_chain_mut(&mut self, index: ChainIndex) -> &mut ChainState {
        Arc::make_mut(&mut self.chains[usize::from(index.0)])
    }
}
