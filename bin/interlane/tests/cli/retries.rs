//! Commands that repeat, resume or cancel an unresolved payment, also at the same time.

use std::path::PathBuf;
use std::process::Stdio;

use interlane_client::{Client, SendRequest, Wallet};
use interlane_primitives::Hash;
use interlane_rpc_types::{MessageStatus, Role, Status};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::lying_node::{BALANCE, LyingNode, RECEIPT};
use crate::payments::{expect_unresolved, format_send, get_received_amount};
use crate::support::*;

/// Starts a command, and returns once it has announced its transaction.
async fn start_command(devnet: &TestDevnet, arguments: &str) -> (Hash, Child) {
    let mut command = devnet.create_command(arguments);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.as_mut().unwrap()).lines();
    loop {
        if let Some((_, hash)) = lines.next_line().await.unwrap().unwrap().split_once("ing transaction ") {
            return (hash.parse().unwrap(), child);
        }
    }
}

/// Leaves the record of a payment that has executed, and returns its hash.
async fn execute_unobserved(devnet: &TestDevnet, arguments: &str) -> Hash {
    let hash = expect_unresolved(devnet.run_command(&format!("{arguments} --timeout 1ms --json")).await);
    let transaction = serde_json::from_value(read_record(devnet, hash)["transaction"].take()).unwrap();
    Client::new(devnet.devnet.network_file.clone()).unwrap().execute_transaction(&transaction).await.unwrap();
    hash
}

fn get_record_path(devnet: &TestDevnet, hash: Hash) -> PathBuf {
    devnet.directory.path().join(format!("interlane/payments/{hash}.json"))
}

fn read_record(devnet: &TestDevnet, hash: Hash) -> Value {
    serde_json::from_slice(&std::fs::read(get_record_path(devnet, hash)).unwrap()).unwrap()
}

#[tokio::test]
async fn a_waiting_command_does_not_sign_a_cancelled_payment_again() {
    let mut devnet = TestDevnet::start().await;
    let network = devnet.devnet.network_file.clone();
    let wallet = Wallet::from_private_key(network.accounts[0].private_key).unwrap();
    devnet.kill_role(Role::Sequencer).await;
    let (hash, mut cancelled_locally) = start_command(&devnet, &format_send(1, "--account 1")).await;
    expect_success(devnet.run_command(&format!("cancel {hash} --account 1")).await);
    let (hash, mut cancelled_remotely) = start_command(&devnet, &format_send(1, "")).await;
    let transaction = serde_json::from_value(read_record(&devnet, hash)["transaction"].take()).unwrap();
    Client::new(network.clone()).unwrap().cancel_transaction(&wallet, &transaction).await.unwrap();
    devnet.start_role(Role::Sequencer);
    assert_eq!(cancelled_locally.wait().await.unwrap().code(), Some(1));
    assert_eq!(cancelled_remotely.wait().await.unwrap().code(), Some(1));
    assert_eq!((get_received_amount(&network).await, devnet.run_json::<Value>("resume").await), (0, json!([])));
}

#[tokio::test]
async fn a_command_that_is_repeated_while_another_resumes_makes_no_second_payment() {
    let mut devnet = TestDevnet::start().await;
    devnet.kill_role(Role::Sequencer).await;
    let short_send = format_send(1, "--timeout 100ms --json");
    let hash = expect_unresolved(devnet.run_command(&short_send).await);
    let mut children = Vec::new();
    for arguments in [format!("resume {hash}"), format_send(1, "")] {
        children.push(start_command(&devnet, &arguments).await.1);
        assert_eq!(expect_unresolved(devnet.run_command(&short_send).await), hash);
    }
    devnet.start_role(Role::Sequencer);
    for mut child in children {
        assert!(child.wait().await.unwrap().success());
    }
    assert_eq!(get_received_amount(&devnet.devnet.network_file).await, 1);
    assert_eq!(devnet.run_json::<Value>("resume").await, json!([]));
}

#[tokio::test]
async fn a_cancellation_releases_no_payment_from_behind_a_nonce_gap() {
    let devnet = TestDevnet::start().await;
    let network = &devnet.devnet.network_file;
    let client = Client::new(network.clone()).unwrap();
    let wallet = Wallet::from_private_key(network.accounts[0].private_key).unwrap();
    let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    let request = SendRequest { source, destination, recipient: wallet.address(), ..SendRequest::default() };
    let signing = (0..3).map(|_| client.sign_transaction(&wallet, client.build_send(&request)));
    let mut transactions = futures::future::try_join_all(signing).await.unwrap();
    transactions.sort_by_key(|transaction| transaction.nonce);
    for gapped in &transactions[1..] {
        client.submit_transaction(gapped).await.unwrap();
    }
    expect_success(devnet.run_command(&format!("cancel {}", transactions[2].hash)).await);
    assert_eq!(devnet.run_json::<Value>("channels").await, json!([]));
}

#[tokio::test]
async fn nothing_is_sent_unless_the_records_can_be_read_and_written() {
    let devnet = TestDevnet::start().await;
    let mut command = devnet.create_command(&format_send(1, ""));
    let output = command.env("XDG_STATE_HOME", devnet.devnet.get_network_path()).output().await.unwrap();
    expect_failure(&output, "cannot open the payment records");

    // With a file size limit of 0, writes fail as on a full disk.
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", &format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" {}", format_send(1, "")), PROGRAM]);
    command.env("XDG_STATE_HOME", devnet.directory.path()).env("INTERLANE_NETWORK", devnet.devnet.get_network_path());
    expect_failure(&command.output().await.unwrap(), "nothing was submitted: cannot write");

    std::fs::write(get_record_path(&devnet, Hash::ZERO), "{").unwrap();
    expect_failure(&devnet.run_command(&format_send(1, "")).await, "cannot read");
    assert_eq!(get_received_amount(&devnet.devnet.network_file).await, 0);
}

#[tokio::test]
async fn a_repeated_command_shows_the_outcome_of_an_old_record() {
    let devnet = TestDevnet::start().await;
    let hash = execute_unobserved(&devnet, &format_send(1, "")).await;
    let mut record = read_record(&devnet, hash);
    record["signedAtMs"] = json!(1);
    // The previous release wrote neither field.
    record.as_object_mut().unwrap().retain(|name, _| name != "asset" && name != "replacedHashes");
    std::fs::write(get_record_path(&devnet, hash), record.to_string()).unwrap();
    let message: MessageStatus = devnet.run_json(&format_send(1, "")).await;
    assert_eq!(message.queued.unwrap().transaction_hash, hash);
}

#[tokio::test]
async fn the_status_of_a_message_id_ends_only_the_record_of_its_payment() {
    let devnet = TestDevnet::start().await;
    let shown = execute_unobserved(&devnet, &format_send(1, "")).await;
    let other = execute_unobserved(&devnet, &format_send(10, "")).await;
    let network = &devnet.devnet.network_file;
    let receipt = Client::new(network.clone()).unwrap().wait_for_receipt(network.rollups[0].chain_id, shown).await;
    let id = receipt.unwrap().get_message_id().unwrap();
    expect_success(devnet.run_command(&format!("status {id} --wait")).await);
    let [listed]: [Value; 1] = devnet.run_json("resume").await;
    assert_eq!(listed["transactionHash"], json!(other));
}

#[tokio::test]
async fn relaying_a_message_ends_only_the_record_of_its_payment() {
    let devnet = TestDevnet::start().await;
    let shown = execute_unobserved(&devnet, &format_send(1, "")).await;
    let other = execute_unobserved(&devnet, &format_send(10, "")).await;
    expect_success(devnet.run_command(&format!("relay --message {shown}")).await);
    let listed: Vec<Value> = devnet.run_json("resume").await;
    assert_eq!(Vec::from_iter(listed.iter().map(|record| &record["transactionHash"])), [&json!(other)]);
}

#[tokio::test]
async fn a_repeated_token_payment_finds_its_record_without_the_ledger() {
    let devnet = TestDevnet::start().await;
    let send = "send --from rollup-0 --to rollup-1 --amount 5 --asset usdc";
    let hash = expect_unresolved(devnet.run_command(&format!("{send} --timeout 1ms --json")).await);
    let mut network = devnet.devnet.network_file.clone();
    network.base.rpc_urls = vec![format!("http://127.0.0.1:{}", devnet.get_unused_port())];
    network.write(&devnet.devnet.get_network_path()).unwrap();
    assert_eq!(devnet.run_json::<MessageStatus>(send).await.queued.unwrap().transaction_hash, hash);
}

#[tokio::test]
async fn the_second_of_two_stuck_payments_is_forced() {
    let mut devnet = TestDevnet::start().await;
    devnet.kill_role(Role::Sequencer).await;
    let (_, mut first) = start_command(&devnet, &format_send(1, "")).await;
    let network = &devnet.devnet.network_file;
    for url in &network.rollups[0].rpc_urls {
        let parameters = json!([network.accounts[0].address, "pending"]);
        while crate::missing_history::call_method(url, "eth_getTransactionCount", parameters.clone()).await.unwrap()
            != "0x1"
        {
            assert!(first.try_wait().unwrap().is_none());
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    }
    expect_unresolved(devnet.run_command(&format_send(10, "--timeout 100ms --json")).await);
    let output = devnet.run_command(&format_send(10, "--force --relay --json")).await;
    let warnings = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(crate::payments::parse_output::<MessageStatus>(output).status, Status::Executed);
    assert!(warnings.contains("replaces the wallet's unfinalized transaction with nonce 0"), "{warnings}");
    assert_eq!((first.wait().await.unwrap().code(), get_received_amount(network).await), (Some(1), 10));
}

#[tokio::test]
async fn only_cancel_deletes_the_record_of_a_pruned_payment() {
    let devnet = TestDevnet::start().await;
    let hash = execute_unobserved(&devnet, &format_send(1, "")).await;
    let mut network = devnet.devnet.network_file.clone();
    let node = LyingNode::start(&network, 0).await;
    let mut status = node.fetch_response("interlane_getNodeStatus", json!([])).await;
    status["earliestBlock"] = json!(1_000_000);
    let pruned =
        [RECEIPT, "eth_getTransactionReceipt", "eth_getTransactionByHash", "interlane_getMessagesByTransaction"];
    let responses = pruned.map(|method| (method, json!({ "errorCode": 4444 })));
    node.set_responses([&responses[..], &[("interlane_getNodeStatus", status)]].concat());
    network.rollups[0].rpc_urls = vec![node.url.clone()];
    network.write(&devnet.devnet.get_network_path()).unwrap();

    expect_failure(&devnet.run_command(&format!("status {hash}")).await, "have pruned the history");
    assert_eq!(devnet.run_command(&format_send(1, "")).await.status.code(), Some(3));
    expect_failure(&devnet.run_command(&format!("cancel {hash}")).await, "too late");
    assert_eq!(devnet.run_json::<Value>("resume").await, json!([]));
}

#[tokio::test]
async fn a_found_transaction_needs_earlier_blocks_only_if_it_may_have_executed() {
    let mut devnet = TestDevnet::start().await;
    let client = Client::new(devnet.devnet.network_file.clone()).unwrap();
    let executed = devnet.run_json::<MessageStatus>(&format_send(1, "")).await.queued.unwrap();
    devnet.kill_role(Role::Sequencer).await;
    let hash = expect_unresolved(devnet.run_command(&format_send(10, "--timeout 1ms --json")).await);
    let pooled = serde_json::from_value(read_record(&devnet, hash)["transaction"].take()).unwrap();
    client.submit_transaction(&pooled).await.unwrap();
    let find_first_block = async |hash| client.find_transaction(hash).await.unwrap().unwrap().first_block;
    assert!(find_first_block(executed.transaction_hash).await <= executed.block_number);
    assert_ne!(find_first_block(hash).await, 0);
}

#[tokio::test]
async fn a_cancellation_is_forced_again_after_the_ledger_has_failed() {
    let mut devnet = TestDevnet::start().await;
    devnet.kill_role(Role::Sequencer).await;
    let hash = expect_unresolved(devnet.run_command(&format_send(1, "--timeout 100ms --json")).await);
    let [mut network, mut upstream] = [(); 2].map(|()| devnet.devnet.network_file.clone());
    upstream.rollups[0] = network.base.clone();
    let ledger = LyingNode::start(&upstream, 0).await;
    ledger.set_responses(vec![(BALANCE, json!({ "errorCode": -32000 }))]);
    network.base.rpc_urls = vec![ledger.url.clone()];
    network.write(&devnet.devnet.get_network_path()).unwrap();
    let mut child = devnet.create_command(&format!("cancel {hash}")).stdout(Stdio::null()).spawn().unwrap();
    while !ledger.called_methods.lock().unwrap().contains(&BALANCE) {
        assert!(child.try_wait().unwrap().is_none());
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    ledger.set_responses(Vec::new());
    assert!(child.wait().await.unwrap().success());
}

#[tokio::test]
async fn a_replaced_payment_is_unresolved_while_its_command_can_sign_again() {
    let mut devnet = TestDevnet::start().await;
    devnet.kill_role(Role::Sequencer).await;
    let (hash, mut sending) = start_command(&devnet, &format_send(1, "")).await;
    let pid = rustix::process::Pid::from_raw(sending.id().unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::STOP).unwrap();
    expect_success(devnet.run_command(&format_send(10, "--force --relay")).await);
    for command in ["status", "resume"] {
        let output = devnet.run_command(&format!("{command} {hash}")).await;
        assert_eq!(output.status.code(), Some(3), "{output:?}");
    }
    sending.kill().await.unwrap();
    expect_failure(&devnet.run_command(&format!("status {hash}")).await, "nothing was sent");
}

#[tokio::test]
async fn a_cancellation_on_another_machine_is_unresolved_if_a_payment_takes_the_nonce() {
    let mut devnet = TestDevnet::start().await;
    devnet.kill_role(Role::Sequencer).await;
    let hash = expect_unresolved(devnet.run_command(&format_send(1, "--timeout 1ms --json")).await);
    let mut network = devnet.devnet.network_file.clone();
    let transaction = serde_json::from_value(read_record(&devnet, hash)["transaction"].take()).unwrap();
    Client::new(network.clone()).unwrap().submit_transaction(&transaction).await.unwrap();
    // The other machine finds the transaction, but cannot reach the ledger to force its cancellation.
    let node = LyingNode::start(&network, 0).await;
    network.rollups[0].rpc_urls[0] = node.url.clone();
    network.base.rpc_urls = vec![format!("http://127.0.0.1:{}", devnet.get_unused_port())];
    let take_nonce = async {
        while !node.called_methods.lock().unwrap().contains(&crate::lying_node::SUBMIT) {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        expect_success(devnet.run_command(&format_send(10, "--force --relay")).await);
        std::future::pending().await
    };
    let arguments = format!("cancel {hash} --timeout 2m --json");
    let output = tokio::select! {
        output = devnet.run_on_new_machine(&network, &arguments) => output,
        output = take_nonce => output,
    };
    assert!(String::from_utf8_lossy(&output.stderr).contains("signs the payment again"), "{output:?}");
    assert_eq!(expect_unresolved(output), hash);
    expect_success(devnet.run_command(&format!("cancel {hash}")).await);
}
