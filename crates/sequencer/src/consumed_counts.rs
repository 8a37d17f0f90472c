//! Tells the delivery pool where its queues stand in finalized state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use interlane_merkle::verify_inclusion;
use interlane_primitives::{ChainId, QueueId};
use interlane_runtime::Task;
use interlane_wire::rollup::GetChannels;
use rand::seq::IteratorRandom;

use crate::Sequencer;
use crate::batcher::get_finalized_time_ms;

/// Only a queue whose count is unknown, that waits behind a gap or that has timed out causes a request.
const CHECK_INTERVAL: Duration = Duration::from_millis(40);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(400);

/// Keeps at most one request outstanding for each consumer.
pub(crate) async fn refresh_consumed_counts(sequencer: Arc<Sequencer>) {
    let mut requests = BTreeMap::<ChainId, Task<_>>::new();
    loop {
        sequencer.runtime().sleep(CHECK_INTERVAL).await;
        requests.retain(|_, task| task.now_or_never().is_none());
        let now_ms = get_finalized_time_ms(&sequencer.base.get_view(), sequencer.parameters());
        let mut stale = BTreeMap::<ChainId, Vec<QueueId>>::new();
        for queue in sequencer.batcher.lock().deliveries.list_stale_queues(now_ms) {
            stale.entry(queue.consumer).or_default().push(queue);
        }
        for (consumer, queues) in stale {
            let start_request = || sequencer.runtime().spawn(fetch_counts(sequencer.clone(), consumer, queues));
            requests.entry(consumer).or_insert_with(start_request);
        }
    }
}

/// Asks a random node of `consumer`. Its answer is proved, so it can only be too low, which leaves the queue stale.
async fn fetch_counts(sequencer: Arc<Sequencer>, consumer: ChainId, queues: Vec<QueueId>) -> Option<()> {
    let registry = sequencer.base.get_view().registry().clone();
    let (index, spec) = registry.find_chain(consumer)?;
    let &node = spec.operators.iter().chain(&spec.verifiers).choose(&mut sequencer.runtime().create_rng())?;
    let mut peers: Vec<_> = queues.iter().map(|queue| queue.producer).collect();
    peers.dedup();
    let timeout = REQUEST_TIMEOUT + 2 * sequencer.parameters().block_time();
    let proofs = sequencer.network.call(node, &GetChannels { chain: consumer, peers }, timeout).await.ok()?;

    let view = sequencer.base.get_view();
    let is_finalized = proofs.header.height <= view.finalized().header.height;
    let chains_root =
        view.get_chains_root(proofs.header).filter(|_| is_finalized && proofs.chain.proof.index == index)?;
    verify_inclusion(chains_root, &proofs.chain).ok()?;
    let outbox_root = proofs.chain.record.commitment.outbox_root;
    proofs.channels.iter().try_for_each(|channel| verify_inclusion(outbox_root, channel)).ok()?;

    let (mut batcher, now_ms) = (sequencer.batcher.lock(), get_finalized_time_ms(&view, sequencer.parameters()));
    for queue in queues {
        let channel = proofs.channels.iter().find(|channel| channel.record.peer == queue.producer);
        let count = channel.map_or(0, |channel| channel.record.get_consumed_count(queue.kind));
        batcher.deliveries.set_consumed_count(queue, count, now_ms);
    }
    sequencer.batch_signal.notify_one();
    Some(())
}
