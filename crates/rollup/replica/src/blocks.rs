//! Serves the base feed: recent blocks from the replica's own feed, and older ones in shared pages.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use interlane_follower::{BaseBlock, FeedError};
use interlane_network::{PeerPermits, Publisher};
use interlane_primitives::{ChainIndex, Height, NodeId, codec};
use interlane_rollup::RollupHandle;
use interlane_runtime::Instant;
use interlane_wire::base::{BaseUpdate, ChainFilter, ChainUpdate, SubscribeBase};
use interlane_wire::{Method, RequestError};
use parking_lot::RwLock;
use tokio::sync::{Notify, Semaphore};
use tracing::warn;

use crate::cache::{ByteCache, Weighted, create_cache};
use crate::{convert_fetch_error, count_upstream_fetch, describe_unavailable};

/// The encoded size of the finalized blocks that are kept from the feed, and likewise of the cached pages.
const MAX_RETAINED_BYTES: usize = 64 << 20;
/// Pages start at the multiples of this height, so that subscribers share them.
const PAGE_BLOCK_COUNT: u64 = 128;
/// It bounds the load that all subscribers together put on the validators.
const MAX_PAGE_FETCHES: usize = 4;
/// How long a page is shared. Its source can omit a chain's first inputs, which only a subscriber can notice.
const PAGE_LIFETIME: Duration = Duration::from_secs(10);
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);

/// Consecutive blocks. The first is there only as the parent of the second.
type Page = Arc<[Arc<BaseBlock>]>;

/// The canonical blocks up to the head. The first is finalized, and is there only as the parent of the second.
#[derive(Default)]
struct RecentBlocks {
    blocks: VecDeque<Weighted<Arc<BaseBlock>>>,
    byte_count: usize,
    has_caught_up: bool,
}

impl RecentBlocks {
    /// Appends `block` in place of those at or above its height.
    fn push_block(&mut self, block: Arc<BaseBlock>) {
        while let Some((_, size)) = self.blocks.pop_back_if(|(last, _)| last.header.height >= block.header.height) {
            self.byte_count -= size;
        }
        let (size, finalized_height) = (measure_block(&block), block.header.finalized.height);
        self.byte_count += size;
        self.blocks.push_back((block, size));
        // Whole pages are removed, so that the last page before these blocks keeps its cache key.
        while self.byte_count > MAX_RETAINED_BYTES
            && let first_height = self.blocks[0].0.header.height
            && let next_page_height = (first_height + 1).next_multiple_of(PAGE_BLOCK_COUNT)
            && next_page_height <= finalized_height
        {
            let removed = self.blocks.drain(..(next_page_height - first_height) as usize);
            self.byte_count -= removed.map(|(_, size)| size).sum::<usize>();
        }
    }

    /// Returns the update that follows `cursor`, if there is one yet. After a reorg its height can be lower.
    fn find_next_update(&self, cursor: Cursor, request: &SubscribeBase) -> Option<BaseUpdate> {
        let index = self.blocks.partition_point(|(block, _)| match cursor.log_index {
            Some(log_index) => block.header.log_index <= log_index,
            None => block.header.height <= cursor.height,
        });
        let is_head = self.has_caught_up && index + 1 == self.blocks.len();
        Some(create_update(&self.blocks.get(index)?.0, &self.blocks[index.checked_sub(1)?].0, request, is_head))
    }
}

/// The block that a subscriber has last received.
#[derive(Clone, Copy)]
struct Cursor {
    height: Height,
    /// Unknown for the block before the subscription's start.
    log_index: Option<u64>,
}

struct BlockServer {
    rollup: RollupHandle,
    filter: ChainFilter,
    recent: RwLock<RecentBlocks>,
    head_changed: Notify,
    /// By the heights of a page's first and last block, with the end of its fetch.
    pages: ByteCache<(Height, Height), (Page, Instant)>,
    page_permits: Arc<Semaphore>,
    /// The subscribers' turns at `page_permits`, which a fetch keeps after its subscriber has left.
    peer_permits: PeerPermits,
}

/// Follows the replicated rollups, and serves them.
pub fn serve_blocks(rollup: &RollupHandle) {
    let registry = &rollup.genesis().registry;
    let filter = ChainFilter::select_with_future_chains(registry, |spec| rollup.is_assigned(registry, spec));
    let server = Arc::new(BlockServer {
        rollup: rollup.clone(),
        filter,
        recent: RwLock::default(),
        head_changed: Notify::new(),
        pages: create_cache(MAX_RETAINED_BYTES as u64),
        page_permits: Arc::new(Semaphore::new(MAX_PAGE_FETCHES)),
        peer_permits: PeerPermits::new(MAX_PAGE_FETCHES, MAX_PAGE_FETCHES),
    });
    let follower = server.clone();
    rollup.network().runtime().spawn(async move {
        loop {
            let Err(error) = follower.follow_base().await;
            warn!(%error, "restarting the feed for other replicas from a checkpoint");
        }
    });
    rollup
        .network()
        .serve_subscriptions(move |peer, request, publisher| server.clone().publish_blocks(peer, request, publisher));
}

impl BlockServer {
    async fn follow_base(&self) -> Result<Infallible, FeedError> {
        let mut feed = self.rollup.base_client().follow_latest(self.filter.clone(), true).await;
        let start = feed.view().finalized().clone();
        *self.recent.write() = RecentBlocks { blocks: [(start, 0)].into(), ..RecentBlocks::default() };
        loop {
            let event = feed.next().await?;
            let mut recent = self.recent.write();
            recent.push_block(event.block);
            recent.has_caught_up = feed.has_caught_up();
            self.head_changed.notify_waiters();
        }
    }

    async fn publish_blocks(
        self: Arc<Self>,
        peer: NodeId,
        request: SubscribeBase,
        mut publisher: Publisher<BaseUpdate>,
    ) -> Result<(), RequestError> {
        let registry = self.rollup.get_registry();
        let is_missing = |&(index, _): &(ChainIndex, _)| request.chains.contains(index) && !self.filter.contains(index);
        if let Some((_, spec)) = registry.iter_chains().find(is_missing) {
            return Err(RequestError::NotFound(format!("this replica does not follow chain {}", spec.id)));
        }
        let mut cursor = Cursor { height: request.start_height.saturating_sub(1), log_index: None };
        loop {
            let head_changed = self.head_changed.notified();
            let first_height = self.recent.read().blocks.front().map(|(block, _)| block.header.height);
            let updates = match first_height {
                Some(first_height) if cursor.height < first_height => {
                    let page = self.get_page(peer, cursor.height, first_height).await?;
                    let pairs = page.windows(2).filter(|pair| pair[1].header.height > cursor.height);
                    pairs.map(|pair| create_update(&pair[1], &pair[0], &request, false)).collect()
                }
                _ => Vec::from_iter(self.recent.read().find_next_update(cursor, &request)),
            };
            if updates.is_empty() {
                head_changed.await;
            }
            for update in updates {
                cursor = Cursor { height: update.header.height, log_index: Some(update.header.log_index) };
                publisher.send(&update).await;
            }
        }
    }

    /// Returns a page with the blocks at `height` and after it. It ends at or below the finalized `max_height`.
    async fn get_page(
        self: &Arc<Self>,
        peer: NodeId,
        height: Height,
        max_height: Height,
    ) -> Result<Page, RequestError> {
        let first_height = height - height % PAGE_BLOCK_COUNT;
        let last_height = max_height.min(first_height + PAGE_BLOCK_COUNT);
        match self.get_or_fetch_page(peer, first_height, last_height).await {
            Err(RequestError::Pruned(_)) if height > first_height => {
                self.get_or_fetch_page(peer, height, last_height).await
            }
            result => result,
        }
    }

    async fn get_or_fetch_page(
        self: &Arc<Self>,
        peer: NodeId,
        first_height: Height,
        last_height: Height,
    ) -> Result<Page, RequestError> {
        let key = (first_height, last_height);
        let now = self.rollup.network().runtime().now();
        self.pages.remove_if(&key, |((_, fetched_at), _)| now >= *fetched_at + PAGE_LIFETIME);
        if let Some(((page, _), _)) = self.pages.get(&key) {
            return Ok(page);
        }
        let _peer_permit = self.peer_permits.acquire_permit(self.rollup.network(), peer).await;
        let (server, permit) = (self.clone(), self.page_permits.clone().acquire_owned().await);
        // The task finishes even if the subscriber gives up meanwhile, so that its next attempt finds the page.
        let task = self.rollup.network().runtime().spawn(async move {
            let _permit = permit;
            let fetch =
                server.rollup.network().runtime().timeout(PAGE_TIMEOUT, server.fetch_page(first_height, last_height));
            server.pages.get_or_insert_async(&key, async { fetch.await.map_err(describe_unavailable)? }).await
        });
        Ok(task.await.map_err(describe_unavailable)??.0.0)
    }

    async fn fetch_page(
        &self,
        first_height: Height,
        last_height: Height,
    ) -> Result<Weighted<(Page, Instant)>, RequestError> {
        count_upstream_fetch(SubscribeBase::NAME);
        let client = self.rollup.base_client();
        let start = client.fetch_state_at(first_height, &self.filter).await.map_err(convert_fetch_error)?;
        let mut feed = client.follow(start, self.filter.clone(), true);
        let mut blocks = vec![feed.view().finalized().clone()];
        while feed.view().finalized().header.height < last_height {
            let event = feed.next().await.map_err(|error| match error {
                FeedError::Pruned { .. } => RequestError::Pruned(error.to_string()),
                error => describe_unavailable(error),
            })?;
            blocks.extend(event.finalized.into_iter().filter(|block| block.header.height <= last_height));
        }
        let byte_count = blocks.iter().map(|block| measure_block(block)).sum();
        Ok(((blocks.into(), self.rollup.network().runtime().now()), byte_count))
    }
}

fn measure_block(block: &BaseBlock) -> usize {
    size_of::<BaseBlock>()
        + block.certificate.as_ref().map_or(0, |bytes| bytes.len())
        + codec::get_encoded_length(&block.chains)
}

fn create_update(block: &BaseBlock, parent: &BaseBlock, request: &SubscribeBase, is_head: bool) -> BaseUpdate {
    let selected = block.chains.iter().filter(|update| request.chains.contains(update.chain.proof.index));
    let copy_update = |update: &ChainUpdate| ChainUpdate {
        chain: update.chain.clone(),
        inputs: if request.include_inputs { update.inputs.clone() } else { Vec::new() },
    };
    BaseUpdate {
        header: block.header.clone(),
        certificate: block.certificate.clone(),
        chains: selected.map(copy_update).collect(),
        registry: (block.header.registry_hash != parent.header.registry_hash).then(|| block.registry.clone()),
        is_head,
    }
}

#[cfg(test)]
mod tests {
    use interlane_primitives::{BlockRef, Header};

    use super::*;

    fn create_block(height: Height, log_index: u64, byte_count: usize) -> Arc<BaseBlock> {
        let finalized = BlockRef { height: height.saturating_sub(4), ..BlockRef::default() };
        let header = Header { height, log_index, finalized, ..Header::default() };
        let (hash, registry, chains) = Default::default();
        Arc::new(BaseBlock { header, hash, certificate: Some(vec![0; byte_count].into()), registry, chains })
    }

    fn find_next_position(recent: &RecentBlocks, height: Height, log_index: Option<u64>) -> Option<(Height, u64)> {
        let request = SubscribeBase { start_height: 0, chains: ChainFilter::All, include_inputs: true };
        let update = recent.find_next_update(Cursor { height, log_index }, &request)?;
        Some((update.header.height, update.header.log_index))
    }

    #[test]
    fn subscriber_on_a_dropped_branch_continues_where_the_branches_part() {
        let mut recent = RecentBlocks::default();
        for (height, log_index) in [(10, 10), (11, 11), (12, 12), (13, 13), (12, 14), (13, 15)] {
            recent.push_block(create_block(height, log_index, 0));
        }
        assert_eq!(find_next_position(&recent, 10, None), Some((11, 11)));
        assert_eq!(find_next_position(&recent, 11, Some(11)), Some((12, 14)));
        assert_eq!(find_next_position(&recent, 13, Some(13)), Some((12, 14)));
        assert_eq!(find_next_position(&recent, 13, Some(15)), None);
        assert_eq!(find_next_position(&recent, 20, None), None);
    }

    #[test]
    fn finalized_blocks_above_the_limit_are_removed_in_whole_pages() {
        let mut recent = RecentBlocks::default();
        (5..1000).for_each(|height| recent.push_block(create_block(height, height, MAX_RETAINED_BYTES / 300)));
        assert!((MAX_RETAINED_BYTES / 2..=MAX_RETAINED_BYTES).contains(&recent.byte_count));
        assert!(recent.blocks[0].0.header.height.is_multiple_of(PAGE_BLOCK_COUNT));
    }
}
