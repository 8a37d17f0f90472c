//! Power losses, lost and full disks, pruning and wrong clocks.

use std::sync::Arc;
use std::time::Duration;

use interlane_network::Direction;
use interlane_primitives::Hash;
use interlane_runtime::simulation::Simulation;
use interlane_validator::{Config, StartError};
use interlane_wire::base::{ChainFilter, GetBaseStatus, GetCheckpoint, GetSettlementSnapshot};
use interlane_wire::log::ConsensusMessage;

use crate::cluster::{Cluster, HOSTS, assert_refused, follow_from_genesis};

const LATEST_CHECKPOINT: GetCheckpoint =
    GetCheckpoint { height: None, chains: ChainFilter::All, known_registry_hash: Hash::ZERO };

#[test]
fn f25_power_losses_of_all_validators_around_a_snapshot_lose_nothing_finalized() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        for (snapshot_height, delay_us) in [(256, 0), (512, 500), (768, 60_000)] {
            cluster.order_slot().await;
            cluster.commit_root(Hash::ZERO).await;
            cluster.wait_until(|view| view.finalized().header.height == snapshot_height).await;
            simulation.sleep(Duration::from_micros(delay_us)).await;
            HOSTS.iter().for_each(|host| simulation.cut_power(host));
            cluster.start_all_validators().await;
        }
        for index in 0..4 {
            let blocks = cluster.replay_blocks(index).await;
            assert_eq!(blocks.iter().flat_map(|block| &block.body.commitments).count(), 3);
        }
    });
}

#[test]
fn f25_validator_with_a_full_disk_turns_unready_and_recovers() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        simulation.set_disk_full(HOSTS[0], true);
        cluster.finalize_blocks(300).await;
        assert!(cluster.validators[&0].0.get_readiness().is_err());
        simulation.set_disk_full(HOSTS[0], false);
        cluster.wait_until_ready().await;
        cluster.replay_blocks(0).await;
    });
}

#[test]
fn validator_with_an_old_disk_offers_no_checkpoint_until_it_has_caught_up() {
    Simulation::run(3, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        cluster.finalize_blocks(10).await;
        let image = simulation.copy_disk(HOSTS[0]);
        cluster.order_slot().await;
        cluster.finalize_blocks(100).await;
        simulation.restore_disk(HOSTS[0], &image);
        HOSTS[1..].iter().for_each(|peer| simulation.set_link_blocked(peer, HOSTS[0], true));
        cluster.start_validator(0).await;
        simulation.sleep(Duration::from_millis(500)).await;
        assert_refused(cluster.call(0, &LATEST_CHECKPOINT).await, "catching up");

        simulation.heal_partitions();
        cluster.wait_until_ready().await;
        assert_eq!(cluster.call(0, &LATEST_CHECKPOINT).await.unwrap().chains[1].record, cluster.get_record());
    });
}

#[test]
fn retention_respects_the_floor_and_an_empty_validator_joins_despite_a_lying_peer() {
    Simulation::run(4, |simulation| async move {
        let config = Config { retention_ms: Some(1), ..Config::default() };
        let mut cluster = Cluster::start_with_retention(simulation.clone(), config).await;
        // Snapshots are downloaded from the peer with the lowest id first.
        let liar = (1..4).min_by_key(|&index| cluster.keys.validators[index].id()).unwrap();
        cluster.validators[&liar].1.intercept_responses::<GetSettlementSnapshot>(
            Direction::Outgoing,
            |_, mut snapshot| {
                let mut state = snapshot.state.to_vec();
                *state.last_mut()? = 1;
                snapshot.state = state.into();
                Some(snapshot)
            },
        );
        cluster.order_slot().await;
        cluster.finalize_blocks(1800).await;
        assert_eq!(cluster.call(1, &GetBaseStatus).await.unwrap().earliest_height, 0);
        cluster.set_max_archived_height(u64::MAX);
        cluster.finalize_blocks(300).await;
        assert!(follow_from_genesis(&cluster.client).next().await.is_err());

        simulation.wipe_disk(HOSTS[0]);
        for _ in 0..2 {
            simulation.cut_power(HOSTS[0]);
            cluster.start_validator(0).await;
            cluster.wait_until_ready().await;
        }
        assert!(cluster.call(0, &GetBaseStatus).await.unwrap().earliest_height > 1024);
        // With one validator down, the commitment of the input from before the snapshot needs the new one's vote.
        simulation.kill_process(HOSTS[liar]);
        assert_eq!(cluster.commit_root(Hash::ZERO).await.block_number, 1);
    });
}

/// Drops finalize votes for `delay_ms`, kills every validator, and prepares two for a forced rejoin with empty disks.
pub async fn halt_after_notarization(cluster: &Cluster, delay_ms: u64) {
    let is_finalize_vote =
        |message: &ConsensusMessage| matches!(message, ConsensusMessage::Vote(bytes) if bytes[0] == 2);
    for (_, network) in cluster.validators.values() {
        network.intercept_requests(Direction::Outgoing, move |_, message| {
            (!is_finalize_vote(&message)).then_some(message)
        });
    }
    cluster.simulation.sleep(Duration::from_millis(delay_ms)).await;
    HOSTS.iter().for_each(|host| cluster.simulation.kill_process(host));
    for host in &HOSTS[2..] {
        cluster.simulation.wipe_disk(host);
        cluster.simulation.start_process(host).open_key_directory().unwrap().write_file("force-rejoin", b"").unwrap();
    }
}

#[test]
fn forced_rejoin_resumes_a_log_whose_highest_certificate_is_a_notarization() {
    Simulation::run(7, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        for delay_ms in [60, 110, 160, 400] {
            cluster.finalize_blocks(200).await;
            halt_after_notarization(&cluster, delay_ms).await;
            cluster.start_all_validators().await;
        }
    });
}

#[test]
fn one_wrong_clock_neither_moves_block_time_nor_stops_the_chain() {
    Simulation::run(5, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        for offset_ms in [3_600_000, 400, -3_600_000] {
            cluster.validators[&0].1.runtime().set_clock_offset_ms(offset_ms);
            cluster.finalize_blocks(40).await;
            let error_ms =
                cluster.feed.view().head().header.timestamp_ms.abs_diff(simulation.runtime().get_unix_time_ms());
            assert!(
                error_ms <= cluster.keys.genesis.parameters.max_clock_skew_ms,
                "block time is off by {error_ms} ms"
            );
            assert_eq!(cluster.validators[&0].0.get_readiness().is_ok(), offset_ms > 0, "offset_ms is {offset_ms}");
        }
    });
}

#[test]
fn data_directory_of_another_network_is_refused() {
    Simulation::run(6, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        cluster.keys.genesis.timestamp_ms += 1;
        let network = cluster.start_endpoint(HOSTS[0], &cluster.keys.validators[0]);
        let result = interlane_validator::start(&network, Arc::new(cluster.keys.genesis), Config::default()).await;
        assert!(matches!(result, Err(StartError::WrongNetwork { .. })));
    });
}
