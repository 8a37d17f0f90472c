//! Proved counts of consumed entries. The base layer holds only the root over them, so they come from rollup nodes.

use std::time::Duration;

use interlane_merkle::verify_inclusion;
use interlane_network::Network;
use interlane_primitives::{BlockRef, Hash, QueueId, Registry};
use interlane_wire::rollup::GetChannels;
use rand::seq::IteratorRandom;

/// Returns the finalized consumed count of each of `queues`, which share one consumer, from a random node of it.
///
/// `get_chains_root` returns the root of a header only if it is finalized. A node that lags or omits a record can make
/// a count too low, but never too high.
pub async fn fetch_consumed_counts(
    network: &Network,
    registry: &Registry,
    queues: &[QueueId],
    timeout: Duration,
    get_chains_root: impl FnOnce(BlockRef) -> Option<Hash>,
) -> Option<Vec<(QueueId, u64)>> {
    let (index, spec) = registry.find_chain(queues.first()?.consumer)?;
    let &node = spec.operators.iter().chain(&spec.verifiers).choose(&mut network.runtime().create_rng())?;
    let mut peers: Vec<_> = queues.iter().map(|queue| queue.producer).collect();
    peers.dedup();
    let proofs = network.call(node, &GetChannels { chain: spec.id, peers }, timeout).await.ok()?;

    let chains_root = get_chains_root(proofs.header).filter(|_| proofs.chain.proof.index == index)?;
    verify_inclusion(chains_root, &proofs.chain).ok()?;
    let outbox_root = proofs.chain.record.commitment.outbox_root;
    proofs.channels.iter().try_for_each(|channel| verify_inclusion(outbox_root, channel)).ok()?;
    let read_count = |&queue: &QueueId| {
        let channel = proofs.channels.iter().find(|channel| channel.record.peer == queue.producer);
        (queue, channel.map_or(0, |channel| channel.record.get_consumed_count(queue.kind)))
    };
    Some(queues.iter().map(read_count).collect())
}
