//! Restores the entries and nodes that a snapshot skipped or that pruning deleted.
//!
//! Below its retained entries, a queue can store a *prefix* that starts at index 0. The proofs of those entries need
//! nodes from the gap after them, so they are not served until a backfill has extended the prefix to the retained ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use interlane_channel::QueueAppend;
use interlane_merkle::{count_nodes, list_peak_positions};
use interlane_primitives::{QueueId, codec};
use interlane_runtime::WriteBatch;

use super::rows::{QueueRecord, slice_append};
use super::{Outbox, UnsyncedQueue};
use crate::error::Result;
use crate::tables::{Metadata, build_queue_key, encode_value, read_value};

fn build_prefix_key(queue: QueueId) -> Vec<u8> {
    Metadata::QueuePrefix.build_key(&codec::encode(&queue))
}

impl Outbox {
    /// Returns whether every queue is retained from its first entry. The release log has the nodes of retained entries.
    pub fn is_complete(&self) -> bool {
        self.queues.read().iter().all(|(id, queue)| id.is_release_log() || queue.indexes.start == 0)
    }

    pub(super) fn read_prefix_length(&self, queue: QueueId) -> Result<u64> {
        Ok(read_value(&self.tables.metadata, build_prefix_key(queue))?.unwrap_or(0))
    }

    pub(super) fn write_prefix_length(&self, queue: QueueId, length: u64, batch: &mut WriteBatch) {
        batch.insert(&self.tables.metadata, build_prefix_key(queue), encode_value(&length));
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
                continue;
            }
            let (start, end) = (appends[0].start, appends[appends.len() - 1].get_end());
            let missing = self.read_prefix_length(queue)?..indexes.start.min(end);
            // An earlier gap needs a backfill from the genesis, and must not hold up that of the blocks.
            if missing.is_empty() || start > missing.start {
                continue;
            }
            let appends = appends.iter().filter_map(|append| slice_append(append, missing.clone())).map(Arc::new);
            let record = QueueRecord { queue, indexes: 0..missing.end };
            UnsyncedQueue { record, appends: appends.collect() }.write_appends(&self.tables, timestamp_ms, &mut batch);
            if missing.end < indexes.start {
                self.write_prefix_length(queue, missing.end, &mut batch);
            } else {
                self.write_prefix_length(queue, 0, &mut batch);
                QueueRecord { queue, indexes: 0..indexes.end }.write(&self.tables, &mut batch);
                completed_queues.push(queue);
            }
        }
        self.tables.store.commit(batch)?;
        let mut queues = self.queues.write();
        completed_queues.into_iter().for_each(|queue| queues.entry(queue).or_default().indexes.start = 0);
        Ok(())
    }

    /// Deletes the prefix of `queue`, apart from the nodes that prove the entries from `first_retained_index`.
    pub(super) fn delete_prefix(&self, queue: QueueId, first_retained_index: u64) -> Result<()> {
        let length = self.read_prefix_length(queue)?;
        if length == 0 {
            return Ok(());
        }
        let (mut batch, build_key) = (WriteBatch::new(), |offset| build_queue_key(queue, offset));
        for row in self.tables.entries.scan_range(build_key(0)..=build_key(length)) {
            batch.remove(&self.tables.entries, row?.0);
        }
        let kept_keys = Vec::from_iter(list_peak_positions(first_retained_index).map(build_key));
        for row in self.tables.nodes.scan_range(build_key(0)..build_key(count_nodes(length))) {
            let key = row?.0;
            if kept_keys.iter().all(|kept| kept[..] != key[..]) {
                batch.remove(&self.tables.nodes, key);
            }
        }
        self.write_prefix_length(queue, 0, &mut batch);
        Ok(self.tables.store.commit(batch)?)
    }
}
