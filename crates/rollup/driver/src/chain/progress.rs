//! What the base layer says of one chain, and how far this node has executed it. Nothing here performs I/O.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use interlane_execution::{ChainState, ExecutedBlock, MAX_UNHASHED_BLOCKS};
use interlane_follower::BaseEvent;
use interlane_mempool::{CapacityEstimator, ChainLoad};
use interlane_primitives::{
    BlockRef, ChainId, ChainIndex, ChainRecord, Commitment, CommitmentReport, Feature, Height, Inclusion, InputCursor,
    NodeId, Parameters, SlotInput,
};
use interlane_runtime::Instant;
use itertools::Itertools;

use super::unpersisted::{DueCheckpoint, Unpersisted};
use super::{FinalizedBlock, MAX_CHAIN_LAG};
use crate::NotReady;
use crate::context::record_stage;
use crate::inputs::{ChainInput, InputChain, get_window_length};

/// A node is unready once an ordered input has waited this long, and one block time, for its execution.
pub(super) const MAX_EXECUTION_LAG: Duration = Duration::from_millis(2500);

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

/// The chain's record under one base header.
#[derive(Clone)]
pub(crate) struct BaseRecord {
    pub header: BlockRef,
    pub chain: Inclusion<ChainRecord>,
    pub received_at: Instant,
}

/// A finalized commitment that has not been compared with the node's own result.
#[derive(Clone, Copy)]
pub(crate) struct UncheckedCommitment {
    pub commitment: Commitment,
    pub commit_height: Height,
    /// The block of the chain's preceding commitment, or an upper bound of it.
    previous_number: u64,
    finalized_at: Instant,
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

    pub fn unpersisted(&self) -> &Unpersisted {
        &self.unpersisted
    }

    pub fn unpersisted_mut(&mut self) -> &mut Unpersisted {
        &mut self.unpersisted
    }

    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    pub fn get_finalized_record(&self) -> Option<&BaseRecord> {
        self.records.front()
    }

    /// Returns the number of the newest finalized input.
    pub fn get_finalized_input_number(&self) -> u64 {
        self.records.front().map_or(0, |record| record.chain.record.input.number)
    }

    /// Returns the next commitment to compare. While `is_replaying`, one from the live feed waits for all before it, so
    /// that each committed block gets its own.
    pub fn get_oldest_unchecked(&self, is_replaying: bool) -> Option<UncheckedCommitment> {
        let is_next =
            |oldest: &&UncheckedCommitment| !is_replaying || oldest.previous_number <= self.get_finalized_number();
        self.replayed.front().or(self.unchecked.front().filter(is_next)).copied()
    }

    /// Removes the result of [`Self::get_oldest_unchecked`], and returns whether that made the chain catch up.
    pub fn pop_unchecked(&mut self) -> bool {
        if self.replayed.pop_front().is_some() {
            return false;
        }
        self.unchecked.pop_front();
        self.unchecked.is_empty() && !std::mem::replace(&mut self.has_caught_up, true)
    }

    /// Prepares for a replay, and returns the block up to which it must read the commitments that the live feed lacks.
    pub fn start_replay(&mut self) -> u64 {
        self.require_catch_up();
        self.replayed.clear();
        self.unchecked.front().map_or(0, |oldest| oldest.commitment.block_number)
    }

    /// Adds the next commitment that a replay has read.
    pub fn push_replayed(&mut self, commitment: Commitment, commit_height: Height, now: Instant) {
        self.replayed.push_back(UncheckedCommitment {
            commitment,
            commit_height,
            previous_number: 0,
            finalized_at: now,
        });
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

    /// Returns the finalized state, if it is on the disk and no block follows it.
    pub fn find_idle_state(&self) -> Option<&ChainState> {
        self.finalized
            .as_ref()
            .map(|block| &block.state)
            .filter(|_| self.pending.is_empty() && self.unpersisted.is_empty())
    }

    /// Replaces the result of [`Self::find_idle_state`] by the equal `state`, unless the chain has moved on.
    pub fn replace_idle_state(&mut self, state: ChainState) {
        if self.find_idle_state().is_some_and(|idle| idle.block_hash() == state.block_hash())
            && let Some(block) = &mut self.finalized
        {
            block.state = state;
            // The store holds the replaced version until the next checkpoint of the chain.
            self.unpersisted.push_changes(Arc::default());
        }
    }

    /// Records that the finalized block is still the committed one at `height`.
    fn record_committed(&mut self, height: Height) {
        if let (Some(interval), Some(finalized)) = (self.snapshot_interval, &self.finalized) {
            self.unpersisted.record_committed(finalized, height, interval);
        }
    }

    /// Returns what the next checkpoint writes, with the highest `resume_height` that the feed supports.
    pub fn plan_checkpoint(&mut self) -> Option<DueCheckpoint> {
        if self.has_caught_up && self.unchecked.is_empty() {
            self.record_committed(self.finalized_height);
        }
        let block = self.finalized.clone()?;
        let resume_height = self.find_resume_height().unwrap_or(block.resume_height);
        Some(self.unpersisted.plan_checkpoint(FinalizedBlock { resume_height, ..block }))
    }

    /// Returns the newest record whose committed block is executed, with that block's state.
    pub fn find_executed_record(&self) -> Option<(&BaseRecord, &ChainState)> {
        let mut records = self.records.iter().rev();
        records.find_map(|record| Some((record, self.find_committed_state(&record.chain.record.commitment)?)))
    }

    pub fn check_ready(&self, chain: ChainId, now: Instant) -> Result<(), NotReady> {
        if let Some(reason) = &self.halt_reason {
            return Err(NotReady::Halted { chain, reason: reason.clone() });
        }
        let (Some(finalized), Some(record)) = (&self.finalized, self.records.front()) else {
            return Err(NotReady::Loading { chain });
        };
        let max_lag = MAX_CHAIN_LAG.max(self.parameters.block_time());
        if !self.has_caught_up || self.unchecked.front().is_some_and(|oldest| now > oldest.finalized_at + max_lag) {
            let expected = record.chain.record.commitment.block_number;
            return Err(NotReady::CatchingUp { chain, expected, actual: finalized.state.header().number });
        }
        Ok(())
    }

    /// Checks that the node executes new inputs in time, and so could replace a failed peer. [`Self::check_ready`]
    /// passes for a node that is stuck, as long as nothing newer is committed.
    pub fn check_execution_lag(&self, chain: ChainId, now: Instant) -> Result<(), NotReady> {
        let max_lag = MAX_EXECUTION_LAG + self.parameters.block_time();
        let actual = self.get_tip_number();
        if actual < self.inputs.start().number
            || self.get_arrival_after(actual).is_some_and(|arrival| now > arrival + max_lag)
        {
            return Err(NotReady::ExecutionBehind { chain, expected: self.inputs.get_confirmed_tip().number, actual });
        }
        Ok(())
    }

    /// Keeps the chain unready until it has matched every finalized commitment, which a stale feed delivered late.
    pub fn require_catch_up(&mut self) {
        self.has_caught_up &= self.unchecked.is_empty();
    }

    pub fn halt(&mut self, reason: String) {
        self.halt_reason = Some(reason);
        self.has_caught_up = false;
        self.pending.clear();
    }

    /// Starts again from a finalized record, after which the feed continues.
    pub fn apply_base_checkpoint(&mut self, record: BaseRecord) {
        self.finalized_height = record.header.height;
        self.reorg_count += 1;
        self.inputs.reset(record.chain.record.input);
        let commitment = record.chain.record.commitment;
        self.push_unchecked(UncheckedCommitment {
            commitment,
            commit_height: 0,
            previous_number: commitment.block_number,
            finalized_at: record.received_at,
        });
        self.records = [record].into();
    }

    /// Applies one log entry, and returns whether it concerned the chain.
    pub fn apply_base_event(&mut self, index: ChainIndex, event: &BaseEvent, now: Instant) -> bool {
        let header = &event.block.header;
        self.parameters = self.genesis_parameters.get_effective(header);
        let policy = header.rules.version.has(Feature::CertifiedHistory).then_some(&event.block.registry.rules.history);
        self.snapshot_interval = policy.map(|policy| policy.get_snapshot_interval(self.parameters.block_time_ms));
        let update = event.block.find_chain(index);
        let before = (self.inputs.start().number, self.inputs.get_tip(), self.records.len());
        self.inputs.apply_base_block(header, update.map_or(&[], |update| &update.inputs), now);
        if !event.dropped.is_empty() {
            self.reorg_count += 1;
            self.reorged_at = now;
        }
        self.records.retain(|record| record.header.height < header.height);
        if let Some(update) = update {
            let number = update.chain.record.commitment.block_number;
            if let Some(block) = self.get_pending_block(number).filter(|_| number > self.get_committed_number()) {
                record_stage("inclusion", now - block.executed_at);
            }
            self.records.push_back(BaseRecord {
                header: event.block.to_ref(),
                chain: update.chain.clone(),
                received_at: now,
            });
        }

        self.finalized_height = self.finalized_height.max(header.finalized.height);
        while let Some(next) = self.records.get(1).filter(|record| record.header.height <= self.finalized_height) {
            let commitment = next.chain.record.commitment;
            if commitment != self.records[0].chain.record.commitment {
                record_stage("finality", now - next.received_at);
                let (commit_height, previous_number) =
                    (next.header.height, self.records[0].chain.record.commitment.block_number);
                self.push_unchecked(UncheckedCommitment {
                    commitment,
                    commit_height,
                    previous_number,
                    finalized_at: now,
                });
            }
            self.records.pop_front();
        }
        // Once the next input has left the window, a replay starts here, and not at the last input of a long idle chain.
        if let (Some(height), Some(block)) = (self.find_resume_height(), &mut self.finalized) {
            block.resume_height = height;
        }
        self.inputs.prune(u64::MAX, self.finalized_height.saturating_sub(get_window_length(&self.parameters)));
        update.is_some() || before != (self.inputs.start().number, self.inputs.get_tip(), self.records.len())
    }

    pub fn record_execution(&mut self, work: u64, duration: Duration, now: Instant) {
        self.capacity.record_execution(work, duration, now);
    }

    pub fn measure_load(&self, now: Instant) -> ChainLoad {
        let completed_number = self.get_tip_number().min(self.get_committed_number());
        let is_in_window = completed_number >= self.inputs.start().number;
        ChainLoad {
            work_per_second: self.capacity.get_work_per_second(now),
            pending_work: if is_in_window { self.inputs.sum_work_after(completed_number) } else { u64::MAX },
            completed_number,
            commit_lag: self.get_arrival_after(completed_number).map_or(Duration::ZERO, |arrival| now - arrival),
        }
    }

    fn push_unchecked(&mut self, unchecked: UncheckedCommitment) {
        // A replay reads the commitments from before the window again. The oldest stays, to measure the lag.
        if self.unchecked.len() as u64 > 2 * get_window_length(&self.parameters) {
            self.unchecked.remove(1);
        }
        self.unchecked.push_back(unchecked);
    }

    /// Returns the block number of the newest commitment on the base layer, finalized or not.
    pub fn get_committed_number(&self) -> u64 {
        self.records.back().map_or(0, |record| record.chain.record.commitment.block_number)
    }

    /// Returns, in increasing order, the committed blocks that have no report yet. They need not be executed.
    pub fn iter_unhashed_commitments(&self) -> impl Iterator<Item = u64> {
        let finalized = self.replayed.iter().chain(&self.unchecked).map(|unchecked| unchecked.commitment.block_number);
        let unfinalized = self.records.iter().skip(1).map(|record| record.chain.record.commitment.block_number);
        finalized.chain(unfinalized).dedup().filter(|&number| {
            number > self.get_finalized_number()
                && self.get_pending_block(number).is_none_or(|block| block.report.get().is_none())
        })
    }

    /// Returns whether execution must pause after `state` until the committed blocks up to it are hashed.
    ///
    /// Each block stays in memory until then. Continuing would also hash their changes together, and so twice.
    pub fn must_wait_for_hashing(&self, state: &ChainState) -> bool {
        state.count_unhashed_blocks() >= MAX_UNHASHED_BLOCKS
            && self.iter_unhashed_commitments().next().is_some_and(|number| number <= state.header().number)
    }

    /// Returns the record as of base block `height`, or the finalized record if that is newer.
    pub fn find_record(&self, height: Height) -> Option<&BaseRecord> {
        self.records.iter().rfind(|record| record.header.height <= height).or(self.records.front())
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

    /// Returns when the oldest input after block `number` reached this node through the base layer. A reorg
    /// can drop the commitment to an old input, so no input counts as older than the last reorg. One that has left the
    /// window counts as exactly that old.
    pub fn get_arrival_after(&self, number: u64) -> Option<Instant> {
        if number < self.inputs.start().number {
            return Some(self.reorged_at);
        }
        self.inputs
            .get_input(number + 1)
            .filter(|input| input.base_height.is_some())
            .map(|input| input.received_at.max(self.reorged_at))
    }

    fn find_resume_height(&self) -> Option<Height> {
        let number = self.get_finalized_number();
        let next_height = self.inputs.get_input(number + 1).and_then(|input| input.base_height);
        let height = next_height.unwrap_or(Height::MAX).min(self.finalized_height + 1);
        (!self.records.is_empty() && number >= self.inputs.start().number).then_some(height)
    }
}
