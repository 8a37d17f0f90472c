//! Serves batches: as the sequencers announce them, with their signer hints, and later by digest.

use std::collections::BTreeSet;
use std::sync::Arc;

use interlane_network::{PeerPermits, Publisher};
use interlane_primitives::limits::{MAX_BATCH_BYTES, MAX_CHAINS};
use interlane_primitives::{Batch, ChainId, Hash, Hashable, NodeId};
use interlane_rollup::RollupHandle;
use interlane_wire::replica::SubscribeRelayedSequencer;
use interlane_wire::sequencer::SequencerUpdate;
use interlane_wire::storage::GetBatches;
use interlane_wire::{Method, RequestError};
use tokio::sync::broadcast::error::RecvError;

use crate::cache::{ByteCache, create_cache};
use crate::{count_upstream_fetch, describe_unavailable};

const CACHE_BYTES: u64 = 256 << 20;
/// An answer covers this many digests, so it is at most half of the largest response.
const MAX_RESPONSE_BATCHES: usize = interlane_network::MAX_RESPONSE_BYTES / 2 / MAX_BATCH_BYTES;
/// It bounds the load that all callers together put on the storage nodes.
const MAX_FETCHES: usize = 4;

struct BatchServer {
    rollup: RollupHandle,
    batches: ByteCache<Hash, Batch>,
    fetch_permits: PeerPermits,
}

pub fn serve_batches(rollup: &RollupHandle) {
    let server = Arc::new(BatchServer {
        rollup: rollup.clone(),
        batches: create_cache(CACHE_BYTES),
        fetch_permits: PeerPermits::new(MAX_FETCHES, MAX_FETCHES),
    });
    let (network, rollup) = (rollup.network(), rollup.clone());
    network.runtime().spawn(server.clone().cache_announced_batches());
    network.serve_calls(move |peer, GetBatches(digests)| server.clone().get_batches(peer, digests));
    network.serve_subscriptions(move |_, request, publisher| relay_sequencer(rollup.clone(), request, publisher));
}

impl BatchServer {
    async fn cache_announced_batches(self: Arc<Self>) {
        let mut updates = self.rollup.subscribe_sequencer_updates();
        loop {
            match updates.recv().await {
                Ok((_, update)) => {
                    let SequencerUpdate::Batches(batches) = &*update else { continue };
                    let valid = batches.iter().filter(|(_, announced)| announced.batch.0.len() <= MAX_BATCH_BYTES);
                    valid
                        .for_each(|(_, announced)| self.insert_batch(announced.batch.compute_hash(), &announced.batch));
                }
                Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => return,
            }
        }
    }

    fn insert_batch(&self, digest: Hash, batch: &Batch) {
        // The copy keeps the rest of the message that held the batch from staying in memory.
        self.batches.insert(digest, (Batch(batch.0.to_vec().into()), batch.0.len()));
    }

    async fn get_batches(
        self: Arc<Self>,
        peer: NodeId,
        mut digests: Vec<Hash>,
    ) -> Result<Vec<Option<Batch>>, RequestError> {
        digests.truncate(MAX_RESPONSE_BATCHES);
        let read_cache = || Vec::from_iter(digests.iter().map(|digest| Some(self.batches.get(digest)?.0)));
        let batches = read_cache();
        if batches.iter().all(Option::is_some) {
            return Ok(batches);
        }
        let _permit = self.fetch_permits.acquire_permit(self.rollup.network(), peer).await;
        // Another caller may have fetched them meanwhile.
        let mut batches = read_cache();
        let missing = Vec::from_iter(
            digests.iter().zip(&batches).filter_map(|(&digest, batch)| batch.is_none().then_some(digest)),
        );
        let mut fetched = self.fetch_batches(&missing).await.into_iter();
        for (&digest, batch) in digests.iter().zip(&mut batches).filter(|(_, batch)| batch.is_none()) {
            *batch = fetched.next().inspect(|batch| self.insert_batch(digest, batch));
        }
        Ok(batches)
    }

    /// Returns all of the batches, or none. The request does not name their chain, so each group is asked in turn.
    async fn fetch_batches(&self, digests: &[Hash]) -> Vec<Batch> {
        let registry = self.rollup.get_registry();
        let get_group = |chain: &interlane_rollup::ChainHandle| Some(registry.find_chain(chain.id())?.1.storage_group);
        let groups = BTreeSet::from_iter(self.rollup.list_chains().iter().filter_map(get_group));
        for group in groups.into_iter().filter(|_| !digests.is_empty()) {
            count_upstream_fetch(GetBatches::NAME);
            let members = self.rollup.network().list_distinct_routes(&registry.storage_groups[usize::from(group)]);
            if let Ok(batches) = interlane_availability::fetch_batches(self.rollup.network(), &members, digests).await {
                return batches;
            }
        }
        Vec::new()
    }
}

/// Passes on what this replica receives from one sequencer.
async fn relay_sequencer(
    rollup: RollupHandle,
    SubscribeRelayedSequencer { sequencer, chains }: SubscribeRelayedSequencer,
    mut publisher: Publisher<SequencerUpdate>,
) -> Result<(), RequestError> {
    if chains.len() > MAX_CHAINS {
        return Err(RequestError::Invalid(format!("chain count is {}, the maximum is {MAX_CHAINS}", chains.len())));
    }
    let (chains, mut updates) = (BTreeSet::from_iter(chains), rollup.subscribe_sequencer_updates());
    loop {
        let (sender, update) = updates.recv().await.map_err(describe_unavailable)?;
        let selected = match &*update {
            _ if sender != sequencer => None,
            SequencerUpdate::Batches(batches) => select_chains(batches, &chains).map(SequencerUpdate::Batches),
            SequencerUpdate::Slot(inputs) => select_chains(inputs, &chains).map(SequencerUpdate::Slot),
        };
        if let Some(update) = selected {
            publisher.send(&update).await;
        }
    }
}

fn select_chains<T: Clone>(parts: &[(ChainId, T)], chains: &BTreeSet<ChainId>) -> Option<Vec<(ChainId, T)>> {
    Some(Vec::from_iter(parts.iter().filter(|(chain, _)| chains.contains(chain)).cloned()))
        .filter(|parts| !parts.is_empty())
}
