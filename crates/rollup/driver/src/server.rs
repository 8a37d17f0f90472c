//! Answers `wire::rollup`: channel records and deliveries for relayers, and snapshots for other rollup nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use interlane_channel::Channels;
use interlane_network::{PeerPermits, Publisher};
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{BlockRef, ChainId, ChainIndex, Delivery, NodeId, codec};
use interlane_wire::RequestError;
use interlane_wire::base::ChainFilter;
use interlane_wire::rollup::{
    ChainChannels, ChannelProofs, ChannelsUpdate, GetChannels, GetDeliveries, MAX_REQUESTED_RANGES, QueueRange,
    SubscribeChannels,
};

use crate::ChainHandle;
use crate::chain::MAX_CHAIN_LAG;
use crate::node::Node;

/// Deliveries in one response. The remaining ranges are refused as retryable.
const MAX_DELIVERIES_BYTES: usize = 16 * 1024 * 1024;
/// Anyone can request deliveries, and their jobs share the blocking threads with checkpoints and replays.
const MAX_DELIVERY_JOBS: usize = 32;

pub(crate) fn register_handlers(node: &Arc<Node>) {
    crate::remote_outcomes::register_handler(node);
    crate::chain::register_backfill_handlers(node);
    let server = node.clone();
    node.context
        .network
        .serve_subscriptions(move |_, request, publisher| publish_channels(server.clone(), request, publisher));
    let server = node.clone();
    node.context.network.serve_calls(move |_, request| prove_channels(server.clone(), request));
    let server = node.clone();
    let permits = Arc::new(PeerPermits::new(MAX_DELIVERY_JOBS, MAX_DELIVERY_JOBS));
    node.context
        .network
        .serve_calls(move |peer, request| build_deliveries(server.clone(), permits.clone(), peer, request));
    crate::snapshot::serve_exports(node);
}

impl Node {
    pub fn require_chain(self: &Arc<Self>, chain: ChainId) -> Result<ChainHandle, RequestError> {
        self.get_chain(chain).ok_or_else(|| RequestError::NotFound(format!("this node does not host chain {chain}")))
    }
}

pub(crate) fn check_count(name: &str, actual: usize, maximum: usize) -> Result<(), RequestError> {
    if actual > maximum {
        return Err(RequestError::Invalid(format!("too many {name}: expected at most {maximum}, actual {actual}")));
    }
    Ok(())
}

/// A slow subscriber receives merged changes, so it holds no queue.
async fn publish_channels(
    node: Arc<Node>,
    request: SubscribeChannels,
    mut publisher: Publisher<ChannelsUpdate>,
) -> Result<(), RequestError> {
    check_count("chains", request.chains.len(), MAX_CHAINS)?;
    // The copy has a bounded size, whatever the request's set contains.
    let indexes = (0..MAX_CHAINS as u16).map(ChainIndex);
    let filter = ChainFilter::Only(indexes.filter(move |&index| request.filter.contains(index)).collect());
    let chains = BTreeSet::from_iter(request.chains);
    chains.iter().try_for_each(|&chain| node.require_chain(chain).map(drop))?;
    let mut published = BTreeMap::new();
    loop {
        // A chain that moves away must not end the subscription of the others. It returns with other services.
        let mut assignment = std::pin::pin!(node.chains_changed.notified());
        let handles = Vec::from_iter(chains.iter().filter_map(|&chain| node.get_chain(chain)));
        // Only the chains that signalled are read again, so idle ones cost nothing.
        let (mut changed_indexes, mut signals) = (Vec::from_iter(0..handles.len()), FuturesUnordered::new());
        loop {
            let mut updates = BTreeMap::<BlockRef, Vec<ChainChannels>>::new();
            for index in changed_indexes {
                let handle = &handles[index];
                signals.push(handle.tracker().wait_for_commitment().map(move |()| index));
                if let Some((header, update)) =
                    find_channel_changes(handle, &filter, published.entry(handle.id()).or_default())
                {
                    updates.entry(header).or_default().push(update);
                }
            }
            for (header, chains) in updates {
                publisher.send(&ChannelsUpdate { header, chains }).await;
            }
            if request.min_interval_ms > 0 {
                node.context.runtime.sleep(Duration::from_millis(request.min_interval_ms.into())).await;
            }
            let mut ready_signals = signals.by_ref().ready_chunks(MAX_CHAINS);
            changed_indexes = tokio::select! {
                biased;
                () = &mut assignment => break,
                Some(indexes) = ready_signals.next() => indexes,
            };
        }
        let is_hosted = |handle: &ChainHandle| {
            node.get_chain(handle.id()).is_some_and(|current| Arc::ptr_eq(current.tracker(), handle.tracker()))
        };
        published.retain(|&chain, _| handles.iter().any(|handle| handle.id() == chain && is_hosted(handle)));
    }
}

/// Returns how the newest executed commitment's outbox differs from `published`, and updates that.
fn find_channel_changes(
    handle: &ChainHandle,
    filter: &ChainFilter,
    published: &mut Option<(u64, Channels)>,
) -> Option<(BlockRef, ChainChannels)> {
    let progress = handle.tracker().read_progress();
    let (record, state) = progress.find_executed_record()?;
    let current = state.channels();
    let ancestor = published.as_ref().filter(|(reorg_count, _)| *reorg_count == progress.reorg_count());
    let ancestor = ancestor.map(|(_, channels)| channels.outbox_tree());
    if ancestor.is_some_and(|tree| tree.root() == current.outbox_root()) {
        return None;
    }
    let is_selected = |peer| filter.contains(handle.index()) || filter.contains(peer);
    let mut subtrees =
        current.outbox_tree().list_changed_subtrees(ancestor.unwrap_or(&Default::default()), is_selected);
    let leaves = subtrees.extract_if(.., |subtree| is_selected(subtree.first_index));
    let channels = leaves.filter_map(|leaf| Some((leaf.first_index, *current.get_record(leaf.first_index)?))).collect();
    let update = ChainChannels { chain: handle.id(), is_complete: ancestor.is_none(), channels, subtrees };
    *published = Some((progress.reorg_count(), current.clone()));
    Some((record.header, update))
}

async fn prove_channels(node: Arc<Node>, request: GetChannels) -> Result<ChannelProofs, RequestError> {
    check_count("peers", request.peers.len(), MAX_CHAINS)?;
    let outbox = node.require_chain(request.chain)?.services().proofs.get_committed_outbox(None).await?;
    let (peers, channels) = (BTreeSet::from_iter(request.peers), outbox.state.channels());
    let records = channels.iter_records().filter(|(_, record)| peers.contains(&record.peer));
    let channels = records.filter_map(|(index, _)| channels.prove_record(index)).collect();
    Ok(ChannelProofs { header: outbox.header, chain: outbox.chain, channels })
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
