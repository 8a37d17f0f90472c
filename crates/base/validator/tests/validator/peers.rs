//! Validators that have moved or cannot be reached, and peers that flood one.

use std::sync::Arc;
use std::time::Duration;

use interlane_follower::BaseClient;
use interlane_network::Network;
use interlane_primitives::{ApprovedChange, Hashable, RegistryChange, RegistryOperation};
use interlane_runtime::simulation::{LinkConfig, Simulation};
use interlane_wire::base::{ChainFilter, GetHeaders, PostChange};

use crate::cluster::{Cluster, HOSTS, TIMEOUT};

const SECOND: Duration = Duration::from_secs(1);

/// Stops validator `index`, changes its address, and starts it there with only its key directory.
async fn move_validator(cluster: &mut Cluster, index: usize) {
    cluster.simulation.wipe_disk(HOSTS[index]);
    let (key, address) = (cluster.keys.validators[index].clone(), format!("moved-{index}:1"));
    let sequence = cluster.feed.view().registry().change_count;
    let operations = vec![RegistryOperation::SetAddress { node: key.id(), address: address.clone() }];
    let change = RegistryChange { sequence, operations };
    let signatures = cluster.keys.governors.iter().map(|key| key.sign_hash(cluster.keys.id(), change.compute_hash()));
    cluster.broadcast(&PostChange(ApprovedChange { signatures: signatures.collect(), change }));
    cluster.wait_until(|view| view.finalized().registry.change_count > sequence).await;
    start_at_new_address(cluster, index).await;
    cluster.wait_until_ready().await;
}

async fn start_at_new_address(cluster: &mut Cluster, index: usize) {
    let (runtime, key) = (cluster.simulation.start_process(HOSTS[index]), cluster.keys.validators[index].clone());
    let network = Network::from_genesis(&runtime, &cluster.keys.genesis, Some(key));
    network.listen(&format!("moved-{index}:1")).unwrap();
    let handle =
        interlane_validator::start(&network, Arc::new(cluster.keys.genesis.clone()), cluster.config.clone()).await;
    cluster.validators.insert(index, (handle.unwrap(), network));
}

/// Starts a client on `host` that is given only the genesis.
fn start_client(cluster: &Cluster, host: &str) -> BaseClient {
    let network = Network::from_genesis(&cluster.simulation.start_process(host), &cluster.keys.genesis, None);
    BaseClient::new(&network, &cluster.keys.genesis).unwrap()
}

#[test]
fn moved_validators_are_found_through_any_one_node_or_the_stored_registry() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        let operator = cluster.start_endpoint("operator-0", &cluster.keys.operator);
        let _view = BaseClient::new(&operator, &cluster.keys.genesis).unwrap().watch_latest(ChainFilter::All).await;
        for index in 0..3 {
            move_validator(&mut cluster, index).await;
        }
        start_client(&cluster, "through-validator").fetch_latest_state(&ChainFilter::All).await.unwrap();
        move_validator(&mut cluster, 3).await;
        start_client(&cluster, "through-operator").fetch_latest_state(&ChainFilter::All).await.unwrap();

        simulation.sleep(SECOND).await;
        ["operator-0", "through-operator"].iter().for_each(|host| simulation.wipe_disk(host));
        assert!(start_client(&cluster, "without-peer").fetch_latest_state(&ChainFilter::All).await.is_err());
        start_client(&cluster, "through-operator").fetch_latest_state(&ChainFilter::All).await.unwrap();
        simulation.wipe_disk(HOSTS[0]);
        start_at_new_address(&mut cluster, 0).await;
        cluster.wait_until_ready().await;
    });
}

#[test]
fn confirmed_block_is_fetched_although_two_trailing_validators_answer_first() {
    for is_one_silent in [false, true] {
        Simulation::run(3, |simulation| async move {
            let mut cluster = Cluster::start(simulation.clone()).await;
            let create_link = |ms| LinkConfig { latency: Duration::from_millis(ms), ..LinkConfig::default() };
            // Validators 0 and 1 learn of each block last, and their answers reach the client first.
            for near_host in &HOSTS[..2] {
                HOSTS.iter().for_each(|host| simulation.set_link(host, near_host, create_link(40)));
            }
            HOSTS[2..].iter().for_each(|host| simulation.set_link(host, "auditor", create_link(100)));
            simulation.set_link_blocked(HOSTS[3], "auditor", is_one_silent);
            let client = start_client(&cluster, "auditor");
            for _ in 0..10 {
                cluster.finalize_blocks(100).await;
                let confirmed_height = cluster.feed.view().finalized().header.height;
                let height = client.fetch_confirmed_state(&ChainFilter::All).await.unwrap().header.block().height;
                assert!(height >= confirmed_height, "height is {height}, confirmed_height is {confirmed_height}");
            }
        });
    }
}

#[test]
fn unreachable_validator_does_not_delay_a_start_after_a_power_loss() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        cluster.finalize_blocks(10).await;
        simulation.set_isolated(HOSTS[3], true);
        HOSTS[..3].iter().for_each(|host| simulation.cut_power(host));
        let start_node = |index| {
            let client = start_client(&cluster, &format!("node-{index}"));
            simulation.runtime().spawn(async move {
                let view = client.watch_latest(ChainFilter::All).await.get_view();
                client.fetch_headers(view.finalized().to_ref(), 5).await.unwrap();
            })
        };
        let nodes: Vec<_> = (0..12).map(start_node).collect();
        simulation.sleep(Duration::from_millis(100)).await;
        for index in 0..3 {
            cluster.start_validator(index).await;
        }
        let handles: Vec<_> = (0..3).map(|index| cluster.validators[&index].0.clone()).collect();
        simulation.wait_until(2 * SECOND, || handles.iter().all(|handle| handle.get_readiness().is_ok())).await;
        simulation.runtime().timeout(SECOND / 2, futures::future::try_join_all(nodes)).await.unwrap().unwrap();
    });
}

#[test]
fn validator_whose_votes_reach_no_peer_is_not_ready() {
    Simulation::run(3, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        let (handle, network) = cluster.validators[&0].clone();
        cluster.keys.validators[1..].iter().for_each(|peer| network.set_address(peer.id(), "nowhere:1"));
        cluster.finalize_blocks(20).await;
        assert!(handle.get_readiness().unwrap_err().contains("votes reach 0 other validators"));
    });
}

#[test]
fn flood_of_queries_from_one_peer_does_not_delay_another() {
    Simulation::run(4, |simulation| async move {
        let cluster = Cluster::start(simulation.clone()).await;
        let (validator, last) = (cluster.keys.validators[0].id(), cluster.feed.view().finalized().to_ref());
        let request = GetHeaders { last, count: 1 };
        simulation.set_job_delay(HOSTS[0], Duration::from_millis(10));
        let _flood: Vec<_> = (0..2000).map(|_| cluster.network.call(validator, &request, TIMEOUT)).collect();
        simulation.sleep(Duration::from_millis(50)).await;
        let unregistered = Network::from_genesis(&simulation.start_process("auditor"), &cluster.keys.genesis, None);
        for peer in [unregistered, cluster.start_endpoint("operator-0", &cluster.keys.operator)] {
            peer.call(validator, &request, Duration::from_millis(100)).await.unwrap();
        }
    });
}
