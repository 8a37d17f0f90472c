//! Steps of the validators' wall clocks.

use std::ops::Range;
use std::time::Duration;

use interlane_follower::BaseClient;
use interlane_network::Network;
use interlane_runtime::simulation::{START_TIME_MS, Simulation};
use interlane_settlement::testing::TestNetwork;

use crate::cluster::{Cluster, HOSTS, TIMEOUT};

const HOUR_MS: i64 = 3_600_000;

fn set_clock_offsets(cluster: &Cluster, indexes: Range<usize>, offset_ms: i64) {
    indexes.for_each(|index| cluster.validators[&index].1.runtime().set_clock_offset_ms(offset_ms));
}

/// Returns how far the newest block's timestamp is ahead of the true time.
fn get_lead_ms(cluster: &Cluster) -> i64 {
    cluster.validators[&3].0.get_head().timestamp_ms as i64 - cluster.simulation.runtime().get_unix_time_ms() as i64
}

/// Returns the number of entries that the log commits in the next `seconds`.
async fn count_entries(cluster: &Cluster, seconds: u64) -> u64 {
    let log_index = cluster.validators[&3].0.get_head().log_index;
    cluster.simulation.sleep(Duration::from_secs(seconds)).await;
    cluster.validators[&3].0.get_head().log_index - log_index
}

/// Starts the nodes for which a starting validator would wait.
fn start_followers(cluster: &Cluster) -> Vec<BaseClient> {
    let TestNetwork { genesis, sequencers, verifiers, operator, .. } = &cluster.keys;
    Vec::from_iter(sequencers.iter().chain(verifiers).chain([operator]).map(|key| {
        let host = genesis.registry.addresses[&key.id()].split(':').next().unwrap();
        BaseClient::new(&cluster.start_endpoint(host, key), genesis).unwrap()
    }))
}

#[test]
fn short_step_of_a_quorum_of_clocks_neither_moves_block_time_nor_halts_the_log() {
    Simulation::run(1, |simulation| async move {
        let cluster = Cluster::start(simulation).await;
        for (validator_count, offset_ms) in [(3, HOUR_MS), (4, HOUR_MS), (4, 5_000), (4, -HOUR_MS)] {
            set_clock_offsets(&cluster, 0..validator_count, offset_ms);
            assert!(count_entries(&cluster, 3).await >= 25, "offset_ms is {offset_ms}");
            assert!(get_lead_ms(&cluster) <= 0, "offset_ms is {offset_ms}");
            set_clock_offsets(&cluster, 0..4, 0);
            assert!(count_entries(&cluster, 1).await >= 18, "offset_ms is {offset_ms}");
            assert!(get_lead_ms(&cluster).abs() < 200, "offset_ms is {offset_ms}");
        }
    });
}

#[test]
fn lasting_step_moves_block_time_and_the_log_goes_on_until_corrected_clocks_catch_up() {
    Simulation::run(2, |simulation| async move {
        let cluster = Cluster::start(simulation.clone()).await;
        set_clock_offsets(&cluster, 0..4, 10_000);
        assert!(count_entries(&cluster, 21).await >= 400);
        assert!(get_lead_ms(&cluster) > 9_800);

        set_clock_offsets(&cluster, 0..4, 0);
        assert!(count_entries(&cluster, 5).await >= 45);
        cluster.validators.values().for_each(|(handle, _)| handle.get_readiness().unwrap());
        simulation.wait_until(Duration::from_secs(16), || get_lead_ms(&cluster) <= 500).await;
        assert!(count_entries(&cluster, 1).await >= 16);
    });
}

/// The clocks are corrected `correction_delay_s` after the start.
fn check_block_time_after_a_start_with_clocks_ahead(offset_ms: i64, correction_delay_s: u64) {
    Simulation::run(6, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        for validator_count in [3, 4] {
            HOSTS[..validator_count].iter().for_each(|host| simulation.kill_process(host));
            for (index, host) in HOSTS[..validator_count].iter().enumerate() {
                let network = cluster.start_endpoint(host, &cluster.keys.validators[index]);
                network.runtime().set_clock_offset_ms(offset_ms);
                let handle =
                    interlane_validator::start(&network, cluster.keys.genesis.clone().into(), Default::default()).await;
                cluster.validators.insert(index, (handle.unwrap(), network));
            }
            simulation.sleep(Duration::from_secs(correction_delay_s)).await;
            set_clock_offsets(&cluster, 0..4, 0);
            let entry_count = count_entries(&cluster, 10).await;
            assert!(get_lead_ms(&cluster).abs() < 200, "WRONG-10: block time leads with {validator_count} clocks");
            assert!(entry_count >= 50);
        }
    });
}

#[test]
fn clocks_that_are_briefly_ahead_at_the_start_do_not_move_block_time() {
    check_block_time_after_a_start_with_clocks_ahead(HOUR_MS, 15);
}

#[test]
fn validators_that_start_with_clocks_ahead_accept_the_blocks_of_a_correct_one_at_once() {
    Simulation::run(7, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        let _followers = start_followers(&cluster);
        HOSTS[..3].iter().for_each(|host| simulation.kill_process(host));
        for (index, host) in HOSTS[..3].iter().enumerate() {
            let network = cluster.start_endpoint(host, &cluster.keys.validators[index]);
            network.runtime().set_clock_offset_ms(HOUR_MS);
            let handle =
                interlane_validator::start(&network, cluster.keys.genesis.clone().into(), Default::default()).await;
            cluster.validators.insert(index, (handle.unwrap(), network));
        }
        assert!(count_entries(&cluster, 10).await >= 10);
        assert!(get_lead_ms(&cluster) <= 0);
    });
}

#[test]
fn clocks_that_are_briefly_ahead_at_the_first_start_do_not_move_block_time() {
    Simulation::run(6, |simulation| async move {
        let mut keys = TestNetwork::new(2);
        keys.genesis.timestamp_ms = START_TIME_MS;
        let mut validators = Vec::new();
        for (host, key) in HOSTS.iter().zip(&keys.validators) {
            let network = Network::from_genesis(&simulation.start_process(host), &keys.genesis, Some(key.clone()));
            network.listen(&keys.genesis.registry.addresses[&key.id()]).unwrap();
            network.runtime().set_clock_offset_ms(HOUR_MS);
            let handle = interlane_validator::start(&network, keys.genesis.clone().into(), Default::default()).await;
            validators.push((handle.unwrap(), network));
        }
        simulation.sleep(Duration::from_secs(15)).await;
        validators.iter().for_each(|(_, network)| network.runtime().set_clock_offset_ms(0));
        simulation.sleep(Duration::from_secs(10)).await;
        let lead_ms = validators[0].0.get_head().timestamp_ms.abs_diff(simulation.runtime().get_unix_time_ms());
        assert!(lead_ms < 200, "block time differs by {lead_ms} ms");
    });
}

#[test]
fn clocks_that_are_one_minute_ahead_at_the_start_do_not_move_block_time() {
    check_block_time_after_a_start_with_clocks_ahead(60_000, 15);
}

#[test]
fn clocks_that_are_ahead_for_less_time_than_their_offset_do_not_move_block_time() {
    check_block_time_after_a_start_with_clocks_ahead(15_000, 8);
}

// Expected to fail: WRONG-10 in `docs/known-issues.md`.
#[test]
#[should_panic(expected = "WRONG-10")]
fn clocks_that_are_ahead_for_longer_than_their_offset_do_not_move_block_time() {
    check_block_time_after_a_start_with_clocks_ahead(15_000, 15);
}

#[test]
fn network_that_was_stopped_for_hours_resumes_at_the_true_time() {
    Simulation::run(3, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        HOSTS.iter().for_each(|host| simulation.cut_power(host));
        simulation.sleep(Duration::from_secs(3 * 3600)).await;
        cluster.start_all_validators().await;
        assert!(get_lead_ms(&cluster).abs() < 200);
    });
}

/// Restarts `validator_count` validators after a stop that makes them wait 20 s for the clocks. The first has lost its
/// disk, so every view needs the other three.
fn check_resumption_after_the_wait_for_the_clocks(validator_count: usize) {
    for seed in 0..3 {
        Simulation::run(seed, |simulation| async move {
            let mut cluster = Cluster::start(simulation.clone()).await;
            let _followers = start_followers(&cluster);
            HOSTS[..validator_count].iter().for_each(|host| simulation.kill_process(host));
            simulation.wipe_disk(HOSTS[0]);
            simulation.sleep(Duration::from_secs(30)).await;
            for index in 0..validator_count {
                cluster.start_validator(index).await;
            }
            let start_ms = simulation.runtime().get_unix_time_ms();
            let has_resumed = || cluster.validators[&3].0.get_head().timestamp_ms > start_ms;
            simulation.wait_until(TIMEOUT, has_resumed).await;
            let delay_ms = simulation.runtime().get_unix_time_ms() - start_ms;
            assert!((20_000..22_000).contains(&delay_ms), "delay_ms is {delay_ms} with seed {seed}");
        });
    }
}

#[test]
fn wait_for_the_clocks_does_not_lengthen_the_timeouts_of_starting_validators() {
    check_resumption_after_the_wait_for_the_clocks(4);
}

#[test]
fn wait_for_the_clocks_does_not_lengthen_the_timeouts_of_running_peers() {
    check_resumption_after_the_wait_for_the_clocks(2);
}

#[test]
fn validator_whose_clock_is_behind_is_not_ready_until_it_is_corrected() {
    Simulation::run(4, |simulation| async move {
        let cluster = Cluster::start(simulation.clone()).await;
        set_clock_offsets(&cluster, 0..1, -2_000);
        // The second wait exceeds the confirmation of the step, so that its correction is a forward step.
        for seconds in [1, 21] {
            simulation.sleep(Duration::from_secs(seconds)).await;
            assert!(cluster.validators[&0].0.get_readiness().unwrap_err().contains("clock is behind"));
            (1..4).for_each(|index| cluster.validators[&index].0.get_readiness().unwrap());
        }
        set_clock_offsets(&cluster, 0..1, 0);
        simulation.sleep(Duration::from_secs(1)).await;
        cluster.validators[&0].0.get_readiness().unwrap();
    });
}

#[test]
fn vote_waits_for_a_slightly_early_timestamp() {
    Simulation::run(5, |simulation| async move {
        let cluster = Cluster::start(simulation.clone()).await;
        simulation.kill_process(HOSTS[1]);
        set_clock_offsets(&cluster, 0..1, -560);
        assert!(count_entries(&cluster, 5).await >= 45);
    });
}
