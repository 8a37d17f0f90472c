//! How far the node is behind the chain, and whether it may serve clients.

use std::time::Duration;

use interlane_mempool::{ChainLoad, NotReady};
use interlane_primitives::ChainId;
use interlane_runtime::Instant;

use super::ChainProgress;
use crate::timing::{MAX_CHAIN_LAG, MAX_EXECUTION_LAG};

impl ChainProgress {
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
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
}
