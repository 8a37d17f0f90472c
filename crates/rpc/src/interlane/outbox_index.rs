//! Finds messages by id after the blocks that queued them are pruned.
//!
//! The history indexes only retained blocks, but the outbox keeps a message until it is resolved. The entries below the
//! earliest block are a prefix of their queue, which is indexed here in memory on the first lookup after each pruning.

use std::collections::{BTreeMap, VecDeque};

use interlane_channel::{OutboxStore, compute_message_ids};
use interlane_primitives::{ChainId, MessageId, QueueId, QueueKind};

use crate::error::Result;
use crate::view::View;

/// Bounds one chain's index at 4 MiB, and its construction at a few seconds.
const MAX_INDEXED_MESSAGES: usize = 1 << 20;
const MAX_READ_ENTRIES: u64 = 1024;
const MAX_READ_BYTES: usize = 1 << 20;

fn compute_fingerprint(id: MessageId) -> u32 {
    u32::from_le_bytes([id[0], id[1], id[2], id[3]])
}

#[derive(Default)]
struct QueueIndex {
    first_nonce: u64,
    fingerprints: VecDeque<u32>,
}

impl QueueIndex {
    /// Adds the following entries from below the earliest block, up to about `capacity` of them, and returns their number.
    fn extend(&mut self, view: &View, queue: QueueId, capacity: usize) -> Result<usize> {
        let mut added_count = 0;
        while added_count < capacity {
            let nonce = self.first_nonce + self.fingerprints.len() as u64;
            let entries = view.history.read_entries(queue, nonce..nonce + MAX_READ_ENTRIES, MAX_READ_BYTES)?;
            let ids = compute_message_ids(view.state.channels().network_id(), &entries);
            let Some(&first_id) = ids.first() else { break };
            // A node keeps the blocks from before those that a snapshot has skipped.
            let queued = view.find_local_status(first_id)?.and_then(|status| status.queued);
            if queued.is_some_and(|step| step.block_number >= view.history.get_earliest_number()) {
                break;
            }
            added_count += ids.len();
            self.fingerprints.extend(ids.into_iter().map(compute_fingerprint));
        }
        Ok(added_count)
    }
}

#[derive(Default)]
pub(crate) struct OutboxIndex {
    /// The history's earliest block and backfill version at the last update.
    version: (u64, Option<u64>),
    queues: BTreeMap<QueueId, QueueIndex>,
}

impl OutboxIndex {
    fn update_queues(&mut self, view: &View) -> Result<()> {
        let mut capacity = MAX_INDEXED_MESSAGES;
        for (_, record) in view.state.channels().iter_records() {
            let queue = QueueId { producer: view.chain_id(), consumer: record.peer, kind: QueueKind::Messages };
            let (index, first_nonce) =
                (self.queues.entry(queue).or_default(), view.history.get_queue_indexes(queue).start);
            let pruned_count = first_nonce.checked_sub(index.first_nonce).map_or(usize::MAX, |count| count as usize);
            index.fingerprints.drain(..pruned_count.min(index.fingerprints.len()));
            index.first_nonce = first_nonce;
            capacity = capacity.saturating_sub(index.fingerprints.len());
        }
        for (&queue, index) in &mut self.queues {
            capacity = capacity.saturating_sub(index.extend(view, queue, capacity)?);
        }
        Ok(())
    }
}

impl View {
    /// Returns the destination and nonce of each message of this chain that lacks its block and may have `id`.
    pub(super) fn list_outbox_candidates(&self, id: MessageId) -> Result<Vec<(ChainId, u64)>> {
        let mut outbox = self.indexes.outbox.lock();
        let version = (self.history.get_earliest_number(), self.history.get_backfill_version());
        if outbox.version != version {
            outbox.update_queues(self)?;
            outbox.version = version;
        }
        let expected = compute_fingerprint(id);
        let queues = outbox.queues.iter().filter(|(_, index)| index.fingerprints.contains(&expected));
        let candidates = queues.flat_map(|(queue, index)| {
            let entries = (index.first_nonce..).zip(&index.fingerprints);
            entries.filter(|&(_, &actual)| actual == expected).map(|(nonce, _)| (queue.consumer, nonce))
        });
        Ok(candidates.collect())
    }
}
