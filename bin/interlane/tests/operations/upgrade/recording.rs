//! Records the archive of a release. `docs/internals/testing.md` has the command.

use std::{collections::BTreeMap, path::Path, time::Duration};

use alloy_primitives::{U64, bytes, hex};
use interlane_client::{Client, Deadline, NetworkFile, SendRequest, Status, TransactionRequest};
use interlane_execution::UnsignedTransaction;
use interlane_launcher::files;
use interlane_primitives::{Address, ChainId, GATEWAY_ADDRESS};
use interlane_rpc_types::Role;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{
    ARCHIVE_DIRECTORY, BASE_PORT, RECIPIENT, RecordedResponse, Recording, call_method, create_workspace, run_tar,
    transfer_from_zero_address,
};
use crate::{
    load::{execute_payment, get_wallet},
    program::{Workspace, send_signal, wait_until},
};

/// Short segments and intervals make a short run write every format.
const SETTINGS: &str = "storage.segment_size_bytes = 2048\nrollup.snapshot_interval_ms = 2000";
/// Covers a settlement snapshot, which is written every 256 blocks, and a snapshot of each rollup.
const SNAPSHOT_DELAY: Duration = Duration::from_secs(20);
/// Of a recording with `RELEASE_PRUNES`. Nodes keep their blocks and batches for twice as long.
pub(super) const RETENTION_MS: u64 = 30_000;

/// Sends one message of each kind and changes the registry. Returns the address of a contract on the second rollup.
async fn create_history(workspace: &Workspace, client: &Client, payment: &SendRequest) -> Address {
    let wallet = get_wallet(0);
    for command in [
        "deposit --to rollup-0 --amount 250 --asset USDC",
        "send --from rollup-0 --to rollup-1 --amount 1.5 --asset USDC --recipient 1",
        "withdraw --from rollup-1 --amount 1 --force",
    ] {
        workspace.run_command(&format!("{command} --network devnet/network.json")).await;
    }
    for action in [
        &format!("add-asset --symbol GOLD --name Gold --decimals 2 --supply 100 --issuer {}", wallet.address()),
        "sign --key devnet/keys/governor.key",
        "submit",
    ] {
        workspace.run_command(&format!("change --network devnet/network.json {action}")).await;
    }
    // Every call adds 1 to storage slot 0, and logs an event with the topic 1.
    let init_code = bytes!("6c5f546001015f5560015f5fa1005f52600d6013f3");
    let contract = client.deploy_contract(&wallet, payment.destination, init_code).await.unwrap();
    let call = TransactionRequest { chain: payment.destination, to: Some(contract), ..Default::default() };
    assert!(
        client.execute_transaction(&client.sign_transaction(&wallet, call).await.unwrap()).await.unwrap().is_success
    );
    let id = client
        .send_message(&wallet, &SendRequest { payload: bytes!("01"), allows_failure: true, ..payment.clone() })
        .await
        .unwrap();
    assert_eq!(client.wait_for_outcome(payment.source, id).await.unwrap().status, Status::Returned);
    execute_payment(client, &wallet, payment).await;
    contract
}

/// Sends transfers until the first history is pruned, and then payments and a failed call, which stay within the retention.
/// Returns the last block of each chain before those.
async fn create_pruned_history(client: &Client, payment: &SendRequest) -> BTreeMap<ChainId, u64> {
    let (wallet, mut pruned_numbers) = (get_wallet(0), BTreeMap::new());
    for _ in 0..4 * RETENTION_MS / 1_000 {
        for chain in [payment.source, payment.destination] {
            let transfer = TransactionRequest { chain, to: Some(RECIPIENT), value: 1, ..Default::default() };
            client.execute_transaction(&client.sign_transaction(&wallet, transfer).await.unwrap()).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    for chain in client.network().iter_chains() {
        let number = call_method(&chain.rpc_urls[0], "eth_blockNumber", &[]).await;
        pruned_numbers.insert(chain.chain_id, serde_json::from_value::<U64>(number).unwrap().to());
    }
    // The unresolved messages block the other direction.
    let payment = SendRequest { source: payment.destination, destination: payment.source, ..payment.clone() };
    for _ in 0..3 {
        let id = client.send_message(&wallet, &payment).await.unwrap();
        assert_eq!(client.relay_message(payment.source, id).await.unwrap().status, Status::Executed);
    }
    // The gateway reverts an unknown call, and no hash covers the revert data.
    let (chain, to) = (payment.source, Some(GATEWAY_ADDRESS));
    let nonce = call_method(
        &client.network().rollups[1].rpc_urls[0],
        "eth_getTransactionCount",
        &[json!(wallet.address()), json!("pending")],
    )
    .await;
    let nonce = serde_json::from_value::<U64>(nonce).unwrap().to();
    let call = UnsignedTransaction {
        chain,
        nonce,
        gas_limit: 100_000,
        fee_cap: 1_000_000,
        to,
        input: bytes!("01020304"),
        ..Default::default()
    };
    let raw = json!(hex::encode_prefixed(wallet.sign_transaction(call)));
    call_method(&client.network().rollups[1].rpc_urls[0], "eth_sendRawTransaction", &[raw]).await;
    // The newest snapshots then skip all of these blocks.
    tokio::time::sleep(Duration::from_secs(8)).await;
    pruned_numbers
}

async fn record_response(
    responses: &mut Vec<RecordedResponse>,
    url: &str,
    method: &str,
    parameters: &[Value],
) -> Value {
    let result = call_method(url, method, parameters).await;
    responses.push(RecordedResponse {
        url: url.into(),
        method: method.into(),
        parameters: parameters.into(),
        result: result.clone(),
    });
    result
}

async fn record_node_responses(recording: &mut Recording, url: &str, contract: Address, pruned_number: Option<u64>) {
    let Recording { state_responses, history_responses, .. } = recording;
    let (sender, latest) = (json!(get_wallet(0).address()), json!("latest"));
    for method in ["eth_getBalance", "eth_getTransactionCount", "eth_getCode"] {
        for address in [sender.clone(), json!(RECIPIENT), json!(contract)] {
            record_response(state_responses, url, method, &[address, latest.clone()]).await;
        }
    }
    record_response(state_responses, url, "eth_getStorageAt", &[json!(contract), json!("0x0"), latest.clone()]).await;
    record_response(state_responses, url, "eth_getBlockByNumber", &[latest, json!(false)]).await;
    record_response(state_responses, url, "interlane_getSupply", &[]).await;
    let last_number = record_response(state_responses, url, "eth_blockNumber", &[]).await;
    for number in
        pruned_number.map_or(0, |number| number + 1)..=serde_json::from_value::<U64>(last_number).unwrap().to::<u64>()
    {
        let block =
            record_response(history_responses, url, "eth_getBlockByNumber", &[json!(U64::from(number)), json!(true)])
                .await;
        for transaction in block["transactions"].as_array().unwrap() {
            record_response(history_responses, url, "eth_getTransactionReceipt", &[transaction["hash"].clone()]).await;
        }
    }
    if pruned_number.is_some() {
        return;
    }
    record_response(history_responses, url, "eth_getLogs", &[json!({ "fromBlock": "earliest", "address": contract })])
        .await;
    record_response(history_responses, url, "interlane_getMessagesByWallet", &[sender]).await;
}

#[tokio::test]
#[ignore = "writes the archive of a new release"]
async fn record_release() {
    let archive_path =
        Path::new(ARCHIVE_DIRECTORY).join(std::env::var("RELEASE_NAME").expect("RELEASE_NAME") + ".tar.xz");
    assert!(!archive_path.exists(), "{} already exists", archive_path.display());
    let (mut workspace, _port_guard) = create_workspace().await;
    let prunes = std::env::var_os("RELEASE_PRUNES").is_some();
    let retention = if prunes { format!("retention_ms = {RETENTION_MS}\n") } else { String::new() };
    std::fs::write(workspace.get_path("settings.toml"), retention + SETTINGS).unwrap();
    let command = format!("devnet --data-dir devnet --rollups 2 --base-port {BASE_PORT} --settings settings.toml");
    let network_path = workspace.get_path("devnet/network.json");
    if let Some(program) = std::env::var_os("GENESIS_PROGRAM") {
        let own_program = std::mem::replace(&mut workspace.program, program.into());
        let _devnet = workspace.start_daemon(&command);
        wait_until(async || NetworkFile::read(&network_path)).await;
        workspace.program = own_program;
    }
    if let Some(program) = std::env::var_os("RELEASE_PROGRAM") {
        workspace.program = program.into();
    }
    let mut devnet = workspace.start_daemon(&command);
    let network = wait_until(async || NetworkFile::read(&network_path)).await;
    let client = Client::new(network.clone()).unwrap();
    let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    let payment = SendRequest { source, destination, recipient: RECIPIENT, amount: 5, ..Default::default() };
    // Its result depends on the rules version, so an audit shows that old blocks keep their rules.
    transfer_from_zero_address(&network.rollups[1]).await;
    let contract = create_history(&workspace, &client, &payment).await;

    let (relayers, other_nodes): (Vec<_>, Vec<_>) = network.nodes.iter().partition(|node| node.role == Role::Relayer);
    relayers.iter().for_each(|node| send_signal(node.pid, Signal::KILL));
    let mut recording = Recording::default();
    for (deadline, outcome) in
        [(Deadline::Never, Status::Executed), (Deadline::After(SNAPSHOT_DELAY / 2), Status::Refunded)]
    {
        let id = client.send_message(&get_wallet(0), &SendRequest { deadline, ..payment.clone() }).await.unwrap();
        recording.unresolved_messages.push((id, outcome));
    }
    tokio::time::sleep(SNAPSHOT_DELAY).await;
    let pruned_numbers = if prunes { create_pruned_history(&client, &payment).await } else { BTreeMap::new() };
    for chain in network.iter_chains() {
        for url in &chain.rpc_urls {
            record_node_responses(&mut recording, url, contract, pruned_numbers.get(&chain.chain_id).copied()).await;
        }
    }
    files::write_json(&workspace.get_path("recording.json"), &recording).unwrap();

    // The devnet deletes `network.json` when it stops. The paths in it and in the configuration become relative.
    let network_text = files::read_text(&network_path).unwrap();
    other_nodes.iter().for_each(|node| send_signal(node.pid, Signal::KILL));
    assert!(devnet.terminate().success());
    let directory = workspace.get_path("devnet").display().to_string();
    std::fs::write(
        network_path,
        network_text.replace(&directory, ".").replace(&network.nodes[0].command[0], "interlane"),
    )
    .unwrap();
    for node in &network.nodes {
        let path = workspace.get_path(&format!("devnet/config/{}.toml", node.name));
        std::fs::write(&path, files::read_text(&path).unwrap().replace(&directory, "..")).unwrap();
    }
    run_tar(&workspace, &archive_path, "--create --sparse --numeric-owner --exclude=logs devnet recording.json");
}
