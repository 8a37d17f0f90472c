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
use super::{Outbox, QueueSnapshot, ReleaseNodes, UnsyncedQueue};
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
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct EarlierRange {
    pub indexes: Range<u64>,
    /// That of the snapshot which left the gap, or of the last extension.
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
        let (mut batch, mut first_indexes) = (WriteBatch::new(), Vec::new());
        for (queue, appends) in appends_by_queue {
            if !queue.is_release_log() {
                // Only the first entry needs no peaks.
                let peaks = (appends[0].start == 0).then_some(&[][..]);
                first_indexes.extend(self.fill_gaps(queue, &appends, peaks, timestamp_ms, &mut batch)?);
            } else if let Some(record) = QueueRecord::read(&self.tables, queue)? {
                self.write_missing_release_nodes(queue, &appends, record.indexes.end, timestamp_ms, &mut batch)?;
            }
        }
        self.commit_first_indexes(batch, first_indexes)
    }

    /// See [`ChainHistory::insert_older_queues`]. The caller holds the write lock.
    pub fn insert_older_queues(
        &self,
        chain: ChainId,
        snapshots: Vec<QueueSnapshot>,
        release_nodes: &ReleaseNodes,
        timestamp_ms: u64,
    ) -> Result<()> {
        let (mut batch, mut first_indexes) = (WriteBatch::new(), Vec::new());
        self.write_absent_release_nodes(QueueId::for_release_log(chain), release_nodes, timestamp_ms, &mut batch)?;
        for snapshot in snapshots {
            let nodes = snapshot.compute_nodes(self.network_id)?.1;
            let QueueSnapshot { queue, start, peaks, entries } = snapshot;
            let append = QueueAppend { queue, start, entries, nodes };
            first_indexes.extend(self.fill_gaps(queue, &[&append], Some(&peaks), timestamp_ms, &mut batch)?);
        }
        self.commit_first_indexes(batch, first_indexes)
    }

    fn commit_first_indexes(&self, batch: WriteBatch, first_indexes: Vec<(QueueId, u64)>) -> Result<()> {
        self.tables.store.commit(batch)?;
        let mut queues = self.queues.write();
        first_indexes.into_iter().for_each(|(queue, index)| queues.entry(queue).or_default().indexes.start = index);
        Ok(())
    }

    /// Extends the earlier ranges that end within the consecutive `appends`, and joins those that meet. With the `peaks` that
    /// precede `appends`, it can also start a range. Returns the queue's new first index if a range joins the retained entries.
    fn fill_gaps(
        &self,
        queue: QueueId,
        appends: &[&QueueAppend],
        peaks: Option<&[Hash]>,
        timestamp_ms: u64,
        batch: &mut WriteBatch,
    ) -> Result<Option<(QueueId, u64)>> {
        let appended = appends[0].start..appends[appends.len() - 1].get_end();
        let retained = QueueRecord::read(&self.tables, queue)?.map_or(0..0, |record| record.indexes);
        if appended.start >= retained.start {
            return Ok(None);
        }
        let mut ranges = self.read_earlier_ranges(queue)?;
        let index = ranges.partition_point(|range| range.indexes.end < appended.start);
        if let Some(peaks) = peaks
            && ranges.get(index).is_none_or(|range| range.indexes.start > appended.start)
        {
            for (position, peak) in list_peak_positions(appended.start).zip(peaks) {
                batch.insert(&self.tables.nodes, build_queue_key(queue, position), encode_value(peak));
            }
            ranges.insert(index, EarlierRange { indexes: appended.start..appended.start, timestamp_ms, proof: None });
        }
        let mut first_index = None;
        while let Some(stored) = ranges.get(index).map(|range| range.indexes.clone())
            && stored.end < appended.end
        {
            let gap_end = ranges.get(index + 1).map_or(retained.start, |next| next.indexes.start);
            let end = gap_end.min(appended.end);
            let appends =
                appends.iter().filter_map(|append| slice_append(append, stored.end..end)).map(Arc::new).collect();
            let record = QueueRecord { queue, indexes: stored.start..end };
            UnsyncedQueue { record, appends }.write_appends(&self.tables, timestamp_ms, batch);
            ranges[index].indexes.end = end;
            ranges[index].timestamp_ms = timestamp_ms.max(ranges[index].timestamp_ms);
            if end < gap_end {
                break;
            }
            let joined = ranges.remove(index);
            if let Some(next) = ranges.get_mut(index) {
                next.indexes.start = stored.start;
                next.timestamp_ms = next.timestamp_ms.max(joined.timestamp_ms);
                next.proof = next.proof.take().or(joined.proof);
            } else {
                QueueRecord { queue, indexes: stored.start..retained.end }.write(&self.tables, batch);
                first_index = Some((queue, stored.start));
            }
        }
        self.write_earlier_ranges(queue, &ranges, batch);
        Ok(first_index)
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
