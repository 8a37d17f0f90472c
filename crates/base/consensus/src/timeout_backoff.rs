//! Lengthens the view timeouts while views end without a finalization, so that a slow proposal eventually fits.
//!
//! The library's timeouts are fixed, so the voter's clock is slowed by a factor instead.

use std::collections::BTreeSet;
use std::time::Duration;

use interlane_primitives::{NodeId, get_fault_tolerance};
use interlane_runtime::Instant;

use crate::rejoin::StopDelay;

const MAX_TIMEOUT_FACTOR: u32 = 32;

/// Raises the factor after f+1 timeouts without a finalization, so faulty leaders alone cannot. Halves it after as many
/// finalizations as there are validators.
pub(crate) struct TimeoutBackoff {
    validator_count: usize,
    leader_timeout: Duration,
    factor: u32,
    /// The highest certified view, and when it ended.
    last_view: Option<(u64, Instant)>,
    /// The durations of the views that timed out since the last finalization or raise.
    failed_view_durations: Vec<Duration>,
    /// Since the factor last changed.
    finalization_count: usize,
    /// When this validator, or the last of `started_peers`, started.
    last_start_at: Instant,
    /// Since the last finalization. Each counts once, so that a faulty one cannot prevent a raise for good.
    started_peers: BTreeSet<NodeId>,
}

impl TimeoutBackoff {
    pub fn new(validator_count: usize, leader_timeout: Duration, now: Instant) -> Self {
        Self {
            validator_count,
            leader_timeout,
            factor: 1,
            last_view: None,
            failed_view_durations: Vec::new(),
            finalization_count: 0,
            last_start_at: now,
            started_peers: BTreeSet::new(),
        }
    }

    pub fn record_peer_start(&mut self, peer: NodeId, now: Instant) {
        if self.started_peers.insert(peer) {
            self.last_start_at = now;
        }
    }

    /// Records a verified certificate of `view`, and returns the factor of the timeouts.
    ///
    /// The factor is not raised while `stop_delay` shows that a validator may refuse blocks because it has just started.
    pub fn record_certificate(
        &mut self,
        view: u64,
        is_finalization: bool,
        now: Instant,
        stop_delay: &StopDelay,
    ) -> u32 {
        let (last_view, ended_at) = *self.last_view.get_or_insert((view, now));
        if view > last_view {
            self.last_view = Some((view, now));
            if now - ended_at >= self.leader_timeout * self.factor {
                self.failed_view_durations.push(now - ended_at);
            }
        }
        if is_finalization {
            self.failed_view_durations.clear();
            self.started_peers.clear();
            self.finalization_count += 1;
            if self.finalization_count == self.validator_count {
                (self.factor, self.finalization_count) = (self.factor.div_ceil(2), 0);
            }
        } else if self.failed_view_durations.len() > get_fault_tolerance(self.validator_count) {
            // A view lasts until a quorum has timed out, so this brings a restarted validator to its peers' factor.
            let shortest = self.failed_view_durations.drain(..).min().unwrap_or_default();
            if !stop_delay.may_refuse_blocks(now - self.last_start_at) {
                let factor = (shortest.div_duration_f64(self.leader_timeout) as u32).max(2 * self.factor);
                (self.factor, self.finalization_count) = (factor.min(MAX_TIMEOUT_FACTOR), 0);
            }
        }
        self.factor
    }
}
