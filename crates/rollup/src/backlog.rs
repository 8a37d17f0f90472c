//! Estimates how long a chain's backlog delays a new transaction, and how much of the offered load it can take.
//!
//! The delay is the backlog's size over the recent throughput. The age of the oldest input would show the same delay
//! only once it has passed, which makes admission oscillate (`journal/admission-and-overload.md`). Every node of a
//! chain sees the same inputs and commitments, so they reach the same result without talking to each other.

use std::collections::VecDeque;
use std::time::Duration;

use interlane_runtime::Instant;

/// Refusals begin at this delay. A shorter one costs a client less than a retry.
const BURST_DELAY: Duration = Duration::from_millis(1800);
/// While an overload lasts, the tolerated delay falls to this, so that clients do not repeat what was admitted. It
/// falls by half of the elapsed time, so the chain keeps admitting half of its capacity meanwhile.
const SUSTAINED_DELAY: Duration = Duration::from_millis(100);
/// The admitted share halves with each such delay above the tolerated one. Under a linear law, the gain of the control
/// loop would grow with the offered load.
const HALVING_DELAY: Duration = Duration::from_millis(200);
/// An overload ends once nothing had to be refused for this long.
const OVERLOAD_HOLD_DURATION: Duration = Duration::from_secs(2);
/// After an input has been pending for `RETRY_AGE`, clients' retries are expected for `RETRY_DURATION`.
const RETRY_AGE: Duration = Duration::from_secs(1);
const RETRY_DURATION: Duration = Duration::from_secs(120);
/// Shortest time over which throughput is measured.
const MIN_WINDOW: Duration = Duration::from_millis(500);
/// Throughput is estimated from the samples of this many windows.
const RETAINED_WINDOW_COUNT: u32 = 6;
/// The throughput that every chain is assumed to reach.
const MIN_BYTES_PER_SECOND: f64 = 100_000.0;

/// A chain's inputs, of which those that are both executed and committed are completed.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    /// The size of all completed inputs, from any fixed starting point.
    pub completed_bytes: u64,
    pub pending_bytes: u64,
    /// How long the oldest pending input has been on the base layer.
    pub age: Duration,
}

struct Sample {
    time: Instant,
    completed_bytes: u64,
    /// Over the window that ends at `time`.
    bytes_per_second: f64,
}

pub(crate) struct BacklogMonitor {
    /// How long an input can wait for its commitment on an idle chain.
    commit_wait: Duration,
    samples: VecDeque<Sample>,
    tolerated_delay: Duration,
    overload_end: Instant,
    admitted_share: f64,
    retries_end: Instant,
}

impl BacklogMonitor {
    pub fn new(block_time: Duration) -> Self {
        Self {
            commit_wait: 2 * block_time,
            samples: VecDeque::new(),
            tolerated_delay: BURST_DELAY,
            overload_end: Instant::default(),
            admitted_share: 1.0,
            retries_end: Instant::default(),
        }
    }

    /// Returns the share of new transactions that the chain can take, or `None` if it can take all.
    pub fn get_admitted_share(&self, now: Instant) -> Option<f64> {
        (self.admitted_share < 1.0 && now < self.overload_end).then_some(self.admitted_share)
    }

    /// Returns whether the chain has recently been slow enough for clients to repeat admitted transactions.
    pub fn expects_retries(&self, now: Instant) -> bool {
        now < self.retries_end
    }

    /// Records the backlog after a base block.
    pub fn record_backlog(&mut self, backlog: Backlog, now: Instant) {
        let elapsed = self.samples.back().map_or(Duration::ZERO, |sample| now - sample.time);
        let window = MIN_WINDOW.max(self.commit_wait);
        let bytes_per_second = self.update_throughput(backlog.completed_bytes, window, now);
        let delay =
            Duration::from_secs_f64(backlog.pending_bytes as f64 / bytes_per_second).saturating_sub(self.commit_wait);
        if backlog.age > RETRY_AGE + self.commit_wait {
            self.retries_end = now + RETRY_DURATION;
        }
        if now >= self.overload_end {
            self.tolerated_delay = BURST_DELAY;
            // The throughput is the chain's capacity only once the chain has had a backlog for a whole window.
            if backlog.age <= window + self.commit_wait {
                return;
            }
        }
        let excess = delay.saturating_sub(self.tolerated_delay);
        self.admitted_share = 0.5_f64.powf(excess.div_duration_f64(HALVING_DELAY));
        if !excess.is_zero() {
            self.overload_end = now + OVERLOAD_HOLD_DURATION + self.commit_wait;
            self.tolerated_delay = self.tolerated_delay.saturating_sub(elapsed / 2).max(SUSTAINED_DELAY);
        }
    }

    /// Returns the mean throughput during an overload. Before one, the mean is below the capacity, so it returns that
    /// of the best window.
    fn update_throughput(&mut self, completed_bytes: u64, window: Duration, now: Instant) -> f64 {
        while self.samples.pop_front_if(|sample| now - sample.time > RETAINED_WINDOW_COUNT * window).is_some() {}
        let starts = self.samples.iter().filter(|sample| now - sample.time >= window);
        let mut rates = starts.map(|start| {
            completed_bytes.saturating_sub(start.completed_bytes) as f64 / (now - start.time).as_secs_f64()
        });
        let mean = rates.next().unwrap_or(0.0);
        let bytes_per_second = rates.next_back().unwrap_or(mean);
        self.samples.push_back(Sample { time: now, completed_bytes, bytes_per_second });
        let best = self.samples.iter().map(|sample| sample.bytes_per_second).fold(0.0, f64::max);
        MIN_BYTES_PER_SECOND.max(if now < self.overload_end { mean } else { best })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_TIME: Duration = Duration::from_millis(50);
    /// Bytes in one block time.
    const CAPACITY: u64 = 250_000;

    /// Simulates a queue for 30 s, and returns the admitted share and the completed bytes of each block.
    fn simulate_queue(get_offered: impl Fn(u32) -> u64, get_capacity: impl Fn(u32) -> u64) -> Vec<(f64, u64)> {
        let (mut monitor, mut totals, mut completed_bytes) = (BacklogMonitor::new(BLOCK_TIME), vec![0], 0);
        // Admitted transactions take three blocks to become inputs.
        let mut in_transit = VecDeque::from([0; 3]);
        let run_block = |height| {
            let now = Instant::default() + height * BLOCK_TIME;
            let share = monitor.get_admitted_share(now).unwrap_or(1.0);
            in_transit.push_back((share * get_offered(height) as f64) as u64);
            let total = totals.last().unwrap() + in_transit.pop_front().unwrap();
            totals.push(total);
            let step_bytes = get_capacity(height).min(total - completed_bytes);
            completed_bytes += step_bytes;
            let age = totals.iter().filter(|&&total| total > completed_bytes).count() as u32 * BLOCK_TIME;
            monitor.record_backlog(Backlog { completed_bytes, pending_bytes: total - completed_bytes, age }, now);
            (share, step_bytes)
        };
        (0..600).map(run_block).collect()
    }

    #[test]
    fn f27_overloaded_chain_stays_at_its_capacity() {
        for factor in [1.2, 2.0, 5.0] {
            let blocks = simulate_queue(|_| (factor * CAPACITY as f64) as u64, |_| CAPACITY);
            assert!(blocks[3..].iter().all(|&(_, completed)| completed == CAPACITY), "factor {factor}");
            assert!(blocks[500..].iter().all(|&(share, _)| (share * factor - 1.0).abs() < 0.02), "factor {factor}");
        }
    }

    #[test]
    fn short_stall_and_short_burst_refuse_nothing() {
        let stall = simulate_queue(|_| CAPACITY / 2, |height| if (100..136).contains(&height) { 0 } else { CAPACITY });
        let burst = simulate_queue(|height| if (100..110).contains(&height) { 4 * CAPACITY } else { 0 }, |_| CAPACITY);
        assert!(stall.iter().chain(&burst).all(|&(share, _)| share == 1.0));
    }

    #[test]
    fn refusals_end_with_the_overload() {
        let blocks = simulate_queue(|height| if height < 200 { 2 * CAPACITY } else { CAPACITY / 2 }, |_| CAPACITY);
        assert!(blocks[199].0 < 0.6);
        assert!(blocks[230..].iter().all(|&(share, _)| share == 1.0));
    }
}
