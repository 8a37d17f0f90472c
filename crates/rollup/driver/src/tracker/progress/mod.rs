//! What the base layer says of one chain, and how far this node has executed it. Nothing here performs I/O.

mod base_feed;
mod checkpoints;
mod readiness;
mod unchecked;

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use interlane_execution::{ChainState, ExecutedBlock};
use interlane_mempool::CapacityEstimator;
use interlane_primitives::{Commitment, CommitmentReport, Height, InputCursor, NodeId, Parameters, SlotInput};
use interlane_rollup_state::FinalizedBlock;
use interlane_runtime::Instant;

pub(crate) use self::base_feed::BaseRecord;
use self::unchecked::UncheckedCommitment;
use super::unpersisted::Unpersisted;
use crate::inputs::{ChainInput, InputChain};

/// An executed block that is not finalized.
pub(crate) struct PendingBlock {
    pub input: Arc<ChainInput>,
    pub executed: ExecutedBlock,
    pub executed_at: Instant,
    pub report: OnceLock<CommitmentReport>,
}

impl PendingBlock {
    pub fn number(&self) -> u64 {
        self.input.cursor.number
    }

    /// Sets and returns `report`. It hashes the state unless that has been done.
    pub fn compute_report(&self) -> &CommitmentReport {
        // Hashing inside `get_or_init` could deadlock: while it waits for rayon, its thread runs other tasks.
        self.executed.state.compute_state_root();
        self.report.get_or_init(|| self.executed.state.compute_report())
    }
}

pub(crate) struct ChainProgress {
    genesis_parameters: Parameters,
    /// Those in effect at the base head.
    parameters: Parameters,
    inputs: InputChain,
    capacity: CapacityEstimator,
    /// The finalized record, then each later one. Empty until the feed has started.
    records: VecDeque<BaseRecord>,
    /// From the live feed.
    unchecked: VecDeque<UncheckedCommitment>,
    /// From a replay. They have no gap, and are compared before `unchecked`.
    replayed: VecDeque<UncheckedCommitment>,
    finalized_height: Height,
    /// How often `records` has been rewound.
    reorg_count: u64,
    reorged_at: Instant,
    /// `None` until a state has been loaded.
    finalized: Option<FinalizedBlock>,
    /// The consecutive blocks after `finalized`.
    pending: VecDeque<Arc<PendingBlock>>,
    unpersisted: Unpersisted,
    /// Absent before rules version 4.
    snapshot_interval: Option<u64>,
    /// Whether `unchecked` has been empty since the chain last fell behind the feed.
    has_caught_up: bool,
    halt_reason: Option<String>,
}

impl ChainProgress {
    pub fn new(parameters: Parameters) -> Self {
        Self {
            genesis_parameters: parameters,
            parameters,
            inputs: InputChain::new(parameters, InputCursor::default()),
            capacity: CapacityEstimator::default(),
            records: VecDeque::new(),
            unchecked: VecDeque::new(),
            replayed: VecDeque::new(),
            finalized_height: 0,
            reorg_count: 0,
            reorged_at: Instant::default(),
            finalized: None,
            pending: VecDeque::new(),
            unpersisted: Unpersisted::default(),
            snapshot_interval: None,
            has_caught_up: false,
            halt_reason: None,
        }
    }

    pub fn inputs(&self) -> &InputChain {
        &self.inputs
    }

    pub fn finalized_height(&self) -> Height {
        self.finalized_height
    }

    pub fn reorg_count(&self) -> u64 {
        self.reorg_count
    }

    pub fn finalized(&self) -> Option<&FinalizedBlock> {
        self.finalized.as_ref()
    }

    pub fn pending(&self) -> &VecDeque<Arc<PendingBlock>> {
        &self.pending
    }

    /// Returns the sum of the changed keys of all pending blocks.
    pub fn count_pending_keys(&self) -> usize {
        self.pending.iter().map(|block| block.executed.changes.count_changed_keys()).sum()
    }

    /// Replaces everything that the node has executed by `block`.
    pub fn reset_state(&mut self, block: FinalizedBlock) {
        self.pending.clear();
        self.replayed.clear();
        self.unpersisted = Unpersisted::default();
        self.finalized = Some(block);
    }

    /// See [`InputChain::add_preview`].
    pub fn add_preview(&mut self, slot: SlotInput, sender: NodeId, is_from_leader: bool, now: Instant) -> bool {
        self.inputs.add_preview(slot, sender, is_from_leader, now)
    }

    pub fn push_block(&mut self, block: Arc<PendingBlock>) {
        self.pending.push_back(block);
    }

    /// Removes and returns the pending blocks after `last_number`.
    pub fn roll_back(&mut self, last_number: u64) -> VecDeque<Arc<PendingBlock>> {
        self.pending.split_off(self.pending.partition_point(|block| block.number() <= last_number))
    }

    /// Finalizes the pending blocks up to `last`, and returns the previous finalized block.
    pub fn finalize_blocks(&mut self, last: &PendingBlock, commit_height: Height) -> Option<FinalizedBlock> {
        self.record_committed(commit_height.saturating_sub(1));
        // A block that was executed from a preview learns its base height here.
        let resume_height = self.inputs.get_input(last.number()).unwrap_or(&last.input).base_height;
        let resume_height = resume_height.or(self.finalized.as_ref().map(|block| block.resume_height)).unwrap_or(1);
        while let Some(block) = self.pending.pop_front_if(|block| block.number() <= last.number()) {
            self.unpersisted.push_changes(block.executed.changes.clone());
        }
        self.inputs.prune(last.number(), self.finalized_height);
        self.finalized.replace(FinalizedBlock { state: last.executed.state.clone(), commit_height, resume_height })
    }

    /// Returns the newest record whose committed block is executed, with that block's state.
    pub fn find_executed_record(&self) -> Option<(&BaseRecord, &ChainState)> {
        let mut records = self.records.iter().rev();
        records.find_map(|record| Some((record, self.find_committed_state(&record.chain.record.commitment)?)))
    }

    pub fn halt(&mut self, reason: String) {
        self.halt_reason = Some(reason);
        self.has_caught_up = false;
        self.pending.clear();
    }

    pub fn get_finalized_number(&self) -> u64 {
        self.finalized.as_ref().map_or(0, |block| block.state.header().number)
    }

    pub fn get_tip_number(&self) -> u64 {
        self.get_finalized_number() + self.pending.len() as u64
    }

    pub fn get_tip_state(&self) -> Option<&ChainState> {
        self.get_state(self.get_tip_number())
    }

    pub fn get_pending_block(&self, number: u64) -> Option<&Arc<PendingBlock>> {
        self.pending.get(usize::try_from(number.checked_sub(self.get_finalized_number() + 1)?).ok()?)
    }

    fn get_state(&self, number: u64) -> Option<&ChainState> {
        let finalized =
            self.finalized.as_ref().map(|block| &block.state).filter(|state| state.header().number == number);
        finalized.or_else(|| Some(&self.get_pending_block(number)?.executed.state))
    }

    /// Returns this node's result for the input that `commitment` names.
    pub fn find_committed_state(&self, commitment: &Commitment) -> Option<&ChainState> {
        self.get_state(commitment.block_number).filter(|state| state.header().input_hash == commitment.input_hash)
    }

    /// Returns the number of the newest executed block whose input is still in `inputs`, or `None` if the chain must
    /// replay inputs from before that window. A snapshot can be ahead of the feed, and then has nothing to compare.
    pub fn find_common_number(&self) -> Option<u64> {
        let (finalized_number, start_number) = (self.get_finalized_number(), self.inputs.start().number);
        let highest = self.get_tip_number().min(self.inputs.get_tip().number);
        let is_common = |&number: &u64| {
            self.get_state(number).map(|state| state.header().input_hash) == self.inputs.get_input_hash(number)
        };
        let common = (finalized_number.max(start_number)..=highest).rfind(is_common);
        common.or((finalized_number >= start_number).then_some(finalized_number))
    }

    /// Returns the state after the newest executed block whose input is on the base layer.
    pub fn find_ordered_state(&self) -> Option<&ChainState> {
        let number = self.find_common_number()?.min(self.inputs.get_confirmed_tip().number);
        self.get_state(number.max(self.get_finalized_number()))
    }
}
