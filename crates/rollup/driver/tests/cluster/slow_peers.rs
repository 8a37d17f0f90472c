//! One slow node against the same node dead, in simulated time.

use std::sync::Arc;
use std::time::Duration;

use interlane_runtime::simulation::LinkConfig;

use crate::harness::*;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Dead,
    Hung,
    Throttled(u64, u64),
    SlowJobs(u64),
    SlowLink(u64),
}

const RELAYERS: [&str; 2] = ["relayer-0", "relayer-1"];

fn apply_fault(cluster: &Cluster, host: &'static str, fault: Fault) {
    let simulation = cluster.simulation.clone();
    match fault {
        Fault::Dead => simulation.kill_process(host),
        Fault::Hung => simulation.set_paused(host, true),
        Fault::Throttled(pause_ms, period_ms) => drop(cluster.simulation.runtime().spawn(async move {
            for (is_paused, duration_ms) in [(true, pause_ms), (false, period_ms - pause_ms)].into_iter().cycle() {
                simulation.set_paused(host, is_paused);
                simulation.sleep(Duration::from_millis(duration_ms)).await;
            }
        })),
        Fault::SlowJobs(delay_ms) => simulation.set_job_delay(host, Duration::from_millis(delay_ms)),
        Fault::SlowLink(latency_ms) => {
            delay_links(cluster, host, &[&VALIDATORS[..], &SEQUENCERS, &ROLLUP_HOSTS, &RELAYERS].concat(), latency_ms)
        }
    }
}

fn delay_links(cluster: &Cluster, host: &str, peers: &[&str], latency_ms: u64) {
    let link = LinkConfig { latency: Duration::from_millis(latency_ms), ..LinkConfig::default() };
    for peer in peers.iter().filter(|&&peer| peer != host) {
        cluster.simulation.set_link(host, peer, link);
        cluster.simulation.set_link(peer, host, link);
    }
}

fn configure_production_timing(config: &mut interlane_rollup::Config) {
    let genesis = Arc::make_mut(&mut config.genesis);
    genesis.parameters = Default::default();
    genesis.registry.chains[1..].iter_mut().for_each(|spec| spec.batchers = vec![2, 1, 0]);
}

/// Returns the longest wait of a payment that is sent from about two seconds after `fault` has begun on `host`.
fn measure_latency(host: &'static str, fault: Fault) -> Duration {
    let mut latency = Duration::MAX;
    run_configured_cluster(configure_production_timing, async |mut cluster| {
        for index in [0, 1] {
            let config = interlane_relayer::Config { index, count: 2, ..Default::default() };
            cluster.start_relayer(&cluster.connect_relayer(index), config);
        }
        cluster.sleep_ms(1000).await;
        cluster.run_traffic(async |cluster| apply_fault(cluster, host, fault)).await;
        latency = cluster.run_traffic(async |_| {}).await.max_latency;
    });
    latency
}

fn assert_slow_costs_no_more_than_dead(host: &'static str) {
    use Fault::*;
    let limit = measure_latency(host, Dead) + Duration::from_millis(100);
    for fault in
        [Hung, Throttled(400, 450), Throttled(120, 150), SlowJobs(80), SlowLink(30), SlowLink(70), SlowLink(250)]
    {
        let latency = measure_latency(host, fault);
        assert!(latency <= limit, "{fault:?} on {host}: the latency is {latency:?}, and the limit {limit:?}");
    }
}

#[test]
fn slow_validator_costs_no_more_than_a_dead_one() {
    assert_slow_costs_no_more_than_dead(VALIDATORS[1]);
}

#[test]
fn slow_leading_sequencer_costs_no_more_than_a_dead_one() {
    assert_slow_costs_no_more_than_dead(SEQUENCERS[0]);
}

#[test]
fn slow_batcher_costs_no_more_than_a_dead_one() {
    assert_slow_costs_no_more_than_dead(SEQUENCERS[2]);
}

#[test]
fn slow_operator_costs_no_more_than_a_dead_one() {
    assert_slow_costs_no_more_than_dead(OPERATOR);
}

#[test]
fn slow_verifier_costs_no_more_than_a_dead_one() {
    assert_slow_costs_no_more_than_dead(VERIFIERS[0]);
}

#[test]
fn slow_relayer_costs_no_more_than_a_dead_one() {
    assert_slow_costs_no_more_than_dead(RELAYERS[1]);
}

#[test]
fn distance_between_sequencers_does_not_keep_changing_the_leader() {
    run_configured_cluster(
        |_| {},
        async |cluster| {
            for host in SEQUENCERS {
                for (peers, latency_ms) in [(&VALIDATORS[..], 30), (&SEQUENCERS[..], 60)] {
                    delay_links(&cluster, host, peers, latency_ms);
                }
            }
            cluster.sleep_ms(25_000).await;
            let epoch_number = cluster.get_base_head().epoch.number;
            assert!((1..=2).contains(&epoch_number), "the epoch number is {epoch_number}");
        },
    );
}

#[test]
fn distant_relayer_accepts_a_proof_under_a_later_header_than_it_asked_for() {
    run_configured_cluster(configure_production_timing, async |mut cluster| {
        cluster.start_relayer(&cluster.connect_relayer(0), Default::default());
        apply_fault(&cluster, RELAYERS[0], Fault::SlowLink(30));
        cluster.sleep_ms(1000).await;
        let report = cluster.run_traffic(async |_| {}).await;
        assert!(report.max_stall < Duration::from_millis(200), "{report:?}");
    });
}

#[test]
fn a_light_flow_that_is_always_in_transit_ends_no_epoch() {
    run_configured_cluster(configure_production_timing, async |mut cluster| {
        cluster.start_default_relayer();
        cluster.sleep_ms(1_000).await;
        delay_links(&cluster, SEQUENCERS[0], &SEQUENCERS[1..], 50);
        let expected = cluster.get_base_head().epoch.number;
        for step in 0..400 {
            let transactions = (4 * step..4 * step + 4).map(|nonce| {
                cluster.wallet.sign_transaction(interlane_execution::UnsignedTransaction {
                    chain: DESTINATION,
                    nonce,
                    gas_limit: 16_000_000,
                    fee_cap: 1_000_000,
                    to: Some(RECIPIENT),
                    ..Default::default()
                })
            });
            let results = cluster.get_chain(OPERATOR, DESTINATION).submit_transactions(transactions.collect()).await;
            assert!(results.iter().all(Result::is_ok));
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        }
        assert_eq!(cluster.get_base_head().epoch.number, expected);
    });
}
