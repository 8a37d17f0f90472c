//! The settlement state after one block: everything that a reorg rewinds.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_merkle::IndexTree;
use interlane_primitives::{
    Amount, AssetTotals, ChainId, ChainIndex, ChainRecord, ChainSpec, Epoch, Hash, Hashable, NetworkId, Registry,
    SlotTip, Usage,
};

use crate::SettlementError;

/// What the base layer tracks for one chain.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChainState {
    pub record: ChainRecord,
    /// The input hash and usage of each block after the latest commitment.
    pub uncommitted_inputs: Vec<(Hash, Usage)>,
    pub totals: Vec<AssetTotals>,
}

/// Clones share the registry and every chain that neither has changed.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockState {
    pub registry: Arc<Registry>,
    pub chains: Vec<Arc<ChainState>>,
    /// By asset index: value that one chain has debited and no chain has credited.
    pub escrow: Vec<Amount>,
    pub epoch: Epoch,
    pub slot_tip: SlotTip,
    pub registry_hash: Hash,
    chain_indexes: Arc<BTreeMap<ChainId, ChainIndex>>,
    #[borsh(skip)]
    pub chain_tree: IndexTree,
}

impl BlockState {
    /// Replaces the registry, and starts the chains and assets that it adds.
    pub fn set_registry(&mut self, network_id: NetworkId, registry: Registry) {
        for spec in &registry.chains[self.chains.len()..] {
            let record = ChainRecord::from_genesis(network_id, spec);
            self.chains.push(Arc::new(ChainState { record, uncommitted_inputs: Vec::new(), totals: Vec::new() }));
        }
        self.escrow.resize(registry.assets.len(), 0);
        self.chain_indexes = Arc::new(registry.iter_chains().map(|(index, spec)| (spec.id, index)).collect());
        self.registry_hash = registry.compute_hash();
        self.registry = Arc::new(registry);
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
