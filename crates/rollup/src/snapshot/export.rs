//! Makes snapshots from the stored state, for peers and for the storage group.

use std::sync::Arc;
use std::time::Duration;

use interlane_network::Publisher;
use interlane_primitives::{Bytes, ChainRecord, FinalityProof, Height, Inclusion, NodeId, codec};
use interlane_wire::Refusal;
use interlane_wire::rollup::SubscribeSnapshot;

use super::{CHUNK_BYTES, SNAPSHOT_VERSION, Snapshot, SnapshotError};
use crate::ChainHandle;
use crate::consumption::list_queues;
use crate::node::Node;
use crate::persistence::StoredHead;

/// Consumers are asked once for the snapshots of all chains that are made within this time.
const MAX_COUNT_AGE: Duration = Duration::from_secs(5);

struct EncodedSnapshot {
    block_number: u64,
    resume_height: Height,
    chunks: Vec<Bytes>,
}

/// A snapshot costs a scan of the chain's state, so only registered nodes get one.
pub(crate) async fn publish_snapshot(
    node: Arc<Node>,
    peer: NodeId,
    SubscribeSnapshot(chain): SubscribeSnapshot,
    mut publisher: Publisher<Bytes>,
) -> Result<(), Refusal> {
    if !node.base.read().head.registry.addresses.contains_key(&peer) {
        return Err(Refusal::Invalid(format!("node {peer} is not in the registry")));
    }
    let snapshot = node.require_chain(chain)?.export_snapshot().await;
    for chunk in snapshot.map_err(|error| Refusal::Unavailable(error.to_string()))?.chunks {
        publisher.send(&chunk).await;
    }
    Ok(())
}

impl ChainHandle {
    /// Stores a snapshot on the storage group, which lets it and the validators prune the blocks before it.
    pub(crate) async fn upload_snapshot(&self) -> Result<(), SnapshotError> {
        let EncodedSnapshot { block_number, resume_height, chunks } = self.export_snapshot().await?;
        let (group, base_height) = (self.get_storage_group(), resume_height.saturating_sub(1));
        Ok(interlane_storage::upload_snapshot(&self.node.network, &group, self.id(), base_height, block_number, chunks)
            .await?)
    }

    async fn export_snapshot(&self) -> Result<EncodedSnapshot, SnapshotError> {
        let history = self.get_history().map_err(Refusal::from)?.clone();
        let _permit = self.node.export_permits.acquire().await;
        let handle = self.clone();
        let state = self.node.runtime.run_blocking(move || handle.node.store.read_state(handle.index())).await?;
        let state = state.ok_or(SnapshotError::NotStored)?;
        let (record, finality) = self.prove_head(&state.head).await?;
        let queues = list_queues(self.id(), state.list_channel_records()?.iter());
        let consumers = queues.iter().map(|(queue, _)| queue.consumer).collect();
        self.node.refresh_consumed_counts(consumers, MAX_COUNT_AGE).await;

        let node = self.node.clone();
        let encode_snapshot = move || {
            let queues = queues.into_iter().map(|(queue, head)| {
                history.export_queue(queue, node.consumed.get_count(queue).min(head.leaf_count)..head.leaf_count)
            });
            let StoredHead { block_number, resume_height, .. } = state.head;
            let receipts = history.get_hashed_receipts(block_number)?;
            let snapshot = Snapshot { finality, record, state, receipts, queues: queues.collect::<Result<_, _>>()? };
            let bytes = Bytes::from(codec::encode_versioned(SNAPSHOT_VERSION, &snapshot));
            let chunks = bytes.chunks(CHUNK_BYTES).map(|chunk| bytes.slice_ref(chunk)).collect();
            Ok(EncodedSnapshot { block_number, resume_height, chunks })
        };
        self.node.runtime.run_blocking(encode_snapshot).await
    }

    /// Finds the commitment to `head` in the block that accepted it or, for an idle chain, in the newest block.
    async fn prove_head(&self, head: &StoredHead) -> Result<(Inclusion<ChainRecord>, FinalityProof), SnapshotError> {
        for height in [Some(head.commit_height), None] {
            if let Ok((_, record, finality)) = self.fetch_record(height).await
                && record.record.commitment.block_number == head.block_number
            {
                return Ok((record, finality));
            }
        }
        Err(Refusal::Unavailable(format!("no validator proved the commitment to block {}", head.block_number)).into())
    }
}
