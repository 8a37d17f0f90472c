//! The time by which a validator stamps and judges blocks.
//!
//! Block time never moves back, so a wrong forward step of the wall clocks would last after their correction. A step
//! therefore counts only once it has lasted, or once a quorum has committed a block that confirms it.

use std::collections::VecDeque;
use std::time::Duration;

use interlane_runtime::{Instant, Runtime};

use crate::branch::Branch;

/// How long a step of the wall clock must last.
const STEP_CONFIRMATION_DELAY: Duration = Duration::from_secs(20);
/// How far block time may jump right after a start, which covers a restart of the processes.
const MAX_INITIAL_JUMP: Duration = Duration::from_secs(5);
/// Proposals of each validator that [`BlockClock::check_votes`] considers.
const RECORDED_ROUND_COUNT: usize = 4;

/// The wall clock, limited by the monotonic clock. An offset is the difference of the two, in milliseconds.
pub(crate) struct BlockClock {
    runtime: Runtime,
    started_at: Instant,
    /// A change of the offset up to this size is no step.
    tolerance_ms: u64,
    accepted_offset_ms: i64,
    /// The offset after an unconfirmed step, and when it was first seen.
    step: Option<(i64, Instant)>,
    /// For each recent proposal, oldest first, whether it was too early for a vote on arrival.
    early_proposals: VecDeque<bool>,
}

impl BlockClock {
    pub fn new(runtime: &Runtime, tolerance_ms: u64, validator_count: usize) -> Self {
        let early_proposals = vec![false; RECORDED_ROUND_COUNT * validator_count].into();
        let accepted_offset_ms = compute_offset_ms(runtime.get_unix_time_ms(), runtime.now());
        Self {
            runtime: runtime.clone(),
            started_at: runtime.now(),
            tolerance_ms,
            accepted_offset_ms,
            step: None,
            early_proposals,
        }
    }

    /// Returns Unix time. A backward step applies at once, and may be undone at once until it is confirmed.
    pub fn read_time_ms(&mut self) -> u64 {
        let (wall_ms, now) = (self.runtime.get_unix_time_ms(), self.runtime.now());
        let offset_ms = compute_offset_ms(wall_ms, now);
        let is_current = |earlier_ms: i64| earlier_ms.abs_diff(offset_ms) <= self.tolerance_ms;
        let step = self.step.filter(|&(step_ms, _)| is_current(step_ms));
        if is_current(self.accepted_offset_ms) || step.is_some_and(|(_, since)| now - since >= STEP_CONFIRMATION_DELAY)
        {
            (self.accepted_offset_ms, self.step) = (offset_ms, None);
        } else if step.is_none() {
            tracing::warn!(step_ms = offset_ms.saturating_sub(self.accepted_offset_ms), "the wall clock has stepped");
            self.step = Some((offset_ms, now));
        }
        wall_ms.saturating_add_signed(self.accepted_offset_ms.saturating_sub(offset_ms).min(0))
    }

    /// Returns whether a block with `timestamp_ms` must not follow `parent` yet. At a start, a clock that is ahead looks
    /// like an outage, so it must last as long as its lead, or as a step must. A genesis with a `timestamp_ms` of 0 names no time.
    pub fn is_unconfirmed_jump(&self, parent: &Branch, timestamp_ms: u64) -> bool {
        let (now, parent_ms) = (self.runtime.now(), parent.settlement.header().timestamp_ms);
        let jump =
            Duration::from_millis(timestamp_ms.saturating_sub(parent_ms)).saturating_sub(now - parent.applied_at);
        let uptime = now - self.started_at;
        parent_ms > 0 && uptime < STEP_CONFIRMATION_DELAY && jump > MAX_INITIAL_JUMP + uptime
    }

    /// Confirms a forward step as far as `timestamp_ms`, which a quorum has accepted.
    pub fn observe_committed_block(&mut self, timestamp_ms: u64) {
        let offset_ms = compute_offset_ms(timestamp_ms.min(self.runtime.get_unix_time_ms()), self.runtime.now());
        self.accepted_offset_ms = self.accepted_offset_ms.max(offset_ms);
    }

    pub fn record_proposal(&mut self, is_early: bool) {
        self.early_proposals.pop_front();
        self.early_proposals.push_back(is_early);
        metrics::gauge!("interlane_base_clock_prevents_votes").set(u8::from(self.check_votes().is_err()));
    }

    /// Fails if most recent proposals were too early for this clock. The faulty validators alone propose fewer.
    pub fn check_votes(&self) -> Result<(), String> {
        let early_count = self.early_proposals.iter().filter(|&&is_early| is_early).count();
        if 2 * early_count > self.early_proposals.len() {
            return Err(format!(
                "the validator's clock is behind the proposals by more than max_clock_skew_ms ({} ms)",
                self.tolerance_ms
            ));
        }
        Ok(())
    }
}

fn compute_offset_ms(unix_time_ms: u64, now: Instant) -> i64 {
    i64::try_from(unix_time_ms).unwrap_or(i64::MAX) - (now - Instant::default()).as_millis() as i64
}
