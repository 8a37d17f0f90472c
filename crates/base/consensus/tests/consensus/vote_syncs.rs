//! That votes wait for the disk, and that the next views do not.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Certificate, Vote};
use commonware_cryptography::sha256::Digest;
use interlane_network::Direction;
use interlane_primitives::{ConsensusParameters, LogCertificate, codec};
use interlane_runtime::simulation::Simulation;
use interlane_wire::log::{ConsensusMessage, EpochNumber, GetHighestCertificate};
use parking_lot::Mutex;
use rand::prelude::*;

use crate::cluster::{BLOCK_TIME, Cluster, HOSTS};

/// A kind of vote, and its view.
type VoteId = (&'static str, u64);

fn identify_vote(bytes: Bytes) -> VoteId {
    match Vote::<Scheme, Digest>::decode(bytes).unwrap() {
        Vote::Notarize(vote) => ("notarize", vote.view().get()),
        Vote::Nullify(vote) => ("nullify", vote.view().get()),
        Vote::Finalize(vote) => ("finalize", vote.view().get()),
    }
}

fn identify_certified_vote(bytes: Bytes) -> VoteId {
    match Certificate::<Scheme, Digest>::decode_cfg(bytes, &HOSTS.len()).unwrap() {
        Certificate::Notarization(value) => ("notarize", value.view().get()),
        Certificate::Nullification(value) => ("nullify", value.view().get()),
        Certificate::Finalization(value) => ("finalize", value.view().get()),
    }
}

/// With replica 3 dead, each certificate has a signature of replica 0, whose disk fails at each step of a few views.
#[test]
fn a_vote_that_cannot_be_synced_leaves_in_no_certificate() {
    for step_count in 0..48 {
        Simulation::run(step_count, |simulation| async move {
            let mut cluster = Cluster::start(simulation.clone()).await;
            cluster.stop_replica(3);
            let (sent_votes, exposed_votes) = (Arc::new(Mutex::new(BTreeSet::new())), Arc::new(Mutex::new(Vec::new())));
            let (sent, exposed) = (sent_votes.clone(), exposed_votes.clone());
            cluster.networks[&0].intercept_requests(Direction::Outgoing, move |_, message: ConsensusMessage| {
                match message.clone() {
                    ConsensusMessage::Vote(bytes) => drop(sent.lock().insert(identify_vote(bytes))),
                    ConsensusMessage::Certificate(bytes) => exposed.lock().push(identify_certified_vote(bytes)),
                    ConsensusMessage::Resolver(..) => {}
                }
                Some(message)
            });
            cluster.wait_for_agreement().await;
            exposed_votes.lock().clear();

            simulation.set_write_limit(HOSTS[0], Some(step_count));
            simulation.sleep(Duration::from_secs(2)).await;
            let (peer, request) = (cluster.networks[&0].node_id(), GetHighestCertificate(EpochNumber(0)));
            let response = cluster.networks[&1].call(peer, &request, BLOCK_TIME).await;
            exposed_votes.lock().extend(response.ok().flatten().map(identify_certified_vote));
            let committed = cluster.read_header(1, cluster.logs[&1].get_tip_index()).await;
            let read_certificate = |index| cluster.logs[&0].read_certificate(index).unwrap();
            let certificate = (0..committed.log_index + 8).rev().find_map(read_certificate).unwrap();
            exposed_votes.lock().push(("finalize", codec::decode::<LogCertificate>(&certificate).unwrap().view));
            for vote in exposed_votes.lock().iter() {
                assert!(sent_votes.lock().contains(vote), "after {step_count} steps, a certificate exposes {vote:?}");
            }

            // The cluster checks that no later vote conflicts with one that was sent.
            simulation.cut_power(HOSTS[0]);
            simulation.set_write_limit(HOSTS[0], None);
            cluster.start_replica(0).await;
            cluster.wait_for_agreement().await;
            cluster.assert_committed(&committed).await;
        });
    }
}

/// Each of the replica's views took nine syncs in series before they were grouped.
#[test]
fn a_slow_disk_that_every_quorum_needs_does_not_lengthen_the_block_interval() {
    let measure_duration_ms = |sync_delay_ms| {
        Simulation::run(1, |simulation| async move {
            let mut cluster = Cluster::start(simulation.clone()).await;
            cluster.next_parameters = ConsensusParameters::for_round_trip(140, BLOCK_TIME.as_millis() as u64);
            cluster.hand_over(&[0, 1, 2, 3]).await;
            cluster.stop_replica(3);
            simulation.set_sync_delay(HOSTS[0], Duration::from_millis(sync_delay_ms));
            simulation.sleep(Duration::from_secs(2)).await;
            let first = cluster.wait_for_agreement().await;
            cluster.read_header(1, first.log_index + 240).await.timestamp_ms - first.timestamp_ms
        })
    };
    let [fast_ms, slow_ms] = [0, 12].map(measure_duration_ms);
    assert!(slow_ms < fast_ms * 5 / 4, "240 entries took {slow_ms} ms with slow syncs, and {fast_ms} ms without");
}

/// With slow disks, journals and archives lag far behind what the replicas have published.
fn run_power_losses(seed: u64) {
    Simulation::run(seed, |simulation| async move {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut cluster = Cluster::start(simulation.clone()).await;
        if rng.random() {
            cluster.next_parameters = ConsensusParameters::for_round_trip(140, BLOCK_TIME.as_millis() as u64);
            cluster.hand_over(&[0, 1, 2, 3]).await;
        }
        if rng.random() {
            cluster.stop_replica(rng.random_range(0..4));
        }
        let replicas = Vec::from_iter(cluster.logs.keys().copied());
        for _ in 0..4 {
            for &replica in &replicas {
                let max_delay_ms = *[1, 12, 60, 400].choose(&mut rng).unwrap();
                simulation.set_sync_delay(HOSTS[replica], Duration::from_millis(rng.random_range(0..=max_delay_ms)));
            }
            simulation.sleep(Duration::from_millis(rng.random_range(200..1_500))).await;
            if replicas.len() == 4 && rng.random() {
                cluster.plan_handover(&[0, 1, 2, 3]);
                simulation.sleep(Duration::from_millis(rng.random_range(0..400))).await;
            }
            let newest = *replicas.iter().max_by_key(|replica| cluster.logs[replica].get_tip_index()).unwrap();
            let log = &cluster.logs[&newest];
            let published = cluster.read_header(newest, log.get_tip_index()).await;
            let is_total: bool = rng.random();
            let stopped = Vec::from_iter(replicas.iter().copied().filter(|_| is_total || rng.random()));
            stopped.iter().for_each(|&replica| simulation.cut_power(HOSTS[replica]));
            replicas.iter().for_each(|&replica| simulation.set_sync_delay(HOSTS[replica], Duration::ZERO));
            for replica in stopped {
                cluster.start_replica(replica).await;
            }
            cluster.wait_for_agreement().await;
            cluster.assert_committed(&published).await;
        }
    });
}

#[test]
fn power_losses_behind_slow_disks_lose_no_published_entry() {
    (0..8).for_each(run_power_losses);
}
