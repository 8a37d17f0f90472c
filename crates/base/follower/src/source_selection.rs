//! Which validators a feed subscribes to.
//!
//! One of f+1 sources is correct, but each sends every block. A current feed therefore keeps only the two that deliver
//! first, and regularly tries a different third one beside them. So it also finds those of its own region.
//! See `journal/decisions/validator-traffic.md`.

use std::time::Duration;

use interlane_runtime::Instant;

/// The sources that a feed keeps from one trial to the next.
pub(crate) const RETAINED_SOURCE_COUNT: usize = 2;
/// The duration of each half of a trial. The first lets the new source connect and catch up.
const PHASE_DURATION: Duration = Duration::from_millis(500);
/// The pause after a trial that has found no better source.
const IDLE_DURATION: Duration = Duration::from_secs(3);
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

/// What a block changes in the [`Trials`].
pub(crate) enum TrialStep {
    AddSource,
    StartMeasurement,
    SelectSources { block_count: u32 },
}

#[derive(Clone, Copy)]
enum Phase {
    Idle,
    Connection,
    Measurement { block_count: u32 },
}

/// They advance only with blocks, so each phase has at least one.
pub(crate) struct Trials {
    phase: Phase,
    phase_started_at: Instant,
}

impl Trials {
    /// Starts a trial of the sources that the feed has.
    pub fn start(now: Instant) -> Self {
        Self { phase: Phase::Connection, phase_started_at: now }
    }

    /// `round_trip` lengthens the phases for a connection's handshake.
    pub fn record_block(&mut self, round_trip: Duration, now: Instant) -> Option<TrialStep> {
        if let Phase::Measurement { block_count } = &mut self.phase {
            *block_count += 1;
        }
        let (duration, next_phase, step) = match self.phase {
            Phase::Idle => (IDLE_DURATION, Phase::Connection, TrialStep::AddSource),
            Phase::Connection => (PHASE_DURATION, Phase::Measurement { block_count: 0 }, TrialStep::StartMeasurement),
            Phase::Measurement { block_count } => {
                (PHASE_DURATION, Phase::Idle, TrialStep::SelectSources { block_count })
            }
        };
        (now - self.phase_started_at >= duration.max(4 * round_trip)).then(|| {
            *self = Self { phase: next_phase, phase_started_at: now };
            step
        })
    }
}

/// When the feed's head would have arrived, had it been as timely as the earliest block since the last reset.
///
/// Sources that delay each block a little more than the last never cause a long pause, but fall behind this time.
#[derive(Default)]
pub(crate) struct ExpectedArrival(Option<(u64, Instant)>);

impl ExpectedArrival {
    /// Records that the block with `timestamp_ms` has arrived at `now`, and returns its expected time.
    pub fn record_block(&mut self, timestamp_ms: u64, now: Instant) -> Instant {
        let extrapolate = |(previous_ms, previous_at): (u64, Instant)| {
            previous_at + Duration::from_millis(timestamp_ms.saturating_sub(previous_ms)).min(now - previous_at)
        };
        self.0.insert((timestamp_ms, self.0.map_or(now, extrapolate))).1
    }
}
