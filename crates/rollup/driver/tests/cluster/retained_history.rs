//! On a pruned network, the replay of the history that no node of a rollup has any more.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use interlane_execution::abi::IGateway;
use interlane_execution::{Receipt, UnsignedTransaction};
use interlane_history::{EncodedBlock, FinalizedHeader};
use interlane_network::Direction;
use interlane_primitives::limits::MAX_PAYLOAD_BYTES;
use interlane_primitives::{Address, GATEWAY_ADDRESS, Hash, RegistryChange, RegistryOperation, Signed, codec};
use interlane_wire::base::GetBaseStatus;
use interlane_wire::rollup::{GetOlderBlocks, GetOlderEntries};
use interlane_wire::storage::{GetStoredSnapshotChunk, ListOlderSnapshots, OfferSnapshot, SnapshotDescriptor};

use crate::harness::*;
use crate::outbox::post_change;
use crate::resolved_proofs::{QUEUE, get_earliest_number, get_first_index, rebuild_hosts};
use crate::snapshot_sources::FaultyVerifier;

const RETENTION_MS: u64 = 30_000;

fn upload_often_with_short_retention(config: &mut interlane_rollup::Config) {
    (config.max_replay_duration, config.snapshot_interval) = (Duration::ZERO, Duration::from_secs(3));
    config.retention = Some(Duration::from_millis(RETENTION_MS));
}

async fn assert_pruned_log(cluster: &Cluster) {
    for host in VALIDATORS {
        let status = cluster.client.call(cluster.get_node_id(host), &GetBaseStatus, TIMEOUT).await.unwrap();
        assert!(status.earliest_height > 0, "{host} has pruned nothing");
    }
}

/// Sends one payment to the destination every 500 ms.
async fn send_slow_payments(cluster: &mut Cluster, duration_ms: u64) {
    for _ in 0..duration_ms / 500 {
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        cluster.sleep_ms(480).await;
    }
}

/// Returns the blocks from `first_number` to `last_number`.
fn read_blocks(
    cluster: &Cluster,
    host: &str,
    first_number: u64,
    last_number: u64,
) -> Vec<(FinalizedHeader, Vec<Receipt>)> {
    let history = cluster.get_chain(host, SOURCE).get_history().unwrap().clone();
    let read_block = |number| {
        (history.get_header(number).unwrap().unwrap(), history.get_block(number).unwrap().unwrap().receipts.clone())
    };
    (first_number..=last_number).map(read_block).collect()
}

/// Sends payments until the log is pruned, rebuilds `hosts`, and checks that they restore the blocks of the last 20 s.
async fn assert_restored_blocks(cluster: &mut Cluster, hosts: &[&'static str]) {
    let get_latest_number =
        |cluster: &Cluster| cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().get_latest_number();
    cluster.start_default_relayer();
    send_slow_payments(cluster, 3 * RETENTION_MS).await;
    let first_number = get_latest_number(cluster);
    send_slow_payments(cluster, 15_000).await;
    cluster.sleep_ms(5_000).await;
    assert_pruned_log(cluster).await;
    let last_number = get_latest_number(cluster);
    let expected = read_blocks(cluster, OPERATOR, first_number, last_number);

    rebuild_hosts(cluster, hosts).await;
    for host in hosts {
        cluster.simulation.wait_until(TIMEOUT, || get_earliest_number(cluster, host) <= first_number).await;
        assert!(get_earliest_number(cluster, host) > 1, "{host} has replayed from the genesis");
        assert!(read_blocks(cluster, host, first_number, last_number) == expected, "{host} has other blocks");
    }
}

#[test]
fn blocks_within_the_retention_survive_the_loss_of_every_rollup_node_or_of_two_verifiers() {
    for hosts in [&ROLLUP_HOSTS[..], &VERIFIERS[..2]] {
        run_configured_cluster(upload_often_with_short_retention, async |mut cluster| {
            assert_restored_blocks(&mut cluster, hosts).await;
        });
    }
}

#[test]
fn nodes_without_retention_restore_the_blocks_that_a_pruned_network_can_replay() {
    run_configured_cluster(upload_often_with_short_retention, async |mut cluster| {
        // Only the rebuilt nodes start with this setting.
        cluster.config.retention = None;
        assert_restored_blocks(&mut cluster, &ROLLUP_HOSTS).await;
    });
}

#[test]
fn a_replay_waits_for_the_only_storage_node_with_older_snapshots() {
    run_configured_cluster(upload_often_with_short_retention, async |mut cluster| {
        for host in &VALIDATORS[1..] {
            cluster.networks[host].intercept_responses::<ListOlderSnapshots>(Direction::Outgoing, |_, _| Some(vec![]));
        }
        let is_running = Arc::new(AtomicBool::new(false));
        let should_answer = is_running.clone();
        cluster.networks[VALIDATORS[0]]
            .intercept_responses::<ListOlderSnapshots>(Direction::Outgoing, move |_, list| {
                should_answer.load(Ordering::Relaxed).then_some(list)
            });
        cluster.start_default_relayer();
        send_slow_payments(&mut cluster, 3 * RETENTION_MS).await;
        cluster.sleep_ms(5_000).await;
        let number = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().get_latest_number();

        rebuild_hosts(&mut cluster, &ROLLUP_HOSTS).await;
        cluster.sleep_ms(8_000).await;
        assert!(get_earliest_number(&cluster, OPERATOR) > number - 5, "expected no replay yet");
        is_running.store(true, Ordering::Relaxed);
        cluster.simulation.wait_until(TIMEOUT, || get_earliest_number(&cluster, OPERATOR) <= number - 5).await;
    });
}

/// Sends payments until a replay can no longer start at the genesis, and returns a block of about 7 s ago.
async fn produce_retained_block(cluster: &mut Cluster) -> u64 {
    cluster.start_default_relayer();
    send_slow_payments(cluster, 2 * RETENTION_MS + 10_000).await;
    let number = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().get_latest_number();
    send_slow_payments(cluster, 2_000).await;
    cluster.sleep_ms(5_000).await;
    number
}

#[test]
fn nodes_with_a_retention_restore_their_blocks_if_no_storage_node_has_a_retention_setting() {
    let configure = |config: &mut interlane_rollup::Config| {
        upload_often_with_short_retention(config);
        config.retention = None;
    };
    run_configured_cluster(configure, async |mut cluster| {
        // Only the restarted nodes have this setting.
        cluster.config.retention = Some(Duration::from_millis(RETENTION_MS));
        for host in ROLLUP_HOSTS {
            cluster.start_host(host).await;
        }
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 0).await;
        let number = produce_retained_block(&mut cluster).await;
        rebuild_hosts(&mut cluster, &ROLLUP_HOSTS).await;
        cluster.sleep_ms(8_000).await;
        assert!(get_earliest_number(&cluster, OPERATOR) <= number);
    });
}

// Expected to fail: LOSS-39 in the README's known issues.
#[test]
#[should_panic(expected = "LOSS-39")]
fn nodes_that_get_the_first_retention_at_their_rebuild_restore_their_blocks() {
    let configure = |config: &mut interlane_rollup::Config| {
        upload_often_with_short_retention(config);
        config.retention = None;
    };
    run_configured_cluster(configure, async |mut cluster| {
        let number = produce_retained_block(&mut cluster).await;
        // Only the rebuilt nodes start with this setting.
        cluster.config.retention = Some(Duration::from_millis(RETENTION_MS));
        rebuild_hosts(&mut cluster, &ROLLUP_HOSTS).await;
        cluster.sleep_ms(8_000).await;
        assert!(get_earliest_number(&cluster, OPERATOR) <= number, "LOSS-39");
    });
}

/// Lets only the first storage node list its older snapshots, and replaces all verifiers by the operator, which it then
/// rebuilds. `prepare` runs before that rebuild. The operator must restore its blocks within `timeout`.
fn assert_replay_from_former_verifiers(
    timeout: Duration,
    prepare: impl FnOnce(&Cluster, Vec<Signed<SnapshotDescriptor>>),
) {
    let configure = |config: &mut interlane_rollup::Config| {
        upload_often_with_short_retention(config);
        Arc::make_mut(&mut config.genesis).parameters.verifier_change_delay = 20;
    };
    run_configured_cluster(configure, async |mut cluster| {
        for host in &VALIDATORS[1..] {
            cluster.networks[host].intercept_responses::<ListOlderSnapshots>(Direction::Outgoing, |_, _| Some(vec![]));
        }
        let number = produce_retained_block(&mut cluster).await;
        let verifiers = vec![cluster.get_node_id(OPERATOR)];
        let operations = vec![RegistryOperation::SetVerifiers { chain: SOURCE, verifiers, threshold: 1 }];
        post_change(&cluster, RegistryChange { sequence: 0, operations });
        cluster.sleep_ms(5_000).await;
        for host in VERIFIERS {
            cluster.simulation.kill_process(host);
        }
        let survivor = cluster.get_node_id(VALIDATORS[0]);
        prepare(&cluster, cluster.client.call(survivor, &ListOlderSnapshots(SOURCE), TIMEOUT).await.unwrap());
        rebuild_hosts(&mut cluster, &[OPERATOR]).await;
        cluster.simulation.sleep(timeout).await;
        assert!(get_earliest_number(&cluster, OPERATOR) <= number);
    });
}

/// Makes the last storage node list `descriptors`, and never answer a request for a chunk with `hash`. Returns the number
/// of those requests.
fn list_withheld_snapshots(
    cluster: &Cluster,
    descriptors: Vec<Signed<SnapshotDescriptor>>,
    hash: Hash,
) -> Arc<AtomicUsize> {
    let (network, request_count) = (&cluster.networks[VALIDATORS[3]], Arc::new(AtomicUsize::new(0)));
    network.intercept_responses::<ListOlderSnapshots>(Direction::Outgoing, move |_, _| Some(descriptors.clone()));
    let counter = request_count.clone();
    network.intercept_requests::<GetStoredSnapshotChunk>(Direction::Incoming, move |_, request| {
        counter.fetch_add(usize::from(request.hash == hash), Ordering::Relaxed);
        (request.hash != hash).then_some(request)
    });
    request_count
}

#[test]
fn a_replay_uses_the_snapshots_of_former_verifiers_that_only_one_storage_node_has() {
    assert_replay_from_former_verifiers(Duration::from_secs(8), |_, _| {});
}

#[test]
fn a_replay_downloads_no_snapshot_that_one_storage_node_lists_under_its_own_key() {
    let mut request_count = Arc::default();
    assert_replay_from_former_verifiers(Duration::from_secs(8), |cluster, listed| {
        let forge_descriptor = |Signed { value, .. }: Signed<SnapshotDescriptor>| {
            let descriptor =
                SnapshotDescriptor { block_number: value.block_number + 1, chunk_hashes: vec![Hash::ZERO], ..value };
            cluster.keys.validators[3].sign(cluster.keys.id(), descriptor)
        };
        request_count =
            list_withheld_snapshots(cluster, listed.into_iter().map(forge_descriptor).collect(), Hash::ZERO);
    });
    assert_eq!(request_count.load(Ordering::Relaxed), 0);
}

#[test]
fn a_storage_node_that_withholds_the_chunks_of_many_snapshots_delays_a_replay_by_one_timeout() {
    let mut request_count = Arc::default();
    assert_replay_from_former_verifiers(Duration::from_secs(18), |cluster, listed| {
        let newest = &listed[listed.len() - 1].value;
        // All are tried before those of the correct member.
        let create_descriptor = |offset| {
            let (base_height, block_number) = (listed[0].value.base_height + offset, newest.block_number - 1);
            let descriptor =
                SnapshotDescriptor { chain: SOURCE, base_height, block_number, chunk_hashes: vec![Hash::ZERO] };
            cluster.keys.verifiers[2].sign(cluster.keys.id(), descriptor)
        };
        request_count = list_withheld_snapshots(cluster, (0..50).map(create_descriptor).collect(), Hash::ZERO);
    });
    assert_eq!(request_count.load(Ordering::Relaxed), 1);
}

#[test]
fn a_finished_replay_restores_no_expired_block_and_is_not_repeated_after_a_restart() {
    run_configured_cluster(upload_often_with_short_retention, async |mut cluster| {
        send_slow_payments(&mut cluster, 5_000).await;
        cluster.sleep_ms(RETENTION_MS + 5_000).await;
        // The peers supply only this block, and nothing in it shows the age of its parent.
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
        cluster.sleep_ms(5_000).await;
        let request_count = Arc::new(AtomicUsize::new(0));
        for host in VALIDATORS {
            let request_count = request_count.clone();
            cluster.networks[host].intercept_requests::<GetStoredSnapshotChunk>(
                Direction::Incoming,
                move |_, request| {
                    request_count.fetch_add(usize::from(request.chain == SOURCE), Ordering::Relaxed);
                    Some(request)
                },
            );
        }
        rebuild_hosts(&mut cluster, &[OPERATOR]).await;
        cluster.sleep_ms(8_000).await;
        let latest_number = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().get_latest_number();
        assert_eq!(get_earliest_number(&cluster, OPERATOR), latest_number);
        assert!(request_count.swap(0, Ordering::Relaxed) > 0, "expected a replay");

        cluster.start_host(OPERATOR).await;
        cluster.sleep_ms(8_000).await;
        assert!(cluster.nodes[OPERATOR].check_ready().is_ok());
        assert_eq!(request_count.load(Ordering::Relaxed), 0);
    });
}

#[test]
fn an_idle_rollup_restores_the_messages_that_were_resolved_within_the_retention() {
    run_configured_cluster(upload_often_with_short_retention, async |mut cluster| {
        // Their snapshots for peers omit every consumed message, as those of a busy chain omit the older ones.
        let retention = cluster.config.retention.take();
        for host in VERIFIERS {
            cluster.start_host(host).await;
            cluster.networks[host].intercept_responses::<GetOlderEntries>(Direction::Outgoing, |_, _| Some(None));
        }
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 0).await;
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 40).await;
        cluster.sleep_ms(2 * RETENTION_MS + 5_000).await;
        cluster.start_default_relayer();
        cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, 40).await;
        cluster.sleep_ms(6_000).await;

        cluster.config.retention = retention;
        rebuild_hosts(&mut cluster, &[OPERATOR]).await;
        assert_eq!(get_first_index(&cluster, OPERATOR), 40);
        cluster.simulation.wait_until(TIMEOUT, || get_first_index(&cluster, OPERATOR) == 0).await;
        assert_eq!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap().entries.len(), 40);
    });
}

/// Rebuilds the operator while the newest snapshot before the retention omits a message. Returns a flag, initially
/// `is_delayed`, that hides the correct verifiers' snapshots.
async fn rebuild_with_omitting_snapshot(cluster: &mut Cluster, is_delayed: bool) -> Arc<AtomicBool> {
    let (retention, correct_hosts) = (cluster.config.retention.take(), &VERIFIERS[..2]);
    cluster.simulation.kill_process(VERIFIERS[2]);
    // They supply neither the resolved message nor any block.
    for host in correct_hosts {
        cluster.start_host(host).await;
        cluster.networks[host].intercept_responses::<GetOlderEntries>(Direction::Outgoing, |_, _| Some(None));
        cluster.networks[host].intercept_responses::<GetOlderBlocks>(Direction::Outgoing, |_, _| {
            Some(codec::encode(&Vec::<EncodedBlock>::new()).into())
        });
    }
    cluster.wait_for_balance(&ROLLUP_HOSTS[..3], SOURCE, 0).await;
    cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
    cluster.sleep_ms(2 * RETENTION_MS + 5_000).await;
    // The faulty verifier's snapshot becomes the newest before the retention.
    for host in correct_hosts {
        cluster.networks[host].intercept_requests::<OfferSnapshot>(Direction::Outgoing, |_, _| None);
    }
    let faulty = FaultyVerifier::start(cluster).await;
    let height = cluster.nodes[OPERATOR].get_base_head().header.height;
    let chunks = vec![faulty.omit_first_message(cluster)];
    faulty.upload_snapshot_at(&cluster.keys.genesis.validators, chunks, height).await;
    // The replay has blocks to execute, of which the first expire before its second attempt.
    for _ in 0..2 * (RETENTION_MS - 5_000) / 1_000 {
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
        cluster.sleep_ms(480).await;
    }
    cluster.start_default_relayer();
    cluster.wait_for_balance(&ROLLUP_HOSTS[..3], DESTINATION, 1).await;

    // With `is_delayed`, the first attempts lack the correct snapshots.
    let (is_hidden, faulty_id) = (Arc::new(AtomicBool::new(is_delayed)), cluster.get_node_id(VERIFIERS[2]));
    for (index, host) in VALIDATORS.into_iter().enumerate() {
        let is_hidden = is_hidden.clone();
        cluster.networks[host].intercept_responses::<ListOlderSnapshots>(Direction::Outgoing, move |_, mut list| {
            let is_hidden = is_hidden.load(Ordering::Relaxed);
            list.retain(|descriptor| !is_hidden || descriptor.signature.signer == faulty_id);
            (index > 0 || !is_hidden).then_some(list)
        });
    }
    cluster.sleep_ms(6_000).await;
    cluster.config.retention = retention;
    rebuild_hosts(cluster, &[OPERATOR]).await;
    assert_eq!(get_first_index(cluster, OPERATOR), 1);
    cluster.sleep_ms(6_000).await;
    is_hidden
}

#[test]
fn one_verifier_cannot_omit_a_message_from_a_replay() {
    for is_delayed in [false, true] {
        run_configured_cluster(upload_often_with_short_retention, async |mut cluster| {
            let is_hidden = rebuild_with_omitting_snapshot(&mut cluster, is_delayed).await;
            is_hidden.store(false, Ordering::Relaxed);
            cluster.simulation.wait_until(TIMEOUT, || get_first_index(&cluster, OPERATOR) == 0).await;
            assert_eq!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap().entries.len(), 1);
        });
    }
}

// Expected to fail: LOSS-41 in the README's known issues.
#[test]
#[should_panic(expected = "LOSS-41")]
fn a_replay_continues_after_a_restart_that_follows_a_faulty_verifiers_snapshot() {
    run_configured_cluster(upload_often_with_short_retention, async |mut cluster| {
        let is_hidden = rebuild_with_omitting_snapshot(&mut cluster, true).await;
        assert_eq!(get_first_index(&cluster, OPERATOR), 1, "a correct snapshot was replayed before the restart");
        cluster.start_host(OPERATOR).await;
        is_hidden.store(false, Ordering::Relaxed);
        cluster.simulation.sleep(TIMEOUT).await;
        assert_eq!(get_first_index(&cluster, OPERATOR), 0, "LOSS-41: the omitted message was not restored");
        assert_eq!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap().entries.len(), 1);
    });
}

#[test]
fn a_large_history_of_resolved_messages_survives_the_loss_of_every_rollup_node() {
    run_configured_cluster(upload_often_with_short_retention, async |mut cluster| {
        let (value, payload) = (U256::from(1), vec![0; MAX_PAYLOAD_BYTES].into());
        let call = IGateway::sendCall::from((DESTINATION.0, RECIPIENT, Address::ZERO, value, 0, 2_000_000, payload));
        let (message_count, input) = ((17 << 20) / MAX_PAYLOAD_BYTES as u64, call.abi_encode().into());
        let (to, gas_limit) = (Some(GATEWAY_ADDRESS), 16_000_000);
        let template = UnsignedTransaction {
            chain: SOURCE,
            gas_limit,
            fee_cap: 1_000_000,
            to,
            value,
            input,
            ..Default::default()
        };
        for nonce in 0..message_count {
            let transaction = cluster.wallet.sign_transaction(UnsignedTransaction { nonce, ..template.clone() });
            cluster.get_chain(OPERATOR, SOURCE).submit_transactions(vec![transaction]).await.remove(0).unwrap();
            cluster.sleep_ms(50).await;
        }
        // The batches are pruned before the messages are resolved.
        cluster.sleep_ms(3 * RETENTION_MS).await;
        assert_pruned_log(&cluster).await;
        cluster.start_default_relayer();
        cluster.sleep_ms(20_000).await;
        let history = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().clone();
        assert_eq!(history.get_queue_indexes(QUEUE), 0..message_count);
        let expected = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();

        rebuild_hosts(&mut cluster, &ROLLUP_HOSTS).await;
        assert!(get_first_index(&cluster, OPERATOR) > 0, "the newest snapshot has every message");
        cluster.simulation.wait_until(TIMEOUT, || get_first_index(&cluster, OPERATOR) == 0).await;
        let actual = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
        assert!(actual.entries == expected.entries);
    });
}
