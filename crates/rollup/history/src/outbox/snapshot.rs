//! The part of a queue that a snapshot carries.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_channel::{DeliveryError, OutboxStore, QueueAppend};
use interlane_merkle::{MountainRange, ProofError, count_nodes, list_peak_positions};
use interlane_primitives::{Hash, NetworkId, QueueEntries, QueueHead, QueueId, QueueKind};
use interlane_runtime::WriteBatch;

use super::rows::{QueueRecord, append_leaves, slice_append};
use super::{Outbox, Queue, ReleaseNodes, UnsyncedQueue};
use crate::ChainHistory;
use crate::error::{HistoryError, Result};
use crate::tables::{build_queue_key, encode_value};

/// The entries of a queue from `start` on, with the nodes that prove them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QueueSnapshot {
    pub queue: QueueId,
    pub start: u64,
    /// The peaks of the first `start` leaves.
    pub peaks: Vec<Hash>,
    pub entries: QueueEntries,
}

impl QueueSnapshot {
    /// Checks that the snapshot ends in `head`.
    pub fn verify(&self, network_id: NetworkId, head: &QueueHead) -> Result<()> {
        let has_leaf_count = self.start.checked_add(self.entries.len() as u64) == Some(head.leaf_count);
        if has_leaf_count && self.compute_nodes(network_id)?.0 == *head {
            return Ok(());
        }
        Err(HistoryError::InvalidSnapshot { queue: self.queue })
    }

    /// Returns the index from which the authentic `nodes` prove the release of every entry.
    pub fn find_provable_start(&self, nodes: &ReleaseNodes) -> u64 {
        let lacks_proof = |offset| {
            self.entries.get_release_index(offset).is_some_and(|index| !nodes.contains_key(&count_nodes(index)))
        };
        self.start + (0..self.entries.len()).rposition(lacks_proof).map_or(0, |offset| offset as u64 + 1)
    }

    pub(super) fn compute_nodes(&self, network_id: NetworkId) -> Result<(QueueHead, Vec<Hash>)> {
        let mut range = MountainRange::from_peaks(self.start, self.peaks.clone())
            .filter(|_| self.entries.kind() == self.queue.kind)
            .ok_or(HistoryError::InvalidSnapshot { queue: self.queue })?;
        let nodes = append_leaves(&mut range, network_id, &self.entries);
        Ok((range.compute_head(), nodes))
    }
}

impl ChainHistory {
    /// Returns the retained entries of `queue` in `range`. Pruned entries were consumed, so no snapshot needs them.
    pub fn export_queue(&self, queue: QueueId, range: Range<u64>) -> Result<QueueSnapshot> {
        self.0.outbox.check_retained(queue, range.end)?;
        // The proof that a later message executed starts at the last return before it.
        let start = range.start.saturating_sub(u64::from(queue.kind == QueueKind::Returns));
        let start = start.max(self.get_queue_indexes(queue).start).min(range.end);
        let entries = self.read_entries(queue, start..range.end, usize::MAX)?;
        let index = start + entries.len() as u64;
        if index < range.end {
            return Err(DeliveryError::MissingEntry { queue, index }.into());
        }
        let read_peak = |position| {
            let error = DeliveryError::RangeProof(ProofError::MissingNode { position });
            self.read_node(queue, position)?.ok_or(error.into())
        };
        Ok(QueueSnapshot {
            queue,
            start,
            peaks: list_peak_positions(start).map(read_peak).collect::<Result<_>>()?,
            entries,
        })
    }
}

impl Outbox {
    /// Extends the fully synced queues to the end of `snapshots`, and commits `batch` atomically with that.
    pub fn import(
        &self,
        snapshots: Vec<QueueSnapshot>,
        release_nodes: &ReleaseNodes,
        timestamp_ms: u64,
        mut batch: WriteBatch,
    ) -> Result<()> {
        let log = snapshots.first().map(|snapshot| QueueId::for_release_log(snapshot.queue.producer));
        let mut imported =
            Vec::from_iter(log.and_then(|log| self.import_release_nodes(log, release_nodes, timestamp_ms, &mut batch)));
        for snapshot in snapshots {
            let (queue, known) = (snapshot.queue, self.get_indexes(snapshot.queue));
            let (start, end) = (snapshot.start.max(known.end), snapshot.start + snapshot.entries.len() as u64);
            if end <= known.end {
                continue;
            }
            let mut indexes = known.start..end;
            if known.end < snapshot.start {
                indexes.start = snapshot.start;
                self.add_earlier_range(queue, known, timestamp_ms, &mut batch)?;
                for (position, peak) in list_peak_positions(start).zip(&snapshot.peaks) {
                    batch.insert(&self.tables.nodes, build_queue_key(queue, position), encode_value(peak));
                }
            }
            let nodes = snapshot.compute_nodes(self.network_id)?.1;
            let append = QueueAppend { queue, start: snapshot.start, entries: snapshot.entries, nodes };
            let appends = Vec::from_iter(slice_append(&append, start..end).map(Arc::new));
            let record = QueueRecord { queue, indexes: indexes.clone() };
            UnsyncedQueue { record, appends }.write_rows(&self.tables, timestamp_ms, &mut batch);
            imported.push((queue, Queue { indexes, ..Queue::default() }));
        }
        self.tables.store.commit(batch)?;
        self.queues.write().extend(imported);
        self.import_count.fetch_add(1, Ordering::SeqCst);
        Ok(())
    }
}
