//! Proved counts of consumed entries. The base layer holds only the root over them, so they come from rollup nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use interlane_merkle::verify_inclusion;
use interlane_network::Network;
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{BlockRef, ChainId, Hash, QueueId, Registry};
use interlane_runtime::{Runtime, Task};
use interlane_wire::rollup::{ChannelProofs, GetChannels};
use rand::seq::IteratorRandom;

/// Returns whether the records of `proofs` are those of `chain` under `chains_root`.
pub fn verify_channel_proofs(proofs: &ChannelProofs, chain: ChainId, chains_root: Hash) -> bool {
    let commitment = &proofs.chain.record.commitment;
    commitment.chain == chain
        && proofs.channels.len() <= MAX_CHAINS
        && verify_inclusion(chains_root, &proofs.chain).is_ok()
        && proofs.channels.iter().all(|channel| verify_inclusion(commitment.outbox_root, channel).is_ok())
}

/// Every `interval`, spawns `refresh_counts` for the stale queues of each consumer that has no such task running.
pub async fn refresh_stale_queues<F: Future<Output = ()> + Send + 'static>(
    runtime: &Runtime,
    interval: Duration,
    list_stale_queues: impl Fn() -> Vec<QueueId>,
    refresh_counts: impl Fn(Vec<QueueId>) -> F,
) {
    let mut tasks = BTreeMap::<ChainId, Task<()>>::new();
    loop {
        runtime.sleep(interval).await;
        tasks.retain(|_, task| task.now_or_never().is_none());
        let mut stale = BTreeMap::<ChainId, Vec<QueueId>>::new();
        for queue in list_stale_queues() {
            stale.entry(queue.consumer).or_default().push(queue);
        }
        for (consumer, queues) in stale {
            tasks.entry(consumer).or_insert_with(|| runtime.spawn(refresh_counts(queues)));
        }
    }
}

/// Returns a finalized block number of the one consumer of `queues`, and the consumed count of each after that block.
///
/// It asks two random nodes and takes the first valid answer, so that one silent node costs no timeout.
///
/// `get_chains_root` returns the root of a header only if it is finalized. A node that lags or omits a record can make
/// a count too low, but never too high.
pub async fn fetch_consumed_counts(
    network: &Network,
    registry: &Registry,
    queues: &[QueueId],
    timeout: Duration,
    get_chains_root: impl Fn(BlockRef) -> Option<Hash>,
) -> Option<(u64, Vec<(QueueId, u64)>)> {
    let (_, spec) = registry.find_chain(queues.first()?.consumer)?;
    let nodes =
        spec.operators.iter().chain(&spec.verifiers).copied().choose_multiple(&mut network.runtime().create_rng(), 2);
    let mut request = GetChannels { chain: spec.id, peers: queues.iter().map(|queue| queue.producer).collect() };
    request.peers.dedup();
    let mut responses: FuturesUnordered<_> =
        nodes.into_iter().map(|node| network.call(node, &request, timeout)).collect();

    let is_proved = |proofs: &ChannelProofs| {
        get_chains_root(proofs.header).is_some_and(|root| verify_channel_proofs(proofs, spec.id, root))
    };
    let proofs = loop {
        if let Some(proofs) = responses.next().await?.ok().filter(is_proved) {
            break proofs;
        }
    };
    let read_count = |&queue: &QueueId| {
        let channel = proofs.channels.iter().find(|channel| channel.record.peer == queue.producer);
        (queue, channel.map_or(0, |channel| channel.record.get_consumed_count(queue.kind)))
    };
    Some((proofs.chain.record.commitment.block_number, queues.iter().map(read_count).collect()))
}
