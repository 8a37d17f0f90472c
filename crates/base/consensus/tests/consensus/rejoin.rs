//! Rejoins while a peer is dead or silent, lies, or has lost its data too.

use std::time::Duration;

use commonware_codec::DecodeExt;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::sha256::Digest;
use interlane_network::Direction;
use interlane_runtime::simulation::{DiskImage, Simulation};
use interlane_wire::log::{ConsensusMessage, GetHighestCertificate, GetReceivedVotes};

use crate::cluster::{BLOCK_TIME, Cluster, FOLLOWER_HOST, HOSTS, TIMEOUT};
use crate::{assert_survives_restart, read_tip_within_view, request_forced_rejoin};

#[test]
fn forced_rejoin_needs_no_answer_of_a_dead_peer() {
    Simulation::run(12, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        simulation.kill_process(HOSTS[3]);
        cluster.logs.remove(&3);
        for step in 0..12 {
            let image = simulation.copy_disk(HOSTS[0]);
            cluster.wait_for_agreement().await;
            let committed = read_tip_within_view(&simulation, &cluster, 2 * step).await;
            HOSTS.iter().for_each(|host| simulation.kill_process(host));
            match step % 4 {
                0 => simulation.restore_machine(HOSTS[0], &image),
                1 => simulation.restore_disk(HOSTS[0], &image),
                2 => simulation.wipe_disk(HOSTS[0]),
                _ => simulation.restore_machine(HOSTS[0], &DiskImage::default()),
            }
            request_forced_rejoin(&simulation, 0);
            // A forced replica may repeat a view above the survivors' certificates, in which nothing is final.
            cluster.forget_votes();
            for index in 0..3 {
                cluster.start_replica(index).await;
            }
            cluster.wait_for_agreement().await;
            cluster.assert_committed(&committed).await;
        }
    });
}

#[test]
fn a_replica_with_an_empty_disk_does_not_count_as_a_survivor() {
    Simulation::run(13, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        simulation.kill_process(HOSTS[3]);
        cluster.read_header(2, cluster.logs[&2].get_tip_index() + 20).await;
        simulation.kill_process(HOSTS[2]);
        HOSTS[..2].iter().for_each(|host| simulation.restore_machine(host, &DiskImage::default()));
        request_forced_rejoin(&simulation, 0);
        for index in [3, 1, 0] {
            cluster.start_replica(index).await;
            simulation.sleep(Duration::from_secs(1)).await;
        }
        simulation.sleep(TIMEOUT).await;
        assert!(!cluster.logs[&0].is_voting());
    });
}

#[test]
fn a_forced_rejoin_outlasts_restarts_and_ends_once_the_log_has_resumed() {
    Simulation::run(22, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        for delay_ms in [1, 20, 100, 200, 300, 500, 1_000] {
            let committed = read_tip_within_view(&simulation, &cluster, 0).await;
            HOSTS.iter().for_each(|host| simulation.kill_process(host));
            for index in [0, 1] {
                simulation.wipe_disk(HOSTS[index]);
                request_forced_rejoin(&simulation, index);
            }
            cluster.forget_votes();
            for index in 0..HOSTS.len() {
                cluster.start_replica(index).await;
            }
            simulation.sleep(Duration::from_millis(delay_ms)).await;
            assert_survives_restart(&mut cluster, &committed).await;
            cluster.wait_for_agreement().await;
            for network in cluster.networks.values() {
                assert!(!network.runtime().open_key_directory().unwrap().contains_entry("force-rejoin").unwrap());
            }
        }
    });
}

/// Leaves replica `index` as a restore of only its key and its data directory does, and requests a forced rejoin.
fn force_rejoin_without_vote_mark(simulation: &Simulation, index: usize) {
    let directory = simulation.start_process(HOSTS[index]).open_key_directory().unwrap();
    directory.list_files().unwrap().iter().for_each(|name| directory.remove_file(name).unwrap());
    request_forced_rejoin(simulation, index);
}

// Expected to fail: HALT-19 in `docs/known-issues.md`.
#[test]
#[should_panic(expected = "HALT-19")]
fn replicas_with_current_journals_and_no_vote_marks_resume_when_forced() {
    Simulation::run(20, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        for step in 0..15 {
            let committed = read_tip_within_view(&simulation, &cluster, 2 * step).await;
            cluster.start_follower(0).await;
            HOSTS.iter().for_each(|host| simulation.kill_process(host));
            (step as usize % 2..HOSTS.len()).for_each(|index| force_rejoin_without_vote_mark(&simulation, index));
            for index in 0..HOSTS.len() {
                cluster.start_replica(index).await;
            }
            simulation.sleep(TIMEOUT).await;
            assert!(cluster.logs.values().all(|log| log.is_voting()), "HALT-19: the forced replicas do not vote");
            cluster.wait_for_agreement().await;
            cluster.assert_committed(&committed).await;
        }
    });
}

#[test]
fn an_empty_list_of_received_votes_does_not_make_an_old_journal_current() {
    Simulation::run(23, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        HOSTS.iter().for_each(|host| simulation.kill_process(host));
        let images = HOSTS.map(|host| simulation.copy_disk(host));
        for index in 0..3 {
            cluster.start_replica(index).await;
        }
        let committed = cluster.read_header(2, cluster.logs[&2].get_tip_index() + 20).await;
        HOSTS.iter().for_each(|host| simulation.kill_process(host));
        cluster.forget_votes();
        // Replica 2 has no record of received votes, as after an upgrade from `8b6a3d3`, and stops after it has answered.
        cluster.start_replica(2).await;
        let survivor = &cluster.networks[&2];
        survivor.intercept_responses::<GetReceivedVotes>(Direction::Outgoing, |_, _| Some(Vec::new()));
        survivor.intercept_responses::<GetHighestCertificate>(Direction::Outgoing, |_, _| None);
        survivor.intercept_requests(Direction::Outgoing, |_, _: ConsensusMessage| None);
        for index in [0, 1] {
            simulation.restore_machine(HOSTS[index], &images[index]);
            force_rejoin_without_vote_mark(&simulation, index);
        }
        for index in [0, 1, 3] {
            cluster.start_replica(index).await;
        }
        simulation.sleep(Duration::from_secs(1)).await;
        simulation.kill_process(HOSTS[2]);
        simulation.sleep(TIMEOUT).await;
        assert!(!cluster.logs[&0].is_voting() && !cluster.logs[&1].is_voting(), "the old journals count as current");
        assert_survives_restart(&mut cluster, &committed).await;
    });
}

#[test]
fn an_old_journal_without_a_vote_mark_does_not_count_as_a_survivor() {
    for is_informed_peer_running in [false, true] {
        Simulation::run(21, |simulation| async move {
            let mut cluster = Cluster::start(simulation.clone()).await;
            // Only replica 2 keeps a record of what follows.
            HOSTS.iter().for_each(|host| simulation.kill_process(host));
            let images = HOSTS.map(|host| simulation.copy_disk(host));
            for index in 0..3 {
                cluster.start_replica(index).await;
            }
            let committed = cluster.read_header(2, cluster.logs[&2].get_tip_index() + 20).await;
            HOSTS.iter().for_each(|host| simulation.kill_process(host));
            for index in [0, 1] {
                simulation.restore_machine(HOSTS[index], &images[index]);
                force_rejoin_without_vote_mark(&simulation, index);
            }
            cluster.forget_votes();
            if !is_informed_peer_running {
                for index in [0, 1, 3] {
                    cluster.start_replica(index).await;
                }
                simulation.sleep(TIMEOUT).await;
                assert!(!cluster.logs[&0].is_voting() && !cluster.logs[&1].is_voting());
                [0, 1].into_iter().for_each(|index| request_forced_rejoin(&simulation, index));
            }
            assert_survives_restart(&mut cluster, &committed).await;
        });
    }
}

/// Empties the first `empty_count` replicas, restores the others from disk images, and starts all beside a follower.
fn restore_all_replicas(empty_count: usize) {
    Simulation::run(16, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        let mut old_images = HOSTS.map(|host| simulation.copy_disk(host));
        old_images[..empty_count].fill_with(DiskImage::default);
        let committed = cluster.read_header(2, cluster.logs[&2].get_tip_index() + 20).await;
        cluster.start_follower(2).await;
        HOSTS.iter().for_each(|host| simulation.kill_process(host));
        let current_images = HOSTS.map(|host| simulation.copy_disk(host));
        HOSTS.iter().zip(&old_images).for_each(|(host, image)| simulation.restore_machine(host, image));
        cluster.forget_votes();
        for index in 0..HOSTS.len() {
            cluster.start_replica(index).await;
        }
        simulation.sleep(Duration::from_secs(10)).await;
        for log in cluster.logs.values() {
            assert!(log.get_tip_index() < committed.log_index, "the replicas have committed a second history");
        }

        HOSTS.iter().zip(&current_images).for_each(|(host, image)| simulation.restore_machine(host, image));
        cluster.forget_votes();
        assert_survives_restart(&mut cluster, &committed).await;
    });
}

#[test]
fn restored_replicas_that_all_answer_learn_of_their_votes_from_a_follower() {
    restore_all_replicas(0);
    restore_all_replicas(1);
}

#[test]
fn empty_replicas_learn_from_a_follower_that_the_network_is_not_new() {
    restore_all_replicas(HOSTS.len());
}

#[test]
fn restored_replicas_wait_for_a_follower_that_answers_late() {
    Simulation::run(18, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        let images = HOSTS.map(|host| simulation.copy_disk(host));
        let committed = cluster.read_header(2, cluster.logs[&2].get_tip_index() + 20).await;
        cluster.start_follower(2).await;
        simulation.set_isolated(FOLLOWER_HOST, true);
        HOSTS.iter().zip(&images).for_each(|(host, image)| simulation.restore_machine(host, image));
        simulation.sleep(Duration::from_secs(30)).await;
        cluster.forget_votes();
        for index in 0..HOSTS.len() {
            cluster.start_replica(index).await;
        }
        simulation.sleep(Duration::from_secs(15)).await;
        simulation.heal_partitions();
        simulation.sleep(Duration::from_secs(30)).await;
        for log in cluster.logs.values() {
            assert!(log.get_tip_index() < committed.log_index, "the replicas have committed a second history");
        }
    });
}

#[test]
fn a_silent_follower_delays_a_halted_log_by_a_bounded_time_and_no_return_to_a_running_one() {
    Simulation::run(19, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        simulation.set_isolated(FOLLOWER_HOST, true);
        for (stopped_count, timeout_s) in [(1, 5), (4, 23)] {
            HOSTS[..stopped_count].iter().for_each(|host| simulation.kill_process(host));
            simulation.sleep(Duration::from_secs(50)).await;
            for index in 0..stopped_count {
                cluster.start_replica(index).await;
            }
            simulation.wait_until(Duration::from_secs(timeout_s), || cluster.logs[&0].is_voting()).await;
            cluster.wait_for_agreement().await;
        }
    });
}

#[test]
fn a_follower_does_not_halt_replicas_that_have_all_lost_power() {
    Simulation::run(17, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        for step in 0..15 {
            let committed = read_tip_within_view(&simulation, &cluster, 2 * step).await;
            cluster.start_follower(step as usize % HOSTS.len()).await;
            HOSTS.iter().for_each(|host| simulation.cut_power(host));
            assert_survives_restart(&mut cluster, &committed).await;
        }
    });
}

/// What remembers the entries that a lying survivor hides.
#[derive(PartialEq)]
enum Evidence {
    VoteMark,
    Follower,
    Nothing,
}

/// Replicas 0 and 1 lose their data while replica 3 is behind. Replica 2 then claims to be as far behind.
fn force_rejoin_with_lying_survivor(evidence: Evidence) {
    Simulation::run(14, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        let (liar, image) = (cluster.networks[&2].node_id(), simulation.copy_disk(HOSTS[0]));
        let old_certificate =
            cluster.networks[&0].call(liar, &GetHighestCertificate(Default::default()), TIMEOUT).await.unwrap();
        simulation.kill_process(HOSTS[3]);
        cluster.read_header(2, cluster.logs[&2].get_tip_index() + 20).await;
        if evidence == Evidence::Follower {
            cluster.start_follower(2).await;
        }
        for index in [0, 1] {
            match evidence {
                Evidence::VoteMark if index == 0 => simulation.restore_disk(HOSTS[index], &image),
                _ => simulation.restore_machine(HOSTS[index], &DiskImage::default()),
            }
        }
        cluster.networks[&2].intercept_requests(Direction::Outgoing, |_, _: ConsensusMessage| None);
        cluster.networks[&2].intercept_responses::<GetHighestCertificate>(Direction::Outgoing, move |_, _| {
            Some(old_certificate.clone())
        });
        // The messages that are queued for the stopped replicas are dropped meanwhile.
        simulation.sleep(Duration::from_secs(10)).await;
        cluster.forget_votes();
        [0, 1].into_iter().for_each(|index| request_forced_rejoin(&simulation, index));
        for index in [0, 1, 3] {
            cluster.start_replica(index).await;
        }
        simulation.sleep(TIMEOUT).await;
        assert!(!cluster.logs[&0].is_voting(), "KNOWN-15: replica 0 votes in views that are final");
    });
}

#[test]
fn a_vote_mark_or_a_follower_exposes_a_survivor_that_hides_finalizations() {
    force_rejoin_with_lying_survivor(Evidence::VoteMark);
    force_rejoin_with_lying_survivor(Evidence::Follower);
}

// Expected to fail: KNOWN-15 in `docs/known-issues.md`.
#[test]
#[should_panic(expected = "KNOWN-15")]
fn a_survivor_with_the_only_record_of_a_finalization_cannot_hide_it() {
    force_rejoin_with_lying_survivor(Evidence::Nothing);
}

// Expected to fail: KNOWN-15 in `docs/known-issues.md`.
#[test]
#[should_panic(expected = "KNOWN-15")]
fn a_restored_proposer_whose_vote_reached_only_a_silent_peer_does_not_vote_again() {
    Simulation::run(15, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        let mut proposer = cluster.proposer.subscribe();
        proposer.changed().await.unwrap();
        let index = *proposer.borrow();
        simulation.sleep(BLOCK_TIME / 2).await;
        let image = simulation.copy_disk(HOSTS[index]);
        let receiver = cluster.networks[&((index + 1) % 4)].clone();
        let (sender, has_proposal) = tokio::sync::watch::channel(false);
        receiver.intercept_requests(Direction::Incoming, move |_, message: ConsensusMessage| {
            if let ConsensusMessage::Vote(bytes) = &message {
                sender.send_modify(|value| {
                    *value |= matches!(Vote::<Scheme, Digest>::decode(bytes.clone()), Ok(Vote::Notarize(_)))
                });
            }
            Some(message)
        });
        [2, 3].into_iter().for_each(|offset| simulation.kill_process(HOSTS[(index + offset) % 4]));
        simulation.wait_until(TIMEOUT, || *has_proposal.borrow()).await;
        simulation.kill_process(HOSTS[(index + 1) % 4]);
        simulation.restore_machine(HOSTS[index], &image);
        cluster.forget_votes();
        for offset in [0, 2, 3] {
            cluster.start_replica((index + offset) % 4).await;
        }
        simulation.sleep(Duration::from_secs(3)).await;
        assert!(
            !cluster.logs[&index].is_voting(),
            "KNOWN-15: the proposer has forgotten its vote, and votes in that view"
        );
    });
}
