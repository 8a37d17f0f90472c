//! Requests to a storage group, of whose 3f+1 members f may be silent or lie.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use interlane_follower::BaseView;
use interlane_network::{Encoded, Network};
use interlane_primitives::{AvailabilityCertificate, Batch, Hash, Hashable, NodeId, SignatureVerifier, get_quorum};
use interlane_wire::Method;
use interlane_wire::storage::{GetBatches, MAX_REQUESTED_BATCHES, UploadBatches};
use parking_lot::Mutex;
use rand::seq::SliceRandom;

pub(crate) const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);

/// No member of the group returned the data. Unless it was pruned, a later attempt can succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FetchError {
    #[error("no storage node returned batch {0}")]
    Batch(Hash),
    #[error("no storage node returned snapshot chunk {0}")]
    Chunk(Hash),
}

/// Too few members of the group stored the data.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("fewer than {quorum} storage nodes stored the data: {last_error}")]
pub struct QuorumError {
    pub quorum: usize,
    pub last_error: String,
}

/// Uploads to every member of `group`, and returns as soon as a quorum has signed or no longer can.
pub async fn certify_batches(
    network: &Network,
    group: &[NodeId],
    upload: &UploadBatches,
) -> Result<AvailabilityCertificate, QuorumError> {
    let (request, hash, quorum) = (Encoded::new(upload), upload.manifest.compute_hash(), get_quorum(group.len()));
    let mut responses = FuturesUnordered::new();
    for &member in group {
        let response = network.call_encoded(member, &request, TRANSFER_TIMEOUT);
        responses.push(async move {
            let signature = response.await.map_err(|error| error.to_string())?;
            let result = network.network_id().verify_quorum(hash, &[signature], &[member], 1);
            result.map(|()| signature).map_err(|error| error.to_string())
        });
    }
    let mut signatures = Vec::new();
    while signatures.len() < quorum
        && let Some(response) = responses.next().await
    {
        match response {
            Ok(signature) => signatures.push(signature),
            Err(last_error) if signatures.len() + responses.len() < quorum => {
                return Err(QuorumError { quorum, last_error });
            }
            Err(_) => {}
        }
    }
    Ok(AvailabilityCertificate { manifest: upload.manifest.clone(), signatures })
}

/// Returns the leading sequencer if it gets the signatures of the uploads of `uploader` too, which pays only across regions.
pub fn find_assembling_leader(view: &BaseView, uploader: NodeId) -> Option<NodeId> {
    let leader = view.head().header.epoch.leader;
    (leader != uploader && !view.registry().get_round_trip().is_zero()).then_some(leader)
}

/// Returns the batches with `digests`, in that order. Each member of `group` is tried at most once.
pub async fn fetch_batches(network: &Network, group: &[NodeId], digests: &[Hash]) -> Result<Vec<Batch>, FetchError> {
    let (batches, _) = collect_batches(network, group, digests).await;
    batches.into_iter().zip(digests).map(|(batch, &digest)| batch.ok_or(FetchError::Batch(digest))).collect()
}

/// Returns the batches that `group` has supplied, and the members that have answered for all the others.
pub(crate) async fn collect_batches(
    network: &Network,
    group: &[NodeId],
    digests: &[Hash],
) -> (Vec<Option<Batch>>, BTreeSet<NodeId>) {
    let (batches, responders) = (vec![OnceLock::new(); digests.len()], &Mutex::new(BTreeSet::new()));
    let cells = &batches;
    query_members::<GetBatches, _, _>(network, group, |member| async move {
        fetch_missing_batches(network, member, digests, cells).await?;
        responders.lock().insert(member);
        cells.iter().all(|batch| batch.get().is_some()).then_some(())
    })
    .await;
    let responders = std::mem::take(&mut *responders.lock());
    (batches.into_iter().map(OnceLock::into_inner).collect(), responders)
}

/// Fills the empty cells of `batches` from `member`. Returns `Some` once it has answered for all of them.
async fn fetch_missing_batches(
    network: &Network,
    member: NodeId,
    digests: &[Hash],
    batches: &[OnceLock<Batch>],
) -> Option<()> {
    let mut start = 0;
    loop {
        let missing = (start..digests.len()).filter(|&index| batches[index].get().is_none());
        let indexes: Vec<_> = missing.take(MAX_REQUESTED_BATCHES).collect();
        if indexes.is_empty() {
            return Some(());
        }
        let request = GetBatches(indexes.iter().map(|&index| digests[index]).collect());
        let response = network.call_with_idle_timeout(member, &request, TRANSFER_TIMEOUT).await;
        let response = response.ok().filter(|response| !response.is_empty())?;
        for (index, batch) in indexes.into_iter().zip(response) {
            if let Some(batch) = batch.filter(|batch| batch.compute_hash() == digests[index]) {
                batches[index].get_or_init(|| batch);
            }
            start = index + 1;
        }
    }
}

/// Runs `query`, which sends requests of `M`, on the members in random order until one succeeds.
pub(crate) async fn query_members<M: Method, T, F: Future<Output = Option<T>>>(
    network: &Network,
    group: &[NodeId],
    query: impl Fn(NodeId) -> F,
) -> Option<T> {
    let mut members = group.to_vec();
    members.shuffle(&mut network.runtime().create_rng());
    let attempt = |member| query(member).map(|result| result.ok_or(()));
    network.hedge_requests::<M, _, _, _>(members, attempt, |_, _| false).await.ok()
}
