//! Limits the wait for sender recovery during an overload.
//!
//! A connection runs a bounded number of calls, so a longer wait would queue further requests in the socket. There the
//! node can neither see nor refuse them, and their clients time out and send them again.

use std::time::Duration;

use interlane_runtime::Instant;

/// Recovery is overloaded once every request has waited for longer than `CONGESTED_WAIT` for `BURST_DURATION`.
const CONGESTED_WAIT: Duration = Duration::from_millis(100);
const BURST_DURATION: Duration = Duration::from_millis(1500);
/// The admitted share is 1 up to this wait, and halves with each further multiple of it.
const TOLERATED_WAIT: Duration = Duration::from_millis(40);
/// An overload ends once the wait has been tolerable for this long.
const HOLD_DURATION: Duration = Duration::from_secs(1);
/// The weight of the newest job in the moving averages.
const SMOOTHING_FACTOR: f64 = 0.05;
/// The weight of the newest transaction in the gapped share.
const GAP_SMOOTHING_FACTOR: f64 = 0.0005;
/// Keeps a node admitting the few transactions that can close its gaps.
const MAX_GAPPED_SHARE: f64 = 0.75;

#[derive(Default)]
pub(super) struct CongestionMonitor {
    /// Transactions that are queued or being recovered.
    outstanding_count: usize,
    mean_outstanding_count: f64,
    mean_wait_s: f64,
    /// The share of recent transactions that were recovered only to wait for a lower nonce.
    gapped_share: f64,
    congested_since: Option<Instant>,
    overload_end: Instant,
}

impl CongestionMonitor {
    pub fn record_request(&mut self, transaction_count: usize) {
        self.outstanding_count += transaction_count;
    }

    /// Records a finished job, whose oldest request arrived `wait` ago.
    pub fn record_job(&mut self, transaction_count: usize, wait: Duration, now: Instant) {
        self.mean_outstanding_count += SMOOTHING_FACTOR * (self.outstanding_count as f64 - self.mean_outstanding_count);
        self.mean_wait_s += SMOOTHING_FACTOR * (wait.as_secs_f64() - self.mean_wait_s);
        self.outstanding_count = self.outstanding_count.saturating_sub(transaction_count);
        self.congested_since =
            (wait > CONGESTED_WAIT && self.outstanding_count > 0).then(|| self.congested_since.unwrap_or(now));
        if self.congested_since.is_some_and(|since| now > since + BURST_DURATION) {
            self.overload_end = now + HOLD_DURATION;
        }
    }

    pub fn record_admission(&mut self, is_gapped: bool) {
        self.gapped_share += GAP_SMOOTHING_FACTOR * (f64::from(is_gapped) - self.gapped_share);
    }

    /// Returns `backlog_share`, the share that the chain's backlog allows, reduced to what recovery can take.
    pub fn limit_share(&mut self, backlog_share: f64, now: Instant) -> f64 {
        if backlog_share >= 1.0 && now >= self.overload_end {
            return 1.0;
        }
        // Little's law predicts the wait of a request that arrives now.
        let wait_s = self.mean_wait_s * self.outstanding_count as f64 / self.mean_outstanding_count.max(1.0);
        // A node that mostly receives blocked senders leaves the capacity to the others.
        let useful_share = backlog_share.powf((1.0 - self.gapped_share.min(MAX_GAPPED_SHARE)).recip());
        let share = useful_share * 0.5_f64.powf(wait_s / TOLERATED_WAIT.as_secs_f64() - 1.0).min(1.0);
        if self.mean_wait_s > TOLERATED_WAIT.as_secs_f64() {
            self.overload_end = now + HOLD_DURATION;
        }
        share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a job every 10 ms, each after `wait_ms`, and returns the share after the last.
    fn run_jobs(monitor: &mut CongestionMonitor, times_ms: std::ops::Range<u64>, wait_ms: u64) -> f64 {
        times_ms.step_by(10).fold(1.0, |_, time_ms| {
            let now = Instant::default() + Duration::from_millis(time_ms);
            monitor.record_job(100, Duration::from_millis(wait_ms), now);
            monitor.record_request(100);
            monitor.limit_share(1.0, now)
        })
    }

    #[test]
    fn node_with_gapped_transactions_admits_less_of_an_overload() {
        let mut monitor = CongestionMonitor::default();
        (0..20_000).for_each(|index| monitor.record_admission(index % 2 == 0));
        assert_eq!(monitor.limit_share(1.0, Instant::default()), 1.0);
        assert!((monitor.limit_share(0.5, Instant::default()) - 0.25).abs() < 0.01);
    }

    #[test]
    fn f27_only_a_standing_queue_causes_refusals() {
        let mut monitor = CongestionMonitor::default();
        monitor.record_request(1200);
        assert_eq!(run_jobs(&mut monitor, 0..1400, 120), 1.0);
        assert!((run_jobs(&mut monitor, 1400..3000, 120) - 0.25).abs() < 0.01);
        assert!((run_jobs(&mut monitor, 3000..6000, 80) - 0.5).abs() < 0.01);
        assert_eq!(run_jobs(&mut monitor, 6000..8000, 5), 1.0);
        assert_eq!(run_jobs(&mut monitor, 8000..9000, 120), 1.0);
    }
}
