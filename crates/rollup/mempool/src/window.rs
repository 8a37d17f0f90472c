//! Limits what a node sends to a chain's batcher to what the chain can execute soon.
//!
//! Ordered work can be neither reordered nor refused, and delays every later transaction and delivery. So a backlog
//! waits in the pools instead. Work is weighed by the time that this node has recently needed for it.
//! See `journal/decisions/admission-by-queueing.md`.

use std::collections::VecDeque;
use std::time::Duration;

use interlane_primitives::Usage;
use interlane_runtime::Instant;

/// Decoding, checking and storing a byte takes about as long as executing this much declared gas.
const GAS_PER_BYTE: u64 = 200;
/// The time constant with which measurements are forgotten.
const MEASUREMENT_LIFETIME: Duration = Duration::from_millis(750);
/// Added to the measurements, so that an idle chain, whose blocks are all overhead, takes a burst at once.
const PRIOR_WORK: f64 = 100e6;
const PRIOR_DURATION: Duration = Duration::from_millis(10);
/// Sent and uncommitted work may take this long, plus four block times, to execute.
const WINDOW_DURATION: Duration = Duration::from_millis(100);
/// A sent transaction is assumed to be on the base layer after this time plus one block time.
const ORDERING_DELAY: Duration = Duration::from_millis(50);
/// A node sends at most this multiple of the capacity. Larger blocks would leave execution idle between them.
const MAX_RATE_FACTOR: f64 = 2.0;
/// A node may always use the capacity divided by this for new transactions, even if deliveries or other nodes fill the
/// window. A chain has fewer nodes than this.
const RESERVED_DIVISOR: f64 = 8.0;
/// That ends once the pending work exceeds both this many windows and [`MIN_PENDING_LIMIT`], about 90,000 transfers.
/// Every node keeps the unfinalized blocks in memory, so a stall of commitments would otherwise fill it.
const MAX_PENDING_WINDOWS: u64 = 4;
const MIN_PENDING_LIMIT: u64 = 4_000_000_000;

/// Returns the size of `usage` in the unit of this module.
pub fn compute_work(usage: Usage) -> u64 {
    usage.gas.saturating_add(usage.bytes.saturating_mul(GAS_PER_BYTE))
}

/// Measures how much work a chain executes per second while it has any.
#[derive(Default)]
pub struct CapacityEstimator {
    work: f64,
    seconds: f64,
    updated_at: Instant,
}

impl CapacityEstimator {
    /// Records that executing `work` took `duration`, including the waits for signatures and for a thread.
    pub fn record_execution(&mut self, work: u64, duration: Duration, now: Instant) {
        let weight = self.compute_weight(now);
        (self.work, self.seconds) = (self.work * weight + work as f64, self.seconds * weight + duration.as_secs_f64());
        self.updated_at = now;
    }

    pub fn get_work_per_second(&self, now: Instant) -> f64 {
        let weight = self.compute_weight(now);
        (self.work * weight + PRIOR_WORK) / (self.seconds * weight + PRIOR_DURATION.as_secs_f64())
    }

    fn compute_weight(&self, now: Instant) -> f64 {
        (-(now - self.updated_at).div_duration_f64(MEASUREMENT_LIFETIME)).exp()
    }
}

/// What one node knows of a chain's load.
#[derive(Clone, Copy, Default)]
pub struct ChainLoad {
    pub work_per_second: f64,
    /// On the base layer, and not both executed and committed.
    pub pending_work: u64,
    /// The number of the newest block that is both executed and committed.
    pub completed_number: u64,
    /// How long the input after that block has been on the base layer.
    pub commit_lag: Duration,
}

/// How much a node may send now. The last transaction may exceed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Allowance {
    pub work: u64,
    /// Whether it is the node's reserved share, which deferred transactions may not use.
    pub is_reserved: bool,
}

#[derive(Default)]
pub(crate) struct SendWindow {
    /// The time and work of the sends that cannot be on the base layer yet.
    recent: VecDeque<(Instant, u64)>,
    /// The reserved share is used up until this time.
    reserved_until: Instant,
}

impl SendWindow {
    pub fn compute_allowance(&mut self, load: ChainLoad, block_time: Duration, now: Instant) -> Allowance {
        let ordering_delay = ORDERING_DELAY + block_time;
        while self.recent.pop_front_if(|(sent_at, _)| now - *sent_at >= ordering_delay).is_some() {}
        let convert_duration = |duration: Duration| (load.work_per_second * duration.as_secs_f64()) as u64;
        let window_work = convert_duration(WINDOW_DURATION + 4 * block_time);
        if load.pending_work > MIN_PENDING_LIMIT.max(MAX_PENDING_WINDOWS * window_work) {
            return Allowance { work: 0, is_reserved: true };
        }
        let free_work = window_work.saturating_sub(load.pending_work);
        let recent_work = self.recent.iter().map(|(_, work)| work).sum();
        match free_work.min(convert_duration(ordering_delay.mul_f64(MAX_RATE_FACTOR))).saturating_sub(recent_work) {
            0 => {
                let unused = ordering_delay.min(now - self.reserved_until);
                Allowance { work: convert_duration(unused.div_f64(RESERVED_DIVISOR)), is_reserved: true }
            }
            work => Allowance { work, is_reserved: false },
        }
    }

    /// Records that `work` was sent under `allowance`.
    pub fn record_send(&mut self, work: u64, allowance: Allowance, load: ChainLoad, now: Instant) {
        self.recent.push_back((now, work));
        if allowance.is_reserved {
            let convert_work =
                |work: u64| Duration::from_secs_f64(RESERVED_DIVISOR * work as f64 / load.work_per_second);
            let unused = convert_work(allowance.work).min(now - self.reserved_until);
            self.reserved_until =
                Instant::default() + ((now + convert_work(work)) - Instant::default()).saturating_sub(unused);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_TIME: Duration = Duration::from_millis(50);

    fn create_instant(milliseconds: u64) -> Instant {
        Instant::default() + Duration::from_millis(milliseconds)
    }

    /// Returns the work that a node with an endless backlog of `transaction_work` each sends in 10 s.
    fn send_backlog(pending_work: u64, transaction_work: u64) -> u64 {
        let (mut window, load) =
            (SendWindow::default(), ChainLoad { work_per_second: 1e9, pending_work, ..Default::default() });
        let send_allowance = |now| {
            let allowance = window.compute_allowance(load, BLOCK_TIME, now);
            let work = allowance.work.next_multiple_of(transaction_work);
            if work > 0 {
                window.record_send(work, allowance, load, now);
            }
            work
        };
        (1_000..11_000).step_by(4).map(create_instant).map(send_allowance).sum()
    }

    #[test]
    fn full_window_leaves_the_reserved_share_whatever_the_size_of_transactions() {
        for transaction_work in [50_000, 100_000_000] {
            let actual = send_backlog(MIN_PENDING_LIMIT, transaction_work);
            assert!((1_200_000_000..=1_400_000_000).contains(&actual), "{actual} with {transaction_work} each");
        }
    }

    #[test]
    fn a_stall_of_commitments_ends_the_reserved_share() {
        assert_eq!([MIN_PENDING_LIMIT + 1, u64::MAX].map(|pending_work| send_backlog(pending_work, 50_000)), [0; 2]);
    }

    #[test]
    fn empty_window_is_filled_faster_than_the_chain_executes() {
        let actual = send_backlog(0, 50_000);
        assert!((15_000_000_000..=22_000_000_000).contains(&actual), "{actual}");
    }

    #[test]
    fn f27_overloaded_chain_stays_at_its_capacity_with_a_bounded_backlog() {
        const STEP_MS: u64 = 4;
        for work_per_ms in [200_000, 1_000_000, 20_000_000] {
            let (mut window, mut estimator) = (SendWindow::default(), CapacityEstimator::default());
            // One item for each step of the ordering delay.
            let mut unordered_work = VecDeque::from([0; 25]);
            let (mut pending_work, mut executed_work) = (0, [0; 5]);
            for time_ms in (0..50_000).step_by(STEP_MS as usize) {
                let now = create_instant(time_ms);
                let load = ChainLoad {
                    work_per_second: estimator.get_work_per_second(now),
                    pending_work,
                    ..Default::default()
                };
                let allowance = window.compute_allowance(load, BLOCK_TIME, now);
                window.record_send(allowance.work, allowance, load, now);
                unordered_work.push_back(allowance.work);
                pending_work += unordered_work.pop_front().unwrap();
                let work = pending_work.min(work_per_ms * STEP_MS);
                estimator.record_execution(work, Duration::from_micros(1_000 * work / work_per_ms), now);
                pending_work -= work;
                // The prior sizes the first window. From the second second on, that excess falls at 3/4 of the capacity.
                let excess = 4_100_000_000_u64.saturating_sub(time_ms.saturating_sub(1_000) * work_per_ms * 3 / 4);
                let backlog_ms = pending_work / work_per_ms;
                assert!(
                    pending_work <= excess.max(600 * work_per_ms),
                    "the backlog is {backlog_ms} ms at {time_ms} ms"
                );
                executed_work[(time_ms / 10_000) as usize] += work;
            }
            let busy_ms = executed_work.map(|work| work / work_per_ms);
            assert!(
                busy_ms.iter().all(|&busy_ms| busy_ms >= 9_500),
                "the chain was busy for {busy_ms:?} ms of each 10 s"
            );
        }
    }

    #[test]
    fn capacity_follows_the_measured_time_and_recovers_when_idle() {
        let mut estimator = CapacityEstimator::default();
        let idle = estimator.get_work_per_second(create_instant(0));
        estimator.record_execution(200_000_000, Duration::from_secs(5), create_instant(5_000));
        assert!(estimator.get_work_per_second(create_instant(5_000)) < idle / 100.0);
        assert!(estimator.get_work_per_second(create_instant(15_000)) > idle * 0.99);
    }
}
