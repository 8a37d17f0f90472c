//! Fetching missed entries over links of limited bandwidth.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use interlane_network::Direction;
use interlane_runtime::simulation::{LinkConfig, Simulation};
use interlane_wire::log::{BackfillMessage, GetLogEntries};

use crate::cluster::{Cluster, HOSTS};

/// How replica 3 answers.
#[derive(Clone, Copy)]
enum Peer {
    Honest,
    Silent,
    /// Applies the function to each message.
    Altering(fn(&mut Vec<u8>)),
}

/// Replica 0 misses `entry_count` entries of `entry_bytes`. Returns how much longer than their transfer it needs for them.
fn measure_overhead(entry_count: u64, entry_bytes: usize, bits_per_second: u64, peer: Peer) -> Duration {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        simulation.kill_process(HOSTS[0]);
        let first_index = cluster.logs[&1].get_tip_index();
        cluster.padding_bytes.store(entry_bytes, Ordering::Relaxed);
        cluster.read_header(1, first_index + entry_count).await;
        cluster.padding_bytes.store(0, Ordering::Relaxed);
        let last_index = cluster.read_header(1, first_index + entry_count + 5).await.log_index;

        simulation.set_bandwidth(HOSTS[0], Some(bits_per_second));
        simulation.set_link_blocked(HOSTS[3], HOSTS[0], matches!(peer, Peer::Silent));
        if let Peer::Altering(alter_message) = peer {
            cluster.networks[&3].intercept_requests(Direction::Outgoing, move |_, BackfillMessage(bytes)| {
                let mut bytes = bytes.to_vec();
                alter_message(&mut bytes);
                Some(BackfillMessage(bytes.into()))
            });
        }
        let start = simulation.runtime().now();
        cluster.start_replica(0).await;
        for index in first_index..=last_index {
            cluster.read_header(0, index).await;
        }
        let transfer_seconds = (8 * entry_count * entry_bytes as u64) as f64 / bits_per_second as f64;
        (simulation.runtime().now() - start).saturating_sub(Duration::from_secs_f64(transfer_seconds))
    })
}

#[test]
fn many_large_entries_arrive_in_about_their_transfer_time() {
    let overhead = measure_overhead(190, 128 << 10, 50_000_000, Peer::Honest);
    assert!(overhead < Duration::from_millis(1500), "the overhead is {overhead:?}");
}

#[test]
fn entry_that_takes_longer_than_the_fetch_timeout_arrives() {
    let overhead = measure_overhead(8, 1 << 20, 10_000_000, Peer::Honest);
    assert!(overhead < Duration::from_secs(4), "the overhead is {overhead:?}");
}

#[test]
fn silent_peer_delays_its_requests_only_by_the_fetch_timeout() {
    let overhead = measure_overhead(100, 128 << 10, 50_000_000, Peer::Silent);
    assert!(overhead < Duration::from_secs(4), "the overhead is {overhead:?}");
}

#[test]
fn peer_that_is_blocked_for_an_invalid_entry_gets_no_more_requests() {
    let peer = Peer::Altering(|bytes| bytes.iter_mut().skip(16).for_each(|byte| *byte ^= 1));
    let overhead = measure_overhead(100, 128 << 10, 500_000_000, peer);
    assert!(overhead < Duration::from_secs(4), "the overhead is {overhead:?}");
}

#[test]
fn malformed_answer_delays_its_request_only_by_the_fetch_timeout() {
    let overhead = measure_overhead(100, 1 << 10, 50_000_000, Peer::Altering(|bytes| bytes.push(0)));
    assert!(overhead < Duration::from_secs(4), "the overhead is {overhead:?}");
}

#[test]
fn peer_that_sends_only_unrequested_answers_delays_a_catch_up_by_one_backfill_timeout() {
    for liar in 1..4 {
        Simulation::run(1, |simulation| async move {
            let mut cluster = Cluster::start(simulation.clone()).await;
            simulation.kill_process(HOSTS[0]);
            let last_index = cluster.read_header(1, cluster.logs[&1].get_tip_index() + 600).await.log_index;
            let (network, victim) = (cluster.networks[&liar].clone(), cluster.networks[&0].node_id());
            // An empty response to a request id that is never used.
            const RESPONSE: &[u8] = &[255, 0, 0, 0, 0, 0, 0, 0, 1, 0];
            // Its first answers make it a preferred peer.
            let sent_count = AtomicUsize::new(0);
            network.intercept_requests(Direction::Outgoing, move |_, message: BackfillMessage| {
                (message.0 == RESPONSE || sent_count.fetch_add(1, Ordering::Relaxed) < 100).then_some(message)
            });
            network.runtime().clone().spawn(async move {
                loop {
                    network.notify(victim, &BackfillMessage(RESPONSE.into()));
                    network.runtime().sleep(Duration::from_millis(100)).await;
                }
            });
            for peer in (1..4).filter(|&peer| peer != liar) {
                let link = LinkConfig { latency: Duration::from_millis(10), ..LinkConfig::default() };
                simulation.set_link(HOSTS[peer], HOSTS[0], link);
            }
            let start = simulation.runtime().now();
            cluster.start_replica(0).await;
            for index in 1..=last_index {
                cluster.read_header(0, index).await;
            }
            let duration = simulation.runtime().now() - start;
            assert!(duration < Duration::from_secs(35), "the catch-up took {duration:?}");
        });
    }
}

#[test]
fn a_long_gap_is_fetched_in_ranges_even_without_certificates_or_a_running_log() {
    const ENTRY_COUNT: u64 = 3000;
    for has_certificates in [true, false] {
        Simulation::run(1, |simulation| async move {
            let mut cluster = Cluster::start(simulation.clone()).await;
            simulation.kill_process(HOSTS[0]);
            for index in 1..ENTRY_COUNT {
                cluster.read_header(1, index).await;
            }
            let expected = cluster.read_header(1, ENTRY_COUNT).await;
            simulation.kill_process(HOSTS[3]);
            cluster.logs.remove(&3);
            let message_count = Arc::new(AtomicUsize::new(0));
            for peer in [1, 2] {
                let count = message_count.clone();
                cluster.networks[&peer].intercept_requests(Direction::Outgoing, move |_, message: BackfillMessage| {
                    count.fetch_add(1, Ordering::Relaxed);
                    Some(message)
                });
                cluster.networks[&peer].intercept_responses::<GetLogEntries>(
                    Direction::Outgoing,
                    move |_, mut entries| {
                        entries
                            .iter_mut()
                            .filter(|entry| !has_certificates && entry.block.is_some())
                            .for_each(|entry| entry.certificate = None);
                        Some(entries)
                    },
                );
            }
            cluster.start_replica(0).await;
            for index in 1..=ENTRY_COUNT {
                cluster.read_header(0, index).await;
            }
            cluster.assert_committed(&expected).await;
            cluster.wait_for_agreement().await;
            let message_count = message_count.load(Ordering::Relaxed);
            assert!(message_count < ENTRY_COUNT as usize / 2, "message_count is {message_count}");
        });
    }
}
