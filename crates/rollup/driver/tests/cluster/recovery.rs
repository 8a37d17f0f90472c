//! Restarts with a damaged, old, empty or full disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use interlane_execution::derive_account_key;
use interlane_history::ChainHistory;
use interlane_network::Direction;
use interlane_wire::snapshot::GetSnapshotPart;
use interlane_wire::storage::GetBatches;

use crate::harness::*;
use crate::traffic::count_requests;

fn get_earliest_number(cluster: &Cluster, host: &str) -> u64 {
    cluster.get_chain(host, SOURCE).get_history().unwrap().get_earliest_number()
}

#[test]
fn f25_power_loss_of_all_nodes_loses_nothing_finalized() {
    run_cluster(async |mut cluster| {
        for round in 1..=6 {
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 3).await;
            cluster.wait_for_balance(&[OPERATOR], SOURCE, 3 * round).await;
            // The rounds stop at different points of the checkpoint interval.
            cluster.sleep_ms(70 * round as u64).await;
            for host in ROLLUP_HOSTS {
                cluster.simulation.cut_power(host);
                cluster.start_host(host).await;
            }
            for host in ROLLUP_HOSTS {
                cluster.assert_first_balance(host, 3 * round).await;
            }
        }
        assert_eq!(get_earliest_number(&cluster, OPERATOR), 1);
        assert_eq!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap().end(), 6);
    });
}

#[test]
fn f25_checkpoint_after_a_full_disk_covers_the_missed_blocks() {
    run_cluster(async |mut cluster| {
        cluster.simulation.set_disk_full(OPERATOR, true);
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 10).await;
        cluster.sleep_ms(1_500).await;
        assert_eq!(cluster.get_balance(OPERATOR, SOURCE), Some(10));
        cluster.simulation.set_disk_full(OPERATOR, false);
        // This block does not touch the recipient's account, so only the missed blocks hold its balance.
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        cluster.sleep_ms(1_500).await;
        cluster.simulation.cut_power(OPERATOR);
        cluster.start_host(OPERATOR).await;
        cluster.assert_first_balance(OPERATOR, 10).await;
    });
}

#[test]
fn old_and_empty_disks_replay_from_the_base_layer_and_attest() {
    run_cluster(async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 50).await;
        let image = cluster.simulation.copy_disk(VERIFIERS[0]);
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 50).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 100).await;
        ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.wipe_disk(host));
        cluster.simulation.restore_disk(VERIFIERS[0], &image);
        for host in &VERIFIERS[..2] {
            cluster.start_host(host).await;
            cluster.assert_first_balance(host, 100).await;
            assert_eq!(get_earliest_number(&cluster, host), 1);
        }
        cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 1).await;
        cluster.wait_for_balance(&VERIFIERS[..2], SOURCE, 101).await;
    });
}

#[test]
fn altered_snapshots_are_refused_and_a_correct_one_is_loaded() {
    // Each peer offers its last checkpoint. Those differ at first, so an altered part then has no second source.
    [0, 1_500].into_iter().for_each(rebuild_with_two_altered_parts);
}

fn rebuild_with_two_altered_parts(idle_ms: u64) {
    run_configured_cluster(
        |config| config.max_replay_duration = std::time::Duration::ZERO,
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 60).await;
            cluster.sleep_ms(idle_ms).await;
            cluster.simulation.wipe_disk(VERIFIERS[0]);
            cluster.start_host(VERIFIERS[0]).await;
            let snapshot_count = Arc::new(AtomicUsize::new(0));
            let counter = snapshot_count.clone();
            cluster.networks[VERIFIERS[0]].intercept_responses::<GetSnapshotPart>(
                Direction::Incoming,
                move |_, chunk| {
                    let mut bytes = chunk.to_vec();
                    if let Some(offset) = bytes.windows(16).position(|key| key == &derive_account_key(RECIPIENT)[8..24])
                        && counter.fetch_add(1, Ordering::Relaxed) < 2
                    {
                        // With another key, the recipient has no balance.
                        bytes[offset] ^= 1;
                    }
                    Some(bytes.into())
                },
            );
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 40).await;
            cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 100).await;
            // The first correct snapshot can be so old that the node loads a newer one too.
            let import_count = cluster.get_history(VERIFIERS[0]).get_import_count() as usize;
            assert!((1..=if idle_ms == 0 { 2 } else { 1 }).contains(&import_count), "{import_count} imports");
            assert_eq!(snapshot_count.load(Ordering::Relaxed), 2 + import_count);

            cluster.simulation.cut_power(VERIFIERS[0]);
            cluster.start_host(VERIFIERS[0]).await;
            cluster.assert_first_balance(VERIFIERS[0], 100).await;
        },
    );
}

#[test]
fn node_that_falls_out_of_the_live_window_replays() {
    run_cluster(async |mut cluster| {
        let (network, runtime) = (&cluster.networks[VERIFIERS[0]], cluster.simulation.runtime().clone());
        let resume_time = runtime.now() + std::time::Duration::from_secs(5);
        network.intercept_responses::<interlane_wire::sequencer::SubscribeSequencer>(Direction::Incoming, |_, _| None);
        network.intercept_responses::<interlane_wire::storage::GetBatches>(Direction::Incoming, move |_, batches| {
            (runtime.now() > resume_time).then_some(batches)
        });
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 100).await;
        assert_eq!(cluster.get_balance(VERIFIERS[0], SOURCE), None);
        assert_eq!(cluster.get_balance(VERIFIERS[0], DESTINATION), Some(0));
        cluster.assert_first_balance(VERIFIERS[0], 100).await;
    });
}

#[test]
fn blocks_that_a_snapshot_skipped_are_backfilled() {
    // The second case restarts after the replay's first write.
    for is_interrupted in [false, true] {
        run_configured_cluster(
            |config| config.max_replay_duration = std::time::Duration::ZERO,
            async |mut cluster| {
                cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 50).await;
                let image = cluster.simulation.copy_disk(OPERATOR);
                cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 400).await;
                cluster.sleep_ms(1_000).await;
                cluster.withhold_history();
                if is_interrupted {
                    cluster.simulation.wipe_disk(OPERATOR)
                } else {
                    cluster.simulation.restore_disk(OPERATOR, &image)
                }
                cluster.start_host(OPERATOR).await;
                cluster.assert_first_balance(OPERATOR, 450).await;
                assert!(get_earliest_number(&cluster, OPERATOR) > 1);
                if is_interrupted {
                    let history = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().clone();
                    cluster.simulation.set_job_delay(OPERATOR, std::time::Duration::from_millis(20));
                    cluster.simulation.wait_until(TIMEOUT, || history.get_header(1).is_ok()).await;
                    assert!(history.get_earliest_number() > 1);
                    cluster.simulation.set_job_delay(OPERATOR, std::time::Duration::ZERO);
                    cluster.start_host(OPERATOR).await;
                    cluster.assert_first_balance(OPERATOR, 450).await;
                }
                cluster.simulation.wait_until(TIMEOUT, || get_earliest_number(&cluster, OPERATOR) == 1).await;

                cluster.simulation.cut_power(OPERATOR);
                cluster.start_host(OPERATOR).await;
                cluster.assert_first_balance(OPERATOR, 450).await;
                let [expected, actual] =
                    [VERIFIERS[0], OPERATOR].map(|host| cluster.get_chain(host, SOURCE).get_history().unwrap().clone());
                for number in 1..=expected.get_latest_number() {
                    let block = expected.get_block(number).unwrap().unwrap();
                    let get_root = |history: &ChainHistory| {
                        history.get_header(number).unwrap()?.commitment.map(|commitment| commitment.state_root)
                    };
                    assert_eq!(get_root(&actual), get_root(&expected), "block {number}");
                    let found = actual.find_blocks_by_hash(block.receipts[0].hash, u64::MAX).unwrap();
                    assert_eq!(
                        Vec::from_iter(found.iter().map(|found| (found.hash, found.receipts.len()))),
                        [(block.hash, block.receipts.len())]
                    );
                }
            },
        );
    }
}

/// Finalizes 400 payments, and starts the first verifier again with an empty disk.
async fn restart_without_history(cluster: &mut Cluster) {
    cluster.send_payments(OPERATOR, SOURCE, SOURCE, 400).await;
    cluster.sleep_ms(1_000).await;
    cluster.simulation.wipe_disk(VERIFIERS[0]);
    cluster.start_host(VERIFIERS[0]).await;
}

#[test]
fn replay_fetches_the_batches_of_many_blocks_together() {
    run_cluster(async |mut cluster| {
        restart_without_history(&mut cluster).await;
        let request_count = count_requests::<GetBatches>(&cluster.networks[VERIFIERS[0]]);
        cluster.assert_first_balance(VERIFIERS[0], 400).await;
        assert_eq!(get_earliest_number(&cluster, VERIFIERS[0]), 1);
        assert!(request_count.load(Ordering::Relaxed) < 10, "{request_count:?} requests");
    });
}

#[test]
fn empty_disk_skips_a_long_history_without_trying_to_replay_it() {
    run_configured_cluster(
        |config| config.max_replay_duration = std::time::Duration::from_secs(2),
        async |mut cluster| {
            restart_without_history(&mut cluster).await;
            let snapshot_count = count_requests::<GetSnapshotPart>(&cluster.networks[VERIFIERS[0]]);
            cluster.networks[VERIFIERS[0]].intercept_requests::<GetBatches>(Direction::Outgoing, move |_, request| {
                assert!(snapshot_count.load(Ordering::Relaxed) > 0, "batches were requested before a snapshot");
                Some(request)
            });
            cluster.assert_first_balance(VERIFIERS[0], 400).await;
            assert!(get_earliest_number(&cluster, VERIFIERS[0]) > 1);
        },
    );
}

#[test]
fn pruned_batch_leads_to_a_snapshot_after_a_few_attempts() {
    run_configured_cluster(
        |config| config.max_replay_duration = 10 * TIMEOUT,
        async |mut cluster| {
            restart_without_history(&mut cluster).await;
            let network = &cluster.networks[VERIFIERS[0]];
            let request_count = count_requests::<GetBatches>(network);
            network
                .intercept_responses::<GetBatches>(Direction::Incoming, |_, batches| Some(vec![None; batches.len()]));
            cluster.assert_first_balance(VERIFIERS[0], 400).await;
            assert!((1..100).contains(&request_count.load(Ordering::Relaxed)), "{request_count:?} requests");
        },
    );
}

#[test]
fn payments_continue_through_the_loss_of_a_zone() {
    run_cluster(async |mut cluster| {
        // The relayer in the lost zone is the one that `SOURCE` prefers.
        for (host_index, index) in [(0, 1), (1, 0)] {
            let config = interlane_relayer::Config { index, count: 2, ..Default::default() };
            cluster.start_relayer(&cluster.connect_relayer(host_index), config);
        }
        cluster.sleep_ms(1_500).await;
        let lose_zone = async |cluster: &mut Cluster| {
            // The surviving relayer sees this payment delayed by the change of leader.
            cluster.send_payments(VERIFIERS[2], DESTINATION, SOURCE, 5).await;
            for host in [VALIDATORS[0], SEQUENCERS[0], OPERATOR, VERIFIERS[0], "relayer-0"] {
                cluster.simulation.kill_process(host);
            }
        };
        let report = cluster.run_traffic(lose_zone).await;
        assert!(report.max_latency < std::time::Duration::from_millis(1_500), "{report:?}");
    });
}

#[test]
fn awaited_transactions_outlive_their_node_and_its_batcher() {
    for (is_awaited, expected) in [(false, 0), (true, 3)] {
        run_cluster(async |mut cluster| {
            cluster.sleep_ms(500).await;
            let handle = cluster.get_chain(OPERATOR, SOURCE);
            let mut results =
                handle.submit_transactions([(); 3].map(|()| cluster.sign_payment(SOURCE, SOURCE)).into()).await;
            if is_awaited {
                handle.pool().wait_for_execution(&mut results).await;
            }
            [OPERATOR, SEQUENCERS[0]].iter().for_each(|host| cluster.simulation.kill_process(host));
            cluster.sleep_ms(3_000).await;
            assert_eq!(cluster.get_balance(VERIFIERS[0], SOURCE), Some(expected));
        });
    }
}
