//! Nodes whose jobs wait for many block times before they get a thread.

use std::time::Duration;

use interlane_rollup::{AdmissionError, NotReady};

use crate::harness::*;

const PAYMENT_COUNT: usize = 1_000;

/// Returns the largest number of unfinalized blocks that `host` held, and whether it was always ready.
async fn observe_slow_node(cluster: &mut Cluster, host: &str, job_delay_ms: u64) -> (usize, bool) {
    cluster.simulation.set_job_delay(host, Duration::from_millis(job_delay_ms));
    let (chain, mut max_block_count, mut was_ready) = (cluster.get_chain(host, SOURCE), 0, true);
    for _ in 0..PAYMENT_COUNT {
        cluster.send_payments(VERIFIERS[1], SOURCE, SOURCE, 1).await;
        max_block_count = max_block_count.max(chain.list_pending_blocks().len());
        was_ready &= chain.check_ready().is_ok();
    }
    cluster.simulation.set_job_delay(host, Duration::ZERO);
    (max_block_count, was_ready)
}

/// A node that is more than this window behind would drop its blocks and replay them.
fn extend_input_window(config: &mut interlane_rollup::Config) {
    std::sync::Arc::make_mut(&mut config.genesis).parameters.proof_window = 1_000;
}

#[test]
fn node_stays_ready_although_each_job_takes_four_block_times() {
    for host in [OPERATOR, VERIFIERS[0]] {
        run_configured_cluster(extend_input_window, async |mut cluster| {
            let (max_block_count, was_ready) = observe_slow_node(&mut cluster, host, 200).await;
            assert!(was_ready && max_block_count <= 32, "{host}: ready {was_ready}, {max_block_count} blocks");
            cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, PAYMENT_COUNT as u128).await;
        });
    }
}

#[test]
fn node_that_falls_behind_holds_a_bounded_number_of_blocks() {
    for host in [OPERATOR, VERIFIERS[0]] {
        run_configured_cluster(extend_input_window, async |mut cluster| {
            let (max_block_count, was_ready) = observe_slow_node(&mut cluster, host, 800).await;
            assert!(!was_ready && max_block_count <= 32, "{host}: ready {was_ready}, {max_block_count} blocks");
            cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, PAYMENT_COUNT as u128).await;
        });
    }
}

#[test]
fn slow_verifier_attests_once_it_is_needed() {
    run_configured_cluster(extend_input_window, async |mut cluster| {
        cluster.simulation.set_job_delay(VERIFIERS[0], Duration::from_millis(200));
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 100).await;
        cluster.simulation.kill_process(VERIFIERS[2]);
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 300).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS[..3], SOURCE, 400).await;
    });
}

/// Sends 1,000 payments a second for `duration_ms` as a client with one endpoint at a time would: to the operator, and
/// to a verifier if that is not ready. Returns how many the operator admitted, and how many it refused.
async fn send_with_failover(cluster: &mut Cluster, duration_ms: u64) -> (u128, u128) {
    let (mut calls, mut counts) = (Vec::new(), (0, 0));
    for _ in 0..duration_ms / 20 {
        let transactions = Vec::from_iter((0..20).map(|_| cluster.sign_payment(SOURCE, SOURCE)));
        let [operator, verifier] = [OPERATOR, VERIFIERS[0]].map(|host| cluster.get_chain(host, SOURCE));
        calls.push(cluster.simulation.runtime().spawn(async move {
            let results = operator.submit_transactions(transactions.clone()).await;
            let is_refused = matches!(results[0], Err(AdmissionError::NotReady(NotReady::Outpaced)));
            let results = if is_refused { verifier.submit_transactions(transactions).await } else { results };
            assert!(results.iter().all(Result::is_ok), "{results:?}");
            is_refused
        }));
        cluster.sleep_ms(20).await;
    }
    for call in calls {
        *(if call.await.unwrap() { &mut counts.1 } else { &mut counts.0 }) += 20;
    }
    counts
}

#[test]
fn outpaced_operator_sends_its_clients_to_a_verifier_until_it_keeps_pace() {
    run_configured_cluster(extend_input_window, async |mut cluster| {
        assert_eq!(send_with_failover(&mut cluster, 4_000).await, (4_000, 0));
        cluster.simulation.set_job_delay(OPERATOR, Duration::from_millis(200));
        let (admitted_count, _) = send_with_failover(&mut cluster, 3_000).await;
        assert!(admitted_count <= 300, "the slow operator admitted {admitted_count} payments");
        assert_eq!(cluster.nodes[OPERATOR].check_ready(), Err(NotReady::Outpaced));
        cluster.sleep_ms(500).await;
        assert_eq!(cluster.get_balance(VERIFIERS[1], SOURCE), Some(7_000));

        cluster.simulation.set_job_delay(OPERATOR, Duration::ZERO);
        cluster.sleep_ms(4_500).await;
        assert_eq!(send_with_failover(&mut cluster, 200).await, (200, 0));
    });
}

#[test]
fn operator_keeps_its_clients_while_the_verifiers_are_as_slow() {
    run_configured_cluster(extend_input_window, async |mut cluster| {
        assert_eq!(send_with_failover(&mut cluster, 4_000).await, (4_000, 0));
        ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.set_job_delay(host, Duration::from_millis(200)));
        assert_eq!(send_with_failover(&mut cluster, 3_000).await, (3_000, 0));
    });
}
