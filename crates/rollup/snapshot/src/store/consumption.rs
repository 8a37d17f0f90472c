//! Finds where each queue of a snapshot starts, from its consumer's snapshot at the same base height.
//!
//! That is a function of the height, so correct nodes compute equal manifests. A faulty source could show a consumer's
//! snapshot to only some of them, so each passes on what it has verified.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_network::Network;
use interlane_primitives::{Bytes, ChainId, NodeId, QueueEntries, QueueId, QueueKind};
use interlane_runtime::Instant;
use interlane_wire::snapshot::SnapshotPart;
use parking_lot::Mutex;

use super::ChainTarget;
use crate::{Sources, VerifiedManifest, fetch_manifests, verify_queue_chunk};

/// After a failure, the snapshots of all producers do without a consumer for this long.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// For each consumer. Nodes can be at two heights.
const MAX_BLOCK_COUNT: usize = 2;

/// What is known of one block of a consumer.
#[derive(Default)]
struct ConsumerBlock {
    /// Held during a request for the manifest. It has the time of the last failure.
    request_lock: tokio::sync::Mutex<Option<Instant>>,
    manifest: Mutex<Option<Arc<VerifiedManifest>>>,
    /// By queue and index, the nonce of a returned message and the chunk that proves it.
    returns: Mutex<BTreeMap<(QueueId, u64), (u64, Bytes)>>,
}

#[derive(Default)]
pub(super) struct Consumers(Mutex<BTreeMap<ChainId, BTreeMap<u64, Arc<ConsumerBlock>>>>);

impl Consumers {
    fn find_block(&self, chain: ChainId, block_number: u64) -> Option<Arc<ConsumerBlock>> {
        self.0.lock().get(&chain)?.get(&block_number).cloned()
    }

    fn get_or_create_block(&self, chain: ChainId, block_number: u64) -> Arc<ConsumerBlock> {
        let mut chains = self.0.lock();
        let blocks = chains.entry(chain).or_default();
        let block = blocks.entry(block_number).or_default().clone();
        if blocks.len() > MAX_BLOCK_COUNT {
            blocks.pop_first();
        }
        block
    }

    /// Returns an encoded manifest that this node has verified. Its starts are 0, because this node does not vouch for them.
    pub fn find_manifest(&self, chain: ChainId, block_number: u64) -> Option<Bytes> {
        let mut manifest = self.find_block(chain, block_number)?.manifest.lock().as_ref()?.manifest().clone();
        manifest.queue_starts.values_mut().for_each(|start| *start = 0);
        Some(manifest.encode())
    }

    pub fn find_part(&self, chain: ChainId, block_number: u64, part: &SnapshotPart) -> Option<Bytes> {
        let &SnapshotPart::Queue { queue, index, .. } = part else { return None };
        Some(self.find_block(chain, block_number)?.returns.lock().get(&(queue, index))?.1.clone())
    }

    /// Returns the first entry of `queue` that the snapshot with `producer` must have, unless none of the consumer's sources
    /// and of `members` proves it.
    ///
    /// A message stays until it has executed, or its return is consumed. The last consumed return stays too, because the
    /// proof that a later message has executed starts there.
    pub async fn find_start(
        &self,
        network: &Network,
        producer: &VerifiedManifest,
        queue: QueueId,
        consumer: &ChainTarget,
        members: &[NodeId],
    ) -> Option<u64> {
        let (commitment, peers) = (consumer.record.record.commitment, [&consumer.sources[..], members].concat());
        if commitment.outbox_root.is_zero() {
            return Some(0);
        }
        let block = self.get_or_create_block(commitment.chain, commitment.block_number);
        let mut failed_at = block.request_lock.lock().await;
        if block.manifest.lock().is_none() && failed_at.is_none_or(|time| network.runtime().now() >= time + RETRY_DELAY)
        {
            let manifest = fetch_manifests(network, &peers, commitment, Duration::ZERO).await.pop();
            (*block.manifest.lock(), *failed_at) =
                (manifest.map(|(_, manifest)| manifest), Some(network.runtime().now()));
        }
        drop(failed_at);
        let manifest = block.manifest.lock().clone()?;
        let Some((_, &record)) = manifest.find_channel(queue.producer) else { return Some(0) };
        let consumed_returns = producer.find_channel(queue.consumer)?.1.consumed_returns;
        if queue.kind == QueueKind::Returns {
            return Some(record.consumed_returns.saturating_sub(1));
        } else if consumed_returns >= record.returns.leaf_count {
            return Some(record.consumed_messages);
        }

        let (queue, index) = (
            QueueId { producer: queue.consumer, consumer: queue.producer, kind: QueueKind::Returns },
            consumed_returns,
        );
        if let Some(&(nonce, _)) = block.returns.lock().get(&(queue, index)) {
            return Some(nonce);
        }
        let read_nonce = move |bytes: Bytes| {
            let chunk = verify_queue_chunk(&manifest, queue, index, &bytes)?.entries;
            let QueueEntries::Returns(returns) = chunk.entries else { unreachable!("the chunk has its queue's kind") };
            Ok((returns[(index - chunk.start) as usize].nonce, bytes))
        };
        let part = SnapshotPart::Queue { queue, index, is_known: false };
        let (nonce, bytes) = Sources::new(network, &commitment, &peers).fetch_part(part, read_nonce).await.ok()?;
        block.returns.lock().insert((queue, index), (nonce, bytes));
        Some(nonce)
    }
}
