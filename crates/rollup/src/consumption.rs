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

pub(crate) struct ConsumedCounts {
    node: Arc<NodeContext>,
    counts: Mutex<BTreeMap<QueueId, u64>>,
    refreshed_at: tokio::sync::Mutex<BTreeMap<ChainId, Instant>>,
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
        Self { node, counts: Mutex::default(), refreshed_at: Default::default() }
    }

    /// Returns a lower bound of the consumer's finalized counter.
    pub fn get_count(&self, queue: QueueId) -> u64 {
        self.counts.lock().get(&queue).copied().unwrap_or(0)
    }

    /// Updates the counters that `consumers` keep for all hosted chains, unless they were requested within `max_age`.
    pub async fn refresh_counts(&self, mut consumers: BTreeSet<ChainId>, max_age: Duration) {
        let called_at = self.node.runtime.now();
        let mut refreshed_at = self.refreshed_at.lock().await;
        let now = self.node.runtime.now();
        consumers.retain(|consumer| refreshed_at.get(consumer).is_none_or(|&time| called_at > time + max_age));
        let requests = futures::stream::iter(consumers.clone());
        requests.for_each_concurrent(MAX_CONCURRENT_CALLS, |consumer| self.fetch_consumed_counts(consumer)).await;
        refreshed_at.extend(consumers.into_iter().map(|consumer| (consumer, now)));
    }

    /// Asks the nodes of `consumer` until one proves its finalized counters.
    async fn fetch_consumed_counts(&self, consumer: ChainId) {
        let request = GetChannels { chain: consumer, peers: self.node.list_hosted_ids() };
        for peer in self.node.shuffle_chain_nodes(consumer) {
            let Ok(proofs) = self.node.network.call(peer, &request, CALL_TIMEOUT).await else { continue };
            if self.verify_channel_proofs(consumer, &proofs).await {
                let mut counts = self.counts.lock();
                for Inclusion { record, .. } in proofs.channels {
                    for kind in QueueKind::ALL {
                        let count = counts.entry(QueueId { producer: record.peer, consumer, kind }).or_default();
                        *count = record.get_consumed_count(kind).max(*count);
                    }
                }
                return;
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
