//! Copies blocks, newest first. A page comes from one peer, and the hash of the block after it authenticates it.

use std::collections::BTreeSet;

use interlane_history::{CopiedBlock, EncodedBlock, HistoryError};
use interlane_primitives::{NodeId, codec};
use interlane_wire::rollup::GetOlderBlocks;
use parking_lot::Mutex;
use rand::seq::SliceRandom;

use super::{BLOCK_PAGE_BYTES, Backfill, PART_BYTES};

const MAX_PART_COUNT: u8 = 64;

struct BlockPage {
    peer: NodeId,
    blocks: Vec<CopiedBlock>,
    /// Whether the peer has ended the page before it was full.
    is_last: bool,
}

impl Backfill {
    /// Extends the blocks downwards as far as `peers` can. Returns those that have no further block for this node.
    pub(super) async fn copy_blocks(
        &self,
        peers: &[NodeId],
        min_timestamp_ms: u64,
    ) -> Result<BTreeSet<NodeId>, HistoryError> {
        let (mut sources, exhausted, mut previous_end) = (peers.to_vec(), Mutex::new(BTreeSet::new()), u64::MAX);
        while !sources.is_empty() {
            let (_permit, history) = (self.driver.limits.copy_permits.acquire().await, self.history.clone());
            let find_end = move || {
                let end = history.include_stored_blocks()?;
                let first = history.get_header(end)?;
                Ok::<_, HistoryError>((end, first.is_some_and(|first| first.header.timestamp_ms < min_timestamp_ms)))
            };
            let (end, is_expired) = self.node.runtime.run_blocking(find_end).await?;
            // What this node's own pruning deletes meanwhile is not copied again.
            if end == 1 || is_expired || end > std::mem::replace(&mut previous_end, end) {
                return Ok(peers.iter().copied().collect());
            }
            let request = GetOlderBlocks { chain: self.history.chain_id(), end, min_timestamp_ms, part_index: 0 };
            let (exhausted, failed) = (&exhausted, &Mutex::new(BTreeSet::new()));
            let fetch_page = |peer| async move {
                match self.fetch_block_page(peer, request).await {
                    Some(page) if !page.blocks.is_empty() => return Ok(page),
                    Some(_) => exhausted.lock().insert(peer),
                    None => failed.lock().insert(peer),
                };
                Err(())
            };
            sources.shuffle(&mut self.node.runtime.create_rng());
            let page =
                self.node.network.hedge_requests::<GetOlderBlocks, _, _, _>(sources.clone(), fetch_page, |_, _| false);
            let Ok(BlockPage { peer, mut blocks, is_last }) = page.await else { break };
            let block_count = blocks.len();
            self.confirm_blocks(&mut blocks).await;
            // A peer gets one short page for each attempt, so it cannot slow the copy down with many.
            if blocks.len() < block_count {
                failed.lock().insert(peer);
            } else if is_last {
                exhausted.lock().insert(peer);
            }
            sources.retain(|peer| !exhausted.lock().contains(peer) && !failed.lock().contains(peer));
            let history = self.history.clone();
            let insert_blocks =
                move || history.insert_copied_blocks(&blocks).and_then(|()| history.include_stored_blocks());
            self.node.runtime.run_blocking(insert_blocks).await?;
        }
        Ok(exhausted.into_inner())
    }

    /// Returns `None` if `peer` does not answer, or its page does not match the hashes.
    async fn fetch_block_page(&self, peer: NodeId, request: GetOlderBlocks) -> Option<BlockPage> {
        let mut bytes = Vec::new();
        for part_index in 0..MAX_PART_COUNT {
            let part = self.call_peer(peer, &GetOlderBlocks { part_index, ..request }).await?;
            bytes.extend_from_slice(&part);
            if part.len() != PART_BYTES {
                break;
            }
        }
        let (history, is_last) = (self.history.clone(), bytes.len() < BLOCK_PAGE_BYTES);
        let verify_page = move || {
            let blocks: Vec<EncodedBlock> = codec::decode(&bytes).ok()?;
            history.verify_copied_blocks(request.end, blocks).ok()
        };
        Some(BlockPage { peer, blocks: self.node.runtime.run_blocking(verify_page).await?, is_last })
    }
}
