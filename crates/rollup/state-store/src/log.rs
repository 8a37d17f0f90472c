//! The write-ahead log, which all states share so that a commit takes one sync.
//!
//! A segment is named by the position of its first byte. A record's checksum is seeded with its position.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use interlane_runtime::{File, RecordFormat, decode_with_checksum, encode_with_checksum};

use crate::files::Files;

/// The number of bytes that were logged before a record, including the deleted ones.
pub type LogPosition = u64;
type Format = RecordFormat<8>;

const SEGMENT_SUFFIX: &str = ".log";
const END_FILE_NAME: &str = "log-end";

pub struct Log {
    files: Arc<Files>,
    /// The start of each segment. There is at least one, whose file may not exist yet.
    segments: VecDeque<LogPosition>,
    last_segment: Option<Arc<dyn File>>,
    end_file: Option<Arc<dyn File>>,
    end: LogPosition,
    /// Whether the last segment may differ on disk from its records up to `end`.
    needs_repair: bool,
}

impl Log {
    /// Calls `visit` with the records of each segment from `start`. The log is damaged unless they reach `min_end`.
    pub fn replay(
        files: &Arc<Files>,
        file_names: &[String],
        start: LogPosition,
        min_end: LogPosition,
        mut visit: impl FnMut(Vec<(LogPosition, Bytes)>) -> io::Result<()>,
    ) -> io::Result<Self> {
        let recorded_end = files.directory.read_replaceable_file(END_FILE_NAME)?;
        let min_end = min_end.max(recorded_end.and_then(|bytes| decode_with_checksum(&bytes)).unwrap_or(0));
        let mut segments: VecDeque<_> = file_names.iter().filter_map(|name| parse_segment_name(name)).collect();
        let (mut end, mut current_segment) = (start, start);
        let report_gap = |segment, end, expected_end| {
            let cause = format!("the log ends at position {end}, expected {expected_end}");
            files.directory.report_damage(&format_segment_name(segment), cause)
        };
        for &segment in segments.iter().filter(|segment| **segment >= start) {
            if segment != end {
                return Err(report_gap(current_segment, end, segment));
            }
            current_segment = segment;
            let file = files.directory.open_file(&format_segment_name(segment))?;
            let mut bytes = files.read_range(&*file, || format_segment_name(segment), 0..file.get_length()?)?;
            let mut records = Vec::new();
            while let Some((payload, _)) = Format::split_record(&mut bytes, end) {
                let position = end;
                end += (Format::HEADER_BYTES + payload.len()) as u64;
                records.push((position, payload));
            }
            visit(records)?;
        }
        if end < min_end {
            return Err(report_gap(current_segment, end, min_end));
        }
        if segments.back() != Some(&current_segment) {
            segments.push_back(current_segment);
        }
        Ok(Self { files: files.clone(), segments, last_segment: None, end_file: None, end, needs_repair: true })
    }

    pub fn get_start(&self) -> LogPosition {
        self.segments[0]
    }

    pub fn get_end(&self) -> LogPosition {
        self.end
    }

    /// Returns the start of the segment that has `position`, which is not below [`Self::get_start`].
    pub fn find_segment(&self, position: LogPosition) -> LogPosition {
        self.segments[self.segments.partition_point(|start| *start <= position) - 1]
    }

    /// Durably appends a record at [`Self::get_end`], in a new segment if the last one has `max_segment_bytes`.
    pub fn append_record(&mut self, payload: &[u8], max_segment_bytes: u64) -> io::Result<()> {
        self.repair_tail()?;
        if self.end - self.get_last_start() >= max_segment_bytes {
            self.segments.push_back(self.end);
            self.last_segment = None;
        }
        let (mut record, file) = (Vec::new(), self.open_last_segment()?);
        Format::encode_record(payload, self.end, &mut record);
        self.needs_repair = true;
        self.files.write_durably(&*file, self.end - self.get_last_start(), &record)?;
        (self.end, self.needs_repair) = (self.end + record.len() as u64, false);
        Ok(())
    }

    /// Takes back the last record, which is at `position`. It stays on disk until [`Self::repair_tail`].
    pub fn discard_record(&mut self, position: LogPosition) {
        (self.end, self.needs_repair) = (position, true);
    }

    /// Durably removes what a failed or interrupted append has left after the end.
    pub fn repair_tail(&mut self) -> io::Result<()> {
        if self.needs_repair {
            let file = self.open_last_segment()?;
            file.set_length(self.end - self.get_last_start())?;
            file.sync()?;
            self.needs_repair = false;
        }
        Ok(())
    }

    /// Records that no later start may find a shorter log. It only detects damage, so it is neither synced nor required.
    pub fn record_end(&mut self) {
        self.end_file = self.end_file.take().or_else(|| self.files.directory.open_file(END_FILE_NAME).ok());
        if let Some(file) = &self.end_file {
            file.write_at(0, &encode_with_checksum(&self.end)).ok();
        }
    }

    /// Deletes the segments below `start`, which the manifest on disk does not need.
    pub fn delete_segments_below(&mut self, start: LogPosition) -> io::Result<()> {
        while self.segments[0] < start {
            self.files.directory.remove_file(&format_segment_name(self.segments[0]))?;
            self.segments.pop_front();
        }
        Ok(())
    }

    fn get_last_start(&self) -> LogPosition {
        self.segments[self.segments.len() - 1]
    }

    fn open_last_segment(&mut self) -> io::Result<Arc<dyn File>> {
        let file = match self.last_segment.take() {
            Some(file) => file,
            None => self.files.directory.open_file(&format_segment_name(self.get_last_start()))?,
        };
        Ok(self.last_segment.insert(file).clone())
    }
}

fn format_segment_name(start: LogPosition) -> String {
    format!("{start:016x}{SEGMENT_SUFFIX}")
}

pub fn parse_segment_name(name: &str) -> Option<LogPosition> {
    LogPosition::from_str_radix(name.strip_suffix(SEGMENT_SUFFIX)?, 16).ok()
}
