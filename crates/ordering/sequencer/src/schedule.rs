//! When batches are cut. Nothing here performs I/O.
//!
//! The leader signs a slot whenever a base block arrives. Cuts are timed so that their certificates are ready just
//! before that, which gives a busy rollup one block for each base block. See `journal/decisions/batch-schedule.md`.

use std::time::Duration;

use interlane_runtime::Instant;

/// A late base block moves the expected arrival by one part in this many of its delay.
const ARRIVAL_SMOOTHING_DIVISOR: u32 = 32;
/// Each certificate has one part in this many of the mean.
const CERTIFICATE_SMOOTHING_DIVISOR: u32 = 16;

pub(crate) struct CutSchedule {
    block_time_ms: u64,
    /// It divides the block time.
    interval: Duration,
    /// The head's timestamp in block times.
    head_interval_number: u64,
    /// When the head would have arrived without an unusual delay.
    head_expected_at: Instant,
    mean_certificate_duration: Duration,
}

impl CutSchedule {
    pub fn new(block_time_ms: u64, batch_interval_ms: u64) -> Self {
        let cuts_per_block = block_time_ms.div_ceil(batch_interval_ms.max(1));
        Self {
            block_time_ms,
            interval: Duration::from_millis(block_time_ms).div_f64(cuts_per_block as f64),
            head_interval_number: 0,
            head_expected_at: Instant::default(),
            mean_certificate_duration: Duration::ZERO,
        }
    }

    /// Records that the base block with `timestamp_ms` arrived at `now`.
    pub fn record_block(&mut self, timestamp_ms: u64, now: Instant) {
        let previous_number = std::mem::replace(&mut self.head_interval_number, timestamp_ms / self.block_time_ms);
        let elapsed_ms = self.head_interval_number.saturating_sub(previous_number) * self.block_time_ms;
        let expected_at = now.min(self.head_expected_at + Duration::from_millis(elapsed_ms));
        self.head_expected_at = expected_at + (now - expected_at) / ARRIVAL_SMOOTHING_DIVISOR;
    }

    /// Records the time from a cut to its certificate.
    pub fn record_certificate(&mut self, duration: Duration) {
        let sum = self.mean_certificate_duration * (CERTIFICATE_SMOOTHING_DIVISOR - 1) + duration.min(self.interval);
        self.mean_certificate_duration = sum / CERTIFICATE_SMOOTHING_DIVISOR;
    }

    /// Returns the earliest time of the cut that follows one at `now`.
    pub fn get_next_cut(&self, now: Instant, has_backlog: bool) -> Instant {
        let earliest = now + self.interval / 4;
        if has_backlog {
            return earliest;
        }
        let lead = self.mean_certificate_duration * 3 / 2;
        let phase_ns = (earliest + lead - self.head_expected_at).as_nanos() % self.interval.as_nanos();
        earliest + (self.interval - Duration::from_nanos_u128(phase_ns))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_instant(time_ms: u64) -> Instant {
        Instant::default() + Duration::from_millis(time_ms)
    }

    /// Blocks arrive at 1,007 ms, 1,057 ms and so on, and certificates take 4 ms.
    fn create_schedule(batch_interval_ms: u64) -> CutSchedule {
        let mut schedule = CutSchedule::new(50, batch_interval_ms);
        schedule.record_block(1_800_000_000_001, create_instant(1_007));
        (0..500).for_each(|_| schedule.record_certificate(Duration::from_millis(4)));
        schedule
    }

    fn get_next_cut_ms(schedule: &CutSchedule, now_ms: u64, has_backlog: bool) -> u128 {
        (schedule.get_next_cut(create_instant(now_ms), has_backlog) - Instant::default()).as_millis()
    }

    #[test]
    fn cuts_precede_base_blocks_by_more_than_a_certificate_takes() {
        let schedule = create_schedule(50);
        assert_eq!([1_010, 1_050, 1_052].map(|now| get_next_cut_ms(&schedule, now, false)), [1_051, 1_101, 1_101]);
        assert_eq!(get_next_cut_ms(&schedule, 1_052, true), 1_064);
        assert_eq!(get_next_cut_ms(&create_schedule(30), 1_052, false), 1_076);
    }

    #[test]
    fn cuts_follow_a_lasting_delay_but_not_one_late_block() {
        let mut schedule = create_schedule(50);
        schedule.record_block(1_800_000_000_050, create_instant(1_077));
        assert_eq!(get_next_cut_ms(&schedule, 1_080, false), 1_101);
        for index in 2..=200 {
            schedule.record_block(1_800_000_000_000 + 50 * index, create_instant(1_027 + 50 * index));
        }
        assert_eq!(get_next_cut_ms(&schedule, 11_030, false), 11_070);
    }
}
