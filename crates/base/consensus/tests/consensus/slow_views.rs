//! The log keeps advancing with large proposals, after many failed views, and with a leader that delays its successor.

use std::sync::atomic::Ordering;
use std::time::Duration;

use interlane_network::Direction;
use interlane_primitives::limits::MAX_BODY_BYTES;
use interlane_runtime::simulation::{LinkConfig, Simulation};
use interlane_wire::log::{BackfillMessage, BlockMessage, ConsensusMessage, GetReceivedVotes};

use crate::cluster::{Cluster, HOSTS};

#[test]
fn the_largest_proposal_is_committed_over_narrow_links() {
    Simulation::run(1, |simulation| async move {
        let cluster = Cluster::start(simulation.clone()).await;
        HOSTS.iter().for_each(|host| simulation.set_bandwidth(host, Some(100_000_000)));
        cluster.padding_bytes.store(MAX_BODY_BYTES - 1024, Ordering::Relaxed);
        let tip_index = cluster.logs[&0].get_tip_index();
        for index in tip_index + 1..=tip_index + 4 {
            cluster.read_header(0, index).await;
        }
    });
}

#[test]
fn the_log_resumes_within_one_view_of_the_longest_timeouts() {
    Simulation::run(2, |simulation| async move {
        let cluster = Cluster::start(simulation.clone()).await;
        for outage_seconds in [2, 5, 10, 30, 60, 65, 70, 300] {
            *cluster.build_duration.lock() = Duration::from_secs(1000);
            simulation.sleep(Duration::from_secs(outage_seconds)).await;
            *cluster.build_duration.lock() = Duration::ZERO;
            let start = simulation.runtime().now();
            cluster.wait_for_agreement().await;
            let delay = simulation.runtime().now() - start;
            assert!(delay < Duration::from_secs(outage_seconds.min(8)), "{delay:?} after {outage_seconds} s");
            simulation.sleep(Duration::from_secs(3)).await;
        }
    });
}

#[test]
fn a_peer_that_repeats_the_query_of_its_start_does_not_keep_the_timeouts_short() {
    Simulation::run(4, |simulation| async move {
        let cluster = Cluster::start(simulation.clone()).await;
        HOSTS[..2].iter().for_each(|host| simulation.set_isolated(host, true));
        simulation.sleep(Duration::from_secs(30)).await;
        *cluster.build_duration.lock() = Duration::from_secs(1);
        simulation.heal_partitions();
        let (network, validators) = (cluster.networks[&0].clone(), cluster.list_validators());
        cluster.networks[&0].runtime().spawn(async move {
            for &peer in validators[1..].iter().cycle() {
                network.call(peer, &GetReceivedVotes(Default::default()), Duration::from_secs(1)).await.ok();
                network.runtime().sleep(Duration::from_millis(50)).await;
            }
        });
        cluster.wait_for_agreement().await;
    });
}

#[test]
fn a_leader_that_delays_its_successor_leaves_a_majority_of_correct_leaders() {
    for victim in 1..4 {
        Simulation::run(3, |simulation| async move {
            simulation.set_default_link(LinkConfig { latency: Duration::from_millis(20), ..LinkConfig::default() });
            let cluster = Cluster::start(simulation.clone()).await;
            let victim_id = cluster.networks[&victim].node_id();
            cluster.networks[&0].intercept_requests(Direction::Outgoing, move |peer, message: BlockMessage| {
                (peer != victim_id).then_some(message)
            });
            cluster.networks[&0].intercept_requests(Direction::Outgoing, |_, _: BackfillMessage| None);
            cluster.networks[&0].intercept_requests(Direction::Outgoing, move |peer, message: ConsensusMessage| {
                (peer != victim_id).then_some(message)
            });
            simulation.sleep(Duration::from_secs(10)).await;
            let (start, mut turn_counts) = (simulation.runtime().now(), [0; 4]);
            let tip_index = cluster.logs[&1].get_tip_index();
            for index in tip_index..tip_index + 300 {
                turn_counts[cluster.read_header(1, index).await.height as usize] += 1;
            }
            assert!(turn_counts[0] <= 101, "{turn_counts:?}");
            assert!(simulation.runtime().now() - start < Duration::from_secs(30));
        });
    }
}
