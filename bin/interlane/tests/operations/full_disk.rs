//! `interlane host` and `replica` on a disk that lacks space for one of the files that they write at their start.

use std::{fs, os::unix::fs::symlink, process::Command};

use interlane_launcher::monitoring::fetch_metrics;

use crate::{
    program::{Daemon, Workspace, wait_until},
    replicas::list_addresses,
    rules::prepare_network,
};

/// Runs the program with `arguments` while the paths that start with `prefix` lack space. Checks that it waits, that
/// SIGTERM ends the wait, and that the node at `metrics_url` starts once there is space.
async fn assert_waits_for_space(workspace: &Workspace, arguments: &str, prefix: &str, metrics_url: &str) {
    let [library_path, link_path, log_path] = ["full_disk.so", "full", "log"].map(|name| workspace.get_path(name));
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/full_disk.c");
    let status = Command::new("cc").args(["-shared", "-fPIC", source_path, "-o"]).arg(&library_path).status();
    assert!(status.unwrap().success());
    symlink(workspace.get_path(prefix), &link_path).unwrap();
    let start_waiting_daemon = async || {
        let mut command = workspace.create_command(arguments);
        command.env("LD_PRELOAD", &library_path).env("FULL_DISK_LINK", &link_path);
        let daemon = Daemon(command.stderr(fs::File::create(&log_path).unwrap()).spawn().unwrap());
        let read_log = || fs::read_to_string(&log_path).unwrap();
        wait_until(async || read_log().find("No space left on device").ok_or_else(read_log)).await;
        let expected = format!("waiting for disk space to write {}", workspace.get_path(prefix).display());
        assert!(read_log().contains(&expected), "expected {expected:?}, actual {:?}", read_log());
        daemon
    };
    start_waiting_daemon().await.terminate();
    let _daemon = start_waiting_daemon().await;
    fs::remove_file(&link_path).unwrap();
    wait_until(async || fetch_metrics(metrics_url).await).await;
}

async fn assert_host_waits_for_space(prefix: &str) {
    let workspace = Workspace::new().await;
    let network = prepare_network(&workspace, |_| {});
    for directory in ["devnet/allocations", "devnet/config"] {
        fs::remove_dir_all(workspace.get_path(directory)).unwrap();
    }
    let arguments = "host --topology devnet/topology.toml --host zone-0 --data-dir devnet --network network.json";
    assert_waits_for_space(&workspace, arguments, prefix, &network.nodes[0].node.metrics_url).await;
}

async fn assert_replica_waits_for_space(prefix: &str, has_key: bool) {
    let workspace = Workspace::new().await;
    prepare_network(&workspace, |_| {});
    if has_key {
        workspace.run_command("keygen --key replica/keys/node.key").await;
    }
    let [rpc_address, _, metrics_address] = list_addresses(&workspace, 0);
    let arguments = format!(
        "replica --network network.json --data-dir replica --rpc-address {rpc_address} --metrics-address {metrics_address}"
    );
    assert_waits_for_space(&workspace, &arguments, prefix, &format!("http://{metrics_address}")).await;
}

#[tokio::test]
async fn a_host_waits_for_space_for_its_configuration() {
    assert_host_waits_for_space("devnet/config").await;
}

#[tokio::test]
async fn a_host_waits_for_space_for_its_links_to_allocations() {
    assert_host_waits_for_space("devnet/allocations").await;
}

#[tokio::test]
async fn a_host_waits_for_space_for_its_pid_file() {
    assert_host_waits_for_space("devnet/zone-0.pid").await;
}

#[tokio::test]
async fn a_replica_waits_for_space_for_its_configuration() {
    assert_replica_waits_for_space("replica", true).await;
}

#[tokio::test]
async fn a_replica_waits_for_space_for_its_key() {
    assert_replica_waits_for_space("replica/keys", false).await;
}

#[tokio::test]
async fn a_replica_waits_for_space_for_its_pid_file() {
    assert_replica_waits_for_space("replica/keys/node.pid", true).await;
}
