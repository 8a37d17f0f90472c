//! The answers of a node that lacks blocks, in states that last only moments on a real network.
//!
//! A real server answers for a simulated node. Virtual time does not advance during a request.

#[allow(dead_code, reason = "the rollup's own tests use the rest")]
#[path = "../../rollup/tests/cluster/harness.rs"]
mod harness;

use std::time::Duration;

use interlane_api::ErrorCode;
use interlane_primitives::{Fault, Hash};
use interlane_runtime::{Runtime, RuntimeConfig};
use jsonrpsee::core::ClientError;
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use serde_json::{Value, json};
use tempfile::TempDir;

use self::harness::*;

/// The operator's endpoint for [`SOURCE`].
struct Endpoint {
    client: HttpClient,
    executor: tokio::runtime::Runtime,
    _directory: TempDir,
}

impl Endpoint {
    fn start(cluster: &Cluster) -> Self {
        let (executor, directory) = (tokio::runtime::Runtime::new().unwrap(), TempDir::new().unwrap());
        let [data_directory, key_directory] = ["data", "keys"].map(|name| directory.path().join(name));
        let config = interlane_rpc::Config {
            listen_address: "127.0.0.1:0".into(),
            receipt_wait_ms: 0,
            submitted_receipt_wait_ms: 0,
            ..Default::default()
        };
        let client = executor.block_on(async {
            let runtime = Runtime::new(RuntimeConfig { data_directory, key_directory }).unwrap();
            let server = interlane_rpc::start(runtime, cluster.nodes[OPERATOR].clone(), config).await.unwrap();
            HttpClient::builder().build(format!("http://{}/{SOURCE}", server.local_address)).unwrap()
        });
        Self { client, executor, _directory: directory }
    }

    fn call_method(&self, method: &str, parameter: Value) -> Result<Value, ErrorCode> {
        self.executor.block_on(self.client.request(method, [parameter])).map_err(|error| match error {
            ClientError::Call(error) => ErrorCode::from_code(error.code()).unwrap(),
            error => panic!("{method} failed: {error}"),
        })
    }
}

#[test]
fn a_backfilled_block_is_found_although_an_earlier_search_missed_it() {
    let configure = |config: &mut interlane_rollup::Config| config.max_replay_duration = Duration::ZERO;
    run_configured_cluster(configure, async |mut cluster| {
        cluster.send_payments(VERIFIERS[0], SOURCE, DESTINATION, 1).await;
        // These fill more blocks than one write of the backfill holds.
        cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 450).await;
        cluster.sleep_ms(1_000).await;
        let block = cluster.get_chain(VERIFIERS[0], SOURCE).get_history().unwrap().get_block(1).unwrap().unwrap();
        let (hash, id) = (block.receipts[0].hash, block.receipts[0].sent_messages[0].id);

        cluster.simulation.wipe_disk(OPERATOR);
        cluster.start_host(OPERATOR).await;
        cluster.simulation.wait_until(TIMEOUT, || cluster.nodes[OPERATOR].check_ready().is_ok()).await;
        let endpoint = Endpoint::start(&cluster);
        assert_eq!(endpoint.call_method("interlane_getMessageStatus", json!(id)), Err(ErrorCode::PrunedHistory));

        let history = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().clone();
        cluster.simulation.wait_until(TIMEOUT, || history.get_header(1).is_ok()).await;
        assert!(history.get_earliest_number() > 1, "expected an unfinished backfill");
        let messages = endpoint.call_method("interlane_getMessagesByTransaction", json!(hash)).unwrap();
        assert_eq!([&messages[0]["id"], &messages[0]["queued"]["transactionHash"]], [&json!(id), &json!(hash)]);
    });
}

/// Calls `check` once a snapshot has skipped the block of a transaction that is still in the operator's pool.
fn run_with_skipped_pooled_transaction(check: impl FnOnce(&Endpoint, Hash)) {
    let configure = |config: &mut interlane_rollup::Config| {
        // A node with a retention does not backfill.
        (config.max_replay_duration, config.retention) = (Duration::ZERO, Some(Duration::from_secs(3_600)));
    };
    run_configured_cluster(configure, async |mut cluster| {
        let transactions = Vec::from_iter((0..300).map(|_| cluster.sign_payment(SOURCE, SOURCE)));
        // A node replays its first missing blocks before it chooses a snapshot.
        let (pooled, operator) = (transactions[299].clone(), cluster.get_chain(OPERATOR, SOURCE));
        let hash = operator.submit_transactions(vec![pooled]).await.remove(0).unwrap();
        cluster.simulation.set_isolated(OPERATOR, true);
        for transaction in transactions {
            cluster.get_chain(VERIFIERS[0], SOURCE).submit_transactions(vec![transaction]).await.remove(0).unwrap();
            cluster.sleep_ms(20).await;
        }
        cluster.wait_for_balance(&VERIFIERS, SOURCE, 300).await;
        // A stall suspends the pool's timers, which would remove the transaction.
        cluster.request_fault(Fault::StallFinality { duration_ms: 30_000 });
        cluster.sleep_ms(1_000).await;
        cluster.simulation.set_isolated(OPERATOR, false);
        cluster.wait_for_balance(&[OPERATOR], SOURCE, 300).await;

        assert!(operator.get_history().unwrap().get_earliest_number() > 1, "expected a snapshot");
        assert!(operator.get_pool_transaction(&hash).is_some(), "expected the transaction in the pool");
        check(&Endpoint::start(&cluster), hash);
    });
}

#[test]
fn a_pooled_transaction_whose_block_was_skipped_is_not_reported_as_unknown() {
    run_with_skipped_pooled_transaction(|endpoint, hash| {
        for method in
            ["interlane_getTransactionStatus", "eth_getTransactionReceipt", "interlane_getMessagesByTransaction"]
        {
            assert_eq!(endpoint.call_method(method, json!(hash)), Err(ErrorCode::PrunedHistory), "{method}");
        }
    });
}

#[test]
fn a_pooled_transaction_whose_block_was_skipped_is_not_reported_as_pending() {
    run_with_skipped_pooled_transaction(|endpoint, hash| {
        assert_eq!(endpoint.call_method("eth_getTransactionByHash", json!(hash)), Err(ErrorCode::PrunedHistory));
    });
}
