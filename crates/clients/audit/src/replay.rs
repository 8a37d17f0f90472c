//! Re-executes the committed blocks of every chain, in parallel by chain. Nothing here performs network I/O.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use interlane_execution::{
    Allocation, BaseView, ChainBlock, ChainState, ExecutedBlock, ExecutionError, Origin, PreparedBatch,
    UnpreparedBatch, prepare_batches,
};
use interlane_follower::BaseBlock;
use interlane_primitives::{
    Batch, BlockInput, Body, ChainId, ChainIndex, ChainSpec, Commitment, Genesis, Hash, Header, Height, InputContent,
    NetworkId, Parameters, Registry, Release, SlotTip, codec,
};
use interlane_settlement::Settlement;
use interlane_wire::base::ChainUpdate;
use rayon::prelude::*;

use crate::error::ensure_promise;
use crate::{AuditError, AuditReport, BlockEffects, Promise, PromiseChecker, Violation};

/// Returns the allocation with a given hash. The replay checks it against the chain's genesis.
pub type AllocationLoader = Arc<dyn Fn(Hash) -> std::io::Result<Allocation> + Send + Sync>;

/// A finalized base block, with the updates of all chains.
#[derive(Clone, Debug)]
pub struct FinalizedBlock {
    pub base: Arc<BaseBlock>,
    pub body: Body,
}

/// Consecutive finalized blocks, and by digest the batches that they order.
#[derive(Clone, Debug, Default)]
pub struct LogPage {
    pub blocks: Vec<FinalizedBlock>,
    pub batches: HashMap<Hash, Batch>,
}

/// A [`LogPage`] whose senders are recovered, which needs no state.
pub(crate) struct PreparedPage {
    pub blocks: Vec<FinalizedBlock>,
    batches: PreparedBatches,
}

/// By the index of the chain that orders the batch, and its digest.
type PreparedBatches = HashMap<(ChainIndex, Hash), Arc<PreparedBatch>>;

impl LogPage {
    /// Prepares the batches of all chains at once, so that small ones fill the lanes of SIMD recovery together.
    pub(crate) fn prepare_batches(&self, network_id: NetworkId) -> PreparedPage {
        let updates = self.blocks.iter().flat_map(|block| &block.base.chains);
        let ordered =
            updates.flat_map(|update| update.inputs.iter().flat_map(list_digests).map(move |digest| (update, digest)));
        let decode_batch = |(update, digest): (&ChainUpdate, Hash)| {
            let items = self.batches.get(&digest)?.decode_items().unwrap_or_default();
            Some(((update.chain.proof.index, digest), (update.chain.record.commitment.chain, items)))
        };
        let (keys, decoded): (Vec<_>, Vec<_>) =
            Vec::from_iter(ordered).into_par_iter().filter_map(decode_batch).unzip();
        let batches = decoded.iter().map(|(chain, items)| UnpreparedBatch {
            chain: *chain,
            items,
            signer_hints: &[],
            recovered: &[],
        });
        let prepared = prepare_batches(network_id, &Vec::from_iter(batches)).into_iter().map(Arc::new);
        PreparedPage { blocks: self.blocks.clone(), batches: keys.into_iter().zip(prepared).collect() }
    }
}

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

/// The state of every chain at its latest finalized commitment. After an error it must not be used further.
pub struct Replayer {
    base: FinalizedBase,
    load_allocation: AllocationLoader,
    /// By chain index.
    chains: Vec<ChainReplay>,
    pub(crate) checker: PromiseChecker,
    slot_tip: SlotTip,
}

struct FinalizedBase {
    network_id: NetworkId,
    parameters: Parameters,
    registry: Arc<Registry>,
    headers: BTreeMap<Height, (Hash, Arc<Header>)>,
}

struct ChainReplay {
    state: ChainState,
    uncommitted: VecDeque<(BlockInput, Vec<Arc<PreparedBatch>>)>,
    transaction_count: u64,
}

/// The blocks that one commitment made final, before their state is hashed.
struct ExecutedUpdate {
    height: Height,
    commitment: Commitment,
    /// Each with its parent's state.
    blocks: Vec<(ChainState, ExecutedBlock)>,
    state: ChainState,
}

type UpdateResult = Result<Vec<(Arc<ChainBlock>, BlockEffects)>, AuditError>;

impl Replayer {
    /// Builds the genesis state of every chain.
    pub fn new(genesis: &Genesis, load_allocation: AllocationLoader) -> Result<Self, AuditError> {
        let settlement = Settlement::from_genesis(genesis)?;
        let base = FinalizedBase {
            network_id: settlement.network_id(),
            parameters: genesis.parameters,
            registry: settlement.registry().clone(),
            headers: [(0, (settlement.head().hash, Arc::new(settlement.header().clone())))].into(),
        };
        let checker = PromiseChecker::new(base.network_id, &genesis.registry);
        let (chains, slot_tip) = Default::default();
        let mut replayer = Self { base, load_allocation, chains, checker, slot_tip };
        replayer.start_new_chains()?;
        Ok(replayer)
    }

    /// Returns the last replayed base height.
    pub fn height(&self) -> Height {
        self.base.headers.last_key_value().map_or(0, |(height, _)| *height)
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
        self.replay_prepared_page(&page.prepare_batches(self.base.network_id))
    }

    pub(crate) fn replay_prepared_page(&mut self, page: &PreparedPage) -> Result<Vec<AuditedHeight>, AuditError> {
        self.prune_headers();
        for FinalizedBlock { base, .. } in &page.blocks {
            self.base.headers.insert(base.header.height, (base.hash, Arc::new(base.header.clone())));
            self.base.registry = base.registry.clone();
        }
        self.start_new_chains()?;
        let indexes: Vec<_> = self.base.registry.iter_chains().map(|(index, _)| index).collect();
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
        let sums: Vec<_> = self.chains.par_iter().map(|chain| chain.state.sum_balances()).collect();
        self.checker.supply.check_scanned_sums(self.height(), &sums)?;
        Ok(AuditReport {
            finalized_height: self.height(),
            chain_count: self.chains.len(),
            block_count: self.chains.iter().map(|chain| chain.state.header().number).sum(),
            transaction_count: self.chains.iter().map(|chain| chain.transaction_count).sum(),
            messages: self.checker.count_messages(),
            assets: self.checker.supply.list_supplies(),
        })
    }

    fn start_new_chains(&mut self) -> Result<(), AuditError> {
        let start_chain = |spec: &ChainSpec| {
            let (chain, hash) = (spec.id, spec.genesis.allocation_hash);
            let allocation =
                (self.load_allocation)(hash).map_err(|error| AuditError::Allocation { chain, hash, error })?;
            let state = ChainState::from_genesis(self.base.network_id, &self.base.registry, chain, &allocation)?;
            Ok(ChainReplay { state, uncommitted: VecDeque::new(), transaction_count: 0 })
        };
        let new_specs = &self.base.registry.chains[self.chains.len()..];
        let new_chains = new_specs.par_iter().map(start_chain).collect::<Result<Vec<_>, AuditError>>()?;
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

    /// Keeps the proof window below the lowest anchor that an unexecuted block can have.
    fn prune_headers(&mut self) {
        let Some((_, (_, newest))) = self.base.headers.last_key_value() else { return };
        let parameters = self.base.parameters.get_effective(newest);
        let future_anchor = newest.finalized.height.saturating_sub(parameters.max_anchor_lag);
        let pending_anchors = self.chains.iter().filter_map(|chain| Some(chain.uncommitted.front()?.0.anchor.height));
        let lowest_anchor = pending_anchors.fold(future_anchor, Height::min);
        self.base.headers = self.base.headers.split_off(&lowest_anchor.saturating_sub(parameters.proof_window));
    }
}

impl ChainReplay {
    /// Returns a result for each of `updates`. One is hashed and compared while the next is executed.
    fn replay_updates<'a>(
        &mut self,
        updates: impl Iterator<Item = (Height, &'a ChainUpdate)>,
        batches: &PreparedBatches,
        base: &FinalizedBase,
    ) -> VecDeque<UpdateResult> {
        let (mut results, mut previous) = (VecDeque::new(), None::<Result<ExecutedUpdate, AuditError>>);
        for next in updates.map(Some).chain([None]) {
            let (executed, result) = rayon::join(
                || next.map(|(height, update)| self.execute_update(height, update, batches, base)),
                || previous.map(|executed| executed?.check_commitment()),
            );
            results.extend(result);
            previous = executed;
        }
        results
    }

    /// Queues the inputs of `update`, and executes up to its commitment.
    fn execute_update(
        &mut self,
        height: Height,
        update: &ChainUpdate,
        batches: &PreparedBatches,
        base: &FinalizedBase,
    ) -> Result<ExecutedUpdate, AuditError> {
        let index = update.chain.proof.index;
        let get_batch = |digest| batches.get(&(index, digest)).cloned().ok_or(AuditError::MissingBatch { digest });
        for input in &update.inputs {
            self.uncommitted.push_back((input.clone(), list_digests(input).map(get_batch).collect::<Result<_, _>>()?));
        }
        let commitment = update.chain.record.commitment;
        let (chain, mut blocks) = (commitment.chain, Vec::new());
        while let Some((input, batches)) =
            self.uncommitted.pop_front_if(|(input, _)| input.number <= commitment.block_number)
        {
            let executed = self.state.execute_block(&input, &batches, base).map_err(|error| {
                let is_supply =
                    matches!(error, ExecutionError::SupplyMismatch { .. } | ExecutionError::BalanceOverflow(_));
                let promise = if is_supply { Promise::Supply } else { Promise::CorrectCommitment };
                Violation { promise, height, detail: format!("block {} of chain {chain}: {error}", input.number) }
            })?;
            let origins = executed.block.receipts.iter().map(|receipt| &receipt.origin);
            self.transaction_count += origins.filter(|origin| matches!(origin, Origin::Transaction(_))).count() as u64;
            blocks.push((std::mem::replace(&mut self.state, executed.state.clone()), executed));
        }
        Ok(ExecutedUpdate { height, commitment, blocks, state: self.state.clone() })
    }
}

impl ExecutedUpdate {
    fn check_commitment(self) -> UpdateResult {
        let Self { height, commitment: actual, blocks, state } = self;
        let read_effects = |(parent, executed): &(ChainState, ExecutedBlock)| {
            (executed.block.clone(), BlockEffects::from_execution(parent, executed))
        };
        let (expected, blocks) =
            rayon::join(|| state.compute_report().commitment, || blocks.iter().map(read_effects).collect());
        ensure_promise!(expected == actual, CorrectCommitment, height, "expected {expected:?}, actual {actual:?}");
        Ok(blocks)
    }
}

impl BaseView for FinalizedBase {
    fn get_finalized_header(&self, height: Height) -> Option<(Hash, Arc<Header>)> {
        self.headers.get(&height).cloned()
    }

    fn get_registry(&self) -> &Registry {
        &self.registry
    }

    fn get_proof_window(&self) -> u64 {
        self.parameters.proof_window
    }
}

/// Returns the digests of the batches of `input`.
pub(crate) fn list_digests(input: &BlockInput) -> impl Iterator<Item = Hash> {
    let batches = match &input.content {
        InputContent::Batches(batches) => &batches[..],
        InputContent::Forced(_) => &[],
    };
    batches.iter().map(|batch| batch.digest)
}
