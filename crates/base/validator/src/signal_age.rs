//! The age of a readiness signal, by this validator's monotonic clock.
//!
//! Settlement counts that age in blocks, which stop during a halt, and a faulty proposer can choose an old timestamp. But
//! a signal names a finalized height, so it is no older than the proposal that finalized that height.

use std::collections::VecDeque;
use std::time::Duration;

use interlane_primitives::{Block, Height};
use interlane_runtime::Instant;
use interlane_settlement::Settlement;

use crate::validator::Validator;

/// Beyond a round trip and two block times, for a signal in this validator's own proposal.
const MAX_PROPOSED_AGE: Duration = Duration::from_secs(2);
/// The same for a vote. The difference covers a proposer that has seen the blocks later.
const MAX_ACCEPTED_AGE: Duration = Duration::from_secs(3);

/// The recently finalized heights, each with the arrival of the proposal that finalized it, oldest first.
#[derive(Default)]
pub(crate) struct FinalizationTimes(VecDeque<(Height, Instant)>);

impl FinalizationTimes {
    /// `settlement` is the state after a block that has raised the finalized height.
    pub fn record_block(&mut self, settlement: &Settlement, proposed_at: Instant) {
        let max_age = MAX_ACCEPTED_AGE + compute_network_delay(settlement);
        self.0.retain(|&(_, earlier_at)| proposed_at - earlier_at <= max_age);
        self.0.push_back((settlement.header().finalized.height, proposed_at));
    }
}

fn compute_network_delay(settlement: &Settlement) -> Duration {
    settlement.registry().get_round_trip() + 2 * settlement.parameters().block_time()
}

impl Validator {
    /// Returns the lowest height that a signal of at most `max_age` is known to name, or else `Height::MAX`.
    fn find_min_signal_height(&self, max_age: Duration) -> Height {
        let (now, max_age) = (self.runtime().now(), max_age + compute_network_delay(&self.get_head().settlement));
        let times = &self.progress.lock().finalization_times.0;
        times.iter().find(|&&(_, proposed_at)| now - proposed_at <= max_age).map_or(Height::MAX, |&(height, _)| height)
    }

    /// Returns the lowest height of a signal that this validator's proposal may hold.
    pub fn get_min_proposed_signal_height(&self) -> Height {
        self.find_min_signal_height(MAX_PROPOSED_AGE)
    }

    /// Returns whether every readiness signal of `block` is known to be recent.
    pub fn check_signal_ages(&self, block: &Block) -> bool {
        let lowest_height = block.body.signals.readiness.iter().map(|signal| signal.value.height).min();
        let is_old = lowest_height.is_some_and(|height| height < self.find_min_signal_height(MAX_ACCEPTED_AGE));
        if is_old {
            tracing::warn!(log_index = block.header.log_index, "a proposed handover has a signal that may be old");
        }
        !is_old
    }
}
