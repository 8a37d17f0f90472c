//! The run's time axis, whose origin is the end of the warm-up.

use std::time::{Duration, Instant, SystemTime};

/// Converts seconds to whole microseconds, rounding down.
pub fn to_microseconds(time_s: f64) -> i64 {
    (time_s * 1e6).floor() as i64
}

/// Returns the wall clock in Unix milliseconds.
pub fn read_unix_time_ms() -> u64 {
    read_unix_time().as_millis() as u64
}

fn read_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// A monotonic clock that reads 0 at a given Unix time.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    pub origin_unix_ms: u64,
    creation_instant: Instant,
    creation_time_us: i64,
}

impl RunClock {
    /// Returns the clock that reads 0 at `origin_unix_ms`.
    pub fn new(origin_unix_ms: u64) -> Self {
        let creation_time_us = read_unix_time().as_micros() as i64 - origin_unix_ms as i64 * 1000;
        Self { origin_unix_ms, creation_instant: Instant::now(), creation_time_us }
    }

    /// Returns the time, which is negative until the warm-up ends.
    pub fn read_time_us(&self) -> i64 {
        self.creation_time_us + self.creation_instant.elapsed().as_micros() as i64
    }

    /// Returns the time in seconds.
    pub fn read_time_s(&self) -> f64 {
        self.read_time_us() as f64 / 1e6
    }

    /// Waits until the clock reads `time_s`.
    pub async fn sleep_until(&self, time_s: f64) {
        if let Ok(duration) = Duration::try_from_secs_f64(time_s - self.read_time_s()) {
            tokio::time::sleep(duration).await;
        }
    }
}
