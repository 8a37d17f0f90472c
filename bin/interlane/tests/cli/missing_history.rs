//! The answers of a node that lacks blocks, because it has loaded a snapshot or pruned them.

use std::time::Duration;

use alloy_primitives::{Bytes, keccak256};
use interlane_client::{Client, ClientError, ClientOptions, Route, SendRequest, Status, TransactionRequest, Wallet};
use interlane_launcher::local::LocalSpec;
use interlane_launcher::{LogTarget, NodeProcess};
use interlane_rpc_types::{ErrorCode, InterlaneApiClient, Role};
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use serde_json::{Value, json};

use crate::support::{PROGRAM, TestDevnet};

const TIMEOUT: Duration = Duration::from_secs(120);
const RETENTION_MS: u64 = 1_000;

/// Repeats the request while the node is not ready.
pub async fn call_method(url: &str, method: &str, parameters: Value) -> Result<Value, ClientError> {
    let (rpc, start) = (HttpClient::builder().build(url)?, std::time::Instant::now());
    loop {
        match rpc.request(method, parameters.as_array().unwrap().clone()).await.map_err(ClientError::from) {
            Err(ClientError::Unavailable(_)) if start.elapsed() < TIMEOUT => {}
            result => return result,
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Waits until the blocks so far have left the retention. A rebuilt node would copy newer ones after it is ready.
async fn wait_for_block_expiry(url: &str) {
    let (rpc, start) = (HttpClient::builder().build(url).unwrap(), std::time::Instant::now());
    let expiry_ms = rpc.get_node_status().await.unwrap().base.head_timestamp_ms + 2 * RETENTION_MS;
    while rpc.get_node_status().await.unwrap().base.finalized_timestamp_ms < expiry_ms {
        assert!(start.elapsed() < TIMEOUT, "the finalized time has not reached {expiry_ms} ms");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Wipes a verifier until it has no block of the first two rollups, and returns its URL for each.
async fn restore_verifier(devnet: &mut TestDevnet) -> [String; 2] {
    wait_for_block_expiry(&devnet.devnet.network_file.rollups[0].rpc_urls[0]).await;
    let process = devnet.devnet.processes.iter_mut().find(|process| process.node.role == Role::Verifier).unwrap();
    for _ in 0..30 {
        process.kill().await;
        std::fs::remove_dir_all(&process.node.data_directory).unwrap();
        *process = NodeProcess::start(PROGRAM.as_ref(), &process.node, LogTarget::File).unwrap();
        process.wait_until_ready(TIMEOUT).await.unwrap();
        let mut urls = Vec::new();
        for url in devnet.devnet.network_file.rollups[..2].iter().flat_map(|rollup| &rollup.rpc_urls) {
            let status = HttpClient::builder().build(url).unwrap().get_node_status().await.unwrap();
            urls.extend((status.earliest_block > status.finalized_block.max(1)).then(|| url.clone()));
        }
        if let Ok(urls) = urls.try_into() {
            return urls;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    panic!("the verifier loaded no snapshot of the newest blocks");
}

async fn start_devnet() -> TestDevnet {
    let mut spec = LocalSpec::default();
    // A node with a retention neither copies nor replays the blocks from before it. Its peers prune only full segments.
    spec.settings.rollup.retention_ms = Some(RETENTION_MS);
    (spec.settings.rollup.max_replay_ms, spec.settings.rollup.checkpoint_interval_ms) = (Some(0), Some(100));
    TestDevnet::start_with_spec(spec).await
}

#[tokio::test]
async fn missing_history_gives_right_answers_or_names_the_cause() {
    let mut devnet = start_devnet().await;
    let mut network = devnet.devnet.network_file.clone();
    let client = Client::new(network.clone()).unwrap();
    let wallet = Wallet::from_private_key(network.accounts[0].private_key).unwrap();
    let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    let payment = SendRequest { source, destination, recipient: wallet.address(), ..SendRequest::default() };
    let mut outcomes = Vec::new();
    for (payload, expected) in [(vec![1], Status::Returned), (vec![], Status::Executed)] {
        let request = SendRequest { payload: payload.into(), allows_failure: true, ..payment.clone() };
        let id = client.send_message(&wallet, &request).await.unwrap();
        assert_eq!(client.wait_for_outcome(source, id).await.unwrap().status, expected);
        outcomes.push((id, expected));
    }
    let fetch_latest = |url| call_method(url, "eth_getBlockByNumber", json!(["latest", false]));
    let mut empty_count = 0;
    let ([source_url, destination_url], expected) = loop {
        let urls = restore_verifier(&mut devnet).await;
        let latest = fetch_latest(&network.rollups[0].rpc_urls[0]).await.unwrap();
        if latest["transactions"] != json!([]) {
            break (urls, latest);
        }
        empty_count += 1;
        assert!(empty_count < 10, "the latest block had no transactions after {empty_count} rebuilds");
        // A block whose items are all skipped, such as a late repeat of a transaction, has no transactions.
        let transfer =
            TransactionRequest { chain: source, to: Some(wallet.address()), ..TransactionRequest::default() };
        client.send_transaction(&wallet, &transfer, Route::Sequencer, |_| {}).await.unwrap();
    };

    assert_eq!(fetch_latest(&source_url).await.unwrap(), expected);
    let hash = expected["transactions"][0].as_str().unwrap();
    for (method, parameters) in [
        ("eth_getBlockByNumber", json!(["latest", true])),
        ("eth_getBlockByHash", json!([expected["parentHash"], false])),
        ("eth_getLogs", json!([{ "fromBlock": "earliest" }])),
        ("eth_getTransactionByHash", json!([hash])),
        ("eth_getTransactionReceipt", json!([hash])),
        ("interlane_getTransactionProof", json!([hash])),
        ("interlane_getMessagesByTransaction", json!([hash])),
        ("interlane_getMessageStatus", json!([outcomes[1].0])),
    ] {
        let result = call_method(&source_url, method, parameters).await;
        assert!(result.as_ref().is_err_and(|error| error.has_code(ErrorCode::PrunedHistory)), "{method}: {result:?}");
    }

    // As a destination's only endpoint, the node still proves old outcomes and new ones.
    network.rollups[1].rpc_urls = vec![destination_url];
    let client = Client::new(network).unwrap();
    outcomes.push((client.send_message(&wallet, &payment).await.unwrap(), Status::Executed));
    for (id, expected) in outcomes {
        assert_eq!(client.wait_for_outcome(source, id).await.unwrap().status, expected);
    }
    let proof = call_method(
        &client.network().rollups[0].rpc_urls[0],
        "interlane_getDeliveryProof",
        json!([destination, "messages", 1, 1]),
    )
    .await;
    call_method(&source_url, "interlane_forceDelivery", json!([proof.unwrap()])).await.unwrap();
}

#[tokio::test]
async fn status_with_a_missing_step_is_an_error() {
    let mut devnet = start_devnet().await;
    let network = devnet.devnet.network_file.clone();
    let client = Client::new(network.clone()).unwrap();
    let wallet = Wallet::from_private_key(network.accounts[0].private_key).unwrap();
    let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    let payment = SendRequest { source, destination, recipient: wallet.address(), ..SendRequest::default() };
    client.wait_for_outcome(source, client.send_message(&wallet, &payment).await.unwrap()).await.unwrap();
    let [source_url, _] = restore_verifier(&mut devnet).await;
    devnet.kill_role(Role::Relayer).await;
    let id = client.send_message(&wallet, &payment).await.unwrap();
    // The pauses let a verifier store the sending block, and its peers a snapshot that skips the delivery.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let process = devnet.devnet.processes.iter_mut().find(|process| process.node.role == Role::Verifier).unwrap();
    process.kill().await;
    assert_eq!(client.relay_message(source, id).await.unwrap().status, Status::Executed);
    tokio::time::sleep(Duration::from_secs(1)).await;
    *process = NodeProcess::start(PROGRAM.as_ref(), &process.node, LogTarget::File).unwrap();

    match call_method(&source_url, "interlane_getMessageStatus", json!([id])).await {
        Ok(status) => assert_eq!(status["status"], "executed"),
        Err(error) => assert!(error.has_code(ErrorCode::PrunedHistory), "{error}"),
    }

    client.send_message(&wallet, &payment).await.unwrap();
    restore_verifier(&mut devnet).await;
    let result = call_method(&source_url, "interlane_getMessageByNonce", json!([destination, 2])).await;
    assert!(result.unwrap_err().has_code(ErrorCode::PrunedHistory));
}

#[tokio::test]
async fn an_unresolved_message_is_found_by_id_and_relayed_without_its_source_block() {
    let mut devnet = start_devnet().await;
    devnet.kill_role(Role::Relayer).await;
    let mut network = devnet.devnet.network_file.clone();
    let client = Client::new(network.clone()).unwrap();
    let wallet = Wallet::from_private_key(network.accounts[0].private_key).unwrap();
    let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    let mut ids = Vec::new();
    for (source, destination) in [(source, destination), (source, destination), (destination, source)] {
        let payment = SendRequest { source, destination, recipient: wallet.address(), ..SendRequest::default() };
        ids.push(client.send_message(&wallet, &payment).await.unwrap());
    }
    let [source_url, _] = restore_verifier(&mut devnet).await;
    network.rollups[0].rpc_urls = vec![source_url];

    let client = Client::new(network).unwrap();
    let message = client.find_messages(ids[1]).await.unwrap().unwrap().remove(0);
    assert_eq!((message.status, message.nonce, message.queued), (Status::Sent, 1, None));
    assert_eq!(client.relay_message(source, ids[1]).await.unwrap().status, Status::Executed);
    let mut similar_id = ids[1];
    similar_id[31] ^= 1;
    assert!(client.get_message(source, similar_id).await.unwrap_err().has_code(ErrorCode::PrunedHistory));
    let network = client.network().clone();
    let options = ClientOptions { timeout: Duration::from_secs(10), ..ClientOptions::new(&network.genesis.parameters) };
    let error = Client::with_options(network, options).unwrap().wait_for_outcome(source, similar_id).await.unwrap_err();
    assert!(error.to_string().contains("last error"), "{error}");
}

#[tokio::test]
async fn a_taken_nonce_is_established_by_a_node_without_old_blocks() {
    let mut devnet = start_devnet().await;
    let mut network = devnet.devnet.network_file.clone();
    let wallet = Wallet::from_private_key(network.accounts[0].private_key).unwrap();
    let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    let payment = SendRequest { source, destination, recipient: wallet.address(), ..SendRequest::default() };
    let client = Client::new(network.clone()).unwrap();
    client.wait_for_outcome(source, client.send_message(&wallet, &payment).await.unwrap()).await.unwrap();
    let [source_url, _] = restore_verifier(&mut devnet).await;
    network.rollups[0].rpc_urls.truncate(1);
    network.rollups[0].rpc_urls.push(source_url);

    // The winner sends no message, so only the agreement of both endpoints shows that the payment has lost.
    let [client, other_client] = [(); 2].map(|()| Client::new(network.clone()).unwrap());
    let loser = client.sign_transaction(&wallet, client.build_send(&payment)).await.unwrap();
    let transfer = TransactionRequest { chain: source, to: Some(wallet.address()), ..TransactionRequest::default() };
    other_client.send_transaction(&wallet, &transfer, Route::Sequencer, |_| {}).await.unwrap();
    let result = client.execute_transaction(&loser).await;
    assert!(matches!(result, Err(ClientError::NonceTaken { nonce: 1, .. })), "{result:?}");
}

#[tokio::test]
async fn a_pruned_transaction_never_has_an_empty_list_of_messages() {
    let mut spec = LocalSpec::default();
    spec.settings.retention_ms = Some(20_000);
    let devnet = TestDevnet::start_with_spec(spec).await;
    let network = devnet.devnet.network_file.clone();
    let client = Client::new(network.clone()).unwrap();
    let wallet = Wallet::from_private_key(network.accounts[0].private_key).unwrap();
    let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    let payment = SendRequest { source, destination, recipient: wallet.address(), ..SendRequest::default() };
    let id = client.send_message(&wallet, &payment).await.unwrap();
    let hash = client.wait_for_outcome(source, id).await.unwrap().queued.unwrap().transaction_hash;
    let url = &network.rollups[0].rpc_urls[1];
    while call_method(url, "eth_getTransactionReceipt", json!([hash])).await.unwrap().is_null() {}

    // Incompressible inputs fill the first file of the history, so that it can be pruned. The receipt's summary then
    // stays in memory for longer than the message's status.
    let input: Vec<u8> = (0..3_000_u32).flat_map(|index| keccak256(index.to_le_bytes()).0).collect();
    let large = TransactionRequest { chain: source, to: Some(wallet.address()), value: 0, input: input.into() };
    let small = TransactionRequest { input: Bytes::new(), ..large.clone() };
    let send_transaction = |request| client.send_transaction(&wallet, request, Route::Sequencer, |_| {});
    let (mut sent_count, mut filled_at) = (0, None);
    let error = loop {
        match call_method(url, "interlane_getMessagesByTransaction", json!([hash])).await {
            Ok(messages) => assert_eq!(messages[0]["id"], json!(id), "{messages}"),
            Err(error) => break error,
        }
        let request = if sent_count < 500 {
            &large
        } else {
            // The retention starts with the file's last block, however long the large transactions have taken.
            let elapsed = filled_at.get_or_insert_with(std::time::Instant::now).elapsed();
            assert!(elapsed < 3 * TIMEOUT, "the block was not pruned {elapsed:?} after the last large transaction");
            &small
        };
        sent_count += 10;
        futures::future::try_join_all((0..10).map(|_| send_transaction(request))).await.unwrap();
    };
    assert!(error.has_code(ErrorCode::PrunedHistory), "{error}");
}
