//! Requests to a storage group, of whose 3f+1 members f may be silent or lie.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use interlane_follower::BaseView;
use interlane_network::{Encoded, Network, NetworkError};
use interlane_primitives::{
    AvailabilityCertificate, Batch, Bytes, ChainId, Hash, Hashable, Height, NodeId, Registry, SignatureVerifier,
    Signed, get_fault_tolerance, get_quorum,
};
use interlane_wire::storage::{
    AnnounceRetention, GetBatches, GetRebuildHeight, GetStoredSnapshotChunk, ListOlderSnapshots, ListStoredSnapshots,
    MAX_REQUESTED_BATCHES, MAX_SNAPSHOT_CHUNK_BYTES, OfferSnapshot, SnapshotDescriptor, UploadBatches,
    UploadSnapshotChunk,
};
use interlane_wire::{Method, Refusal};
use parking_lot::Mutex;
use rand::seq::SliceRandom;

pub(crate) const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
/// Descriptors that are read from one member's list.
const MAX_LISTED_SNAPSHOTS: usize = 64;
/// The same for older snapshots, of which a member keeps up to 11 for each verifier and each of three retentions.
const MAX_LISTED_OLDER_SNAPSHOTS: usize = 256;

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
/// about half of it (`journal/decisions/incremental-snapshots.md`).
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

/// Tells `group` the retention of this verifier of `chain`. The call with each upload reaches a member that has missed one.
pub async fn announce_retention(network: &Network, group: &[NodeId], chain: ChainId, retention_ms: Option<u64>) {
    let request = AnnounceRetention { chain, retention_ms };
    join_all(group.iter().map(|&member| network.call(member, &request, QUERY_TIMEOUT))).await;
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

/// The snapshots of one chain that a storage group lists.
#[derive(Default)]
pub struct SnapshotListing {
    /// Newest first.
    pub snapshots: Vec<ListedSnapshot>,
    /// Whether a quorum has answered. Otherwise, the group may hold further snapshots.
    pub has_quorum: bool,
    /// Whether every member has answered.
    pub is_complete: bool,
}

/// A snapshot that at least one member lists. Only its signature is checked, and not who has made it.
pub struct ListedSnapshot {
    pub descriptor: Signed<SnapshotDescriptor>,
    /// Whether f+1 members list it, so that a correct one has stored it for a current or former verifier.
    pub is_confirmed: bool,
    /// Those that list it.
    pub members: BTreeSet<NodeId>,
}

/// Asks every member of `group` for its snapshots of `chain`. The caller checks their content.
pub async fn fetch_snapshot_listing(network: &Network, group: &[NodeId], chain: ChainId) -> SnapshotListing {
    fetch_listing(network, group, chain, ListStoredSnapshots(chain), MAX_LISTED_SNAPSHOTS).await
}

/// Like [`fetch_snapshot_listing`], for the snapshots that members keep as starts of a replay.
pub async fn fetch_older_snapshot_listing(network: &Network, group: &[NodeId], chain: ChainId) -> SnapshotListing {
    fetch_listing(network, group, chain, ListOlderSnapshots(chain), MAX_LISTED_OLDER_SNAPSHOTS).await
}

async fn fetch_listing(
    network: &Network,
    group: &[NodeId],
    chain: ChainId,
    request: impl Method<Response = Vec<Signed<SnapshotDescriptor>>>,
    max_count: usize,
) -> SnapshotListing {
    let responses = join_all(group.iter().map(|&member| network.call(member, &request, QUERY_TIMEOUT))).await;
    let mut lists =
        Vec::from_iter(group.iter().zip(responses).filter_map(|(&member, list)| Some((member, list.ok()?))));
    lists.iter_mut().for_each(|(_, list)| list.truncate(max_count));
    let mut snapshots = Vec::<ListedSnapshot>::new();
    for descriptor in lists.iter().flat_map(|(_, list)| list) {
        let is_new = descriptor.value.chain == chain && snapshots.iter().all(|listed| listed.descriptor != *descriptor);
        if is_new && descriptor.verify(&network.network_id()).is_ok() {
            let members = lists.iter().filter_map(|(member, list)| list.contains(descriptor).then_some(*member));
            let members = BTreeSet::from_iter(members);
            snapshots.push(ListedSnapshot {
                descriptor: descriptor.clone(),
                is_confirmed: members.len() > get_fault_tolerance(group.len()),
                members,
            });
        }
    }
    snapshots.sort_by_key(|listed| Reverse(listed.descriptor.value.block_number));
    SnapshotListing {
        snapshots,
        has_quorum: lists.len() >= get_quorum(group.len()),
        is_complete: lists.len() == group.len(),
    }
}

/// Returns only the descriptors of [`fetch_snapshot_listing`].
pub async fn list_snapshots(network: &Network, group: &[NodeId], chain: ChainId) -> Vec<Signed<SnapshotDescriptor>> {
    fetch_snapshot_listing(network, group, chain).await.snapshots.into_iter().map(|listed| listed.descriptor).collect()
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
            let heights = fetch_member_heights(network, group).await;
            rebuild_height = rebuild_height.min(heights[get_fault_tolerance(group.len())]);
        }
    }
    rebuild_height
}

/// Returns the rebuild heights of the members of `group` in ascending order, with 0 for one that does not answer.
pub(crate) async fn fetch_member_heights(network: &Network, group: &[NodeId]) -> Vec<Height> {
    let calls = group.iter().map(|&member| network.call(member, &GetRebuildHeight, QUERY_TIMEOUT));
    let mut heights: Vec<_> = join_all(calls).await.into_iter().map(|answer| answer.unwrap_or(0)).collect();
    heights.sort_unstable();
    heights
}
