//! Re-executes the committed blocks of every chain, in parallel by chain. Nothing here performs network I/O.

use std::collections::VecDeque;
use std::sync::Arc;

use interlane_archive::{BaseState, FinalizedBlock, LogPage};
use interlane_execution::{Allocation, ChainBlock, ChainState};
use interlane_follower::{BaseBlock, LightClient};
use interlane_primitives::{
    Body, ChainId, ChainIndex, ChainSpec, Genesis, Hash, Height, NetworkId, Release, SlotTip, codec,
};
use rayon::prelude::*;

use crate::chain::{ChainReplay, scan_balances};
use crate::checkpoint::AuditStore;
use crate::error::ensure_promise;
use crate::headers::FinalizedBase;
use crate::preparation::PreparedPage;
use crate::{AuditError, AuditReport, BlockEffects, PromiseChecker, Violation};

/// Returns the allocation with a given hash. The replay checks it against the chain's genesis.
pub type AllocationLoader = Arc<dyn Fn(Hash) -> std::io::Result<Allocation> + Send + Sync>;

/// A finalized base block, and the chain blocks that its commitments made final.
#[derive(Clone, Debug)]
pub struct AuditedHeight {
    pub base: Arc<BaseBlock>,
    /// The encoded size of the base block.
    pub log_bytes: usize,
    /// By chain index, then by number.
    pub blocks: Vec<Arc<ChainBlock>>,
    /// One for each of `blocks`.
    pub effects: Vec<BlockEffects>,
    /// The releases in the base block's reports, each with its producer.
    pub releases: Vec<(ChainId, Release)>,
}

/// Where the chains' states are.
pub(crate) enum StateSource {
    Memory(AllocationLoader),
    Stored(Arc<AuditStore>),
}

/// The state of every chain at its latest finalized commitment. After an error it must not be used further.
pub struct Replayer {
    pub(crate) network_id: NetworkId,
    pub(crate) start_height: Height,
    pub(crate) base: FinalizedBase,
    states: StateSource,
    /// By chain index.
    pub(crate) chains: Vec<ChainReplay>,
    pub(crate) checker: PromiseChecker,
    pub(crate) slot_tip: SlotTip,
}

impl Replayer {
    /// Builds the genesis state of every chain, in memory.
    pub fn new(genesis: &Genesis, load_allocation: AllocationLoader) -> Result<Self, AuditError> {
        Self::from_genesis(&LightClient::new(genesis)?, StateSource::Memory(load_allocation))
    }

    pub(crate) fn from_genesis(light_client: &LightClient, states: StateSource) -> Result<Self, AuditError> {
        let (network_id, state) = (light_client.network_id(), BaseState::from_genesis(light_client));
        let checker = PromiseChecker::new(network_id, &state.registry);
        let base = FinalizedBase::new(*light_client.parameters(), state, Vec::new());
        let mut replayer = Self::from_parts(network_id, 0, base, states, Vec::new(), checker);
        replayer.start_new_chains()?;
        Ok(replayer)
    }

    /// Continues at the newest header of `base`.
    pub(crate) fn from_parts(
        network_id: NetworkId,
        start_height: Height,
        base: FinalizedBase,
        states: StateSource,
        chains: Vec<ChainReplay>,
        checker: PromiseChecker,
    ) -> Self {
        Self { network_id, start_height, slot_tip: base.state.header.slot_tip, base, states, chains, checker }
    }

    /// Returns the last replayed base height.
    pub fn height(&self) -> Height {
        self.base.state.height()
    }

    /// Returns the number of transactions that have been executed again.
    pub fn count_transactions(&self) -> u64 {
        self.chains.iter().map(|chain| chain.transaction_count).sum()
    }

    /// Returns the state of `chain` at its latest commitment.
    pub fn get_state(&self, chain: ChainId) -> Option<&ChainState> {
        self.chains.iter().map(|replay| &replay.state).find(|state| state.header().chain == chain)
    }

    /// Returns the checker, which has seen every replayed height.
    pub fn checker(&self) -> &PromiseChecker {
        &self.checker
    }

    /// Replays the blocks after [`Self::height`], and checks the promises at each.
    pub fn replay_page(&mut self, page: &LogPage) -> Result<Vec<AuditedHeight>, AuditError> {
        self.replay_prepared_page(&PreparedPage::new(self.network_id, page.clone()))
    }

    pub(crate) fn replay_prepared_page(&mut self, page: &PreparedPage) -> Result<Vec<AuditedHeight>, AuditError> {
        self.base.prune_headers(self.chains.iter().filter_map(ChainReplay::get_pending_anchors));
        page.blocks.iter().for_each(|block| self.base.push_block(&block.base));
        self.start_new_chains()?;
        let indexes: Vec<_> = self.base.state.registry.iter_chains().map(|(index, _)| index).collect();
        let mut results: Vec<VecDeque<_>> = (self.chains.par_iter_mut().zip(indexes))
            .map(|(chain, index)| {
                let updates = page
                    .blocks
                    .iter()
                    .filter_map(|FinalizedBlock { base, .. }| Some((base.header.height, base.find_chain(index)?)));
                if self.checker.excluded_chains.contains(&chain.state.header().chain) {
                    return updates.map(|_| Ok(Vec::new())).collect();
                }
                chain.replay_updates(updates, &page.batches, &self.base)
            })
            .collect();

        // Results are judged in height order, so the reported violation is the first.
        let mut heights = Vec::new();
        for FinalizedBlock { base, body } in &page.blocks {
            self.check_slots(base.header.height, body)?;
            let log_bytes = codec::get_encoded_length(&(&base.header, body));
            let releases = body
                .commitments
                .iter()
                .flat_map(|report| report.releases().iter().map(|&release| (report.commitment.chain, release)))
                .collect();
            let mut audited =
                AuditedHeight { base: base.clone(), log_bytes, releases, blocks: Vec::new(), effects: Vec::new() };
            for update in &base.chains {
                let result = results[usize::from(update.chain.proof.index.0)].pop_front();
                for (block, effects) in result.expect("every update has a result")? {
                    audited.blocks.push(block);
                    audited.effects.push(effects);
                }
            }
            self.checker.check_height(&audited)?;
            heights.push(audited);
        }
        Ok(heights)
    }

    /// Sums every balance of every chain, compares the sums with the tracked supply, and summarizes the audit.
    pub fn compute_report(&self) -> Result<AuditReport, Violation> {
        let sums = scan_balances(&self.chains, &self.checker.abandoned_chains);
        self.checker.supply.check_scanned_sums(self.height(), &sums)?;
        Ok(AuditReport {
            start_height: self.start_height,
            finalized_height: self.height(),
            chain_count: self.chains.len(),
            abandoned_chains: self.checker.abandoned_chains.clone(),
            block_count: self.chains.iter().map(|chain| chain.state.header().number - chain.start_number).sum(),
            transaction_count: self.count_transactions(),
            messages: self.checker.count_messages(),
            assets: self.checker.supply.list_supplies(),
        })
    }

    fn start_new_chains(&mut self) -> Result<(), AuditError> {
        let registry = &self.base.state.registry;
        let start_chain = |(index, spec): (ChainIndex, &ChainSpec)| match &self.states {
            StateSource::Stored(store) => store.create_chain(registry, index),
            StateSource::Memory(load_allocation) => {
                let (chain, hash) = (spec.id, spec.genesis.allocation_hash);
                let allocation =
                    load_allocation(hash).map_err(|error| AuditError::Allocation { chain, hash, error })?;
                Ok(ChainReplay::new(ChainState::from_genesis(self.network_id, registry, chain, &allocation)?))
            }
        };
        let new_specs = Vec::from_iter(registry.iter_chains().skip(self.chains.len()));
        let new_chains = new_specs.into_par_iter().map(start_chain).collect::<Result<Vec<_>, AuditError>>()?;
        self.chains.extend(new_chains);
        Ok(())
    }

    fn check_slots(&mut self, height: Height, body: &Body) -> Result<(), Violation> {
        for slot in body.slots.iter().map(|slot| &slot.header.value) {
            let tip = std::mem::replace(&mut self.slot_tip, slot.to_tip());
            let extends_tip = (slot.number, slot.parent_hash) == (tip.number + 1, tip.hash);
            ensure_promise!(
                extends_tip,
                OneSlotChain,
                height,
                "slot {} does not extend slot {}",
                slot.number,
                tip.number
            );
        }
        Ok(())
    }
}
