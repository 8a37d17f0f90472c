//! Serves the history to the backfills of registered nodes.

use std::sync::Arc;

use interlane_history::{ChainHistory, HistoryError};
use interlane_primitives::{Bytes, ChainId, NodeId, QueueId, codec};
use interlane_wire::rollup::{
    BlockSummary, GetBlockSummaries, GetHistoryStatus, GetOlderBlocks, GetOlderEntries, HistoryStatus,
};
use interlane_wire::{Method, RequestError};
use tokio::sync::Semaphore;

use super::check_count;
use crate::chain::{BLOCK_PAGE_BYTES, PART_BYTES};
use crate::node::Node;

const ENTRY_PAGE_BYTES: usize = 1 << 20;
/// A page has fewer blocks, because each takes more than 128 bytes.
const MAX_SUMMARY_COUNT: usize = BLOCK_PAGE_BYTES / 128;
/// Requests of each method that a node reads at one time.
const MAX_READ_JOBS: usize = 4;

pub(super) fn register_handlers(node: &Arc<Node>) {
    serve_reads(node, |request: &GetOlderBlocks| request.chain, read_block_page);
    serve_reads(node, |request: &GetBlockSummaries| request.chain, read_summaries);
    serve_reads(node, |request: &GetOlderEntries| request.queue.producer, read_entry_page);
    let server = node.clone();
    node.context.network.serve_calls(move |peer, GetHistoryStatus { chain, retention_ms }| {
        std::future::ready(get_history(&server, peer, chain).map(|history| match () {
            () if history.is_complete() => HistoryStatus::Complete,
            () if history.is_backfill_pending() => HistoryStatus::Backfilling,
            () if server.context.get_retention_ms() < retention_ms => HistoryStatus::Pruned,
            () => HistoryStatus::Complete,
        }))
    });
}

/// Serves `M` with `read`, which blocks on the disk.
fn serve_reads<M: Method>(
    node: &Arc<Node>,
    get_chain: fn(&M) -> ChainId,
    read: fn(&ChainHistory, M) -> Result<M::Response, RequestError>,
) {
    let (server, permits) = (node.clone(), Arc::new(Semaphore::new(MAX_READ_JOBS)));
    node.context.network.serve_calls(move |peer, request: M| {
        let (node, permits) = (server.clone(), permits.clone());
        async move {
            let history = get_history(&node, peer, get_chain(&request))?;
            // The job holds the permit, because it continues after its caller has disconnected.
            let permit = permits.acquire_owned().await;
            node.context.runtime.run_blocking(move || (read(&history, request), permit).0).await
        }
    });
}

fn get_history(node: &Arc<Node>, peer: NodeId, chain: ChainId) -> Result<ChainHistory, RequestError> {
    if !node.context.base.get_head().registry.addresses.contains_key(&peer) {
        return Err(RequestError::Invalid(format!("node {peer} is not in the registry")));
    }
    let chain = node.require_chain(chain)?;
    // A node that has yet to import its snapshot has an empty history without a gap.
    chain.tracker().check_ready()?;
    Ok(chain.get_history()?.clone())
}

fn convert_error(error: HistoryError) -> RequestError {
    RequestError::Unavailable(error.to_string())
}

fn check_reached(history: &ChainHistory, end: u64) -> Result<(), RequestError> {
    if history.get_latest_number() + 1 < end {
        let chain = history.chain_id();
        return Err(RequestError::Unavailable(format!("this node has not reached block {} of chain {chain}", end - 1)));
    }
    Ok(())
}

fn read_block_page(history: &ChainHistory, request: GetOlderBlocks) -> Result<Bytes, RequestError> {
    check_reached(history, request.end)?;
    let blocks = history.export_blocks(request.end, request.min_timestamp_ms, BLOCK_PAGE_BYTES);
    let page = codec::encode(&blocks.map_err(convert_error)?);
    Ok(Bytes::copy_from_slice(page.chunks(PART_BYTES).nth(request.part_index.into()).unwrap_or_default()))
}

fn read_summaries(history: &ChainHistory, request: GetBlockSummaries) -> Result<Vec<BlockSummary>, RequestError> {
    check_count("blocks", request.count as usize, MAX_SUMMARY_COUNT)?;
    check_reached(history, request.end)?;
    let read_summary = |number| -> Result<_, HistoryError> {
        let commitment = history.get_header(number)?.and_then(|stored| stored.commitment);
        Ok(BlockSummary {
            commitment: commitment.map(|commitment| (commitment.state_root, commitment.base_height)),
            details: if request.includes_details { history.compute_block_details(number)? } else { None },
        })
    };
    let numbers = (history.get_earliest_number()..request.end).rev().take(request.count as usize);
    numbers.map(read_summary).collect::<Result<_, _>>().map_err(convert_error)
}

fn read_entry_page(
    history: &ChainHistory,
    GetOlderEntries { queue, end, release_count, min_timestamp_ms }: GetOlderEntries,
) -> Result<Option<Bytes>, RequestError> {
    if queue.is_release_log() {
        return Err(RequestError::Invalid(format!("{queue} has no entries")));
    }
    let log = QueueId::for_release_log(queue.producer);
    if history.get_queue_indexes(queue).end < end || history.get_queue_indexes(log).end < release_count {
        return Err(RequestError::Unavailable(format!("this node has not reached entry {end} of {queue}")));
    }
    let expired_counts = history.read_expired_counts(min_timestamp_ms).map_err(convert_error)?;
    if expired_counts.get(&queue).is_some_and(|&count| end <= count) {
        return Ok(None);
    }
    let page = history.export_page(queue, end, release_count, ENTRY_PAGE_BYTES).map_err(convert_error)?;
    Ok(page.map(|page| codec::encode(&page).into()))
}
