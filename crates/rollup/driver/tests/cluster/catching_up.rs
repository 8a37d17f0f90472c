//! Chains whose nodes are all far behind, because their blocks are slow or their data is pruned.
//!
//! Durations are in simulated time, so they do not depend on the machine.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{U256, hex};
use interlane_execution::UnsignedTransaction;
use interlane_network::Direction;
use interlane_rollup::NotReady;
use interlane_wire::base::SubscribeBase;
use interlane_wire::sequencer::SubscribeSequencer;
use interlane_wire::storage::GetBatches;

use crate::harness::*;

/// Longer than the input window of 3 s.
const SLOW_JOB_DURATION: Duration = Duration::from_secs(4);
/// Initialization code that uses all its gas at once.
const INVALID_OPCODE: [u8; 1] = hex!("fe");
const SLOW_BLOCK_COUNT: u64 = 6;

fn get_finalized_number(cluster: &Cluster, host: &str) -> u64 {
    *cluster.get_chain(host, SOURCE).subscribe_finalized().borrow()
}

/// Orders blocks that each fill an execution job, while every job of a verifier outlasts the input window.
async fn order_slow_blocks(cluster: &mut Cluster) {
    VERIFIERS.iter().for_each(|host| cluster.simulation.set_job_delay(host, SLOW_JOB_DURATION));
    for block_index in 0..SLOW_BLOCK_COUNT {
        let transactions = (4 * block_index..4 * block_index + 4).map(|nonce| {
            let input = INVALID_OPCODE.to_vec().into();
            let (to, value) = (None, U256::ZERO);
            cluster.wallet.sign_transaction(UnsignedTransaction {
                chain: SOURCE,
                nonce,
                gas_limit: 16_000_000,
                to,
                value,
                input,
                ..Default::default()
            })
        });
        let results = cluster.get_chain(OPERATOR, SOURCE).submit_transactions(transactions.collect()).await;
        assert!(results.iter().all(Result::is_ok), "{results:?}");
        cluster.sleep_ms(100).await;
    }
}

#[test]
fn verifiers_outside_the_input_window_keep_their_blocks_and_attest_to_each() {
    run_cluster(async |mut cluster| {
        cluster.start_default_relayer();
        cluster.sleep_ms(2_000).await;
        let idle_height = cluster.get_base_head().finalized.height - 2;
        cluster.networks[VERIFIERS[0]].intercept_requests::<SubscribeBase>(Direction::Outgoing, move |_, request| {
            assert!(request.start_height >= idle_height, "the replay reads the idle period again: {request:?}");
            Some(request)
        });
        order_slow_blocks(&mut cluster).await;
        cluster.send_payments(OPERATOR, DESTINATION, DESTINATION, 1).await;
        let (mut finalized_numbers, mut first_blocks) = (BTreeSet::new(), BTreeMap::new());
        let has_finished = || {
            for block in cluster.get_chain(VERIFIERS[0], SOURCE).list_pending_blocks() {
                let first = first_blocks.entry(block.header.number).or_insert(block.clone());
                assert!(Arc::ptr_eq(first, &block), "block {} was executed twice", block.header.number);
            }
            finalized_numbers.insert(get_finalized_number(&cluster, OPERATOR));
            finalized_numbers.contains(&SLOW_BLOCK_COUNT)
        };
        cluster.simulation.wait_until(TIMEOUT, has_finished).await;
        assert_eq!(finalized_numbers, BTreeSet::from_iter(0..=SLOW_BLOCK_COUNT));

        VERIFIERS.iter().for_each(|host| cluster.simulation.set_job_delay(host, Duration::ZERO));
        cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, 1).await;
        cluster.send_payments(OPERATOR, DESTINATION, SOURCE, 3).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 3).await;
    });
}

#[test]
fn uncommitted_blocks_are_committed_after_a_long_outage_of_every_verifier() {
    for retention in [None, Some(Duration::from_secs(2))] {
        run_configured_cluster(
            |config| config.retention = retention,
            async |mut cluster| {
                cluster.send_payments(OPERATOR, SOURCE, SOURCE, 10).await;
                cluster.sleep_ms(5_000).await;
                VERIFIERS.iter().for_each(|host| cluster.simulation.kill_process(host));
                cluster.send_payments(OPERATOR, SOURCE, SOURCE, 60).await;
                cluster.sleep_ms(10_000).await;
                for host in &VERIFIERS[..2] {
                    cluster.start_host(host).await;
                }
                cluster.wait_for_balance(&ROLLUP_HOSTS[..3], SOURCE, 70).await;
                cluster
                    .simulation
                    .wait_until(TIMEOUT, || {
                        ROLLUP_HOSTS[..3].iter().all(|host| cluster.nodes[host].check_ready().is_ok())
                    })
                    .await;
            },
        );
    }
}

#[test]
fn verifier_that_cannot_execute_is_unready_although_nothing_is_committed() {
    run_cluster(async |mut cluster| {
        cluster.simulation.kill_process(VERIFIERS[2]);
        let network = &cluster.networks[VERIFIERS[0]];
        network.intercept_responses::<SubscribeSequencer>(Direction::Incoming, |_, _| None);
        network.intercept_responses::<GetBatches>(Direction::Incoming, |_, _| None);
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
        cluster.sleep_ms(2_900).await;
        let expected = NotReady::ExecutionBehind { chain: SOURCE, expected: 1, actual: 0 };
        assert_eq!(cluster.nodes[VERIFIERS[0]].check_ready(), Err(expected));
        assert_eq!(cluster.nodes[VERIFIERS[1]].check_ready(), Ok(()));
        assert_eq!(cluster.get_balance(VERIFIERS[0], SOURCE), Some(0));
    });
}

#[test]
fn every_rollup_node_is_rebuilt_within_seconds_after_pruning() {
    for hung_hosts in [&[][..], &[OPERATOR, VERIFIERS[2], VALIDATORS[3], SEQUENCERS[2]]] {
        run_configured_cluster(
            |config| config.retention = Some(Duration::from_secs(2)),
            async |mut cluster| {
                cluster.start_default_relayer();
                cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 50).await;
                cluster.send_payments(OPERATOR, DESTINATION, SOURCE, 50).await;
                cluster.wait_for_floor().await;
                cluster.sleep_ms(5_000).await;
                hung_hosts.iter().for_each(|host| cluster.simulation.set_isolated(host, true));
                let hosts = Vec::from_iter(ROLLUP_HOSTS.into_iter().filter(|host| !hung_hosts.contains(host)));
                hosts.iter().for_each(|host| cluster.simulation.wipe_disk(host));
                let started_at = cluster.simulation.runtime().now();
                for host in &hosts {
                    cluster.start_host(host).await;
                }
                cluster.wait_for_balance(&hosts, SOURCE, 50).await;
                cluster.wait_for_balance(&hosts, DESTINATION, 50).await;
                let duration = cluster.simulation.runtime().now() - started_at;
                println!("rebuilt in {duration:?} with {} hung hosts", hung_hosts.len());
                assert!(duration < Duration::from_secs(8), "{duration:?} with {hung_hosts:?}");
                assert!(cluster.get_chain(hosts[0], SOURCE).get_history().unwrap().get_earliest_number() > 1);
                cluster.send_payments(hosts[0], SOURCE, DESTINATION, 1).await;
                cluster.wait_for_balance(&hosts, DESTINATION, 51).await;
            },
        );
    }
}

#[test]
fn undelivered_messages_survive_rebuilding_each_node_in_turn() {
    run_configured_cluster(
        |config| config.retention = Some(Duration::from_secs(2)),
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 20).await;
            cluster.sleep_ms(500).await;
            let delivery = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
            cluster.get_chain(OPERATOR, DESTINATION).submit_delivery(delivery).await.unwrap();
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 20).await;
            cluster.sleep_ms(15_000).await;
            for host in ROLLUP_HOSTS.repeat(2) {
                cluster.simulation.wipe_disk(host);
                cluster.start_host(host).await;
                cluster.simulation.wait_until(TIMEOUT, || cluster.nodes[host].check_ready().is_ok()).await;
                cluster.send_payments(host, SOURCE, DESTINATION, 1).await;
                cluster.sleep_ms(500).await;
            }
            cluster.start_default_relayer();
            cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, 48).await;
        },
    );
}
