//! The handlers of `wire::storage`.

use std::sync::Arc;

use interlane_primitives::{Batch, Bytes, NodeId};
use interlane_wire::storage::{
    BatchList, GetBatches, GetStoredSnapshotChunk, ListOlderSnapshots, ListStoredSnapshots, ListUnexpiredBatches,
    MAX_REQUESTED_BATCHES,
};
use interlane_wire::{Method, RequestError};

use crate::corruption::Corruption;
use crate::legacy_snapshots::Series;
use crate::node::StorageNode;
use crate::uploads;

/// An answer to [`GetBatches`] ends with the batch that reaches this size.
const BATCH_RESPONSE_BYTES: usize = 4 << 20;

pub(crate) fn register_handlers(node: &Arc<StorageNode>) {
    register_handler(node, uploads::handle_upload);
    register_handler(node, read_batches);
    register_handler(node, list_batches);
    register_handler(node, read_chunk);
    register_handler(node, |node, _, ListStoredSnapshots(chain)| async move {
        Ok(node.legacy_snapshots.list_descriptors(chain, Series::Newest))
    });
    register_handler(node, |node, _, ListOlderSnapshots(chain)| async move {
        Ok(node.legacy_snapshots.list_descriptors(chain, Series::Older))
    });
}

fn register_handler<M: Method, F>(node: &Arc<StorageNode>, handler: fn(Arc<StorageNode>, NodeId, M) -> F)
where
    F: Future<Output = Result<M::Response, RequestError>> + Send + 'static,
{
    let shared = node.clone();
    node.network.serve_calls(move |peer, request| handler(shared.clone(), peer, request));
}

async fn read_batches(
    node: Arc<StorageNode>,
    peer: NodeId,
    request: GetBatches,
) -> Result<Vec<Option<Batch>>, RequestError> {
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
) -> Result<BatchList, RequestError> {
    if crate::membership::list_groups(&node.get_registry(), 0, peer).is_disjoint(&node.groups.lock()) {
        return Err(RequestError::Invalid(format!("node {peer} is in none of this node's storage groups")));
    }
    node.access_disk(move |node| node.batches.list_batches(request.min_height, request.cursor)).await
}

async fn read_chunk(
    node: Arc<StorageNode>,
    peer: NodeId,
    request: GetStoredSnapshotChunk,
) -> Result<Bytes, RequestError> {
    let GetStoredSnapshotChunk { chain, hash } = request;
    node.find_rollup(&node.get_registry(), chain)?;
    let read_chunk = move |node: &StorageNode| {
        node.legacy_snapshots.read_chunk(chain, hash, || node.report_corruption(Corruption::Chunk(chain, hash)))
    };
    let _permit = node.read_permits.acquire_permit(&node.network, peer).await;
    let chunk = node.access_disk(read_chunk).await?;
    chunk.map(Bytes::from).ok_or_else(|| RequestError::NotFound(format!("snapshot chunk {hash} of chain {chain}")))
}

pub(crate) fn check_limit(subject: &str, actual: usize, maximum: usize) -> Result<(), RequestError> {
    if actual > maximum {
        return Err(RequestError::Invalid(format!("{subject} is {actual}, the maximum is {maximum}")));
    }
    Ok(())
}
