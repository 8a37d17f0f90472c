//! `status` while nodes lag or have pruned, and its `--relay`.

use interlane_api::{MessageStatus, Role, Status};
use interlane_client::{Client, Deadline, SendRequest, SignedTransaction, Wallet};
use interlane_execution::UnsignedTransaction;
use interlane_node::local::LocalSpec;
use serde_json::{Value, json};

use crate::lying_node::{DELIVERY, LyingNode, RECEIPT, STATUS};
use crate::payments::{format_send, parse_output};
use crate::support::*;

#[tokio::test]
async fn a_pending_delivery_does_not_hide_its_message() {
    let devnet = TestDevnet::start().await;
    let paid: MessageStatus = devnet.run_json(&format_send(1, "")).await;
    let mut network = devnet.devnet.network_file.clone();
    // The destination answers as it does until the delivery's block is finalized.
    let node = LyingNode::start(&network, 1).await;
    node.set_answers(vec![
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
    node.fetch_answer(RECEIPT, json!([hash])).await;
    node.set_answers(vec![(DELIVERY, json!({ "errorCode": 4444 }))]);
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
    let proof = stale.fetch_answer(DELIVERY, json!([sent.destination, "messages", 0, 1])).await;
    stale.set_answers(vec![(DELIVERY, proof)]);
    let fetch_height = async || {
        stale.fetch_answer("interlane_getNodeStatus", json!([])).await["base"]["finalizedHeight"].as_u64().unwrap()
    };
    let expiry_height = fetch_height().await + network.genesis.parameters.proof_window;
    while fetch_height().await <= expiry_height {
        tokio::time::sleep(network.genesis.parameters.finality_wait()).await;
    }
    let correct = LyingNode::start_with_delay(&network, 0, std::time::Duration::from_millis(100)).await;
    network.rollups[0].rpc_urls = vec![stale.url.clone(), correct.url.clone()];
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
