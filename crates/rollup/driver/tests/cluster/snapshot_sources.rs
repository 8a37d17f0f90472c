//! Certificates and rebuilds while a source supplies false, large or slow snapshots.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use interlane_network::Direction;
use interlane_primitives::Bytes;
use interlane_snapshot::Manifest;
use interlane_wire::rollup::GetChannels;
use interlane_wire::snapshot::{GetManifest, GetSnapshotPart, ManifestResponse};
use interlane_wire::storage::GetBatches;

use crate::harness::*;
use crate::traffic::count_requests;

const FAULTY_HOST: &str = VERIFIERS[2];

/// Makes `host` claim that every message to [`DESTINATION`] is consumed.
fn omit_messages(cluster: &Cluster, host: &str) {
    cluster.networks[host].intercept_responses::<GetManifest>(Direction::Outgoing, |_, response| {
        let mut manifest = Manifest::decode(&response.manifest).unwrap();
        manifest.queue_starts.entry(QUEUE).and_modify(|start| *start = 1);
        Some(ManifestResponse { manifest: manifest.encode(), ..response })
    });
}

/// Makes the faulty verifier alter every part that it sends.
fn alter_parts(cluster: &Cluster) {
    cluster.networks[FAULTY_HOST].intercept_responses::<GetSnapshotPart>(Direction::Outgoing, |_, part| {
        let mut bytes = part.to_vec();
        bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
        Some(bytes.into())
    });
}

/// Counts the parts that the operator requests from the faulty verifier.
fn count_faulty_requests(cluster: &Cluster) -> Arc<AtomicUsize> {
    let (faulty, request_count) = (cluster.get_node_id(FAULTY_HOST), Arc::new(AtomicUsize::new(0)));
    let counter = request_count.clone();
    cluster.networks[OPERATOR].intercept_requests::<GetSnapshotPart>(Direction::Outgoing, move |peer, request| {
        counter.fetch_add(usize::from(peer == faulty), Relaxed);
        Some(request)
    });
    request_count
}

fn run_snapshot_cluster(test: impl AsyncFnOnce(Cluster)) {
    run_configured_cluster(|config| config.max_replay_duration = Duration::ZERO, test);
}

#[test]
fn one_verifier_and_one_member_cannot_omit_an_undelivered_message_while_consumers_are_unreachable() {
    run_configured_cluster(
        |config| config.retention = Some(Duration::from_secs(2)),
        async |mut cluster| {
            [FAULTY_HOST, VALIDATORS[3]].iter().for_each(|host| omit_messages(&cluster, host));
            cluster.send_payments(OPERATOR, SOURCE, LEDGER, 5).await;
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
            cluster.sleep_ms(2_000).await;
            let withdrawals = cluster.fetch_delivery(OPERATOR, SOURCE, LEDGER, 0).await.unwrap();
            cluster.get_chain(VALIDATORS[0], LEDGER).submit_delivery(withdrawals).await.unwrap();
            cluster.wait_for_certificate(OPERATOR).await;
            cluster.wait_for_floor().await;
            // The faulty verifier then has the newest snapshot, and is the only running peer.
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
            cluster.sleep_ms(2_000).await;

            let hosts = &ROLLUP_HOSTS[..3];
            hosts.iter().for_each(|host| cluster.simulation.wipe_disk(host));
            cluster.withhold_history();
            cluster.start_host(OPERATOR).await;
            cluster.networks[OPERATOR].intercept_requests::<GetChannels>(Direction::Outgoing, |_, _| None);
            cluster.assert_first_balance(OPERATOR, 1).await;
            assert!(cluster.get_history(OPERATOR).get_import_count() > 0);
            assert_eq!(cluster.get_history(OPERATOR).get_queue_indexes(QUEUE), 0..1);
            for host in &hosts[1..] {
                cluster.start_host(host).await;
            }
            cluster.wait_for_balance(hosts, DESTINATION, 0).await;
            let delivery = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
            cluster.get_chain(OPERATOR, DESTINATION).submit_delivery(delivery).await.unwrap();
            cluster.wait_for_balance(hosts, DESTINATION, 1).await;
        },
    );
}

#[test]
fn the_only_newer_snapshot_cannot_omit_a_message_even_if_no_replay_is_possible() {
    run_snapshot_cluster(async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
        cluster.wait_for_certificate(OPERATOR).await;
        cluster.simulation.kill_process(OPERATOR);
        for host in VALIDATORS {
            cluster.networks[host].intercept_requests::<GetManifest>(Direction::Outgoing, |_, _| None);
        }
        cluster.send_payments(VERIFIERS[0], SOURCE, DESTINATION, 1).await;
        cluster.sleep_ms(2_000).await;
        omit_messages(&cluster, FAULTY_HOST);
        VERIFIERS[..2].iter().for_each(|host| cluster.simulation.kill_process(host));
        cluster.sleep_ms(10_000).await;

        cluster.start_host(OPERATOR).await;
        let network = &cluster.networks[OPERATOR];
        network.intercept_responses::<GetBatches>(Direction::Incoming, |_, batches| Some(vec![None; batches.len()]));
        let (request_count, part_count) =
            (count_requests::<GetManifest>(network), count_requests::<GetSnapshotPart>(network));
        // Each attempt asks seven nodes.
        cluster.simulation.wait_until(TIMEOUT, || request_count.load(Relaxed) >= 4 * 7).await;
        assert_eq!((cluster.get_balance(OPERATOR, SOURCE), part_count.load(Relaxed)), (None, 0));

        cluster.start_host(OPERATOR).await;
        cluster.assert_first_balance(OPERATOR, 5).await;
        cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
    });
}

#[test]
fn false_resume_heights_do_not_stop_a_rebuild() {
    for is_future in [true, false] {
        run_snapshot_cluster(async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
            cluster.sleep_ms(2_000).await;
            // The faulty verifier stays at this block.
            cluster.networks[FAULTY_HOST]
                .intercept_responses::<interlane_wire::base::SubscribeBase>(Direction::Incoming, |_, _| None);
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
            cluster.sleep_ms(2_000).await;
            let height = if is_future { 1 << 40 } else { cluster.nodes[OPERATOR].get_base_head().header.height - 10 };
            cluster.networks[FAULTY_HOST].intercept_responses::<GetManifest>(
                Direction::Outgoing,
                move |_, mut response| {
                    response.proof.iter_mut().for_each(|proof| proof.resume_height = height);
                    Some(response)
                },
            );
            ROLLUP_HOSTS[..3].iter().for_each(|host| cluster.simulation.wipe_disk(host));
            cluster.start_host(OPERATOR).await;
            let request_count = count_requests::<GetSnapshotPart>(&cluster.networks[OPERATOR]);
            cluster.assert_first_balance(OPERATOR, 10).await;
            assert!(request_count.load(Relaxed) > 0);
        });
    }
}

/// Rebuilds the operator while the faulty verifier alone has the newest snapshot, and `inject_fault` has altered it.
fn rebuild_beside_faulty_source(inject_fault: impl FnOnce(&Cluster)) {
    run_configured_cluster(
        |config| (config.max_replay_duration, config.retention) = (Duration::ZERO, Some(Duration::from_secs(2))),
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
            cluster.wait_for_certificate(OPERATOR).await;
            cluster.wait_for_floor().await;
            for host in VALIDATORS {
                cluster.networks[host].intercept_requests::<GetManifest>(Direction::Outgoing, |_, _| None);
            }
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
            cluster.sleep_ms(2_000).await;
            ROLLUP_HOSTS[..3].iter().for_each(|host| cluster.simulation.wipe_disk(host));
            inject_fault(&cluster);
            cluster.start_host(OPERATOR).await;
            let request_count = count_faulty_requests(&cluster);
            cluster.assert_first_balance(OPERATOR, 10).await;
            // A correct source of a small snapshot gets one request for each of its two parts.
            assert!((1..=4).contains(&request_count.load(Relaxed)), "{request_count:?} requests");
        },
    );
}

#[test]
fn a_peer_that_withholds_its_snapshot_does_not_hold_up_a_rebuild() {
    rebuild_beside_faulty_source(|cluster| {
        cluster.networks[FAULTY_HOST].intercept_responses::<GetSnapshotPart>(Direction::Outgoing, |_, _| None);
    });
}

#[test]
fn a_peer_that_sends_a_snapshot_slowly_does_not_hold_up_a_rebuild() {
    run_snapshot_cluster(async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
        cluster.wait_for_certificate(OPERATOR).await;
        for host in VALIDATORS {
            cluster.networks[host].intercept_requests::<GetManifest>(Direction::Outgoing, |_, _| None);
        }
        cluster.deploy_storage_contracts(5..105).await;
        cluster.sleep_ms(2_000).await;
        ROLLUP_HOSTS[..3].iter().for_each(|host| cluster.simulation.wipe_disk(host));
        // Its 1.8 MB then take 90 s, and no request times out.
        cluster.simulation.set_bandwidth(FAULTY_HOST, Some(160_000));
        cluster.start_host(OPERATOR).await;
        cluster.assert_first_balance(OPERATOR, 5).await;
        let faulty = cluster.get_node_id(FAULTY_HOST);
        assert!(cluster.networks[OPERATOR].get_chunk_count::<GetSnapshotPart>(faulty) > 0, "it was not a source");
        assert!(cluster.get_history(OPERATOR).get_import_count() > 0);
    });
}

#[test]
fn a_peer_that_sends_oversized_parts_is_left_for_another() {
    rebuild_beside_faulty_source(|cluster| {
        let extend = |_, part: Bytes| Some([&part[..], &[0; 1 << 20]].concat().into());
        cluster.networks[FAULTY_HOST].intercept_responses::<GetSnapshotPart>(Direction::Outgoing, extend);
    });
}

#[test]
fn a_false_first_offer_does_not_stop_a_rebuild_on_a_pruned_network() {
    rebuild_beside_faulty_source(alter_parts);
}

#[test]
fn a_false_first_offer_does_not_force_a_replay() {
    run_configured_cluster(
        |config| (config.max_replay_duration, config.retention) = (Duration::ZERO, Some(Duration::from_secs(3_600))),
        async |mut cluster| {
            cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 1).await;
            cluster.sleep_ms(2_000).await;
            cluster.simulation.kill_process(OPERATOR);
            cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 200).await;
            cluster.wait_for_certificate(VERIFIERS[0]).await;
            for host in VALIDATORS {
                cluster.networks[host].intercept_requests::<GetManifest>(Direction::Outgoing, |_, _| None);
            }
            // The faulty verifier then has the newest snapshot, and is its only source.
            cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 5).await;
            cluster.sleep_ms(10_000).await;
            VERIFIERS[..2].iter().for_each(|host| cluster.simulation.kill_process(host));
            alter_parts(&cluster);

            cluster.start_host(OPERATOR).await;
            let request_count = count_faulty_requests(&cluster);
            cluster.assert_first_balance(OPERATOR, 206).await;
            assert!(request_count.load(Relaxed) > 0, "the faulty verifier was not a source");
            assert_eq!(cluster.get_history(OPERATOR).get_import_count(), 1);
        },
    );
}

#[test]
fn a_verifier_that_alters_every_part_neither_blocks_a_certificate_nor_falsifies_it() {
    run_snapshot_cluster(async |mut cluster| {
        alter_parts(&cluster);
        for _ in 0..2 {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
            cluster.wait_for_certificate(OPERATOR).await;
        }
        ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.wipe_disk(host));
        cluster.withhold_batches();
        cluster.start_host(OPERATOR).await;
        cluster.assert_first_balance(OPERATOR, 10).await;
        assert_eq!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap().entries.len(), 2);
    });
}
