//! Follows the base layer during a run, and requests reorgs and finality stalls.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use interlane_follower::{BaseClient, BaseView};
use interlane_network::Network;
use interlane_primitives::{ChainSet, Fault, FaultRequest, Genesis, Header, NodeId, NodeKey};
use interlane_rpc_types::{InterlaneApiClient, NetworkFile};
use interlane_runtime::Runtime;
use interlane_wire::base::{ChainFilter, PostFault};
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;

use crate::clock::read_unix_time_ms;
use crate::load::endpoints::connect_websocket;
use crate::verification::FinalityTimes;

/// A replica has caught up when its finalized block is at most this much older than the network's.
const MAX_LAG_MS: u64 = 1000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The head, and the timestamp of the finalized block.
type BaseState = (Header, u64);

/// A verified view of the base layer.
pub struct BaseObserver {
    network: Network,
    client: BaseClient,
    genesis: Genesis,
    state: watch::Receiver<BaseState>,
    finality_times: Arc<parking_lot::Mutex<FinalityTimes>>,
    /// Held for the whole of a request, because the base layer takes them in order.
    fault_sequence: Mutex<u64>,
    _feed_task: JoinSet<()>,
}

impl BaseObserver {
    /// Starts following the network of `genesis`, whose fault key is `fault_key`.
    pub async fn start(genesis: &Genesis, fault_key: Option<NodeKey>) -> Result<Self> {
        let network = Network::from_genesis(&Runtime::without_storage(), genesis, fault_key);
        let client = BaseClient::new(&network, genesis)?;
        let mut feed = client.follow_latest(ChainFilter::Only(ChainSet::default()), false).await;
        let get_state = |view: &BaseView| (view.head().header.clone(), view.finalized().header.timestamp_ms);
        let (sender, state) = watch::channel(get_state(feed.view()));
        let mut feed_task = JoinSet::new();
        let finality_times = Arc::<parking_lot::Mutex<FinalityTimes>>::default();
        let shared_times = finality_times.clone();
        feed_task.spawn(async move {
            while let Ok(event) = feed.next().await {
                let timestamp_ms = event.block.header.timestamp_ms;
                shared_times.lock().0.extend(event.finalized.last().map(|block| (block.header.height, timestamp_ms)));
                sender.send_replace(get_state(feed.view()));
            }
        });
        Ok(Self {
            network,
            client,
            genesis: genesis.clone(),
            state,
            finality_times,
            fault_sequence: Mutex::new(0),
            _feed_task: feed_task,
        })
    }

    /// Returns the newest header.
    pub fn get_head(&self) -> Header {
        self.state.borrow().0.clone()
    }

    /// Returns the validators of the newest epoch.
    pub fn get_validators(&self) -> Vec<NodeId> {
        self.client.get_validators()
    }

    /// Returns the finality times up to now. The observer may be behind a node, so it first waits for a newer header.
    pub async fn fetch_finality_times(&self) -> FinalityTimes {
        let (mut state, now_ms) = (self.state.clone(), read_unix_time_ms());
        let timeout = REQUEST_TIMEOUT + self.genesis.parameters.block_time();
        tokio::time::timeout(timeout, state.wait_for(|(head, _)| head.timestamp_ms >= now_ms)).await.ok();
        self.finality_times.lock().clone()
    }

    /// Sends `fault` to the validators, and waits until a header shows its effect.
    pub async fn request_fault(&self, fault: Fault) -> Result<()> {
        let mut sequence = self.fault_sequence.lock().await;
        *sequence += 1;
        let before = self.get_head();
        let request =
            PostFault(self.network.key().sign(self.network.network_id(), FaultRequest { sequence: *sequence, fault }));
        let calls = self
            .client
            .get_validators()
            .into_iter()
            .map(|validator| self.network.call(validator, &request, REQUEST_TIMEOUT));
        let results = join_all(calls).await;
        ensure!(results.iter().any(Result::is_ok), "no validator accepted the request: {results:?}");

        let parameters = self.genesis.parameters;
        let has_effect = |(head, _): &BaseState| match fault {
            Fault::Reorg { .. } => head.log_index - head.height > before.log_index - before.height,
            Fault::StallFinality { .. } => head.height - head.finalized.height > parameters.finality_depth,
        };
        let mut state = self.state.clone();
        let effect = tokio::time::timeout(REQUEST_TIMEOUT + parameters.finality_wait() * 2, state.wait_for(has_effect));
        effect.await.context("no base block shows the fault")??;
        Ok(())
    }

    /// Returns whether every chain that `node` hosts is ready and close to the finalized head.
    pub async fn has_current_chains(&self, network_file: &NetworkFile, node: NodeId) -> bool {
        let urls = self.genesis.registry.chains.iter().zip(network_file.iter_chains()).filter_map(|(spec, entry)| {
            entry.rpc_urls.get(spec.operators.iter().chain(&spec.verifiers).position(|&replica| replica == node)?)
        });
        let finalized_timestamp_ms = self.state.borrow().1;
        let statuses =
            join_all(urls.map(|url| async move { connect_websocket(url).await?.get_node_status().await })).await;
        statuses.into_iter().all(|status| {
            status.is_ok_and(|status| {
                status.is_ready && status.base.finalized_timestamp_ms + MAX_LAG_MS >= finalized_timestamp_ms
            })
        })
    }
}
