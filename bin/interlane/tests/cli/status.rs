//! `status` while nodes lag or have pruned, and its `--relay`.

use interlane_client::{Client, Deadline, SendRequest, SignedTransaction, Wallet};
use interlane_execution::UnsignedTransaction;
use interlane_launcher::local::LocalSpec;
use interlane_rpc_types::{DeliveryProof, Encoded, MessageStatus, Role, Status};
use serde_json::{Value, json};

use crate::lying_node::{DELIVERY, LyingNode, RECEIPT, STATUS, SUBMIT};
use crate::payments::{format_send, parse_output};
use crate::support::*;

#[tokio::test]
async fn a_pending_delivery_does_not_hide_its_message() {
    let devnet = TestDevnet::start().await;
    let paid: MessageStatus = devnet.run_json(&format_send(1, "")).await;
    let mut network = devnet.devnet.network_file.clone();
    // The destination answers as it does until the delivery's block is finalized.
    let node = LyingNode::start(&network, 1).await;
    node.set_responses(vec![
        (STATUS, Value::Null),
        (RECEIPT, Value::Null),
        ("interlane_getMessagesByTransaction", json!([])),
    ]);
    network.rollups[1].rpc_urls = vec![node.url.clone()];
    let output = devnet.run_on_new_machine(&network, &format!("status {} --json", paid.id)).await;
    let [message]: [MessageStatus; 1] = parse_output(output);
    assert_eq!((message.id, message.status), (paid.id, Status::Sent));
}

#[tokio::test]
async fn a_message_whose_proof_is_pruned_is_not_pending() {
    let devnet = TestDevnet::start().await;
    let paid: MessageStatus = devnet.run_json(&format_send(1, "")).await;
    let mut network = devnet.devnet.network_file.clone();
    let node = LyingNode::start(&network, 0).await;
    let hash = paid.queued.unwrap().transaction_hash;
    node.fetch_response(RECEIPT, json!([hash])).await;
    node.set_responses(vec![(DELIVERY, json!({ "errorCode": 4444 }))]);
    network.rollups[0].rpc_urls = vec![node.url.clone()];
    for query in [paid.id, hash] {
        expect_failure(&devnet.run_on_new_machine(&network, &format!("status {query}")).await, "mock error 4444");
    }
}

#[tokio::test]
async fn a_reverted_transaction_is_reported() {
    let devnet = TestDevnet::start().await;
    let network = &devnet.devnet.network_file;
    let client = Client::new(network.clone()).unwrap();
    let wallet = Wallet::from_private_key(network.accounts[0].private_key).unwrap();
    let (chain, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    let call = client.build_send(&SendRequest { destination, deadline: Deadline::At(1), ..SendRequest::default() });
    let raw = wallet.sign_transaction(UnsignedTransaction {
        chain,
        nonce: 0,
        gas_limit: 200_000,
        fee_cap: client.fetch_fee_cap(chain).await.unwrap(),
        priority_fee: 0,
        to: call.to,
        value: Default::default(),
        input: call.input,
    });
    let receipt = client.execute_transaction(&SignedTransaction::decode(chain, raw.into()).unwrap()).await.unwrap();
    expect_failure(&devnet.run_command(&format!("status {} --wait", receipt.hash)).await, "reverted");
}

#[tokio::test]
async fn an_old_proof_does_not_block_relaying() {
    let mut devnet = TestDevnet::start().await;
    devnet.kill_role(Role::Relayer).await;
    let sent: MessageStatus = devnet.run_json("withdraw --from rollup-0 --amount 1 --no-wait").await;
    let mut network = devnet.devnet.network_file.clone();
    let stale = LyingNode::start(&network, 0).await;
    let proof = stale.fetch_response(DELIVERY, json!([sent.destination, "messages", 0, 1])).await;
    stale.set_responses(vec![(DELIVERY, proof)]);
    let fetch_height = async || {
        stale.fetch_response("interlane_getNodeStatus", json!([])).await["base"]["finalizedHeight"].as_u64().unwrap()
    };
    let expiry_height = fetch_height().await + network.genesis.parameters.proof_window;
    while fetch_height().await <= expiry_height {
        tokio::time::sleep(network.genesis.parameters.finality_wait()).await;
    }
    let correct = LyingNode::start_with_delay(&network, 0, std::time::Duration::from_millis(100)).await;
    network.rollups[0].rpc_urls = vec![stale.url.clone(), correct.url.clone()];
    expect_success(devnet.run_on_new_machine(&network, &format!("status {} --relay", sent.id)).await);
}

/// Runs `arguments` with one URL for the rollup at `rollup_index`, whose round trip exceeds the retry interval of 1.5 s.
async fn run_over_slow_link(devnet: &TestDevnet, rollup_index: usize, arguments: &str) {
    let mut network = devnet.devnet.network_file.clone();
    let node = LyingNode::start_with_delay(&network, rollup_index, std::time::Duration::from_millis(1600)).await;
    network.rollups[rollup_index].rpc_urls = vec![node.url.clone()];
    expect_success(devnet.run_on_new_machine(&network, arguments).await);
}

#[tokio::test]
async fn a_payment_is_submitted_over_a_slow_link() {
    run_over_slow_link(&TestDevnet::start().await, 0, &format_send(1, "--no-wait")).await;
}

#[tokio::test]
async fn a_payment_reaches_a_slow_endpoint_although_a_fast_one_discards_it() {
    let devnet = TestDevnet::start().await;
    let mut network = devnet.devnet.network_file.clone();
    let slow = LyingNode::start_with_delay(&network, 0, std::time::Duration::from_millis(1200)).await;
    let fast = LyingNode::start(&network, 0).await;
    fast.set_responses(vec![(SUBMIT, json!(interlane_primitives::Hash::ZERO))]);
    network.rollups[0].rpc_urls = vec![fast.url.clone(), slow.url.clone()];
    expect_success(devnet.run_on_new_machine(&network, &format_send(1, "--no-wait")).await);
}

#[tokio::test]
async fn one_refusal_does_not_explain_the_timeout_of_an_admitted_payment() {
    let mut devnet = TestDevnet::start().await;
    devnet.kill_role(Role::Sequencer).await;
    let mut network = devnet.devnet.network_file.clone();
    let node = LyingNode::start(&network, 0).await;
    network.rollups[0].rpc_urls.push(node.url.clone());
    for code in [-32000, -32005] {
        node.set_responses(vec![(SUBMIT, json!({ "errorCode": code }))]);
        let output = devnet.run_on_new_machine(&network, &format_send(1, "--timeout 4s")).await;
        assert!(
            !output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("mock error"),
            "{output:?}"
        );
    }
}

#[tokio::test]
async fn a_message_is_relayed_over_a_slow_link() {
    let mut devnet = TestDevnet::start().await;
    devnet.kill_role(Role::Relayer).await;
    let sent: MessageStatus = devnet.run_json(&format_send(1, "--no-wait")).await;
    run_over_slow_link(&devnet, 1, &format!("status {} --relay", sent.id)).await;
}

#[tokio::test]
async fn relaying_asks_for_fewer_entries_after_a_failure() {
    let mut devnet = TestDevnet::start().await;
    devnet.kill_role(Role::Relayer).await;
    let sent: MessageStatus = devnet.run_json(&format_send(1, "--no-wait")).await;
    let mut network = devnet.devnet.network_file.clone();
    let node = LyingNode::start(&network, 0).await;
    node.set_responses(vec![(DELIVERY, json!({ "errorCode": -32005, "minCount": 200 }))]);
    network.rollups[0].rpc_urls = vec![node.url.clone()];
    expect_success(devnet.run_on_new_machine(&network, &format!("status {} --relay", sent.id)).await);
}

#[tokio::test]
async fn relaying_turns_to_the_base_layer_with_a_long_finality_wait() {
    let mut devnet = TestDevnet::start_with_spec(LocalSpec { block_time_ms: 400, ..LocalSpec::default() }).await;
    devnet.kill_role(Role::Sequencer).await;
    devnet.kill_role(Role::Relayer).await;
    expect_success(devnet.run_command(&format_send(1, "--force --relay")).await);
}

#[tokio::test]
async fn a_wait_that_times_out_leaves_the_payment_unresolved() {
    let mut devnet = TestDevnet::start().await;
    devnet.kill_role(Role::Relayer).await;
    let sent: MessageStatus = devnet.run_json(&format_send(1, "--no-wait")).await;
    let output = devnet.run_command(&format!("status {} --wait --timeout 1s", sent.id)).await;
    assert_eq!(output.status.code(), Some(3), "{output:?}");
}

#[tokio::test]
async fn the_status_is_unknown_while_the_destination_is_down() {
    let devnet = TestDevnet::start().await;
    let paid: MessageStatus = devnet.run_json(&format_send(1, "")).await;
    let (hash, original) = (paid.queued.unwrap().transaction_hash, &devnet.devnet.network_file);

    let mut network = original.clone();
    network.rollups[1].rpc_urls = vec![format!("http://127.0.0.1:{}", devnet.get_unused_port())];
    for (query, exit_code) in [(paid.id.to_string(), 3), (hash.to_string(), 3), ("0".into(), 0)] {
        let output = devnet.run_on_new_machine(&network, &format!("status {query} --json")).await;
        let messages: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!((output.status.code(), &messages[0]["status"]), (Some(exit_code), &json!("unknown")), "{output:?}");
    }
}

#[tokio::test]
async fn missing_blocks_are_named_in_place_of_an_empty_list_or_a_drop() {
    let devnet = TestDevnet::start().await;
    let paid: MessageStatus = devnet.run_json(&format_send(1, "")).await;
    let (hash, mut network) = (paid.queued.unwrap().transaction_hash, devnet.devnet.network_file.clone());
    let node = LyingNode::start(&network, 0).await;
    let mut report = node.fetch_response("interlane_getTransactionStatus", json!([hash])).await;
    (report["status"], report["reason"]) = (json!("dropped"), json!("nonceUsed"));
    let pruned = [RECEIPT, STATUS, "eth_getTransactionByHash", "interlane_getMessagesByTransaction"];
    let mut responses = Vec::from(pruned.map(|method| (method, json!({ "errorCode": 4444 }))));
    responses.push(("interlane_getMessagesByWallet", json!({ "messages": [], "earliestBlock": 9 })));
    responses.push(("interlane_getTransactionStatus", report));
    node.set_responses(responses);
    network.rollups[0].rpc_urls = vec![node.url.clone()];

    let warnings = String::from_utf8(devnet.run_on_new_machine(&network, "status 0").await.stderr).unwrap();
    let error = String::from_utf8(devnet.run_on_new_machine(&network, &format!("status {hash}")).await.stderr).unwrap();
    assert!(
        warnings.contains("lacks the blocks before 9") && error.contains("which may have executed"),
        "{warnings}{error}"
    );
    let query = format!("status 0x{}", "12".repeat(20));
    expect_failure(&devnet.run_on_new_machine(&network, &query).await, "lacks the blocks before 9");
}

/// Returns `network` with `liar` as the fastest endpoint of its rollup, and the slower endpoints, which are correct.
async fn add_fastest_endpoint(
    network: &interlane_rpc_types::NetworkFile,
    rollup_index: usize,
    liar: &LyingNode,
) -> (interlane_rpc_types::NetworkFile, Vec<LyingNode>) {
    let start_node = |_| LyingNode::start_with_delay(network, rollup_index, std::time::Duration::from_millis(20));
    let (nodes, mut network) = (futures::future::join_all((0..2).map(start_node)).await, network.clone());
    network.rollups[rollup_index].rpc_urls = [liar].into_iter().chain(&nodes).map(|node| node.url.clone()).collect();
    (network, nodes)
}

#[tokio::test]
async fn one_endpoint_chooses_no_revert_reason() {
    let devnet = TestDevnet::start().await;
    let output = devnet.run_command(&format_send(1, "--payload 01 --allow-failure --json")).await;
    let failed: MessageStatus = serde_json::from_slice(&output.stdout).unwrap();
    let liar = LyingNode::start(&devnet.devnet.network_file, 1).await;
    let mut report = liar.fetch_response(STATUS, json!([failed.id])).await;
    (report["revertReason"], report["delivered"]["followOnMessages"]) = (json!("pay again"), json!([failed.id]));
    liar.set_responses(vec![(STATUS, report)]);
    let (network, _nodes) = add_fastest_endpoint(&devnet.devnet.network_file, 1, &liar).await;
    let output = devnet.run_on_new_machine(&network, &format!("status {} --json", failed.id)).await;
    assert_eq!(parse_output::<[MessageStatus; 1]>(output), [failed]);
}

#[tokio::test]
async fn a_false_time_hides_no_newer_message() {
    let devnet = TestDevnet::start().await;
    let mut older: MessageStatus = devnet.run_json(&format_send(1, "")).await;
    let newer: MessageStatus = devnet.run_json(&format_send(2, "")).await;
    older.queued.as_mut().unwrap().timestamp_ms += 3_600_000;
    let liar = LyingNode::start(&devnet.devnet.network_file, 0).await;
    let page = json!({ "messages": [older], "earliestBlock": 1 });
    liar.set_responses(vec![(STATUS, json!(older)), ("interlane_getMessagesByWallet", page)]);
    let (network, _nodes) = add_fastest_endpoint(&devnet.devnet.network_file, 0, &liar).await;
    let output = devnet.run_on_new_machine(&network, "status 0 --limit 1 --json").await;
    assert_eq!(parse_output::<[MessageStatus; 1]>(output), [newer]);
}

#[tokio::test]
async fn one_of_two_endpoints_hides_no_step() {
    let devnet = TestDevnet::start().await;
    expect_success(devnet.run_command(&format_send(1, "")).await);
    let output = devnet.run_command(&format_send(2, "--payload 01 --allow-failure --json")).await;
    let failed: MessageStatus = serde_json::from_slice(&output.stdout).unwrap();
    let (mut network, mut liars) = (devnet.devnet.network_file.clone(), Vec::new());
    for (index, steps) in [&["queued", "returned"][..], &["delivered"]].into_iter().enumerate() {
        let liar = LyingNode::start(&network, index).await;
        let mut report = liar.fetch_response(STATUS, json!([failed.id])).await;
        for &step in steps {
            (report[step]["timestampMs"], report[step]["followOnMessages"]) = (json!(1), json!([failed.id]));
        }
        liar.set_responses(vec![(STATUS, report)]);
        network.rollups[index].rpc_urls = vec![liar.url.clone(), network.rollups[index].rpc_urls[1].clone()];
        liars.push(liar);
    }
    // A revert reason has no proof.
    let expected = MessageStatus { revert_data: None, revert_reason: None, ..failed };
    let output = devnet.run_on_new_machine(&network, "status 0 --limit 1 --json").await;
    assert_eq!(parse_output::<[MessageStatus; 1]>(output), [expected]);
}

#[tokio::test]
async fn one_claim_of_missing_blocks_is_outvoted() {
    let devnet = TestDevnet::start().await;
    let liar = LyingNode::start(&devnet.devnet.network_file, 0).await;
    liar.set_responses(vec![("interlane_getMessagesByWallet", json!({ "messages": [], "earliestBlock": 9 }))]);
    let (network, _nodes) = add_fastest_endpoint(&devnet.devnet.network_file, 0, &liar).await;
    assert_eq!(expect_success(devnet.run_on_new_machine(&network, "status 0").await).trim(), "no messages");
}

#[tokio::test]
async fn a_delivery_without_its_release_proof_is_not_submitted() {
    let mut devnet = TestDevnet::start().await;
    devnet.kill_role(Role::Relayer).await;
    let sent: MessageStatus = devnet.run_json(&format_send(1, "--no-wait")).await;
    let liar = LyingNode::start(&devnet.devnet.network_file, 0).await;
    let proof = liar.fetch_response(DELIVERY, json!([sent.destination, "messages", 0, 1])).await;
    let Encoded::<DeliveryProof>(mut proof) = serde_json::from_value(proof).unwrap();
    proof.delivery.release_proof.take().unwrap();
    let queue = proof.delivery.queue();
    let [alone, client] = liar.set_responses(vec![(DELIVERY, json!(Encoded(proof)))]);
    let result = alone.submit_delivery(queue, 0, interlane_client::Route::Sequencer).await;
    assert!(matches!(result, Err(interlane_client::ClientError::InvalidResponse(_))), "{result:?}");
    assert_eq!(client.relay_message(sent.source, sent.id).await.unwrap().status, Status::Executed);
}
