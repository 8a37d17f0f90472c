//! Changes of the validator set, with faults at and around the boundary.

use std::time::Duration;

use commonware_consensus::simplex::types::Vote;
use interlane_consensus::{LOG_DIRECTORY, Log};
use interlane_primitives::{ConsensusParameters, Header, LogCertificate, codec};
use interlane_runtime::simulation::{DiskImage, LinkConfig, Simulation};
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::cluster::{BLOCK_TIME, Cluster, REPLICA_COUNT, TIMEOUT, format_host};
use crate::request_forced_rejoin;

impl Cluster {
    /// Starts the missing ones of `members` as candidates, and waits until each could vote in a new epoch.
    async fn prepare_members(&mut self, members: &[usize]) {
        self.set_candidates(members);
        for &replica in members {
            if !self.logs.contains_key(&replica) {
                self.start_replica(replica).await;
            }
        }
        let is_ready = |replica| self.logs[replica].is_ready_for_handover();
        self.simulation.wait_until(TIMEOUT, || members.iter().all(is_ready)).await;
    }

    /// Waits until `members` vote in `epoch` and agree on a new entry. Returns the last header of the previous epoch.
    async fn wait_for_epoch(&self, epoch: u64, members: &[usize]) -> Header {
        let is_in_epoch = |log: &Log| log.is_voting() && log.handovers().epochs().get_epoch(epoch).is_some();
        let has_voted = |&replica: &usize| self.has_voted(replica, epoch) && is_in_epoch(&self.logs[&replica]);
        let have_voted = || members.iter().all(has_voted);
        self.simulation.wait_until(TIMEOUT, have_voted).await;
        let log = &self.logs[&members[0]];
        let last_header = log.handovers().epochs().list_handovers(epoch, 1).remove(0).header;
        let newest = self.read_header(members[0], log.get_tip_index().max(last_header.log_index) + 5).await;
        for &replica in members {
            assert_eq!(self.read_header(replica, last_header.log_index).await, last_header);
            assert_eq!(self.read_header(replica, newest.log_index).await, newest);
        }
        last_header
    }

    /// Hands over to `members`, and returns the time between the entries around the boundary.
    pub async fn hand_over(&mut self, members: &[usize]) -> u64 {
        self.prepare_members(members).await;
        let last_header = self.wait_for_epoch(self.plan_handover(members), members).await;
        self.read_header(members[0], last_header.log_index + 1).await.timestamp_ms - last_header.timestamp_ms
    }

    pub fn stop_replica(&mut self, replica: usize) {
        self.simulation.kill_process(&format_host(replica));
        self.logs.remove(&replica);
    }
}

#[test]
fn validators_are_added_removed_and_replaced_without_a_pause() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        let sets: [&[usize]; 5] = [&[0, 1, 2, 3, 4], &[1, 2, 3, 4], &[1, 2, 3, 5], &[0, 4, 6, 7], &[0, 4, 6, 7]];
        for members in sets {
            let gap_ms = cluster.hand_over(members).await;
            assert!(gap_ms < 2 * BLOCK_TIME.as_millis() as u64, "the gap before {members:?} is {gap_ms} ms");
            for (replica, log) in &cluster.logs {
                assert_eq!(log.is_voting(), members.contains(replica), "replica {replica} with members {members:?}");
            }
        }
        [1, 2, 3, 5, 6].into_iter().for_each(|replica| cluster.stop_replica(replica));
        let newest = cluster.wait_for_agreement().await;
        // The newest member has the whole log, and each certificate is of its entry's epoch.
        for index in 1..=newest.log_index {
            let entry = cluster.logs[&7].wait_for_entry(index).await;
            if let Some(certificate) = entry.certificate {
                cluster.logs[&7].handovers().epochs().verify_header(&entry.block.header, &certificate).unwrap();
                assert_eq!(
                    codec::decode::<LogCertificate>(&certificate).unwrap().epoch,
                    entry.block.header.epoch.number
                );
            }
        }
    });
}

#[test]
fn a_dead_first_leader_does_not_lengthen_a_handover_to_the_leader_timeout() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        cluster.prepare_members(&[0, 1, 2, 3]).await;
        cluster.stop_replica(3);
        // Each validator is the first leader of one of four epochs.
        for _ in 0..4 {
            let last_header = cluster.wait_for_epoch(cluster.plan_handover(&[0, 1, 2, 3]), &[0, 1, 2]).await;
            let gap_ms =
                cluster.read_header(0, last_header.log_index + 1).await.timestamp_ms - last_header.timestamp_ms;
            assert!(gap_ms < 3 * BLOCK_TIME.as_millis() as u64, "the gap is {gap_ms} ms");
        }
    });
}

#[test]
fn epochs_of_one_entry_follow_each_other_and_leave_no_journals_behind() {
    Simulation::run(3, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        let mut measure_state_bytes = async |epoch_count| {
            let epoch = (0..epoch_count).map(|_| cluster.plan_handover(&[0, 1, 2, 3])).max().unwrap();
            cluster.wait_for_epoch(epoch, &[0, 1, 2, 3]).await;
            // A start writes an image of the whole state to one of two files, after its length.
            for _ in 0..2 {
                cluster.start_replica(0).await;
                cluster.wait_for_agreement().await;
            }
            let directory = cluster.networks[&0].runtime().open_directory(LOG_DIRECTORY).unwrap();
            let read_length =
                |name| u32::from_le_bytes(*directory.read_file(name).unwrap().unwrap().first_chunk().unwrap());
            ["journal-0.wal", "marshal-0.wal"].map(read_length)
        };
        let (first_bytes, last_bytes) = (measure_state_bytes(5).await, measure_state_bytes(200).await);
        let is_bounded = first_bytes.into_iter().zip(last_bytes).all(|(first, last)| last < 3 * first);
        assert!(is_bounded, "{first_bytes:?} bytes after 5 epochs, and {last_bytes:?} after 205");
    });
}

#[test]
fn a_power_loss_of_all_replicas_at_any_point_of_a_handover_halts_nothing() {
    Simulation::run(4, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        // From the proposal of the last entry to the first votes of the next epoch, whose members are all new.
        for step in (245..300).chain(510..550) {
            let members = if step % 2 == 1 { [4, 5, 6, 7] } else { [0, 1, 2, 3] };
            cluster.prepare_members(&members).await;
            cluster.proposer.subscribe().changed().await.unwrap();
            let epoch = cluster.plan_handover(&members);
            simulation.sleep(Duration::from_micros(200) * step).await;
            (0..REPLICA_COUNT).for_each(|replica| simulation.cut_power(&format_host(replica)));
            for replica in 0..REPLICA_COUNT {
                cluster.start_replica(replica).await;
            }
            cluster.wait_for_epoch(epoch, &members).await;
        }
    });
}

#[test]
fn a_replica_that_loses_its_disks_in_the_first_view_of_an_epoch_does_not_vote_twice() {
    Simulation::run(5, |simulation| async move {
        let (mut cluster, members) = (Cluster::start(simulation.clone()).await, [0, 1, 2, 3]);
        for step in 0..24 {
            cluster.prepare_members(&members).await;
            let images = members.map(|replica| simulation.copy_disk(&format_host(replica)));
            // The first view of the epoch gets votes and no certificate.
            let epoch = cluster.plan_handover(&members);
            let find_voter = || members.into_iter().find(|&replica| cluster.has_voted(replica, epoch));
            let victim = loop {
                match find_voter() {
                    Some(replica) => break replica,
                    None => simulation.sleep(Duration::from_micros(20)).await,
                }
            };
            let host = format_host(victim);
            cluster.stop_replica(victim);
            *cluster.is_vote_dropped.lock() = |_| true;
            match step % 3 {
                0 => simulation.wipe_disk(&host),
                1 => simulation.restore_disk(&host, &images[victim]),
                _ => simulation.restore_machine(&host, &DiskImage::default()),
            }
            cluster.start_replica(victim).await;
            simulation.sleep(Duration::from_secs(3)).await;
            assert!(!cluster.logs[&victim].is_voting(), "replica {victim} votes in step {step}");
            *cluster.is_vote_dropped.lock() = |_| false;
            cluster.wait_for_agreement().await;
        }
    });
}

#[test]
fn a_replica_that_was_down_wiped_or_restored_across_several_handovers_catches_up() {
    for mode in 0..5 {
        Simulation::run(6 + mode, |simulation| async move {
            let mut cluster = Cluster::start(simulation.clone()).await;
            let (host, image) = (format_host(3), simulation.copy_disk(&format_host(3)));
            cluster.hand_over(&[0, 1, 2, 3]).await;
            cluster.stop_replica(3);
            match mode {
                0 => {}
                1 => simulation.wipe_disk(&host),
                2 => simulation.restore_disk(&host, &image),
                3 => simulation.restore_machine(&host, &image),
                _ => simulation.restore_machine(&host, &DiskImage::default()),
            }
            for others in [[1, 2, 4], [2, 4, 5], [4, 5, 6]] {
                cluster.prepare_members(&others).await;
                cluster.wait_for_epoch(cluster.plan_handover(&[&others[..], &[3]].concat()), &others).await;
            }
            // No other validator of the genesis is left.
            (0..3).for_each(|replica| cluster.stop_replica(replica));
            cluster.start_replica(3).await;
            cluster.wait_for_agreement().await;
            cluster.stop_replica(4);
            cluster.wait_for_agreement().await;
            assert_eq!(cluster.read_header(3, 1).await, cluster.read_header(5, 1).await);
        });
    }
}

#[test]
fn a_forced_rejoin_resumes_an_epoch_that_has_no_certificate() {
    Simulation::run(11, |simulation| async move {
        let (mut cluster, members) = (Cluster::start(simulation.clone()).await, [4, 5, 6, 7]);
        cluster.prepare_members(&members).await;
        for replica in [4, 5] {
            cluster.stop_replica(replica);
            simulation.restore_machine(&format_host(replica), &DiskImage::default());
        }
        let epoch = cluster.plan_handover(&members);
        simulation.sleep(Duration::from_secs(1)).await;
        for replica in [4, 5] {
            cluster.start_replica(replica).await;
        }
        simulation.sleep(TIMEOUT).await;
        assert!(!cluster.has_voted(4, epoch) && !cluster.has_voted(5, epoch));
        for replica in [4, 5] {
            request_forced_rejoin(&simulation, replica);
            cluster.start_replica(replica).await;
        }
        cluster.wait_for_epoch(epoch, &members).await;
    });
}

#[test]
fn a_last_entry_without_a_finalization_is_proposed_again_after_a_restart() {
    Simulation::run(12, |simulation| async move {
        let (mut cluster, members) = (Cluster::start(simulation.clone()).await, [0, 1, 2, 3]);
        *cluster.is_vote_dropped.lock() = |vote| matches!(vote, Vote::Finalize(_));
        let epoch = cluster.plan_handover(&members);
        simulation.sleep(Duration::from_secs(5)).await;
        assert!(cluster.logs.values().all(|log| log.handovers().epochs().get_newest().number == 0));
        members.into_iter().for_each(|replica| cluster.stop_replica(replica));
        *cluster.is_vote_dropped.lock() = |_| false;
        for replica in 0..3 {
            cluster.start_replica(replica).await;
        }
        cluster.wait_for_epoch(epoch, &members[..3]).await;
    });
}

#[test]
fn a_handover_in_an_abandoned_proposal_does_not_end_the_epoch() {
    Simulation::run(13, |simulation| async move {
        let cluster = Cluster::start(simulation.clone()).await;
        *cluster.is_vote_dropped.lock() = |vote| matches!(vote, Vote::Notarize(_));
        // Each validator in turn proposes a last entry.
        simulation.sleep(Duration::from_secs(1)).await;
        cluster.plan_handover(&[4, 5, 6, 7]);
        simulation.sleep(Duration::from_secs(20)).await;
        cluster.cancel_handover();
        *cluster.is_vote_dropped.lock() = |_| false;
        assert_eq!(cluster.wait_for_agreement().await.epoch.number, 0);
    });
}

/// Round trips of 80, 100 and 140 ms. With one of seven validators dead, every quorum spans all three regions.
#[test]
fn terms_keep_the_block_time_across_three_regions() {
    let measure_mean_interval_ms = |parameters: ConsensusParameters| {
        Simulation::run(14, |simulation| async move {
            let (mut cluster, members) = (Cluster::start(simulation.clone()).await, [0, 1, 2, 3, 4, 5, 6]);
            for (source, destination) in members.into_iter().flat_map(|source| members.map(|other| (source, other))) {
                let latency =
                    Duration::from_millis([[1, 40, 50], [40, 1, 70], [50, 70, 1]][source % 3][destination % 3]);
                let link = LinkConfig { latency, ..LinkConfig::default() };
                simulation.set_link(&format_host(source), &format_host(destination), link);
            }
            cluster.next_parameters = parameters;
            cluster.hand_over(&members).await;
            cluster.stop_replica(0);
            let first = cluster.wait_for_agreement().await;
            (cluster.read_header(1, first.log_index + 200).await.timestamp_ms - first.timestamp_ms) / 200
        })
    };
    let with_terms = ConsensusParameters::for_round_trip(140, BLOCK_TIME.as_millis() as u64);
    let [rotating_ms, terms_ms] =
        [ConsensusParameters { term_length: 1, ..with_terms }, with_terms].map(measure_mean_interval_ms);
    assert!(terms_ms < 75 && rotating_ms > 100, "intervals: {terms_ms} ms with terms, {rotating_ms} ms without");
}

/// `HANDOVER_SEEDS` raises the number of seeds.
#[test]
fn random_faults_around_handovers_cause_no_conflict_and_no_halt() {
    for seed in 0..std::env::var("HANDOVER_SEEDS").map_or(12, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        Simulation::run(seed, |simulation| async move {
            let (mut cluster, mut rng) = (Cluster::start(simulation.clone()).await, StdRng::seed_from_u64(seed));
            let latency = Duration::from_millis(rng.random_range(1..40));
            simulation.set_default_link(LinkConfig { latency, jitter: latency, ..LinkConfig::default() });
            let mut previous = vec![0, 1, 2, 3];
            for round in 0..6 {
                let member_count = rng.random_range(4..=7);
                let mut members = (0..REPLICA_COUNT).choose_multiple(&mut rng, member_count);
                members.shuffle(&mut rng);
                cluster.next_parameters.term_length = [1, 1, 3, 8][(seed as usize + round) % 4];
                cluster.prepare_members(&members).await;
                let is_voting = |replica: &usize| cluster.logs[replica].is_voting();
                simulation.wait_until(TIMEOUT, || previous.iter().all(is_voting)).await;
                let victim = *previous.iter().chain(&members).choose(&mut rng).unwrap();
                let (host, image) = (format_host(victim), simulation.copy_disk(&format_host(victim)));
                let epoch = cluster.plan_handover(&members);
                simulation.sleep(Duration::from_micros(rng.random_range(0..500_000))).await;
                let mut restarted = vec![victim];
                match rng.random_range(0..6) {
                    0 => simulation.kill_process(&host),
                    1 => simulation.cut_power(&host),
                    2 => simulation.wipe_disk(&host),
                    3 => simulation.restore_disk(&host, &image),
                    4 => simulation.restore_machine(&host, &DiskImage::default()),
                    _ => {
                        restarted = cluster.logs.keys().copied().collect();
                        restarted.iter().for_each(|&replica| simulation.cut_power(&format_host(replica)));
                    }
                }
                for replica in restarted {
                    simulation.sleep(Duration::from_millis(rng.random_range(0..100))).await;
                    cluster.start_replica(replica).await;
                }
                cluster.wait_for_epoch(epoch, &members).await;
                previous = members;
            }
        });
    }
}
