//! Selects the peers and stored snapshots that an import tries, and downloads from them.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all};
use interlane_availability::{
    EXTRA_CHUNK_COUNT, ListedSnapshot, SnapshotListing, count_distinct_chunks, fetch_snapshot_chunk,
    fetch_snapshot_listing, find_max_chunk_count, find_threshold_value,
};
use interlane_network::NetworkError;
use interlane_primitives::{ChainIndex, ChainSpec, Commitment, NodeId};
use interlane_wire::rollup::{GetDeliveries, SubscribeSnapshot};
use interlane_wire::storage::SnapshotDescriptor;

use super::{CHUNK_BYTES, MAX_SNAPSHOT_BYTES, Snapshot, SnapshotError, SnapshotImport, SnapshotService};

/// Time for a peer to make a snapshot, and then to send each further chunk.
const FIRST_CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);

/// One snapshot that can be downloaded.
pub(super) struct Source {
    /// The node that has made the snapshot, unless it was never a verifier.
    pub verifier: Option<NodeId>,
    pub location: Location,
}

/// What an import can try.
pub(super) struct Sources {
    /// In the order in which to try them.
    pub sources: Vec<Source>,
    /// The block that a threshold of stored snapshots reach.
    pub covered_number: Option<u64>,
    /// The signers of all stored snapshots of later blocks, if a quorum of the storage group has answered.
    pub stored_signers: Option<BTreeSet<NodeId>>,
}

pub(super) enum Location {
    Peer { peer: NodeId, max_chunk_count: u64 },
    Storage(SnapshotDescriptor),
}

fn append_chunk(bytes: &mut Vec<u8>, chunk: &[u8]) -> Result<(), SnapshotError> {
    if (bytes.len() + chunk.len()) as u64 > MAX_SNAPSHOT_BYTES {
        return Err(SnapshotError::TooLarge);
    }
    bytes.extend_from_slice(chunk);
    Ok(())
}

/// Returns whether a verifier of `spec` has signed `listed`, and it has at most `max_chunk_count` chunks.
pub(super) fn has_expected_size(listed: &ListedSnapshot, spec: &ChainSpec, max_chunk_count: u64) -> bool {
    spec.verifiers.contains(&listed.descriptor.signature.signer)
        && listed.descriptor.value.chunk_hashes.len() as u64 <= max_chunk_count
}

/// A correct storage node has checked the signer and the size of a confirmed snapshot, but counts a repeated chunk once.
pub(super) fn has_confirmed_size(ListedSnapshot { descriptor, is_confirmed, .. }: &ListedSnapshot) -> bool {
    let repeat_count = descriptor.value.chunk_hashes.len() as u64 - count_distinct_chunks(&descriptor.value);
    *is_confirmed && repeat_count <= EXTRA_CHUNK_COUNT
}

impl SnapshotService {
    /// Only a whole snapshot can be checked. So an unexpectedly large one, or one of a former verifier, is a last resort.
    pub(super) async fn list_sources(&self, spec: &ChainSpec, import: &SnapshotImport<'_>) -> Sources {
        let list_stored = async {
            match self.chain.index() {
                ChainIndex::LEDGER => SnapshotListing::default(),
                _ => fetch_snapshot_listing(&self.node.network, &self.chain.get_storage_group(), spec.id).await,
            }
        };
        let (peers, SnapshotListing { snapshots, has_quorum, .. }) =
            join(self.list_responsive_peers(import.peer_timeout), list_stored).await;
        let descriptors = snapshots.iter().map(|listed| &listed.descriptor);
        let covered_number = find_threshold_value(spec, descriptors.clone(), |descriptor| descriptor.block_number);
        let expected_chunk_count = find_max_chunk_count(spec, descriptors);
        let max_chunk_count = if self.node.network.has_upstream() { u64::MAX } else { expected_chunk_count };
        let mut sources = Vec::from_iter(peers.into_iter().map(|peer| Source {
            verifier: spec.verifiers.contains(&peer).then_some(peer),
            location: Location::Peer { peer, max_chunk_count },
        }));
        let is_expected = |listed: &ListedSnapshot| has_expected_size(listed, spec, expected_chunk_count);
        let newer = snapshots.into_iter().filter(|listed| listed.descriptor.value.block_number > import.number);
        let (expected, mut unexpected): (Vec<_>, Vec<_>) = newer.partition(is_expected);
        let stored_signers = has_quorum
            .then(|| expected.iter().chain(&unexpected).map(|listed| listed.descriptor.signature.signer).collect());
        unexpected.retain(|listed| import.is_last_resort && has_confirmed_size(listed));
        unexpected.sort_by_key(|listed| listed.descriptor.value.chunk_hashes.len());
        sources.extend(expected.into_iter().chain(unexpected).map(|ListedSnapshot { descriptor, .. }| Source {
            verifier: Some(descriptor.signature.signer),
            location: Location::Storage(descriptor.value),
        }));
        Sources { sources, covered_number, stored_signers }
    }

    /// Returns, in random order, the chain's other nodes that respond to an empty request within `timeout`. The first
    /// chunk of a snapshot can take long, so its absence does not show in time that a peer hangs.
    async fn list_responsive_peers(&self, timeout: Duration) -> Vec<NodeId> {
        let (network, request) = (&self.node.network, GetDeliveries { header: None, ranges: Vec::new() });
        // The chain's own nodes make no snapshots for replicas.
        if self.node.is_replica() && !network.has_upstream() {
            return Vec::new();
        }
        let mut peers = network.list_distinct_routes(&self.node.shuffle_chain_nodes(self.chain.id()));
        peers.retain(|&peer| peer != network.node_id());
        let responses = join_all(peers.iter().map(|&peer| network.call(peer, &request, timeout))).await;
        peers.into_iter().zip(responses).filter_map(|(peer, response)| response.is_ok().then_some(peer)).collect()
    }

    /// Downloads the snapshot at `location`, unless its first chunk fails to prove a block above `current_number`.
    pub(super) async fn download_snapshot(
        &self,
        location: &Location,
        current_number: u64,
    ) -> Result<Vec<u8>, SnapshotError> {
        let (network, mut bytes) = (&self.node.network, Vec::new());
        match location {
            &Location::Peer { peer, max_chunk_count } => {
                let mut chunks = network.subscribe(peer, &SubscribeSnapshot(self.chain.id()));
                for index in 0..max_chunk_count {
                    let timeout = if index == 0 { FIRST_CHUNK_TIMEOUT } else { CHUNK_TIMEOUT };
                    let chunk =
                        self.node.runtime.timeout(timeout, chunks.next()).await.map_err(NetworkError::from)??;
                    if index == 0 {
                        self.check_block_number(&chunk, current_number)?;
                    }
                    append_chunk(&mut bytes, &chunk)?;
                    // Only the last chunk is short, so a peer cannot prolong the transfer with small ones.
                    if chunk.len() < CHUNK_BYTES {
                        return Ok(bytes);
                    }
                }
                Err(SnapshotError::UnexpectedSize { max_chunk_count })
            }
            Location::Storage(descriptor) => {
                let group = self.chain.get_storage_group();
                for (index, &hash) in descriptor.chunk_hashes.iter().enumerate() {
                    let chunk = fetch_snapshot_chunk(network, &group, self.chain.id(), hash).await?;
                    if index == 0 && self.verify_commitment(&chunk)?.block_number != descriptor.block_number {
                        return Err(SnapshotError::WrongState { number: descriptor.block_number });
                    }
                    append_chunk(&mut bytes, &chunk)?;
                }
                Ok(bytes)
            }
        }
    }

    /// Returns the finalized commitment that the snapshot which starts with `bytes` proves.
    fn verify_commitment(&self, bytes: &[u8]) -> Result<Commitment, SnapshotError> {
        let (finality, record) = Snapshot::decode_proof(bytes)?;
        self.node.base_client.light_client().verify_finality(&finality)?.verify_record(&record)?;
        Ok(record.record.commitment)
    }

    /// Checks that the snapshot which starts with `bytes` proves a block above `current_number` that is not executed yet.
    pub(super) fn check_block_number(&self, bytes: &[u8], current_number: u64) -> Result<(), SnapshotError> {
        let commitment = self.verify_commitment(bytes)?;
        let number = commitment.block_number;
        if number <= current_number || self.chain.read_progress().find_committed_state(&commitment).is_some() {
            return Err(SnapshotError::Outdated { number });
        }
        Ok(())
    }
}
