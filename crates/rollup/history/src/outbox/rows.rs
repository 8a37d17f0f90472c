//! How queue entries and nodes are cut into rows of the key-value store.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_channel::{QueueAppend, compute_leaves, slice_entries};
use interlane_merkle::{MountainRange, count_nodes};
use interlane_primitives::{Hash, NetworkId, QueueEntries, QueueId, QueueKind, codec};
use interlane_runtime::WriteBatch;

use super::releases::write_nodes;
use crate::error::Result;
use crate::tables::{Metadata, Tables, build_queue_key, compress_value, encode_value, read_value};

const GROUP_LEVEL: usize = 5;
pub(super) const GROUP_SIZE: u64 = 1 << GROUP_LEVEL;
/// A row ends with the entry that reaches this size.
const ROW_BYTES: usize = 32 * 1024;

/// Returns whether the node at `level` that ends in `last_leaf` has a row. The others are recomputed from entries.
pub(super) fn is_node_stored(last_leaf: u64, level: usize, first_retained_index: u64) -> bool {
    level >= GROUP_LEVEL || last_leaf + 1 - (1 << level) < first_retained_index
}

/// Returns the positions of the stored nodes that the leaves at `indexes` complete.
pub(super) fn list_stored_positions(indexes: Range<u64>, first_retained_index: u64) -> impl Iterator<Item = u64> {
    indexes.flat_map(move |leaf| {
        let levels =
            (0..=leaf.trailing_ones() as usize).filter(move |&level| is_node_stored(leaf, level, first_retained_index));
        levels.map(move |level| count_nodes(leaf) + level as u64)
    })
}

/// Appends the leaves of `entries` to `range`, and returns the new nodes.
pub(super) fn append_leaves(range: &mut MountainRange, network_id: NetworkId, entries: &QueueEntries) -> Vec<Hash> {
    let mut nodes = Vec::with_capacity(2 * entries.len());
    compute_leaves(network_id, entries).into_iter().for_each(|leaf| range.append(leaf, &mut nodes));
    nodes
}

/// Returns the entries of `append` that are in `indexes`, with the nodes that they complete, if there are any.
pub(super) fn slice_append(append: &QueueAppend, indexes: Range<u64>) -> Option<QueueAppend> {
    let (start, end) = (indexes.start.max(append.start), indexes.end.min(append.get_end()));
    let get_node_offset = |index| (count_nodes(index) - append.get_first_position()) as usize;
    (start < end).then(|| QueueAppend {
        queue: append.queue,
        start,
        entries: slice_entries(&append.entries, (start - append.start) as usize..(end - append.start) as usize),
        nodes: append.nodes[get_node_offset(start)..get_node_offset(end)].to_vec(),
    })
}

/// Which entries of a queue the store holds.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct QueueRecord {
    pub queue: QueueId,
    pub indexes: Range<u64>,
}

impl QueueRecord {
    pub fn read(tables: &Tables, queue: QueueId) -> Result<Option<Self>> {
        read_value(&tables.metadata, Metadata::Queue.build_key(&codec::encode(&queue)))
    }

    pub fn write(&self, tables: &Tables, batch: &mut WriteBatch) {
        batch.insert(&tables.metadata, Metadata::Queue.build_key(&codec::encode(&self.queue)), encode_value(self));
    }
}

/// A value of [`Tables::entries`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct EntryRow {
    pub start: u64,
    /// No entry of the row was queued later than this.
    pub timestamp_ms: u64,
    pub entries: QueueEntries,
}

/// Copies one range of a queue out of consecutive pieces.
pub(super) struct EntryCollector {
    pub entries: QueueEntries,
    missing: Range<u64>,
    remaining_bytes: usize,
}

impl EntryCollector {
    pub fn new(kind: QueueKind, range: Range<u64>, max_bytes: usize) -> Self {
        let entries = match kind {
            QueueKind::Messages => QueueEntries::Messages(Vec::new()),
            QueueKind::Returns => QueueEntries::Returns(Vec::new()),
        };
        Self { entries, missing: range, remaining_bytes: max_bytes }
    }

    pub fn is_full(&self) -> bool {
        self.missing.is_empty() || self.remaining_bytes == 0
    }

    /// Takes what continues the range from `piece`, whose first entry has the index `start`.
    pub fn extend(&mut self, start: u64, piece: &QueueEntries) {
        while !self.is_full() && (start..start + piece.len() as u64).contains(&self.missing.start) {
            let offset = (self.missing.start - start) as usize;
            let byte_count = match (&mut self.entries, piece) {
                (QueueEntries::Messages(output), QueueEntries::Messages(input)) => push_entry(output, &input[offset]),
                (QueueEntries::Returns(output), QueueEntries::Returns(input)) => push_entry(output, &input[offset]),
                _ => return,
            };
            self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
            self.missing.start += 1;
        }
    }
}

fn push_entry<T: Clone + BorshSerialize>(output: &mut Vec<T>, entry: &T) -> usize {
    output.push(entry.clone());
    codec::get_encoded_length(entry)
}

/// The appends at the end of one queue that the store lacks.
pub(crate) struct UnsyncedQueue {
    pub(super) record: QueueRecord,
    pub(super) appends: Vec<Arc<QueueAppend>>,
}

impl UnsyncedQueue {
    pub fn write_rows(&self, tables: &Tables, timestamp_ms: u64, batch: &mut WriteBatch) {
        self.write_appends(tables, timestamp_ms, batch);
        self.record.write(tables, batch);
    }

    /// Writes the entries and nodes without the record.
    pub(super) fn write_appends(&self, tables: &Tables, timestamp_ms: u64, batch: &mut WriteBatch) {
        let QueueRecord { queue, ref indexes } = self.record;
        if queue.is_release_log() {
            let nodes = self
                .appends
                .iter()
                .flat_map(|append| (append.get_first_position()..).zip(append.nodes.iter().copied()));
            return write_nodes(tables, queue, nodes, timestamp_ms, batch);
        }
        let mut start = self.appends.first().map_or(indexes.end, |append| append.start);
        while start < indexes.end {
            let mut collector =
                EntryCollector::new(queue.kind, start..(start + 1).next_multiple_of(GROUP_SIZE), ROW_BYTES);
            let first_append = self.appends.partition_point(|append| append.start <= start) - 1;
            for append in self.appends[first_append..].iter().take_while(|append| append.start < start + GROUP_SIZE) {
                collector.extend(append.start, &append.entries);
            }
            let row = EntryRow { start, timestamp_ms, entries: collector.entries };
            assert!(!row.entries.is_empty(), "the appends to {queue} lack entry {start}");
            start = collector.missing.start;
            batch.insert(&tables.entries, build_queue_key(queue, start), compress_value(&row));
        }
        for append in &self.appends {
            for position in
                list_stored_positions(append.start..append.start + append.entries.len() as u64, indexes.start)
            {
                let node = append.nodes[(position - append.get_first_position()) as usize];
                batch.insert(&tables.nodes, build_queue_key(queue, position), encode_value(&node));
            }
        }
    }
}
