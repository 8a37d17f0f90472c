//! Checks an upload, writes it together with the others that are waiting, and signs its manifest.

use std::sync::Arc;

use interlane_primitives::limits::{MAX_BATCH_BYTES, MAX_MANIFEST_BATCHES, MAX_UPLOAD_BYTES};
use interlane_primitives::{Hashable, NodeId, NodeSignature};
use interlane_wire::RequestError;
use interlane_wire::sequencer::ShareStorageSignature;
use interlane_wire::storage::UploadBatches;
use tokio::sync::{mpsc, oneshot};

use crate::batch_store::BatchRecord;
use crate::client::find_assembling_leader;
use crate::node::{StorageNode, convert_disk_error};
use crate::server::check_limit;

/// Uploads that share one write and one sync.
pub(crate) const QUEUE_CAPACITY: usize = 256;

pub(crate) struct Write {
    records: Vec<BatchRecord>,
    result: oneshot::Sender<Result<(), RequestError>>,
}

pub(crate) async fn handle_upload(
    node: Arc<StorageNode>,
    peer: NodeId,
    upload: UploadBatches,
) -> Result<NodeSignature, RequestError> {
    check_upload(&node, peer, &upload)?;
    let UploadBatches { manifest, batches } = upload;
    let (hash, last_height) = (manifest.compute_hash(), manifest.expiry_height);
    if !node.quota.lock().is_stored(&manifest, hash) {
        let records = (manifest.batches.iter().zip(batches))
            .map(|(info, batch)| BatchRecord { chain: info.chain, digest: info.digest, last_height, batch })
            .collect();
        node.quota.lock().start_upload(peer, &manifest)?;
        let result = store_records(&node, records).await;
        // A node whose repair is behind would learn too late which batches were ordered.
        let is_charged = result.is_ok() && node.check_repair().is_ok();
        let mut quota = node.quota.lock();
        quota.finish_upload(peer, &manifest, is_charged);
        result?;
        quota.record_stored(&manifest, hash);
    }
    let signature = node.network.key().sign_hash(node.network.network_id(), hash);
    if let Some(leader) = node.base.get().and_then(|base| find_assembling_leader(&base.get_view(), peer)) {
        node.network.notify(leader, &ShareStorageSignature { uploader: peer, manifest_hash: hash, signature });
    }
    Ok(signature)
}

fn check_upload(node: &StorageNode, peer: NodeId, upload: &UploadBatches) -> Result<(), RequestError> {
    let (UploadBatches { manifest, batches }, registry) = (upload, node.get_registry());
    if !registry.sequencers.contains(&peer) {
        return Err(RequestError::Invalid(format!("node {peer} is not a sequencer")));
    }
    if manifest.batches.len() != batches.len() {
        let (expected, actual) = (manifest.batches.len(), batches.len());
        return Err(RequestError::Invalid(format!("wrong batch count: expected {expected}, actual {actual}")));
    }
    if batches.is_empty() {
        return Err(RequestError::Invalid("the upload has no batch".into()));
    }
    check_limit("batch count", batches.len(), MAX_MANIFEST_BATCHES)?;
    check_limit("upload size", batches.iter().map(|batch| batch.0.len()).sum(), MAX_UPLOAD_BYTES)?;
    // While the validators cannot vote after a move, their disks may still be replaced by an earlier copy.
    let head_height = node
        .find_head_height()
        .ok_or_else(|| RequestError::Unavailable("storage has not reached the head of the base layer".into()))?;
    // An unbounded expiry would keep the segment from ever being deleted.
    let expiry_height = manifest.expiry_height;
    let maximum = node.parameters().get_max_expiry_height(head_height);
    if expiry_height > maximum {
        return Err(RequestError::Unavailable(format!("expiry_height is {expiry_height}, the maximum is {maximum}")));
    }
    if expiry_height < head_height {
        return Err(RequestError::Invalid(format!(
            "expiry_height is {expiry_height}, below the head at {head_height}"
        )));
    }
    for (info, batch) in manifest.batches.iter().zip(batches) {
        let (chain, group) = (info.chain, manifest.storage_group);
        if node.find_rollup(&registry, chain)?.storage_group != group {
            return Err(RequestError::Invalid(format!("chain {chain} is not in storage group {group}")));
        }
        check_limit("batch size", batch.0.len(), MAX_BATCH_BYTES)?;
        let (expected, actual) = ((info.digest, info.usage.bytes), (batch.compute_hash(), batch.0.len() as u64));
        if expected != actual {
            let message = format!("wrong digest or size of a batch: expected {expected:?}, actual {actual:?}");
            return Err(RequestError::Invalid(message));
        }
    }
    Ok(())
}

/// Returns once `records` are durable.
pub(crate) async fn store_records(node: &StorageNode, records: Vec<BatchRecord>) -> Result<(), RequestError> {
    let (result, receiver) = oneshot::channel();
    // Each sequencer's quota bounds what waits here, so a full queue refuses nobody.
    node.writes.send(Write { records, result }).await.ok();
    receiver.await.map_err(|_| RequestError::Unavailable("the node is stopping".into()))?
}

/// Gives all waiting writes one append and one sync.
pub(crate) async fn write_batches(node: Arc<StorageNode>, mut receiver: mpsc::Receiver<Write>) {
    let mut writes = Vec::new();
    while receiver.recv_many(&mut writes, QUEUE_CAPACITY).await > 0 {
        let records: Vec<_> = writes.iter_mut().flat_map(|write| write.records.drain(..)).collect();
        let byte_count: usize = records.iter().map(|record| record.batch.0.len()).sum();
        let (writer, started_at) = (node.clone(), node.runtime().now());
        let result = node.runtime().run_blocking(move || writer.batches.append_records(&records)).await;
        metrics::histogram!("interlane_storage_sync_seconds").record(node.runtime().now() - started_at);
        match result {
            Ok(()) => metrics::counter!("interlane_storage_written_bytes_total").increment(byte_count as u64),
            Err(_) => metrics::counter!("interlane_storage_write_errors_total").increment(1),
        }
        for write in writes.drain(..) {
            write.result.send(result.as_ref().copied().map_err(convert_disk_error)).ok();
        }
    }
}
