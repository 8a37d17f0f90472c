//! Batches on disk, by digest. Every method blocks on the disk.
//!
//! An upload costs one append to a segment log and one sync. The newest segments are indexed in memory, and scanned
//! again after a restart. A full segment's index moves to the key-value store, so neither memory nor restart time grows
//! with history.

mod pruning;
mod record;
mod recovery;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Batch, ChainId, Hash, Height, codec};
use interlane_runtime::{Keyspace, RecordLocation, SegmentLog, Store, WriteBatch};
use interlane_wire::storage::{BatchList, ListedBatch};
use parking_lot::Mutex;
use tracing::warn;

use self::pruning::PruningCursor;
pub(crate) use self::record::BatchRecord;
use self::record::{RecordHeader, decode_header, encode_records};
use crate::corruption::count_corrupt_read;
use crate::progress::{Gap, Position, StorageProgress};

/// Version of every value and descriptor file that this crate stores. The records of batches have their own.
const FORMAT_VERSION: u8 = 1;
const LOCATION_PREFIX: &[u8] = b"l";
const SUMMARY_PREFIX: &[u8] = b"s";
/// Precedes the number of a segment with a summary. The value is the end of its last indexed record.
const LENGTH_PREFIX: &[u8] = b"e";
/// Precedes the highest last height in a summary, and its segment. The value is empty.
const HEIGHT_PREFIX: &[u8] = b"z";
/// Precedes the number of a segment whose summary has been removed, and that a start must index if it still exists.
const UNINDEXED_PREFIX: &[u8] = b"x";
/// Present once every segment below the newest summary has a summary with its length and height, or is marked as
/// unindexed. Earlier releases lack it.
const IS_INDEXED_KEY: &[u8] = b"i";
const PROGRESS_KEY: &[u8] = b"p";
/// Holds [`StorageProgress::gap`], in [`GAP_VERSION`].
const GAP_KEY: &[u8] = b"g";
/// Earlier releases refuse it. They must, because the keys by which they decided what to prune are no longer updated.
const GAP_VERSION: u8 = 2;
/// Whether the progress is that of a node without retention. Earlier releases, whose repair could skip batches, lack it.
const IS_ARCHIVE_KEY: &[u8] = b"a";
/// The storage groups that the progress covers. Absent while they are those of the genesis.
const GROUPS_KEY: &[u8] = b"m";
/// The location of the newest record when the progress was written.
const TAIL_KEY: &[u8] = b"t";
/// Index entries in one commit. The store is shared with the validator, whose writes wait for a commit.
const COMMIT_ENTRY_COUNT: usize = 512;
/// A [`BatchList`] ends at this many batches, or after the segment with which this many bytes have been read.
const MAX_LISTED_BATCHES: usize = 65_536;
const MAX_LISTED_BYTES: usize = 16 << 20;

/// Stands for the chain of a batch whose record was corrupt. No chain has this id.
pub(crate) const UNKNOWN_CHAIN: ChainId = ChainId(0);

/// What decides whether a full segment can be deleted.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentSummary {
    pub segment: u32,
    /// The highest [`BatchRecord::last_height`] of each chain.
    pub last_heights: BTreeMap<ChainId, Height>,
}

impl SegmentSummary {
    fn get_position(&self) -> HeightPosition {
        (self.last_heights.values().copied().max().unwrap_or(0), self.segment)
    }
}

/// A key under [`HEIGHT_PREFIX`].
type HeightPosition = (Height, u32);

#[derive(Clone, Default)]
struct SegmentIndex {
    last_heights: BTreeMap<ChainId, Height>,
    locations: HashMap<Hash, RecordLocation>,
}

pub(crate) struct BatchStore {
    pub log: SegmentLog,
    store: Store,
    keyspace: Keyspace,
    /// The segments that have no summary in `keyspace`.
    recent: Mutex<BTreeMap<u32, SegmentIndex>>,
    /// The location of the newest synced record.
    tail: Mutex<Option<RecordLocation>>,
    pruning_cursor: Mutex<PruningCursor>,
}

impl BatchStore {
    /// Returns the removal of the summary of `segment`, after which a start indexes that segment again.
    fn prepare_summary_removal(&self, segment: u32) -> io::Result<WriteBatch> {
        let mut writes = WriteBatch::new();
        if let Some(summary) = self.read_summary(segment)? {
            writes.remove(&self.keyspace, create_height_key(summary.get_position()));
        }
        writes.remove(&self.keyspace, create_summary_key(segment));
        writes.remove(&self.keyspace, create_length_key(segment));
        writes.insert(&self.keyspace, create_unindexed_key(segment), encode_stored(&segment));
        Ok(writes)
    }

    fn reset_progress(&self) -> io::Result<()> {
        warn!("synced batches are lost; comparing the storage with the base layer again");
        count_corrupt_read();
        self.write_progress(&StorageProgress::default())
    }

    /// Removes the newest copy of the batch with `digest` from the index, together with the stored progress.
    pub fn discard_batch(&self, digest: Hash) -> io::Result<()> {
        let Some(RecordLocation { segment, .. }) = self.find_location(digest)? else { return Ok(()) };
        self.reset_progress()?;
        self.recent.lock().get_mut(&segment).map(|index| index.locations.remove(&digest));
        self.remove_value(&create_location_key(digest, segment))
    }

    /// Stores `records` durably. There must be only one caller at a time.
    pub fn append_records(&self, records: &[BatchRecord]) -> io::Result<()> {
        let locations = self.log.append_all(&encode_records(records)?)?;
        self.log.sync()?;
        locations
            .into_iter()
            .zip(records)
            .for_each(|(location, record)| self.index_record(location, record.to_header()));
        Ok(())
    }

    fn index_record(&self, location: RecordLocation, record: RecordHeader) {
        *self.tail.lock() = Some(location);
        let mut recent = self.recent.lock();
        let index = recent.entry(location.segment).or_default();
        index.locations.insert(record.digest, location);
        let last_height = index.last_heights.entry(record.chain).or_default();
        *last_height = record.last_height.max(*last_height);
    }

    /// Returns whether a copy of the batch with `digest` is kept for as long as the input of `chain` at `height` is.
    ///
    /// A copy from an earlier upload of the same bytes, or from one for another chain, can be pruned before that.
    pub fn retains_batch(&self, digest: Hash, chain: ChainId, height: Height) -> io::Result<bool> {
        let Some(RecordLocation { segment, .. }) = self.find_location(digest)? else { return Ok(false) };
        let reaches_height = |last_heights: &BTreeMap<ChainId, Height>| {
            [chain, UNKNOWN_CHAIN].iter().any(|chain| last_heights.get(chain).is_some_and(|&last| last >= height))
        };
        if let Some(index) = self.recent.lock().get(&segment) {
            return Ok(reaches_height(&index.last_heights));
        }
        Ok(self.read_summary(segment)?.is_some_and(|summary| reaches_height(&summary.last_heights)))
    }

    /// Returns the batch with `digest`. A corrupt copy counts as absent, and causes a call of `report_corruption`.
    pub fn read_batch(&self, digest: Hash, report_corruption: impl FnOnce()) -> io::Result<Option<Batch>> {
        let Some(location) = self.find_location(digest)? else { return Ok(None) };
        match self.log.read(location).and_then(|payload| BatchRecord::decode(&payload)) {
            Ok(record) if record.digest == digest => return Ok(Some(record.batch)),
            // The segment has just been pruned.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error),
            _ => report_corruption(),
        }
        Ok(None)
    }

    /// Returns the page at `cursor` of the intact batches whose last height is at least `min_height`.
    pub fn list_batches(&self, min_height: Height, cursor: u64) -> io::Result<BatchList> {
        let to_cursor = |segment: u32, offset: u32| u64::from(segment) << u32::BITS | u64::from(offset);
        let is_listed =
            |last_heights: &BTreeMap<ChainId, Height>| last_heights.values().any(|&last| last >= min_height);
        // An index leaves memory only after its summary is stored, so this order misses no segment.
        let mut segments = BTreeSet::from_iter(
            self.recent.lock().iter().filter(|(_, index)| is_listed(&index.last_heights)).map(|(&segment, _)| segment),
        );
        for position in self.iter_positions((min_height, 0)) {
            segments.extend(Some(position?.1).filter(|&segment| self.log.contains_segment(segment)));
        }
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        for segment in segments.into_iter().filter(|&segment| to_cursor(segment, u32::MAX) >= cursor) {
            if byte_count >= MAX_LISTED_BYTES {
                return Ok(BatchList { batches, next_cursor: Some(to_cursor(segment, 0)) });
            }
            let (records, has_corrupt_records) = self.log.read_intact_records(segment)?;
            for (location, payload) in records {
                let position = to_cursor(segment, location.offset);
                if batches.len() == MAX_LISTED_BATCHES {
                    return Ok(BatchList { batches, next_cursor: Some(position) });
                }
                byte_count += payload.len();
                if position >= cursor
                    && let Some(RecordHeader { chain, digest, last_height }) =
                        decode_header(&payload, has_corrupt_records)?
                    && last_height >= min_height
                {
                    batches.push(ListedBatch { chain, digest, last_height });
                }
            }
        }
        Ok(BatchList { batches, next_cursor: None })
    }

    fn find_location(&self, digest: Hash) -> io::Result<Option<RecordLocation>> {
        if let Some(&location) = self.recent.lock().values().rev().find_map(|index| index.locations.get(&digest)) {
            return Ok(Some(location));
        }
        let newest = self.keyspace.scan_prefix([LOCATION_PREFIX, digest.as_slice()].concat()).next_back();
        let location: Option<RecordLocation> = newest.map(|entry| decode_stored(&entry?.1)).transpose()?;
        Ok(location.filter(|location| self.log.contains_segment(location.segment)))
    }

    /// Returns the digests of the batches in `segment`, without reading it. This scans the whole index.
    pub fn list_digests(&self, segment: u32) -> io::Result<Vec<Hash>> {
        if let Some(index) = self.recent.lock().get(&segment) {
            return Ok(Vec::from_iter(BTreeSet::from_iter(index.locations.keys().copied())));
        }
        let mut digests = Vec::new();
        for entry in self.keyspace.scan_prefix(LOCATION_PREFIX) {
            digests
                .extend(entry?.0[LOCATION_PREFIX.len()..].strip_suffix(&segment.to_be_bytes()).map(Hash::from_slice));
        }
        Ok(digests)
    }

    /// Moves the indexes of full segments from memory to the store.
    pub fn flush_indexes(&self) -> io::Result<()> {
        let full: Vec<_> =
            self.recent.lock().iter().rev().skip(1).map(|(&segment, index)| (segment, index.clone())).collect();
        // A start finds the segments without a summary after the newest one that has one.
        for (segment, SegmentIndex { last_heights, locations }) in full.into_iter().rev() {
            let length = locations.values().map(RecordLocation::get_end).max().unwrap_or(0);
            self.write_value(&create_length_key(segment), &length)?;
            for entries in Vec::from_iter(BTreeMap::from_iter(locations)).chunks(COMMIT_ENTRY_COUNT) {
                let mut writes = WriteBatch::new();
                for (digest, location) in entries {
                    writes.insert(&self.keyspace, create_location_key(*digest, segment), encode_stored(location));
                }
                self.store.commit(writes)?;
            }
            let (summary, mut writes) = (SegmentSummary { segment, last_heights }, WriteBatch::new());
            writes.insert(&self.keyspace, create_summary_key(segment), encode_stored(&summary));
            writes.insert(&self.keyspace, create_height_key(summary.get_position()), []);
            if self.keyspace.get(create_unindexed_key(segment))?.is_some() {
                writes.remove(&self.keyspace, create_unindexed_key(segment));
            }
            self.store.commit(writes)?;
            let mut cursor = self.pruning_cursor.lock();
            cursor.first = cursor.first.min(summary.get_position());
            self.recent.lock().remove(&segment);
        }
        Ok(())
    }

    fn read_summary(&self, segment: u32) -> io::Result<Option<SegmentSummary>> {
        self.keyspace.get(create_summary_key(segment))?.map(|summary| decode_stored(&summary)).transpose()
    }

    fn iter_summaries(&self, first_segment: u32) -> impl DoubleEndedIterator<Item = io::Result<SegmentSummary>> {
        let entries = self.keyspace.scan_range(create_summary_key(first_segment)..=create_summary_key(u32::MAX));
        entries.map(|entry| decode_stored(&entry?.1))
    }

    fn iter_positions(&self, first: HeightPosition) -> impl Iterator<Item = io::Result<HeightPosition>> {
        let keys = create_height_key(first)..=create_height_key((Height::MAX, u32::MAX));
        self.keyspace.scan_range(keys).map(move |entry| {
            let (height, segment): ([u8; 8], [u8; 4]) = borsh::from_slice(&entry?.0[HEIGHT_PREFIX.len()..])?;
            Ok((Height::from_be_bytes(height), u32::from_be_bytes(segment)))
        })
    }

    pub fn read_progress(&self) -> io::Result<StorageProgress> {
        let position: Position = self.read_value(PROGRESS_KEY)?;
        let gap = match self.keyspace.get(GAP_KEY)? {
            // The gap of an earlier release starts with its position, and has no end.
            Some(bytes) if bytes.first() == Some(&FORMAT_VERSION) => Option::<Position>::deserialize(&mut &bytes[1..])?
                .map(|start| Gap { start, last_height: position.height }),
            Some(bytes) => codec::decode_versioned(GAP_VERSION, &bytes).map_err(io::Error::other)?,
            None => None,
        };
        Ok(StorageProgress { position, gap, ..StorageProgress::default() })
    }

    /// Resets the progress if the node now `is_archive`, and may have passed or pruned batches that it must keep.
    pub fn set_archive_mode(&self, is_archive: bool) -> io::Result<()> {
        if is_archive == self.read_value::<bool>(IS_ARCHIVE_KEY)? {
            return Ok(());
        }
        if is_archive {
            self.write_progress(&StorageProgress::default())?;
        }
        self.write_value(IS_ARCHIVE_KEY, &is_archive)
    }

    pub fn read_groups(&self) -> io::Result<Option<BTreeSet<u16>>> {
        self.read_value(GROUPS_KEY)
    }

    pub fn write_groups(&self, groups: &BTreeSet<u16>) -> io::Result<()> {
        self.write_value(GROUPS_KEY, &Some(groups))?;
        self.store.sync()
    }

    fn read_value<T: BorshDeserialize + Default>(&self, key: &[u8]) -> io::Result<T> {
        self.keyspace.get(key)?.map_or_else(|| Ok(T::default()), |value| decode_stored(&value))
    }

    pub fn write_progress(&self, progress: &StorageProgress) -> io::Result<()> {
        let mut writes = WriteBatch::new();
        writes.insert(&self.keyspace, PROGRESS_KEY, encode_stored(&progress.position));
        writes.insert(&self.keyspace, GAP_KEY, codec::encode_versioned(GAP_VERSION, &progress.gap));
        match *self.tail.lock() {
            Some(tail) => writes.insert(&self.keyspace, TAIL_KEY, encode_stored(&tail)),
            None => writes.remove(&self.keyspace, TAIL_KEY),
        }
        self.store.commit(writes)
    }

    fn remove_value(&self, key: &[u8]) -> io::Result<()> {
        let mut writes = WriteBatch::new();
        writes.remove(&self.keyspace, key);
        self.store.commit(writes)
    }

    fn write_value(&self, key: &[u8], value: &impl BorshSerialize) -> io::Result<()> {
        let mut writes = WriteBatch::new();
        writes.insert(&self.keyspace, key, encode_stored(value));
        self.store.commit(writes)
    }
}

/// Each copy of a batch has its own entry, so deleting a copy with an earlier expiry cannot hide another.
fn create_location_key(digest: Hash, segment: u32) -> Vec<u8> {
    [LOCATION_PREFIX, digest.as_slice(), &segment.to_be_bytes()].concat()
}

fn create_summary_key(segment: u32) -> Vec<u8> {
    [SUMMARY_PREFIX, &segment.to_be_bytes()].concat()
}

fn create_height_key((height, segment): HeightPosition) -> Vec<u8> {
    [HEIGHT_PREFIX, &height.to_be_bytes(), &segment.to_be_bytes()].concat()
}

fn create_unindexed_key(segment: u32) -> Vec<u8> {
    [UNINDEXED_PREFIX, &segment.to_be_bytes()].concat()
}

fn create_length_key(segment: u32) -> Vec<u8> {
    [LENGTH_PREFIX, &segment.to_be_bytes()].concat()
}

pub(crate) fn encode_stored(value: &impl BorshSerialize) -> Vec<u8> {
    codec::encode_versioned(FORMAT_VERSION, value)
}

pub(crate) fn decode_stored<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<T> {
    codec::decode_versioned(FORMAT_VERSION, bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
