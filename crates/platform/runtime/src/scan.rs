//! Rereads stored data in the background, so that damage is found while other nodes still have a copy.

use std::{collections::BTreeSet, io, ops::Bound, sync::Arc, time::Duration};

use bytes::Bytes;
use rand::seq::SliceRandom;

use crate::{Keyspace, Runtime, SegmentLog};

/// The default pause between two passes of a scan.
pub const SCAN_INTERVAL: Duration = Duration::from_secs(3600);
/// The pause after the start's own pass. The next one also covers what the start has written.
pub const FIRST_SCAN_DELAY: Duration = Duration::from_secs(5);
const SCAN_BYTES_PER_SECOND: f64 = 16e6;
const START_SCAN_BYTES_PER_SECOND: f64 = 256e6;
/// The store is read in steps of this size, because an open iterator keeps obsolete tables on the disk.
const STORE_STEP_BYTES: usize = 1 << 20;
/// What reading one entry of the store costs, beyond its bytes.
const ENTRY_COST_BYTES: usize = 256;

/// How fast a scan reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanPace {
    /// 256 MB per second.
    Start,
    /// 16 MB per second.
    Background,
    Unlimited,
}

impl ScanPace {
    /// Waits for as long as reading `byte_count` bytes may take.
    pub async fn wait_after_read(self, runtime: &Runtime, byte_count: usize) {
        let bytes_per_second = match self {
            Self::Start => START_SCAN_BYTES_PER_SECOND,
            Self::Background => SCAN_BYTES_PER_SECOND,
            Self::Unlimited => return,
        };
        runtime.sleep(Duration::from_secs_f64(byte_count as f64 / bytes_per_second)).await;
    }
}

/// Times the passes of one scan. Files are mostly altered while their node is stopped, and a ready node lets its peers
/// give up their copies, so the first pass runs at once, and the node is not ready until it has ended.
pub struct ScanSchedule {
    runtime: Runtime,
    interval: Duration,
    next_pause: Option<Duration>,
    start_scan_token: Option<Arc<()>>,
}

impl ScanSchedule {
    /// Creates a schedule that waits `interval` between its background passes.
    pub fn new(runtime: &Runtime, interval: Duration) -> Self {
        let start_scan_token = Some(runtime.disk_health().begin_start_scan());
        Self { runtime: runtime.clone(), interval, next_pause: None, start_scan_token }
    }

    /// Ends the current pass, if there is one. Waits until the next is due, and returns its pace.
    pub async fn wait_for_pass(&mut self) -> ScanPace {
        let Some(pause) = self.next_pause else {
            self.next_pause = Some(self.interval.min(FIRST_SCAN_DELAY));
            return ScanPace::Start;
        };
        (self.next_pause, self.start_scan_token) = (Some(self.interval), None);
        self.runtime.sleep(pause).await;
        ScanPace::Background
    }
}

/// An endless check of every checksum in one log.
pub struct SegmentScan {
    runtime: Runtime,
    log: SegmentLog,
    name: &'static str,
    schedule: ScanSchedule,
    pace: ScanPace,
    remaining_segments: Vec<u32>,
    /// A repair can store a record elsewhere, so its segment stays corrupt.
    reported_segments: BTreeSet<u32>,
}

impl SegmentScan {
    /// Creates a scan that waits `interval` between passes. `name` identifies `log` in metrics.
    pub fn new(runtime: &Runtime, log: &SegmentLog, name: &'static str, interval: Duration) -> Self {
        let (schedule, pace) = (ScanSchedule::new(runtime, interval), ScanPace::Start);
        let (remaining_segments, reported_segments) = Default::default();
        Self { runtime: runtime.clone(), log: log.clone(), name, schedule, pace, remaining_segments, reported_segments }
    }

    /// Continues until a segment is damaged, reports it unless an earlier pass has, and returns its number.
    pub async fn find_corrupt_segment(&mut self) -> u32 {
        loop {
            let Some(segment) = self.remaining_segments.pop() else {
                self.pace = self.schedule.wait_for_pass().await;
                self.remaining_segments = self.log.list_segments();
                // In a fixed order, a node that restarts before a pass ends would never reach some segments.
                self.remaining_segments.shuffle(&mut self.runtime.create_rng());
                continue;
            };
            let log = self.log.clone();
            match self.runtime.run_blocking(move || log.verify_segment(segment)).await {
                Ok(byte_count) => self.pace.wait_after_read(&self.runtime, byte_count).await,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    if self.reported_segments.insert(segment) {
                        metrics::counter!("interlane_corrupt_segments_total", "log" => self.name).increment(1);
                        tracing::error!(log = self.name, segment, %error, "a segment is corrupt");
                    }
                    return segment;
                }
                // The segment has just been pruned, or the operating system refuses a resource.
                Err(_) => {}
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

/// Reads every entry of the process's store once, if it is open. The store reports the damage that this finds.
pub async fn scan_store(runtime: &Runtime, pace: ScanPace) -> io::Result<()> {
    let owner = runtime.clone();
    let list_keyspaces = move || owner.get_open_store().map(|store| store.list_keyspaces()).transpose();
    for keyspace in runtime.run_blocking(list_keyspaces).await?.unwrap_or_default() {
        let mut start = Bound::Unbounded;
        loop {
            let keyspace = keyspace.clone();
            let Some(last_key) = runtime.run_blocking(move || read_step(&keyspace, start)).await? else { break };
            start = Bound::Excluded(last_key);
            pace.wait_after_read(runtime, STORE_STEP_BYTES).await;
        }
    }
    Ok(())
}

/// Returns the last key that was read, or `None` at the end of `keyspace`.
fn read_step(keyspace: &Keyspace, start: Bound<Bytes>) -> io::Result<Option<Bytes>> {
    let mut byte_count = 0;
    for entry in keyspace.scan_range((start, Bound::Unbounded)) {
        let (key, value) = entry?;
        byte_count += ENTRY_COST_BYTES + key.len() + value.len();
        if byte_count >= STORE_STEP_BYTES {
            return Ok(Some(key));
        }
    }
    Ok(None)
}
