use clap::Parser;
use interlane_wire::Method;
use interlane_wire::base::PostDeliveries;

use crate::report::Report;
use crate::{Arguments, measure_payments};

fn simulate_options(options: &str) -> Report {
    measure_payments(&Arguments::parse_from(["regions", "--duration-s", "4"].into_iter().chain(options.split(' '))))
        .unwrap()
}

#[test]
fn three_regions_add_little_to_the_network_limit() {
    // A seed fixes the phase of the cuts against the blocks, which moves a percentile by up to a block.
    let threads = [1, 2, 3, 4, 5].map(|seed| std::thread::spawn(move || simulate_options(&format!("--seed {seed}"))));
    let reports = threads.map(|thread| thread.join().unwrap());
    for (percent, max_median_ms) in [(50, 905), (99, 1_020)] {
        let mut latencies_ms = reports.each_ref().map(|report| report.latencies.get_percentile(percent));
        latencies_ms.sort_unstable();
        assert!(latencies_ms[2] <= max_median_ms, "percentile {percent}: {latencies_ms:?}");
    }
}

#[test]
fn no_timeout_fires_at_round_trips_of_up_to_350_ms() {
    let report = simulate_options("--layout distant-regions");
    for fragment in ["relayer_timeouts", "epoch_votes", "skipped_views", "changes", "resubmitted", "stall_timeouts"] {
        assert_eq!(report.counters.sum_matching(fragment), 0, "{fragment}: {report}");
    }
    assert_eq!(report.compute_bytes_per_block(PostDeliveries::ID), 0, "{report}");
}

#[test]
fn a_proposer_that_omits_every_slot_delays_a_payment_by_one_term_and_replaces_no_sequencer() {
    let report = simulate_options("--fault censoring-validator");
    assert!((1_200..=1_500).contains(&report.latencies.get_percentile(100)), "{report}");
    assert_eq!(report.counters.sum_matching("epoch_votes"), 0, "{report}");
}

#[test]
fn payments_continue_without_the_leading_sequencers_region() {
    let report = simulate_options("--layout five-regions --fault dead-region");
    assert!(report.counters.sum_matching("epoch_votes") > 0, "{report}");
    assert!(report.max_stall_ms <= 3_000 && report.latencies.get_percentile(100) <= 5_000, "{report}");
}

#[test]
fn attestations_reach_the_proposers_although_a_third_of_them_stop() {
    let report = simulate_options("--validator-count 10 --storage-count 4 --fault dead-third");
    assert!(report.latencies.get_percentile(50) <= 1_600 && report.latencies.get_percentile(100) <= 2_500, "{report}");
}

#[test]
fn a_validator_that_lags_costs_no_more_than_a_dead_one() {
    // Either times out in a term that starts just after the fault, which sets the highest percentiles.
    let simulate_fault = |fault| std::thread::spawn(move || simulate_options(&format!("--fault {fault}")));
    let [lagging, dead] =
        ["lagging-validator", "dead-validator"].map(simulate_fault).map(|thread| thread.join().unwrap());
    assert!(lagging.counters.sum_matching("slow_leader_skips") > 0, "{lagging}");
    assert!(lagging.latencies.get_percentile(75) <= dead.latencies.get_percentile(75) + 25, "{lagging}{dead}");
}
