//! Copies, from a peer, the resolved entries that a snapshot skipped.
//!
//! A page ends where the retained entries start, so the node's own peaks at that index authenticate it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_channel::{OutboxStore, QueueAppend};
use interlane_merkle::{MountainRange, list_peak_positions, select_authentic_nodes};
use interlane_primitives::{QueueId, QueueKind, codec};
use interlane_runtime::WriteBatch;

use super::rows::{QueueRecord, slice_append};
use super::{QueueSnapshot, ReleaseNodes, UnsyncedQueue};
use crate::ChainHistory;
use crate::error::{HistoryError, Result};
use crate::retention::read_resolved_counts;
use crate::tables::{build_queue_key, encode_value};

/// Entries that are read at one time to find their size.
const MAX_STEP_ENTRIES: u64 = 1024;
/// The timestamp of copied rows, so that only the time of their resolution decides when they are pruned.
const COPY_TIMESTAMP_MS: u64 = 0;

/// Consecutive entries of a queue, with the nodes that prove their releases.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct EntryPage {
    pub entries: QueueSnapshot,
    pub release_nodes: ReleaseNodes,
}

impl ChainHistory {
    /// Returns how many snapshots were imported since the history was opened.
    pub fn get_import_count(&self) -> u64 {
        self.0.outbox.import_count.load(Ordering::SeqCst)
    }

    /// Returns the queues whose first entries are not retained.
    pub fn list_truncated_queues(&self) -> Vec<QueueId> {
        let queues = self.0.outbox.queues.read();
        queues.iter().filter(|(id, queue)| !id.is_release_log() && queue.indexes.start > 0).map(|(&id, _)| id).collect()
    }

    /// Returns for each queue an index below which no entry is needed for a message that was resolved after `timestamp_ms`.
    /// A queue without a sample from before that time is absent.
    pub fn read_expired_counts(&self, timestamp_ms: u64) -> Result<BTreeMap<QueueId, u64>> {
        let mut counts = read_resolved_counts(&self.0.outbox.tables, timestamp_ms)?;
        // The proof that a later message executed starts at the last return before it.
        for (_, count) in counts.iter_mut().filter(|(queue, _)| queue.kind == QueueKind::Returns) {
            *count = count.saturating_sub(1);
        }
        Ok(counts)
    }

    /// Returns the number of releases whose nodes are in the store.
    pub fn read_stored_release_count(&self) -> Result<u64> {
        let record = QueueRecord::read(&self.0.outbox.tables, QueueId::for_release_log(self.chain_id()))?;
        Ok(record.map_or(0, |record| record.indexes.end))
    }

    /// Returns the lowest index from which the retained entries of `queue` below `end` fit `max_bytes`, and their size.
    fn find_page_start(&self, queue: QueueId, end: u64, max_bytes: usize) -> Result<(u64, usize)> {
        let (first_index, mut start, mut byte_count) = (self.get_queue_indexes(queue).start, end, 0);
        let mut step_count = MAX_STEP_ENTRIES;
        while let count @ 1.. = step_count.min(start.saturating_sub(first_index)) {
            let entries = self.read_entries(queue, start - count..start, max_bytes - byte_count)?;
            let total_bytes = byte_count + codec::get_encoded_length(&entries);
            if entries.len() as u64 == count && total_bytes <= max_bytes {
                (start, byte_count) = (start - count, total_bytes);
            } else {
                step_count = count / 2;
            }
        }
        Ok((start, byte_count))
    }

    /// Lowers the index of each queue in `starts` over retained entries that together take at most `max_bytes`. The queues
    /// get equal shares, and what one does not need goes to the others.
    pub fn lower_starts(&self, starts: &mut [(QueueId, u64)], mut max_bytes: usize) -> Result<()> {
        loop {
            let has_older = |(queue, start): &&mut (QueueId, u64)| *start > self.get_queue_indexes(*queue).start;
            let (queues, previous_bytes) = (Vec::from_iter(starts.iter_mut().filter(has_older)), max_bytes);
            let share_bytes = max_bytes / queues.len().max(1);
            for (queue, start) in queues {
                let byte_count;
                (*start, byte_count) = self.find_page_start(*queue, *start, share_bytes)?;
                max_bytes -= byte_count;
            }
            if max_bytes == previous_bytes {
                return Ok(());
            }
        }
    }

    /// Returns about `max_bytes` of the entries of `queue` that precede `end`, with their paths to the peaks of the first
    /// `release_count` releases. The result is `None` if the entry before `end` is not retained.
    pub fn export_page(
        &self,
        queue: QueueId,
        end: u64,
        release_count: u64,
        max_bytes: usize,
    ) -> Result<Option<EntryPage>> {
        let (start, _) = self.find_page_start(queue, end, max_bytes)?;
        if start == end {
            return Ok(None);
        }
        let entries = self.export_queue(queue, start..end)?;
        let release_nodes = self.export_release_nodes(release_count, std::slice::from_ref(&entries))?;
        Ok(Some(EntryPage { entries, release_nodes }))
    }

    /// Returns whether the untrusted `page` precedes the retained entries of its queue, and has the paths of its releases
    /// to the peaks of the first `release_count`. It then keeps only the authentic nodes of `page`.
    pub fn verify_page(&self, page: &mut EntryPage, release_count: u64) -> Result<bool> {
        let (queue, log) = (page.entries.queue, QueueId::for_release_log(self.chain_id()));
        let range = self.read_mountain_range(queue, self.get_queue_indexes(queue).start)?;
        if page.entries.entries.is_empty()
            || page.entries.verify(self.0.outbox.network_id, &range.compute_head()).is_err()
        {
            return Ok(false);
        }
        page.release_nodes =
            select_authentic_nodes(&self.read_mountain_range(log, release_count)?, &page.release_nodes);
        Ok(page.entries.find_provable_start(&page.release_nodes) == page.entries.start)
    }

    fn read_mountain_range(&self, queue: QueueId, leaf_count: u64) -> Result<MountainRange> {
        let peaks = list_peak_positions(leaf_count).map(|position| self.read_node(queue, position));
        let peaks: Option<Vec<_>> = peaks.collect::<Result<_>>()?;
        peaks
            .and_then(|peaks| MountainRange::from_peaks(leaf_count, peaks))
            .ok_or(HistoryError::InvalidSnapshot { queue })
    }

    /// Durably stores a `page` that has passed [`Self::verify_page`] with a result of [`Self::read_stored_release_count`].
    /// Returns the new first index of its queue.
    pub fn insert_page(&self, EntryPage { entries: snapshot, release_nodes }: EntryPage) -> Result<u64> {
        let (_guard, outbox, mut batch) = (self.lock_writes(), &self.0.outbox, WriteBatch::new());
        let (queue, start, tables) = (snapshot.queue, snapshot.start, &outbox.tables);
        let end = start + snapshot.entries.len() as u64;
        let indexes = QueueRecord::read(tables, queue)?.map_or(0..0, |record| record.indexes);
        // Pruning or another snapshot has come in between.
        if indexes.start != end {
            return Err(HistoryError::EntryGap { queue, expected: indexes.start, actual: end });
        }

        let log = QueueId::for_release_log(self.chain_id());
        outbox.write_absent_release_nodes(log, &release_nodes, COPY_TIMESTAMP_MS, &mut batch)?;
        // A page that reaches an earlier range joins it.
        let mut ranges = outbox.read_earlier_ranges(queue)?;
        let joined = ranges.pop_if(|range| start <= range.indexes.end).map(|range| range.indexes);
        if joined.is_some() {
            outbox.write_earlier_ranges(queue, &ranges, &mut batch);
        } else {
            for (position, peak) in list_peak_positions(start).zip(&snapshot.peaks) {
                batch.insert(&tables.nodes, build_queue_key(queue, position), encode_value(peak));
            }
        }
        let nodes = snapshot.compute_nodes(outbox.network_id)?.1;
        let append = QueueAppend { queue, start, entries: snapshot.entries, nodes };
        let Range { start, end: gap_start } = joined.unwrap_or(start..start);
        let appends = Vec::from_iter(slice_append(&append, gap_start..end).map(Arc::new));
        let record = QueueRecord { queue, indexes: start..end };
        UnsyncedQueue { record, appends }.write_appends(tables, COPY_TIMESTAMP_MS, &mut batch);
        QueueRecord { queue, indexes: start..indexes.end }.write(tables, &mut batch);
        tables.store.commit(batch)?;
        outbox.queues.write().entry(queue).or_default().indexes.start = start;
        self.0.backfill_sequence.fetch_add(2, Ordering::SeqCst);
        tables.store.sync()?;
        Ok(start)
    }
}
