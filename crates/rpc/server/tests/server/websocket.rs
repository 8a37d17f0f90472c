//! A WebSocket connection under load.

use futures::{StreamExt, TryStreamExt};
use interlane_rpc_server::Config;
use jsonrpsee::core::client::ClientT;
use jsonrpsee::core::params::BatchRequestBuilder;
use serde_json::Value;

use crate::endpoint::Endpoint;
use crate::harness::*;

#[test]
fn a_client_whose_writes_are_blocked_gets_every_response_across_many_ping_intervals() {
    run_cluster(async |cluster| {
        let config = Config {
            idle_timeout_ms: 4_000.try_into().unwrap(),
            max_queries_per_second: u32::MAX.try_into().unwrap(),
            ..Config::default()
        };
        let endpoint = Endpoint::start_configured(&cluster, config);
        let send_batch = async |_| {
            let mut batch = BatchRequestBuilder::new();
            // Each error repeats the parameter, so both directions carry about 100 KB for each batch.
            (0..100).for_each(|_| batch.insert("eth_feeHistory", (1, "latest", "x".repeat(1_000))).unwrap());
            endpoint.websocket.batch_request::<Value>(batch).await.map(|responses| assert_eq!(responses.len(), 100))
        };
        let end = std::time::Instant::now() + std::time::Duration::from_secs(5);
        let batches = futures::stream::iter((0..).take_while(|_| std::time::Instant::now() < end));
        endpoint.executor.block_on(batches.map(Ok).try_for_each_concurrent(1_024, send_batch)).unwrap();
    });
}
