//! Finds messages by id after the blocks that queued them are pruned.
//!
//! The history indexes only retained blocks, but the outbox keeps a message until it is resolved. The entries below the
//! earliest block are a prefix of their queue, whose newest part is indexed here in memory on the first lookup after each
//! pruning.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use interlane_api::ErrorCode;
use interlane_channel::{OutboxStore, compute_message_ids};
use interlane_primitives::{ChainId, MessageId, QueueId, QueueKind};

use crate::error::{Result, RpcError};
use crate::view::View;

/// Bounds one chain's index at 4 MiB, and its construction at a few seconds.
const MAX_INDEXED_MESSAGES: u64 = 1 << 20;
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

/// Returns the ids of the entries of `queue` from `nonces.start` on, as far as one read reaches.
fn read_ids(view: &View, queue: QueueId, nonces: Range<u64>) -> Result<Vec<MessageId>> {
    let entries = view.history.read_entries(queue, nonces, MAX_READ_BYTES)?;
    Ok(compute_message_ids(view.state.channels().network_id(), &entries))
}

fn read_fingerprints(view: &View, queue: QueueId, mut nonces: Range<u64>) -> Result<VecDeque<u32>> {
    let mut fingerprints = VecDeque::new();
    while !nonces.is_empty() {
        let ids = read_ids(view, queue, nonces.start..nonces.end.min(nonces.start + MAX_READ_ENTRIES))?;
        if ids.is_empty() {
            return Err(RpcError::new(ErrorCode::NotReady, "the outbox was replaced during the query"));
        }
        nonces.start += ids.len() as u64;
        fingerprints.extend(ids.into_iter().map(compute_fingerprint));
    }
    Ok(fingerprints)
}

/// Returns a nonce after the entries among `nonces` from below the earliest block, by less than [`MAX_READ_ENTRIES`].
fn find_blockless_end(view: &View, queue: QueueId, nonces: Range<u64>) -> Result<u64> {
    let lacks_block = |nonce| -> Result<bool> {
        let Some(&id) = read_ids(view, queue, nonce..nonce + 1)?.first() else { return Ok(false) };
        // A node keeps the blocks from before those that a snapshot has skipped.
        let queued = view.find_local_status(id)?.and_then(|status| status.queued);
        Ok(queued.is_none_or(|step| step.block_number < view.history.get_earliest_number()))
    };
    // The step doubles until it first passes the boundary, and then halves.
    let (mut end, mut page_count, mut is_bounded) = (nonces.start, 1, false);
    while page_count > 0 {
        let last_page = end + (page_count - 1) * MAX_READ_ENTRIES;
        match last_page < nonces.end && lacks_block(last_page)? {
            true => end = last_page + MAX_READ_ENTRIES,
            false => is_bounded = true,
        }
        page_count = if is_bounded { page_count / 2 } else { page_count * 2 };
    }
    Ok(end.min(nonces.end))
}

/// Divides `capacity` equally, except that no share exceeds its entry of `demands`.
fn divide_capacity(mut capacity: u64, demands: Vec<u64>) -> Vec<u64> {
    let mut order = Vec::from_iter(0..demands.len());
    order.sort_by_key(|&index| demands[index]);
    let mut shares = demands;
    for (position, &index) in order.iter().enumerate() {
        shares[index] = shares[index].min(capacity / (order.len() - position) as u64);
        capacity -= shares[index];
    }
    shares
}

/// Returns the newest of each queue's nonces, `capacity` in all. Those from its resolved count on come first.
fn select_nonces(queues: &[(Range<u64>, u64)], capacity: u64) -> Vec<Range<u64>> {
    let count_unresolved =
        |(nonces, resolved_count): &(Range<u64>, u64)| nonces.end.saturating_sub(nonces.start.max(*resolved_count));
    let first_shares = divide_capacity(capacity, queues.iter().map(count_unresolved).collect());
    let remainders = queues.iter().zip(&first_shares).map(|((nonces, _), share)| nonces.end - nonces.start - share);
    let second_shares = divide_capacity(capacity - first_shares.iter().sum::<u64>(), remainders.collect());
    let shares = first_shares.into_iter().zip(second_shares).map(|(first, second)| first + second);
    queues.iter().zip(shares).map(|((nonces, _), share)| nonces.end - share..nonces.end).collect()
}

impl QueueIndex {
    fn get_end_nonce(&self) -> u64 {
        self.first_nonce + self.fingerprints.len() as u64
    }

    /// Makes the index cover `nonces`, and reads only those that it lacks.
    fn set_nonces(&mut self, view: &View, queue: QueueId, nonces: Range<u64>) -> Result<()> {
        let [kept_start, kept_end] =
            [self.first_nonce, self.get_end_nonce()].map(|nonce| nonce.clamp(nonces.start, nonces.end));
        let mut fingerprints = read_fingerprints(view, queue, nonces.start..kept_start)?;
        let get_fingerprint = |nonce| self.fingerprints[(nonce - self.first_nonce) as usize];
        fingerprints.extend((kept_start..kept_end).map(get_fingerprint));
        fingerprints.extend(read_fingerprints(view, queue, kept_end..nonces.end)?);
        fingerprints.shrink_to_fit();
        *self = Self { first_nonce: nonces.start, fingerprints };
        Ok(())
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
        let resolved_counts = view.history.read_expired_counts(u64::MAX)?;
        let has_older_blocks = view.history.get_earliest_number() < self.version.0;
        for (_, record) in view.state.channels().iter_records() {
            let queue = QueueId { producer: view.chain_id(), consumer: record.peer, kind: QueueKind::Messages };
            self.queues.entry(queue).or_default();
        }
        let mut demands = Vec::new();
        for (&queue, index) in &self.queues {
            let Range { start, end } = view.history.get_queue_indexes(queue);
            // Entries that have regained their blocks make room for older ones.
            let known_end = if has_older_blocks && start < index.first_nonce { start } else { index.get_end_nonce() };
            let end = find_blockless_end(view, queue, known_end.clamp(start, end)..end)?;
            demands.push((start..end, resolved_counts.get(&queue).copied().unwrap_or(0)));
        }
        let mut selections = self.queues.iter_mut().zip(select_nonces(&demands, MAX_INDEXED_MESSAGES));
        selections.try_for_each(|((&queue, index), nonces)| index.set_nonces(view, queue, nonces))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unresolved_entries_come_first_and_then_the_newest_of_each_queue() {
        let queues = [(0..1_000, 999), (10..100, 20), (5..7, 7)];
        assert_eq!(select_nonces(&queues, 101), [990..1_000, 11..100, 5..7]);
        assert_eq!(select_nonces(&queues, 81), [999..1_000, 20..100, 7..7]);
        assert_eq!(select_nonces(&queues, 11), [999..1_000, 90..100, 7..7]);
        assert_eq!(select_nonces(&queues, 2_000), queues.map(|(nonces, _)| nonces));
    }
}
