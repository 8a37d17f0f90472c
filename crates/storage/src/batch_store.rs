//! Batches on disk, by digest. Every method blocks on the disk.
//!
//! An upload costs one append to a segment log and one sync. The newest segments are indexed in memory, and scanned
//! again after a restart. A full segment's index moves to the key-value store, so neither memory nor restart time grows
//! with history.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Batch, ChainId, Hash, Hashable, Height, codec};
use interlane_runtime::{Keyspace, RecordLocation, Runtime, SegmentLog, Store, WriteBatch};
use parking_lot::Mutex;
use tracing::warn;

use crate::corruption::count_corrupt_read;
use crate::retention::Progress;

/// Version of every record, value and descriptor file that this crate stores.
const FORMAT_VERSION: u8 = 1;
const LOCATION_PREFIX: &[u8] = b"l";
const SUMMARY_PREFIX: &[u8] = b"s";
const PROGRESS_KEY: &[u8] = b"p";
/// The location of the newest record when the progress was written.
const TAIL_KEY: &[u8] = b"t";
/// Index entries in one commit. The store is shared with the validator, whose writes wait for a commit.
const COMMIT_ENTRY_COUNT: usize = 512;

/// Stands for the chain of a batch whose record was corrupt. No chain has this id.
pub(crate) const UNKNOWN_CHAIN: ChainId = ChainId(0);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchRecord {
    pub chain: ChainId,
    pub digest: Hash,
    /// The highest base height at which this copy can have been ordered.
    pub last_height: Height,
    pub batch: Batch,
}

/// What decides whether a full segment can be deleted.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentSummary {
    pub segment: u32,
    /// The highest [`BatchRecord::last_height`] of each chain.
    pub last_heights: BTreeMap<ChainId, Height>,
}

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
}

impl BatchStore {
    /// Opens the store. If synced batches are lost, it resets the progress, so that repair fetches them again.
    pub fn open(runtime: &Runtime, segment_size_bytes: u32) -> io::Result<Self> {
        let store = runtime.open_store()?;
        let keyspace = store.open_keyspace("batches")?;
        let tail = keyspace.get(TAIL_KEY)?.map(|tail| decode_stored(&tail)).transpose()?;
        let directory = runtime.open_directory("batches")?.without_damage_reports();
        let log = SegmentLog::open(directory, segment_size_bytes, tail)?;
        let batches = Self { log, keyspace, store, recent: Mutex::default(), tail: Mutex::default() };

        let mut damaged_segments = BTreeSet::from_iter(batches.log.damaged_segments().iter().copied());
        for summary in batches.iter_summaries() {
            damaged_segments.extend(Some(summary?.segment).filter(|&segment| !batches.log.contains_segment(segment)));
        }
        if !damaged_segments.is_empty() {
            batches.reset_progress()?;
            damaged_segments.iter().try_for_each(|&segment| batches.remove_index(segment))?;
            batches.store.sync()?;
            batches.log.accept_damage()?;
        }
        for segment in batches.log.list_segments() {
            if batches.keyspace.get(create_summary_key(segment))?.is_none() {
                batches.index_segment(segment)?;
            }
        }
        Ok(batches)
    }

    /// Indexes the intact records of `segment`, which has no summary.
    fn index_segment(&self, segment: u32) -> io::Result<()> {
        let (records, has_corrupt_records) = self.log.read_intact_records(segment)?;
        if has_corrupt_records {
            self.reset_progress()?;
        }
        for (location, payload) in records {
            match decode_stored::<BatchRecord>(&payload) {
                Ok(record) if !has_corrupt_records || record.batch.compute_hash() == record.digest => {
                    self.index_record(location, &record);
                }
                Err(error) if !has_corrupt_records => return Err(error),
                _ => {}
            }
        }
        // A segment without records gets a summary too, and is then pruned.
        self.recent.lock().entry(segment).or_default();
        // After a loss of the store, the indexes of all segments would not fit in memory.
        self.flush_indexes()
    }

    fn remove_index(&self, segment: u32) -> io::Result<()> {
        let mut writes = WriteBatch::new();
        writes.remove(&self.keyspace, create_summary_key(segment));
        for digest in self.list_digests(segment)? {
            writes.remove(&self.keyspace, create_location_key(digest, segment));
        }
        self.store.commit(writes)
    }

    fn reset_progress(&self) -> io::Result<()> {
        warn!("synced batches are lost; comparing the storage with the base layer again");
        count_corrupt_read();
        self.write_progress(&Progress::default())
    }

    /// Removes the newest copy of the batch with `digest` from the index, together with the stored progress.
    pub fn discard_batch(&self, digest: Hash) -> io::Result<()> {
        let Some(RecordLocation { segment, .. }) = self.find_location(digest)? else { return Ok(()) };
        self.reset_progress()?;
        self.recent.lock().get_mut(&segment).map(|index| index.locations.remove(&digest));
        let mut writes = WriteBatch::new();
        writes.remove(&self.keyspace, create_location_key(digest, segment));
        self.store.commit(writes)
    }

    /// Stores `records` durably. There must be only one caller at a time.
    pub fn append_records(&self, records: &[BatchRecord]) -> io::Result<()> {
        let locations = self.log.append_all(&records.iter().map(encode_stored).collect::<Vec<_>>())?;
        self.log.sync()?;
        locations.into_iter().zip(records).for_each(|(location, record)| self.index_record(location, record));
        Ok(())
    }

    fn index_record(&self, location: RecordLocation, record: &BatchRecord) {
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
        let Some(summary) = self.keyspace.get(create_summary_key(segment))? else { return Ok(false) };
        Ok(reaches_height(&decode_stored::<SegmentSummary>(&summary)?.last_heights))
    }

    /// Returns the batch with `digest`. An unreadable copy counts as absent, and causes a call of `report_corruption`.
    pub fn read_batch(&self, digest: Hash, report_corruption: impl FnOnce()) -> io::Result<Option<Batch>> {
        let Some(location) = self.find_location(digest)? else { return Ok(None) };
        let record = self.log.read(location).and_then(|payload| decode_stored::<BatchRecord>(&payload));
        if record.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::InvalidData) {
            report_corruption();
        }
        Ok(record.ok().map(|record| record.batch))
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
        for (segment, SegmentIndex { last_heights, locations }) in full {
            for entries in Vec::from_iter(BTreeMap::from_iter(locations)).chunks(COMMIT_ENTRY_COUNT) {
                let mut writes = WriteBatch::new();
                for (digest, location) in entries {
                    writes.insert(&self.keyspace, create_location_key(*digest, segment), encode_stored(location));
                }
                self.store.commit(writes)?;
            }
            self.write_value(&create_summary_key(segment), &SegmentSummary { segment, last_heights })?;
            self.recent.lock().remove(&segment);
        }
        Ok(())
    }

    pub fn iter_summaries(&self) -> impl Iterator<Item = io::Result<SegmentSummary>> {
        self.keyspace.scan_prefix(SUMMARY_PREFIX).map(|entry| decode_stored(&entry?.1))
    }

    /// Deletes a segment that has a summary. After a crash in between, the segment is indexed and deleted again.
    pub fn remove_segment(&self, segment: u32) -> io::Result<()> {
        let mut writes = WriteBatch::new();
        writes.remove(&self.keyspace, create_summary_key(segment));
        // A corrupt segment must not stop all pruning. Its index entries stay, and lead to no record.
        let records = self.log.read_segment(segment).inspect_err(|error| warn!(%error, "pruning a corrupt segment"));
        for (_, payload) in records.unwrap_or_default() {
            writes.remove(&self.keyspace, create_location_key(decode_stored::<BatchRecord>(&payload)?.digest, segment));
            if writes.len() >= COMMIT_ENTRY_COUNT {
                self.store.commit(std::mem::take(&mut writes))?;
            }
        }
        self.store.commit(writes)?;
        self.store.sync()?;
        self.log.remove_segment(segment)
    }

    pub fn read_progress(&self) -> io::Result<Progress> {
        self.keyspace.get(PROGRESS_KEY)?.map_or_else(|| Ok(Progress::default()), |value| decode_stored(&value))
    }

    pub fn write_progress(&self, progress: &Progress) -> io::Result<()> {
        let mut writes = WriteBatch::new();
        writes.insert(&self.keyspace, PROGRESS_KEY, encode_stored(progress));
        match *self.tail.lock() {
            Some(tail) => writes.insert(&self.keyspace, TAIL_KEY, encode_stored(&tail)),
            None => writes.remove(&self.keyspace, TAIL_KEY),
        }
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

pub(crate) fn encode_stored(value: &impl BorshSerialize) -> Vec<u8> {
    codec::encode_versioned(FORMAT_VERSION, value)
}

pub(crate) fn decode_stored<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<T> {
    codec::decode_versioned(FORMAT_VERSION, bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
