//! Each successful command is exactly one payment, and no payment stays unknown to its user.

use std::collections::BTreeSet;
use std::process::{Output, Stdio};

use futures::future::join_all;
use interlane_client::{Cancellation, Client, ClientError, Deadline, SendRequest, SignedTransaction, Wallet};
use interlane_execution::UnsignedTransaction;
use interlane_launcher::local::LocalSpec;
use interlane_primitives::{Address, Hash};
use interlane_rpc_types::{MessageStatus, NetworkFile, Role, Status};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::lying_node::{BALANCE, BALANCES, LyingNode, RECEIPT, STATUS, SUBMIT};
use crate::support::*;

const RECIPIENT: Address = Address::repeat_byte(0xb0);

pub fn format_send(amount: u128, options: &str) -> String {
    format!(
        "send --from rollup-0 --to rollup-1 --recipient {RECIPIENT} --deadline never --amount {amount}wei {options}"
    )
}

pub async fn get_received_amount(network: &NetworkFile) -> u128 {
    let client = Client::new(network.clone()).unwrap();
    client.get_balance(network.rollups[1].chain_id, Address::ZERO, RECIPIENT).await.unwrap()
}

pub fn parse_output<T: serde::de::DeserializeOwned>(output: Output) -> T {
    serde_json::from_str(&expect_success(output)).unwrap()
}

/// Returns the transaction hash that a command with `--json` has reported as unresolved.
pub fn expect_unresolved(output: Output) -> Hash {
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    let json: Value = serde_json::from_slice(&output.stdout).unwrap();
    let hash = serde_json::from_value(json["transactionHash"].clone()).unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains(&format!("interlane resume {hash}")), "{output:?}");
    hash
}

/// Starts a command, and sends it `signal` once it has announced its transaction.
async fn interrupt_command(devnet: &TestDevnet, arguments: &str, signal: Signal) -> (Hash, Option<i32>) {
    let mut child = devnet.create_command(arguments).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    loop {
        if let Some((_, hash)) = lines.next_line().await.unwrap().unwrap().split_once("submitting transaction ") {
            kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), signal).unwrap();
            return (hash.parse().unwrap(), child.wait().await.unwrap().code());
        }
    }
}

#[tokio::test]
async fn concurrent_identical_commands_each_make_one_payment() {
    let devnet = TestDevnet::start().await;
    let (network, send) = (&devnet.devnet.network_file, format_send(1, "--json"));
    let mut single_endpoint = network.clone();
    single_endpoint.rollups[0].rpc_urls.truncate(1);
    let mut outputs = join_all((0..4).map(|_| devnet.run_command(&send))).await;
    for network in [network, &single_endpoint] {
        outputs.extend(join_all((0..4).map(|_| devnet.run_on_new_machine(network, &send))).await);
    }
    let ids = BTreeSet::from_iter(outputs.into_iter().map(|output| parse_output::<MessageStatus>(output).id));
    assert_eq!((ids.len(), get_received_amount(network).await), (12, 12));
    assert_eq!(devnet.run_json::<Value>("resume").await, json!([]));
}

#[tokio::test]
async fn one_false_endpoint_changes_no_result() {
    let devnet = TestDevnet::start().await;
    let network = &devnet.devnet.network_file;
    let (wallet, node) = (network.accounts[0].address, LyingNode::start(network, 0).await);
    let assets = Vec::from_iter(network.assets.iter().map(|asset| asset.address));
    let stale_account = node.fetch_response(BALANCE, json!([wallet, Address::ZERO])).await;
    let stale_balances = node.fetch_response(BALANCES, json!([wallet, assets])).await;
    let paid: MessageStatus = devnet.run_json(&format_send(1, "")).await;
    let mut lying = network.clone();
    lying.rollups[0].rpc_urls[0] = node.url.clone();

    let hidden_receipts = [(RECEIPT, Value::Null), ("eth_getTransactionReceipt", Value::Null)];
    let lies = [
        vec![("eth_getTransactionCount", json!("0x2"))],
        vec![("eth_getTransactionCount", json!("0x0")), (BALANCE, stale_account)],
        vec![("eth_estimateGas", json!("0x7000"))],
        vec![("eth_estimateGas", json!("0xffffffffffffffff"))],
        vec![("eth_gasPrice", json!("0x0"))],
        vec![("eth_gasPrice", json!("0xffffffffffffffff"))],
        vec![(SUBMIT, json!("not a hash"))],
        hidden_receipts.to_vec(),
    ];
    let mut expected = 1;
    for responses in lies {
        node.set_responses(responses.clone());
        expect_success(devnet.run_on_new_machine(&lying, &format_send(1, "")).await);
        expected += 1;
        assert_eq!(get_received_amount(network).await, expected, "{responses:?}");
    }

    // The wallet's nonce on the source is above that on the destination, whose first URL is the source's.
    let mut misconfigured = network.clone();
    misconfigured.rollups[1].rpc_urls[0] = network.rollups[0].rpc_urls[0].clone();
    expect_success(devnet.run_on_new_machine(&misconfigured, "withdraw --from rollup-1 --amount 1").await);
    misconfigured.rollups[1].rpc_urls.truncate(2);

    let (hash, invented) = (paid.queued.as_ref().unwrap().transaction_hash, Hash::repeat_byte(1));
    let invented_message = MessageStatus { id: invented, status: Status::Pending, ..paid.clone() };
    let counters =
        json!({ "peer": 42002, "sentMessages": 99, "sentReturns": 0, "consumedMessages": 0, "consumedReturns": 0 });
    node.set_responses(vec![
        (STATUS, json!(invented_message)),
        (BALANCES, stale_balances),
        ("interlane_getMessagesByTransaction", json!([invented_message])),
        ("interlane_getMessagesByWallet", json!({ "messages": [invented_message], "earliestBlock": 1 })),
        ("interlane_getChannels", json!([counters])),
        ("interlane_getSupply", json!([])),
    ]);
    for network in [&lying, &misconfigured] {
        for query in [&format!("status {hash}"), &format!("status {wallet}"), "balance", "channels", "supply"] {
            let actual: Value = parse_output(devnet.run_on_new_machine(network, &format!("{query} --json")).await);
            assert_eq!(actual, devnet.run_json::<Value>(query).await, "{query}");
        }
    }
    expect_failure(&devnet.run_on_new_machine(&lying, &format!("status {invented}")).await, "no chain knows");

    // The only endpoint executes the payment and hides that. Signing again would pay twice.
    node.set_responses(hidden_receipts.to_vec());
    lying.rollups[0].rpc_urls.truncate(1);
    let hash = expect_unresolved(devnet.run_on_new_machine(&lying, &format_send(1, "--timeout 3s --json")).await);
    assert_eq!(devnet.run_json::<MessageStatus>(&format!("resume {hash}")).await.status, Status::Executed);
    assert_eq!(get_received_amount(network).await, expected + 1);
}

#[tokio::test]
async fn an_interrupted_payment_is_resumed_or_cancelled() {
    let mut devnet = TestDevnet::start().await;
    let network = devnet.devnet.network_file.clone();
    devnet.kill_role(Role::Sequencer).await;
    let time_out =
        async |amount| expect_unresolved(devnet.run_command(&format_send(amount, "--timeout 2s --json")).await);

    // A forced withdrawal does not wait behind a payment in the pools, and takes its nonce.
    let overtaken = time_out(1).await;
    for output in [
        devnet.run_command(&format!("status {overtaken}")).await,
        devnet.run_on_new_machine(&network, &format!("status {overtaken}")).await,
    ] {
        assert_eq!(output.status.code(), Some(3), "{output:?}");
    }
    let output = devnet.run_command("withdraw --from rollup-0 --amount 1 --force --relay").await;
    assert!(String::from_utf8_lossy(&output.stderr).contains(&overtaken.to_string()), "{output:?}");
    expect_success(output);
    expect_failure(&devnet.run_command(&format!("resume {overtaken}")).await, "can never execute");

    let (cancelled, exit_code) = interrupt_command(&devnet, &format_send(10, ""), Signal::INT).await;
    assert_eq!(exit_code, Some(3));
    assert_eq!(devnet.run_json::<Value>(&format!("cancel {cancelled}")).await["status"], "cancelled");

    let (killed, _) = interrupt_command(&devnet, &format_send(100, ""), Signal::KILL).await;
    let [listed]: [Value; 1] = devnet.run_json("resume").await;
    assert_eq!(listed["transactionHash"], json!(killed));
    assert_eq!(devnet.run_json::<MessageStatus>(&format!("resume {killed} --force")).await.status, Status::Executed);
    let output = devnet.run_command(&format!("cancel {killed} --json")).await;
    expect_failure(&output, "too late");
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["status"], "tooLate");

    // Repeating a command completes its payment.
    let repeated = time_out(1000).await;
    assert_eq!(time_out(1000).await, repeated);
    devnet.start_role(Role::Sequencer);
    let message: MessageStatus = devnet.run_json(&format_send(1000, "")).await;
    assert_eq!(message.queued.unwrap().transaction_hash, repeated);
    assert_eq!(devnet.run_json::<Value>("resume").await, json!([]));
    assert_eq!(get_received_amount(&network).await, 1100);
}

#[tokio::test]
async fn a_payment_behind_a_nonce_gap_is_cancelled() {
    let devnet = TestDevnet::start().await;
    let network = &devnet.devnet.network_file;
    let client = Client::new(network.clone()).unwrap();
    let wallet = Wallet::from_private_key(network.accounts[0].private_key).unwrap();
    let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    let request = SendRequest {
        source,
        destination,
        recipient: RECIPIENT,
        amount: 1,
        deadline: Deadline::Never,
        ..SendRequest::default()
    };
    let signed = join_all((0..2).map(|_| client.sign_transaction(&wallet, client.build_send(&request)))).await;
    let gapped = signed.into_iter().map(Result::unwrap).find(|transaction| transaction.nonce == 1).unwrap();
    client.submit_transaction(&gapped).await.unwrap();

    assert_eq!(client.cancel_transaction(&wallet, &gapped).await.unwrap(), Cancellation::Cancelled);
    expect_failure(&devnet.run_command(&format!("status {}", gapped.hash)).await, "reports it as dropped");
    let result = client.execute_transaction(&gapped).await;
    assert!(matches!(result, Err(ClientError::NonceTaken { nonce: 1, .. })), "{result:?}");
    assert_eq!(devnet.run_json::<Value>("channels").await, json!([]));
}

#[tokio::test]
async fn an_endpoint_of_another_network_gets_no_transaction() {
    let devnet = TestDevnet::start().await;
    let mut network = devnet.devnet.network_file.clone();
    let node = LyingNode::start(&network, 0).await;
    let mut status = node.fetch_response("interlane_getNodeStatus", json!([])).await;
    status["networkId"] = json!(Hash::repeat_byte(1));
    node.set_responses(vec![("interlane_getNodeStatus", status)]);
    network.rollups[0].rpc_urls.splice(1.., [node.url.clone()]);
    expect_success(devnet.run_on_new_machine(&network, &format_send(1, "")).await);
    assert!(!node.called_methods.lock().unwrap().contains(&SUBMIT));
}

#[tokio::test]
async fn the_whole_balance_is_sent_with_a_priority_fee() {
    let devnet = TestDevnet::start().await;
    expect_success(devnet.run_command("send --from rollup-0 --to rollup-1 --amount max --priority-fee 1").await);
}

#[tokio::test]
async fn a_repeated_payment_with_an_outdated_fee_cap_names_the_cause_and_the_remedy() {
    let mut spec = LocalSpec::default();
    spec.fees.min_base_fee = Some(1000);
    let devnet = TestDevnet::start_with_spec(spec).await;
    let network = &devnet.devnet.network_file;
    let (chain, wallet) =
        (network.rollups[0].chain_id, Wallet::from_private_key(network.accounts[0].private_key).unwrap());
    let get_record_path = |hash: Hash| devnet.directory.path().join(format!("interlane/payments/{hash}.json"));

    // The record of an executed payment is rewritten to one that was signed at a base fee of 100.
    let path = get_record_path(expect_unresolved(devnet.run_command(&format_send(1, "--timeout 1ms --json")).await));
    let mut record: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    let executed = serde_json::from_value(record["transaction"].take()).unwrap();
    Client::new(network.clone()).unwrap().execute_transaction(&executed).await.unwrap();
    let unsigned = UnsignedTransaction {
        chain,
        nonce: 1,
        gas_limit: 21_000,
        fee_cap: 157,
        to: Some(RECIPIENT),
        ..Default::default()
    };
    let outdated = SignedTransaction::decode(chain, wallet.sign_transaction(unsigned).into()).unwrap();
    record["transaction"] = json!(outdated);
    std::fs::remove_file(path).unwrap();
    std::fs::write(get_record_path(outdated.hash), record.to_string()).unwrap();

    for route in ["", "--force"] {
        // On a loaded machine, a short wait can end before any node has answered.
        let mut diagnostics = String::new();
        for timeout_seconds in [2, 8, 32] {
            let output = devnet.run_command(&format_send(1, &format!("--timeout {timeout_seconds}s {route}"))).await;
            assert_eq!(output.status.code(), Some(3), "{output:?}");
            diagnostics = String::from_utf8(output.stderr).unwrap();
            if diagnostics.contains("max fee 157") {
                break;
            }
        }
        let remedy = format!("to pay the current price, run `interlane cancel {}`", outdated.hash);
        assert!(diagnostics.contains("max fee 157") && diagnostics.contains(&remedy), "route {route:?}: {diagnostics}");
    }
    expect_success(devnet.run_command(&format!("cancel {}", outdated.hash)).await);
    expect_success(devnet.run_command(&format_send(1, "")).await);
    assert_eq!(get_received_amount(network).await, 2);
}
