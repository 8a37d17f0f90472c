//! An append-only log of checksummed records, split into numbered segment files that are pruned by deletion.
//!
//! It suits bulk data that an LSM tree would rewrite several times. A record is its length (4 bytes, little-endian),
//! the XXH3 checksum of its payload (8 bytes) and the payload. The format version is in the file name. A segment is
//! synced before its successor is created, so only the last one can have a torn tail, which `open` truncates.
//! Every method blocks on the disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Directory, File};

const FILE_SUFFIX: &str = ".v1.segment";
const HEADER_LENGTH: usize = 12;
const MAX_OPEN_FILE_COUNT: usize = 64;

/// Identifies a record. Locations sort in append order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct RecordLocation {
    /// The segment's number.
    pub segment: u32,
    /// The offset of the record's header in the segment.
    pub offset: u32,
    /// The length of the payload.
    pub length: u32,
}

struct Tail {
    segment: u32,
    file: Arc<dyn File>,
    length: u64,
}

#[derive(Default)]
struct Segments {
    numbers: BTreeSet<u32>,
    open_files: BTreeMap<u32, Arc<dyn File>>,
}

struct Inner {
    directory: Directory,
    segment_size_bytes: u32,
    tail: Mutex<Tail>,
    segments: Mutex<Segments>,
    /// The kernel may discard dirty pages after a failed sync, and then report the next sync as successful.
    has_failed_sync: AtomicBool,
}

/// A handle of the log. Reads do not wait for appends or syncs.
#[derive(Clone)]
pub struct SegmentLog(Arc<Inner>);

fn format_file_name(segment: u32) -> String {
    format!("{segment:010}{FILE_SUFFIX}")
}

/// Removes one intact record from the front of `bytes` and returns its payload.
fn split_record(bytes: &mut Bytes) -> Option<Bytes> {
    let mut header = bytes.get(..HEADER_LENGTH)?;
    let (end, checksum) = (HEADER_LENGTH + header.get_u32_le() as usize, header.get_u64_le());
    (xxh3_64(bytes.get(HEADER_LENGTH..end)?) == checksum).then(|| bytes.split_to(end).split_off(HEADER_LENGTH))
}

fn create_corruption_error(segment: u32, offset: u32) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("checksum mismatch in segment {segment} at offset {offset}"))
}

impl SegmentLog {
    /// Opens or creates the log in `directory`. A new segment starts once the last one has `segment_size_bytes`.
    ///
    /// A corrupt record looks like a torn write, so nothing is truncated up to `last_synced`, the newest location that
    /// the caller has stored. The records after a corrupt one then survive, and no stored location is assigned again.
    pub fn open(
        directory: Directory,
        segment_size_bytes: u32,
        last_synced: Option<RecordLocation>,
    ) -> io::Result<Self> {
        let mut numbers: BTreeSet<u32> =
            directory.list_files()?.iter().filter_map(|name| name.strip_suffix(FILE_SUFFIX)?.parse().ok()).collect();
        let segment = numbers.last().copied().max(last_synced.map(|location| location.segment)).unwrap_or(0);
        numbers.insert(segment);
        let file = directory.open_file(&format_file_name(segment))?;
        let synced_length = (last_synced.filter(|location| location.segment == segment))
            .map_or(0, |location| u64::from(location.offset) + HEADER_LENGTH as u64 + u64::from(location.length));
        if file.get_length()? < synced_length {
            tracing::error!(segment, synced_length, "a segment has lost synced records");
            file.set_length(synced_length)?;
        }
        let file_length = file.get_length()?;
        let mut remainder = file.read_at(synced_length, (file_length - synced_length) as usize)?;
        while split_record(&mut remainder).is_some() {}
        let length = file_length - remainder.len() as u64;
        if !remainder.is_empty() {
            tracing::warn!(segment, length, file_length, "truncating a torn segment tail");
            file.set_length(length)?;
        }
        // Records that the previous process wrote without a sync become visible now, so they must be durable.
        file.sync()?;
        Ok(Self(Arc::new(Inner {
            directory,
            segment_size_bytes,
            tail: Mutex::new(Tail { segment, file, length }),
            segments: Mutex::new(Segments { numbers, ..Segments::default() }),
            has_failed_sync: AtomicBool::new(false),
        })))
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
            buffer.extend_from_slice(&(payload.len() as u32).to_le_bytes());
            buffer.extend_from_slice(&xxh3_64(payload).to_le_bytes());
            buffer.extend_from_slice(payload);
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

    fn start_next_segment(&self, tail: &mut Tail) -> io::Result<()> {
        self.sync_file(&*tail.file)?;
        let segment = tail.segment + 1;
        *tail = Tail { segment, file: self.0.directory.open_file(&format_file_name(segment))?, length: 0 };
        self.0.segments.lock().numbers.insert(segment);
        Ok(())
    }

    /// Makes every appended record durable. After one failure, every later call fails too.
    pub fn sync(&self) -> io::Result<()> {
        let file = self.0.tail.lock().file.clone();
        self.sync_file(&*file)
    }

    fn sync_file(&self, file: &dyn File) -> io::Result<()> {
        file.sync().inspect_err(|_| self.0.has_failed_sync.store(true, Ordering::SeqCst))?;
        if self.0.has_failed_sync.load(Ordering::SeqCst) {
            return Err(io::Error::other("an earlier sync of the segment log failed; restart the node"));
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
        if segments.open_files.len() >= MAX_OPEN_FILE_COUNT {
            segments.open_files.pop_first();
        }
        let file = self.0.directory.open_file(&format_file_name(segment))?;
        segments.open_files.insert(segment, file.clone());
        Ok(file)
    }

    /// Returns the payload at `location`. The error kind is `NotFound` if its segment was removed.
    pub fn read(&self, location: RecordLocation) -> io::Result<Bytes> {
        let RecordLocation { segment, offset, length } = location;
        let mut record = self.open_segment(segment)?.read_at(offset.into(), HEADER_LENGTH + length as usize)?;
        split_record(&mut record).filter(|_| record.is_empty()).ok_or_else(|| create_corruption_error(segment, offset))
    }

    /// Returns every record of `segment`. The payloads share one buffer of the segment's size.
    pub fn read_segment(&self, segment: u32) -> io::Result<Vec<(RecordLocation, Bytes)>> {
        let file = self.open_segment(segment)?;
        let file_length = {
            let tail = self.0.tail.lock();
            if tail.segment == segment { tail.length } else { file.get_length()? }
        } as usize;
        let mut remainder = file.read_at(0, file_length)?;
        let mut records = Vec::new();
        while !remainder.is_empty() {
            let offset = (file_length - remainder.len()) as u32;
            let payload = split_record(&mut remainder).ok_or_else(|| create_corruption_error(segment, offset))?;
            records.push((RecordLocation { segment, offset, length: payload.len() as u32 }, payload));
        }
        Ok(records)
    }

    /// Returns the segment numbers in ascending order. The last one receives appends.
    pub fn list_segments(&self) -> Vec<u32> {
        self.0.segments.lock().numbers.iter().copied().collect()
    }

    /// Deletes `segment`, unless it is the last one.
    pub fn remove_segment(&self, segment: u32) -> io::Result<()> {
        let mut segments = self.0.segments.lock();
        if segments.numbers.last() == Some(&segment) || !segments.numbers.remove(&segment) {
            return Ok(());
        }
        segments.open_files.remove(&segment);
        drop(segments);
        self.0.directory.remove_file(&format_file_name(segment))
    }

    /// Deletes the segments below `first_retained_segment`, oldest first.
    pub fn remove_segments_below(&self, first_retained_segment: u32) -> io::Result<()> {
        let segments = self.list_segments().into_iter();
        segments
            .take_while(|&segment| segment < first_retained_segment)
            .try_for_each(|segment| self.remove_segment(segment))
    }
}
