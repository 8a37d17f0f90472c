//! Receives batches and slots from the sequencers, ahead of the base layer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use interlane_network::NetworkError;
use interlane_primitives::{ChainId, NodeId};
use interlane_wire::replica::SubscribeRelayedSequencer;
use interlane_wire::sequencer::{SequencerUpdate, SubscribeSequencer};
use tracing::debug;

use crate::batches::add_announced_batches;
use crate::node::Node;
use crate::timing::RETRY_DELAY;

/// How long a replaced subscription continues, so that no update is lost before its successor is open.
const OVERLAP_DURATION: Duration = Duration::from_millis(500);

/// Keeps one subscription to each batcher of a hosted chain.
pub(crate) async fn follow_sequencers(node: Arc<Node>) {
    let mut registry = node.context.subscribe_registry();
    let mut tasks = BTreeMap::new();
    loop {
        let mut subscriptions = BTreeMap::<NodeId, Vec<ChainId>>::new();
        for handle in node.list_chains() {
            for sequencer in handle.tracker().list_batchers() {
                subscriptions.entry(sequencer).or_default().push(handle.id());
            }
        }
        let is_replaced = |(sequencer, chains): &_, _: &mut _| subscriptions.get(sequencer) != Some(chains);
        let replaced: Vec<_> = tasks.extract_if(.., is_replaced).collect();
        node.context.runtime.spawn(node.context.runtime.sleep(OVERLAP_DURATION).map(|()| drop(replaced)));
        for (sequencer, chains) in subscriptions {
            let entry = tasks.entry((sequencer, chains.clone()));
            entry.or_insert_with(|| {
                node.context.runtime.spawn(follow_sequencer(node.clone(), sequencer, chains)).abort_on_drop()
            });
        }
        if registry.changed().await.is_err() {
            return;
        }
    }
}

async fn follow_sequencer(node: Arc<Node>, sequencer: NodeId, chains: Vec<ChainId>) {
    let network = &node.context.network;
    loop {
        let mut subscription = match network.has_upstream() {
            true => network.subscribe(sequencer, &SubscribeRelayedSequencer { sequencer, chains: chains.clone() }),
            false => network.subscribe(sequencer, &SubscribeSequencer { chains: chains.clone() }),
        };
        let error = loop {
            match subscription.next().await {
                Ok(update) => apply_update(&node, sequencer, update),
                Err(error) => break error,
            }
        };
        debug!(%sequencer, %error, "sequencer subscription ended");
        if matches!(error, NetworkError::Disconnected { .. }) {
            node.mempool.record_disconnection(sequencer);
        }
        node.context.runtime.sleep(2 * RETRY_DELAY).await;
    }
}

fn apply_update(node: &Arc<Node>, sequencer: NodeId, update: SequencerUpdate) {
    if node.context.sequencer_updates.receiver_count() > 0 {
        node.context.sequencer_updates.send((sequencer, Arc::new(update.clone()))).ok();
    }
    match update {
        SequencerUpdate::Batches(batches) => {
            let find_chain =
                |chain| node.get_chain(chain).filter(|handle| handle.tracker().read_progress().has_caught_up());
            let hosted = batches
                .into_iter()
                .filter_map(|(chain, batch)| Some((find_chain(chain)?.services().batches.clone(), batch)));
            add_announced_batches(&node.context, sequencer, hosted.collect());
        }
        SequencerUpdate::Slot(slots) => {
            let is_from_leader = node.context.base.get_head().header.epoch.leader == sequencer;
            let now = node.context.runtime.now();
            for (chain, slot) in slots {
                if let Some(handle) = node.get_chain(chain)
                    && slot.batches.iter().all(|batch| batch.chain == chain)
                {
                    handle
                        .tracker()
                        .update_progress_if(|progress| progress.add_preview(slot, sequencer, is_from_leader, now));
                }
            }
        }
    }
}
