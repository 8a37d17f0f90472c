//! Requests to a storage group, of whose 3f+1 members f may be silent or lie.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use interlane_network::{Encoded, Network, NetworkError};
use interlane_primitives::{
    AvailabilityCertificate, Batch, Bytes, ChainId, Hash, Hashable, Height, NodeId, Registry, SignatureVerifier,
    Signed, get_fault_tolerance, get_quorum,
};
use interlane_wire::storage::{
    GetBatches, GetRebuildHeight, GetStoredSnapshotChunk, ListStoredSnapshots, MAX_REQUESTED_BATCHES,
    MAX_SNAPSHOT_CHUNK_BYTES, OfferSnapshot, SnapshotDescriptor, UploadBatches, UploadSnapshotChunk,
};
use interlane_wire::{Method, Refusal};
use rand::seq::SliceRandom;

const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
/// Descriptors that are read from one member's list.
const MAX_LISTED_SNAPSHOTS: usize = 64;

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
    let mut answers = FuturesUnordered::new();
    for &member in group {
        let answer = network.call_encoded(member, &request, TRANSFER_TIMEOUT);
        answers.push(async move {
            let signature = answer.await.map_err(|error| error.to_string())?;
            let result = network.network_id().verify_quorum(hash, &[signature], &[member], 1);
            result.map(|()| signature).map_err(|error| error.to_string())
        });
    }
    let mut signatures = Vec::new();
    while signatures.len() < quorum
        && let Some(answer) = answers.next().await
    {
        match answer {
            Ok(signature) => signatures.push(signature),
            Err(last_error) if signatures.len() + answers.len() < quorum => {
                return Err(QuorumError { quorum, last_error });
            }
            Err(_) => {}
        }
    }
    Ok(AvailabilityCertificate { manifest: upload.manifest.clone(), signatures })
}

/// Returns the batches with `digests`, in that order. Each member of `group` is tried at most once.
pub async fn fetch_batches(network: &Network, group: &[NodeId], digests: &[Hash]) -> Result<Vec<Batch>, FetchError> {
    let batches = vec![OnceLock::new(); digests.len()];
    query_members::<GetBatches, _, _>(network, group, |member| {
        fetch_missing_batches(network, member, digests, &batches)
    })
    .await;
    batches
        .into_iter()
        .zip(digests)
        .map(|(batch, &digest)| batch.into_inner().ok_or(FetchError::Batch(digest)))
        .collect()
}

/// Fills the empty cells of `batches` from `member`. Returns `Some` once all are full.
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
            return batches.iter().all(|batch| batch.get().is_some()).then_some(());
        }
        let request = GetBatches(indexes.iter().map(|&index| digests[index]).collect());
        let answer = network.call_with_idle_timeout(member, &request, TRANSFER_TIMEOUT).await;
        let answer = answer.ok().filter(|answer| !answer.is_empty())?;
        for (index, batch) in indexes.into_iter().zip(answer) {
            if let Some(batch) = batch.filter(|batch| batch.compute_hash() == digests[index]) {
                batches[index].get_or_init(|| batch);
            }
            start = index + 1;
        }
    }
}

/// Runs `query`, which sends requests of `M`, on the members in random order until one succeeds.
async fn query_members<M: Method, T, F: Future<Output = Option<T>>>(
    network: &Network,
    group: &[NodeId],
    query: impl Fn(NodeId) -> F,
) -> Option<T> {
    let mut members = group.to_vec();
    members.shuffle(&mut network.runtime().create_rng());
    let attempt = |member| query(member).map(|result| result.ok_or(()));
    network.hedge_requests::<M, _, _, _>(members, attempt, |_, _| false).await.ok()
}

/// The rate from one verifier to one member, which leaves most of the link to attestations. The reference load needs
/// about half of it (`journal/incremental-snapshots.md`).
const SNAPSHOT_BYTES_PER_SECOND: f64 = 8e6;

/// Stores this verifier's snapshot on at least a quorum of `group`.
///
/// `chunks` are those that its previous snapshot does not have, by hash. A member that lacks any other chunk does not
/// count towards the quorum, and copies the snapshot from its peers later.
pub async fn upload_snapshot(
    network: &Network,
    group: &[NodeId],
    descriptor: SnapshotDescriptor,
    chunks: &BTreeMap<Hash, Bytes>,
) -> Result<(), QuorumError> {
    let offer = OfferSnapshot(network.key().sign(network.network_id(), descriptor));
    let results = join_all(group.iter().map(|&member| send_snapshot(network, member, &offer, chunks))).await;
    match results.into_iter().filter_map(Result::err).nth(get_fault_tolerance(group.len())) {
        Some(error) => Err(QuorumError { quorum: get_quorum(group.len()), last_error: error.to_string() }),
        None => Ok(()),
    }
}

async fn send_snapshot(
    network: &Network,
    member: NodeId,
    offer: &OfferSnapshot,
    chunks: &BTreeMap<Hash, Bytes>,
) -> Result<(), NetworkError> {
    let descriptor = &offer.0.value;
    let missing = network.call(member, offer, TRANSFER_TIMEOUT).await?;
    for (hash, chunk) in chunks {
        if missing.contains(hash) {
            let request = UploadSnapshotChunk { chain: descriptor.chain, chunk: chunk.clone() };
            let pause =
                network.runtime().sleep(Duration::from_secs_f64(chunk.len() as f64 / SNAPSHOT_BYTES_PER_SECOND));
            network.call(member, &request, TRANSFER_TIMEOUT).await?;
            pause.await;
        }
    }
    match network.call(member, offer, TRANSFER_TIMEOUT).await?.len() {
        0 => Ok(()),
        missing_count => Err(Refusal::Unavailable(format!("{missing_count} uploaded chunks are missing")).into()),
    }
}

/// Returns the snapshots of `chain` that any member lists, newest first.
///
/// Only the signatures are checked. The caller checks the content against a finalized commitment.
pub async fn list_snapshots(network: &Network, group: &[NodeId], chain: ChainId) -> Vec<Signed<SnapshotDescriptor>> {
    let calls = group.iter().map(|&member| network.call(member, &ListStoredSnapshots(chain), QUERY_TIMEOUT));
    let lists = join_all(calls).await.into_iter().flatten();
    let mut descriptors = Vec::new();
    for descriptor in lists.flat_map(|list| list.into_iter().take(MAX_LISTED_SNAPSHOTS)) {
        let is_new = descriptor.value.chain == chain && !descriptors.contains(&descriptor);
        if is_new && descriptor.verify(&network.network_id()).is_ok() {
            descriptors.push(descriptor);
        }
    }
    descriptors.sort_by_key(|descriptor| Reverse(descriptor.value.block_number));
    descriptors
}

/// Returns the chunk with `hash` of a listed snapshot of `chain`.
pub async fn fetch_snapshot_chunk(
    network: &Network,
    group: &[NodeId],
    chain: ChainId,
    hash: Hash,
) -> Result<Bytes, FetchError> {
    let fetch_chunk = |member| async move {
        let chunk = network.call(member, &GetStoredSnapshotChunk { chain, hash }, TRANSFER_TIMEOUT).await.ok()?;
        (chunk.len() <= MAX_SNAPSHOT_CHUNK_BYTES && SnapshotDescriptor::hash_chunk(&chunk) == hash).then_some(chunk)
    };
    query_members::<GetStoredSnapshotChunk, _, _>(network, group, fetch_chunk).await.ok_or(FetchError::Chunk(hash))
}

/// Returns the lowest base height that validators must keep: a quorum of each group can rebuild its rollups from it.
///
/// The result is 0 while a group has no quorum.
pub async fn fetch_rebuild_height(network: &Network, registry: &Registry) -> Height {
    let mut rebuild_height = Height::MAX;
    for (index, group) in (0..).zip(&registry.storage_groups) {
        if registry.chains.iter().skip(1).any(|spec| spec.storage_group == index) {
            let calls = group.iter().map(|&member| network.call(member, &GetRebuildHeight, QUERY_TIMEOUT));
            let mut heights: Vec<_> = join_all(calls).await.into_iter().map(|answer| answer.unwrap_or(0)).collect();
            heights.sort_unstable();
            rebuild_height = rebuild_height.min(heights[get_fault_tolerance(group.len())]);
        }
    }
    rebuild_height
}
