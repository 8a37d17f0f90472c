//! The proved outcomes of a channel's messages, for a node that hosts its source but not its destination.

use std::time::Duration;

use interlane_channel::ProvenDelivery;
use interlane_follower::verify_channel_proofs;
use interlane_primitives::{
    BlockRef, ChainId, Hash, Height, NetworkId, NodeId, QueueEntries, QueueId, QueueKind, ReturnReason,
};
use interlane_wire::rollup::{ChannelOutcomes, GetOutcomes};

use super::RollupHandle;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// What a destination has finalized. A message below `decided_count` has executed, unless it is in `returns` or has an
/// earlier return than those that were requested.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RemoteOutcomes {
    pub decided_count: u64,
    /// Whether `decided_count` is the destination's counter. It is lower if the response could not hold all returns.
    pub is_complete: bool,
    /// By increasing nonce.
    pub returns: Vec<(u64, ReturnReason)>,
}

impl RollupHandle {
    /// Returns the operators and verifiers of `chain` in random order.
    pub fn shuffle_chain_nodes(&self, chain: ChainId) -> Vec<NodeId> {
        self.0.context.shuffle_chain_nodes(chain)
    }

    /// Waits until the base block at `height` is finalized.
    pub async fn wait_for_finality(&self, height: Height) {
        let base = &self.0.context.base;
        loop {
            let head_height = base.get_head().header.height;
            if base.get_finalized().header.height >= height {
                return;
            }
            base.wait_for_height(head_height + 1).await;
        }
    }

    /// Asks `peer` for the outcomes as of the finalized `header`, and checks them against this node's own headers.
    pub async fn fetch_outcomes(
        &self,
        peer: NodeId,
        header: BlockRef,
        source: ChainId,
        destination: ChainId,
        first_return: u64,
    ) -> Option<RemoteOutcomes> {
        let (node, request) = (&self.0.context, GetOutcomes { header, source, destination, first_return });
        let response = node.network.call(peer, &request, CALL_TIMEOUT).await.ok()?;
        let height = match &response {
            ChannelOutcomes::NoReturns(proofs) => proofs.header.height,
            ChannelOutcomes::Returns(delivery) => delivery.header.height,
        };
        // A correct peer's header is at most half as old. An older one would show a decided message as undecided.
        let max_age = node.parameters.get_effective(&node.base.get_finalized().header).max_anchor_lag;
        if header.height.saturating_sub(height) > max_age {
            return None;
        }
        // The peer's finalized header can be newer than this node's. An older one is not fetched.
        node.runtime.timeout(CALL_TIMEOUT, self.wait_for_finality(height)).await.ok()?;
        let (hash, header) = node.headers.get_header(height)?;
        verify_outcomes(node.network.network_id(), request, response, hash, header.chains_root)
    }
}

fn verify_outcomes(
    network_id: NetworkId,
    GetOutcomes { source, destination, first_return, .. }: GetOutcomes,
    response: ChannelOutcomes,
    header_hash: Hash,
    chains_root: Hash,
) -> Option<RemoteOutcomes> {
    match response {
        ChannelOutcomes::NoReturns(proofs) => {
            let record = proofs.channels.first()?.record;
            let is_proved = record.peer == source && verify_channel_proofs(&proofs, destination, chains_root);
            (is_proved && record.returns.leaf_count <= first_return).then(|| RemoteOutcomes {
                decided_count: record.consumed_messages,
                is_complete: true,
                returns: Vec::new(),
            })
        }
        ChannelOutcomes::Returns(delivery) => {
            let queue = QueueId { producer: destination, consumer: source, kind: QueueKind::Returns };
            let QueueEntries::Returns(entries) = &delivery.entries else { return None };
            if (delivery.queue(), delivery.start) != (queue, first_return) {
                return None;
            }
            ProvenDelivery::new(network_id, delivery.clone()).ok()?.check_header(header_hash, chains_root).ok()?;
            let record = delivery.channel.record;
            let is_whole_queue = delivery.end() == record.returns.leaf_count;
            let decided_count =
                if is_whole_queue { record.consumed_messages } else { entries.last()?.nonce.saturating_add(1) };
            Some(RemoteOutcomes {
                decided_count,
                is_complete: is_whole_queue,
                returns: entries.iter().map(|entry| (entry.nonce, entry.reason)).collect(),
            })
        }
    }
}
