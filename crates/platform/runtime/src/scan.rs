//! Rereads stored data in the background, so that damage is found while other nodes still have a copy.
//!
//! Every read checks its own checksums, so no answer depends on a scan. See `journal/decisions/costs-of-age.md`.

use std::{collections::BTreeSet, io, ops::Bound, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Instant, Runtime, SegmentLog};

/// The default pause between two passes of a scan.
pub const SCAN_INTERVAL: Duration = Duration::from_secs(3600);
/// The pause between the start check and the first background step.
pub const FIRST_SCAN_DELAY: Duration = Duration::from_secs(5);
/// How much each scan reads at the start, without a pause, before the node is ready.
pub const START_CHECK_BYTES: usize = 32 << 20;
const SCAN_BYTES_PER_SECOND: f64 = 16e6;
/// A restart repeats at most this much of a pass. A shorter pass writes nothing.
const CURSOR_WRITE_INTERVAL: Duration = Duration::from_secs(30);
/// The store is read in steps of this size, because an open iterator keeps obsolete tables on the disk.
const STORE_STEP_BYTES: usize = 1 << 20;
/// What reading one entry of the store costs, beyond its bytes.
const ENTRY_COST_BYTES: usize = 256;

/// The position in a background pass.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredPass<C> {
    cursor: C,
    /// When the pass began, in Unix time.
    start_time_ms: u64,
}

/// Paces the steps of an endless scan of one kind of data, whose positions have the type `C`.
///
/// Files are mostly altered while their node is stopped, so the node is not ready until the scan has read its first
/// [`START_CHECK_BYTES`], which should be the newest data. The background passes then continue where the previous process
/// stopped, at 16 MB per second.
pub struct Scan<C> {
    runtime: Runtime,
    name: &'static str,
    interval: Duration,
    /// Held during the start check.
    start_token: Option<Arc<()>>,
    start_check_bytes: usize,
    /// The bytes of the previous step, and the position after it.
    previous_step: Option<(usize, Option<C>)>,
    pass_start_time_ms: u64,
    cursor_written_at: Instant,
}

impl<C: BorshSerialize + BorshDeserialize + Clone + Send + 'static> Scan<C> {
    /// Creates a scan that pauses for `interval` after each pass. `name` identifies it in metrics and in its file.
    pub fn new(runtime: &Runtime, name: &'static str, interval: Duration) -> Self {
        Self {
            runtime: runtime.clone(),
            name,
            interval,
            start_token: Some(runtime.disk_health().begin_start_scan()),
            start_check_bytes: 0,
            previous_step: None,
            pass_start_time_ms: runtime.get_unix_time_ms(),
            cursor_written_at: runtime.now(),
        }
    }

    /// Records that a step has read `byte_count` bytes, and that the pass continues at `next_cursor` or has ended.
    pub fn record_step(&mut self, byte_count: usize, next_cursor: Option<C>) {
        metrics::counter!("interlane_scanned_bytes_total", "scan" => self.name).increment(byte_count as u64);
        if next_cursor.is_none() {
            let start_time_seconds = self.pass_start_time_ms as f64 / 1000.0;
            metrics::gauge!("interlane_scan_verified_time_seconds", "scan" => self.name).set(start_time_seconds);
        }
        self.previous_step = Some((byte_count, next_cursor));
    }

    /// Waits until the next step is due, and returns its cursor, or `None` for the first step of a pass.
    ///
    /// The caller has reported what the previous step found, because the node may now become ready.
    pub async fn wait_for_step(&mut self) -> Option<C> {
        let (byte_count, cursor) = self.previous_step.take()?;
        if self.start_token.is_some() {
            self.start_check_bytes += byte_count;
            if cursor.is_some() && self.start_check_bytes < START_CHECK_BYTES {
                return cursor;
            }
            self.start_token = None;
            self.runtime.sleep(self.interval.min(FIRST_SCAN_DELAY)).await;
            let stored = self.read_stored_pass().await;
            return self.begin_pass(stored);
        }
        self.runtime.sleep(Duration::from_secs_f64(byte_count as f64 / SCAN_BYTES_PER_SECOND)).await;
        let Some(cursor) = cursor else {
            self.store_pass(None).await;
            self.runtime.sleep(self.interval).await;
            return self.begin_pass(None);
        };
        if self.runtime.now() - self.cursor_written_at >= CURSOR_WRITE_INTERVAL {
            self.cursor_written_at = self.runtime.now();
            self.store_pass(Some(StoredPass { cursor: cursor.clone(), start_time_ms: self.pass_start_time_ms })).await;
        }
        Some(cursor)
    }

    fn begin_pass(&mut self, stored: Option<StoredPass<C>>) -> Option<C> {
        self.cursor_written_at = self.runtime.now();
        self.pass_start_time_ms = stored.as_ref().map_or(self.runtime.get_unix_time_ms(), |pass| pass.start_time_ms);
        stored.map(|pass| pass.cursor)
    }

    fn format_manifest_name(&self) -> String {
        format!("scan-{}.v1", self.name)
    }

    async fn read_stored_pass(&mut self) -> Option<StoredPass<C>> {
        let (directory, name) = (self.runtime.open_data_directory().ok()?, self.format_manifest_name());
        self.runtime.run_blocking(move || directory.read_manifest(&name)).await.ok()?
    }

    /// After an error, a restart only repeats more of the pass.
    async fn store_pass(&mut self, pass: Option<StoredPass<C>>) {
        let (Ok(directory), name) = (self.runtime.open_data_directory(), self.format_manifest_name()) else { return };
        let write_pass = move || match pass {
            Some(pass) => directory.write_manifest(&name, &pass),
            None => directory.remove_manifest(&name),
        };
        self.runtime.run_blocking(write_pass).await.ok();
    }
}

/// An endless check of every checksum in one log, from its newest segment to its oldest.
pub struct SegmentScan {
    /// Its cursor is the segment that was read last.
    scan: Scan<u32>,
    log: SegmentLog,
    /// A repair can store a record elsewhere, so its segment stays corrupt.
    reported_segments: BTreeSet<u32>,
}

impl SegmentScan {
    /// Creates a scan. The other parameters are those of [`Scan::new`].
    pub fn new(runtime: &Runtime, log: &SegmentLog, name: &'static str, interval: Duration) -> Self {
        Self { scan: Scan::new(runtime, name, interval), log: log.clone(), reported_segments: BTreeSet::new() }
    }

    /// Continues until a segment is damaged, reports it unless an earlier pass has, and returns its number.
    pub async fn find_corrupt_segment(&mut self) -> u32 {
        /// What opening a segment costs, beyond its bytes.
        const SEGMENT_COST_BYTES: usize = 64 << 10;
        loop {
            let end = self.scan.wait_for_step().await.unwrap_or(u32::MAX);
            let Some(segment) = self.log.find_segment_below(end) else {
                self.scan.record_step(0, None);
                continue;
            };
            let log = self.log.clone();
            let verify_segment = move || (log.verify_segment(segment), log.get_segment_length(segment).unwrap_or(0));
            let (result, length) = self.scan.runtime.run_blocking(verify_segment).await;
            let next_cursor = self.log.find_segment_below(segment).map(|_| segment);
            self.scan.record_step(SEGMENT_COST_BYTES + length as usize, next_cursor);
            // After any other error the segment has just been pruned, or the operating system refuses a resource.
            if let Err(error) = result
                && error.kind() == io::ErrorKind::InvalidData
            {
                if self.reported_segments.insert(segment) {
                    metrics::counter!("interlane_corrupt_segments_total", "log" => self.scan.name).increment(1);
                    tracing::error!(log = self.scan.name, segment, %error, "a segment is corrupt");
                }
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

/// The name of a keyspace, and the key that was read last.
type StoreCursor = (String, Vec<u8>);

/// Starts an endless scan of the process's store. The store reports the damage that this finds.
pub fn start_store_scan(runtime: &Runtime) {
    let (mut scan, owner) = (Scan::new(runtime, "store", SCAN_INTERVAL), runtime.clone());
    runtime.spawn(async move {
        loop {
            let (byte_count, next_cursor) =
                read_store_step(&owner, scan.wait_for_step().await).await.unwrap_or_default();
            scan.record_step(byte_count, next_cursor);
        }
    });
}

/// Reads every entry of the process's store once, without a pause. The store reports the damage that this finds.
pub async fn scan_store(runtime: &Runtime) -> io::Result<()> {
    let mut cursor = None;
    while let (_, next_cursor @ Some(_)) = read_store_step(runtime, cursor).await? {
        cursor = next_cursor;
    }
    Ok(())
}

/// Returns the cost in bytes, and the next cursor unless the store has no more entries or is not open.
async fn read_store_step(runtime: &Runtime, cursor: Option<StoreCursor>) -> io::Result<(usize, Option<StoreCursor>)> {
    let Some(store) = runtime.get_open_store() else { return Ok((0, None)) };
    let read_entries = move || {
        let (mut keyspaces, mut byte_count) = (store.list_keyspaces()?, 0);
        keyspaces.sort_by(|left, right| left.name().cmp(right.name()));
        for keyspace in keyspaces {
            let start = match &cursor {
                Some((name, _)) if keyspace.name() < name.as_str() => continue,
                Some((name, key)) if keyspace.name() == name => Bound::Excluded(key.clone()),
                _ => Bound::Unbounded,
            };
            for entry in keyspace.scan_range((start, Bound::Unbounded)) {
                let (key, value) = entry?;
                byte_count += ENTRY_COST_BYTES + key.len() + value.len();
                if byte_count >= STORE_STEP_BYTES {
                    return Ok((byte_count, Some((keyspace.name().to_owned(), key.to_vec()))));
                }
            }
        }
        Ok((byte_count, None))
    };
    runtime.run_blocking(read_entries).await
}
