//! Samples every node's readiness, the base layer's progress and the transaction rate.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use futures::future::join_all;
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use interlane_api::{InterlaneApiClient, NetworkFile, NodeEntry, NodeStatus};
use interlane_client::ClientError;
use jsonrpsee::http_client::HttpClient;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::Explorer;
use crate::overview::Series;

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
    /// The node's transaction counter at the previous sample, if the node was ready then.
    previous_count: Mutex<Option<(Instant, u64)>>,
}

impl Endpoint {
    /// Returns the status, and the transactions per second since the previous sample.
    async fn fetch_status(&self) -> Result<(NodeStatus, Option<f64>), String> {
        let previous = self.previous_count.lock().take();
        let status = self.client.get_node_status().await.map_err(|error| format!("no answer: {error}"))?;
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
}

impl HealthSampler {
    pub fn new(network: &NetworkFile) -> io::Result<Self> {
        let mut endpoints = BTreeMap::<_, Vec<_>>::new();
        for url in network.iter_chains().flat_map(|chain| &chain.rpc_urls) {
            let client = HttpClient::builder().request_timeout(REQUEST_TIMEOUT).build(url).map_err(io::Error::other)?;
            let address = url.split('/').nth(2).unwrap_or(url).to_owned();
            endpoints.entry(address).or_default().push(Endpoint { client, previous_count: Mutex::default() });
        }
        Ok(Self { endpoints, http_client: Client::builder(TokioExecutor::new()).build_http() })
    }

    pub async fn take_sample(&self, explorer: &Explorer) -> Result<(), ClientError> {
        let (mut rows, answers) = tokio::join!(
            join_all(explorer.client.network().nodes.iter().map(|node| self.check_process(node))),
            join_all(self.endpoints.values().map(|endpoints| fetch_statuses(endpoints))),
        );
        // Only a devnet's file lists processes. Elsewhere, the nodes that serve RPC are all that can be seen.
        if rows.is_empty() {
            rows.extend(self.endpoints.keys().zip(&answers).map(|(address, results)| {
                NodeRow {
                    name: address.clone(),
                    problem: results
                        .iter()
                        .cloned()
                        .find_map(|result| result.map_or_else(Some, |(status, _)| status.not_ready_reason)),
                }
            }));
        }
        let statuses: Vec<_> = answers.into_iter().flatten().flatten().collect();
        let rates: BTreeMap<_, _> =
            statuses.iter().filter_map(|(status, rate)| Some((status.chain_id, (*rate)?))).collect();
        let mut bases: Vec<_> = statuses.into_iter().map(|(status, _)| status.base).collect();
        bases.sort_by_key(|base| base.head_timestamp_ms);

        let mut overview = explorer.overview.lock();
        overview.nodes = rows;
        // The median, so that no single lagging or lying node decides what the page shows.
        if let Some(median) = bases.get(bases.len() / 2) {
            overview.update_base(median.clone());
        }
        if !rates.is_empty() {
            overview.add_point(Series::TransactionRate, rates.values().sum());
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
