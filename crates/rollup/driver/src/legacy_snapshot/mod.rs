//! Reads the snapshots that releases up to 639ee01 uploaded to the storage groups.
//!
//! Those releases may have pruned the inputs below them. So they stay until the floor first moves, and nothing writes new
//! ones. Their state is verified as a whole. Nothing proves that the outbox entries which one omits were resolved, so a
//! backfill joins the queues of a threshold of verifiers.

mod entries;
mod format;
mod listing;

use std::sync::Arc;

use interlane_availability::fetch_snapshot_chunk;
use interlane_primitives::codec::DecodeError;
use interlane_primitives::{Bytes, ChainId, Commitment};
use interlane_wire::storage::SnapshotDescriptor;

use self::format::Snapshot;
pub(crate) use self::listing::{SignerSet, list_snapshots};
use crate::StorageError;
use crate::bulk_jobs::BulkJobs;
use crate::consumption::list_queues;
use crate::context::NodeContext;
use crate::snapshot::LoadedSnapshot;
use crate::tracker::ChainTracker;

/// Those releases made no larger one.
const MAX_SNAPSHOT_BYTES: u64 = 8 << 30;

/// Why a snapshot could not be fetched or accepted.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LegacyError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    History(#[from] interlane_history::HistoryError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Fetch(#[from] interlane_availability::FetchError),
    #[error(transparent)]
    Finality(#[from] interlane_follower::VerificationError),
    #[error("the snapshot has more than {MAX_SNAPSHOT_BYTES} bytes")]
    TooLarge,
    #[error("the snapshot does not match the finalized commitment to block {number} of chain {chain}")]
    WrongContent { chain: ChainId, number: u64 },
}

/// Downloads and verifies the snapshot of `descriptor`, and loads its state.
pub(crate) async fn load_snapshot(
    node: &Arc<NodeContext>,
    chain: &Arc<ChainTracker>,
    descriptor: &SnapshotDescriptor,
    jobs: &BulkJobs,
) -> Result<LoadedSnapshot, LegacyError> {
    let (group, mut bytes, mut commitment) = (chain.get_storage_group(), Vec::new(), None);
    let describe_mismatch = || LegacyError::WrongContent { chain: chain.id(), number: descriptor.block_number };
    for &hash in &descriptor.chunk_hashes {
        bytes.extend_from_slice(&fetch_snapshot_chunk(&node.network, &group, chain.id(), hash).await?);
        if bytes.len() as u64 > MAX_SNAPSHOT_BYTES {
            return Err(LegacyError::TooLarge);
        }
        if commitment.is_none() {
            let (finality, record) = Snapshot::decode_proof(&bytes)?;
            node.base_client.light_client().verify_finality(&finality)?.verify_record(&record)?;
            if record.proof.index != chain.index() || record.record.commitment.block_number != descriptor.block_number {
                return Err(describe_mismatch());
            }
            commitment = Some(record.record.commitment);
        }
    }
    let (commitment, bytes) = (commitment.ok_or_else(describe_mismatch)?, Bytes::from(bytes));
    let (node, chain) = (node.clone(), chain.clone());
    jobs.run_job(move || verify_snapshot(&node, &chain, &bytes, commitment)).await
}

fn verify_snapshot(
    node: &NodeContext,
    chain: &ChainTracker,
    bytes: &Bytes,
    commitment: Commitment,
) -> Result<LoadedSnapshot, LegacyError> {
    let (Snapshot { head, receipts, queues, release_nodes, .. }, entries) = Snapshot::decode(bytes)?;
    let block = chain.store().load_entries(&head, || entries.iter().map(Ok), Some(commitment.state_root))?;
    let (state, header) = (&block.state, block.state.header());
    let heads = list_queues(chain.id(), state.channels().iter_records().map(|(_, record)| record));
    if state.compute_report().commitment != commitment
        || (header.number > 0 && !receipts.matches_header(header))
        || !heads.iter().map(|(queue, _)| queue).eq(queues.iter().map(|queue| &queue.queue))
    {
        return Err(LegacyError::WrongContent { chain: chain.id(), number: commitment.block_number });
    }
    queues.iter().zip(&heads).try_for_each(|(queue, (_, head))| queue.verify(node.network.network_id(), head))?;
    let release_log = state.release_log().cloned().unwrap_or_default();
    let release_nodes = interlane_merkle::select_authentic_nodes(&release_log, &release_nodes);
    Ok(LoadedSnapshot { block, receipts, queues, release_nodes })
}
