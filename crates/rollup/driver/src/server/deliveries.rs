//! Builds deliveries for relayers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use interlane_network::PeerPermits;
use interlane_primitives::{Delivery, NodeId, codec};
use interlane_wire::RequestError;
use interlane_wire::rollup::{GetDeliveries, MAX_REQUESTED_RANGES, QueueRange};

use super::check_count;
use crate::node::Node;
use crate::timing::MAX_CHAIN_LAG;

/// Deliveries in one response. The remaining ranges are refused as retryable.
const MAX_DELIVERIES_BYTES: usize = 16 * 1024 * 1024;
/// Anyone can request deliveries, and their jobs share the blocking threads with checkpoints and replays.
const MAX_DELIVERY_JOBS: usize = 32;

pub(super) fn register_handlers(node: &Arc<Node>) {
    let (server, permits) = (node.clone(), Arc::new(PeerPermits::new(MAX_DELIVERY_JOBS, MAX_DELIVERY_JOBS)));
    node.context
        .network
        .serve_calls(move |peer, request| build_deliveries(server.clone(), permits.clone(), peer, request));
}

async fn build_deliveries(
    node: Arc<Node>,
    permits: Arc<PeerPermits>,
    peer: NodeId,
    GetDeliveries { header, ranges }: GetDeliveries,
) -> Result<Vec<Result<Arc<Delivery>, RequestError>>, RequestError> {
    check_count("ranges", ranges.len(), MAX_REQUESTED_RANGES)?;
    // The caller's feed can be ahead of this node's.
    let height = header.map_or(0, |header| header.height);
    if node.context.runtime.timeout(MAX_CHAIN_LAG, node.context.base.wait_for_height(height)).await.is_err() {
        return Err(RequestError::Unavailable("this node has not reached the requested header".into()));
    }
    let producers = BTreeSet::from_iter(ranges.iter().map(|range| range.queue.producer));
    let outboxes = join_all(producers.into_iter().map(|chain| {
        let handle = node.require_chain(chain);
        async move { (chain, async { handle?.services().proofs.get_committed_outbox(header).await }.await) }
    }));
    let (outboxes, registry) = (BTreeMap::from_iter(outboxes.await), node.context.get_registry());
    let mut response_bytes = 0;
    let build_delivery = move |range: QueueRange| {
        if response_bytes > MAX_DELIVERIES_BYTES {
            return Err(RequestError::Unavailable(format!("the response has reached {MAX_DELIVERIES_BYTES} bytes")));
        }
        let delivery =
            outboxes[&range.queue.producer].as_ref().map_err(RequestError::clone)?.build_delivery(&registry, range)?;
        response_bytes += codec::get_encoded_length(&delivery);
        Ok(delivery)
    };
    if ranges.is_empty() {
        return Ok(Vec::new());
    }
    let _permit = permits.acquire_permit(&node.context.network, peer).await;
    Ok(node.context.runtime.run_blocking(move || ranges.into_iter().map(build_delivery).collect()).await)
}
