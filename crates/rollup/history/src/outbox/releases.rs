//! The nodes of a chain's release log, which prove the releases of its retained entries.
//!
//! A row is a run of consecutive nodes, under the position of its last. One log serves all queues, so a single stalled
//! queue must not hold all of it: pruning and snapshots keep only the paths to the releases of retained entries.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_channel::{OutboxStore, QueueAppend};
use interlane_merkle::{count_nodes, list_path_positions, locate_node};
use interlane_primitives::{Hash, QueueId};
use interlane_runtime::WriteBatch;

use super::rows::QueueRecord;
use super::{Outbox, Queue, QueueSnapshot};
use crate::ChainHistory;
use crate::error::Result;
use crate::tables::{Tables, build_queue_key, decode_value, encode_value};

const MAX_ROW_NODES: usize = 64;
/// Pruning reads the old entries of every queue, so it waits until it can delete this many nodes.
const MIN_PRUNED_NODES: u64 = 1 << 15;
const ENTRY_PAGE_LENGTH: u64 = 256;

/// The nodes of a release log that a snapshot carries, by position.
pub type ReleaseNodes = BTreeMap<u64, Hash>;

#[derive(BorshSerialize, BorshDeserialize)]
struct NodeRow {
    first_position: u64,
    /// No node of the row was appended later than this.
    timestamp_ms: u64,
    nodes: Vec<Hash>,
}

impl NodeRow {
    fn get_end(&self) -> u64 {
        self.first_position + self.nodes.len() as u64
    }
}

/// Writes `nodes`, whose positions increase and have no row yet.
pub(super) fn write_nodes(
    tables: &Tables,
    log: QueueId,
    nodes: impl IntoIterator<Item = (u64, Hash)>,
    timestamp_ms: u64,
    batch: &mut WriteBatch,
) {
    let mut rows: Vec<NodeRow> = Vec::new();
    for (position, node) in nodes {
        match rows.last_mut().filter(|row| row.get_end() == position && row.nodes.len() < MAX_ROW_NODES) {
            Some(row) => row.nodes.push(node),
            None => rows.push(NodeRow { first_position: position, timestamp_ms, nodes: vec![node] }),
        }
    }
    for row in rows {
        batch.insert(&tables.nodes, build_queue_key(log, row.get_end() - 1), encode_value(&row));
    }
}

impl Outbox {
    /// Returns the rows from the one that holds `position`, or else the next one.
    fn scan_node_rows(&self, log: QueueId, position: u64) -> impl Iterator<Item = Result<NodeRow>> + use<> {
        let rows = self.tables.nodes.scan_range(build_queue_key(log, position)..=build_queue_key(log, u64::MAX));
        rows.map(|row| decode_value(&row?.1))
    }

    pub(super) fn read_release_node(&self, log: QueueId, position: u64) -> Result<Option<Hash>> {
        let row = self.scan_node_rows(log, position).next().transpose()?;
        Ok(row.and_then(|row| Some(row.nodes[position.checked_sub(row.first_position)? as usize])))
    }

    /// Writes the nodes of the consecutive `appends` that belong to the first `leaf_count` leaves and have no row.
    pub(super) fn write_missing_release_nodes(
        &self,
        log: QueueId,
        appends: &[&QueueAppend],
        leaf_count: u64,
        timestamp_ms: u64,
        batch: &mut WriteBatch,
    ) -> Result<()> {
        let nodes = appends.iter().flat_map(|append| (append.get_first_position()..).zip(append.nodes.iter().copied()));
        let mut missing =
            ReleaseNodes::from_iter(nodes.take_while(|&(position, _)| position < count_nodes(leaf_count)));
        for row in self.scan_node_rows(log, appends[0].get_first_position()) {
            let row = row?;
            if missing.last_key_value().is_none_or(|(&position, _)| position < row.first_position) {
                break;
            }
            for position in row.first_position..row.get_end() {
                missing.remove(&position);
            }
        }
        write_nodes(&self.tables, log, missing, timestamp_ms, batch);
        Ok(())
    }

    /// Writes those of the authentic `nodes` that belong to the stored leaves and have no row.
    pub(super) fn write_absent_release_nodes(
        &self,
        log: QueueId,
        nodes: &ReleaseNodes,
        timestamp_ms: u64,
        batch: &mut WriteBatch,
    ) -> Result<()> {
        let leaf_count = QueueRecord::read(&self.tables, log)?.map_or(0, |record| record.indexes.end);
        let mut absent_nodes = Vec::new();
        for (&position, &node) in nodes.range(..count_nodes(leaf_count)) {
            absent_nodes.extend(self.read_release_node(log, position)?.is_none().then_some((position, node)));
        }
        write_nodes(&self.tables, log, absent_nodes, timestamp_ms, batch);
        Ok(())
    }

    /// Extends the fully synced `log` to `leaf_count` leaves. Returns its new state, unless it is that long already.
    pub(super) fn import_release_nodes(
        &self,
        log: QueueId,
        nodes: &ReleaseNodes,
        timestamp_ms: u64,
        batch: &mut WriteBatch,
    ) -> Option<(QueueId, Queue)> {
        // The last node of a log is a peak, which every snapshot has.
        let (known, leaf_count) = (self.get_indexes(log), locate_node(nodes.last_key_value()?.0 + 1).0);
        if leaf_count <= known.end {
            return None;
        }
        let new_nodes = nodes.range(count_nodes(known.end)..).map(|(&position, &node)| (position, node));
        write_nodes(&self.tables, log, new_nodes, timestamp_ms, batch);
        let indexes = known.start..leaf_count;
        QueueRecord { queue: log, indexes: indexes.clone() }.write(&self.tables, batch);
        Some((log, Queue { indexes, ..Queue::default() }))
    }
}

impl ChainHistory {
    /// Returns the stored nodes that link the releases of `queues` to the peaks of the first `leaf_count` releases.
    pub fn export_release_nodes(&self, leaf_count: u64, queues: &[QueueSnapshot]) -> Result<ReleaseNodes> {
        let mut indexes = Vec::from_iter(queues.iter().flat_map(|queue| queue.entries.iter_release_indexes()));
        indexes.sort_unstable();
        let (log, mut nodes) = (QueueId::for_release_log(self.chain_id()), ReleaseNodes::new());
        for position in list_path_positions(leaf_count, &indexes) {
            nodes.extend(self.read_node(log, position)?.map(|node| (position, node)));
        }
        Ok(nodes)
    }

    /// Deletes the nodes that are older than `before_timestamp_ms` and prove no retained entry.
    pub fn prune_release_log(&self, before_timestamp_ms: u64) -> Result<()> {
        while self.prune_oldest_release_nodes(before_timestamp_ms)? {}
        Ok(())
    }

    /// Returns whether more nodes may be old enough.
    fn prune_oldest_release_nodes(&self, before_timestamp_ms: u64) -> Result<bool> {
        /// Bounds the batch, and the time for which a sync can be kept waiting.
        const MAX_STEP_NODES: u64 = 1 << 18;
        let _guard = self.lock_writes();
        let (outbox, log) = (&self.0.outbox, QueueId::for_release_log(self.chain_id()));
        let Some(QueueRecord { indexes, .. }) = QueueRecord::read(&outbox.tables, log)? else { return Ok(false) };
        let first_position = count_nodes(indexes.start);
        let mut end_position = first_position;
        for row in outbox.scan_node_rows(log, first_position) {
            match row? {
                _ if end_position - first_position >= MAX_STEP_NODES => break,
                row if row.timestamp_ms < before_timestamp_ms => end_position = row.get_end(),
                _ => break,
            }
        }
        if end_position - first_position < MIN_PRUNED_NODES {
            return Ok(false);
        }
        let new_start = locate_node(end_position).0;
        let kept_positions = list_path_positions(new_start, &self.list_retained_releases(new_start)?);
        let is_kept =
            |position: u64| position >= count_nodes(new_start) || kept_positions.binary_search(&position).is_ok();
        let mut batch = WriteBatch::new();
        for row in outbox.scan_node_rows(log, 0) {
            let row = row?;
            if row.first_position >= end_position {
                break;
            }
            let (last_position, node_count) = (row.get_end() - 1, row.nodes.len());
            let kept = Vec::from_iter((row.first_position..).zip(row.nodes).filter(|&(position, _)| is_kept(position)));
            // A kept last node gives its new row the same key, which replaces this row.
            if !is_kept(last_position) {
                batch.remove(&outbox.tables.nodes, build_queue_key(log, last_position));
            }
            if kept.len() < node_count {
                write_nodes(&outbox.tables, log, kept, row.timestamp_ms, &mut batch);
            }
        }
        QueueRecord { queue: log, indexes: new_start..indexes.end }.write(&outbox.tables, &mut batch);
        outbox.tables.store.commit(batch)?;
        outbox.queues.write().entry(log).or_default().indexes.start = new_start;
        Ok(end_position - first_position >= MAX_STEP_NODES)
    }

    /// Returns, in increasing order, the indexes below `end` of the releases of all retained entries.
    fn list_retained_releases(&self, end: u64) -> Result<Vec<u64>> {
        let queues = Vec::from_iter(self.0.outbox.queues.read().iter().map(|(&id, queue)| (id, queue.indexes.clone())));
        let mut indexes = Vec::new();
        for (queue, retained) in queues.into_iter().filter(|(queue, _)| !queue.is_release_log()) {
            for start in retained.clone().step_by(ENTRY_PAGE_LENGTH as usize) {
                let entries =
                    self.read_entries(queue, start..retained.end.min(start + ENTRY_PAGE_LENGTH), usize::MAX)?;
                indexes.extend(entries.iter_release_indexes().filter(|&index| index < end));
                if entries.len().checked_sub(1).and_then(|last| entries.get_log_length(last)) >= Some(end) {
                    break;
                }
            }
        }
        indexes.sort_unstable();
        Ok(indexes)
    }
}
