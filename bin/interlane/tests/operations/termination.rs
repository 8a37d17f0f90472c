//! A planned stop must reach each node as SIGTERM, because a killed node can repeat the logs of a filter.

use std::{
    io::Read,
    os::unix::{fs::symlink, process::ExitStatusExt},
    path::PathBuf,
    process::{Command, Stdio},
};

use interlane_launcher::{
    PidFile, PreparedNode,
    local::{Devnet, LocalSpec},
    monitoring::fetch_metrics,
    supervise_nodes,
};
use rustix::process::Signal;

use crate::{
    program::{Workspace, send_signal, wait_until},
    rules::prepare_network,
};

fn install_recorder(workspace: &Workspace) -> PathBuf {
    let path = workspace.get_path("recorder");
    symlink(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/record_termination.sh"), &path).unwrap();
    symlink(&workspace.program, path.with_added_extension("program")).unwrap();
    path
}

fn assert_terminated(node: &PreparedNode) {
    assert!(node.config_path.with_added_extension("terminated").exists(), "{} was not terminated", node.name);
}

#[tokio::test]
async fn a_supervisor_terminates_its_nodes_and_waits_for_their_exit() {
    let workspace = Workspace::new().await;
    let nodes = Vec::from_iter(prepare_network(&workspace, |_| {}).nodes.into_iter().take(2).map(|node| node.node));
    let termination = async {
        for node in &nodes {
            wait_until(async || fetch_metrics(&node.metrics_url).await).await;
        }
    };
    supervise_nodes(&install_recorder(&workspace), &nodes, termination).await;
    nodes.iter().for_each(assert_terminated);
}

#[tokio::test]
async fn a_devnet_terminates_its_nodes_and_kills_a_paused_one() {
    let workspace = Workspace::new().await;
    let spec = LocalSpec { base_port: workspace.ports.base_port(), rollup_loads: vec![1.0], ..LocalSpec::default() };
    let devnet =
        Devnet::start(&install_recorder(&workspace), &workspace.get_path("devnet"), &spec, None).await.unwrap();
    let nodes = Vec::from_iter(devnet.processes.iter().map(|process| process.node.clone()));
    let paused_pid = devnet.processes[0].pid;
    send_signal(paused_pid, Signal::STOP);
    devnet.stop().await;
    nodes[1..].iter().for_each(assert_terminated);
    assert!(!PathBuf::from(format!("/proc/{paused_pid}")).exists());
}

#[tokio::test]
async fn a_devnet_that_is_stopped_during_its_start_terminates_its_nodes() {
    let workspace = Workspace::new().await;
    // With such blocks, no operator is ready before the termination.
    let spec = LocalSpec { base_port: workspace.ports.base_port(), block_time_ms: 60_000, ..LocalSpec::default() };
    let directory = workspace.get_path("devnet");
    let config_path = directory.join("config/operator-0.toml");
    let termination = wait_until(async || std::fs::metadata(directory.join("keys/operator-0/node.pid")).map(|_| ()));
    let recorder = install_recorder(&workspace);
    let devnet = Devnet::start_until(&recorder, &directory, &spec, None, termination).await;
    assert!(devnet.unwrap().is_none());
    assert!(config_path.with_added_extension("terminated").exists());
}

#[tokio::test]
async fn the_holder_of_a_pid_file_gets_sigkill_only_if_sigterm_does_not_end_it() {
    let directory = tempfile::tempdir().unwrap();
    for (script, expected) in [("", Signal::TERM), ("trap '' TERM;", Signal::KILL)] {
        let path = directory.path().join(expected.as_raw().to_string());
        let mut child = Command::new("sh")
            .args(["-c", &format!("{script} echo; exec sleep 600")])
            .stdin(PidFile::acquire(&path).unwrap())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        std::fs::write(&path, child.id().to_string()).unwrap();
        PidFile::kill_holder(&path).await;
        assert_eq!(child.wait().unwrap().signal(), Some(expected.as_raw()));
    }
}
