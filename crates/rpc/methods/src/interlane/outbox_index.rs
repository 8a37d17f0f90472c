//! Finds messages by id after the blocks that queued them are pruned.
//!
//! The history indexes only retained blocks, but the outbox keeps a message until it is resolved. The entries below the
//! earliest block are a prefix of their queue, whose newest part is indexed here in memory on the first lookup after each
//! pruning.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use interlane_channel::{OutboxStore, compute_message_ids};
use interlane_primitives::{ChainId, MessageId, QueueId, QueueKind};
use interlane_rpc_types::ErrorCode;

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
pub struct OutboxIndex {
    /// The history's earliest block and backfill version at the last update.
    version: (u64, Option<u64>),
    queues: BTreeMap<QueueId, QueueIndex>,
}

impl OutboxIndex {
    fn update_queues(&mut self, view: &View, capacity: u64) -> Result<()> {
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
        let mut selections = self.queues.iter_mut().zip(select_nonces(&demands, capacity));
        selections.try_for_each(|((&queue, index), nonces)| index.set_nonces(view, queue, nonces))
    }
}

impl View {
    /// Returns the destination and nonce of each message of this chain that lacks its block and may have `id`.
    pub(super) fn list_outbox_candidates(&self, id: MessageId) -> Result<Vec<(ChainId, u64)>> {
        let mut outbox = self.indexes.outbox.lock();
        let version = (self.history.get_earliest_number(), self.history.get_backfill_version());
        if outbox.version != version {
            outbox.update_queues(self, MAX_INDEXED_MESSAGES)?;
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
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::time::Duration;

    use interlane_network::Direction;
    use interlane_rpc_types::MessageStatus;
    use interlane_wire::rollup::{GetDeliveries, GetOlderEntries, QueueRange};

    use super::*;
    use crate::harness::*;
    use crate::test_node::TestNode;

    const QUEUE: QueueId = QueueId { producer: SOURCE, consumer: DESTINATION, kind: QueueKind::Messages };

    /// Calls `check` with the ids of 40 resolved messages and an unresolved one, once the operator has copied their
    /// entries without their blocks. Its index was built before that copy.
    fn run_with_copied_entries(check: impl FnOnce(&View, Vec<MessageId>)) {
        let configure = |config: &mut interlane_rollup::Config| config.max_replay_duration = Duration::ZERO;
        run_configured_cluster(configure, async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 41).await;
            cluster.sleep_ms(1_000).await;
            let ids =
                read_ids(&TestNode::new(&cluster).node.find_view(SOURCE).unwrap().unwrap(), QUEUE, 0..41).unwrap();
            let request = GetDeliveries { header: None, ranges: vec![QueueRange { queue: QUEUE, start: 0, end: 40 }] };
            let mut deliveries = cluster.client.call(cluster.get_node_id(OPERATOR), &request, TIMEOUT).await.unwrap();
            cluster.get_chain(OPERATOR, DESTINATION).submit_delivery(deliveries.remove(0).unwrap()).await.unwrap();
            cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, 40).await;

            let allows_copy = Arc::new(AtomicBool::new(false));
            for host in VERIFIERS {
                let allows_copy = allows_copy.clone();
                cluster.networks[host].intercept_responses::<GetOlderEntries>(Direction::Outgoing, move |_, page| {
                    allows_copy.load(Ordering::Relaxed).then_some(page)
                });
            }
            let operator = TestNode::rebuild_without_blocks(&mut cluster).await;
            let get_view = || operator.node.find_view(SOURCE).unwrap().unwrap();
            let history = get_view().history;
            assert_eq!(history.get_queue_indexes(QUEUE), 40..41);
            assert_eq!([0, 40].map(|nonce| find_known_nonce(&get_view(), ids[nonce])), [None, Some(40)]);
            allows_copy.store(true, Ordering::Relaxed);
            cluster.simulation.wait_until(TIMEOUT, || history.get_queue_indexes(QUEUE).start == 0).await;
            check(&get_view(), ids);
        });
    }

    /// Returns the nonce in the known steps of the message with `id`, whose block the node lacks.
    fn find_known_nonce(view: &View, id: MessageId) -> Option<u64> {
        let RpcError(error) = view.get_message_status(id).unwrap_err();
        assert_eq!(error.code(), ErrorCode::PrunedHistory as i32, "{error}");
        Some(serde_json::from_str::<MessageStatus>(error.data()?.get()).unwrap().nonce)
    }

    #[test]
    fn entries_that_are_copied_without_their_blocks_are_found_by_id() {
        run_with_copied_entries(|view, ids| {
            let nonces = Vec::from_iter(ids.into_iter().map(|id| find_known_nonce(view, id)));
            assert_eq!(nonces, Vec::from_iter((0..41).map(Some)));
        });
    }

    #[test]
    fn resolved_entries_do_not_displace_an_unresolved_one_from_a_full_index() {
        run_with_copied_entries(|view, ids| {
            let mut index = OutboxIndex::default();
            index.update_queues(view, 10).unwrap();
            let QueueIndex { first_nonce, fingerprints } = &index.queues[&QUEUE];
            assert_eq!(*first_nonce, 31);
            assert_eq!(*fingerprints, Vec::from_iter(ids[31..].iter().copied().map(compute_fingerprint)));
        });
    }

    #[test]
    fn unresolved_entries_come_first_and_then_the_newest_of_each_queue() {
        let queues = [(0..1_000, 999), (10..100, 20), (5..7, 7)];
        assert_eq!(select_nonces(&queues, 101), [990..1_000, 11..100, 5..7]);
        assert_eq!(select_nonces(&queues, 81), [999..1_000, 20..100, 7..7]);
        assert_eq!(select_nonces(&queues, 11), [999..1_000, 90..100, 7..7]);
        assert_eq!(select_nonces(&queues, 2_000), queues.map(|(nonces, _)| nonces));
    }
}
