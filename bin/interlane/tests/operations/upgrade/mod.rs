//! Starts this build on the files that each release wrote.
//!
//! An archive in `tests/releases` holds a killed devnet with its throwaway keys, and the answers that its nodes gave.

mod activation;
mod migration;
mod pruned;
mod recording;

use std::collections::BTreeSet;
use std::path::Path;

use alloy_primitives::{U64, hex, keccak256};
use interlane_client::{Client, NetworkFile, SendRequest, Status};
use interlane_execution::UnsignedTransaction;
use interlane_launcher::{files, local::PortReservation, topology::Topology};
use interlane_primitives::{Address, AssetIndex, GATEWAY_ADDRESS, MessageId, derive_asset_address};
use interlane_rpc_types::{ChainEntry, NodeEntry, Role};
use jsonrpsee::{core::client::ClientT, http_client::HttpClient};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::{Mutex, MutexGuard};

use crate::{
    load::get_wallet,
    program::{Daemon, Workspace, wait_until},
};

const ARCHIVE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases");
/// The nodes' addresses are part of the genesis, so a recorded network cannot move to other ports.
const BASE_PORT: u16 = 7900;
static PORT_LOCK: Mutex<()> = Mutex::const_new(());
const LEDGER_PATH: &str = "/42000";
/// That of the asset that [`recording`] adds, in its smallest unit.
const ADDED_ASSET_SUPPLY: &str = "10000";
const EMPTY_RLP_STRING: u8 = 0x80;
const RECIPIENT: Address = Address::repeat_byte(0xaa);

/// One JSON-RPC call to one node, and its result.
#[derive(Debug, Serialize, Deserialize)]
struct RecordedResponse {
    url: String,
    method: String,
    parameters: Vec<Value>,
    result: Value,
}

/// What a release reported before its nodes were killed.
#[derive(Default, Serialize, Deserialize)]
struct Recording {
    /// Responses that need only the newest state. The released archives fix both keys.
    #[serde(rename = "state_answers")]
    state_responses: Vec<RecordedResponse>,
    #[serde(rename = "history_answers")]
    history_responses: Vec<RecordedResponse>,
    /// Unrelayed messages of the first rollup, each with the outcome that it must reach.
    unresolved_messages: Vec<(MessageId, Status)>,
}

/// An unpacked archive.
struct Release {
    workspace: Workspace,
    network: NetworkFile,
    recording: Recording,
    _port_guard: MutexGuard<'static, ()>,
}

async fn create_workspace() -> (Workspace, MutexGuard<'static, ()>) {
    let port_guard = PORT_LOCK.lock().await;
    let mut workspace = Workspace::new().await;
    workspace.ports = wait_until(async || PortReservation::from_base_port(BASE_PORT).ok_or("a port is in use")).await;
    (workspace, port_guard)
}

fn run_tar(workspace: &Workspace, archive_path: &Path, arguments: &str) {
    let mut command = std::process::Command::new("tar");
    command.args(["--use-compress-program=xz -9", "--file"]).arg(archive_path).args(arguments.split_whitespace());
    assert!(command.current_dir(workspace.get_path("")).status().unwrap().success());
}

/// An upgrade keeps the files, but unpacking creates new ones, which a validator takes for a restored backup. So this
/// replaces the recorded creation time of each vote mark that has one.
fn update_vote_mark_origins(key_directory: &Path) {
    for entry in std::fs::read_dir(key_directory).unwrap() {
        let (path, name) = entry.map(|entry| (entry.path(), entry.file_name().into_string().unwrap())).unwrap();
        let origin_path = key_directory.join(format!("origin-of-{name}.v1.manifest"));
        if origin_path.exists() {
            let created_at = path.metadata().unwrap().created().ok();
            let time_ns = created_at.map(|time| time.duration_since(std::time::UNIX_EPOCH).unwrap().as_nanos());
            std::fs::write(origin_path, interlane_runtime::encode_with_checksum(&time_ns)).unwrap();
        }
    }
}

async fn call_method(url: &str, method: &str, parameters: &[Value]) -> Value {
    let rpc = HttpClient::builder().build(url).unwrap();
    wait_until(async || rpc.request(method, parameters).await.map_err(|error| (url, method, parameters, error))).await
}

/// Returns whether `actual` equals `expected`, apart from added fields of objects.
fn includes_value(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => expected
            .iter()
            .all(|(key, expected)| actual.get(key).is_some_and(|actual| includes_value(actual, expected))),
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual.iter().zip(expected).all(|(actual, expected)| includes_value(actual, expected))
        }
        _ => actual == expected,
    }
}

/// Returns the recorded `result` with the changes to the API that `CHANGELOG.md` lists.
fn apply_api_changes(mut result: Value) -> Value {
    if result.get("mixHash").is_some() {
        result["mixHash"] = result["parentHash"].clone();
    }
    if result["transactions"] == json!([]) {
        let empty_trie_root = json!(keccak256([EMPTY_RLP_STRING]));
        (result["transactionsRoot"], result["receiptsRoot"]) = (empty_trie_root.clone(), empty_trie_root);
    }
    let transactions = result.get_mut("transactions").and_then(Value::as_array_mut).into_iter().flatten();
    for delivery in transactions.filter(|transaction| transaction["from"] == json!(GATEWAY_ADDRESS)) {
        delivery["v"] = json!("0x0");
    }
    convert_revert_reasons(&mut result);
    result
}

/// Rewrites each `Name { fields }` in a `revertReason` as `Name(fields)`, with the advice that it has gained.
fn convert_revert_reasons(value: &mut Value) {
    if let Some(Value::String(reason)) = value.get_mut("revertReason") {
        *reason = reason.replacen(" { ", "(", 1).replacen(" }", ")", 1);
        if reason.starts_with("RecipientHasNoCode(") {
            reason.push_str("; only a contract takes a call, so pay a wallet without one");
        }
    }
    match value {
        Value::Array(elements) => elements.iter_mut().for_each(convert_revert_reasons),
        Value::Object(fields) => fields.values_mut().for_each(convert_revert_reasons),
        _ => {}
    }
}

/// Each recording ends before its idle ledger has issued the added asset. This build issues it at once, in a block
/// without transactions, so this waits for that block, checks it, and applies its effects to `expected`.
async fn call_ledger_method(url: &str, method: &str, parameters: &[Value], expected: &mut Value) -> Value {
    match method {
        "interlane_getSupply" => {
            let (index, supply) = (expected.as_array().unwrap().len() - 1, json!(ADDED_ASSET_SUPPLY));
            (expected[index]["issued"], expected[index]["supply"]) = (supply.clone(), supply.clone());
            wait_until(async || {
                let actual = call_method(url, method, parameters).await;
                if actual[index]["issued"] == supply { Ok(actual) } else { Err(actual) }
            })
            .await
        }
        "eth_getBlockByNumber" => call_method(url, method, &[expected["number"].clone(), parameters[1].clone()]).await,
        "eth_blockNumber" => {
            let actual = call_method(url, method, parameters).await;
            let [recorded_number, latest_number] =
                [&*expected, &actual].map(|number| U64::deserialize(number).unwrap().to::<u64>());
            for number in recorded_number + 1..=latest_number {
                *expected = json!(U64::from(number));
                let block = call_method(url, "eth_getBlockByNumber", &[expected.clone(), json!(false)]).await;
                assert_eq!(block["transactions"], json!([]), "block {number} of the ledger");
            }
            actual
        }
        _ => call_method(url, method, parameters).await,
    }
}

async fn check_responses(responses: &[RecordedResponse]) {
    for RecordedResponse { url, method, parameters, result } in responses {
        let expected = &mut apply_api_changes(result.clone());
        let actual = if url.ends_with(LEDGER_PATH) {
            call_ledger_method(url, method, parameters, expected).await
        } else {
            call_method(url, method, parameters).await
        };
        assert!(
            includes_value(&actual, expected),
            "{method} {parameters:?} at {url}: expected {expected}, actual {actual}"
        );
    }
}

/// Executes a token's `transferFrom(0, RECIPIENT, 0)` on `chain`. It succeeds only under rules version 1.
async fn transfer_from_zero_address(chain: &ChainEntry) -> bool {
    let (url, wallet) = (&chain.rpc_urls[0], get_wallet(0));
    let selector = &keccak256("transferFrom(address,address,uint256)")[..4];
    let nonce = call_method(url, "eth_getTransactionCount", &[json!(wallet.address()), json!("pending")]).await;
    let transaction = wallet.sign_transaction(UnsignedTransaction {
        chain: chain.chain_id,
        nonce: serde_json::from_value::<U64>(nonce).unwrap().to(),
        gas_limit: 100_000,
        to: Some(derive_asset_address(AssetIndex(1))),
        value: Default::default(),
        input: [selector, &[0; 32], RECIPIENT.into_word().as_slice(), &[0; 32]].concat().into(),
        ..Default::default()
    });
    let hash = call_method(url, "eth_sendRawTransaction", &[json!(hex::encode_prefixed(transaction))]).await;
    wait_until(async || {
        let receipt = call_method(url, "eth_getTransactionReceipt", std::slice::from_ref(&hash)).await;
        receipt["status"].as_str().map(|status| status == "0x1").ok_or("the transaction has no receipt")
    })
    .await
}

impl Release {
    async fn unpack(archive_name: &str) -> Self {
        let (workspace, _port_guard) = create_workspace().await;
        run_tar(&workspace, &Path::new(ARCHIVE_DIRECTORY).join(archive_name), "--extract");
        let network = NetworkFile::read(&workspace.get_path("devnet/network.json")).unwrap();
        for node in network.nodes.iter().filter(|node| node.role == Role::Base) {
            update_vote_mark_origins(&workspace.get_path(&format!("devnet/keys/{}", node.name)));
        }
        Self {
            network,
            recording: files::read_json(&workspace.get_path("recording.json")).unwrap(),
            workspace,
            _port_guard,
        }
    }

    /// Starts nodes from the configuration files that the release wrote.
    fn start_nodes(&self, is_selected: impl Fn(&NodeEntry) -> bool) -> Vec<Daemon> {
        let nodes = self.network.nodes.iter().filter(|node| is_selected(node));
        nodes
            .map(|node| self.workspace.start_daemon(&format!("node --config devnet/config/{}.toml", node.name)))
            .collect()
    }

    /// Checks that old and new messages are resolved, and that the whole log replays to its commitments.
    async fn check_progress(&self) {
        let client = Client::new(self.network.clone()).unwrap();
        let (source, destination) = (self.network.rollups[0].chain_id, self.network.rollups[1].chain_id);
        let payment = SendRequest { source, destination, recipient: RECIPIENT, amount: 1, ..Default::default() };
        let id = client.send_message(&get_wallet(0), &payment).await.unwrap();
        self.workspace.run_command("relay --network devnet/network.json --channel rollup-0 rollup-1").await;
        assert_eq!(client.wait_for_outcome(source, id).await.unwrap().status, Status::Executed);
        self.workspace.run_command("audit --network devnet/network.json --require-resolved").await;
    }
}

async fn check_opening(archive_name: &str) {
    let release = Release::unpack(archive_name).await;
    Topology::read(&release.workspace.get_path("devnet/topology.toml")).unwrap();
    // Without its fourth validator, the log advances only if the others can read their journals and vote marks.
    let _nodes = release.start_nodes(|node| node.role != Role::Relayer && node.name != "base-3");
    call_method(&release.network.base.rpc_urls[0], "eth_blockNumber", &[]).await;
    let _validator = release.start_nodes(|node| node.name == "base-3");
    check_responses(&release.recording.state_responses).await;
    check_responses(&release.recording.history_responses).await;
    let _relayers = release.start_nodes(|node| node.role == Role::Relayer);
    let (client, source) = (Client::new(release.network.clone()).unwrap(), release.network.rollups[0].chain_id);
    for &(id, expected) in &release.recording.unresolved_messages {
        assert_eq!(client.wait_for_outcome(source, id).await.unwrap().status, expected);
    }
    release.check_progress().await;
}

async fn check_rebuild(archive_name: &str) {
    let release = Release::unpack(archive_name).await;
    let Release { workspace, network, recording, .. } = &release;
    for node in network.nodes.iter().filter(|node| matches!(node.role, Role::Operator | Role::Verifier)) {
        std::fs::remove_dir_all(workspace.get_path(&format!("devnet/data/{}", node.name))).unwrap();
    }
    // The relayers serve only the ledger, so that the rollups keep their recorded state.
    let settings = "rollup = { max_replay_ms = 0, retention_ms = 3_600_000 }\nrelayer.producers = [42000]";
    std::fs::write(workspace.get_path("settings.toml"), settings).unwrap();
    let arguments = "devnet --data-dir devnet --settings settings.toml";
    let _devnet = workspace.start_daemon_with_log_filter(arguments, "warn,interlane_rollup::chain::import=info");
    check_responses(&recording.state_responses).await;
    // A node's earliest block does not show a snapshot, because a replay can lower it at any time.
    let read_log = |node: &NodeEntry| {
        std::fs::read_to_string(workspace.get_path(&format!("devnet/logs/{}.log", node.name))).unwrap_or_default()
    };
    for rollup in &network.rollups {
        let expected = format!("loaded a snapshot chain={} ", rollup.chain_id);
        wait_until(async || {
            let is_logged = network.nodes.iter().any(|node| read_log(node).contains(&expected));
            is_logged.then_some(()).ok_or_else(|| format!("no node loaded a snapshot of {}", rollup.name))
        })
        .await;
    }
    // The devnet writes this file once every node is ready, which can follow their first answers.
    wait_until(async || workspace.get_path("devnet/network.json").metadata().map_err(|error| error.to_string())).await;
    release.check_progress().await;
}

/// Gives each archive tests of its own, which nextest runs concurrently.
macro_rules! define_release_tests {
    ($($module:ident: $archive_name:literal,)*) => {
        $(mod $module {
            #[tokio::test]
            async fn nodes_open_the_data() {
                super::check_opening($archive_name).await;
            }

            #[tokio::test]
            async fn rollups_rebuild_from_the_snapshots() {
                super::check_rebuild($archive_name).await;
            }
        })*

        #[test]
        fn every_archive_has_tests() {
            let entries = std::fs::read_dir(ARCHIVE_DIRECTORY).unwrap();
            let actual = BTreeSet::from_iter(entries.map(|entry| entry.unwrap().file_name()));
            assert_eq!(actual, [$($archive_name.into(),)* pruned::ARCHIVE_NAME.into()].into());
        }
    };
}

define_release_tests! {
    release_0_1_0: "0.1.0.tar.xz",
    release_0_2_0: "0.2.0.tar.xz",
    release_0_3_0: "0.3.0.tar.xz",
    release_0_4_0: "0.4.0.tar.xz",
    release_8b6a3d3_rules_1: "8b6a3d3-rules-1.tar.xz",
    release_8b6a3d3_rules_2: "8b6a3d3-rules-2.tar.xz",
    release_639ee01: "639ee01.tar.xz",
}
