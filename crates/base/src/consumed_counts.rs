//! Learns where the queues of waiting deliveries stand. The base layer holds only the root over those counters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use interlane_merkle::compute_index_root;
use interlane_primitives::{ChainId, Hash, Hashable, Inclusion, QueueId};
use interlane_runtime::Task;
use interlane_wire::rollup::GetChannels;
use rand::seq::IteratorRandom;

use crate::validator::Validator;

/// Only a queue whose count is unknown, or that waits behind a gap, causes a request.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Keeps at most one request outstanding for each consumer.
pub(crate) async fn refresh_consumed_counts(validator: Arc<Validator>) {
    let mut requests = BTreeMap::<ChainId, Task<_>>::new();
    loop {
        validator.runtime().sleep(CHECK_INTERVAL).await;
        requests.retain(|_, task| task.now_or_never().is_none());
        let mut stale = BTreeMap::<ChainId, Vec<QueueId>>::new();
        for queue in validator.pools.forced.lock().deliveries.list_stale_queues(0) {
            stale.entry(queue.consumer).or_default().push(queue);
        }
        for (consumer, queues) in stale {
            let start_request = || validator.runtime().spawn(fetch_counts(validator.clone(), consumer, queues));
            requests.entry(consumer).or_insert_with(start_request);
        }
    }
}

/// Asks a random node of `consumer`. Its answer is proved, so it can only be too low, which leaves the queue stale.
async fn fetch_counts(validator: Arc<Validator>, consumer: ChainId, queues: Vec<QueueId>) -> Option<()> {
    let registry = validator.get_head().settlement.registry().clone();
    let (index, spec) = registry.find_chain(consumer)?;
    let &node = spec.operators.iter().chain(&spec.verifiers).choose(&mut validator.runtime().create_rng())?;
    let mut peers: Vec<_> = queues.iter().map(|queue| queue.producer).collect();
    peers.dedup();
    let proofs = validator.network.call(node, &GetChannels { chain: consumer, peers }, REQUEST_TIMEOUT).await.ok()?;

    let is_finalized = proofs.header.height <= validator.chain.read().finalized.header.height;
    let outbox_root = proofs.chain.record.commitment.outbox_root;
    let is_proved = is_finalized
        && proofs.chain.proof.index == index
        && is_included(&proofs.chain, validator.get_header(proofs.header.height).ok()?.header.chains_root)
        && proofs.channels.iter().all(|channel| is_included(channel, outbox_root));
    is_proved.then(|| {
        let mut forced = validator.pools.forced.lock();
        for queue in queues {
            let channel = proofs.channels.iter().find(|channel| channel.record.peer == queue.producer);
            let count = channel.map_or(0, |channel| channel.record.get_consumed_count(queue.kind));
            forced.deliveries.set_consumed_count(queue, count, 0);
        }
    })
}

fn is_included(inclusion: &Inclusion<impl Hashable>, root: Hash) -> bool {
    compute_index_root(inclusion.record.compute_hash(), &inclusion.proof).is_ok_and(|actual| actual == root)
}
