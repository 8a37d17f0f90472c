//! Re-executes the committed blocks of one chain.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use interlane_archive::list_batches;
use interlane_execution::{ChainBlock, ChainState, ExecutedBlock, ExecutionError, Origin, PreparedBatch, StateChanges};
use interlane_primitives::{Amount, AssetIndex, Batch, BatchInfo, BlockInput, ChainId, Commitment, Height, NetworkId};
use interlane_wire::base::ChainUpdate;
use rayon::prelude::*;

use crate::error::ensure_promise;
use crate::headers::FinalizedBase;
use crate::preparation::{PreparedBatches, prepare_inputs};
use crate::{AuditError, BlockEffects, Promise, Violation};

pub(crate) struct ChainReplay {
    /// At the chain's latest commitment.
    pub state: ChainState,
    pub uncommitted: VecDeque<UncommittedInput>,
    /// The block from which the audit has started.
    pub start_number: u64,
    pub transaction_count: u64,
    /// Those since the last checkpoint, if the state is stored.
    pub unstored_changes: Option<Vec<Arc<StateChanges>>>,
}

pub(crate) struct UncommittedInput {
    pub input: BlockInput,
    pub raw_batches: Vec<Batch>,
    batches: Vec<Arc<PreparedBatch>>,
}

/// The blocks that one commitment made final, before their state is hashed.
struct ExecutedUpdate {
    height: Height,
    commitment: Commitment,
    /// Each with its parent's state.
    blocks: Vec<(ChainState, ExecutedBlock)>,
    state: ChainState,
}

pub(crate) type UpdateResult = Result<Vec<(Arc<ChainBlock>, BlockEffects)>, AuditError>;

/// Returns the sum of each asset's balances on each of `chains`, and no sums for the `abandoned_chains`.
pub(crate) fn scan_balances(chains: &[ChainReplay], abandoned_chains: &[ChainId]) -> Vec<BTreeMap<AssetIndex, Amount>> {
    let sum_balances = |ChainReplay { state, .. }: &ChainReplay| {
        if abandoned_chains.contains(&state.header().chain) { BTreeMap::new() } else { state.sum_balances() }
    };
    chains.par_iter().map(sum_balances).collect()
}

impl ChainReplay {
    pub fn new(state: ChainState) -> Self {
        Self {
            start_number: state.header().number,
            state,
            uncommitted: VecDeque::new(),
            transaction_count: 0,
            unstored_changes: None,
        }
    }

    /// Appends the chain's next `input`, whose batches are among `batches`.
    pub fn queue_input(&mut self, input: &BlockInput, batches: &PreparedBatches) -> Result<(), AuditError> {
        let chain = self.state.header().chain;
        let get_batch = |&BatchInfo { digest, .. }| {
            batches.get(&(chain, digest)).cloned().ok_or(AuditError::MissingBatch { digest })
        };
        let (raw_batches, batches) = list_batches(input).iter().map(get_batch).collect::<Result<_, _>>()?;
        self.uncommitted.push_back(UncommittedInput { input: input.clone(), raw_batches, batches });
        Ok(())
    }

    /// Like [`Self::queue_input`], with exactly the input's `batches`.
    pub fn queue_raw_input(
        &mut self,
        network_id: NetworkId,
        input: &BlockInput,
        batches: Vec<Batch>,
    ) -> Result<(), AuditError> {
        let batches = list_batches(input).iter().map(|info| info.digest).zip(batches).collect();
        self.queue_input(
            input,
            &prepare_inputs(network_id, std::iter::once((self.state.header().chain, input)), &batches),
        )
    }

    /// Returns the lowest and the highest anchor of the unexecuted inputs.
    pub fn get_pending_anchors(&self) -> Option<RangeInclusive<Height>> {
        Some(self.uncommitted.front()?.input.anchor.height..=self.uncommitted.back()?.input.anchor.height)
    }

    /// Returns a result for each of `updates`. One is hashed and compared while the next is executed.
    pub fn replay_updates<'a>(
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
        update.inputs.iter().try_for_each(|input| self.queue_input(input, batches))?;
        let commitment = update.chain.record.commitment;
        let blocks = self.execute_inputs(height, commitment.block_number, base)?;
        Ok(ExecutedUpdate { height, commitment, blocks, state: self.state.clone() })
    }

    /// Executes the queued inputs up to block `last_number`, which `height` commits. Each block comes with its parent's state.
    pub fn execute_inputs(
        &mut self,
        height: Height,
        last_number: u64,
        base: &FinalizedBase,
    ) -> Result<Vec<(ChainState, ExecutedBlock)>, Violation> {
        let (chain, mut blocks) = (self.state.header().chain, Vec::new());
        while let Some(UncommittedInput { input, batches, .. }) =
            self.uncommitted.pop_front_if(|next| next.input.number <= last_number)
        {
            let executed = self.state.execute_block(&input, &batches, base).map_err(|error| {
                let is_supply =
                    matches!(error, ExecutionError::SupplyMismatch { .. } | ExecutionError::BalanceOverflow(_));
                let promise = if is_supply { Promise::Supply } else { Promise::CorrectCommitment };
                Violation { promise, height, detail: format!("block {} of chain {chain}: {error}", input.number) }
            })?;
            let origins = executed.block.receipts.iter().map(|receipt| &receipt.origin);
            self.transaction_count += origins.filter(|origin| matches!(origin, Origin::Transaction(_))).count() as u64;
            self.unstored_changes.iter_mut().for_each(|changes| changes.push(executed.changes.clone()));
            blocks.push((std::mem::replace(&mut self.state, executed.state.clone()), executed));
        }
        Ok(blocks)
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
