//! Reads the archive again in a cycle, and replaces the segments that are missing or invalid.

use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::Height;
use metrics::counter;
use tracing::{error, info};

use crate::archiver::{Archiver, RETRY_DELAY};
use crate::export::{adopt_segment, fetch_segment, write_segment};
use crate::segment::get_group_start;
use crate::start::{store_origin, verify_origin};
use crate::{ArchiveError, LogSource, MAX_SEGMENT_BLOCKS};

/// The scan's position is stored once it has read this much, so a restart repeats little.
const STORE_INTERVAL_BYTES: u64 = 256 << 20;

struct Scan {
    archiver: Arc<Archiver>,
    /// The end of the last verified segment.
    height: Height,
    unstored_bytes: u64,
    /// Damage seldom affects one segment alone, so the next pass then starts at once.
    has_found_damage: bool,
}

pub(crate) async fn scan_segments(archiver: Arc<Archiver>) {
    let (runtime, height) = (archiver.runtime(), archiver.get_manifest().scanned_height);
    let mut scan = Scan { archiver: archiver.clone(), height, unstored_bytes: 0, has_found_damage: false };
    let mut next_step_at = runtime.now();
    loop {
        let result = match archiver.get_manifest().damaged_height {
            Some(first_height) => repair_segment(&archiver, first_height).await,
            None if runtime.now() < next_step_at => {
                runtime.sleep_until(next_step_at.min(runtime.now() + RETRY_DELAY)).await;
                continue;
            }
            None => scan.run_step().await.map(|pause| next_step_at = runtime.now() + pause),
        };
        let cause = result.err().map(|error| error.to_string());
        let previous_cause = std::mem::replace(&mut archiver.status.lock().scan_error, cause.clone());
        if let Some(cause) = cause {
            counter!("interlane_archive_errors_total").increment(1);
            if previous_cause.is_none() {
                error!(cause, "cannot verify or repair the archive");
            }
            runtime.sleep(RETRY_DELAY).await;
        }
    }
}

impl Scan {
    /// Verifies the next segment, and returns the pause before the one after it.
    async fn run_step(&mut self) -> Result<Duration, ArchiveError> {
        let (archiver, manifest) = (&self.archiver, self.archiver.get_manifest());
        if self.height < manifest.start_height {
            let result = verify_origin(archiver, manifest.start_height).await;
            let byte_count = match result {
                Err(error) if error.is_damage() => return self.report_damage(manifest.start_height, &error).await,
                result => result?,
            };
            self.height = manifest.start_height;
            return Ok(self.get_pause(byte_count));
        }
        if self.height >= manifest.last_height {
            archiver.update_manifest(|manifest| manifest.scanned_height = 0).await?;
            let interval_ms = if self.has_found_damage { 0 } else { archiver.config.scan_interval_ms };
            (self.height, self.has_found_damage) = (0, false);
            return Ok(Duration::from_millis(interval_ms).max(RETRY_DELAY));
        }
        let stored = match archiver.own_reader.read_segment(self.height + 1).await {
            Err(error) if error.is_damage() => return self.report_damage(self.height + 1, &error).await,
            result => result?,
        };
        let byte_count = stored.parts.iter().map(|part| part.len() as u64).sum::<u64>();
        self.height += stored.segment.page.blocks.len() as u64;
        self.unstored_bytes += byte_count;
        if self.unstored_bytes >= STORE_INTERVAL_BYTES {
            archiver.update_manifest(|manifest| manifest.scanned_height = self.height).await?;
            self.unstored_bytes = 0;
        }
        Ok(self.get_pause(byte_count))
    }

    fn get_pause(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.archiver.config.scan_bytes_per_second.get() as f64)
    }

    async fn report_damage(&mut self, height: Height, cause: &ArchiveError) -> Result<Duration, ArchiveError> {
        self.has_found_damage = true;
        request_repair(&self.archiver, height, cause).await.map(|()| Duration::ZERO)
    }
}

/// Records that the segment or origin with `height` is damaged. The archive then counts as complete only below it.
pub(crate) async fn request_repair(
    archiver: &Archiver,
    height: Height,
    cause: &ArchiveError,
) -> Result<(), ArchiveError> {
    let first_height = get_group_start(height).max(archiver.get_manifest().start_height);
    if archiver.get_manifest().damaged_height.is_some_and(|known| known <= height) {
        return Ok(());
    }
    error!(%cause, "the archive is damaged");
    archiver.update_manifest(|manifest| manifest.damaged_height = Some(first_height)).await
}

/// Replaces the segment or origin at `first_height` if it is damaged, and moves the manifest's damaged height past it.
async fn repair_segment(archiver: &Arc<Archiver>, first_height: Height) -> Result<(), ArchiveError> {
    let is_origin = first_height == archiver.get_manifest().start_height;
    let stored = if is_origin { None } else { Some(archiver.reader.read_segment(first_height).await) };
    let (last_height, was_intact) = match stored {
        None => (first_height, store_origin(archiver, first_height).await?),
        Some(Ok(stored)) => {
            let outcome = (stored.segment.get_last_height(), stored.location_index == 0);
            adopt_segment(archiver, stored).await.map(|()| outcome)?
        }
        Some(Err(read_error)) => {
            let start = match archiver.reader.read_state(first_height - 1).await {
                Err(error) if error.is_damage() => return request_repair(archiver, first_height - 1, &error).await,
                result => result?,
            };
            let (segment, finality) =
                match fetch_segment(&mut LogSource::new(&archiver.network, &archiver.client, start)).await {
                    Err(error) if error.is_pruned() => return Err(ArchiveError::Irreparable(read_error.into())),
                    result => result?,
                };
            (write_segment(archiver.clone(), segment, finality).await?.height, false)
        }
    };
    if !was_intact {
        info!(first_height, last_height, "replaced a segment of the archive");
        counter!("interlane_archive_repaired_segments_total").increment(1);
    }
    let update = archiver.update_manifest(|manifest| {
        let is_finished =
            last_height >= manifest.last_height || (was_intact && last_height.is_multiple_of(MAX_SEGMENT_BLOCKS));
        if manifest.damaged_height == Some(first_height) {
            manifest.damaged_height = (!is_finished).then_some(last_height + 1);
        }
    });
    update.await
}
