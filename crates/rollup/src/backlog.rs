//! Estimates how long a chain's backlog delays a new transaction.
//!
//! The delay is the backlog's size over the recent throughput. The age of the oldest input would show the same delay
//! only once it has passed, which makes admission oscillate (`journal/admission-and-overload.md`). Every node of a
//! chain sees the same inputs and commitments, so they reach the same result without talking to each other.

use std::collections::VecDeque;
use std::time::Duration;

use interlane_runtime::Instant;

/// The time constant of the delay's moving average. Commitments come in bursts.
const SMOOTHING_WINDOW: Duration = Duration::from_millis(150);
/// A chain that keeps up returns below this delay.
const SHORT_DELAY: Duration = Duration::from_millis(100);
/// After an input has been pending for `RETRY_AGE`, clients' retries are expected for `RETRY_DURATION`.
const RETRY_AGE: Duration = Duration::from_secs(1);
const RETRY_DURATION: Duration = Duration::from_secs(120);
/// Shortest time over which throughput is measured.
const MIN_WINDOW: Duration = Duration::from_millis(500);
/// Throughput is estimated from the samples of this many windows.
const RETAINED_WINDOW_COUNT: u32 = 6;
/// Right after the load has risen, the measured throughput is far below the capacity.
const MAX_DELAY_PER_AGE: u32 = 4;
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
    /// The uncommitted input, as a share of the base layer's cap on it.
    pub cap_share: f64,
}

#[derive(Clone, Copy)]
pub(crate) struct BacklogEstimate {
    /// Beyond the wait for a commitment on an idle chain.
    pub delay: Duration,
    /// The part of [`Backlog::cap_share`] that `delay` accounts for.
    pub cap_share: f64,
    pub bytes_per_second: f64,
    /// Whether the backlog has lasted for so long that `bytes_per_second` is the chain's capacity.
    pub is_standing: bool,
    /// Since when `delay` has been above `SHORT_DELAY`.
    pub started_at: Option<Instant>,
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
    pub estimate: BacklogEstimate,
    /// When the delay was last zero.
    drained_at: Instant,
    retries_end: Instant,
}

impl BacklogMonitor {
    pub fn new(block_time: Duration) -> Self {
        Self {
            commit_wait: 2 * block_time,
            samples: VecDeque::new(),
            estimate: BacklogEstimate {
                delay: Duration::ZERO,
                cap_share: 0.0,
                bytes_per_second: MIN_BYTES_PER_SECOND,
                is_standing: false,
                started_at: None,
            },
            drained_at: Instant::default(),
            retries_end: Instant::default(),
        }
    }

    /// Returns whether the chain has recently been slow enough for clients to repeat admitted transactions.
    pub fn was_recently_slow(&self, now: Instant) -> bool {
        now < self.retries_end
    }

    /// Records the backlog after a base block.
    pub fn record_backlog(&mut self, backlog: Backlog, now: Instant) {
        let elapsed = self.samples.back().map_or(Duration::MAX, |sample| now - sample.time);
        let window = MIN_WINDOW.max(self.commit_wait);
        let bytes_per_second = self.update_throughput(backlog.completed_bytes, window, now);
        if backlog.age > RETRY_AGE + self.commit_wait {
            self.retries_end = now + RETRY_DURATION;
        }
        let delay = Duration::from_secs_f64(backlog.pending_bytes as f64 / bytes_per_second);
        let delay = delay.min(MAX_DELAY_PER_AGE * backlog.age).saturating_sub(self.commit_wait);
        if delay.is_zero() {
            self.drained_at = now;
        }
        let weight = (-elapsed.div_duration_f64(SMOOTHING_WINDOW)).exp();
        // Whole milliseconds, so that the delay returns to zero.
        let delay = Duration::from_millis(
            (self.estimate.delay.mul_f64(weight) + delay.mul_f64(1.0 - weight)).as_millis() as u64,
        );
        self.estimate = BacklogEstimate {
            delay,
            cap_share: backlog.cap_share * delay.div_duration_f64(delay + self.commit_wait),
            bytes_per_second,
            is_standing: backlog.age > window + self.commit_wait,
            started_at: (delay > SHORT_DELAY).then(|| self.estimate.started_at.unwrap_or(now)),
        };
    }

    /// Returns the mean throughput if the chain had a backlog throughout. Otherwise the mean is below the capacity, so
    /// it returns that of the best window.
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
        MIN_BYTES_PER_SECOND.max(if now - self.drained_at > RETAINED_WINDOW_COUNT * window { mean } else { best })
    }
}
