//! How many copies of each certificate seven validators send, and that one without all votes still gets it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use commonware_codec::Decode;
use commonware_consensus::Viewable;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Certificate, Vote};
use commonware_cryptography::sha256::Digest;
use interlane_network::Direction;
use interlane_runtime::simulation::Simulation;
use interlane_wire::log::ConsensusMessage;
use parking_lot::Mutex;

use crate::cluster::Cluster;

const MEMBERS: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];

#[test]
fn a_finalization_goes_to_three_peers_and_to_all_only_if_none_follows_it() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        cluster.hand_over(&MEMBERS).await;
        cluster.set_candidates(&[]);
        let copy_counts = Arc::new(Mutex::new(BTreeMap::<u64, usize>::new()));
        let counts = copy_counts.clone();
        cluster.networks[&0].intercept_requests(Direction::Outgoing, move |_, message: ConsensusMessage| {
            if let ConsensusMessage::Certificate(bytes) = &message
                && let Ok(Certificate::<Scheme, Digest>::Finalization(value)) =
                    Certificate::decode_cfg(bytes.clone(), &MEMBERS.len())
            {
                *counts.lock().entry(value.view().get()).or_default() += 1;
            }
            Some(message)
        });
        simulation.sleep(Duration::from_secs(1)).await;
        // Notarizations continue, so simplex itself repeats no finalization.
        *cluster.is_vote_dropped.lock() = |vote| matches!(vote, Vote::Finalize(_));
        simulation.sleep(Duration::from_secs(1)).await;

        let mut copy_counts = Vec::from_iter(copy_counts.lock().values().copied());
        assert_eq!(copy_counts.pop(), Some(6));
        assert!(copy_counts.len() > 15 && copy_counts.iter().all(|&count| count == 3), "{copy_counts:?}");
    });
}

#[test]
fn the_log_continues_if_a_validator_that_every_quorum_needs_misses_one_peers_votes() {
    for seed in 0..4 {
        Simulation::run(seed, |simulation| async move {
            let mut cluster = Cluster::start(simulation.clone()).await;
            cluster.hand_over(&MEMBERS).await;
            cluster.set_candidates(&[]);
            [5, 6].into_iter().for_each(|replica| cluster.stop_replica(replica));
            let muted_peer = cluster.networks[&1].node_id();
            cluster.networks[&0].intercept_requests(Direction::Incoming, move |peer, message: ConsensusMessage| {
                (peer != muted_peer).then_some(message)
            });
            let first_index = cluster.logs[&0].get_tip_index();
            simulation.sleep(Duration::from_secs(10)).await;
            let entry_count = cluster.logs[&0].get_tip_index() - first_index;
            assert!(entry_count >= 30, "seed {seed}: {entry_count} entries in 10 s");
            cluster.wait_for_agreement().await;
        });
    }
}
