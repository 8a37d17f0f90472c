//! With retention, blocks and the proofs of resolved messages after snapshots.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use interlane_execution::{Receipt, UnsignedTransaction};
use interlane_history::{EncodedBlock, FinalizedHeader};
use interlane_network::Direction;
use interlane_primitives::{QueueId, QueueKind, codec};
use interlane_wire::rollup::{GetOlderBlocks, GetOlderEntries};
use interlane_wire::storage::{GetBatches, ListPruningNodes};

use crate::harness::*;

pub const QUEUE: QueueId = QueueId { producer: SOURCE, consumer: DESTINATION, kind: QueueKind::Messages };

/// Resolves 40 messages, and lets the stored snapshots pass them.
async fn resolve_messages(cluster: &mut Cluster) {
    cluster.start_default_relayer();
    cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 40).await;
    cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, 40).await;
    cluster.sleep_ms(20_000).await;
}

/// Like [`resolve_messages`], and then withholds all batches, so that only a copy from the peers restores the history.
async fn resolve_messages_without_replay(cluster: &mut Cluster) {
    resolve_messages(cluster).await;
    for host in VALIDATORS {
        cluster.networks[host]
            .intercept_responses::<GetBatches>(Direction::Outgoing, |_, batches| Some(vec![None; batches.len()]));
    }
}

pub async fn rebuild_hosts(cluster: &mut Cluster, hosts: &[&'static str]) {
    hosts.iter().for_each(|host| cluster.simulation.wipe_disk(host));
    for host in hosts {
        cluster.start_host(host).await;
    }
    cluster.simulation.wait_until(TIMEOUT, || hosts.iter().all(|host| cluster.nodes[host].check_ready().is_ok())).await;
}

fn upload_often_with_retention(config: &mut interlane_rollup::Config) {
    (config.max_replay_duration, config.snapshot_interval) = (Duration::ZERO, Duration::from_secs(8));
    config.retention = Some(Duration::from_secs(3_600));
}

pub fn get_first_index(cluster: &Cluster, host: &str) -> u64 {
    let history = cluster.get_chain(host, SOURCE).get_history().unwrap().clone();
    assert!(history.get_import_count() > 0 || !history.is_complete(), "{host} has loaded no snapshot");
    history.get_queue_indexes(QUEUE).start
}

#[test]
fn resolved_messages_stay_provable_after_the_loss_of_every_rollup_node() {
    run_configured_cluster(upload_often_with_retention, async |mut cluster| {
        resolve_messages_without_replay(&mut cluster).await;
        rebuild_hosts(&mut cluster, &ROLLUP_HOSTS).await;
        assert_eq!(get_first_index(&cluster, OPERATOR), 0);
        assert_eq!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap().entries.len(), 40);
    });
}

#[test]
fn a_rebuilt_node_copies_the_resolved_messages_that_its_snapshot_omits() {
    // The peers have no retention, so their snapshots omit every consumed message, as those of a busy chain omit the older ones.
    run_configured_cluster(
        |config| config.max_replay_duration = Duration::ZERO,
        async |mut cluster| {
            resolve_messages_without_replay(&mut cluster).await;
            cluster.config.retention = Some(Duration::from_secs(3_600));
            rebuild_hosts(&mut cluster, &[OPERATOR]).await;
            assert_eq!(get_first_index(&cluster, OPERATOR), 0);
            assert_eq!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap().entries.len(), 40);

            // Silent peers hold up neither the readiness, nor the copy once one of them answers.
            let (runtime, started_at) = (cluster.simulation.runtime().clone(), cluster.simulation.runtime().now());
            for (index, host) in VERIFIERS.into_iter().enumerate() {
                let runtime = runtime.clone();
                cluster.networks[host].intercept_responses::<GetOlderEntries>(Direction::Outgoing, move |_, page| {
                    (index == 0 && runtime.now() > started_at + Duration::from_secs(15)).then_some(page)
                });
            }
            rebuild_hosts(&mut cluster, &[OPERATOR]).await;
            assert_eq!(get_first_index(&cluster, OPERATOR), 40);
            cluster.simulation.wait_until(TIMEOUT, || get_first_index(&cluster, OPERATOR) == 0).await;
        },
    );
}

#[test]
fn nodes_without_retention_keep_resolved_messages_on_a_pruned_network() {
    for hosts in [&[OPERATOR][..], &ROLLUP_HOSTS] {
        run_configured_cluster(
            |config| config.retention = Some(Duration::from_secs(2)),
            async |mut cluster| {
                // Only the validators and storage nodes keep their retention.
                (cluster.config.retention, cluster.config.snapshot_interval) = (None, Duration::from_secs(2));
                for host in ROLLUP_HOSTS {
                    cluster.start_host(host).await;
                }
                cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 0).await;
                resolve_messages(&mut cluster).await;
                rebuild_hosts(&mut cluster, hosts).await;
                assert_eq!(get_first_index(&cluster, OPERATOR), 0, "after the rebuild of {hosts:?}");
            },
        );
    }
}

fn read_blocks(cluster: &Cluster, host: &str) -> Vec<(FinalizedHeader, Vec<Receipt>)> {
    let history = cluster.get_chain(host, SOURCE).get_history().unwrap().clone();
    let read_block = |number| {
        (history.get_header(number).unwrap().unwrap(), history.get_block(number).unwrap().unwrap().receipts.clone())
    };
    (1..=history.get_latest_number()).map(read_block).collect()
}

#[test]
fn blocks_within_the_retention_survive_a_rebuild_of_each_node_in_turn() {
    run_configured_cluster(upload_often_with_retention, async |mut cluster| {
        resolve_messages_without_replay(&mut cluster).await;
        let expected = read_blocks(&cluster, OPERATOR);
        for host in ROLLUP_HOSTS {
            rebuild_hosts(&mut cluster, &[host]).await;
            assert_eq!(get_first_index(&cluster, host), 0);
            assert!(read_blocks(&cluster, host) == expected, "{host} has other blocks");
        }
    });
}

#[test]
fn one_lost_answer_of_each_peer_does_not_make_a_copying_node_ready() {
    run_configured_cluster(upload_often_with_retention, async |mut cluster| {
        resolve_messages_without_replay(&mut cluster).await;
        for host in VERIFIERS {
            let is_dropped = AtomicBool::new(false);
            cluster.networks[host].intercept_responses::<GetOlderBlocks>(Direction::Outgoing, move |_, page| {
                let mut blocks: Vec<EncodedBlock> = codec::decode(&page).unwrap();
                blocks.truncate(4);
                let is_last_page = blocks
                    .last()
                    .is_some_and(|last| (last.header.header.chain, last.header.header.number) == (SOURCE, 1));
                (!is_last_page || is_dropped.swap(true, Ordering::Relaxed)).then(|| codec::encode(&blocks).into())
            });
        }
        rebuild_hosts(&mut cluster, &[OPERATOR]).await;
        let history = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().clone();
        assert_eq!((history.get_import_count(), history.get_earliest_number()), (1, 1));
    });
}

pub fn get_earliest_number(cluster: &Cluster, host: &str) -> u64 {
    cluster.get_chain(host, SOURCE).get_history().unwrap().get_earliest_number()
}

/// Rebuilds the operator while `intercept` replaces the pages of two verifiers for 10 s.
async fn rebuild_during_fault(cluster: &mut Cluster, intercept: fn() -> Option<Vec<EncodedBlock>>) {
    resolve_messages_without_replay(cluster).await;
    let runtime = cluster.simulation.runtime().clone();
    let end_time = runtime.now() + Duration::from_secs(10);
    for host in &VERIFIERS[1..] {
        let runtime = runtime.clone();
        cluster.networks[host].intercept_responses::<GetOlderBlocks>(Direction::Outgoing, move |_, page| {
            if runtime.now() > end_time { Some(page) } else { intercept().map(|blocks| codec::encode(&blocks).into()) }
        });
    }
    rebuild_hosts(cluster, &[OPERATOR]).await;
}

#[test]
fn a_rebuilt_node_is_unready_while_briefly_silent_verifiers_could_confirm_blocks() {
    run_configured_cluster(upload_often_with_retention, async |mut cluster| {
        rebuild_during_fault(&mut cluster, || None).await;
        assert_eq!(get_earliest_number(&cluster, OPERATOR), 1);
    });
}

#[test]
fn verifiers_that_lack_blocks_are_asked_again() {
    run_configured_cluster(upload_often_with_retention, async |mut cluster| {
        rebuild_during_fault(&mut cluster, || Some(Vec::new())).await;
        assert!(get_earliest_number(&cluster, OPERATOR) > 1);
        cluster.simulation.wait_until(TIMEOUT, || get_earliest_number(&cluster, OPERATOR) == 1).await;
    });
}

#[test]
fn a_page_that_exceeds_one_response_is_copied_in_parts() {
    run_configured_cluster(upload_often_with_retention, async |mut cluster| {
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
        rebuild_hosts(&mut cluster, &[OPERATOR]).await;
        let history = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().clone();
        assert_eq!((history.get_import_count(), history.get_earliest_number()), (1, 1));
    });
}

#[test]
fn blocks_below_one_that_too_few_verifiers_have_are_restored() {
    run_configured_cluster(upload_often_with_retention, async |mut cluster| {
        resolve_messages(&mut cluster).await;
        let expected = read_blocks(&cluster, OPERATOR);
        for host in &VERIFIERS[1..] {
            cluster.networks[host].intercept_responses::<GetOlderBlocks>(Direction::Outgoing, |_, page| {
                let blocks: Vec<EncodedBlock> = codec::decode(&page).unwrap();
                let blocks = blocks.into_iter().take_while(|block| block.header.header.number != 5);
                Some(codec::encode(&Vec::from_iter(blocks)).into())
            });
        }
        rebuild_hosts(&mut cluster, &[OPERATOR]).await;
        cluster.simulation.wait_until(TIMEOUT, || get_earliest_number(&cluster, OPERATOR) == 1).await;
        assert!(read_blocks(&cluster, OPERATOR) == expected);
    });
}

#[test]
fn a_block_is_copied_only_once_a_threshold_of_verifiers_serve_it() {
    run_configured_cluster(upload_often_with_retention, async |mut cluster| {
        resolve_messages_without_replay(&mut cluster).await;
        let expected = read_blocks(&cluster, OPERATOR);
        let false_record = cluster
            .get_chain(OPERATOR, DESTINATION)
            .get_history()
            .unwrap()
            .export_blocks(2, 0, 1)
            .unwrap()
            .remove(0)
            .record;
        cluster.networks[VERIFIERS[0]].intercept_responses::<GetOlderBlocks>(Direction::Outgoing, move |_, page| {
            let mut blocks: Vec<EncodedBlock> = codec::decode(&page).unwrap();
            blocks.iter_mut().for_each(|block| block.record = false_record.clone());
            Some(codec::encode(&blocks).into())
        });
        cluster.simulation.kill_process(VERIFIERS[1]);
        rebuild_hosts(&mut cluster, &[OPERATOR]).await;
        let history = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().clone();
        assert_eq!(history.get_earliest_number(), history.get_latest_number() + 1);

        cluster.start_host(VERIFIERS[1]).await;
        cluster.simulation.wait_until(TIMEOUT, || history.get_earliest_number() == 1).await;
        assert!(read_blocks(&cluster, OPERATOR) == expected);
    });
}

#[test]
fn a_rebuilt_node_copies_messages_that_waited_longer_than_its_retention() {
    run_configured_cluster(
        |config| config.max_replay_duration = Duration::ZERO,
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 40).await;
            cluster.sleep_ms(40_000).await;
            cluster.start_default_relayer();
            cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, 40).await;
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 10).await;
            cluster.sleep_ms(10_000).await;
            cluster.config.retention = Some(Duration::from_secs(30));
            rebuild_hosts(&mut cluster, &[OPERATOR]).await;
            assert_eq!(get_first_index(&cluster, OPERATOR), 0);
        },
    );
}

#[test]
fn a_rebuilt_node_copies_no_messages_that_were_resolved_before_its_retention() {
    run_configured_cluster(
        |config| config.max_replay_duration = Duration::ZERO,
        async |mut cluster| {
            resolve_messages(&mut cluster).await;
            cluster.sleep_ms(60_000).await;
            cluster.config.retention = Some(Duration::from_secs(10));
            rebuild_hosts(&mut cluster, &[OPERATOR]).await;
            assert_eq!(get_first_index(&cluster, OPERATOR), 40);
        },
    );
}

#[test]
fn a_node_copies_resolved_messages_once_pruning_starts_during_its_backfill() {
    run_configured_cluster(
        |config| config.max_replay_duration = Duration::ZERO,
        async |mut cluster| {
            resolve_messages(&mut cluster).await;
            let (runtime, node_id) = (cluster.simulation.runtime().clone(), cluster.get_node_id(VALIDATORS[0]));
            let pruning_time = runtime.now() + Duration::from_secs(15);
            for host in VALIDATORS {
                let (network, runtime) = (&cluster.networks[host], runtime.clone());
                network.intercept_responses::<GetBatches>(Direction::Outgoing, |_, batches| {
                    Some(vec![None; batches.len()])
                });
                network.intercept_responses::<ListPruningNodes>(Direction::Outgoing, move |_, _| {
                    Some((runtime.now() >= pruning_time).then_some(node_id).into_iter().collect())
                });
            }
            rebuild_hosts(&mut cluster, &[OPERATOR]).await;
            assert_eq!(get_first_index(&cluster, OPERATOR), 40);
            cluster.simulation.wait_until(TIMEOUT, || get_first_index(&cluster, OPERATOR) == 0).await;
        },
    );
}

#[test]
fn a_node_copies_the_resolved_messages_that_a_snapshot_skipped_before_its_upgrade() {
    run_configured_cluster(
        |config| config.max_replay_duration = Duration::ZERO,
        async |mut cluster| {
            resolve_messages_without_replay(&mut cluster).await;
            // Empty answers leave what 8b6a3d3 stored: a truncated queue, for which no peer is asked again.
            let upgrade_time = cluster.simulation.runtime().now() + TIMEOUT;
            for host in VERIFIERS {
                let runtime = cluster.simulation.runtime().clone();
                cluster.networks[host].intercept_responses::<GetOlderEntries>(Direction::Outgoing, move |_, page| {
                    Some(page.filter(|_| runtime.now() >= upgrade_time))
                });
            }
            cluster.config.retention = Some(Duration::from_secs(3_600));
            rebuild_hosts(&mut cluster, &[OPERATOR]).await;
            cluster.simulation.sleep(TIMEOUT).await;
            assert_eq!(get_first_index(&cluster, OPERATOR), 40);

            cluster.start_host(OPERATOR).await;
            cluster.simulation.wait_until(TIMEOUT, || cluster.nodes[OPERATOR].check_ready().is_ok()).await;
            assert_eq!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap().entries.len(), 40);
        },
    );
}
