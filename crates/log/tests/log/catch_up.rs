//! Fetching missed entries over links of limited bandwidth.

use std::sync::atomic::Ordering;
use std::time::Duration;

use interlane_runtime::simulation::Simulation;

use crate::cluster::{Cluster, HOSTS};

/// Replica 0 misses `entry_count` entries of `entry_bytes`. Returns how much longer than their transfer it needs for them.
fn measure_overhead(entry_count: u64, entry_bytes: usize, bits_per_second: u64, is_peer_silent: bool) -> Duration {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        simulation.kill_process(HOSTS[0]);
        let first_index = cluster.logs[&1].get_tip_index();
        cluster.padding_bytes.store(entry_bytes, Ordering::Relaxed);
        cluster.read_header(1, first_index + entry_count).await;
        cluster.padding_bytes.store(0, Ordering::Relaxed);
        let last_index = cluster.read_header(1, first_index + entry_count + 5).await.log_index;

        simulation.set_bandwidth(HOSTS[0], Some(bits_per_second));
        simulation.set_link_blocked(HOSTS[3], HOSTS[0], is_peer_silent);
        let start = simulation.runtime().now();
        cluster.start_replica(0).await;
        for index in first_index..=last_index {
            cluster.read_header(0, index).await;
        }
        let transfer_seconds = (8 * entry_count * entry_bytes as u64) as f64 / bits_per_second as f64;
        (simulation.runtime().now() - start).saturating_sub(Duration::from_secs_f64(transfer_seconds))
    })
}

#[test]
fn many_large_entries_arrive_in_about_their_transfer_time() {
    let overhead = measure_overhead(190, 128 << 10, 50_000_000, false);
    assert!(overhead < Duration::from_millis(1500), "the overhead is {overhead:?}");
}

#[test]
fn entry_that_takes_longer_than_the_fetch_timeout_arrives() {
    let overhead = measure_overhead(8, 1 << 20, 10_000_000, false);
    assert!(overhead < Duration::from_secs(4), "the overhead is {overhead:?}");
}

#[test]
fn silent_peer_delays_its_requests_only_by_the_fetch_timeout() {
    let overhead = measure_overhead(100, 128 << 10, 50_000_000, true);
    assert!(overhead < Duration::from_secs(4), "the overhead is {overhead:?}");
}
