//! After a forced rejoin, a replica sends no vote up to the survivors' highest certificate, but simplex counts those votes
//! in the certificates that it builds. `journal/decisions/validator-rejoin.md` shows why that is safe
//! only while every survivor is correct.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{self, Attributable};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::sha256::Digest;
use commonware_utils::ordered::Set;
use interlane_network::Direction;
use interlane_primitives::{Header, LogCertificate, codec, get_proposer_index};
use interlane_runtime::simulation::Simulation;
use interlane_wire::log::{ConsensusMessage, GetHighestCertificate};
use parking_lot::Mutex;

use crate::cluster::{Cluster, HOSTS, TIMEOUT};
use crate::{assert_survives_restart, request_forced_rejoin};

type Vote = types::Vote<Scheme, Digest>;
type Certificate = types::Certificate<Scheme, Digest>;

/// The survivor that has the highest certificate.
const INFORMED_REPLICA: usize = 1;
const LYING_REPLICA: usize = 2;

/// The replicas that have sent each kind of message about one view.
#[derive(Default)]
struct Senders {
    of_votes: BTreeSet<usize>,
    of_nullifications: BTreeSet<usize>,
}

fn decode_certificate(bytes: &Bytes) -> Certificate {
    Certificate::decode_cfg(bytes.clone(), &HOSTS.len()).unwrap()
}

/// Halts the log in a view, which it returns. A replica gets a vote in that view only if `is_delivered`, and no certificate.
async fn halt_log(cluster: &Cluster, is_delivered: fn(&Vote, usize) -> bool) -> u64 {
    let request = GetHighestCertificate(Default::default());
    let highest = cluster.networks[&0].call(cluster.networks[&1].node_id(), &request, TIMEOUT).await.unwrap();
    let view = decode_certificate(&highest.unwrap()).view().get() + 5;
    for (&replica, network) in &cluster.networks {
        network.intercept_requests(Direction::Incoming, move |_, message: ConsensusMessage| {
            let should_pass = match &message {
                ConsensusMessage::Vote(bytes) => {
                    let vote = Vote::decode(bytes.clone()).unwrap();
                    vote.view().get() < view || (vote.view().get() == view && is_delivered(&vote, replica))
                }
                ConsensusMessage::Certificate(bytes) => decode_certificate(bytes).view().get() < view,
                ConsensusMessage::Resolver(..) => false,
            };
            should_pass.then_some(message)
        });
    }
    cluster.simulation.sleep(Duration::from_secs(2)).await;
    view
}

/// Wipes the `forced` replicas and restarts all. [`INFORMED_REPLICA`] answers queries, but sends nothing in consensus.
/// With `false_vote`, [`LYING_REPLICA`] sends that in place of each consensus message.
async fn force_rejoin(cluster: &mut Cluster, forced: &[usize], view: u64, false_vote: Option<Bytes>) -> Senders {
    HOSTS.iter().for_each(|host| cluster.simulation.kill_process(host));
    for &replica in forced {
        cluster.simulation.wipe_disk(HOSTS[replica]);
        request_forced_rejoin(&cluster.simulation, replica);
    }
    // A forced replica may repeat a view above the survivors' certificates, in which nothing is final.
    cluster.forget_votes();
    let senders = Arc::new(Mutex::new(Senders::default()));
    for replica in 0..HOSTS.len() {
        cluster.start_replica(replica).await;
        let (senders, false_vote) = (senders.clone(), false_vote.clone().filter(|_| replica == LYING_REPLICA));
        cluster.networks[&replica].intercept_requests(Direction::Outgoing, move |_, message: ConsensusMessage| {
            let message = false_vote.clone().map_or(message, ConsensusMessage::Vote);
            match &message {
                _ if replica == INFORMED_REPLICA => return None,
                ConsensusMessage::Vote(bytes) if Vote::decode(bytes.clone()).unwrap().view().get() == view => {
                    senders.lock().of_votes.insert(replica);
                }
                ConsensusMessage::Certificate(bytes) => {
                    if matches!(decode_certificate(bytes), Certificate::Nullification(value) if value.view().get() == view) {
                        senders.lock().of_nullifications.insert(replica);
                    }
                }
                _ => {}
            }
            Some(message)
        });
    }
    cluster.simulation.wait_until(TIMEOUT, || cluster.logs.values().all(|log| log.is_voting())).await;
    cluster.simulation.sleep(Duration::from_secs(10)).await;
    std::mem::take(&mut senders.lock())
}

/// Halts the log in a view whose finalization only [`INFORMED_REPLICA`] has, and returns that view and its entry's header.
async fn halt_log_in_final_view(cluster: &Cluster) -> (u64, Header) {
    // Replica 3 votes to nullify the view, and the others to finalize it.
    let is_delivered = |vote: &Vote, replica| match vote {
        Vote::Notarize(_) => replica != 3,
        Vote::Finalize(_) => replica == INFORMED_REPLICA,
        Vote::Nullify(_) => false,
    };
    let view = halt_log(cluster, is_delivered).await;
    let log = &cluster.logs[&INFORMED_REPLICA];
    let (committed, certificate) = log.find_certified_entry(log.get_tip_index()).await.unwrap();
    assert_eq!(codec::decode::<LogCertificate>(&certificate).unwrap().view, view);
    (view, committed.header.clone())
}

#[test]
fn a_suppressed_vote_completes_the_nullification_of_a_view_that_is_not_final() {
    Simulation::run(24, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        // The others get only the leader's vote, which is the proposal, and so vote for it and then time out.
        let is_delivered = |vote: &Vote, replica| {
            let Vote::Notarize(vote) = vote else { return false };
            let is_proposal = vote.signer().get() as usize == get_proposer_index(0, 4, 1, vote.view().get());
            is_proposal || replica == INFORMED_REPLICA
        };
        let view = halt_log(&cluster, is_delivered).await;
        let senders = force_rejoin(&mut cluster, &[0], view, None).await;
        assert_eq!(senders.of_votes, [2, 3].into());
        assert!(senders.of_nullifications.contains(&0));
        cluster.wait_for_agreement().await;
    });
}

#[test]
fn suppressed_votes_do_not_nullify_a_final_view() {
    Simulation::run(25, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        let (view, committed) = halt_log_in_final_view(&cluster).await;
        let senders = force_rejoin(&mut cluster, &[0, 2], view, None).await;
        assert_eq!((senders.of_votes, senders.of_nullifications), ([3].into(), [].into()));
        assert_survives_restart(&mut cluster, &committed).await;
    });
}

// Expected to fail: KNOWN-15 in docs/known-issues.md.
#[test]
#[should_panic(expected = "KNOWN-15")]
fn one_lying_survivor_and_a_suppressed_vote_do_not_nullify_a_final_view() {
    Simulation::run(26, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        let (view, _) = halt_log_in_final_view(&cluster).await;
        let liar = &cluster.networks[&LYING_REPLICA];
        let keys = Set::from_iter_dedup(cluster.list_validators().iter().map(|id| id.to_public_key().unwrap()));
        let scheme = Scheme::signer(liar.network_id().0.as_slice(), keys, liar.key().as_private_key().clone()).unwrap();
        let vote = types::Nullify::sign::<Digest>(&scheme, Round::new(Epoch::zero(), View::new(view))).unwrap();
        let senders = force_rejoin(&mut cluster, &[0], view, Some(Vote::Nullify(vote).encode())).await;
        // Replica 0 sends no vote in the view, so it has learned of the finalization from the informed replica.
        assert_eq!(senders.of_votes, [LYING_REPLICA, 3].into());
        assert!(senders.of_nullifications.is_empty(), "KNOWN-15: view {view} has a finalization and a nullification");
    });
}
