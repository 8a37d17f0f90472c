//! The copy of the blocks and resolved messages that a snapshot has skipped.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use interlane_execution::{Receipt, UnsignedTransaction};
use interlane_history::{EncodedBlock, FinalizedHeader};
use interlane_network::Direction;
use interlane_primitives::{Hash, RulesSchedule, RulesVersion, codec};
use interlane_rollup::NotReady;
use interlane_wire::rollup::{GetBlockSummaries, GetHistoryStatus, GetOlderBlocks, GetOlderEntries, HistoryStatus};
use interlane_wire::storage::GetBatches;

use crate::harness::*;
use crate::traffic::count_requests;

const MESSAGE_COUNT: usize = 40;

pub fn prefer_snapshots(config: &mut interlane_rollup::Config) {
    (config.max_replay_duration, config.retention) = (Duration::ZERO, Some(Duration::from_secs(3_600)));
}

fn prefer_snapshots_under_version_3(config: &mut interlane_rollup::Config) {
    prefer_snapshots(config);
    Arc::make_mut(&mut config.genesis).registry.rules = RulesSchedule::from_genesis_version(RulesVersion::V3);
}

/// Resolves the messages, and waits until snapshots omit them. Returns all blocks.
pub async fn resolve_messages(cluster: &mut Cluster) -> Vec<(FinalizedHeader, Vec<Receipt>)> {
    cluster.start_default_relayer();
    cluster.send_payments(OPERATOR, SOURCE, DESTINATION, MESSAGE_COUNT).await;
    cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, MESSAGE_COUNT as u128).await;
    // Snapshots omit only what the consumer's certified snapshot has consumed.
    cluster.sleep_ms(15_000).await;
    cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
    cluster.sleep_ms(15_000).await;
    read_all_blocks(cluster, OPERATOR)
}

/// Like [`resolve_messages`], and then leaves only a copy from the peers to restore the history.
async fn resolve_messages_without_replay(cluster: &mut Cluster) -> Vec<(FinalizedHeader, Vec<Receipt>)> {
    let blocks = resolve_messages(cluster).await;
    cluster.withhold_batches();
    blocks
}

pub fn read_all_blocks(cluster: &Cluster, host: &str) -> Vec<(FinalizedHeader, Vec<Receipt>)> {
    cluster.read_blocks(host, 1..=cluster.get_history(host).get_latest_number())
}

pub fn get_first_index(cluster: &Cluster, host: &str) -> usize {
    cluster.get_history(host).get_queue_indexes(QUEUE).start as usize
}

pub async fn assert_provable_messages(cluster: &Cluster, host: &str) {
    assert_eq!(cluster.fetch_delivery(host, SOURCE, DESTINATION, 0).await.unwrap().entries.len(), MESSAGE_COUNT);
}

async fn rebuild_and_backfill(cluster: &mut Cluster, host: &'static str) {
    cluster.rebuild_hosts(&[host]).await;
    cluster.wait_for_backfill(host).await;
}

fn alter_pages(cluster: &Cluster, host: &str, alter: impl Fn(&mut Vec<EncodedBlock>) + Send + Sync + 'static) {
    cluster.networks[host].intercept_responses::<GetOlderBlocks>(Direction::Outgoing, move |_, page| {
        let mut blocks: Vec<EncodedBlock> = codec::decode(&page).unwrap();
        alter(&mut blocks);
        Some(codec::encode(&blocks).into())
    });
}

#[test]
fn the_history_survives_a_rebuild_of_each_node_in_turn() {
    for configure in [prefer_snapshots, prefer_snapshots_under_version_3] {
        run_configured_cluster(configure, async |mut cluster| {
            let expected = resolve_messages_without_replay(&mut cluster).await;
            for host in ROLLUP_HOSTS {
                rebuild_and_backfill(&mut cluster, host).await;
                assert_provable_messages(&cluster, host).await;
                assert!(read_all_blocks(&cluster, host) == expected, "{host} has other blocks");
            }
        });
    }
}

#[test]
fn one_peer_of_any_role_supplies_the_whole_history() {
    run_configured_cluster(prefer_snapshots, async |mut cluster| {
        let expected = resolve_messages_without_replay(&mut cluster).await;
        cluster.rebuild_hosts(&VERIFIERS).await;
        for host in VERIFIERS {
            cluster.wait_for_backfill(host).await;
            assert_provable_messages(&cluster, host).await;
            assert!(read_all_blocks(&cluster, host) == expected, "{host} has other blocks");
        }
    });
}

#[test]
fn a_node_is_ready_while_its_peers_are_silent_and_copies_once_one_answers() {
    run_configured_cluster(prefer_snapshots, async |mut cluster| {
        let expected = resolve_messages_without_replay(&mut cluster).await;
        let is_responseing = Arc::new(AtomicBool::new(false));
        for (index, host) in VERIFIERS.into_iter().enumerate() {
            let is_responseing = is_responseing.clone();
            cluster.networks[host].intercept_responses::<GetHistoryStatus>(Direction::Outgoing, move |_, status| {
                (index == 0 && is_responseing.load(Ordering::Relaxed)).then_some(status)
            });
        }
        cluster.rebuild_hosts(&[OPERATOR]).await;
        cluster.sleep_ms(15_000).await;
        assert_eq!(get_first_index(&cluster, OPERATOR), MESSAGE_COUNT);
        assert!(cluster.get_history(OPERATOR).is_backfill_pending());
        is_responseing.store(true, Ordering::Relaxed);
        cluster.wait_for_backfill(OPERATOR).await;
        assert_provable_messages(&cluster, OPERATOR).await;
        assert!(read_all_blocks(&cluster, OPERATOR) == expected);
    });
}

/// Runs `test` with the blocks of rollup nodes that keep everything, once validators and storage nodes have pruned them.
fn run_with_history_below_floor(test: impl AsyncFnOnce(Cluster, Vec<(FinalizedHeader, Vec<Receipt>)>)) {
    let configure = |config: &mut interlane_rollup::Config| config.retention = Some(Duration::from_secs(2));
    run_configured_cluster(configure, async |mut cluster| {
        // Only the validators and storage nodes keep their retention.
        cluster.config.retention = None;
        for host in ROLLUP_HOSTS {
            cluster.start_host(host).await;
        }
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 0).await;
        let expected = resolve_messages(&mut cluster).await;
        cluster.wait_for_floor().await;
        cluster.sleep_ms(10_000).await;
        test(cluster, expected).await;
    });
}

async fn assert_restored_history(cluster: &Cluster, host: &str, expected: &[(FinalizedHeader, Vec<Receipt>)]) {
    assert_provable_messages(cluster, host).await;
    assert!(read_all_blocks(cluster, host) == expected, "{host} has other blocks");
}

#[test]
fn history_below_the_floor_survives_rebuilds_in_turn_that_wait_only_for_readiness() {
    run_with_history_below_floor(async |mut cluster, expected| {
        for host in ROLLUP_HOSTS {
            cluster.rebuild_hosts(&[host]).await;
            assert_restored_history(&cluster, host, &expected).await;
        }
    });
}

#[test]
fn history_of_an_earlier_release_survives_rebuilds_in_turn_that_wait_only_for_readiness() {
    run_configured_cluster(prefer_snapshots_under_version_3, async |mut cluster| {
        let expected = resolve_messages_without_replay(&mut cluster).await;
        for host in ROLLUP_HOSTS {
            cluster.rebuild_hosts(&[host]).await;
            assert_eq!(cluster.get_history(host).get_import_count(), 1);
            assert_restored_history(&cluster, host, &expected).await;
        }
    });
}

/// Makes the verifiers answer no request for blocks during `duration`.
fn withhold_blocks(cluster: &Cluster, duration: Duration) {
    let runtime = cluster.simulation.runtime();
    let end_time = runtime.now() + duration;
    for host in VERIFIERS {
        let runtime = runtime.clone();
        cluster.networks[host].intercept_responses::<GetOlderBlocks>(Direction::Outgoing, move |_, page| {
            (runtime.now() > end_time).then_some(page)
        });
    }
}

#[test]
fn a_node_serves_but_is_unready_while_briefly_silent_peers_have_history_below_the_floor() {
    run_with_history_below_floor(async |mut cluster, expected| {
        withhold_blocks(&cluster, Duration::from_secs(28));
        cluster.simulation.wipe_disk(OPERATOR);
        // The restart follows the replay from the floor.
        for silence_ms in [16_000, 2_000] {
            cluster.start_host(OPERATOR).await;
            cluster.wait_for_balance(&[OPERATOR], SOURCE, 1).await;
            cluster.sleep_ms(silence_ms).await;
            let readiness = cluster.nodes[OPERATOR].check_ready();
            assert!(matches!(readiness, Err(NotReady::CopyingHistory { .. })), "{readiness:?}");
        }
        cluster.simulation.wait_until(TIMEOUT, || cluster.nodes[OPERATOR].check_ready().is_ok()).await;
        assert_restored_history(&cluster, OPERATOR, &expected).await;
    });
}

#[test]
fn nodes_that_are_rebuilt_together_do_not_wait_for_each_others_copies() {
    run_with_history_below_floor(async |mut cluster, _| {
        let started_at = cluster.simulation.runtime().now();
        cluster.rebuild_hosts(&ROLLUP_HOSTS).await;
        let duration = cluster.simulation.runtime().now() - started_at;
        assert!(duration < Duration::from_secs(5), "{duration:?}");
    });
}

#[test]
fn peers_that_stay_silent_do_not_keep_a_node_unready_and_are_asked_again() {
    run_with_history_below_floor(async |mut cluster, expected| {
        withhold_blocks(&cluster, TIMEOUT);
        cluster.rebuild_hosts(&[OPERATOR]).await;
        let history = cluster.get_history(OPERATOR);
        assert!(history.get_earliest_number() > 1);
        cluster.simulation.wait_until(2 * TIMEOUT, || history.get_earliest_number() == 1).await;
        assert_restored_history(&cluster, OPERATOR, &expected).await;
    });
}

#[test]
fn lost_answers_and_short_or_empty_pages_do_not_end_a_backfill() {
    let faults: [fn(&mut Vec<EncodedBlock>) -> bool; 3] = [
        |_| false,
        |blocks| {
            blocks.truncate(4);
            true
        },
        |blocks| {
            blocks.clear();
            true
        },
    ];
    for apply_fault in faults {
        run_configured_cluster(prefer_snapshots, async |mut cluster| {
            let expected = resolve_messages_without_replay(&mut cluster).await;
            let runtime = cluster.simulation.runtime().clone();
            let end_time = runtime.now() + Duration::from_secs(10);
            for (index, host) in VERIFIERS.into_iter().enumerate() {
                let (network, runtime) = (&cluster.networks[host], runtime.clone());
                network.intercept_responses::<GetOlderBlocks>(Direction::Outgoing, move |_, page| {
                    let mut blocks = codec::decode(&page).unwrap();
                    ((index > 0 && runtime.now() > end_time) || apply_fault(&mut blocks))
                        .then(|| codec::encode(&blocks).into())
                });
                // Only the faulty first verifier claims that it has nothing more.
                network.intercept_responses::<GetHistoryStatus>(Direction::Outgoing, move |_, status| {
                    Some(if index == 0 { status } else { HistoryStatus::Backfilling })
                });
            }
            rebuild_and_backfill(&mut cluster, OPERATOR).await;
            assert!(read_all_blocks(&cluster, OPERATOR) == expected);
        });
    }
}

#[test]
fn a_page_that_exceeds_one_response_is_copied_in_parts() {
    run_configured_cluster(prefer_snapshots, async |mut cluster| {
        // Creation code that logs 768 KiB of hashes of its own address.
        let input = alloy_primitives::hex!("305f525f5b6020812090602001908152620c00008110600457620c00005fa000");
        let (chain, gas_limit, input) = (SOURCE, 16_000_000, input.to_vec().into());
        let template = UnsignedTransaction { chain, gas_limit, fee_cap: 1_000_000, input, ..Default::default() };
        let sign_creation = |nonce| cluster.wallet.sign_transaction(UnsignedTransaction { nonce, ..template.clone() });
        let results =
            cluster.get_chain(OPERATOR, SOURCE).submit_transactions((0..30).map(sign_creation).collect()).await;
        assert!(results.iter().all(Result::is_ok), "{results:?}");
        cluster.sleep_ms(20_000).await;
        let history = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().clone();
        assert!(
            codec::get_encoded_length(&history.export_blocks(2, 0, 1).unwrap()) > 16 << 20,
            "expected a large block"
        );
        let transaction =
            cluster.wallet.sign_transaction(UnsignedTransaction { nonce: 30, input: Default::default(), ..template });
        cluster.get_chain(OPERATOR, SOURCE).submit_transactions(vec![transaction]).await.remove(0).unwrap();
        cluster.sleep_ms(10_000).await;
        // A lower limit of responses keeps the test small.
        for host in VERIFIERS {
            cluster.networks[host].intercept_responses::<GetOlderBlocks>(Direction::Outgoing, |_, part| {
                (part.len() <= 16 << 20).then_some(part)
            });
        }
        cluster.withhold_batches();
        rebuild_and_backfill(&mut cluster, OPERATOR).await;
        let history = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().clone();
        assert_eq!((history.get_import_count(), history.get_earliest_number()), (1, 1));
    });
}

#[test]
fn blocks_below_one_that_no_peer_has_are_restored() {
    run_configured_cluster(prefer_snapshots, async |mut cluster| {
        let expected = resolve_messages(&mut cluster).await;
        for host in VERIFIERS {
            alter_pages(&cluster, host, |blocks| blocks.retain(|block| block.header.header.number > 5));
            cluster.networks[host]
                .intercept_responses::<GetHistoryStatus>(Direction::Outgoing, |_, _| Some(HistoryStatus::Pruned));
        }
        rebuild_and_backfill(&mut cluster, OPERATOR).await;
        assert!(read_all_blocks(&cluster, OPERATOR) == expected);
    });
}

/// Adds a block whose receipt has revert data, and returns that block's record with other revert data.
async fn forge_revert_data(cluster: &mut Cluster) -> (u64, interlane_primitives::Bytes) {
    let call = UnsignedTransaction {
        chain: SOURCE,
        gas_limit: 16_000_000,
        fee_cap: 1_000_000,
        // The creation reverts with 32 zero bytes.
        input: alloy_primitives::hex!("6020 5f fd").to_vec().into(),
        ..Default::default()
    };
    let transaction = cluster.wallet.sign_transaction(call);
    cluster.get_chain(OPERATOR, SOURCE).submit_transactions(vec![transaction]).await.remove(0).unwrap();
    cluster.sleep_ms(30_000).await;
    let history = cluster.get_history(OPERATOR);
    let number = history.get_latest_number();
    let mut receipts = history.get_block(number).unwrap().unwrap().receipts.clone();
    assert_eq!(receipts[0].revert_data.len(), 32);
    receipts[0].revert_data = vec![1; 32].into();
    (number, interlane_history::encode_receipts(&receipts).into())
}

#[test]
fn altered_revert_data_is_not_copied() {
    // Before rules version 4 no hash covers it, so a threshold of verifiers must confirm it.
    for (configure, needs_threshold) in
        [(prefer_snapshots as fn(&mut _), false), (prefer_snapshots_under_version_3, true)]
    {
        run_configured_cluster(configure, async |mut cluster| {
            let (number, false_record) = forge_revert_data(&mut cluster).await;
            let expected = read_all_blocks(&cluster, OPERATOR);
            cluster.withhold_batches();
            alter_pages(&cluster, VERIFIERS[0], move |blocks| {
                let is_altered = |block: &&mut EncodedBlock| {
                    block.header.header.chain == SOURCE && block.header.header.number == number
                };
                blocks.iter_mut().filter(is_altered).for_each(|block| block.record = false_record.clone());
            });
            cluster.networks[VERIFIERS[0]].intercept_responses::<GetBlockSummaries>(Direction::Outgoing, |_, _| None);
            VERIFIERS[1..].iter().for_each(|host| cluster.simulation.kill_process(host));
            cluster.rebuild_hosts(&[OPERATOR]).await;
            for (host, has_block) in [(None, false), (Some(VERIFIERS[1]), !needs_threshold), (Some(VERIFIERS[2]), true)]
            {
                if let Some(host) = host {
                    cluster.start_host(host).await;
                }
                cluster.sleep_ms(30_000).await;
                assert_eq!(cluster.get_history(OPERATOR).get_earliest_number() == 1, has_block, "with {host:?}");
            }
            assert!(read_all_blocks(&cluster, OPERATOR) == expected);
        });
    }
}

#[test]
fn a_false_commitment_of_the_only_peer_is_not_copied() {
    run_configured_cluster(prefer_snapshots, async |mut cluster| {
        let expected = resolve_messages_without_replay(&mut cluster).await;
        alter_pages(&cluster, VERIFIERS[0], |blocks| {
            let commitments = blocks.iter_mut().filter_map(|block| block.header.commitment.as_mut());
            commitments.for_each(|commitment| commitment.state_root = Hash::ZERO);
        });
        cluster.networks[VERIFIERS[0]].intercept_responses::<GetBlockSummaries>(
            Direction::Outgoing,
            |_, mut summaries| {
                summaries
                    .iter_mut()
                    .filter_map(|summary| summary.commitment.as_mut())
                    .for_each(|pair| pair.0 = Hash::ZERO);
                Some(summaries)
            },
        );
        VERIFIERS[1..].iter().for_each(|host| cluster.simulation.kill_process(host));
        rebuild_and_backfill(&mut cluster, OPERATOR).await;
        assert!(read_all_blocks(&cluster, OPERATOR) == expected);
    });
}

#[test]
fn a_rebuilt_node_copies_messages_that_waited_longer_than_its_retention() {
    run_configured_cluster(
        |config| config.max_replay_duration = Duration::ZERO,
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, MESSAGE_COUNT).await;
            cluster.sleep_ms(40_000).await;
            cluster.start_default_relayer();
            cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, MESSAGE_COUNT as u128).await;
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 10).await;
            cluster.sleep_ms(27_000).await;
            cluster.withhold_batches();
            cluster.config.retention = Some(Duration::from_secs(35));
            rebuild_and_backfill(&mut cluster, OPERATOR).await;
            assert_provable_messages(&cluster, OPERATOR).await;
        },
    );
}

#[test]
fn a_rebuilt_node_neither_copies_nor_replays_what_was_resolved_before_its_retention() {
    run_configured_cluster(
        |config| config.max_replay_duration = Duration::ZERO,
        async |mut cluster| {
            resolve_messages(&mut cluster).await;
            cluster.sleep_ms(50_000).await;
            cluster.config.retention = Some(Duration::from_secs(10));
            rebuild_and_backfill(&mut cluster, OPERATOR).await;
            let request_count = count_requests::<GetBatches>(&cluster.networks[OPERATOR]);
            cluster.sleep_ms(8_000).await;
            assert_eq!(
                (get_first_index(&cluster, OPERATOR), request_count.load(Ordering::Relaxed)),
                (MESSAGE_COUNT, 0)
            );
        },
    );
}

#[test]
fn a_node_copies_the_resolved_messages_that_a_snapshot_skipped_before_its_upgrade() {
    run_configured_cluster(prefer_snapshots, async |mut cluster| {
        resolve_messages_without_replay(&mut cluster).await;
        // Empty answers leave what 8b6a3d3 stored: a truncated queue without a pending backfill.
        let is_upgraded = Arc::new(AtomicBool::new(false));
        for host in VERIFIERS {
            let is_upgraded = is_upgraded.clone();
            cluster.networks[host].intercept_responses::<GetOlderEntries>(Direction::Outgoing, move |_, page| {
                Some(page.filter(|_| is_upgraded.load(Ordering::Relaxed)))
            });
        }
        rebuild_and_backfill(&mut cluster, OPERATOR).await;
        assert_eq!(get_first_index(&cluster, OPERATOR), MESSAGE_COUNT);

        is_upgraded.store(true, Ordering::Relaxed);
        cluster.start_host(OPERATOR).await;
        cluster.wait_for_balance(&[OPERATOR], SOURCE, 1).await;
        cluster.simulation.wait_until(TIMEOUT, || get_first_index(&cluster, OPERATOR) == 0).await;
        assert_provable_messages(&cluster, OPERATOR).await;
    });
}
