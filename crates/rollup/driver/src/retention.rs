//! Decides which timestamps have outlived the retention period.

use std::collections::VecDeque;
use std::time::Duration;

use interlane_runtime::Instant;

/// Measures age on the monotonic clock too, so that a forward step of the block timestamps prunes nothing early.
pub(crate) struct RetentionClock {
    retention: Duration,
    /// Finalized timestamps with their time of observation. All but the first are younger than `retention`.
    samples: VecDeque<(Instant, u64)>,
}

impl RetentionClock {
    pub fn new(retention: Duration) -> Self {
        Self { retention, samples: VecDeque::new() }
    }

    /// Records the finalized `timestamp_ms`, and returns the timestamp before which blocks may be pruned.
    pub fn update_cutoff_ms(&mut self, timestamp_ms: u64, now: Instant) -> u64 {
        self.samples.push_back((now, timestamp_ms));
        while self.samples.get(1).is_some_and(|&(time, _)| now - time >= self.retention) {
            self.samples.pop_front();
        }
        let (oldest_time, oldest_ms) = self.samples[0];
        let extrapolated_ms = oldest_ms.saturating_add((now - oldest_time).as_millis() as u64);
        timestamp_ms.min(extrapolated_ms).saturating_sub(self.retention.as_millis() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forward_step_prunes_no_block_before_its_retention_has_passed() {
        let mut clock = RetentionClock::new(Duration::from_secs(10));
        let get_timestamp_ms = |second: u64| 1_000 * (100 + second + if second >= 20 { 3_600 } else { 0 });
        for second in 0..50 {
            let now = Instant::default() + Duration::from_secs(second);
            let expected = second.checked_sub(10).map_or(1_000 * (90 + second), get_timestamp_ms);
            assert_eq!(clock.update_cutoff_ms(get_timestamp_ms(second), now), expected, "second {second}");
        }
    }
}
