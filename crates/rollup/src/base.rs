//! Follows the base layer's head, and hands each block to the hosted chains.

use std::sync::Arc;
use std::time::Duration;

use interlane_follower::{BaseBlock, BaseFeed, BaseView, FinalizedState, LightClient};
use interlane_primitives::ChainSet;
use interlane_runtime::Instant;
use interlane_wire::base::ChainFilter;
use tracing::{debug, warn};

use crate::ChainHandle;
use crate::NotReady;
use crate::chain::RETRY_DELAY;
use crate::node::Node;

/// The node is unready once its feed is this much, plus four block times, behind the base layer.
const MAX_FEED_LAG: Duration = Duration::from_secs(2);
/// A stale feed counts as current again below this lag.
const RECOVERED_FEED_LAG: Duration = Duration::from_millis(200);
/// Measured lag decays by one part in this many of the elapsed time, so that clock drift cannot accumulate.
const LAG_DECAY_DIVISOR: u32 = 20;

/// How far the node has followed the base layer.
pub(crate) struct BaseStatus {
    pub head: Arc<BaseBlock>,
    pub finalized: Arc<BaseBlock>,
    has_caught_up: bool,
    /// When `head` was produced, estimated on the monotonic clock, so that a wrong wall clock has no effect.
    head_produced_at: Instant,
    head_received_at: Instant,
    /// Set once the lag has passed its limit, until the feed is at the head again.
    is_stale: bool,
}

impl BaseStatus {
    pub fn from_genesis(light_client: &LightClient) -> Self {
        let chains = ChainFilter::Only(Default::default());
        let view = BaseView::new(light_client.get_genesis_state(&chains), light_client.parameters(), chains, false);
        let head = view.head().clone();
        Self {
            finalized: head.clone(),
            head,
            has_caught_up: false,
            head_produced_at: Instant::default(),
            head_received_at: Instant::default(),
            is_stale: false,
        }
    }

    fn apply_view(&mut self, view: &BaseView, has_caught_up: bool, was_stale: bool, now: Instant) {
        let elapsed =
            Duration::from_millis(view.head().header.timestamp_ms.saturating_sub(self.head.header.timestamp_ms));
        let estimate = self.head_produced_at + elapsed + elapsed.min(now - self.head_received_at) / LAG_DECAY_DIVISOR;
        // The feed can have caught up at the previous block, long ago, so this block is not necessarily recent.
        self.has_caught_up |= has_caught_up;
        self.head_produced_at = if self.has_caught_up { estimate.min(now) } else { now };
        self.head_received_at = now;
        self.is_stale = was_stale && now > self.head_produced_at + RECOVERED_FEED_LAG;
        self.head = view.head().clone();
        self.finalized = view.finalized().clone();
    }
}

impl Node {
    /// Checks that the feed has reached the base layer's head and keeps up with it.
    pub fn check_base_feed(&self) -> Result<(), NotReady> {
        let status = self.base.read();
        let lag = self.runtime.now().duration_since(status.head_produced_at);
        if !status.has_caught_up {
            Err(NotReady::Starting)
        } else if status.is_stale || lag > MAX_FEED_LAG + 4 * self.parameters.block_time() {
            Err(NotReady::BaseFeedStale { lag })
        } else {
            Ok(())
        }
    }
}

/// Runs the feed. It starts again from a checkpoint if the validators have pruned, or [`replace_feed`] fails.
pub(crate) async fn follow_base(node: Arc<Node>) {
    loop {
        let mut hosted = node.get_hosted_set();
        let filter = ChainFilter::Only(hosted.clone());
        let start = fetch_start(&node, &filter).await;
        node.apply_registry(&start.registry);
        if node.get_hosted_set() != hosted {
            continue;
        }
        let mut chains = node.list_chains();
        node.headers.insert(start.header.block().hash, start.header.header());
        apply_checkpoint(&chains, &start);
        let mut feed = node.base_client.follow(start, filter, true);
        loop {
            let event = match feed.next().await {
                Ok(event) => event,
                Err(error) => break warn!(%error, "restarting the base feed from a checkpoint"),
            };
            for block in &event.finalized {
                node.headers.insert(block.hash, &block.header);
            }
            let was_stale = node.check_base_feed().is_err();
            for handle in &chains {
                handle.apply_base_event(&event);
                if was_stale {
                    handle.chain.progress.write().require_catch_up();
                }
            }
            node.base.write().apply_view(feed.view(), feed.has_caught_up(), was_stale, node.runtime.now());
            node.head_changed.notify_waiters();
            let registry = &feed.view().finalized().registry;
            if !Arc::ptr_eq(registry, &node.get_registry()) {
                node.apply_registry(registry);
                if node.get_hosted_set() != hosted {
                    let Some(replacement) = replace_feed(&node, feed.view(), &hosted).await else { break };
                    (feed, hosted, chains) = (replacement, node.get_hosted_set(), node.list_chains());
                }
            }
        }
    }
}

fn apply_checkpoint(chains: &[ChainHandle], start: &FinalizedState) {
    for handle in chains {
        if let Some(record) = start.chains.iter().find(|record| record.proof.index == handle.index()) {
            handle.apply_base_checkpoint(start.header.block(), record.clone());
        }
    }
}

/// Returns a feed of the hosted chains that has reached the blocks of `view`, which follows `previous_chains`.
///
/// Only added chains get its checkpoint and its events so far, so the others keep their unfinalized blocks.
async fn replace_feed(node: &Arc<Node>, view: &BaseView, previous_chains: &ChainSet) -> Option<BaseFeed> {
    let filter = ChainFilter::Only(node.get_hosted_set());
    let start = node.base_client.fetch_state_at(view.finalized().header.height, &filter).await.ok()?;
    let mut added_chains = node.list_chains();
    added_chains.retain(|handle| !previous_chains.contains(handle.index()));
    // The checkpoint of a given height has only the records that its block changed.
    if !added_chains.iter().all(|handle| start.header.header().changed_chains.contains(handle.index())) {
        return None;
    }
    apply_checkpoint(&added_chains, &start);
    let mut feed = node.base_client.follow(start, filter, true);
    while feed.view().head().header.height < view.head().header.height {
        let event = feed.next().await.ok().filter(|event| event.finalized.is_empty())?;
        added_chains.iter().for_each(|handle| handle.apply_base_event(&event));
    }
    (feed.view().head().hash == view.head().hash).then_some(feed)
}

/// Fetches a finalized state that is not older than the one that the node has already seen.
async fn fetch_start(node: &Node, filter: &ChainFilter) -> FinalizedState {
    loop {
        match node.base_client.fetch_latest_state(filter).await {
            Ok(state) if state.header.block().height >= node.headers.get_newest_height() => return state,
            Ok(state) => debug!(height = state.header.block().height, "the validators' checkpoint is behind the feed"),
            Err(error) => debug!(%error, "failed to fetch a base checkpoint"),
        }
        node.runtime.sleep(RETRY_DELAY).await;
    }
}
