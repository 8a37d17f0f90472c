//! Rereads a segment log in the background, so that corruption is found while other nodes still have a copy.

use std::{io, time::Duration};

use rand::seq::SliceRandom;

use crate::{Runtime, SegmentLog};

/// The default pause before each pass of a [`SegmentScan`].
pub const SCAN_INTERVAL: Duration = Duration::from_secs(3600);
/// With segments of 32 MiB, a scan reads 16 MiB per second.
const PAUSE_PER_SEGMENT: Duration = Duration::from_secs(2);

/// An endless check of every checksum in one log.
pub struct SegmentScan {
    runtime: Runtime,
    log: SegmentLog,
    name: &'static str,
    interval: Duration,
    remaining_segments: Vec<u32>,
}

impl SegmentScan {
    /// Creates a scan that waits `interval` before each pass. `name` identifies `log` in metrics.
    pub fn new(runtime: &Runtime, log: &SegmentLog, name: &'static str, interval: Duration) -> Self {
        Self { runtime: runtime.clone(), log: log.clone(), name, interval, remaining_segments: Vec::new() }
    }

    /// Continues until a segment is unreadable, reports it, and returns its number.
    pub async fn find_corrupt_segment(&mut self) -> u32 {
        loop {
            let Some(segment) = self.remaining_segments.pop() else {
                self.runtime.sleep(self.interval).await;
                self.remaining_segments = self.log.list_segments();
                // In a fixed order, a node that restarts before a pass ends would never reach some segments.
                self.remaining_segments.shuffle(&mut self.runtime.create_rng());
                continue;
            };
            self.runtime.sleep(PAUSE_PER_SEGMENT).await;
            let log = self.log.clone();
            if let Err(error) = self.runtime.run_blocking(move || log.read_segment(segment).map(drop)).await
                && error.kind() != io::ErrorKind::NotFound
            {
                metrics::counter!("interlane_corrupt_segments_total", "log" => self.name).increment(1);
                tracing::error!(log = self.name, segment, %error, "a segment is corrupt");
                return segment;
            }
        }
    }

    /// Reports corrupt segments until the process stops.
    pub async fn report_corrupt_segments(mut self) {
        loop {
            self.find_corrupt_segment().await;
        }
    }
}
