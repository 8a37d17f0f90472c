//! The replay of the history that no node of a rollup can supply.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use interlane_execution::UnsignedTransaction;
use interlane_execution::abi::IGateway;
use interlane_network::Direction;
use interlane_primitives::limits::MAX_PAYLOAD_BYTES;
use interlane_primitives::{Address, GATEWAY_ADDRESS};
use interlane_wire::RequestError;
use interlane_wire::base::GetBaseStatus;
use interlane_wire::rollup::{GetOlderBlocks, GetOlderEntries};
use interlane_wire::snapshot::GetSnapshotPart;
use interlane_wire::storage::GetBatches;

use crate::backfill_copy::{
    assert_provable_messages, get_first_index, prefer_snapshots, read_all_blocks, resolve_messages,
};
use crate::harness::*;
use crate::traffic::count_requests;

const RETENTION_MS: u64 = 30_000;

fn prefer_snapshots_with_short_retention(config: &mut interlane_rollup::Config) {
    (config.max_replay_duration, config.retention) = (Duration::ZERO, Some(Duration::from_millis(RETENTION_MS)));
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

/// Sends payments for three retentions, rebuilds each of `groups` in turn, and checks that the rebuilt rollup nodes restore the
/// blocks and proofs of the last 20 s.
async fn assert_restored_history(cluster: &mut Cluster, groups: &[&[&'static str]]) {
    cluster.start_default_relayer();
    send_slow_payments(cluster, 3 * RETENTION_MS).await;
    let history = cluster.get_history(OPERATOR);
    let (first_number, first_index) = (history.get_latest_number(), history.get_queue_indexes(QUEUE).end);
    send_slow_payments(cluster, 15_000).await;
    cluster.sleep_ms(5_000).await;
    let numbers = first_number..=history.get_latest_number();
    let expected_blocks = cluster.read_blocks(OPERATOR, numbers.clone());
    let expected_delivery = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, first_index).await.unwrap();

    for hosts in groups {
        cluster.rebuild_hosts(hosts).await;
    }
    for host in groups.concat() {
        cluster.wait_for_backfill(host).await;
        assert!(cluster.get_history(host).get_earliest_number() > 1, "{host} has replayed from the genesis");
        assert!(cluster.read_blocks(host, numbers.clone()) == expected_blocks, "{host} has other blocks");
        let delivery = cluster.fetch_delivery(host, SOURCE, DESTINATION, first_index).await.unwrap();
        assert!(delivery.entries == expected_delivery.entries, "{host} has other messages");
    }
}

fn check_rebuilds(groups: &[&[&'static str]]) {
    run_configured_cluster(prefer_snapshots_with_short_retention, async |mut cluster| {
        assert_restored_history(&mut cluster, groups).await;
        assert_pruned_log(&cluster).await;
    });
}

#[test]
fn the_retained_history_survives_the_loss_of_every_rollup_node() {
    check_rebuilds(&[&ROLLUP_HOSTS]);
}

#[test]
fn the_retained_history_survives_the_loss_of_two_verifiers() {
    check_rebuilds(&[&VERIFIERS[..2]]);
}

#[test]
fn the_retained_history_survives_rebuilds_in_turn_that_wait_for_no_backfill() {
    check_rebuilds(&ROLLUP_HOSTS.each_ref().map(std::slice::from_ref));
}

#[test]
fn nodes_without_retention_restore_the_history_above_the_floor() {
    run_configured_cluster(prefer_snapshots_with_short_retention, async |mut cluster| {
        // Only the rebuilt nodes start with this setting.
        cluster.config.retention = None;
        assert_restored_history(&mut cluster, &[&ROLLUP_HOSTS]).await;
    });
}

#[test]
fn nodes_that_get_the_first_retention_at_their_rebuild_restore_their_blocks() {
    run_configured_cluster(
        |config| config.max_replay_duration = Duration::ZERO,
        async |mut cluster| {
            let number = produce_retained_block(&mut cluster).await;
            // Only the rebuilt nodes start with this setting.
            cluster.config.retention = Some(Duration::from_millis(RETENTION_MS));
            cluster.rebuild_hosts(&ROLLUP_HOSTS).await;
            cluster.sleep_ms(8_000).await;
            let history = cluster.get_history(OPERATOR);
            assert!(history.get_import_count() == 1 && history.get_earliest_number() <= number);
        },
    );
}

#[test]
fn resolved_messages_stay_provable_after_the_loss_of_every_rollup_node() {
    run_configured_cluster(prefer_snapshots, async |mut cluster| {
        let expected = resolve_messages(&mut cluster).await;
        cluster.rebuild_hosts(&ROLLUP_HOSTS).await;
        assert!(get_first_index(&cluster, OPERATOR) > 0, "the snapshot has every message");
        cluster.wait_for_backfill(OPERATOR).await;
        assert_provable_messages(&cluster, OPERATOR).await;
        assert!(read_all_blocks(&cluster, OPERATOR) == expected);
    });
}

/// Sends payments until a replay can no longer start at the genesis of a pruned network. Returns a block of about 7 s ago,
/// which the newest certified snapshot skips.
async fn produce_retained_block(cluster: &mut Cluster) -> u64 {
    cluster.start_default_relayer();
    send_slow_payments(cluster, 2 * RETENTION_MS + 10_000).await;
    let number = cluster.get_history(OPERATOR).get_latest_number();
    send_slow_payments(cluster, 2_000).await;
    cluster.sleep_ms(7_000).await;
    number
}

#[test]
fn the_retained_history_survives_a_rebuild_of_every_storage_node_and_then_of_every_rollup_node() {
    let configure = |config: &mut interlane_rollup::Config| {
        (config.max_replay_duration, config.retention) =
            (Duration::ZERO, Some(Duration::from_millis(2 * RETENTION_MS)));
    };
    run_configured_cluster(configure, async |mut cluster| {
        send_slow_payments(&mut cluster, RETENTION_MS).await;
        let number = produce_retained_block(&mut cluster).await;
        assert_pruned_log(&cluster).await;
        let expected = cluster.read_blocks(OPERATOR, number - 10..=number);
        for host in VALIDATORS {
            cluster.rebuild_hosts(&[host]).await;
            cluster.sleep_ms(8_000).await;
        }
        cluster.rebuild_hosts(&ROLLUP_HOSTS).await;
        cluster.wait_for_backfill(OPERATOR).await;
        assert!(cluster.read_blocks(OPERATOR, number - 10..=number) == expected);
    });
}

/// Makes all storage nodes except `holders` deny their snapshots of [`SOURCE`] up to block `number`.
fn hide_older_snapshots(cluster: &Cluster, holders: &[&str], number: u64) {
    for host in VALIDATORS.into_iter().filter(|host| !holders.contains(host)) {
        cluster.networks[host].divert_calls(move |_, request: GetSnapshotPart| {
            let is_hidden = request.chain == SOURCE && request.block_number <= number;
            is_hidden.then(|| std::future::ready(Err(RequestError::NotFound("the snapshot".into()))))
        });
    }
}

/// Makes `host` answer no request for a part of a snapshot of [`SOURCE`] up to block `number`, while the result is true.
fn withhold_older_snapshots(cluster: &Cluster, host: &str, number: u64) -> Arc<AtomicBool> {
    let is_silent = Arc::new(AtomicBool::new(true));
    let is_withheld = is_silent.clone();
    cluster.networks[host].intercept_requests::<GetSnapshotPart>(Direction::Incoming, move |_, request| {
        let is_older = request.chain == SOURCE && request.block_number <= number;
        (!is_older || !is_withheld.load(Ordering::Relaxed)).then_some(request)
    });
    is_silent
}

#[test]
fn a_replay_waits_for_the_only_storage_node_with_its_snapshot() {
    run_configured_cluster(prefer_snapshots_with_short_retention, async |mut cluster| {
        let number = produce_retained_block(&mut cluster).await;
        hide_older_snapshots(&cluster, &VALIDATORS[..1], number);
        let is_silent = withhold_older_snapshots(&cluster, VALIDATORS[0], number);
        cluster.rebuild_hosts(&ROLLUP_HOSTS).await;
        cluster.sleep_ms(8_000).await;
        let history = cluster.get_history(OPERATOR);
        assert!(history.get_earliest_number() > number, "expected no replay yet");
        is_silent.store(false, Ordering::Relaxed);
        cluster.simulation.wait_until(TIMEOUT, || history.get_earliest_number() <= number).await;
    });
}

/// Replaces all verifiers by the operator, which it then rebuilds. `prepare` runs before that rebuild, with the number of a block
/// that the operator must restore within 8 s.
fn assert_replay_without_former_verifiers(prepare: impl FnOnce(&Cluster, u64)) {
    let configure = |config: &mut interlane_rollup::Config| {
        prefer_snapshots_with_short_retention(config);
        Arc::make_mut(&mut config.genesis).parameters.verifier_change_delay = 20;
    };
    run_configured_cluster(configure, async |mut cluster| {
        let number = produce_retained_block(&mut cluster).await;
        cluster.replace_verifiers_by_operator().await;
        prepare(&cluster, number);
        cluster.rebuild_hosts(&[OPERATOR]).await;
        cluster.sleep_ms(8_000).await;
        let history = cluster.get_history(OPERATOR);
        assert!(history.get_import_count() == 1 && history.get_earliest_number() <= number);
    });
}

#[test]
fn a_replay_uses_the_snapshot_of_former_verifiers_that_only_one_storage_node_has() {
    assert_replay_without_former_verifiers(|cluster, number| hide_older_snapshots(cluster, &VALIDATORS[..1], number));
}

#[test]
fn a_storage_node_that_withholds_every_part_does_not_hold_up_a_replay() {
    // Sources are tried in random order.
    for faulty_host in &VALIDATORS[1..] {
        assert_replay_without_former_verifiers(|cluster, number| {
            hide_older_snapshots(cluster, &[VALIDATORS[0], faulty_host], number);
            withhold_older_snapshots(cluster, faulty_host, number);
        });
    }
}

#[test]
fn a_finished_replay_restores_no_expired_block_and_is_not_repeated_after_a_restart() {
    run_configured_cluster(prefer_snapshots_with_short_retention, async |mut cluster| {
        send_slow_payments(&mut cluster, 5_000).await;
        cluster.sleep_ms(RETENTION_MS + 5_000).await;
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
        cluster.sleep_ms(5_000).await;
        cluster.withhold_history();
        cluster.rebuild_hosts(&[OPERATOR]).await;
        cluster.wait_for_backfill(OPERATOR).await;
        let history = cluster.get_history(OPERATOR);
        assert_eq!(history.get_earliest_number(), history.get_latest_number());

        cluster.start_host(OPERATOR).await;
        let request_count = count_requests::<GetBatches>(&cluster.networks[OPERATOR]);
        cluster.sleep_ms(10_000).await;
        assert!(cluster.nodes[OPERATOR].check_ready().is_ok());
        assert_eq!(request_count.load(Ordering::Relaxed), 0);
    });
}

/// Resolves messages whose blocks have left the retention, and waits until snapshots omit them.
async fn resolve_old_messages(cluster: &mut Cluster) {
    cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 40).await;
    cluster.sleep_ms(2 * RETENTION_MS + 5_000).await;
    cluster.start_default_relayer();
    cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, 40).await;
    cluster.sleep_ms(15_000).await;
    cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
    cluster.sleep_ms(2_000).await;
}

#[test]
fn one_verifier_cannot_end_a_backfill_by_omitting_messages_even_across_a_restart() {
    for has_restart in [false, true] {
        run_configured_cluster(prefer_snapshots_with_short_retention, async |mut cluster| {
            resolve_old_messages(&mut cluster).await;
            // The only verifier that answers claims to have no older message and no older block.
            let network = &cluster.networks[VERIFIERS[2]];
            network.intercept_responses::<GetOlderEntries>(Direction::Outgoing, |_, _| Some(None));
            network.intercept_responses::<GetOlderBlocks>(Direction::Outgoing, |_, _| Some(vec![0; 4].into()));
            let is_hidden = Arc::new(AtomicBool::new(has_restart));
            for host in &VERIFIERS[..2] {
                cluster.networks[host].intercept_responses::<GetOlderEntries>(Direction::Outgoing, |_, _| None);
            }
            for host in VALIDATORS {
                let is_hidden = is_hidden.clone();
                cluster.networks[host].intercept_responses::<GetSnapshotPart>(Direction::Outgoing, move |_, chunk| {
                    (!is_hidden.load(Ordering::Relaxed)).then_some(chunk)
                });
            }
            cluster.rebuild_hosts(&[OPERATOR]).await;
            assert_eq!(get_first_index(&cluster, OPERATOR), 40);
            if has_restart {
                cluster.sleep_ms(6_000).await;
                assert_eq!(get_first_index(&cluster, OPERATOR), 40, "a replay has ended before the restart");
                cluster.start_host(OPERATOR).await;
                is_hidden.store(false, Ordering::Relaxed);
                cluster.wait_for_balance(&[OPERATOR], SOURCE, 1).await;
            }
            cluster.wait_for_backfill(OPERATOR).await;
            assert_provable_messages(&cluster, OPERATOR).await;
        });
    }
}

#[test]
fn a_large_history_of_resolved_messages_survives_the_loss_of_every_rollup_node() {
    run_configured_cluster(prefer_snapshots_with_short_retention, async |mut cluster| {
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

        cluster.rebuild_hosts(&ROLLUP_HOSTS).await;
        cluster.wait_for_backfill(OPERATOR).await;
        let actual = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
        assert!(actual.entries == expected.entries);
    });
}
