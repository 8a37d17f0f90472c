//! The HTTP endpoints `/metrics` and `/ready`.

use std::{collections::VecDeque, path::PathBuf, time::Duration};

use axum::{Json, Router, body::Body, http::StatusCode, routing::get};
use hyper_util::{
    client::legacy::Client,
    rt::{TokioExecutor, TokioIo},
    service::TowerToHyperService,
};
use interlane_network::Network;
use interlane_primitives::NodeId;
use metrics_exporter_prometheus::PrometheusBuilder;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;

use crate::{NodeError, disk, logging};

/// Upper bounds of the histogram buckets, in seconds.
const DURATION_BUCKETS: [f64; 24] = [
    0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.15, 0.2,
    0.25, 0.3, 0.5, 1.0, 2.5, 10.0, 60.0,
];
/// Histogram samples are buffered for at most this long when nothing scrapes them.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// They are among the file descriptors that the RPC server leaves to the node.
const MAX_CONNECTIONS: usize = 64;
const MAX_RESPONSE_BYTES: usize = 16 << 20;

/// The body of `/ready`, whose status is 200 if the node is ready and 503 if not.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Readiness {
    node_id: NodeId,
    not_ready_reason: Option<String>,
}

/// Starts to record metrics and to serve both endpoints. The metrics include the free space of the data directory and of
/// `other_directory`, and end with the result of `render_further_metrics`.
pub async fn start_server(
    address: &str,
    network: Network,
    other_directory: Option<PathBuf>,
    get_readiness: impl Fn() -> Result<(), String> + Clone + Send + Sync + 'static,
    render_further_metrics: impl Fn() -> String + Clone + Send + Sync + 'static,
) -> Result<(), NodeError> {
    let component = format!("the metrics server on {address}");
    let listener = tokio::net::TcpListener::bind(address).await.map_err(NodeError::for_component(&component))?;
    let builder = PrometheusBuilder::new()
        .set_buckets_for_metric(metrics_exporter_prometheus::Matcher::Suffix("_seconds".into()), &DURATION_BUCKETS);
    let recorder =
        builder.and_then(PrometheusBuilder::install_recorder).map_err(NodeError::for_component(&component))?;
    metrics::gauge!("interlane_node_start_time_seconds").set(crate::get_unix_time_ms() as f64 / 1000.0);

    for directory in network.runtime().get_data_path().map(PathBuf::from).into_iter().chain(other_directory) {
        network.runtime().spawn(disk::record_space(network.runtime().clone(), directory));
    }

    let node_id = network.node_id();
    let get_reason = move || {
        let reason = get_readiness().err()?;
        Some(network.describe_dial_failures().into_iter().fold(reason, |reason, cause| format!("{reason}; {cause}")))
    };
    let (upkeep_recorder, get_metrics_reason) = (recorder.clone(), get_reason.clone());
    let render_metrics = async move || {
        metrics::gauge!("interlane_node_ready").set(u8::from(get_metrics_reason().is_none()));
        metrics::counter!("interlane_node_dropped_log_lines_total").absolute(logging::count_dropped_lines());
        recorder.render() + &render_further_metrics()
    };
    let report_readiness = async move || {
        let not_ready_reason = get_reason();
        let status = if not_ready_reason.is_none() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
        (status, Json(Readiness { node_id, not_ready_reason }))
    };
    let router = Router::new().route("/metrics", get(render_metrics)).route("/ready", get(report_readiness));
    tokio::spawn(serve_connections(listener, router));
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            upkeep_recorder.run_upkeep();
        }
    });
    Ok(())
}

/// At the limit it closes the oldest connection, so that idle ones cannot keep a scraper out.
async fn serve_connections(mut listener: tokio::net::TcpListener, router: Router) {
    let mut tasks = VecDeque::<JoinHandle<_>>::new();
    loop {
        let (stream, _) = axum::serve::Listener::accept(&mut listener).await;
        tasks.retain(|task| !task.is_finished());
        if tasks.len() >= MAX_CONNECTIONS
            && let Some(oldest) = tasks.pop_front()
        {
            oldest.abort();
            oldest.await.ok();
        }
        let service = TowerToHyperService::new(router.clone());
        let builder = hyper_util::server::conn::auto::Builder::new(TokioExecutor::new());
        tasks.push_back(tokio::spawn(builder.serve_connection(TokioIo::new(stream), service).into_owned()));
    }
}

async fn fetch_text(url: String) -> Result<String, String> {
    let request = async {
        let response = Client::builder(TokioExecutor::new()).build_http::<Body>().get(url.parse()?).await?;
        let body = axum::body::to_bytes(Body::new(response.into_body()), MAX_RESPONSE_BYTES).await?;
        Ok::<_, axum::BoxError>(String::from_utf8(body.into())?)
    };
    let result = tokio::time::timeout(REQUEST_TIMEOUT, request).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
    result.map_err(|error| format!("no answer from {url}: {error}"))
}

/// Returns the Prometheus text of the node at `metrics_url`.
pub async fn fetch_metrics(metrics_url: &str) -> Result<String, String> {
    fetch_text(format!("{metrics_url}/metrics")).await
}

/// Asks the node `node_id` at `metrics_url` whether it is ready. The error is the reason why it is not.
pub async fn fetch_readiness(metrics_url: &str, node_id: NodeId) -> Result<(), String> {
    match serde_json::from_str::<Readiness>(&fetch_text(format!("{metrics_url}/ready")).await?) {
        Ok(readiness) if readiness.node_id == node_id => readiness.not_ready_reason.map_or(Ok(()), Err),
        _ => Err(format!("{metrics_url} does not belong to node {node_id}")),
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn idle_connections_are_limited_and_exclude_no_scraper() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve_connections(listener, Router::new().route("/metrics", get(async || "value 1"))));
        let mut streams = Vec::new();
        for _ in 0..2 * MAX_CONNECTIONS {
            streams.push(TcpStream::connect(address).await.unwrap());
        }
        for stream in &mut streams[..MAX_CONNECTIONS] {
            tokio::time::timeout(Duration::from_secs(30), stream.read_u8()).await.expect("it is open").unwrap_err();
        }
        assert_eq!(fetch_metrics(&format!("http://{address}")).await.unwrap(), "value 1");
    }
}
