//! Steps of the wall clocks. Durations are in simulated time, so they do not depend on the machine.

use crate::harness::*;

fn set_clock_offsets(cluster: &Cluster, hosts: &[&str], offset_ms: i64) {
    hosts.iter().for_each(|host| cluster.networks[host].runtime().set_clock_offset_ms(offset_ms));
}

/// Sends one payment every 100 ms, each of which the operator must admit while every node is ready.
async fn assert_service(cluster: &mut Cluster, payment_count: usize) {
    for _ in 0..payment_count {
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
        cluster.sleep_ms(80).await;
        for (host, node) in &cluster.nodes {
            assert_eq!(node.check_ready(), Ok(()), "{host}");
        }
    }
}

#[test]
fn payments_continue_after_the_validators_clocks_step_back() {
    run_cluster(async |mut cluster| {
        set_clock_offsets(&cluster, &VALIDATORS, -10_000);
        assert_service(&mut cluster, 150).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 150).await;
    });
}

#[test]
fn payments_continue_after_a_forward_step_of_every_clock_is_corrected() {
    run_cluster(async |mut cluster| {
        let hosts = [&VALIDATORS[..], &SEQUENCERS, &ROLLUP_HOSTS].concat();
        set_clock_offsets(&cluster, &hosts, 5_000);
        // The validators adopt a forward step after 30 s.
        cluster.sleep_ms(35_000).await;
        set_clock_offsets(&cluster, &hosts, 0);
        assert_service(&mut cluster, 100).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 100).await;
    });
}

#[test]
fn node_is_unready_while_the_log_is_halted() {
    run_cluster(async |cluster| {
        set_clock_offsets(&cluster, &VALIDATORS, -10_000);
        cluster.sleep_ms(3_000).await;
        VALIDATORS[..2].iter().for_each(|host| cluster.simulation.set_isolated(host, true));
        cluster.sleep_ms(2_500).await;
        assert!(matches!(cluster.nodes[OPERATOR].check_ready(), Err(interlane_rollup::NotReady::BaseFeedStale { .. })));
    });
}
