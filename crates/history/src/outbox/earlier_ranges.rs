//! The entries that a queue stores below a gap, which a snapshot has left.
//!
//! Their proofs under a current header need nodes from the gap. Until a backfill or a copy has filled it, they are proved
//! under a header from before the gap, which each checkpoint stores.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_channel::{OutboxStore, QueueAppend};
use interlane_merkle::{count_nodes, list_peak_positions};
use interlane_primitives::{
    ChainId, ChainRecord, ChannelRecord, FinalityProof, Hash, Inclusion, QueueEntries, QueueId, codec,
};
use interlane_runtime::WriteBatch;

use super::rows::{EntryCollector, QueueRecord, slice_append};
use super::{Outbox, UnsyncedQueue};
use crate::ChainHistory;
use crate::error::{HistoryError, Result};
use crate::tables::{Metadata, build_queue_key, encode_value, read_value};

/// Links the queue heads of one block to a finalized header.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct OutboxProof {
    pub finality: FinalityProof,
    pub chain: Inclusion<ChainRecord>,
    pub channels: Vec<Inclusion<ChannelRecord>>,
}

/// Stored entries that a gap follows.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct EarlierRange {
    pub indexes: Range<u64>,
    /// That of the snapshot which left the gap.
    timestamp_ms: u64,
    /// It has only the queue's channel, whose head is at most `indexes.end`.
    proof: Option<OutboxProof>,
}

fn build_ranges_key(queue: QueueId) -> Vec<u8> {
    Metadata::EarlierRanges.build_key(&codec::encode(&queue))
}

fn build_proof_key(chain: ChainId) -> Vec<u8> {
    Metadata::OutboxProof.build_key(&codec::encode(&chain))
}

/// Reads an earlier range of one queue.
pub struct EarlierEntries<'a> {
    outbox: &'a Outbox,
    pub indexes: Range<u64>,
}

impl OutboxStore for EarlierEntries<'_> {
    type Error = HistoryError;

    fn read_entries(&self, queue: QueueId, range: Range<u64>, max_bytes: usize) -> Result<QueueEntries> {
        let mut collector = EntryCollector::new(queue.kind, range.clone(), max_bytes);
        if range.start >= self.indexes.start {
            self.outbox.collect_rows(queue, range.clone(), &mut collector)?;
        }
        // Pruning can overtake the read.
        if !collector.is_full() {
            let earliest = self.outbox.get_indexes(queue).start;
            return Err(HistoryError::EntryPruned { queue, index: range.start, earliest });
        }
        Ok(collector.entries)
    }

    fn read_node(&self, queue: QueueId, position: u64) -> Result<Option<Hash>> {
        self.outbox.read_stored_node(self, queue, position, self.indexes.start)
    }
}

impl ChainHistory {
    /// Stores `proof`, whose block a sync has already written. The next sync makes it durable.
    pub fn store_outbox_proof(&self, proof: &OutboxProof) -> Result<()> {
        let (tables, mut batch) = (&self.0.outbox.tables, WriteBatch::new());
        batch.insert(&tables.metadata, build_proof_key(self.chain_id()), encode_value(proof));
        Ok(tables.store.commit(batch)?)
    }

    /// Returns the provable ranges of `queue` below its retained entries, oldest first. Each proof has only the queue's
    /// channel.
    pub fn list_earlier_entries(&self, queue: QueueId) -> Result<Vec<(EarlierEntries<'_>, OutboxProof)>> {
        let outbox = &self.0.outbox;
        let create_reader =
            |range: EarlierRange| Some((EarlierEntries { outbox, indexes: range.indexes }, range.proof?));
        Ok(outbox.read_earlier_ranges(queue)?.into_iter().filter_map(create_reader).collect())
    }
}

impl Outbox {
    /// Returns whether every queue is retained from its first entry. The release log has the nodes of retained entries.
    pub fn is_complete(&self) -> bool {
        self.queues.read().iter().all(|(id, queue)| id.is_release_log() || queue.indexes.start == 0)
    }

    pub(super) fn read_earlier_ranges(&self, queue: QueueId) -> Result<Vec<EarlierRange>> {
        Ok(read_value(&self.tables.metadata, build_ranges_key(queue))?.unwrap_or_default())
    }

    pub(super) fn write_earlier_ranges(&self, queue: QueueId, ranges: &[EarlierRange], batch: &mut WriteBatch) {
        batch.insert(&self.tables.metadata, build_ranges_key(queue), encode_value(&ranges));
    }

    /// Keeps the retained `indexes` of `queue` as an earlier range, because the snapshot with `timestamp_ms` starts later.
    pub(super) fn add_earlier_range(
        &self,
        queue: QueueId,
        indexes: Range<u64>,
        timestamp_ms: u64,
        batch: &mut WriteBatch,
    ) -> Result<()> {
        let stored: Option<OutboxProof> = read_value(&self.tables.metadata, build_proof_key(queue.producer))?;
        let proof = stored.and_then(|proof| {
            let channel = proof.channels.into_iter().find(|channel| channel.record.peer == queue.consumer)?;
            Some(OutboxProof { channels: vec![channel], ..proof })
        });
        let mut ranges = self.read_earlier_ranges(queue)?;
        ranges.push(EarlierRange { indexes, timestamp_ms, proof });
        self.write_earlier_ranges(queue, &ranges, batch);
        Ok(())
    }

    /// Stores what is missing of `appends`, which are those of consecutive blocks up to `timestamp_ms`. The caller
    /// holds the write lock.
    pub fn insert_skipped_appends<'a>(
        &self,
        appends: impl Iterator<Item = &'a QueueAppend>,
        timestamp_ms: u64,
    ) -> Result<()> {
        let mut appends_by_queue = BTreeMap::<QueueId, Vec<&QueueAppend>>::new();
        appends.for_each(|append| appends_by_queue.entry(append.queue).or_default().push(append));
        let (mut batch, mut completed_queues) = (WriteBatch::new(), Vec::new());
        for (queue, appends) in appends_by_queue {
            let Some(QueueRecord { indexes, .. }) = QueueRecord::read(&self.tables, queue)? else { continue };
            if queue.is_release_log() {
                self.write_missing_release_nodes(queue, &appends, indexes.end, timestamp_ms, &mut batch)?;
            } else if indexes.start > 0 && self.fill_gaps(queue, &appends, indexes.start, timestamp_ms, &mut batch)? {
                QueueRecord { queue, indexes: 0..indexes.end }.write(&self.tables, &mut batch);
                completed_queues.push(queue);
            }
        }
        self.tables.store.commit(batch)?;
        let mut queues = self.queues.write();
        completed_queues.into_iter().for_each(|queue| queues.entry(queue).or_default().indexes.start = 0);
        Ok(())
    }

    /// Extends the range from index 0 by `appends`, and over the ranges that it meets. Returns whether it has reached
    /// `first_retained_index`.
    fn fill_gaps(
        &self,
        queue: QueueId,
        appends: &[&QueueAppend],
        first_retained_index: u64,
        timestamp_ms: u64,
        batch: &mut WriteBatch,
    ) -> Result<bool> {
        let mut ranges = self.read_earlier_ranges(queue)?;
        if ranges.first().is_none_or(|range| range.indexes.start > 0) {
            ranges.insert(0, EarlierRange::default());
        }
        // An earlier gap needs a backfill from the genesis, and must not hold up that of the blocks.
        let appended = appends[0].start..appends[appends.len() - 1].get_end();
        while let Some(start) = ranges.first().map(|range| range.indexes.end).filter(|end| appended.contains(end)) {
            let gap_end = ranges.get(1).map_or(first_retained_index, |next| next.indexes.start);
            let end = gap_end.min(appended.end);
            let appends = appends.iter().filter_map(|append| slice_append(append, start..end)).map(Arc::new).collect();
            let record = QueueRecord { queue, indexes: 0..end };
            UnsyncedQueue { record, appends }.write_appends(&self.tables, timestamp_ms, batch);
            ranges[0].indexes.end = end;
            if end == gap_end {
                ranges.remove(0);
                ranges.iter_mut().take(1).for_each(|next| next.indexes.start = 0);
            }
        }
        self.write_earlier_ranges(queue, &ranges, batch);
        Ok(ranges.is_empty())
    }

    /// Deletes the earlier ranges of `queue` that have expired, apart from the nodes that prove the entries from
    /// `first_retained_index`. Returns whether none remains. The other parameters are those of [`ChainHistory::prune_queue`].
    pub(super) fn prune_earlier_ranges(
        &self,
        queue: QueueId,
        first_retained_index: u64,
        consumed_count: u64,
        before_timestamp_ms: u64,
    ) -> Result<bool> {
        let ranges = self.read_earlier_ranges(queue)?;
        let is_expired =
            |range: &&EarlierRange| range.indexes.end <= consumed_count && range.timestamp_ms < before_timestamp_ms;
        let (expired, kept) = ranges.split_at(ranges.iter().take_while(is_expired).count());
        let Some(end) = expired.last().map(|range| range.indexes.end) else { return Ok(kept.is_empty()) };
        let (mut batch, build_key) = (WriteBatch::new(), |offset| build_queue_key(queue, offset));
        for row in self.tables.entries.scan_range(build_key(0)..=build_key(end)) {
            batch.remove(&self.tables.entries, row?.0);
        }
        let kept_starts = kept.iter().map(|range| range.indexes.start).chain([first_retained_index]);
        let kept_keys = Vec::from_iter(kept_starts.flat_map(list_peak_positions).map(build_key));
        for row in self.tables.nodes.scan_range(build_key(0)..build_key(count_nodes(end))) {
            let key = row?.0;
            if kept_keys.iter().all(|kept| kept[..] != key[..]) {
                batch.remove(&self.tables.nodes, key);
            }
        }
        self.write_earlier_ranges(queue, kept, &mut batch);
        self.tables.store.commit(batch)?;
        Ok(kept.is_empty())
    }
}
