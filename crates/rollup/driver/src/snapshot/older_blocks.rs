//! Copies from the chain's verifiers the blocks that this node lacks and that its retention would keep.
//!
//! No hash covers a receipt's revert data, a return's fields or a block's commitment. So a block counts only if so many
//! verifiers serve it that one of them is correct.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_history::{ChainHistory, EncodedBlock, FinalizedHeader, HistoryError};
use interlane_primitives::{Bytes, NodeId, codec};
use interlane_wire::Refusal;
use interlane_wire::rollup::GetOlderBlocks;
use tokio::sync::Semaphore;

use super::SnapshotService;
use super::missing_history::PageClient;
use crate::node::Node;

/// Each page becomes one segment of the history.
const PAGE_BYTES: usize = 8 << 20;
const PART_BYTES: usize = 16 << 20;
const MAX_PART_COUNT: u8 = 64;

/// Why an attempt to copy blocks has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BlockCopy {
    /// The node has every block within its retention.
    Complete,
    /// A verifier has more blocks, which another has failed to confirm.
    Unconfirmed,
    /// Too few verifiers have the next block. They may still copy it themselves.
    Unavailable,
}

pub(super) async fn read_page(
    node: Arc<Node>,
    permits: Arc<Semaphore>,
    peer: NodeId,
    GetOlderBlocks { chain, end, min_timestamp_ms, part_index }: GetOlderBlocks,
) -> Result<Bytes, Refusal> {
    if !node.context.base.get_head().registry.addresses.contains_key(&peer) {
        return Err(Refusal::Invalid(format!("node {peer} is not in the registry")));
    }
    let history = node.require_chain(chain)?.get_history()?.clone();
    if history.get_latest_number() + 1 < end {
        return Err(Refusal::Unavailable(format!("this node has not reached block {} of chain {chain}", end - 1)));
    }
    // The job holds the permit, because it continues after its caller has disconnected.
    let permit = permits.acquire_owned().await;
    let export_page = move || {
        let _permit = permit;
        history.export_blocks(end, min_timestamp_ms, PAGE_BYTES).map(|blocks| {
            let page = codec::encode(&blocks);
            Bytes::copy_from_slice(page.chunks(PART_BYTES).nth(part_index.into()).unwrap_or_default())
        })
    };
    node.context.runtime.run_blocking(export_page).await.map_err(|error| Refusal::Unavailable(error.to_string()))
}

async fn fetch_page(client: &PageClient, peer: NodeId, request: GetOlderBlocks) -> Result<Vec<EncodedBlock>, ()> {
    let mut page = Vec::new();
    for part_index in 0..MAX_PART_COUNT {
        let part = client.call_peer(peer, &GetOlderBlocks { part_index, ..request }).await?;
        page.extend_from_slice(&part);
        if part.len() != PART_BYTES {
            break;
        }
    }
    codec::decode(&page).map_err(drop)
}

/// Returns the first blocks of `page` for which at least `required_count` of `pages` have the same header and receipts. A
/// commitment that fewer have is removed.
fn select_confirmed_blocks(
    page: &[EncodedBlock],
    pages: &[Vec<EncodedBlock>],
    required_count: usize,
) -> Vec<EncodedBlock> {
    let confirm_block = |(index, block): (usize, &EncodedBlock)| {
        let is_equal =
            |other: &&EncodedBlock| other.header.header == block.header.header && other.record == block.record;
        let equal = Vec::from_iter(pages.iter().filter_map(|other| other.get(index).filter(is_equal)));
        let is_confirmed =
            |header: &FinalizedHeader| equal.iter().filter(|other| other.header == *header).count() >= required_count;
        let header =
            Some(block.header).filter(is_confirmed).unwrap_or(FinalizedHeader { commitment: None, ..block.header });
        (equal.len() >= required_count).then(|| EncodedBlock { header, record: block.record.clone() })
    };
    page.iter().enumerate().map_while(confirm_block).collect()
}

impl SnapshotService {
    /// Extends the blocks downwards as far as the verifiers that answer can.
    pub(super) async fn copy_blocks(
        &self,
        client: &PageClient,
        history: &ChainHistory,
        min_timestamp_ms: u64,
    ) -> Result<BlockCopy, HistoryError> {
        let mut previous_end = u64::MAX;
        loop {
            let (_permit, reader) = (self.node.copy_permits.acquire().await, history.clone());
            let find_end = move || {
                let end = reader.include_stored_blocks()?;
                let is_expired =
                    reader.get_header(end)?.is_some_and(|first| first.header.timestamp_ms < min_timestamp_ms);
                Ok::<_, HistoryError>((end, is_expired))
            };
            let (end, is_expired) = self.node.runtime.run_blocking(find_end).await?;
            // What this node's own pruning deletes meanwhile is not copied again.
            if end == 1 || is_expired || end > std::mem::replace(&mut previous_end, end) {
                return Ok(BlockCopy::Complete);
            }
            let request = GetOlderBlocks { chain: self.chain.id(), end, min_timestamp_ms, part_index: 0 };
            let ((blocks, result), writer) = (self.fetch_blocks(client, request).await, history.clone());
            if result.is_none() {
                self.chain.record_history_copy(None);
            }
            let insert_blocks =
                move || writer.insert_older_blocks(&blocks).and_then(|()| writer.include_stored_blocks());
            self.node.runtime.run_blocking(insert_blocks).await?;
            if let Some(result) = result {
                return Ok(result);
            }
        }
    }

    /// Returns the confirmed blocks of one page, and the end of the attempt unless they are the whole page.
    async fn fetch_blocks(
        &self,
        client: &PageClient,
        request: GetOlderBlocks,
    ) -> (Vec<EncodedBlock>, Option<BlockCopy>) {
        let (registry, required_count) = (self.node.get_registry(), self.count_credible_verifiers());
        let verifiers = registry.chains[usize::from(self.chain.index().0)].verifiers.iter();
        let fetch_page = |&peer| fetch_page(client, peer, request);
        let mut calls =
            FuturesUnordered::from_iter(verifiers.filter(|&&peer| peer != self.node.network.node_id()).map(fetch_page));
        let (mut pages, mut confirmed, mut failure_count) = (Vec::new(), Vec::new(), 0);
        while pages.len() + calls.len() + failure_count >= required_count {
            match calls.next().await {
                None => break,
                Some(Err(())) => failure_count += 1,
                Some(Ok(page)) if page.is_empty() => {}
                Some(Ok(page)) => {
                    pages.push(page);
                    let blocks = select_confirmed_blocks(&pages[pages.len() - 1], &pages, required_count);
                    confirmed = std::cmp::max_by_key(confirmed, blocks, Vec::len);
                    // Otherwise a faulty verifier could shorten every page.
                    if pages.iter().filter(|page| page.len() == confirmed.len()).count() >= required_count {
                        return (confirmed, None);
                    }
                }
            }
        }
        let is_unconfirmed = !pages.is_empty() && pages.len() + failure_count >= required_count;
        (confirmed, Some(if is_unconfirmed { BlockCopy::Unconfirmed } else { BlockCopy::Unavailable }))
    }
}
