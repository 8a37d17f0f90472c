//! The log under crashes, power losses, and lost, old or full disks.

mod catch_up;
mod certificate_gossip;
mod cluster;
mod handovers;
mod rejoin;
mod slow_views;
mod suppressed_votes;
mod vote_syncs;

use std::time::Duration;

use cluster::{BLOCK_TIME, Cluster, HOSTS};
use interlane_primitives::{CertificateVerifier, Hash, Hashable, Header, LogCertificate, NetworkId, codec};
use interlane_runtime::simulation::{LinkConfig, Simulation};
use rand::Rng;

#[test]
fn f05_certificate_needs_a_quorum_of_distinct_signers_on_this_header_and_network() {
    Simulation::run(1, |simulation| async move {
        let cluster = Cluster::start(simulation).await;
        // From view 128 on, the signed integers take two bytes.
        let entry = cluster.logs[&0].wait_for_entry(130).await;
        let (hash, bytes) = (entry.block.header.compute_hash(), entry.certificate.unwrap());
        let verifier = CertificateVerifier::new(NetworkId::default(), &cluster.list_validators());
        verifier.verify(hash, &bytes).unwrap();

        assert!(verifier.verify(entry.block.header.log_parent_hash, &bytes).is_err());
        let other_network = CertificateVerifier::new(NetworkId(Hash::repeat_byte(1)), &cluster.list_validators());
        assert!(other_network.verify(hash, &bytes).is_err());
        let alterations: [fn(&mut LogCertificate); 4] = [
            |certificate| certificate.signatures.truncate(2),
            |certificate| certificate.signatures[1] = certificate.signatures[0],
            |certificate| certificate.signatures[2].0 = 4,
            |certificate| certificate.view += 1,
        ];
        for alter in alterations {
            let mut certificate = codec::decode(&bytes).unwrap();
            alter(&mut certificate);
            assert!(verifier.verify(hash, &codec::encode(&certificate)).is_err());
            assert!(cluster.logs[&0].skip_to_entry(&entry.block.header, &codec::encode(&certificate)).is_err());
        }
    });
}

#[test]
fn timeouts_grow_until_slow_proposals_fit_and_shrink_afterwards() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        *cluster.build_duration.lock() = Duration::from_secs(2);
        cluster.wait_for_agreement().await;
        simulation.kill_process(HOSTS[3]);
        cluster.logs.remove(&3);
        cluster.start_replica(0).await;
        cluster.wait_for_agreement().await;

        *cluster.build_duration.lock() = Duration::ZERO;
        cluster.start_replica(3).await;
        cluster.wait_for_agreement().await;
        simulation.sleep(Duration::from_secs(3)).await;
        simulation.set_isolated(HOSTS[1], true);
        assert!(cluster.measure_max_interval_ms(0).await < 600);
    });
}

#[test]
fn proposer_with_an_old_disk_does_not_vote_twice_in_its_view() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        let mut proposer = cluster.proposer.subscribe();
        proposer.changed().await.unwrap();
        let index = *proposer.borrow();
        simulation.sleep(BLOCK_TIME / 2).await;
        let image = simulation.copy_disk(HOSTS[index]);
        // The vote stays in the network, so the view is still open when the proposer comes back.
        simulation.set_isolated(HOSTS[index], true);
        simulation.sleep(BLOCK_TIME).await;
        simulation.restore_disk(HOSTS[index], &image);
        cluster.start_replica(index).await;
        simulation.sleep(Duration::from_secs(1)).await;
        assert!(!cluster.logs[&index].is_voting());

        simulation.heal_partitions();
        cluster.wait_for_agreement().await;
    });
}

#[test]
fn proposer_restored_with_its_vote_mark_does_not_vote_twice_in_its_view() {
    Simulation::run(6, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        let mut proposer = cluster.proposer.subscribe();
        proposer.changed().await.unwrap();
        let index = *proposer.borrow();
        simulation.sleep(BLOCK_TIME / 2).await;
        let image = simulation.copy_disk(HOSTS[index]);
        // The others receive the proposal but not each other's votes, so the view stays open.
        for source in HOSTS.iter().filter(|&&host| host != HOSTS[index]) {
            HOSTS.iter().for_each(|destination| simulation.set_link_blocked(source, destination, true));
        }
        simulation.sleep(BLOCK_TIME).await;
        simulation.restore_machine(HOSTS[index], &image);
        cluster.start_replica(index).await;
        HOSTS.iter().for_each(|source| simulation.set_link_blocked(source, HOSTS[index], false));
        simulation.sleep(Duration::from_secs(1)).await;
        assert!(!cluster.logs[&index].is_voting());

        simulation.heal_partitions();
        cluster.wait_for_agreement().await;
    });
}

#[test]
fn restored_replica_does_not_vote_twice_after_the_only_peers_that_answer_have_lost_power() {
    Simulation::run(9, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        for step in 0..10 {
            read_tip_within_view(&simulation, &cluster, 3 * step).await;
            let image = simulation.copy_disk(HOSTS[0]);
            simulation.sleep(Duration::from_millis(200)).await;
            simulation.set_isolated(HOSTS[3], true);
            HOSTS[1..3].iter().for_each(|host| simulation.cut_power(host));
            simulation.restore_machine(HOSTS[0], &image);
            for index in 0..3 {
                cluster.start_replica(index).await;
            }
            simulation.sleep(Duration::from_secs(3)).await;
            assert!(!cluster.logs[&0].is_voting());
            simulation.heal_partitions();
            cluster.wait_for_agreement().await;
        }
    });
}

/// Gives the vote mark of replica `index` another creation time than the recorded one, as a copy of its files has.
fn mark_as_copy(simulation: &Simulation, index: usize) {
    let directory = simulation.start_process(HOSTS[index]).open_key_directory().unwrap();
    let name = directory.list_files().unwrap().into_iter().find(|name| name.starts_with("vote-mark")).unwrap();
    directory.write_manifest(&format!("origin-of-{name}.v1"), &Some(1_u128)).unwrap();
}

/// Restores replicas 0 and 1 to a time when replica 3 was down, and starts all three while replica 2 is isolated.
fn restore_two_replicas(are_files_copied: bool, has_follower: bool) {
    Simulation::run(10, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        simulation.kill_process(HOSTS[3]);
        simulation.sleep(Duration::from_secs(1)).await;
        let images = [0, 1].map(|index| simulation.copy_disk(HOSTS[index]));
        let committed = cluster.read_header(2, cluster.logs[&2].get_tip_index() + 10).await;
        if has_follower {
            cluster.start_follower(2).await;
        }
        simulation.set_isolated(HOSTS[2], true);
        for (index, image) in images.iter().enumerate() {
            simulation.restore_machine(HOSTS[index], image);
            if are_files_copied {
                mark_as_copy(&simulation, index);
            }
        }
        cluster.forget_votes();
        for index in [0, 1, 3] {
            cluster.start_replica(index).await;
        }
        simulation.sleep(Duration::from_secs(10)).await;
        let rival = cluster.logs[&3].get_entry(committed.log_index).await;
        assert!(rival.is_none(), "LOSS-10: the restored replicas have committed a second history");
        simulation.heal_partitions();
        HOSTS.iter().for_each(|host| simulation.kill_process(host));
        for index in [0, 1] {
            request_forced_rejoin(&simulation, index);
        }
        assert_survives_restart(&mut cluster, &committed).await;
    });
}

#[test]
fn two_replicas_restored_from_copied_files_commit_no_second_history() {
    restore_two_replicas(true, false);
}

#[test]
fn two_replicas_restored_from_disk_images_learn_of_their_votes_from_a_follower() {
    restore_two_replicas(false, true);
}

#[test]
fn two_replicas_restored_from_disk_images_wait_for_a_survivor_that_starts_late() {
    Simulation::run(20, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        simulation.kill_process(HOSTS[3]);
        simulation.sleep(Duration::from_secs(1)).await;
        let images = [0, 1].map(|index| simulation.copy_disk(HOSTS[index]));
        let committed = cluster.read_header(2, cluster.logs[&2].get_tip_index() + 10).await;
        simulation.kill_process(HOSTS[2]);
        HOSTS.iter().zip(&images).for_each(|(host, image)| simulation.restore_machine(host, image));
        simulation.sleep(Duration::from_secs(30)).await;
        cluster.forget_votes();
        for (index, delay_s) in [(0, 0), (1, 0), (3, 15), (2, 30)] {
            cluster.start_replica(index).await;
            simulation.sleep(Duration::from_secs(delay_s)).await;
        }
        assert!(!cluster.logs[&0].is_voting() && !cluster.logs[&1].is_voting());
        assert!(cluster.logs[&3].get_tip_index() <= committed.log_index);
    });
}

// Expected to fail: LOSS-10 in `docs/known-issues.md`.
#[test]
#[should_panic(expected = "LOSS-10")]
fn two_replicas_restored_from_disk_images_commit_no_second_history() {
    restore_two_replicas(false, false);
}

#[test]
fn replicas_with_copied_files_resume_once_all_answer_or_when_forced() {
    Simulation::run(11, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        let committed = cluster.wait_for_agreement().await;
        (0..4).for_each(|index| mark_as_copy(&simulation, index));
        assert_survives_restart(&mut cluster, &committed).await;

        simulation.kill_process(HOSTS[3]);
        cluster.logs.remove(&3);
        mark_as_copy(&simulation, 0);
        request_forced_rejoin(&simulation, 0);
        cluster.start_replica(0).await;
        cluster.wait_for_agreement().await;
    });
}

/// Returns the newest committed header, 200 microseconds times `step` after the next proposal is due.
async fn read_tip_within_view(simulation: &Simulation, cluster: &Cluster, step: u64) -> Header {
    cluster.proposer.subscribe().changed().await.unwrap();
    simulation.sleep(BLOCK_TIME + Duration::from_micros(200 * step)).await;
    let (&replica, log) = cluster.logs.iter().max_by_key(|(_, log)| log.get_tip_index()).unwrap();
    cluster.read_header(replica, log.get_tip_index()).await
}

/// Restarts every replica, and checks that all still have `committed`.
async fn assert_survives_restart(cluster: &mut Cluster, committed: &Header) {
    for index in 0..HOSTS.len() {
        cluster.start_replica(index).await;
    }
    cluster.wait_for_agreement().await;
    cluster.assert_committed(committed).await;
}

fn request_forced_rejoin(simulation: &Simulation, index: usize) {
    simulation
        .start_process(&cluster::format_host(index))
        .open_key_directory()
        .unwrap()
        .write_file("force-rejoin", b"")
        .unwrap();
}

#[test]
fn two_replicas_with_empty_disks_halt_until_forced_and_then_keep_every_committed_entry() {
    Simulation::run(7, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        for step in 0..40 {
            let committed = read_tip_within_view(&simulation, &cluster, step as u64).await;
            let lost_replicas = [step % 4, (step + 1 + step / 4 % 2) % 4];
            lost_replicas.iter().for_each(|&index| simulation.wipe_disk(HOSTS[index]));
            for index in lost_replicas {
                cluster.start_replica(index).await;
            }
            simulation.sleep(Duration::from_secs(1)).await;
            assert!(lost_replicas.iter().all(|index| !cluster.logs[index].is_voting()));

            HOSTS.iter().for_each(|host| simulation.kill_process(host));
            lost_replicas.iter().for_each(|&index| request_forced_rejoin(&simulation, index));
            assert_survives_restart(&mut cluster, &committed).await;
        }
    });
}

#[test]
fn a_quorum_with_empty_disks_cannot_be_forced_to_rejoin() {
    Simulation::run(8, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        HOSTS[..3].iter().for_each(|host| simulation.wipe_disk(host));
        for index in 0..3 {
            request_forced_rejoin(&simulation, index);
            cluster.start_replica(index).await;
        }
        simulation.sleep(Duration::from_secs(10)).await;
        assert!((0..3).all(|index| !cluster.logs[&index].is_voting()));
    });
}

#[test]
fn replica_with_an_empty_disk_waits_for_a_quorum_of_peers_and_then_replaces_a_dead_one() {
    Simulation::run(3, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        let committed = cluster.wait_for_agreement().await;
        simulation.wipe_disk(HOSTS[0]);
        simulation.set_link_blocked(HOSTS[1], HOSTS[0], true);
        cluster.start_replica(0).await;
        simulation.sleep(Duration::from_secs(2)).await;
        cluster.assert_committed(&committed).await;
        assert!(!cluster.logs[&0].is_voting());

        simulation.heal_partitions();
        cluster.wait_for_agreement().await;
        simulation.kill_process(HOSTS[1]);
        cluster.logs.remove(&1);
        cluster.wait_for_agreement().await;
    });
}

#[test]
fn f25_power_loss_of_all_replicas_at_any_point_of_a_view_loses_no_committed_entry() {
    Simulation::run(4, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        for step in 0..30 {
            let committed = read_tip_within_view(&simulation, &cluster, step).await;
            HOSTS.iter().for_each(|host| simulation.cut_power(host));
            assert_survives_restart(&mut cluster, &committed).await;
        }
    });
}

#[test]
fn f25_replicas_with_full_disks_wait_and_resume() {
    Simulation::run(5, |simulation| async move {
        let cluster = Cluster::start(simulation.clone()).await;
        HOSTS[..2].iter().for_each(|host| simulation.set_disk_full(host, true));
        simulation.sleep(Duration::from_secs(2)).await;
        let stalled_index = cluster.logs[&3].get_tip_index();
        simulation.sleep(Duration::from_secs(2)).await;
        assert_eq!(cluster.logs[&3].get_tip_index(), stalled_index);
        HOSTS.iter().for_each(|host| simulation.set_disk_full(host, false));
        cluster.wait_for_agreement().await;
    });
}

#[test]
fn random_disk_faults_on_lossy_links_cause_no_conflicting_vote() {
    let seed_count = std::env::var("INTERLANE_SEED_COUNT").map_or(3, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        Simulation::run(seed, |simulation| async move {
            let jitter = Duration::from_millis(20);
            simulation.set_default_link(LinkConfig {
                jitter,
                loss_ratio: 0.01,
                reset_ratio: 0.002,
                ..LinkConfig::default()
            });
            let mut cluster = Cluster::start(simulation.clone()).await;
            let mut rng = simulation.runtime().create_rng();
            let mut committed = Vec::new();
            for _ in 0..8 {
                let index = rng.random_range(0..4);
                let image = simulation.copy_disk(HOSTS[index]);
                simulation.sleep(Duration::from_millis(rng.random_range(0..150))).await;
                match rng.random_range(0..4) {
                    0 => simulation.kill_process(HOSTS[index]),
                    1 => simulation.cut_power(HOSTS[index]),
                    2 => simulation.wipe_disk(HOSTS[index]),
                    _ => simulation.restore_disk(HOSTS[index], &image),
                }
                cluster.start_replica(index).await;
                committed.push(cluster.wait_for_agreement().await);
            }
            for header in &committed {
                cluster.assert_committed(header).await;
            }
        });
    }
}

#[test]
fn a_replica_that_returns_just_before_its_view_causes_no_timeout() {
    Simulation::run(1, |simulation| async move {
        // Two peers hear from the returning replica later than the third, and may skip its view meanwhile.
        for peer in &HOSTS[2..] {
            simulation.set_link(
                HOSTS[0],
                peer,
                LinkConfig { latency: Duration::from_millis(10), ..LinkConfig::default() },
            );
        }
        let mut cluster = Cluster::start(simulation.clone()).await;
        for outage_ms in (800..960).step_by(5) {
            simulation.kill_process(HOSTS[0]);
            simulation.sleep(Duration::from_millis(outage_ms)).await;
            cluster.start_replica(0).await;
            let interval_ms = cluster.measure_max_interval_ms(1).await;
            assert!(interval_ms < 100, "block interval of {interval_ms} ms after an outage of {outage_ms} ms");
        }
    });
}

#[test]
fn a_proposal_that_reaches_two_replicas_too_late_costs_only_the_leader_timeout() {
    Simulation::run(1, |simulation| async move {
        let cluster = Cluster::start(simulation.clone()).await;
        let mut proposer = cluster.proposer.subscribe();
        proposer.changed().await.unwrap();
        let index = *proposer.borrow();
        for offset in [2, 3] {
            let link = LinkConfig { latency: Duration::from_millis(170), ..LinkConfig::default() };
            simulation.set_link(HOSTS[index], HOSTS[(index + offset) % 4], link);
        }
        let interval_ms = cluster.measure_max_interval_ms((index + 1) % 4).await;
        assert!((200..300).contains(&interval_ms), "block interval of {interval_ms} ms");
    });
}
