//! Nodes whose jobs wait for many block times before they get a thread.

use std::time::Duration;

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

/// Returns the virtual time in milliseconds from a payment's submission to `host` until a verifier has finalized it.
async fn measure_payment_ms(cluster: &mut Cluster, host: &str, expected_balance: u128) -> u128 {
    let runtime = cluster.networks[VERIFIERS[0]].runtime().clone();
    let start = runtime.now();
    cluster.send_payments(host, SOURCE, SOURCE, 1).await;
    cluster.wait_for_balance(&VERIFIERS[..1], SOURCE, expected_balance).await;
    (runtime.now() - start).as_millis()
}

/// An operator with a third of its CPU time takes 750 ms for an admission (`journal/decisions/starved-operators.md`).
#[test]
#[should_panic(expected = "SLOW-OPERATOR")]
fn a_payment_through_a_starved_operator_takes_at_most_twice_as_long_as_beside_a_dead_one() {
    run_configured_cluster(extend_input_window, async |mut cluster| {
        cluster.simulation.set_job_delay(OPERATOR, Duration::from_millis(750));
        let starved_ms = measure_payment_ms(&mut cluster, OPERATOR, 1).await;
        cluster.simulation.kill_process(OPERATOR);
        let dead_ms = measure_payment_ms(&mut cluster, VERIFIERS[1], 2).await;
        assert!(starved_ms <= 2 * dead_ms, "SLOW-OPERATOR: {starved_ms} ms, against {dead_ms} ms");
    });
}
