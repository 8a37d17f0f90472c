//! Subscriptions to the finalized outcomes of a chain.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use interlane_rpc_types::{InterlaneApiClient, OutcomeFilter};
use tokio::sync::mpsc;

use super::Event;
use super::endpoints::{ChainEndpoints, connect_websocket};
use crate::clock::RunClock;

/// Endpoints of each chain that a client follows at once. Their blocks are compared.
pub const SUBSCRIPTIONS_PER_CHAIN: usize = 2;
/// After this long without a block, the endpoint must say that it is ready.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

/// Forwards the blocks that `filter` selects. The subscriptions of one chain rotate over disjoint endpoints.
pub async fn follow_outcomes(
    endpoints: Arc<ChainEndpoints>,
    subscription_index: usize,
    mut filter: OutcomeFilter,
    clock: RunClock,
    events: mpsc::Sender<Event>,
) {
    for url in endpoints.urls.iter().skip(subscription_index).step_by(SUBSCRIPTIONS_PER_CHAIN).cycle() {
        let result: Result<Infallible> = async {
            let client = connect_websocket(url).await?;
            let mut subscription = client.subscribe_outcomes(Some(filter.clone())).await?;
            loop {
                let Ok(item) = tokio::time::timeout(IDLE_TIMEOUT, subscription.next()).await else {
                    ensure!(client.get_node_status().await?.is_ready, "the node is not ready");
                    continue;
                };
                let blocks = item.context("the subscription ended")??;
                filter.from_block = blocks.last().map(|block| block.number + 1).or(filter.from_block);
                events.send(Event::Blocks { chain: endpoints.chain, time_us: clock.read_time_us(), blocks }).await?;
            }
        }
        .await;
        tracing::debug!(url, ?result, "outcome subscription failed");
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}
