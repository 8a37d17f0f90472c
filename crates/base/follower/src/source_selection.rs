//! Which validators a feed subscribes to.
//!
//! One of f+1 sources is correct, but each sends every block. A current feed therefore keeps only the two that deliver
//! first, and tries a further validator beside them, a different one every second. So it also finds those of its own
//! region. See `journal/decisions/validator-traffic.md`.

use std::time::Duration;

use interlane_runtime::Instant;

/// The sources that a feed keeps from one trial to the next.
pub(crate) const RETAINED_SOURCE_COUNT: usize = 2;
/// The duration of each half of a trial. The first lets the new source connect and catch up.
const PHASE_DURATION: Duration = Duration::from_millis(500);
/// Smaller differences in the lag of a block do not count, or all feeds would choose the same validators.
const LAG_RESOLUTION: Duration = Duration::from_millis(10);

/// For how long a source has lacked the feed's head during the measured half of a trial.
#[derive(Default)]
pub(crate) struct SourceLag {
    /// Absent if the source has subscribed since that half began.
    total: Option<Duration>,
    behind_since: Option<Instant>,
    pub is_retained: bool,
}

impl SourceLag {
    /// Records that the feed has a new head.
    pub fn record_head(&mut self, now: Instant) {
        self.behind_since.get_or_insert(now);
    }

    /// Records that the source has sent the feed's head.
    pub fn record_delivery(&mut self, now: Instant) {
        self.total = self.compute_total(now);
        self.behind_since = None;
    }

    fn compute_total(&self, now: Instant) -> Option<Duration> {
        Some(self.total? + self.behind_since.map_or(Duration::ZERO, |since| now - since))
    }

    pub fn start_measurement(&mut self, now: Instant) {
        (self.total, self.behind_since) = (Some(Duration::ZERO), self.behind_since.map(|_| now));
    }

    /// Returns the mean lag of `block_count` blocks, in units of [`LAG_RESOLUTION`].
    pub fn compute_rank(&self, block_count: u32, now: Instant) -> u128 {
        self.compute_total(now)
            .map_or(u128::MAX, |total| total.as_micros() / (LAG_RESOLUTION * block_count).as_micros())
    }
}

/// What a block changes in a [`Trial`].
pub(crate) enum TrialStep {
    StartMeasurement,
    SelectSources { block_count: u32 },
}

/// It advances only with blocks, so each half has at least one.
pub(crate) struct Trial {
    phase_started_at: Instant,
    /// The blocks of the measured half, once that has begun.
    block_count: Option<u32>,
}

impl Trial {
    pub fn new(now: Instant) -> Self {
        Self { phase_started_at: now, block_count: None }
    }

    /// `round_trip` lengthens the trial for a connection's handshake.
    pub fn record_block(&mut self, round_trip: Duration, now: Instant) -> Option<TrialStep> {
        self.block_count = self.block_count.map(|count| count + 1);
        if now - self.phase_started_at < PHASE_DURATION.max(4 * round_trip) {
            return None;
        }
        let block_count = self.block_count;
        *self = Self { phase_started_at: now, block_count: block_count.xor(Some(0)) };
        Some(block_count.map_or(TrialStep::StartMeasurement, |block_count| TrialStep::SelectSources { block_count }))
    }
}
