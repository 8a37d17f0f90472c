//! Makes snapshots from the stored state, and streams them to peers.

use std::sync::Arc;
use std::time::Duration;

use interlane_execution::{ChainState, read_release_count};
use interlane_network::{NetworkError, Publisher};
use interlane_primitives::{Bytes, ChainRecord, FinalityProof, Height, Inclusion, NodeId, QueueId};
use interlane_rollup_state::{ALL_KEYS, StateEntries, StoredHead};
use interlane_wire::Refusal;
use interlane_wire::rollup::SubscribeSnapshot;
use tokio::sync::{MutexGuard, Semaphore};
use tracing::info;

use super::format::encode_group;
use super::{CHUNK_BYTES, Snapshot, SnapshotError, SnapshotService};
use crate::StorageError;
use crate::consumption::list_queues;
use crate::node::Node;

/// Consumers are asked once for the snapshots of all chains that are made within this time.
const MAX_COUNT_AGE: Duration = Duration::from_secs(5);
/// Time for a peer to accept a chunk. An open scan keeps its version of the state, and the entries of the genesis.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// On a pruned network, a snapshot also holds this much of the newest resolved entries, for the loss of all of its chain's nodes.
/// Every upload repeats them. A node copies the others from its peers.
const MAX_RESOLVED_BYTES: usize = 16 << 20;
/// For one chain. The second allows a retry before the first has been closed.
const MAX_EXPORTS_PER_PEER: usize = 2;

/// A snapshot whose entries have not been read yet.
pub(super) struct Export {
    pub state: ChainState,
    /// The inputs of all later blocks are above this finalized height.
    pub base_height: Height,
    /// The result of [`Snapshot::encode_prefix`].
    pub prefix: Vec<u8>,
}

/// A snapshot costs a scan of the chain's state, so only registered nodes get one. A replica serves anyone, and
/// counts all callers as one peer.
pub(crate) async fn publish_snapshot(
    node: Arc<Node>,
    peer: NodeId,
    SubscribeSnapshot(chain): SubscribeSnapshot,
    publisher: Publisher<Bytes>,
) -> Result<(), Refusal> {
    if !node.context.is_replica() && !node.context.base.get_head().registry.addresses.contains_key(&peer) {
        return Err(Refusal::Invalid(format!("node {peer} is not in the registry")));
    }
    let snapshots = node.require_chain(chain)?.services().snapshots.clone();
    let permits = snapshots
        .peer_permits
        .lock()
        .entry(if node.context.is_replica() { node.context.network.node_id() } else { peer })
        .or_insert_with(|| Arc::new(Semaphore::new(MAX_EXPORTS_PER_PEER)))
        .clone();
    let Ok(_permit) = permits.try_acquire() else {
        return Err(Refusal::Unavailable(format!(
            "the limit of {MAX_EXPORTS_PER_PEER} open snapshots of chain {chain} is reached for node {peer}"
        )));
    };
    snapshots.send_snapshot(publisher).await.map_err(|error| Refusal::Unavailable(error.to_string()))
}

impl SnapshotService {
    /// Sends the entries as they are read. Every chunk but the last has [`CHUNK_BYTES`].
    async fn send_snapshot(&self, mut publisher: Publisher<Bytes>) -> Result<(), SnapshotError> {
        let guard = self.node.checkpoints.write_lock.lock().await;
        let Export { prefix: mut buffer, state, .. } =
            self.start_export(guard, self.node.config.retention.is_some()).await?;
        let (permit, store, block_number) =
            (self.export_permits.acquire().await, self.chain.store().clone(), state.header().number);
        let scans = self.node.runtime.run_blocking(move || store.scan_entries(&state, vec![ALL_KEYS])).await?;
        drop(permit);
        let entries: StateEntries = Box::new(scans.into_iter().flat_map(|(_, entries)| entries));
        let (mut entries, mut entry_count) = (entries.peekable(), 0_u64);
        for chunk_index in 0.. {
            let fill_buffer = move || -> Result<_, StorageError> {
                while buffer.len() < CHUNK_BYTES && entries.peek().is_some() {
                    let counted = entries.by_ref().inspect(|_| entry_count += 1);
                    buffer.extend_from_slice(&itertools::process_results(counted, |mut rows| encode_group(&mut rows))?);
                }
                Ok((buffer, entries, entry_count))
            };
            let permit = self.export_permits.acquire().await;
            (buffer, entries, entry_count) = self.node.runtime.run_blocking(fill_buffer).await?;
            drop(permit);
            let remainder = buffer.split_off(buffer.len().min(CHUNK_BYTES));
            let chunk = Bytes::from(std::mem::replace(&mut buffer, remainder));
            self.node.runtime.timeout(SEND_TIMEOUT, publisher.send(&chunk)).await.map_err(NetworkError::from)?;
            if chunk.len() < CHUNK_BYTES {
                let byte_count = chunk_index * CHUNK_BYTES + chunk.len();
                info!(chain = %self.chain.id(), number = block_number, entry_count, byte_count, "sent a snapshot");
                break;
            }
        }
        Ok(())
    }

    /// Takes the stored block, releases the checkpoints' write lock `guard`, and proves that block. With `keeps_resolved`,
    /// the snapshot also holds the newest resolved entries.
    pub(super) async fn start_export(
        &self,
        guard: MutexGuard<'_, ()>,
        keeps_resolved: bool,
    ) -> Result<Export, SnapshotError> {
        let history = self.chain.get_history().map_err(Refusal::from)?.clone();
        // The stored state has been checked once the chain has loaded it.
        self.chain.read_progress().finalized().ok_or(StorageError::NotStored)?;
        let store = self.chain.store().clone();
        let block = self.node.runtime.run_blocking(move || store.read_state()).await?;
        drop(guard);
        let (head, state) = (block.to_head(), block.state);
        let channel_records = Vec::from_iter(state.channels().iter_records().map(|(_, &record)| record));

        let (record, finality) = self.prove_head(&head).await?;
        let queues = list_queues(self.chain.id(), channel_records.iter());
        let consumers = queues.iter().map(|(queue, _)| queue.consumer).collect();
        self.consumed.refresh_counts(consumers, MAX_COUNT_AGE).await;

        let consumed = self.consumed.clone();
        // With retention, no backfill restores a consumed message whose return is still on its way.
        let get_start = move |queue: QueueId| match channel_records.iter().find(|record| record.peer == queue.consumer)
        {
            Some(record) if keeps_resolved => consumed.get_resolved_count(queue, record.consumed_returns),
            _ => consumed.get_count(queue),
        };
        let encode_prefix = move || {
            let export_queues = || {
                let mut starts =
                    Vec::from_iter(queues.iter().map(|&(queue, head)| (queue, get_start(queue).min(head.leaf_count))));
                history.lower_starts(&mut starts, if keeps_resolved { MAX_RESOLVED_BYTES } else { 0 })?;
                let ranges =
                    starts.into_iter().zip(&queues).map(|((queue, start), (_, head))| (queue, start..head.leaf_count));
                ranges.map(|(queue, range)| history.export_queue(queue, range)).collect::<Result<Vec<_>, _>>()
            };
            // Pruning can overtake the first attempt.
            let queues = export_queues().or_else(|_| export_queues())?;
            let StoredHead { block_number, resume_height, .. } = head;
            let receipts = history.get_hashed_receipts(block_number)?;
            let release_nodes = history.export_release_nodes(read_release_count(&head.checkpoint)?, &queues)?;
            let snapshot =
                Snapshot { finality, record, head, inline_entries: Vec::new(), receipts, queues, release_nodes };
            Ok(Export { state, base_height: resume_height.saturating_sub(1), prefix: snapshot.encode_prefix() })
        };
        self.node.runtime.run_blocking(encode_prefix).await
    }

    /// Finds the commitment to `head` in the block that accepted it or, for an idle chain, in the newest block.
    async fn prove_head(&self, head: &StoredHead) -> Result<(Inclusion<ChainRecord>, FinalityProof), SnapshotError> {
        for height in [Some(head.commit_height), None] {
            if let Ok((_, record, finality)) = self.proofs.fetch_record(height).await
                && record.record.commitment.block_number == head.block_number
            {
                return Ok((record, finality));
            }
        }
        Err(Refusal::Unavailable(format!("no validator proved the commitment to block {}", head.block_number)).into())
    }
}
