//! Lists and fetches the snapshots of earlier releases from a storage group.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use futures::future::join_all;
use interlane_network::Network;
use interlane_primitives::{Bytes, ChainId, Hash, NodeId, Signed, get_fault_tolerance, get_quorum};
use interlane_wire::Method;
use interlane_wire::storage::{
    GetStoredSnapshotChunk, ListOlderSnapshots, ListStoredSnapshots, MAX_SNAPSHOT_CHUNK_BYTES, SnapshotDescriptor,
};

use crate::FetchError;
use crate::client::{QUERY_TIMEOUT, TRANSFER_TIMEOUT, query_members};

/// Descriptors that are read from one member's list.
const MAX_LISTED_SNAPSHOTS: usize = 64;
/// The same for older snapshots, of which a member has kept up to 11 for each verifier and each of three retentions.
const MAX_LISTED_OLDER_SNAPSHOTS: usize = 256;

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
