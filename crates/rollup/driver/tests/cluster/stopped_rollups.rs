//! Rollups whose nodes are down for long.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use interlane_execution::UnsignedTransaction;
use interlane_network::{Direction, Network};
use interlane_primitives::limits::MAX_BATCH_GAS;
use interlane_primitives::{Hash, RegistryChange, RegistryOperation};
use interlane_wire::base::{GetHeaders, PostAttestation};
use interlane_wire::rollup::GetHistoryStatus;
use interlane_wire::sequencer::SubmitTransactions;
use interlane_wire::storage::{GetBatches, UploadBatches};
use parking_lot::Mutex;

use crate::harness::*;
use crate::outbox::post_change;
use crate::traffic::count_requests;

#[test]
fn idle_rollup_resumes_after_the_validators_have_pruned_its_resume_height() {
    run_configured_cluster(
        |config| config.retention = Some(Duration::from_secs(2)),
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
            // Each verifier leaves a snapshot of the same block with another resume height.
            for host in ROLLUP_HOSTS {
                cluster.sleep_ms(2_000).await;
                cluster.simulation.kill_process(host);
            }
            cluster.sleep_ms(55_000).await;
            let runtime = cluster.simulation.start_process(OPERATOR);
            let submitter = Network::from_genesis(&runtime, &cluster.keys.genesis, Some(cluster.keys.operator.clone()));
            let request = SubmitTransactions(vec![(SOURCE, vec![cluster.sign_payment(SOURCE, SOURCE).into()])]);
            assert_eq!(submitter.call(cluster.get_node_id(SEQUENCERS[0]), &request, TIMEOUT).await, Ok(Vec::new()));
            cluster.sleep_ms(2_000).await;
            // The next uploads, which could make the resume heights equal, then take 10 minutes.
            cluster.config.retention = None;
            for host in ROLLUP_HOSTS {
                cluster.start_host(host).await;
            }
            cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 2).await;
        },
    );
}

#[test]
fn a_frozen_rollups_uncommitted_input_outlasts_the_retention_and_a_rebuild_of_every_node() {
    run_configured_cluster(
        |config| config.retention = Some(Duration::from_secs(2)),
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
            // The validators prune meanwhile.
            cluster.sleep_ms(55_000).await;
            for host in VERIFIERS {
                cluster.networks[host].intercept_requests::<PostAttestation>(Direction::Outgoing, |_, _| None);
            }
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
            cluster.sleep_ms(1_000).await;
            let operations = vec![RegistryOperation::FreezeChain(SOURCE)];
            post_change(&cluster, RegistryChange { sequence: 0, operations });
            cluster.sleep_ms(80_000).await;
            assert!(cluster.nodes[OPERATOR].get_registry().rules.find_freeze(SOURCE).is_some());
            assert_eq!(cluster.get_balance(OPERATOR, SOURCE), Some(5));

            for host in VALIDATORS {
                cluster.simulation.wipe_disk(host);
                cluster.start_host(host).await;
                cluster.sleep_ms(15_000).await;
            }
            ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.wipe_disk(host));
            for host in ROLLUP_HOSTS {
                cluster.start_host(host).await;
            }
            let operations = vec![RegistryOperation::ResumeChain(SOURCE)];
            post_change(&cluster, RegistryChange { sequence: 1, operations });
            cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 6).await;
        },
    );
}

#[test]
fn batchers_stop_uploading_for_a_rollup_that_has_stopped_at_its_cap() {
    run_configured_cluster(
        |config| Arc::make_mut(&mut config.genesis).parameters.max_uncommitted.gas = 2 * MAX_BATCH_GAS,
        async |mut cluster| {
            VERIFIERS[1..].iter().for_each(|host| cluster.simulation.kill_process(host));
            for nonce in 0..150 {
                let transaction = cluster.wallet.sign_transaction(UnsignedTransaction {
                    chain: SOURCE,
                    nonce,
                    gas_limit: 16_000_000,
                    to: Some(RECIPIENT),
                    value: alloy_primitives::U256::from(1),
                    ..Default::default()
                });
                cluster.get_chain(OPERATOR, SOURCE).submit_transactions(vec![transaction]).await.remove(0).unwrap();
                cluster.sleep_ms(5).await;
            }
            cluster.sleep_ms(5_000).await;
            let upload_counts = SEQUENCERS.map(|host| count_requests::<UploadBatches>(&cluster.networks[host]));
            cluster.sleep_ms(30_000).await;
            assert_eq!(upload_counts.map(|count| count.load(Relaxed)), [0; 3]);
            cluster.start_host(VERIFIERS[1]).await;
            cluster.wait_for_balance(&[OPERATOR], SOURCE, 150).await;
        },
    );
}

#[test]
fn a_replay_that_needs_a_pruned_header_ends_in_a_snapshot() {
    let configure = |config: &mut interlane_rollup::Config| {
        (config.retention, config.max_replay_duration) = (Some(Duration::from_secs(3_600)), Duration::from_secs(3_600));
    };
    run_configured_cluster(configure, async |mut cluster| {
        cluster.send_payments(OPERATOR, DESTINATION, DESTINATION, 1).await;
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        cluster.sleep_ms(500).await;
        // The proof's header is below the height from which the operator resumes.
        let delivery = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
        cluster.sleep_ms(800).await;
        cluster.simulation.kill_process(OPERATOR);
        cluster.get_chain(VERIFIERS[0], DESTINATION).submit_delivery(delivery).await.unwrap();
        cluster.wait_for_balance(&VERIFIERS, DESTINATION, 2).await;
        cluster.sleep_ms(10_000).await;
        cluster.start_host(OPERATOR).await;
        let max_pruned_height = cluster.get_base_head().height - 100;
        cluster.networks[OPERATOR].intercept_requests::<GetHeaders>(Direction::Outgoing, move |_, request| {
            (request.last.height > max_pruned_height).then_some(request)
        });
        cluster.wait_for_balance(&[OPERATOR], DESTINATION, 2).await;
        // The earliest block does not show the snapshot, because a copy from the peers lowers it within milliseconds.
        assert_eq!(cluster.get_chain(OPERATOR, DESTINATION).get_history().unwrap().get_import_count(), 1);
    });
}

/// Stops the operator, which has no retention, for 200 blocks. Returns the digests of the batches from before that.
async fn skip_blocks(cluster: &mut Cluster) -> BTreeSet<Hash> {
    let digests = Arc::new(Mutex::new(BTreeSet::new()));
    for host in SEQUENCERS {
        let digests = digests.clone();
        cluster.networks[host].intercept_requests::<UploadBatches>(Direction::Outgoing, move |_, upload| {
            digests.lock().extend(upload.manifest.batches.iter().map(|batch| batch.digest));
            Some(upload)
        });
    }
    cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 5).await;
    cluster.sleep_ms(2_000).await;
    cluster.simulation.kill_process(OPERATOR);
    let old_digests = digests.lock().clone();
    cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 400).await;
    cluster.sleep_ms(1_000).await;
    old_digests
}

#[test]
fn a_backfill_continues_after_a_restart_although_the_earlier_batches_are_pruned() {
    run_configured_cluster(
        |config| config.max_replay_duration = Duration::ZERO,
        async |mut cluster| {
            let pruned_digests = skip_blocks(&mut cluster).await;
            let get_history = |cluster: &Cluster| cluster.get_history(OPERATOR);
            for has_restarted in [false, true] {
                cluster.start_host(OPERATOR).await;
                cluster.networks[OPERATOR]
                    .intercept_requests::<GetHistoryStatus>(Direction::Outgoing, move |_, request| {
                        has_restarted.then_some(request)
                    });
                let pruned_digests = pruned_digests.clone();
                cluster.networks[OPERATOR].intercept_requests::<GetBatches>(Direction::Outgoing, move |_, request| {
                    (has_restarted && !request.0.iter().any(|digest| pruned_digests.contains(digest)))
                        .then_some(request)
                });
                cluster.wait_for_balance(&[OPERATOR], SOURCE, 400).await;
                assert!(has_restarted || get_history(&cluster).get_earliest_number() > 1);
            }
            cluster.simulation.wait_until(TIMEOUT, || get_history(&cluster).is_complete()).await;
        },
    );
}

#[test]
fn a_node_without_retention_skips_no_block_on_a_network_with_one_even_while_storage_is_briefly_silent() {
    let configure = |config: &mut interlane_rollup::Config| {
        config.max_replay_duration = Duration::ZERO;
        Arc::make_mut(&mut config.genesis).registry.rules.history.retention_ms = Some(3_600_000);
    };
    for silence in [Duration::ZERO, Duration::from_secs(12)] {
        run_configured_cluster(configure, async |mut cluster| {
            skip_blocks(&mut cluster).await;
            cluster.start_host(OPERATOR).await;
            let runtime = cluster.simulation.runtime().clone();
            let end_time = runtime.now() + silence;
            cluster.networks[OPERATOR].intercept_requests::<GetBatches>(Direction::Outgoing, move |_, request| {
                (runtime.now() >= end_time).then_some(request)
            });
            cluster.assert_first_balance(OPERATOR, 400).await;
            assert_eq!(cluster.get_history(OPERATOR).get_import_count(), 0);
        });
    }
}
