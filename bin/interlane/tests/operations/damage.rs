//! Nodes with damaged files, refused resources, or another node's data directory.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use interlane_client::Client;
use interlane_launcher::monitoring::fetch_metrics;
use interlane_rpc_types::{NodeEntry, Role};
use interlane_runtime::Directory;
use jsonrpsee::{core::client::ClientT, http_client::HttpClient, rpc_params};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, prlimit};
use serde_json::Value;

use crate::{
    devnet::start_devnet,
    load::{execute_payment, get_wallet},
    program::{Daemon, Workspace, send_signal, wait_until},
};

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlipBit,
    ZeroBlock,
    Truncate,
    Delete,
}

fn find_node(client: &Client, role: Role) -> &NodeEntry {
    client.network().nodes.iter().find(|node| node.role == role).unwrap()
}

pub async fn wait_for_metric(node: &NodeEntry, line: &str) {
    let url = node.metrics_url.as_ref().unwrap();
    wait_until(async || fetch_metrics(url).await?.find(line).ok_or(format!("{} lacks {line:?}", node.name))).await;
}

async fn stop_node(node: &NodeEntry, pid: u32) {
    send_signal(pid, Signal::KILL);
    wait_until(async || fetch_metrics(node.metrics_url.as_ref().unwrap()).await.err().ok_or("it is running")).await;
}

/// Returns the longest file whose path starts with `prefix`.
fn find_file(prefix: &Path) -> Option<PathBuf> {
    let paths = fs::read_dir(prefix.parent()?).ok()?.map(|entry| entry.unwrap().path());
    let files = paths.filter(|path| path.to_str().unwrap().starts_with(prefix.to_str().unwrap()));
    let lengths = files.filter_map(|path| Some((path.metadata().ok()?.len(), path)));
    lengths.max().filter(|&(length, _)| length > 0).map(|(_, path)| path)
}

fn damage_file(path: &Path, damage: Damage) {
    let mut contents = fs::read(path).unwrap();
    match damage {
        Damage::FlipBit => contents[20] ^= 1,
        Damage::ZeroBlock => contents.iter_mut().take(4096).for_each(|byte| *byte = 0),
        Damage::Truncate => contents.truncate(10),
        Damage::Delete => return fs::remove_file(path).unwrap(),
    }
    fs::write(path, contents).unwrap();
}

async fn fetch_first_block(url: &str) -> Result<Value, jsonrpsee::core::ClientError> {
    HttpClient::builder().build(url)?.request("eth_getBlockByNumber", rpc_params!["0x1", true]).await
}

/// Restarts `node` with each of `cases`, and checks that it becomes ready with its history, in the same process.
async fn damage_node(node: &NodeEntry, url: &str, cases: &[(&str, Damage)]) -> Daemon {
    let expected =
        wait_until(async || fetch_first_block(url).await.ok().filter(Value::is_object).ok_or("no block")).await;
    let mut process: Option<Daemon> = None;
    for &(prefix, damage) in cases {
        // A checkpoint writes the history.
        wait_until(async || find_file(&node.data_dir.join("history/index/0")).ok_or("no index run")).await;
        wait_until(async || (!node.data_dir.join("damaged/rebuilding").exists()).then_some(()).ok_or("rebuilding"))
            .await;
        stop_node(node, process.as_ref().map_or(node.pid, |process| process.0.id())).await;
        drop(process.take());
        damage_file(&find_file(&node.data_dir.join(prefix)).expect(prefix), damage);

        let child = Command::new(&node.command[0]).args(&node.command[1..]).env("RUST_LOG", "off").spawn().unwrap();
        let process = process.insert(Daemon(child));
        wait_for_metric(node, "interlane_node_ready 1").await;
        let actual = wait_until(async || fetch_first_block(url).await).await;
        assert_eq!(actual, expected, "{damage:?} {prefix} on {}", node.name);
        assert!(process.0.try_wait().unwrap().is_none());
    }
    assert!(node.data_dir.join("damaged").exists(), "{} has set nothing aside", node.name);
    process.unwrap()
}

#[tokio::test]
async fn nodes_rebuild_damaged_files_without_a_supervisor() {
    let workspace = Workspace::new().await;
    fs::write(workspace.get_path("settings.toml"), "[rollup]\ncheckpoint_interval_ms = 200").unwrap();
    let (_devnet, client, payment) = start_devnet(&workspace, "--rollups 2 --settings settings.toml").await;
    execute_payment(&client, &get_wallet(0), &payment).await;
    workspace.run_command("deposit --network devnet --to rollup-0 --amount 1wei").await;

    let (ledger_urls, rollup_urls) = (&client.network().base.rpc_urls, &client.network().rollups[0].rpc_urls);
    let validator_cases = [
        ("log-v1/archive-blocks-values", Damage::Truncate),
        ("log-v1/archive-certificates-values", Damage::FlipBit),
        ("base/0", Damage::ZeroBlock),
        ("batches/0", Damage::Delete),
        ("identity.v1", Damage::FlipBit),
        ("state/0", Damage::Truncate),
    ];
    let operator_cases = [
        ("history/index/0", Damage::Delete),
        ("history/blocks/0", Damage::Truncate),
        ("store/0.jnl", Damage::Truncate),
        ("state/0", Damage::FlipBit),
    ];
    let verifier_cases = [("store/keyspaces/4/current", Damage::Delete), ("store/keyspaces/0/v", Damage::FlipBit)];
    let _processes = tokio::join!(
        damage_node(find_node(&client, Role::Base), &ledger_urls[0], &validator_cases),
        damage_node(find_node(&client, Role::Operator), &rollup_urls[0], &operator_cases),
        damage_node(find_node(&client, Role::Verifier), &rollup_urls[1], &verifier_cases),
    );
    execute_payment(&client, &get_wallet(0), &payment).await;
    workspace.run_command("audit --network devnet/network.json").await;
}

#[tokio::test]
async fn a_node_keeps_the_lock_of_its_key_while_it_restarts() {
    let workspace = Workspace::new().await;
    fs::write(workspace.get_path("settings.toml"), "[rollup]\ncheckpoint_interval_ms = 200").unwrap();
    let (_devnet, client, payment) = start_devnet(&workspace, "--rollups 2 --settings settings.toml").await;
    execute_payment(&client, &get_wallet(0), &payment).await;
    let node = find_node(&client, Role::Operator);
    let index_path = wait_until(async || find_file(&node.data_dir.join("history/index/0")).ok_or("no index run")).await;
    stop_node(node, node.pid).await;
    fs::remove_dir_all(index_path.parent().unwrap()).unwrap();

    let process = workspace.start_daemon(&format!("node --config devnet/config/{}.toml", node.name));
    let (pid, pid_path) =
        (process.0.id().to_string(), workspace.get_path(&format!("devnet/keys/{}/node.pid", node.name)));
    // The damage is found within milliseconds, so this does not sleep.
    let lock_waiter = std::thread::spawn(move || {
        while fs::read_to_string(&pid_path)? != pid {}
        fs::File::open(pid_path)?.lock()
    });
    wait_for_metric(node, "interlane_node_ready 1").await;
    assert!(node.data_dir.join("damaged").exists(), "{} has set nothing aside", node.name);
    assert!(!lock_waiter.is_finished(), "the restart released the lock");
}

#[tokio::test]
async fn two_validators_resume_once_their_writes_succeed_again() {
    let workspace = Workspace::new().await;
    let (_devnet, client, payment) = start_devnet(&workspace, "--rollups 2").await;
    let validators = Vec::from_iter(client.network().nodes.iter().filter(|node| node.role == Role::Base).take(2));
    // Every write beyond the first byte of a file then fails, as on a full disk, and that poisons the store.
    let limit = getrlimit(Resource::Fsize);
    let set_limit = |node: &NodeEntry, limit| prlimit(Pid::from_raw(node.pid as i32), Resource::Fsize, limit).unwrap();
    for node in &validators {
        set_limit(node, Rlimit { current: Some(1), ..limit });
        wait_for_metric(node, "interlane_resource_errors_total").await;
        wait_for_metric(node, "interlane_node_ready 0").await;
    }
    for node in &validators {
        set_limit(node, limit);
    }
    for node in &validators {
        wait_for_metric(node, "interlane_node_ready 1").await;
        assert!(!node.data_dir.join("damaged").exists());
    }
    execute_payment(&client, &get_wallet(0), &payment).await;
}

#[tokio::test]
async fn a_node_outlasts_a_full_disk_during_the_start_of_its_rpc_server() {
    let workspace = Workspace::new().await;
    let (_devnet, client, _) = start_devnet(&workspace, "--rollups 2").await;
    let node = find_node(&client, Role::Operator);
    stop_node(node, node.pid).await;
    // The next write of the manifest fails for lack of space, and removes the link.
    let path = node.data_dir.join("rpc/transactions/segments.v2.manifest");
    fs::write(&path, "damaged").unwrap();
    let link_path = path.with_added_extension("partial");
    std::os::unix::fs::symlink("/dev/full", &link_path).unwrap();
    let _process = workspace.start_daemon(&format!("node --config devnet/config/{}.toml", node.name));
    wait_for_metric(node, "interlane_node_ready 1").await;
    assert!(!link_path.is_symlink());
}

#[tokio::test]
async fn a_node_outlasts_a_full_disk_while_it_rewrites_its_identity() {
    let workspace = Workspace::new().await;
    let (_devnet, client, _) = start_devnet(&workspace, "--rollups 2").await;
    for node in [Role::Operator, Role::Base].map(|role| find_node(&client, role)) {
        stop_node(node, node.pid).await;
        // As after an upgrade, the identity is written before the services start. That fails once with ENOSPC.
        let (path, link_path) = (node.data_dir.join("identity"), node.data_dir.join("identity.partial"));
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink("/dev/full", &link_path).unwrap();
        let _process = workspace.start_daemon(&format!("node --config devnet/config/{}.toml", node.name));
        wait_for_metric(node, "interlane_node_ready 1").await;
        assert!(path.is_file() && !link_path.is_symlink());
    }
}

#[tokio::test]
async fn a_node_claims_a_directory_of_the_previous_release_before_its_services_start() {
    let workspace = Workspace::new().await;
    let (mut devnet, _, _) = start_devnet(&workspace, "--rollups 2").await;
    devnet.terminate();
    let (own_path, other_path) = (workspace.get_path("devnet/data/base-0"), workspace.get_path("devnet/data/base-1"));
    let read_identity = || Directory::open(&own_path).unwrap().read_manifest::<[String; 3]>("identity.v1").unwrap();
    let claimed = read_identity().unwrap();
    // Earlier releases accept this as the manifest's first field, and as the file `identity`.
    let mut previous = claimed.clone();
    previous[0] = claimed[0].split_once(" with ").unwrap().0.to_owned();
    assert_ne!(previous, claimed);
    // Another validator's votes make the start fail, but only once the services have opened the data.
    fs::remove_dir_all(&own_path).unwrap();
    fs::rename(other_path, &own_path).unwrap();
    Directory::open(&own_path).unwrap().write_manifest("identity.v1", &previous).unwrap();
    fs::write(own_path.join("identity"), &previous[0]).unwrap();
    workspace.assert_failure("node --config devnet/config/base-0.toml", "holds the votes of validator").await;
    assert_eq!(fs::read_to_string(own_path.join("identity")).unwrap(), claimed[0]);
    assert_eq!(read_identity(), Some(claimed));
}

#[tokio::test]
async fn a_node_refuses_the_directory_of_another_key_role_or_network() {
    let workspace = Workspace::new().await;
    let (mut devnet, client, _) = start_devnet(&workspace, "--rollups 2").await;
    devnet.terminate();
    fs::rename(workspace.get_path("devnet"), workspace.get_path("other")).unwrap();
    let (mut devnet, _, _) = start_devnet(&workspace, "--rollups 2").await;
    devnet.terminate();

    let (validator, verifier) = (&find_node(&client, Role::Base).name, &find_node(&client, Role::Verifier).name);
    let (text, manifest) = ("identity", "identity.v1.manifest");
    let (own_verifier, other_verifier) = (format!("devnet/data/{verifier}"), format!("other/data/{verifier}"));
    // Without the manifest, a directory is as release 0.4.0 wrote it.
    for (name, source, removed_file, expected) in [
        (validator, "devnet/data/base-1", text, "belongs to another node key"),
        (validator, "devnet/data/base-2", manifest, "holds the votes of validator"),
        (validator, &own_verifier, text, "belongs to another role"),
        (verifier, "devnet/data/base-2", manifest, "belongs to another role"),
        (validator, "other/data/base-0", manifest, "belongs to another genesis"),
        (verifier, &other_verifier, text, "belongs to another genesis"),
        (verifier, &other_verifier, manifest, "has data but no file `identity`"),
    ] {
        fs::remove_file(workspace.get_path(source).join(removed_file)).ok();
        let path = workspace.get_path(&format!("devnet/config/{name}.toml"));
        let mut config = interlane_launcher::NodeConfig::read(&path).unwrap();
        config.data_directory = workspace.get_path(source);
        interlane_launcher::files::write_toml(&path, &config).unwrap();
        workspace.assert_failure(&format!("node --config {}", path.display()), expected).await;
    }
}
