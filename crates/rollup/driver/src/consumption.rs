//! How many entries of a hosted chain's outbox their consumers have finalized.
//!
//! Pruning and snapshots leave out only what is proved consumed. Without a proof, the count stays at its last value.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use interlane_follower::verify_channel_proofs;
use interlane_primitives::{ChainId, ChannelRecord, Inclusion, QueueHead, QueueId, QueueKind};
use interlane_runtime::Instant;
use interlane_wire::rollup::{ChannelProofs, GetChannels};
use parking_lot::Mutex;

use crate::context::NodeContext;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_CALLS: usize = 64;

/// How many messages of one queue are executed, or have had their return consumed.
#[derive(Default)]
struct Resolution {
    resolved_count: u64,
    /// A record of the consumer. Its consumed messages are resolved once the producer has consumed its returns.
    awaited: Option<ChannelRecord>,
}

pub(crate) struct ConsumedCounts {
    node: Arc<NodeContext>,
    counts: Mutex<BTreeMap<QueueId, u64>>,
    resolutions: Mutex<BTreeMap<QueueId, Resolution>>,
    /// The consumers of which no node proved the counters at the last request, with that request's end.
    failed_at: Mutex<BTreeMap<ChainId, Instant>>,
    /// The start of the last request to each consumer. Each has its own lock, so that a silent one delays no other.
    refreshed_at: Mutex<BTreeMap<ChainId, Arc<tokio::sync::Mutex<Option<Instant>>>>>,
}

/// Returns the queues of `producer` that are not empty.
pub(crate) fn list_queues<'a>(
    producer: ChainId,
    records: impl Iterator<Item = &'a ChannelRecord>,
) -> Vec<(QueueId, QueueHead)> {
    let queues = records.flat_map(|record| {
        QueueKind::ALL.map(|kind| (QueueId { producer, consumer: record.peer, kind }, record.get_head(kind)))
    });
    queues.filter(|(_, head)| head.leaf_count > 0).collect()
}

impl ConsumedCounts {
    pub fn new(node: Arc<NodeContext>) -> Self {
        Self {
            node,
            counts: Mutex::default(),
            resolutions: Mutex::default(),
            failed_at: Mutex::default(),
            refreshed_at: Default::default(),
        }
    }

    /// Returns a lower bound of the consumer's finalized counter.
    pub fn get_count(&self, queue: QueueId) -> u64 {
        self.counts.lock().get(&queue).copied().unwrap_or(0)
    }

    /// Returns a lower bound of the entries of `queue` whose messages have their last status. The producer has consumed
    /// `consumed_returns` of the consumer's returns.
    pub fn get_resolved_count(&self, queue: QueueId, consumed_returns: u64) -> u64 {
        if queue.kind == QueueKind::Returns {
            return self.get_count(queue);
        }
        let mut resolutions = self.resolutions.lock();
        let resolution = resolutions.entry(queue).or_default();
        if let Some(record) = resolution.awaited.take_if(|record| record.returns.leaf_count <= consumed_returns) {
            resolution.resolved_count = resolution.resolved_count.max(record.consumed_messages);
        }
        resolution.resolved_count
    }

    /// Returns whether the last request to `consumer` failed, at or after `time`.
    pub fn has_failed_since(&self, consumer: ChainId, time: Instant) -> bool {
        self.failed_at.lock().get(&consumer).is_some_and(|&failed_at| failed_at >= time)
    }

    /// Updates the counters that `consumers` keep for all hosted chains, unless they were requested within `max_age`.
    pub async fn refresh_counts(&self, consumers: BTreeSet<ChainId>, max_age: Duration) {
        let called_at = self.node.runtime.now();
        let refresh_count = |consumer| async move {
            let lock = self.refreshed_at.lock().entry(consumer).or_default().clone();
            let (mut refreshed_at, now) = (lock.lock().await, self.node.runtime.now());
            if refreshed_at.is_none_or(|time| called_at > time + max_age) {
                self.fetch_consumed_counts(consumer).await;
                *refreshed_at = Some(now);
            }
        };
        futures::stream::iter(consumers).for_each_concurrent(MAX_CONCURRENT_CALLS, refresh_count).await;
    }

    /// Asks the nodes of `consumer` until one proves its finalized counters.
    async fn fetch_consumed_counts(&self, consumer: ChainId) {
        let request = &GetChannels { chain: consumer, peers: self.node.list_hosted_ids() };
        let fetch_proofs = |peer| async move {
            let proofs = self.node.network.call(peer, request, CALL_TIMEOUT).await.map_err(drop)?;
            self.verify_channel_proofs(consumer, &proofs).await.then_some(proofs).ok_or(())
        };
        let peers = self.node.shuffle_chain_nodes(consumer);
        let response = self.node.network.hedge_requests::<GetChannels, _, _, _>(peers, fetch_proofs, |_, _| false);
        let Ok(proofs) = response.await else {
            self.failed_at.lock().insert(consumer, self.node.runtime.now());
            return;
        };
        self.failed_at.lock().remove(&consumer);
        let mut counts = self.counts.lock();
        // A corrupt consumer can name new peers in every answer.
        let channels = proofs.channels.into_iter().filter(|channel| request.peers.contains(&channel.record.peer));
        for Inclusion { record, .. } in channels {
            let queue = QueueId { producer: record.peer, consumer, kind: QueueKind::Messages };
            self.resolutions.lock().entry(queue).or_default().awaited.get_or_insert(record);
            for kind in QueueKind::ALL {
                let count = counts.entry(QueueId { producer: record.peer, consumer, kind }).or_default();
                *count = record.get_consumed_count(kind).max(*count);
            }
        }
    }

    async fn verify_channel_proofs(&self, consumer: ChainId, proofs: &ChannelProofs) -> bool {
        // If this fails, the header is missing below.
        drop(self.node.runtime.timeout(CALL_TIMEOUT, self.node.headers.load_header(proofs.header.height)).await);
        let header = self.node.headers.get_header(proofs.header.height);
        header.is_some_and(|(_, header)| verify_channel_proofs(proofs, consumer, header.chains_root))
    }
}
