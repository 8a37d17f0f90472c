//! Follows the base layer's head, and hands each block to the hosted chains.

use std::cmp::Ordering;
use std::convert::Infallible;
use std::sync::Arc;

use interlane_follower::{BaseEvent, BaseFeed, FeedError};
use interlane_primitives::Height;
use interlane_wire::base::ChainFilter;
use tracing::warn;

use crate::node::{ChainHandle, Node};

/// A base feed, and the chains that receive its blocks.
struct ChainFeed {
    feed: BaseFeed,
    receivers: Vec<ChainHandle>,
}

impl ChainFeed {
    /// Follows `chains` from a checkpoint that is not older than the node's finalized block, and applies that
    /// checkpoint to `receivers`.
    async fn start(node: &Node, chains: &[ChainHandle], receivers: Vec<ChainHandle>) -> Self {
        let filter = ChainFilter::Only(chains.iter().map(ChainHandle::index).collect());
        let min_height = node.context.headers.get_newest_height();
        let start = node.context.base_client.wait_for_state(min_height, &filter).await;
        for handle in &receivers {
            if let Some(record) = start.chains.iter().find(|record| record.proof.index == handle.index()) {
                handle.tracker().apply_base_checkpoint(start.header.block(), record.clone());
            }
        }
        Self { feed: node.context.base_client.follow(start, filter, true), receivers }
    }

    fn has_receiver(&self, handle: &ChainHandle) -> bool {
        self.receivers.iter().any(|receiver| Arc::ptr_eq(receiver.tracker(), handle.tracker()))
    }

    /// Returns the head's log index and the finalized height. Feeds at one position have the same blocks.
    fn get_position(&self) -> (u64, Height) {
        let view = self.feed.view();
        (view.head().header.log_index, view.finalized().header.height)
    }

    fn apply_event(&self, event: &BaseEvent, was_stale: bool) {
        for handle in &self.receivers {
            handle.tracker().apply_base_event(event, was_stale);
        }
    }

    /// Applies the next block to the receivers only.
    async fn advance_receivers(&mut self) -> Result<(), FeedError> {
        let event = self.feed.next().await?;
        self.apply_event(&event, !self.feed.has_caught_up());
        Ok(())
    }

    /// Applies the next block to the receivers and to `node`. Cancelling the wait loses nothing.
    async fn advance_node(&mut self, node: &Arc<Node>) -> Result<(), FeedError> {
        let event = self.feed.next().await?;
        for block in &event.finalized {
            node.context.headers.insert(block.hash, &block.header);
        }
        let (view, was_stale) = (self.feed.view(), node.context.base.check_feed().is_err());
        self.apply_event(&event, was_stale);
        node.context.base.apply_view(view, self.feed.has_caught_up(), was_stale);
        if !Arc::ptr_eq(&view.finalized().registry, &node.context.get_registry()) {
            node.apply_registry(&view.finalized().registry);
        }
        Ok(())
    }

    /// Switches to a feed of `chains`, if they are not the receivers.
    ///
    /// Until both feeds are at one position, the new one serves only the added chains, and this one the others. Those
    /// therefore neither wait nor lose their unfinalized blocks.
    async fn replace_receivers(&mut self, node: &Arc<Node>, chains: Vec<ChainHandle>) -> Result<(), FeedError> {
        let added_chains = Vec::from_iter(chains.iter().filter(|handle| !self.has_receiver(handle)).cloned());
        if added_chains.is_empty() && chains.len() == self.receivers.len() {
            return Ok(());
        }
        let start_replacement = async {
            let mut replacement = Self::start(node, &chains, added_chains).await;
            while !replacement.feed.has_caught_up() {
                replacement.advance_receivers().await?;
            }
            Ok(replacement)
        };
        let keep_advancing = async {
            loop {
                self.advance_node(node).await?;
            }
        };
        let replacement: Result<Self, FeedError> = tokio::select! {
            biased;
            result = start_replacement => result,
            error = keep_advancing => error,
        };
        let mut replacement = replacement?;
        loop {
            match replacement.get_position().cmp(&self.get_position()) {
                Ordering::Less => replacement.advance_receivers().await?,
                Ordering::Greater => self.advance_node(node).await?,
                Ordering::Equal => break,
            }
        }
        *self = Self { feed: replacement.feed, receivers: chains };
        Ok(())
    }
}

/// Runs the node's feed, and restarts it from a checkpoint if it fails.
pub(crate) async fn follow_base(node: Arc<Node>) {
    loop {
        let Err(error) = run_feed(&node).await;
        warn!(%error, "restarting the base feed from a checkpoint");
    }
}

async fn run_feed(node: &Arc<Node>) -> Result<Infallible, FeedError> {
    let mut current = ChainFeed::start(node, &node.list_chains(), node.list_chains()).await;
    let start = current.feed.view().finalized();
    node.apply_registry(&start.registry);
    node.context.headers.insert(start.hash, &start.header);
    loop {
        let registry = node.context.get_registry();
        current.replace_receivers(node, node.list_chains()).await?;
        while Arc::ptr_eq(&registry, &node.context.get_registry()) {
            current.advance_node(node).await?;
        }
    }
}
