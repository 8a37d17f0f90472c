//! The default of `rollup.state_memory_bytes` for the nodes that one command starts.

use interlane_launcher::{files, has_chains, monitoring::fetch_metrics};

use crate::{
    devnet::start_devnet,
    program::{Workspace, wait_until},
    rules::prepare_network,
};

async fn fetch_limit_bytes(metrics_url: &str) -> u64 {
    let parse_limit = |line: &str| line.strip_prefix("interlane_state_memory_limit_bytes ")?.parse().ok();
    wait_until(async || fetch_metrics(metrics_url).await?.lines().find_map(parse_limit).ok_or("no limit".to_owned()))
        .await
}

/// Checks that the limits of the nodes at `metrics_urls` add up to three times that of a single node.
async fn assert_divided_limits(metrics_urls: Vec<&String>) {
    let (expected, mut actual) = (3 * *interlane_rollup::DEFAULT_STATE_MEMORY_BYTES as u64, 0);
    for url in metrics_urls {
        actual += fetch_limit_bytes(url).await;
    }
    assert!((expected - 1024..=expected).contains(&actual), "sum of the limits: expected {expected}, actual {actual}");
}

#[tokio::test]
async fn a_devnet_divides_the_default_limit_among_its_nodes() {
    let workspace = Workspace::new().await;
    let (_devnet, client, _) = start_devnet(&workspace, "--rollups 2").await;
    let nodes = client.network().nodes.iter().filter(|node| has_chains(node.role));
    assert_divided_limits(nodes.map(|node| node.metrics_url.as_ref().unwrap()).collect()).await;
}

#[tokio::test]
async fn a_host_divides_the_default_limit_among_its_nodes_and_keeps_a_configured_one() {
    let workspace = Workspace::new().await;
    let mut network = prepare_network(&workspace, |_| {});
    let mut moved_nodes = std::mem::take(&mut network.topology.hosts[1].nodes);
    network.topology.hosts[0].nodes.append(&mut moved_nodes);
    let nodes = network.nodes.iter().filter(|node| node.zone < 2 && has_chains(node.node.role));
    let metrics_urls = Vec::from_iter(nodes.map(|node| &node.node.metrics_url));
    let mut start_host = |state_memory_bytes| {
        network.topology.settings.rollup.state_memory_bytes = state_memory_bytes;
        files::write_toml(&workspace.get_path("topology.toml"), &network.topology).unwrap();
        workspace.start_daemon("host --topology topology.toml --host zone-0 --data-dir devnet --network network.json")
    };
    let host = start_host(None);
    assert_divided_limits(metrics_urls.clone()).await;
    drop(host);
    wait_until(async || fetch_metrics(metrics_urls[0]).await.err().ok_or("the node is running")).await;
    let _host = start_host(Some(1 << 40));
    assert_eq!(fetch_limit_bytes(metrics_urls[0]).await, 1 << 40);
}
