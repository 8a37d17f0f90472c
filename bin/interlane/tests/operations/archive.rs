//! Archivers and audits as processes, with a real S3-compatible server on loopback and with a directory.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use interlane_client::{Deadline, SendRequest, Status};
use interlane_follower::BaseClient;
use interlane_launcher::monitoring::{fetch_metrics, fetch_readiness};
use interlane_launcher::{NodeConfig, files, keys};
use interlane_network::Network;
use interlane_primitives::{
    Attestation, ChainIndex, Commitment, CommitmentReport, FlowReport, Hash, Hashable, NodeId, hash_flows,
};
use interlane_rpc_types::Role;
use interlane_runtime::Runtime;
use interlane_wire::base::{ChainFilter, PostAttestation};
use rustix::process::Signal;
use serde_json::Value;

use crate::devnet::start_devnet;
use crate::load::{execute_payment, get_wallet};
use crate::monitoring::{fetch_metric, wait_until_above};
use crate::program::{Daemon, Workspace, send_signal, wait_until};
use crate::replicas::{Replica, list_addresses};

/// Short blocks fill a segment in 2.6 s.
const DEVNET_OPTIONS: &str = "--rollups 2 --block-time-ms 20";
const ACCESS_KEY: &str = "test-access-key";
const SECRET_KEY: &str = "test-secret-key";

/// Returns `interlane ARGUMENTS` with only `secret_key`, and no other setting of the caller's cloud or proxy.
fn create_command(workspace: &Workspace, arguments: &str, secret_key: Option<&str>) -> Command {
    let mut command = workspace.create_command(arguments);
    command.env_clear().env("RUST_LOG", "warn").env("TMPDIR", workspace.get_path(""));
    command.env("AWS_ACCESS_KEY_ID", ACCESS_KEY).envs(secret_key.map(|key| ("AWS_SECRET_ACCESS_KEY", key)));
    command
}

/// Returns the command's output, or its error.
async fn run_command(workspace: &Workspace, arguments: &str, secret_key: Option<&str>) -> Result<String, String> {
    let output =
        tokio::process::Command::from(create_command(workspace, arguments, secret_key)).output().await.unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

async fn count_executed_messages(workspace: &Workspace, options: &str) -> Result<u64, String> {
    let output = run_command(
        workspace,
        &format!("audit --network devnet/genesis.json --allocation-dir devnet/allocations --json {options}"),
        Some(SECRET_KEY),
    )
    .await?;
    Ok(serde_json::from_str::<Value>(&output).unwrap()["report"]["messages"]["executed"].as_u64().unwrap())
}

pub async fn wait_for_executed_messages(workspace: &Workspace, options: &str, expected: u64) {
    wait_until(async || match count_executed_messages(workspace, options).await {
        Ok(actual) if actual == expected => Ok(()),
        other => Err(other),
    })
    .await;
}

/// `s3s-fs`, which checks signatures, and keeps each object in a file.
struct S3Server {
    address: String,
    root: PathBuf,
}

impl S3Server {
    fn new(workspace: &Workspace) -> Self {
        let ([address, ..], root) = (list_addresses(workspace, 0), workspace.get_path("s3"));
        std::fs::create_dir_all(root.join("history")).unwrap();
        Self { address, root }
    }

    fn start(&self) -> Daemon {
        let (host, port) = self.address.split_once(':').unwrap();
        let mut command = Command::new("s3s-fs");
        command.args(["--host", host, "--port", port, "--access-key", ACCESS_KEY, "--secret-key", SECRET_KEY]);
        Daemon(command.arg(&self.root).stdout(Stdio::null()).spawn().expect("scripts/install-tools.sh installs s3s-fs"))
    }

    fn format_location(&self) -> String {
        format!("s3://history/main?endpoint=http://{}", self.address)
    }

    fn get_segment_path(&self, first_height: u64) -> PathBuf {
        self.root.join(format!("history/main/v1/segments/00000000/{first_height:013}"))
    }
}

pub struct Archiver {
    pub id: NodeId,
    metrics_url: String,
}

impl Archiver {
    const ARGUMENTS: &str = "node --config archiver.toml";

    pub fn configure(workspace: &Workspace, location: &str, sources: &[&str]) -> Self {
        let mut config = NodeConfig::read(&workspace.get_path("devnet/config/relayer-0.toml")).unwrap();
        let [_, _, metrics_address] = list_addresses(workspace, 0);
        (config.role, config.listen.metrics) = (Role::Archiver, Some(metrics_address.clone()));
        (config.key_file, config.data_directory) = (workspace.get_path("keys/node.key"), workspace.get_path("data"));
        let archive = &mut config.settings.archive;
        (archive.location, archive.scan_interval_ms) = (Some(location.parse().unwrap()), 0);
        archive.sources = sources.iter().map(|source| source.parse().unwrap()).collect();
        files::write_toml(&workspace.get_path("archiver.toml"), &config).unwrap();
        let id = keys::read_or_generate_key(&config.key_file).unwrap().id();
        Self { id, metrics_url: format!("http://{metrics_address}") }
    }

    pub fn start(&self, workspace: &Workspace) -> Daemon {
        Daemon(create_command(workspace, Self::ARGUMENTS, Some(SECRET_KEY)).spawn().unwrap())
    }

    pub async fn wait_for_error(&self, expected: &str) {
        wait_until(async || match fetch_readiness(&self.metrics_url, self.id).await {
            Err(reason) if reason.contains(expected) => Ok(()),
            readiness => Err(readiness),
        })
        .await;
    }
}

#[tokio::test]
async fn an_s3_archive_survives_an_outage_and_damage_and_is_replaced_by_a_directory() {
    let workspace = Workspace::new().await;
    let (mut devnet, client, payment) = start_devnet(&workspace, DEVNET_OPTIONS).await;
    let server = S3Server::new(&workspace);
    let (server_process, location) = (server.start(), server.format_location());
    let (archiver, offline) =
        (Archiver::configure(&workspace, &location, &[]), format!("--offline --archive {location}"));
    let error = run_command(&workspace, Archiver::ARGUMENTS, None).await.unwrap_err();
    assert!(error.contains("AWS_SECRET_ACCESS_KEY is not set"), "{error}");
    let mut archiver_process = archiver.start(&workspace);
    execute_payment(&client, &get_wallet(0), &payment).await;
    wait_for_executed_messages(&workspace, &offline, 1).await;
    let error = run_command(&workspace, &format!("audit --network devnet {offline}"), Some("wrong")).await.unwrap_err();
    assert!(error.contains("403"), "{error}");

    send_signal(server_process.0.id(), Signal::KILL);
    drop(server_process);
    execute_payment(&client, &get_wallet(0), &payment).await;
    archiver.wait_for_error("cannot access").await;
    let _server_process = server.start();
    wait_for_executed_messages(&workspace, &offline, 2).await;

    wait_until_above(&archiver.metrics_url, "interlane_archive_height", 256.0).await;
    archiver_process.terminate();
    let mut bytes = std::fs::read(server.get_segment_path(129)).unwrap();
    bytes[40..48].iter_mut().for_each(|byte| *byte ^= 0xff);
    std::fs::write(server.get_segment_path(129), bytes).unwrap();
    let error = count_executed_messages(&workspace, &offline).await.unwrap_err();
    assert!(error.contains("0000000000129 of the archive") && error.contains("is invalid"), "{error}");
    std::fs::remove_file(server.get_segment_path(1)).unwrap();
    let error = count_executed_messages(&workspace, &offline).await.unwrap_err();
    assert!(error.contains("0000000000001 of the archive") && error.contains("is missing"), "{error}");
    let mut archiver_process = archiver.start(&workspace);
    wait_for_executed_messages(&workspace, &offline, 2).await;

    archiver_process.terminate();
    devnet.terminate();
    let directory = workspace.get_path("new archive");
    let archiver = Archiver::configure(&workspace, directory.to_str().unwrap(), &[&location]);
    let error = run_command(&workspace, Archiver::ARGUMENTS, Some(SECRET_KEY)).await.unwrap_err();
    assert!(error.contains("the directory does not exist"), "{error}");
    std::fs::create_dir(&directory).unwrap();
    std::os::unix::fs::symlink(&directory, workspace.get_path("copy")).unwrap();
    let _archiver_process = archiver.start(&workspace);
    wait_for_executed_messages(&workspace, "--offline --archive copy", 2).await;
    let expected = format!("interlane_disk_available_bytes{{directory=\"{}\"}}", directory.display());
    wait_until_above(&archiver.metrics_url, &expected, 0.0).await;
}

#[tokio::test]
async fn a_replica_from_the_archive_proves_outcomes_that_every_other_node_has_pruned() {
    let workspace = Workspace::new().await;
    // A top-level retention would move the floor before the archiver is named.
    let settings = "base.retention_ms = 2000\nstorage.retention_ms = 2000\nrollup.retention_ms = 2000";
    std::fs::write(workspace.get_path("settings.toml"), settings).unwrap();
    std::fs::create_dir(workspace.get_path("archive")).unwrap();
    let (_devnet, client, payment) =
        start_devnet(&workspace, &format!("{DEVNET_OPTIONS} --settings settings.toml")).await;
    let archiver = Archiver::configure(&workspace, workspace.get_path("archive").to_str().unwrap(), &[]);
    let _archiver_process = archiver.start(&workspace);
    // A call of an address without code reverts.
    let reverted =
        SendRequest { gas_limit: Some(50_000), deadline: Deadline::Never, allows_failure: true, ..payment.clone() };
    let mut outcomes = Vec::new();
    for (request, expected) in [(&payment, Status::Executed), (&reverted, Status::Returned)] {
        let id = client.send_message(&get_wallet(0), request).await.unwrap();
        assert_eq!(client.wait_for_outcome(payment.source, id).await.unwrap().status, expected);
        outcomes.push((id, expected));
    }
    let network = Network::from_genesis(&Runtime::without_storage(), &client.network().genesis, None);
    let base = BaseClient::new(&network, &client.network().genesis).unwrap();
    let payment_height = base.wait_for_state(0, &ChainFilter::All).await.header.block().height;
    let operation = format!("set-history --retention 1s --snapshot-interval 1s --archivers {}", archiver.id);
    for action in [&operation, "sign --key devnet/keys/governor.key", "submit"] {
        workspace.run_command(&format!("change --network devnet {action}")).await;
    }
    wait_until(async || {
        // The history is pruned by blocks, so the chains must go on.
        execute_payment(&client, &get_wallet(1), &payment).await;
        let floor_height = base.wait_for_state(0, &ChainFilter::All).await.header.header().get_floor_height();
        let is_pruned =
            floor_height > payment_height && base.fetch_state_at(payment_height, &ChainFilter::All).await.is_err();
        is_pruned.then_some(()).ok_or(floor_height)
    })
    .await;

    let replica = Replica::start(&workspace, 1, "--archive archive").await;
    let replica_client = replica.connect_client(&client).await;
    for (id, expected) in outcomes {
        assert_eq!(replica_client.wait_for_outcome(payment.source, id).await.unwrap().status, expected);
    }
    assert!(workspace.run_command("audit --network devnet").await.contains("The earlier history is not audited"));
    assert!(workspace.run_command("audit --network devnet --archive archive").await.contains(" 1 returned"));
}

#[tokio::test]
async fn a_following_audit_reports_its_progress_and_resumes_after_a_kill() {
    let workspace = Workspace::new().await;
    let (_devnet, client, payment) = start_devnet(&workspace, DEVNET_OPTIONS).await;
    let [_, _, address] = list_addresses(&workspace, 0);
    let (url, checkpoints) = (format!("http://{address}"), workspace.get_path("auditor/audit-data/audit"));
    let list_checkpoints = || {
        let names =
            std::fs::read_dir(&checkpoints).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
        Vec::from_iter(names.filter_map(|name| name.strip_prefix("checkpoint-")?.parse::<f64>().ok()))
    };
    for _ in 0..2 {
        let auditor = workspace
            .start_daemon(&format!("audit --network devnet --follow --data-dir auditor --metrics-address {address}"));
        execute_payment(&client, &get_wallet(0), &payment).await;
        // The payment has a receipt on each chain. A restart from the genesis would count the earlier ones again.
        wait_until_above(&url, "interlane_audit_receipts_total", 1.0).await;
        let height = wait_until_above(&url, "interlane_audit_height", 0.0).await;
        let is_stored = || matches!(list_checkpoints()[..], [stored] if stored > height + 32.0);
        wait_until(async || is_stored().then_some(()).ok_or("no later checkpoint")).await;
        assert_eq!(fetch_metric(&url, "interlane_audit_receipts_total").await, Ok(2.0));
        assert_eq!(fetch_metric(&url, "interlane_audit_violated").await, Ok(0.0));
        assert!(fetch_metrics(&url).await.unwrap().contains("interlane_audit_block_time_seconds"));
        workspace.assert_failure("audit --network devnet --data-dir auditor", "in use by another process").await;
        send_signal(auditor.0.id(), Signal::KILL);
    }
    assert_eq!(count_executed_messages(&workspace, "--data-dir auditor --require-resolved").await, Ok(2));
}

#[tokio::test]
async fn a_following_audit_keeps_reporting_a_false_commitment() {
    let workspace = Workspace::new().await;
    let (_devnet, client, payment) = start_devnet(&workspace, DEVNET_OPTIONS).await;
    let [_, _, address] = list_addresses(&workspace, 0);
    let arguments = format!("audit --network devnet --follow --data-dir auditor --metrics-address {address}");
    let (url, auditor) = (format!("http://{address}"), workspace.start_daemon(&arguments));
    wait_until_above(&url, "interlane_audit_height", 0.0).await;

    // The test takes over the verifiers' keys, and attests to an invented state.
    let (genesis, mut verifiers) = (&client.network().genesis, Vec::new());
    for node in client.network().nodes.iter().filter(|node| node.role == Role::Verifier) {
        send_signal(node.pid, Signal::KILL);
        let key = keys::read_key(&workspace.get_path(&format!("devnet/keys/{}/node.key", node.name))).unwrap();
        verifiers.push(Network::from_genesis(&Runtime::without_storage(), genesis, Some(key)));
    }
    let _payment = tokio::spawn({
        let client = interlane_client::Client::new(client.network().clone()).unwrap();
        async move { client.send_message(&get_wallet(0), &payment).await }
    });
    let (base, filter) =
        (BaseClient::new(&verifiers[0], genesis).unwrap(), ChainFilter::Only([ChainIndex(1)].into_iter().collect()));
    wait_until(async || {
        let record = base.fetch_latest_state(&filter).await.map_err(|error| error.to_string())?.chains[0].record;
        let flows = FlowReport { summary: Default::default(), first_release_index: 0, releases: Vec::new() };
        let commitment = Commitment {
            block_number: record.input.number,
            input_hash: record.input.hash,
            state_root: Hash::repeat_byte(1),
            flow_hash: hash_flows(
                &interlane_merkle::MountainRange::default().compute_head(),
                flows.summary.compute_hash(&[]),
            ),
            ..record.commitment
        };
        for verifier in &verifiers {
            let attestation = Attestation { commitment_hashes: vec![commitment.compute_hash()] };
            let attestation = verifier.key().sign(verifier.network_id(), attestation).into();
            let reports = vec![CommitmentReport { commitment, totals: Vec::new(), flows: Some(flows.clone()) }];
            verifier.broadcast(&genesis.validators, &PostAttestation { attestation, reports });
        }
        (record.commitment.state_root == commitment.state_root).then_some(()).ok_or("not committed".to_owned())
    })
    .await;

    wait_until_above(&url, "interlane_audit_violated", 0.0).await;
    drop(auditor);
    let mut auditor = workspace.start_daemon(&arguments);
    wait_until_above(&url, "interlane_audit_violated", 0.0).await;
    auditor.terminate();
    workspace.assert_failure("audit --network devnet --follow --data-dir auditor", "matches re-execution").await;
}
