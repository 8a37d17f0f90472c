//! Decides when a chain is overloaded, and what share of its arrivals this node then admits. Nothing here performs I/O.
//!
//! A transaction queues twice: here for the recovery of its sender, and in the chain's backlog. Each queue limits the
//! admitted rate to its own throughput, times a factor that falls as its delay grows. The limits change slowly, because
//! each dip opens nonce gaps (`journal/admission-and-overload.md`).

use std::time::Duration;

use interlane_runtime::Instant;

use crate::backlog::BacklogEstimate;

/// The tolerated backlog delay of a burst. A shorter one costs a client less than a retry.
const BURST_DELAY: Duration = Duration::from_millis(1800);
/// The tolerated share of the cap on uncommitted input. Sequencers stop ordering at three quarters.
const TOLERATED_CAP_SHARE: f64 = 0.4;
/// Once a backlog has lasted for `BURST_DELAY`, the tolerated delay falls to this by half of the elapsed time, so that
/// clients do not repeat what was admitted. With `n` flooded nodes, the delay settles at `n` times as much.
const SUSTAINED_DELAY: Duration = Duration::from_millis(300);
/// An overload begins at the tolerated delay, but never below this one.
const MIN_OVERLOAD_DELAY: Duration = Duration::from_millis(700);
/// The wait for recovery during an overload. A connection runs a bounded number of calls, so a long wait queues further
/// requests in the socket. There the node can neither see nor refuse them, and their clients send them again.
const SUSTAINED_WAIT: Duration = Duration::from_millis(100);
/// An overload also begins at this wait, if every job has exceeded `SUSTAINED_WAIT` for as long.
const BURST_WAIT: Duration = Duration::from_millis(400);
/// A node tolerates no burst if this share of its recent transactions waits for a lower nonce. Those are the retries of
/// what another node has refused.
const MAX_GAPPED_SHARE: f64 = 0.5;
/// An overload ends once nothing has been refused, and the backlog has been short, for this long.
const HOLD_DURATION: Duration = Duration::from_secs(2);
/// Transactions per second that a node admits in any overload.
const MIN_ADMITTED_RATE: f64 = 200.0;

/// An amount per second, in which each event's weight decays with the time constant `WINDOW_MS`.
#[derive(Default)]
struct MovingRate<const WINDOW_MS: u64> {
    per_second: f64,
    updated_at: Instant,
}

impl<const WINDOW_MS: u64> MovingRate<WINDOW_MS> {
    /// Records an event, and returns the new rate.
    fn add_amount(&mut self, amount: f64, now: Instant) -> f64 {
        let window = Duration::from_millis(WINDOW_MS);
        let weight = (-(now - self.updated_at).div_duration_f64(window)).exp();
        self.per_second = self.per_second * weight + amount / window.as_secs_f64();
        self.updated_at = self.updated_at.max(now);
        self.per_second
    }
}

#[derive(Default)]
pub(super) struct OverloadController {
    arrived_transactions: MovingRate<200>,
    arrived_bytes: MovingRate<200>,
    recovered_transactions: MovingRate<700>,
    gapped_transactions: MovingRate<700>,
    finished_jobs: MovingRate<100>,
    waited_seconds: MovingRate<100>,
    mean_wait_s: f64,
    congested_since: Option<Instant>,
    /// When the tolerated delay starts to fall.
    burst_end: Option<Instant>,
    overload_end: Instant,
}

impl OverloadController {
    /// Records a finished recovery job, whose oldest request arrived `wait` ago.
    pub fn record_job(&mut self, transaction_count: usize, gapped_count: usize, wait: Duration, now: Instant) {
        let was_idle = now - self.finished_jobs.updated_at > wait;
        let congested_since = self.congested_since.filter(|_| !was_idle).unwrap_or(now);
        self.congested_since = (wait > SUSTAINED_WAIT).then_some(congested_since);
        let gapped_share = self.gapped_transactions.add_amount(gapped_count as f64, now)
            / self.recovered_transactions.add_amount(transaction_count as f64, now);
        self.mean_wait_s =
            self.waited_seconds.add_amount(wait.as_secs_f64(), now) / self.finished_jobs.add_amount(1.0, now);
        if self
            .congested_since
            .is_some_and(|since| wait.min(now - since) > BURST_WAIT || gapped_share > MAX_GAPPED_SHARE)
        {
            self.extend_overload(now);
        }
    }

    /// Takes `backlog` into account, and returns whether the chain refuses transactions or has a lasting backlog.
    pub fn detect_overload(&mut self, backlog: &BacklogEstimate, now: Instant) -> bool {
        let was_overloaded = now < self.overload_end;
        if !was_overloaded {
            self.burst_end = backlog.started_at.map(|start| start + BURST_DELAY);
        }
        let is_excessive =
            backlog.is_standing && backlog.delay > self.get_tolerated_delay(backlog, now).max(MIN_OVERLOAD_DELAY);
        if is_excessive || (was_overloaded && backlog.started_at.is_some()) {
            self.extend_overload(now);
        }
        self.burst_end.is_some_and(|end| now >= end)
    }

    fn extend_overload(&mut self, now: Instant) {
        self.burst_end = Some(self.burst_end.map_or(now, |end| end.min(now)));
        self.overload_end = now + HOLD_DURATION;
    }

    fn get_tolerated_delay(&self, backlog: &BacklogEstimate, now: Instant) -> Duration {
        let delay = BURST_DELAY.saturating_sub((now - self.burst_end.unwrap_or(now)) / 2).max(SUSTAINED_DELAY);
        // The delay at `TOLERATED_CAP_SHARE`, which is undefined without a backlog.
        let cap_delay =
            Duration::try_from_secs_f64(backlog.delay.as_secs_f64() * TOLERATED_CAP_SHARE / backlog.cap_share);
        delay.min(cap_delay.unwrap_or(delay))
    }

    /// Records a request, whether or not it is then admitted.
    pub fn record_arrival(&mut self, transaction_count: usize, byte_count: usize, now: Instant) {
        self.arrived_transactions.add_amount(transaction_count as f64, now);
        self.arrived_bytes.add_amount(byte_count as f64, now);
    }

    /// Returns the share of the arriving transactions that the node can take.
    pub fn compute_admitted_share(&mut self, backlog: &BacklogEstimate, now: Instant) -> f64 {
        self.detect_overload(backlog, now);
        if now >= self.overload_end {
            return 1.0;
        }
        let backlog_factor = self.get_tolerated_delay(backlog, now).div_duration_f64(backlog.delay);
        let backlog_share = backlog_factor * backlog.bytes_per_second / self.arrived_bytes.per_second;
        // The recovery queue is short, so its wait is noisy.
        let recovery_factor = (SUSTAINED_WAIT.as_secs_f64() / self.mean_wait_s).cbrt();
        let recovery_rate = recovery_factor * self.recovered_transactions.per_second.max(MIN_ADMITTED_RATE);
        let arrival_rate = self.arrived_transactions.per_second;
        let share = backlog_share.min(recovery_rate / arrival_rate).max(MIN_ADMITTED_RATE / arrival_rate).min(1.0);
        if share < 1.0 {
            self.extend_overload(now);
        }
        share
    }
}

#[cfg(test)]
mod tests;
