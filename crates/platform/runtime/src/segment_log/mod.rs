//! An append-only log of checksummed records, split into numbered segment files that are pruned by deletion.
//!
//! It suits bulk data that an LSM tree would rewrite several times. The format version is in the file name. A segment is
//! synced before its successor is created, so only the last one can have a torn tail, which `open` truncates.
//! A manifest lists the segments and their synced lengths, which reveals a deleted or truncated one.
//! Every method blocks on the disk.

mod manifest;
mod records;

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use rangemap::RangeSet;

pub use self::records::RecordLocation;
use self::{
    manifest::{Manifest, SEGMENTS_PER_PAGE, format_file_name},
    records::{HEADER_LENGTH, encode_record, parse_records, read_sectors, split_record},
};
use crate::{Directory, File};

const MAX_OPEN_FILE_COUNT: usize = 64;
const MISSING_FILE: &str = "the file is missing";

struct Tail {
    segment: u32,
    file: Arc<dyn File>,
    length: u64,
}

struct Segments {
    /// Those of the manifest, without the ones that `open` found missing.
    numbers: RangeSet<u32>,
    open_files: BTreeMap<u32, Arc<dyn File>>,
}

struct Inner {
    directory: Directory,
    segment_size_bytes: u32,
    tail: Mutex<Tail>,
    segments: Mutex<Segments>,
    /// Held while it is written.
    manifest: Mutex<Manifest>,
    /// The segments that `open` found missing, short or corrupt.
    damaged_segments: Vec<u32>,
    /// The kernel may discard dirty pages after a failed sync, and then report the next sync as successful.
    has_failed_sync: AtomicBool,
}

/// A handle of the log. Reads do not wait for appends or syncs.
#[derive(Clone)]
pub struct SegmentLog(Arc<Inner>);

impl SegmentLog {
    /// [`Self::open`] checks the files of the segments whose numbers are within this distance of the last one.
    pub const CHECKED_SEGMENT_COUNT: u32 = SEGMENTS_PER_PAGE;

    /// Opens or creates the log in `directory`. A new segment starts once the last one has `segment_size_bytes`.
    ///
    /// A corrupt record looks like a torn write, so nothing is truncated up to `last_synced`, the newest location that
    /// the caller has stored. The records after a corrupt one then survive, and no stored location is assigned again.
    /// A missing or short recent segment, or a corrupt record in the last one, is reported as damage to `directory`.
    /// Reads and the scan report all other damage.
    pub fn open(
        directory: Directory,
        segment_size_bytes: u32,
        last_synced: Option<RecordLocation>,
    ) -> io::Result<Self> {
        let mut manifest = Manifest::read(&directory, last_synced.map(|location| location.segment))?;
        // A segment with a successor may have been pruned, and otherwise has its whole length in the manifest.
        if let Some(location) = last_synced
            && manifest.get_last_segment().is_none_or(|last| last <= location.segment)
        {
            let stored_length = manifest.read_length(location.segment)?.unwrap_or(0);
            manifest.set_length(location.segment, stored_length.max(location.get_end()));
        }
        let segment = manifest.get_last_segment().unwrap_or(0);
        let synced_length = manifest.read_length(segment)?.unwrap_or(0);
        let (mut numbers, mut damage) = (manifest.numbers.clone(), BTreeMap::new());
        // A damaged segment keeps its length, so that the next start reports it again unless the caller accepts the loss.
        for (&number, expected) in &mut manifest.recent_lengths {
            let name = format_file_name(number);
            match directory.find_file_length(&name)? {
                None => {
                    numbers.remove(number..number + 1);
                    damage.insert(number, MISSING_FILE.to_owned());
                }
                Some(actual) if actual < *expected => {
                    damage.insert(number, format!("expected at least {expected} bytes, actual {actual}"));
                }
                Some(actual) => *expected = actual,
            }
        }
        numbers.insert(segment..segment + 1);
        manifest.set_length(segment, synced_length);
        let file = directory.open_file(&format_file_name(segment))?;
        if file.get_length()? < synced_length {
            file.set_length(synced_length)?;
        }
        let file_length = file.get_length()?;
        let (contents, unreadable_offset) = read_sectors(&*file, file_length)?;
        // An unreadable sector is no torn write, so the records after it stay.
        let synced_length = unreadable_offset.map_or(synced_length, |_| file_length);
        damage.extend(unreadable_offset.map(|offset| (segment, format!("offset {offset} is unreadable"))));
        let mut remainder = contents.slice(..synced_length as usize);
        while split_record(&mut remainder).is_some() {}
        if !remainder.is_empty() {
            let offset = synced_length - remainder.len() as u64;
            damage.entry(segment).or_insert(format!("checksum mismatch at offset {offset}"));
        }
        remainder = contents.slice(synced_length as usize..);
        while split_record(&mut remainder).is_some() {}
        let length = file_length - remainder.len() as u64;
        if !remainder.is_empty() {
            tracing::warn!(segment, length, file_length, "truncating a torn segment tail");
            file.set_length(length)?;
        }
        // Records that the previous process wrote without a sync become visible now, so they must be durable.
        file.sync()?;
        for (&number, cause) in &damage {
            let error = directory.report_damage(&format_file_name(number), cause);
            tracing::warn!(%error, "a segment has lost synced records");
        }
        if !manifest.is_stored {
            manifest.update(&[])?;
        }
        manifest.remove_obsolete_files()?;
        Ok(Self(Arc::new(Inner {
            directory,
            segment_size_bytes,
            tail: Mutex::new(Tail { segment, file, length }),
            segments: Mutex::new(Segments { numbers, open_files: BTreeMap::new() }),
            manifest: Mutex::new(manifest),
            damaged_segments: damage.into_keys().collect(),
            has_failed_sync: AtomicBool::new(false),
        })))
    }

    /// Returns the segments that [`Self::open`] found damaged.
    pub fn damaged_segments(&self) -> &[u32] {
        &self.0.damaged_segments
    }

    /// Makes the present state of [`Self::damaged_segments`] the expected one. Later records go to a new segment.
    pub fn accept_damage(&self) -> io::Result<()> {
        self.start_next_segment(&mut self.0.tail.lock())?;
        let mut lengths = Vec::new();
        for &segment in self.damaged_segments() {
            let file = self.contains_segment(segment).then(|| self.open_segment(segment)).transpose()?;
            lengths.push((segment, file.map(|file| file.get_length()).transpose()?));
        }
        self.0.manifest.lock().update(&lengths)
    }

    /// Appends a record, without a sync. After an error the log is unchanged, and the call may be repeated.
    pub fn append(&self, payload: &[u8]) -> io::Result<RecordLocation> {
        Ok(self.append_all(&[payload])?[0])
    }

    /// Appends one record per payload to one segment, with one write and without a sync.
    pub fn append_all(&self, payloads: &[impl AsRef<[u8]>]) -> io::Result<Vec<RecordLocation>> {
        let total_length = payloads.iter().map(|payload| HEADER_LENGTH + payload.as_ref().len()).sum();
        let max_length = (u32::MAX - self.0.segment_size_bytes) as usize;
        if total_length > max_length {
            let message = format!("records have {total_length} bytes, the maximum is {max_length}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let mut buffer = Vec::with_capacity(total_length);
        let mut extents = Vec::with_capacity(payloads.len());
        for payload in payloads.iter().map(AsRef::as_ref) {
            extents.push((buffer.len() as u32, payload.len() as u32));
            encode_record(payload, &mut buffer);
        }
        let mut tail = self.0.tail.lock();
        if tail.length >= u64::from(self.0.segment_size_bytes) {
            self.start_next_segment(&mut tail)?;
        }
        if let Err(error) = tail.file.write_at(tail.length, &buffer) {
            tail.file.set_length(tail.length)?;
            return Err(error);
        }
        let (segment, start) = (tail.segment, tail.length as u32);
        tail.length += buffer.len() as u64;
        Ok(extents
            .into_iter()
            .map(|(offset, length)| RecordLocation { segment, offset: start + offset, length })
            .collect())
    }

    /// Syncs the last segment, unless it is empty, and appends later records to a new one.
    pub fn close_segment(&self) -> io::Result<()> {
        let mut tail = self.0.tail.lock();
        if tail.length == 0 { Ok(()) } else { self.start_next_segment(&mut tail) }
    }

    fn start_next_segment(&self, tail: &mut Tail) -> io::Result<()> {
        self.sync_file(&*tail.file)?;
        let segment = tail.segment + 1;
        let file = self.0.directory.open_file(&format_file_name(segment))?;
        self.0.manifest.lock().update(&[(tail.segment, Some(tail.length)), (segment, Some(0))])?;
        *tail = Tail { segment, file, length: 0 };
        self.0.segments.lock().numbers.insert(segment..segment + 1);
        Ok(())
    }

    /// Makes every appended record durable. After one failure, every later call fails too.
    pub fn sync(&self) -> io::Result<()> {
        let file = self.0.tail.lock().file.clone();
        self.sync_file(&*file)
    }

    fn sync_file(&self, file: &dyn File) -> io::Result<()> {
        file.sync().inspect_err(|error| {
            self.0.has_failed_sync.store(true, Ordering::SeqCst);
            self.0.directory.health().report_fatal_write_error(format!("cannot sync {error}"));
        })?;
        if self.0.has_failed_sync.load(Ordering::SeqCst) {
            return Err(io::Error::other("an earlier sync of the segment log failed"));
        }
        Ok(())
    }

    fn open_segment(&self, segment: u32) -> io::Result<Arc<dyn File>> {
        let mut segments = self.0.segments.lock();
        if let Some(file) = segments.open_files.get(&segment) {
            return Ok(file.clone());
        }
        if !segments.numbers.contains(&segment) {
            return Err(io::Error::new(io::ErrorKind::NotFound, format!("segment {segment} does not exist")));
        }
        let name = format_file_name(segment);
        if !self.0.directory.contains_entry(&name)? {
            return Err(self.0.directory.report_damage(&name, MISSING_FILE));
        }
        if segments.open_files.len() >= MAX_OPEN_FILE_COUNT {
            segments.open_files.pop_first();
        }
        let file = self.0.directory.open_file(&name)?;
        segments.open_files.insert(segment, file.clone());
        Ok(file)
    }

    /// Returns the payload at `location`. The error kind is `NotFound` if its segment was removed.
    pub fn read(&self, location: RecordLocation) -> io::Result<Bytes> {
        let RecordLocation { segment, offset, length } = location;
        let record = self.open_segment(segment)?.read_at(offset.into(), HEADER_LENGTH + length as usize);
        let mut record = match record {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Bytes::new(),
            record => record?,
        };
        split_record(&mut record).filter(|_| record.is_empty()).ok_or_else(|| self.report_corruption(segment, offset))
    }

    fn report_corruption(&self, segment: u32, offset: u32) -> io::Error {
        let cause = format!("the record at offset {offset} is incomplete or has a wrong checksum");
        self.0.directory.report_damage(&format_file_name(segment), cause)
    }

    /// Returns every record of `segment`. The payloads share one buffer of the segment's size.
    pub fn read_segment(&self, segment: u32) -> io::Result<Vec<(RecordLocation, Bytes)>> {
        match parse_records(segment, self.read_contents(segment)?) {
            (records, None) => Ok(records),
            (_, Some(offset)) => Err(self.report_corruption(segment, offset)),
        }
    }

    /// Like [`Self::read_segment`], without the corrupt records, and with whether there were any.
    ///
    /// After a corrupt record it searches for checksums, so it can also return a record that is part of a payload.
    pub fn read_intact_records(&self, segment: u32) -> io::Result<(Vec<(RecordLocation, Bytes)>, bool)> {
        let (records, corrupt_offset) = match self.read_contents(segment) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => (Vec::new(), Some(0)),
            contents => parse_records(segment, contents?),
        };
        Ok((records, corrupt_offset.is_some()))
    }

    fn read_contents(&self, segment: u32) -> io::Result<Bytes> {
        let file = self.open_segment(segment)?;
        let length = {
            let tail = self.0.tail.lock();
            if tail.segment == segment { tail.length } else { file.get_length()? }
        };
        read_sectors(&*file, length).map(|(contents, _)| contents).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => self.0.directory.report_damage(&format_file_name(segment), "it has shrunk"),
            _ => error,
        })
    }

    /// Checks that the file of `segment` is still in the directory, whole and intact, and returns its length.
    pub(crate) fn verify_segment(&self, segment: u32) -> io::Result<usize> {
        let (directory, name) = (&self.0.directory, format_file_name(segment));
        let (is_present, expected) = {
            let manifest = self.0.manifest.lock();
            let Some(expected) = manifest.read_length(segment)? else { return Ok(0) };
            (directory.contains_entry(&name)?, expected)
        };
        if !is_present {
            return Err(directory.report_damage(&name, MISSING_FILE));
        }
        let actual = self.read_segment(segment)?.iter().map(|(_, payload)| HEADER_LENGTH + payload.len()).sum();
        if (actual as u64) < expected {
            return Err(directory.report_damage(&name, format!("expected at least {expected} bytes, actual {actual}")));
        }
        Ok(actual)
    }

    /// Returns the length of the file of `segment`.
    pub fn get_segment_length(&self, segment: u32) -> io::Result<u64> {
        self.open_segment(segment)?.get_length()
    }

    /// Like [`Self::get_segment_length`], without opening the file. Returns `None` if the segment or its file is missing.
    pub fn find_segment_length(&self, segment: u32) -> io::Result<Option<u64>> {
        Ok(self.0.directory.find_file_length(&format_file_name(segment))?.filter(|_| self.contains_segment(segment)))
    }

    /// Returns whether `segment` exists.
    pub fn contains_segment(&self, segment: u32) -> bool {
        self.0.segments.lock().numbers.contains(&segment)
    }

    /// Returns the segment numbers in ascending order. The last one receives appends.
    pub fn list_segments(&self) -> Vec<u32> {
        self.iter_segments_from(0).collect()
    }

    /// Iterates over the present segment numbers from `first_segment` on. Only the visited ones have a cost.
    pub fn iter_segments_from(&self, first_segment: u32) -> impl DoubleEndedIterator<Item = u32> + use<> {
        let ranges = Vec::from_iter(self.0.segments.lock().numbers.overlapping(first_segment..u32::MAX).cloned());
        ranges.into_iter().flat_map(move |range| range.start.max(first_segment)..range.end)
    }

    /// Returns the lowest segment number.
    pub fn get_first_segment(&self) -> u32 {
        self.0.segments.lock().numbers.first().map_or(0, |range| range.start)
    }

    /// Returns the number of the segment that receives appends.
    pub fn get_last_segment(&self) -> u32 {
        self.find_segment_below(u32::MAX).unwrap_or(0)
    }

    /// Returns the highest segment number below `end`.
    pub(crate) fn find_segment_below(&self, end: u32) -> Option<u32> {
        let segments = self.0.segments.lock();
        segments.numbers.iter().rfind(|range| range.start < end).map(|range| range.end.min(end) - 1)
    }

    /// Deletes `segment`, unless it is the last one.
    pub fn remove_segment(&self, segment: u32) -> io::Result<()> {
        if segment == self.get_last_segment() || !self.contains_segment(segment) {
            return Ok(());
        }
        self.0.manifest.lock().update(&[(segment, None)])?;
        let mut segments = self.0.segments.lock();
        segments.numbers.remove(segment..segment + 1);
        segments.open_files.remove(&segment);
        drop(segments);
        self.0.directory.remove_file(&format_file_name(segment))?;
        self.0.manifest.lock().finish_removal(segment)
    }

    /// Deletes the segments below `first_retained_segment`, oldest first.
    pub fn remove_segments_below(&self, first_retained_segment: u32) -> io::Result<()> {
        let mut segments = self.iter_segments_from(0).take_while(|&segment| segment < first_retained_segment);
        segments.try_for_each(|segment| self.remove_segment(segment))
    }
}
