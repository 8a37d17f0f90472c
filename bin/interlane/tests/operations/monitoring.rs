//! What a node reports, and what it does if its log cannot be written.

use std::io::Read;
use std::process::Stdio;

use interlane_launcher::monitoring::{fetch_metrics, fetch_readiness};
use interlane_rpc_types::Role;

use crate::program::{Daemon, Workspace, wait_until};
use crate::rules::prepare_network;

pub async fn fetch_metric(metrics_url: &str, name: &str) -> Result<f64, String> {
    let parse_value = |line: &str| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok();
    fetch_metrics(metrics_url).await?.lines().find_map(parse_value).ok_or_else(|| format!("{name} is missing"))
}

pub async fn wait_until_above(metrics_url: &str, name: &str, minimum: f64) -> f64 {
    wait_until(async || {
        let value = fetch_metric(metrics_url, name).await?;
        if value > minimum { Ok(value) } else { Err(format!("{name} is {value}")) }
    })
    .await
}

#[tokio::test]
async fn validators_finalize_blocks_and_terminate_while_their_standard_error_is_a_full_pipe() {
    let workspace = Workspace::new().await;
    let network = prepare_network(&workspace, |_| {});
    let validators = Vec::from_iter(network.nodes.iter().map(|node| &node.node).filter(|node| node.role == Role::Base));
    let daemons = Vec::from_iter(validators.iter().map(|node| {
        let mut command = workspace.create_command(&format!("node --config devnet/config/{}.toml", node.name));
        Daemon(command.env("RUST_LOG", "trace").stderr(Stdio::piped()).spawn().unwrap())
    }));
    for node in &validators {
        wait_until_above(&node.metrics_url, "interlane_node_dropped_log_lines_total", 0.0).await;
    }
    let (metrics_url, name) = (&validators[0].metrics_url, "interlane_base_finalized_height");
    let height = wait_until_above(metrics_url, name, 0.0).await;
    wait_until_above(metrics_url, name, height + 20.0).await;
    for mut daemon in daemons {
        assert!(daemon.terminate().success());
    }
}

#[tokio::test]
async fn a_node_names_the_peers_that_it_cannot_connect_to() {
    let workspace = Workspace::new().await;
    let network = prepare_network(&workspace, |_| {});
    let mut validators = network.nodes.iter().map(|node| &node.node).filter(|node| node.role == Role::Base);
    let (node, absent_peer) = (validators.next().unwrap(), validators.next().unwrap());
    let mut command = workspace.create_command(&format!("node --config devnet/config/{}.toml", node.name));
    let mut daemon = Daemon(command.stderr(Stdio::piped()).spawn().unwrap());
    let expected = format!("{} (Connection refused", absent_peer.peer_address);
    wait_until(async || match fetch_readiness(&node.metrics_url, node.id).await {
        Err(reason) if reason.contains(&expected) => Ok(()),
        readiness => Err(readiness),
    })
    .await;
    assert!(daemon.terminate().success());
    let mut log = String::new();
    daemon.0.stderr.take().unwrap().read_to_string(&mut log).unwrap();
    let is_warning =
        |line: &&str| line.contains("cannot connect to a peer") && line.contains(&absent_peer.peer_address);
    assert_eq!(log.lines().filter(is_warning).count(), 1, "{log}");
}
