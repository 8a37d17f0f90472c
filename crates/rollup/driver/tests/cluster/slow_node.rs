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
