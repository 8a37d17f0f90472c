//! Publishes and proves the channel records of the hosted chains.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use interlane_channel::Channels;
use interlane_network::Publisher;
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{BlockRef, ChainIndex};
use interlane_wire::RequestError;
use interlane_wire::base::ChainFilter;
use interlane_wire::rollup::{ChainChannels, ChannelProofs, ChannelsUpdate, GetChannels, SubscribeChannels};

use super::check_count;
use crate::node::{ChainHandle, Node};

pub(super) fn register_handlers(node: &Arc<Node>) {
    let (network, server) = (&node.context.network, node.clone());
    network.serve_subscriptions(move |_, request, publisher| publish_channels(server.clone(), request, publisher));
    let server = node.clone();
    network.serve_calls(move |_, request| prove_channels(server.clone(), request));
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
