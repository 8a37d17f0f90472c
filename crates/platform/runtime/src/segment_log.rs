//! An append-only log of checksummed records, split into numbered segment files that are pruned by deletion.
//!
//! It suits bulk data that an LSM tree would rewrite several times. A record is its length (4 bytes, little-endian),
//! the XXH3 checksum of its payload (8 bytes) and the payload. The format version is in the file name. A segment is
//! synced before its successor is created, so only the last one can have a torn tail, which `open` truncates.
//! A manifest lists the segments and their synced lengths, which reveals a deleted or truncated one.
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
const MANIFEST_NAME: &str = "segments.v1";
const HEADER_LENGTH: usize = 12;
const SECTOR_LENGTH: usize = 4096;
const MAX_OPEN_FILE_COUNT: usize = 64;
/// Bounds the bytes that are hashed in search of the records after a corrupt one, as a multiple of the segment's length.
const MAX_SEARCH_FACTOR: usize = 64;

/// The length that each segment has at least.
type Manifest = BTreeMap<u32, u64>;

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

impl RecordLocation {
    /// Returns the offset after the record.
    pub fn get_end(&self) -> u64 {
        u64::from(self.offset) + HEADER_LENGTH as u64 + u64::from(self.length)
    }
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

fn format_file_name(segment: u32) -> String {
    format!("{segment:010}{FILE_SUFFIX}")
}

/// Returns the first `length` bytes of `file`, with zeros for each unreadable sector, and the offset of the first one.
fn read_sectors(file: &dyn File, length: u64) -> io::Result<(Bytes, Option<u64>)> {
    let is_damage = |error: &io::Error| error.kind() == io::ErrorKind::InvalidData;
    match file.read_at(0, length as usize) {
        Err(error) if is_damage(&error) => {}
        result => return Ok((result?, None)),
    }
    let (mut contents, mut unreadable_offset) = (vec![0; length as usize], None);
    for (offset, sector) in (0..).step_by(SECTOR_LENGTH).zip(contents.chunks_mut(SECTOR_LENGTH)) {
        match file.read_at(offset, sector.len()) {
            Err(error) if is_damage(&error) => unreadable_offset = unreadable_offset.or(Some(offset)),
            result => sector.copy_from_slice(&result?),
        }
    }
    Ok((contents.into(), unreadable_offset))
}

/// Removes one intact record from the front of `bytes` and returns its payload.
fn split_record(bytes: &mut Bytes) -> Option<Bytes> {
    let mut header = bytes.get(..HEADER_LENGTH)?;
    let (end, checksum) = (HEADER_LENGTH + header.get_u32_le() as usize, header.get_u64_le());
    (xxh3_64(bytes.get(HEADER_LENGTH..end)?) == checksum).then(|| bytes.split_to(end).split_off(HEADER_LENGTH))
}

/// Returns the records of `segment`, whose contents are `bytes`, and the offset of the first corrupt one.
fn parse_records(segment: u32, bytes: Bytes) -> (Vec<(RecordLocation, Bytes)>, Option<u32>) {
    let (total_length, mut remainder) = (bytes.len(), bytes);
    let (mut records, mut corrupt_offset, mut search_budget) = (Vec::new(), None, MAX_SEARCH_FACTOR * total_length);
    while !remainder.is_empty() && search_budget > 0 {
        let offset = (total_length - remainder.len()) as u32;
        if let Some(payload) = split_record(&mut remainder) {
            records.push((RecordLocation { segment, offset, length: payload.len() as u32 }, payload));
            continue;
        }
        corrupt_offset.get_or_insert(offset);
        let claimed_length = remainder.first_chunk().map_or(0, |&length| u32::from_le_bytes(length) as usize);
        if claimed_length < remainder.len() {
            search_budget = search_budget.saturating_sub(claimed_length);
        }
        remainder.advance(1);
    }
    (records, corrupt_offset)
}

impl SegmentLog {
    /// Opens or creates the log in `directory`. A new segment starts once the last one has `segment_size_bytes`.
    ///
    /// A corrupt record looks like a torn write, so nothing is truncated up to `last_synced`, the newest location that
    /// the caller has stored. The records after a corrupt one then survive, and no stored location is assigned again.
    /// A missing or short segment, or a corrupt record in the last one, is reported as damage to `directory`.
    pub fn open(
        directory: Directory,
        segment_size_bytes: u32,
        last_synced: Option<RecordLocation>,
    ) -> io::Result<Self> {
        let mut numbers: BTreeSet<u32> =
            directory.list_files()?.iter().filter_map(|name| name.strip_suffix(FILE_SUFFIX)?.parse().ok()).collect();
        let stored_manifest: Option<Manifest> = directory.read_manifest(MANIFEST_NAME)?;
        let mut expected = stored_manifest.clone().unwrap_or_default();
        // A segment with a successor may have been pruned, and otherwise has its whole length in the manifest.
        if let Some(RecordLocation { segment, offset, length }) = last_synced
            && expected.keys().chain(&numbers).all(|&number| number <= segment)
        {
            let synced_length = expected.entry(segment).or_default();
            *synced_length = (*synced_length).max(u64::from(offset) + HEADER_LENGTH as u64 + u64::from(length));
        }
        let (mut manifest, mut damage) = (Manifest::new(), BTreeMap::new());
        for &number in &numbers {
            manifest.insert(number, directory.open_file(&format_file_name(number))?.get_length()?);
        }
        for (&number, &expected_length) in &expected {
            match manifest.get(&number) {
                None => damage.insert(number, "the file is missing".to_owned()),
                Some(&length) if length < expected_length => {
                    damage.insert(number, format!("expected at least {expected_length} bytes, actual {length}"))
                }
                Some(_) => None,
            };
        }

        let segment = numbers.last().max(expected.keys().last()).copied().unwrap_or(0);
        numbers.insert(segment);
        let file = directory.open_file(&format_file_name(segment))?;
        let synced_length = expected.get(&segment).copied().unwrap_or(0);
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
        manifest.insert(segment, synced_length);
        for (&number, cause) in &damage {
            let error = directory.report_damage(&format_file_name(number), cause);
            tracing::warn!(%error, "a segment has lost synced records");
            // The next start must report it again, unless the caller accepts the loss.
            manifest.extend(expected.get_key_value(&number));
        }
        if stored_manifest.is_none_or(|stored| stored.keys().ne(manifest.keys())) {
            directory.write_manifest(MANIFEST_NAME, &manifest)?;
        }
        Ok(Self(Arc::new(Inner {
            directory,
            segment_size_bytes,
            tail: Mutex::new(Tail { segment, file, length }),
            segments: Mutex::new(Segments { numbers, ..Segments::default() }),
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
        self.update_manifest(&lengths)
    }

    /// Durably sets the length of each segment in `changes`, or removes it.
    fn update_manifest(&self, changes: &[(u32, Option<u64>)]) -> io::Result<()> {
        let mut manifest = self.0.manifest.lock();
        let mut updated = manifest.clone();
        for &(segment, length) in changes {
            match length {
                Some(length) => updated.insert(segment, length),
                None => updated.remove(&segment),
            };
        }
        self.0.directory.write_manifest(MANIFEST_NAME, &updated)?;
        *manifest = updated;
        Ok(())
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

    /// Syncs the last segment, unless it is empty, and appends later records to a new one.
    pub fn close_segment(&self) -> io::Result<()> {
        let mut tail = self.0.tail.lock();
        if tail.length == 0 { Ok(()) } else { self.start_next_segment(&mut tail) }
    }

    fn start_next_segment(&self, tail: &mut Tail) -> io::Result<()> {
        self.sync_file(&*tail.file)?;
        let segment = tail.segment + 1;
        let file = self.0.directory.open_file(&format_file_name(segment))?;
        self.update_manifest(&[(tail.segment, Some(tail.length)), (segment, Some(0))])?;
        *tail = Tail { segment, file, length: 0 };
        self.0.segments.lock().numbers.insert(segment);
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
        let (records, corrupt_offset) = parse_records(segment, self.read_contents(segment)?);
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
            let Some(&expected) = manifest.get(&segment) else { return Ok(0) };
            (directory.contains_entry(&name)?, expected)
        };
        if !is_present {
            return Err(directory.report_damage(&name, "the file is missing"));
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

    /// Returns whether `segment` exists.
    pub fn contains_segment(&self, segment: u32) -> bool {
        self.0.segments.lock().numbers.contains(&segment)
    }

    /// Returns the segment numbers in ascending order. The last one receives appends.
    pub fn list_segments(&self) -> Vec<u32> {
        self.0.segments.lock().numbers.iter().copied().collect()
    }

    /// Deletes `segment`, unless it is the last one.
    pub fn remove_segment(&self, segment: u32) -> io::Result<()> {
        if self.0.segments.lock().numbers.last() == Some(&segment) || !self.contains_segment(segment) {
            return Ok(());
        }
        self.update_manifest(&[(segment, None)])?;
        let mut segments = self.0.segments.lock();
        segments.numbers.remove(&segment);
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
