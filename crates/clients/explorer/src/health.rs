//! Samples every node's readiness, the progress of the base layer and of each chain, and the transaction rate.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use futures::future::join_all;
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use interlane_client::{ClientError, EndpointUrl};
use interlane_primitives::{ChainId, NetworkId};
use interlane_rpc_types::{InterlaneApiClient, NetworkFile, NodeEntry, NodeStatus};
use jsonrpsee::http_client::HttpClient;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::Explorer;
use crate::overview::{Series, get_unix_time_ms};
use crate::stalls::StallDetector;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_READINESS_BYTES: usize = 64 << 10;
const CONCURRENT_REQUESTS_PER_NODE: usize = 8;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct NodeRow {
    name: String,
    /// Absent if the node is ready.
    problem: Option<String>,
}

/// One chain on one node.
struct Endpoint {
    client: HttpClient,
    /// What the network file says that the endpoint serves.
    identity: (NetworkId, ChainId),
    /// The node's transaction counter at the previous sample, if the node was ready then.
    previous_count: Mutex<Option<(Instant, u64)>>,
}

impl Endpoint {
    /// Returns the status, and the transactions per second since the previous sample.
    async fn fetch_status(&self) -> Result<(NodeStatus, Option<f64>), String> {
        let previous = self.previous_count.lock().take();
        let status = self.client.get_node_status().await.map_err(|_| "no answer".to_owned())?;
        let (network_id, chain_id) = self.identity;
        if (status.network_id, status.chain_id) != self.identity {
            return Err(format!(
                "expected chain {chain_id} of network {network_id}, actual chain {} of network {}",
                status.chain_id, status.network_id
            ));
        }
        *self.previous_count.lock() = status.is_ready.then(|| (Instant::now(), status.transaction_count));
        let compute_rate = |(time, count): (Instant, u64)| {
            Some(status.transaction_count.checked_sub(count)? as f64 / time.elapsed().as_secs_f64())
        };
        let rate = previous.filter(|_| status.is_ready).and_then(compute_rate);
        Ok((status, rate))
    }
}

pub(crate) struct HealthSampler {
    /// By `host:port`.
    endpoints: BTreeMap<String, Vec<Endpoint>>,
    http_client: Client<HttpConnector, Body>,
    stall_detector: Mutex<StallDetector>,
}

impl HealthSampler {
    pub fn new(network: &NetworkFile) -> io::Result<Self> {
        let mut endpoints = BTreeMap::<_, Vec<_>>::new();
        let network_id = network.genesis.compute_network_id();
        for (chain, url) in network.iter_chains().flat_map(|chain| chain.rpc_urls.iter().map(move |url| (chain, url))) {
            let url = EndpointUrl::parse(url).map_err(io::Error::other)?;
            let client = url.connect_http(REQUEST_TIMEOUT).map_err(io::Error::other)?;
            let address = url.to_string().rsplit('/').next().unwrap_or_default().to_owned();
            let endpoint =
                Endpoint { client, identity: (network_id, chain.chain_id), previous_count: Mutex::default() };
            endpoints.entry(address).or_default().push(endpoint);
        }
        Ok(Self {
            endpoints,
            http_client: Client::builder(TokioExecutor::new()).build_http(),
            stall_detector: Mutex::new(StallDetector::new(network)),
        })
    }

    pub async fn take_sample(&self, explorer: &Explorer) -> Result<(), ClientError> {
        let (mut rows, responses) = tokio::join!(
            join_all(explorer.client.network().nodes.iter().map(|node| self.check_process(node))),
            join_all(self.endpoints.values().map(|endpoints| fetch_statuses(endpoints))),
        );
        // Only a devnet's file lists processes. Elsewhere, the nodes that serve RPC are all that can be seen.
        if rows.is_empty() {
            rows.extend(self.endpoints.keys().zip(&responses).map(|(address, results)| {
                NodeRow {
                    name: address.clone(),
                    problem: results
                        .iter()
                        .cloned()
                        .find_map(|result| result.map_or_else(Some, |(status, _)| status.not_ready_reason)),
                }
            }));
        }
        let statuses: Vec<_> = responses.into_iter().flatten().flatten().collect();
        let mut rates = BTreeMap::<_, Vec<_>>::new();
        for (chain, rate) in statuses.iter().filter_map(|(status, rate)| Some((status.chain_id, (*rate)?))) {
            rates.entry(chain).or_default().push(rate);
        }
        let statuses: Vec<_> = statuses.into_iter().map(|(status, _)| status).collect();
        let base = select_median(statuses.iter().map(|status| &status.base), |base| base.head_timestamp_ms);

        let mut overview = explorer.overview.lock();
        overview.nodes = rows;
        if let Some(base) = base {
            overview.update_base(base.clone());
        }
        let mut stall_detector = self.stall_detector.lock();
        overview.stalls = stall_detector.detect_stalls(&statuses, get_unix_time_ms());
        overview.unfinalized_chain_count = stall_detector.count_unfinalized_chains();
        if !rates.is_empty() {
            let medians = rates.into_values().filter_map(|rates| select_median(rates, |&rate| rate as u64));
            overview.add_point(Series::TransactionRate, medians.sum());
        }
        Ok(())
    }

    async fn check_process(&self, node: &NodeEntry) -> NodeRow {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Readiness {
            not_ready_reason: Option<String>,
        }
        let fetch_reason = async {
            let url = format!("{}/ready", node.metrics_url.as_deref().ok_or("the node has no readiness endpoint")?);
            let body = Body::new(self.http_client.get(url.parse()?).await?.into_body());
            let readiness: Readiness = serde_json::from_slice(&to_bytes(body, MAX_READINESS_BYTES).await?)?;
            Ok::<_, axum::BoxError>(readiness.not_ready_reason)
        };
        let result = timeout(REQUEST_TIMEOUT, fetch_reason).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        NodeRow { name: node.name.clone(), problem: result.unwrap_or_else(|error| Some(format!("no answer: {error}"))) }
    }
}

/// Returns the lower median of `items` by `get_key`, so that no single lagging or lying node decides a figure.
pub(crate) fn select_median<T>(items: impl IntoIterator<Item = T>, get_key: impl FnMut(&T) -> u64) -> Option<T> {
    let mut items: Vec<T> = items.into_iter().collect();
    items.sort_by_key(get_key);
    let index = items.len().checked_sub(1)? / 2;
    items.into_iter().nth(index)
}

/// Asks one node about each of its chains, and stops early if it does not answer.
async fn fetch_statuses(endpoints: &[Endpoint]) -> Vec<Result<(NodeStatus, Option<f64>), String>> {
    let mut results = Vec::new();
    for group in endpoints.chunks(CONCURRENT_REQUESTS_PER_NODE) {
        results.extend(join_all(group.iter().map(Endpoint::fetch_status)).await);
        if results.iter().rev().take(group.len()).all(Result::is_err) {
            break;
        }
    }
    results
}
