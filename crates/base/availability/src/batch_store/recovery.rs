//! Opens the store, and brings its index in line with the newest segments.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use interlane_runtime::{RecordLocation, Runtime, SegmentLog, WriteBatch};

use super::{
    BatchStore, COMMIT_ENTRY_COUNT, IS_INDEXED_KEY, LOCATION_PREFIX, TAIL_KEY, UNINDEXED_PREFIX, create_height_key,
    create_length_key, create_location_key, create_summary_key, create_unindexed_key, decode_header, decode_stored,
};

impl BatchStore {
    /// Opens the store. If synced batches are lost, it resets the progress, so that repair fetches them again.
    pub fn open(runtime: &Runtime, segment_size_bytes: u32) -> io::Result<Self> {
        let store = runtime.open_store()?;
        let keyspace = store.open_keyspace("batches")?;
        let tail = keyspace.get(TAIL_KEY)?.map(|tail| decode_stored(&tail)).transpose()?;
        let directory = runtime.open_directory("batches")?.without_damage_reports();
        let log = SegmentLog::open(directory, segment_size_bytes, tail)?;
        let (recent, tail, pruning_cursor) = Default::default();
        let batches = Self { log, keyspace, store, recent, tail, pruning_cursor };

        // Otherwise this is the first start after an upgrade or a loss of the store, which checks every segment.
        let is_indexed = batches.read_value::<bool>(IS_INDEXED_KEY)?;
        let mut first_checked = 0;
        if is_indexed {
            let newest = batches.iter_summaries(0).next_back().transpose()?.map_or(0, |summary| summary.segment);
            first_checked =
                newest.min(batches.log.get_last_segment()).saturating_sub(SegmentLog::CHECKED_SEGMENT_COUNT);
        } else {
            batches.upgrade_summaries()?;
        }
        let mut damaged_segments = BTreeSet::from_iter(batches.log.damaged_segments().iter().copied());
        damaged_segments.extend(batches.list_incomplete_segments(first_checked)?);
        if !damaged_segments.is_empty() {
            batches.reset_progress()?;
            damaged_segments.iter().try_for_each(|&segment| batches.remove_index(segment))?;
            batches.store.sync()?;
            batches.log.accept_damage()?;
        }
        let mut segments = BTreeSet::from_iter(batches.log.iter_segments_from(first_checked));
        for entry in batches.keyspace.scan_prefix(UNINDEXED_PREFIX) {
            segments.insert(decode_stored(&entry?.1)?);
        }
        for segment in segments {
            if !batches.log.contains_segment(segment) {
                batches.remove_value(&create_unindexed_key(segment))?;
            } else if batches.keyspace.get(create_summary_key(segment))?.is_none() {
                batches.index_segment(segment)?;
            }
        }
        if !is_indexed {
            batches.write_value(IS_INDEXED_KEY, &true)?;
        }
        Ok(batches)
    }

    /// Adds the lengths and heights that earlier releases did not store. After a crash the call may be repeated.
    fn upgrade_summaries(&self) -> io::Result<()> {
        let (mut derived_lengths, mut writes) = (BTreeMap::<u32, u64>::new(), WriteBatch::new());
        for summary in self.iter_summaries(0) {
            let summary = summary?;
            writes.insert(&self.keyspace, create_height_key(summary.get_position()), []);
            if writes.len() >= COMMIT_ENTRY_COUNT {
                self.store.commit(std::mem::take(&mut writes))?;
            }
            if self.keyspace.get(create_length_key(summary.segment))?.is_none() {
                derived_lengths.insert(summary.segment, 0);
            }
        }
        self.store.commit(writes)?;
        if !derived_lengths.is_empty() {
            for entry in self.keyspace.scan_prefix(LOCATION_PREFIX) {
                let location: RecordLocation = decode_stored(&entry?.1)?;
                derived_lengths.entry(location.segment).and_modify(|length| *length = location.get_end().max(*length));
            }
        }
        derived_lengths
            .into_iter()
            .try_for_each(|(segment, length)| self.write_value(&create_length_key(segment), &length))
    }

    /// Returns the segments whose stored index is newer than their file, as in a file-by-file copy of a running node.
    ///
    /// It checks those from `first_segment` on, and the oldest ones, which may have been pruned after the store was copied.
    fn list_incomplete_segments(&self, first_segment: u32) -> io::Result<Vec<u32>> {
        let (last_segment, mut incomplete) = (self.log.get_last_segment(), Vec::new());
        for summary in self.iter_summaries(0) {
            match summary?.segment {
                segment if self.log.contains_segment(segment) => break,
                segment => incomplete.push(segment),
            }
        }
        for summary in self.iter_summaries(first_segment) {
            let segment = summary?.segment;
            // A segment gets its summary only once it has a successor.
            if segment == last_segment
                || self.log.find_segment_length(segment)? < Some(self.read_value(&create_length_key(segment))?)
            {
                incomplete.push(segment);
            }
        }
        Ok(incomplete)
    }

    /// Indexes the intact records of `segment`, which has no summary.
    fn index_segment(&self, segment: u32) -> io::Result<()> {
        let (records, has_corrupt_records) = self.log.read_intact_records(segment)?;
        if has_corrupt_records {
            self.reset_progress()?;
        }
        for (location, payload) in records {
            if let Some(record) = decode_header(&payload, has_corrupt_records)? {
                self.index_record(location, record);
            }
        }
        // A segment without records gets a summary too, and is then pruned.
        self.recent.lock().entry(segment).or_default();
        // After a loss of the store, the indexes of all segments would not fit in memory.
        self.flush_indexes()
    }

    pub(super) fn remove_index(&self, segment: u32) -> io::Result<()> {
        let mut writes = self.prepare_summary_removal(segment)?;
        // The length is stored before any location.
        if self.keyspace.get(create_length_key(segment))?.is_some() {
            for digest in self.list_digests(segment)? {
                writes.remove(&self.keyspace, create_location_key(digest, segment));
            }
        }
        self.store.commit(writes)
    }
}
