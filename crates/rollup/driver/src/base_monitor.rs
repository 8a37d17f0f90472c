//! Publishes the base layer's head, and decides whether the node's feed is current.
//!
//! Block timestamps give a free estimate of the feed's lag, but the validators' clocks can step. So the estimate is
//! only trusted while it is small. Otherwise the node compares its head with the validators', which involves no wall
//! clock.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_follower::{BaseBlock, BaseView, LightClient};
use interlane_network::Network;
use interlane_primitives::{Height, NodeId, get_quorum};
use interlane_runtime::{Instant, Runtime};
use interlane_wire::base::{ChainFilter, GetBaseStatus};
use parking_lot::RwLock;
use tokio::sync::Notify;

use crate::NotReady;
use crate::timing::wait_until;

/// The node is unready once its feed is this much, plus four block times, behind the base layer.
const MAX_FEED_LAG: Duration = Duration::from_secs(2);
/// A stale feed counts as current again below this lag.
const RECOVERED_FEED_LAG: Duration = Duration::from_millis(200);
/// Measured lag decays by one part in this many of the elapsed time, so that clock drift cannot accumulate.
const LAG_DECAY_DIVISOR: u32 = 20;
/// The validators are asked once a block arrives with this estimated lag. It is also the timeout of that measurement.
const MAX_UNMEASURED_LAG: Duration = Duration::from_secs(1);
/// An upstream replica can pass off old blocks as the head, and no validator is asked. Only the wall clock shows that.
const MAX_UPSTREAM_BLOCK_AGE: Duration = Duration::from_secs(10);
const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);

/// How far the node has followed the base layer.
struct BaseStatus {
    head: Arc<BaseBlock>,
    finalized: Arc<BaseBlock>,
    has_caught_up: bool,
    /// When `head` was produced, estimated on the monotonic clock, so that a wrong wall clock has no effect.
    head_produced_at: Instant,
    head_received_at: Instant,
    /// Set once the lag has passed its limit, until the feed is at the head again.
    is_stale: bool,
}

impl BaseStatus {
    fn from_genesis(light_client: &LightClient) -> Self {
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
        // A forward step of the timestamps must not hide a real lag.
        let elapsed = elapsed.min(now - self.head_received_at + MAX_UNMEASURED_LAG);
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

/// Publishes how far the node has followed the base layer.
pub(crate) struct BaseMonitor {
    runtime: Runtime,
    block_time: Duration,
    has_upstream: bool,
    status: RwLock<BaseStatus>,
    head_changed: Notify,
}

impl BaseMonitor {
    pub fn new(runtime: Runtime, light_client: &LightClient, has_upstream: bool) -> Self {
        let status = RwLock::new(BaseStatus::from_genesis(light_client));
        Self {
            runtime,
            block_time: light_client.parameters().block_time(),
            has_upstream,
            status,
            head_changed: Notify::new(),
        }
    }

    pub fn get_head(&self) -> Arc<BaseBlock> {
        self.status.read().head.clone()
    }

    pub fn get_finalized(&self) -> Arc<BaseBlock> {
        self.status.read().finalized.clone()
    }

    /// Waits until the head is at or above `height`.
    pub async fn wait_for_height(&self, height: Height) {
        wait_until(&self.head_changed, || (self.status.read().head.header.height >= height).then_some(())).await;
    }

    pub fn apply_view(&self, view: &BaseView, has_caught_up: bool, was_stale: bool) {
        self.status.write().apply_view(view, has_caught_up, was_stale, self.runtime.now());
        self.head_changed.notify_waiters();
    }

    /// Replaces the estimated lag by a measured one whenever it is large.
    pub async fn correct_lag(&self, network: &Network, client: &interlane_follower::BaseClient) {
        let mut measured_index = 0;
        loop {
            let find_suspect_head = || {
                let status = self.status.read();
                let is_suspect =
                    status.is_stale || status.head_received_at > status.head_produced_at + MAX_UNMEASURED_LAG;
                Some(status.head.header.log_index)
                    .filter(|&index| index > measured_index && status.has_caught_up && is_suspect)
            };
            measured_index = wait_until(&self.head_changed, find_suspect_head).await;
            let (started_at, validators) = (self.runtime.now(), &client.get_validators());
            if let Ok(Some(feed_delay)) =
                self.runtime.timeout(MAX_UNMEASURED_LAG, self.measure_feed_delay(network, validators)).await
            {
                let mut status = self.status.write();
                // A log that has halted stays stale, although every validator has the same head.
                status.head_produced_at = status.head_produced_at.max(started_at.min(status.head_received_at));
                // A timeout does not fire if the process was paused and the responses have arrived meanwhile.
                status.is_stale &=
                    feed_delay > RECOVERED_FEED_LAG || self.runtime.now() > started_at + MAX_UNMEASURED_LAG;
            }
            self.runtime.sleep(MIN_MEASUREMENT_INTERVAL).await;
        }
    }

    /// Asks for the validators' heads, and returns how long after its response the feed reached that of the slowest of
    /// a quorum. The others can neither delay nor forge the result.
    async fn measure_feed_delay(&self, network: &Network, validators: &[NodeId]) -> Option<Duration> {
        let measure_delay = |&validator: &NodeId| async move {
            let log_index = network.call(validator, &GetBaseStatus, MAX_UNMEASURED_LAG).await.ok()?.head.log_index;
            let responded_at = self.runtime.now();
            wait_until(&self.head_changed, || (self.status.read().head.header.log_index >= log_index).then_some(()))
                .await;
            Some(self.runtime.now() - responded_at)
        };
        let quorum = get_quorum(validators.len());
        let measurements = FuturesUnordered::from_iter(validators.iter().map(measure_delay));
        let delays: Vec<_> = measurements.filter_map(std::future::ready).take(quorum).collect().await;
        delays.iter().max().copied().filter(|_| delays.len() == quorum)
    }

    /// Checks that the feed has reached the base layer's head and keeps up with it.
    pub fn check_feed(&self) -> Result<(), NotReady> {
        let status = self.status.read();
        let lag = self.runtime.now().duration_since(status.head_produced_at);
        let get_age =
            || Duration::from_millis(self.runtime.get_unix_time_ms().saturating_sub(status.head.header.timestamp_ms));
        if !status.has_caught_up {
            Err(NotReady::Starting)
        } else if self.has_upstream && get_age() > MAX_UPSTREAM_BLOCK_AGE + 4 * self.block_time {
            Err(NotReady::BaseFeedStale { lag: get_age() })
        } else if status.is_stale || lag > MAX_FEED_LAG + 4 * self.block_time {
            Err(NotReady::BaseFeedStale { lag })
        } else {
            Ok(())
        }
    }
}
