//! Payments after a stall of finality, on a base layer with long blocks and the default parameters.

use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{Fault, Parameters, RulesVersion};
use interlane_wire::storage::GetBatches;

use crate::harness::*;
use crate::traffic::count_requests;

const BLOCK_TIME_MS: u64 = 1_200;
const FINALITY_DEPTH: u64 = 6;
const FLOOR: Duration = Duration::from_millis(2 * (FINALITY_DEPTH + 1) * BLOCK_TIME_MS);
const SEND_INTERVAL_MS: u64 = 500;
const STALL_START_MS: u64 = 30_000;

/// Sends payments through a stall of `stall_ms`. Those from 5 s after its end must be within 1.1 times the floor.
fn check_recovery(stall_ms: u64) {
    let configure = |config: &mut interlane_rollup::Config| {
        let parameters = Parameters::new(BLOCK_TIME_MS, FINALITY_DEPTH).raise_to_defaults(RulesVersion::NEWEST);
        Arc::make_mut(&mut config.genesis).parameters = parameters;
    };
    run_configured_cluster(configure, async |mut cluster| {
        cluster.start_default_relayer();
        let (host, runtime) = (VERIFIERS[2], cluster.simulation.runtime().clone());
        let fetch_count = count_requests::<GetBatches>(&cluster.networks[host]);
        let payment_count = ((STALL_START_MS + stall_ms + 30_000) / SEND_INTERVAL_MS) as usize;
        let (mut sent_at, mut completed_at) = (Vec::new(), Vec::new());
        while completed_at.len() < payment_count {
            if sent_at.len() == (STALL_START_MS / SEND_INTERVAL_MS) as usize {
                cluster.request_fault(Fault::StallFinality { duration_ms: stall_ms });
            }
            if sent_at.len() < payment_count {
                sent_at.push(runtime.now());
                let transaction = cluster.sign_payment(SOURCE, DESTINATION);
                cluster.get_chain(host, SOURCE).submit_transactions(vec![transaction]).await.remove(0).unwrap();
            }
            cluster.sleep_ms(SEND_INTERVAL_MS).await;
            completed_at.resize(cluster.get_balance(host, DESTINATION).unwrap() as usize, runtime.now());
            assert!(
                runtime.now() - sent_at[sent_at.len() - 1] < 4 * FLOOR,
                "{} payments completed",
                completed_at.len()
            );
        }
        let recovered_at =
            sent_at[(STALL_START_MS / SEND_INTERVAL_MS) as usize] + Duration::from_millis(stall_ms + 5_000);
        let payments = sent_at.into_iter().zip(completed_at).filter(|&(sent, _)| sent >= recovered_at);
        let max_latency = payments.map(|(sent, completed)| completed - sent).max().unwrap();
        assert!(max_latency <= FLOOR.mul_f64(1.1), "the latency is {max_latency:?} after a stall of {stall_ms} ms");
        let fetch_count = fetch_count.load(std::sync::atomic::Ordering::Relaxed);
        assert_eq!(fetch_count, 0, "announced batches were fetched again after a stall of {stall_ms} ms");
    });
}

#[test]
fn a_stall_near_the_retry_timeout_of_deliveries_leaves_no_gap() {
    check_recovery(24_000);
}

#[test]
fn a_stall_beyond_the_retry_timeout_of_deliveries_leaves_no_gap() {
    check_recovery(30_000);
}

#[test]
fn a_stall_of_half_the_proof_window_leaves_no_gap() {
    check_recovery(50_000);
}
