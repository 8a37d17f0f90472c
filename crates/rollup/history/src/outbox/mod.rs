//! The finalized entries and mountain range nodes of one chain's outbox queues.
//!
//! Entries are stored in rows of at most one aligned group of 32. Nodes inside a group are recomputed from its
//! entries, so nodes take about 4 bytes of disk for each leaf instead of 64. See `journal/decisions/outbox-storage.md`.

mod earlier_ranges;
mod older_entries;
mod releases;
mod rows;
mod snapshot;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use interlane_channel::{OutboxStore, QueueAppend};
use interlane_merkle::{MountainRange, count_nodes, list_peak_positions, locate_node};
use interlane_primitives::{ChainId, Hash, NetworkId, QueueEntries, QueueId, QueueKind, codec};
use interlane_runtime::WriteBatch;
use parking_lot::RwLock;

pub use self::earlier_ranges::{EarlierEntries, OutboxProof};
pub use self::older_entries::EntryPage;
pub use self::releases::ReleaseNodes;
pub(crate) use self::rows::UnsyncedQueue;
use self::rows::{EntryCollector, EntryRow, GROUP_SIZE, QueueRecord, append_leaves, is_node_stored};
pub use self::snapshot::QueueSnapshot;
use crate::ChainHistory;
use crate::error::{HistoryError, Result};
use crate::tables::{Metadata, Tables, build_queue_key, decode_value, decompress_value, read_value};

#[derive(Default)]
struct Queue {
    /// The retained entries.
    indexes: Range<u64>,
    /// The newest appends. The synced ones stay for one more sync, while relayers still ask for them.
    recent: Vec<Arc<QueueAppend>>,
    synced_append_count: usize,
    /// The peaks to the left of `recent`, with which a proof of recent entries needs no disk read.
    peaks: Vec<(u64, Hash)>,
}

impl Queue {
    fn get_node(&self, position: u64) -> Option<Hash> {
        match self.recent[..self.recent.partition_point(|append| append.get_first_position() <= position)].last() {
            Some(append) => append.nodes.get((position - append.get_first_position()) as usize).copied(),
            None => self.peaks.iter().find(|peak| peak.0 == position).map(|peak| peak.1),
        }
    }

    /// Drops the appends of earlier syncs, and marks `append_count` more as synced.
    fn advance_sync(&mut self, append_count: usize) {
        let kept_start = self.recent.get(self.synced_append_count).map_or(self.indexes.end, |append| append.start);
        let get_peak = |position| Some((position, self.get_node(position)?));
        self.peaks = list_peak_positions(kept_start).filter_map(get_peak).collect();
        self.recent.drain(..self.synced_append_count);
        self.synced_append_count = append_count;
    }
}

pub(crate) struct Outbox {
    network_id: NetworkId,
    tables: Tables,
    queues: RwLock<BTreeMap<QueueId, Queue>>,
    /// The snapshots that were imported since the outbox was opened.
    import_count: AtomicU64,
}

impl Outbox {
    pub fn open(network_id: NetworkId, tables: Tables, chain: ChainId) -> Result<Self> {
        let mut queues = BTreeMap::new();
        for row in tables.metadata.scan_prefix(Metadata::Queue.build_key(&codec::encode(&chain))) {
            let record: QueueRecord = decode_value(&row?.1)?;
            queues.insert(record.queue, Queue { indexes: record.indexes, ..Queue::default() });
        }
        Ok(Self { network_id, tables, queues: RwLock::new(queues), import_count: AtomicU64::new(0) })
    }

    pub fn append(&self, appends: &[QueueAppend]) -> Result<()> {
        for append in appends {
            let mut queues = self.queues.write();
            let queue = queues.entry(append.queue).or_default();
            if append.start != queue.indexes.end {
                let (expected, actual) = (queue.indexes.end, append.start);
                return Err(HistoryError::EntryGap { queue: append.queue, expected, actual });
            }
            queue.indexes.end = append.get_end();
            queue.recent.push(Arc::new(append.clone()));
        }
        Ok(())
    }

    /// Returns the unsynced appends, by increasing queue id.
    pub fn collect_unsynced(&self) -> Vec<UnsyncedQueue> {
        let collect_queue = |(&id, queue): (&QueueId, &Queue)| {
            let appends = queue.recent[queue.synced_append_count..].to_vec();
            let record = QueueRecord { queue: id, indexes: queue.indexes.clone() };
            (!appends.is_empty()).then_some(UnsyncedQueue { record, appends })
        };
        self.queues.read().iter().filter_map(collect_queue).collect()
    }

    /// Records that the result of [`Self::collect_unsynced`] is in the store.
    pub fn release_memory(&self, synced: &[UnsyncedQueue]) {
        for (id, queue) in self.queues.write().iter_mut().filter(|(_, queue)| !queue.recent.is_empty()) {
            let position = synced.binary_search_by_key(id, |unsynced| unsynced.record.queue);
            queue.advance_sync(position.map_or(0, |position| synced[position].appends.len()));
        }
    }

    fn get_indexes(&self, queue: QueueId) -> Range<u64> {
        self.queues.read().get(&queue).map_or(0..0, |queue| queue.indexes.clone())
    }

    fn check_retained(&self, queue: QueueId, index: u64) -> Result<()> {
        match self.get_indexes(queue).start {
            earliest if index < earliest => Err(HistoryError::EntryPruned { queue, index, earliest }),
            _ => Ok(()),
        }
    }

    /// Returns the stored rows of `queue`, from the one that holds `indexes.start` to the end of the last group.
    fn scan_rows(&self, queue: QueueId, indexes: Range<u64>) -> impl Iterator<Item = Result<EntryRow>> + use<> {
        let last_key = build_queue_key(queue, indexes.end.next_multiple_of(GROUP_SIZE));
        let rows = self.tables.entries.scan_range(build_queue_key(queue, indexes.start + 1)..=last_key);
        rows.map(|row| decompress_value(&row?.1))
    }

    fn collect_rows(&self, queue: QueueId, indexes: Range<u64>, collector: &mut EntryCollector) -> Result<()> {
        for row in self.scan_rows(queue, indexes) {
            let row = row?;
            collector.extend(row.start, &row.entries);
            if collector.is_full() {
                break;
            }
        }
        Ok(())
    }

    /// Reads the node at `position`, or recomputes it from the entries of `store`, which start at `first_index`.
    fn read_stored_node(
        &self,
        store: &impl OutboxStore<Error = HistoryError>,
        queue: QueueId,
        position: u64,
        first_index: u64,
    ) -> Result<Option<Hash>> {
        let (last_leaf, level) = locate_node(position);
        if is_node_stored(last_leaf, level, first_index) {
            return read_value(&self.tables.nodes, build_queue_key(queue, position));
        }
        let entries = store.read_entries(queue, last_leaf + 1 - (1 << level)..last_leaf + 1, usize::MAX)?;
        let nodes = append_leaves(&mut MountainRange::default(), self.network_id, &entries);
        Ok(nodes.last().copied().filter(|_| entries.len() == 1 << level))
    }
}

impl OutboxStore for ChainHistory {
    type Error = HistoryError;

    fn read_entries(&self, queue: QueueId, range: Range<u64>, max_bytes: usize) -> Result<QueueEntries> {
        let outbox = &self.0.outbox;
        let (stored_end, recent) = outbox.queues.read().get(&queue).map_or((0, Vec::new()), |queue| {
            (queue.recent.first().map_or(queue.indexes.end, |append| append.start), queue.recent.clone())
        });
        let stored_range = range.start..range.end.min(stored_end);
        let mut collector = EntryCollector::new(queue.kind, range.clone(), max_bytes);
        if !stored_range.is_empty() {
            outbox.check_retained(queue, range.start)?;
            outbox.collect_rows(queue, stored_range, &mut collector)?;
            // Checked before the scan, which a backfill can overtake, and after it, because pruning can too.
            outbox.check_retained(queue, range.start)?;
        }
        recent.iter().for_each(|append| collector.extend(append.start, &append.entries));
        Ok(collector.entries)
    }

    fn read_node(&self, queue: QueueId, position: u64) -> Result<Option<Hash>> {
        let outbox = &self.0.outbox;
        let read_memory = |queue: &Queue| (queue.get_node(position), queue.indexes.clone());
        let (cached, indexes) = outbox.queues.read().get(&queue).map_or((None, 0..0), read_memory);
        if cached.is_some() || position >= count_nodes(indexes.end) {
            return Ok(cached);
        }
        if queue.is_release_log() {
            return outbox.read_release_node(queue, position);
        }
        outbox.read_stored_node(self, queue, position, indexes.start)
    }
}

impl ChainHistory {
    /// Returns the indexes of the retained entries of `queue`.
    pub fn get_queue_indexes(&self, queue: QueueId) -> Range<u64> {
        self.0.outbox.get_indexes(queue)
    }

    /// Deletes whole groups of entries of `queue` that are below `consumed_count` and older than `before_timestamp_ms`.
    ///
    /// `consumed_count` must come from a finalized record of the consumer.
    pub fn prune_queue(&self, queue: QueueId, consumed_count: u64, before_timestamp_ms: u64) -> Result<()> {
        /// Bounds the batch, and the time for which a sync can be kept waiting.
        const MAX_STEP_ENTRIES: u64 = 1 << 16;
        loop {
            let _guard = self.lock_writes();
            let outbox = &self.0.outbox;
            let Some(record) = QueueRecord::read(&outbox.tables, queue)? else { return Ok(()) };
            let Range { start, end } = record.indexes;
            // The earlier ranges need some of the nodes that are deleted below.
            if !outbox.prune_earlier_ranges(queue, start, consumed_count, before_timestamp_ms)? {
                return Ok(());
            }
            let limit = consumed_count.min(end).min(start + MAX_STEP_ENTRIES) / GROUP_SIZE * GROUP_SIZE;
            if limit <= start {
                return Ok(());
            }
            let mut row_ends = Vec::new();
            for row in outbox.scan_rows(queue, start..limit) {
                match row? {
                    row if row.timestamp_ms < before_timestamp_ms => {
                        row_ends.push(row.start + row.entries.len() as u64)
                    }
                    _ => break,
                }
            }
            // The proof that a later message executed starts at the last return before it.
            if queue.kind == QueueKind::Returns {
                row_ends.pop();
            }
            let Some(new_start) = row_ends.iter().copied().rfind(|end| end % GROUP_SIZE == 0) else { return Ok(()) };

            let mut batch = WriteBatch::new();
            for row_end in row_ends.into_iter().filter(|&row_end| row_end <= new_start) {
                batch.remove(&outbox.tables.entries, build_queue_key(queue, row_end));
            }
            let kept_positions: Vec<u64> = list_peak_positions(new_start).collect();
            let positions = list_peak_positions(start).chain(rows::list_stored_positions(start..new_start, start));
            for position in positions.filter(|position| !kept_positions.contains(position)) {
                batch.remove(&outbox.tables.nodes, build_queue_key(queue, position));
            }
            QueueRecord { queue, indexes: new_start..end }.write(&outbox.tables, &mut batch);
            outbox.tables.store.commit(batch)?;
            outbox.queues.write().entry(queue).or_default().indexes.start = new_start;
        }
    }
}
