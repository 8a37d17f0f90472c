//! Proves the outcomes of a channel's messages to the nodes of its source.

use std::sync::Arc;

use interlane_network::PeerPermits;
use interlane_primitives::{NodeId, QueueId, QueueKind};
use interlane_wire::RequestError;
use interlane_wire::rollup::{ChannelOutcomes, ChannelProofs, GetOutcomes, QueueRange};

use crate::node::Node;

/// Anyone can request returns, and their jobs share the blocking threads with checkpoints and replays.
const MAX_RETURN_JOBS: usize = 8;

pub(super) fn register_handlers(node: &Arc<Node>) {
    let (server, permits) = (node.clone(), Arc::new(PeerPermits::new(MAX_RETURN_JOBS, MAX_RETURN_JOBS)));
    node.context
        .network
        .serve_calls(move |peer, request| prove_outcomes(server.clone(), permits.clone(), peer, request));
}

async fn prove_outcomes(
    node: Arc<Node>,
    permits: Arc<PeerPermits>,
    peer: NodeId,
    request: GetOutcomes,
) -> Result<ChannelOutcomes, RequestError> {
    let GetOutcomes { header, source, destination, first_return } = request;
    let outbox = node.require_chain(destination)?.services().proofs.get_committed_outbox(Some(header)).await?;
    let registry = node.context.get_registry();
    let channel = registry.find_chain(source).and_then(|(index, _)| outbox.state.channels().prove_record(index));
    if channel.as_ref().is_none_or(|channel| channel.record.returns.leaf_count <= first_return) {
        let proofs = ChannelProofs { header: outbox.header, chain: outbox.chain, channels: Vec::from_iter(channel) };
        return Ok(ChannelOutcomes::NoReturns(Box::new(proofs)));
    }
    let queue = QueueId { producer: destination, consumer: source, kind: QueueKind::Returns };
    let _permit = permits.acquire_permit(&node.context.network, peer).await;
    let build = move || outbox.build_delivery(&registry, QueueRange { queue, start: first_return, end: u64::MAX });
    node.context.runtime.run_blocking(build).await.map(ChannelOutcomes::Returns)
}
