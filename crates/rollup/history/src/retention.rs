//! Deletes old blocks, one segment at a time, and records since when outbox entries have been resolved.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_execution::BlockHeader;
use interlane_primitives::{ChainId, QueueId, codec};
use interlane_runtime::WriteBatch;

use crate::block_codec::decode_receipts;
use crate::chain::{BlockRange, HeaderRow};
use crate::error::Result;
use crate::tables::{Metadata, Tables, build_block_key, decode_value, encode_value, read_value};
use crate::{HashedReceipts, History};

/// Bounds the work of one sweep that finds nothing to delete.
const SWEEP_SEGMENT_COUNT: usize = 256;

/// The newest block that one chain has in one segment.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentUse {
    segment: u32,
    chain: ChainId,
    number: u64,
    timestamp_ms: u64,
}

impl SegmentUse {
    pub fn new(segment: u32, header: &BlockHeader) -> Self {
        Self { segment, chain: header.chain, number: header.number, timestamp_ms: header.timestamp_ms }
    }

    fn build_key(&self) -> Vec<u8> {
        Metadata::Segment.build_key(&codec::encode(&(self.segment, self.chain)))
    }

    pub fn write(&self, tables: &Tables, batch: &mut WriteBatch) {
        batch.insert(&tables.metadata, self.build_key(), encode_value(self));
    }

    /// Like [`Self::write`], for an old block in a segment that may hold later ones.
    pub fn write_if_newer(&self, tables: &Tables, batch: &mut WriteBatch) -> Result<()> {
        if read_value::<Self>(&tables.metadata, self.build_key())?.is_none_or(|known| known.number < self.number) {
            self.write(tables, batch);
        }
        Ok(())
    }
}

fn build_sample_key(timestamp_ms: u64) -> Vec<u8> {
    Metadata::ResolvedCounts.build_key(&timestamp_ms.to_be_bytes())
}

/// Returns the newest sample from before `timestamp_ms`.
pub(crate) fn read_resolved_counts(tables: &Tables, timestamp_ms: u64) -> Result<BTreeMap<QueueId, u64>> {
    let row =
        tables.metadata.scan_range(build_sample_key(0)..build_sample_key(timestamp_ms)).next_back().transpose()?;
    row.map_or(Ok(BTreeMap::new()), |(_, value)| decode_value(&value))
}

impl History {
    /// Stores that `counts` entries of each queue were resolved by `timestamp_ms`, unless the last sample is less than
    /// `interval_ms` older. Returns the newest sample from before `before_timestamp_ms`, and deletes the older ones.
    pub fn sample_resolved_counts(
        &self,
        counts: &BTreeMap<QueueId, u64>,
        timestamp_ms: u64,
        interval_ms: u64,
        before_timestamp_ms: u64,
    ) -> Result<BTreeMap<QueueId, u64>> {
        let (Tables { store, metadata, .. }, mut batch) = (&self.storage.tables, WriteBatch::new());
        let recent_keys = build_sample_key(timestamp_ms.saturating_sub(interval_ms) + 1)..=build_sample_key(u64::MAX);
        if metadata.scan_range(recent_keys).next().transpose()?.is_none() {
            batch.insert(metadata, build_sample_key(timestamp_ms), encode_value(counts));
        }
        let mut newest_row = None;
        for row in metadata.scan_range(build_sample_key(0)..build_sample_key(before_timestamp_ms)) {
            if let Some((key, _)) = newest_row.replace(row?) {
                batch.remove(metadata, key);
            }
        }
        store.commit(batch)?;
        store.sync()?;
        newest_row.map_or(Ok(BTreeMap::new()), |(_, value)| decode_value(&value))
    }

    /// Deletes the segments whose blocks are all older than `before_timestamp_ms`. Outbox queues are not affected.
    ///
    /// In a long history, a segment that follows newer ones is found only by a later call.
    pub fn prune_blocks(&self, before_timestamp_ms: u64) -> Result<()> {
        // Copied blocks are older than those of earlier segments, so a second sweep rotates through all segments.
        let next_segment = self.prune_segments_from(0, before_timestamp_ms)?;
        let mut cursor = self.storage.prune_cursor.lock();
        *cursor = match next_segment {
            Some(segment) => self.prune_segments_from(segment.max(*cursor), before_timestamp_ms)?.unwrap_or(0),
            None => 0,
        };
        Ok(())
    }

    /// Prunes from `first_segment` on until it has kept [`SWEEP_SEGMENT_COUNT`]. Returns the next segment, if there is one.
    fn prune_segments_from(&self, first_segment: u32, before_timestamp_ms: u64) -> Result<Option<u32>> {
        let (last_segment, mut kept_count) = (self.storage.log.get_last_segment(), 0);
        for segment in self.storage.log.iter_segments_from(first_segment).take_while(|&segment| segment < last_segment)
        {
            if kept_count == SWEEP_SEGMENT_COUNT {
                return Ok(Some(segment));
            } else if self.prune_segment(segment, before_timestamp_ms)? {
                self.request_compaction();
            } else {
                kept_count += 1;
            }
        }
        Ok(None)
    }

    /// Returns whether `segment` was old enough to delete.
    fn prune_segment(&self, segment: u32, before_timestamp_ms: u64) -> Result<bool> {
        let _guard = self.storage.write_lock.lock();
        let tables = &self.storage.tables;
        let rows = tables.metadata.scan_prefix(Metadata::Segment.build_key(&codec::encode(&segment)));
        let uses = rows.map(|row| decode_value(&row?.1)).collect::<Result<Vec<SegmentUse>>>()?;
        if uses.iter().any(|newest| newest.timestamp_ms >= before_timestamp_ms) {
            return Ok(false);
        }
        let chains = self.chains.lock().clone();
        // After a failed sync, a segment can hold records that no row refers to yet.
        let mut unsynced = chains.values().filter_map(|chain| chain.collect_unsynced()).flat_map(|data| data.blocks);
        if unsynced.any(|recent| recent.location.get().is_some_and(|location| location.segment == segment)) {
            return Ok(false);
        }
        for newest in uses {
            let (chain, mut batch) = (newest.chain, WriteBatch::new());
            let mut range = BlockRange::read(tables, chain)?;
            // The chain need not be open: it may be loading, or be assigned to this node again later.
            let row: Option<HeaderRow> = read_value(&tables.headers, build_block_key(chain, range.latest))?;
            if let Some((stored, Some(location))) = row
                && location.segment == segment
            {
                let receipts = decode_receipts(&self.storage.log.read(location)?, chain)?;
                HashedReceipts::new(&stored.header, &receipts).write(tables, chain, range.latest, &mut batch);
            }
            // Starting at the previous boundary skips its tombstones. Rows below it remain only from before a snapshot.
            let first_number = if newest.number < range.earliest { 0 } else { range.earliest - 1 };
            let keys =
                build_block_key(chain, first_number)..build_block_key(chain, range.latest.min(newest.number + 1));
            range.earliest = range.earliest.max(newest.number + 1);
            range.write(tables, chain, &mut batch);
            tables.store.commit(batch)?;
            if let Some(history) = chains.get(&chain) {
                history.set_earliest_number(range.earliest);
            }
            tables.store.remove_range(&tables.headers, keys)?;
            let mut batch = WriteBatch::new();
            batch.remove(&tables.metadata, newest.build_key());
            tables.store.commit(batch)?;
        }
        tables.store.sync()?;
        self.storage.log.remove_segment(segment)?;
        Ok(true)
    }
}
