//! The handlers of `wire::storage`.

use std::sync::Arc;

use interlane_primitives::{Batch, Bytes, ChainSpec, Hash, Hashable, NetworkId, NodeId, SignatureVerifier, Signed};
use interlane_wire::storage::{
    AnnounceRetention, BatchList, GetBatches, GetStoredSnapshotChunk, ListOlderSnapshots, ListStoredSnapshots,
    ListUnexpiredBatches, MAX_REQUESTED_BATCHES, MAX_SNAPSHOT_CHUNK_BYTES, MAX_SNAPSHOT_CHUNKS, OfferSnapshot,
    SnapshotDescriptor, UploadSnapshotChunk,
};
use interlane_wire::{Method, Refusal};

use crate::corruption::Corruption;
use crate::node::StorageNode;
use crate::snapshot_store::{Acceptance, count_distinct_chunks};
use crate::uploads;

/// An answer to [`GetBatches`] ends with the batch that reaches this size.
const BATCH_RESPONSE_BYTES: usize = 4 << 20;

pub(crate) fn register_handlers(node: &Arc<StorageNode>) {
    register_handler(node, uploads::handle_upload);
    register_handler(node, read_batches);
    register_handler(node, list_batches);
    register_handler(node, record_retention);
    register_handler(node, offer_snapshot);
    register_handler(node, write_chunk);
    register_handler(node, read_chunk);
    register_handler(
        node,
        |node, _, ListStoredSnapshots(chain)| async move { Ok(node.snapshots.list_descriptors(chain)) },
    );
    register_handler(node, |node, _, ListOlderSnapshots(chain)| async move {
        Ok(node.snapshots.older.list_descriptors(chain))
    });
}

fn register_handler<M: Method, F>(node: &Arc<StorageNode>, handler: fn(Arc<StorageNode>, NodeId, M) -> F)
where
    F: Future<Output = Result<M::Response, Refusal>> + Send + 'static,
{
    let shared = node.clone();
    node.network.serve_calls(move |peer, request| handler(shared.clone(), peer, request));
}

async fn read_batches(
    node: Arc<StorageNode>,
    peer: NodeId,
    request: GetBatches,
) -> Result<Vec<Option<Batch>>, Refusal> {
    check_limit("digest count", request.0.len(), MAX_REQUESTED_BATCHES)?;
    let _permit = node.read_permits.acquire_permit(&node.network, peer).await;
    node.access_disk(move |node| {
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        for digest in request.0 {
            let batch = node.batches.read_batch(digest, || node.report_corruption(Corruption::Batch(digest)))?;
            byte_count += batch.as_ref().map_or(0, |batch| batch.0.len());
            batches.push(batch);
            if byte_count >= BATCH_RESPONSE_BYTES {
                break;
            }
        }
        Ok(batches)
    })
    .await
}

async fn list_batches(
    node: Arc<StorageNode>,
    peer: NodeId,
    request: ListUnexpiredBatches,
) -> Result<BatchList, Refusal> {
    if crate::membership::list_groups(&node.get_registry(), 0, peer).is_disjoint(&node.groups.lock()) {
        return Err(Refusal::Invalid(format!("node {peer} is in none of this node's storage groups")));
    }
    node.access_disk(move |node| node.batches.list_batches(request.min_height, request.cursor)).await
}

async fn record_retention(node: Arc<StorageNode>, peer: NodeId, request: AnnounceRetention) -> Result<(), Refusal> {
    let (AnnounceRetention { chain, retention_ms }, registry) = (request, node.require_registry()?);
    if !node.find_rollup(&registry, chain)?.verifiers.contains(&peer) {
        return Err(Refusal::Invalid(format!("node {peer} is not a verifier of chain {chain}")));
    }
    // The keys may be stolen, and a shorter retention deletes older snapshots.
    if registry.rules.find_freeze(chain).is_some() {
        return Err(Refusal::Unavailable(format!("chain {chain} is frozen")));
    }
    let _permit = node.upload_permits.acquire_permit(&node.network, peer).await;
    node.write_snapshots(move |snapshots| snapshots.older.record_retention(peer, retention_ms)).await
}

async fn offer_snapshot(node: Arc<StorageNode>, peer: NodeId, request: OfferSnapshot) -> Result<Vec<Hash>, Refusal> {
    let OfferSnapshot(descriptor) = request;
    if descriptor.signature.signer != peer {
        return Err(Refusal::Invalid(format!("node {peer} is not the signer of the snapshot")));
    }
    let registry = node.require_registry()?;
    let spec = node.find_rollup(&registry, descriptor.value.chain)?.clone();
    check_descriptor(node.network.network_id(), &spec, &descriptor)?;
    if node.snapshots.is_superseded(&descriptor) {
        return Ok(Vec::new());
    }
    let acceptance = match registry.rules.find_freeze(spec.id) {
        Some(_) => check_frozen_offer(&node, &spec, &descriptor.value).map(|()| Acceptance::Unanimous)?,
        None => Acceptance::Immediate,
    };
    let (max_chunk_count, head_height) =
        (node.snapshots.record_offer_size(&spec, &descriptor), node.find_head_height());
    let subject = "beside the other verifiers' snapshots, the chunk count";
    check_limit(subject, count_distinct_chunks(&descriptor.value) as usize, max_chunk_count as usize)?;
    let _permit = node.upload_permits.acquire_permit(&node.network, peer).await;
    node.write_snapshots(move |snapshots| snapshots.offer_snapshot(&spec, descriptor, acceptance, head_height)).await
}

/// The keys of a frozen rollup may be stolen, and an offer deletes its signer's previous snapshot. So only the one that
/// pruning waits for is taken: that of the last input, if it is committed.
fn check_frozen_offer(node: &StorageNode, spec: &ChainSpec, descriptor: &SnapshotDescriptor) -> Result<(), Refusal> {
    let (covered_number, progress) = (node.snapshots.get_coverage(spec).block_number, node.progress.lock());
    let is_awaited = progress.position.block_numbers.get(&spec.id) == Some(&descriptor.block_number)
        && covered_number < descriptor.block_number
        && descriptor.base_height <= node.get_head_height();
    is_awaited.then_some(()).ok_or_else(|| Refusal::Unavailable(format!("chain {} is frozen", spec.id)))
}

async fn write_chunk(node: Arc<StorageNode>, peer: NodeId, request: UploadSnapshotChunk) -> Result<(), Refusal> {
    check_limit("chunk size", request.chunk.len(), MAX_SNAPSHOT_CHUNK_BYTES)?;
    let _permit = node.upload_permits.acquire_permit(&node.network, peer).await;
    node.write_snapshots(move |snapshots| snapshots.write_chunk(request.chain, peer, &request.chunk)).await
}

async fn read_chunk(node: Arc<StorageNode>, peer: NodeId, request: GetStoredSnapshotChunk) -> Result<Bytes, Refusal> {
    let GetStoredSnapshotChunk { chain, hash } = request;
    node.find_rollup(&node.get_registry(), chain)?;
    let read_chunk = move |node: &StorageNode| {
        node.snapshots.read_chunk(chain, hash, || node.report_corruption(Corruption::Chunk(chain, hash)))
    };
    let _permit = node.read_permits.acquire_permit(&node.network, peer).await;
    let chunk = node.access_disk(read_chunk).await?;
    chunk.map(Bytes::from).ok_or_else(|| Refusal::NotFound(format!("snapshot chunk {hash} of chain {chain}")))
}

/// Checks that a verifier of the chain `spec` signed `descriptor`.
fn check_descriptor(
    network_id: NetworkId,
    spec: &ChainSpec,
    descriptor: &Signed<SnapshotDescriptor>,
) -> Result<(), Refusal> {
    check_limit("chunk count", descriptor.value.chunk_hashes.len(), MAX_SNAPSHOT_CHUNKS)?;
    (network_id.verify_quorum(descriptor.value.compute_hash(), &[descriptor.signature], &spec.verifiers, 1))
        .map_err(|error| Refusal::Invalid(format!("snapshot of chain {}: {error}", spec.id)))
}

pub(crate) fn check_limit(subject: &str, actual: usize, maximum: usize) -> Result<(), Refusal> {
    if actual > maximum {
        return Err(Refusal::Invalid(format!("{subject} is {actual}, the maximum is {maximum}")));
    }
    Ok(())
}
