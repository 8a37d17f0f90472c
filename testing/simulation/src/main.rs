//! Runs the production services of a 13-node network on one thread, with virtual time, under seeded faults.
//!
//! Safety is checked at every finalized height. Once the faults have ended, every transaction must be finalized, every
//! message resolved and every node ready. A seed replays exactly. See `docs/internals/testing.md`.

mod clients;
mod cluster;
mod committee;
mod driver;
mod injector;
mod logging;
mod monitor;
mod run;
mod scenario;
mod schedule;

use std::collections::BTreeMap;
use std::process::Command;

use anyhow::ensure;
use clap::Parser;
use rand::prelude::*;
use rayon::prelude::*;

use crate::run::{RunSummary, run_seed};
use crate::schedule::Schedule;

#[global_allocator]
static ALLOCATOR: interlane_launcher::Allocator = interlane_launcher::Allocator;

/// Deterministic simulation of an Interlane network.
#[derive(Parser)]
enum Arguments {
    /// Run one seed and print its schedule. RUST_LOG selects the nodes' logs
    Replay {
        seed: u64,
        /// Indexes of faults to leave out, to narrow a failure down
        #[arg(long, value_delimiter = ',')]
        skip: Vec<usize>,
    },
    /// Run consecutive seeds, each in a process of its own
    Search {
        first_seed: u64,
        seed_count: u64,
        /// Seeds that run at once [default: the number of cores]
        #[arg(long)]
        jobs: Option<usize>,
    },
}

fn replay_seed(seed: u64, skipped_faults: &[usize]) -> anyhow::Result<()> {
    let mut schedule = Schedule::generate(seed, &mut StdRng::seed_from_u64(seed));
    for (index, (period, fault)) in schedule.faults.drain(..).enumerate() {
        println!("fault {index} at {period:?} ms: {fault:?}");
    }
    println!("{schedule:?}");
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    println!("{}", serde_json::to_string(&run_seed(seed, skipped_faults)?)?);
    Ok(())
}

fn run_child_process(seed: u64) -> anyhow::Result<RunSummary> {
    let output = Command::new(std::env::current_exe()?).args(["replay", &seed.to_string()]).output()?;
    ensure!(
        output.status.success(),
        "{}",
        Vec::from_iter(String::from_utf8_lossy(&output.stderr).split_whitespace()).join(" ")
    );
    Ok(serde_json::from_str(String::from_utf8(output.stdout)?.lines().last().unwrap_or_default())?)
}

fn search_seeds(first_seed: u64, seed_count: u64, jobs: Option<usize>) -> anyhow::Result<()> {
    rayon::ThreadPoolBuilder::new().num_threads(jobs.unwrap_or(0)).build_global()?;
    let run =
        |seed| Some((seed, run_child_process(seed).inspect_err(|error| println!("seed {seed} failed: {error}")).ok()?));
    let passed: Vec<_> = (first_seed..first_seed + seed_count).par_bridge().filter_map(run).collect();
    for (name, count) in sum_coverage(passed.iter().map(|(_, summary)| summary)) {
        println!("{name}: {count}");
    }
    let mut recoveries: Vec<_> = passed.iter().map(|(seed, summary)| (summary.recovery_ms, seed)).collect();
    recoveries.sort_unstable();
    for percent in [50, 99, 100].into_iter().filter(|_| !recoveries.is_empty()) {
        let (recovery_ms, seed) = recoveries[(recoveries.len() - 1) * percent / 100];
        println!("recovery p{percent}: {recovery_ms} ms (seed {seed})");
    }
    let failure_count = seed_count - passed.len() as u64;
    ensure!(failure_count == 0, "{failure_count} of {seed_count} seeds failed");
    println!("all {seed_count} seeds passed");
    Ok(())
}

fn sum_coverage<'a>(summaries: impl Iterator<Item = &'a RunSummary>) -> BTreeMap<&'a str, u64> {
    let mut totals = BTreeMap::new();
    for (name, count) in summaries.flat_map(|summary| &summary.coverage) {
        *totals.entry(name.as_str()).or_default() += count;
    }
    totals
}

fn main() -> anyhow::Result<()> {
    match Arguments::parse() {
        Arguments::Replay { seed, skip } => replay_seed(seed, &skip),
        Arguments::Search { first_seed, seed_count, jobs } => search_seeds(first_seed, seed_count, jobs),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs each seed on its own thread, and panics if one fails.
    fn run_seeds_concurrently(seeds: impl Iterator<Item = u64>) -> Vec<RunSummary> {
        let run = |seed| run_seed(seed, &[]).unwrap_or_else(|error| panic!("seed {seed} failed: {error:#}"));
        let threads: Vec<_> = seeds.map(|seed| std::thread::spawn(move || run(seed))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    }

    #[test]
    fn first_seeds_pass_and_their_faults_take_effect() {
        let summaries = run_seeds_concurrently(0..12);
        let coverage = sum_coverage(summaries.iter());
        for name in [
            "base_blocks_dropped",
            "epochs_ended",
            "forged_deliveries_sent",
            "messages_refunded",
            "conflicting_slots_signed",
        ] {
            assert!(coverage.get(name).is_some_and(|count| *count > 0), "{name} is 0 in {coverage:?}");
        }
    }

    /// A run fails unless its scenario has taken effect.
    #[test]
    fn first_seed_of_each_scenario_passes() {
        run_seeds_concurrently((scenario::FIRST_SCENARIO_SEED..).take(scenario::SCENARIOS.len()));
    }

    #[test]
    fn corrupt_committee_is_contained_and_its_lies_take_effect() {
        let summaries = run_seeds_concurrently((scenario::FIRST_COMMITTEE_SEED..).take(6));
        let coverage = sum_coverage(summaries.iter());
        for name in ["forged_messages_consumed", "callbacks_run", "messages_resent", "old_escrows_closed"] {
            assert!(coverage.contains_key(name), "{name} is absent from {coverage:?}");
        }
    }

    #[test]
    fn validators_are_replaced_during_faults_and_reorgs() {
        let first_seed = scenario::FIRST_MEMBERSHIP_SEED;
        let mut summaries = run_seeds_concurrently((first_seed..).take(6).chain([first_seed]));
        let replay = summaries.pop().unwrap();
        let coverage = sum_coverage(summaries.iter());
        for name in ["handovers_dropped_by_a_reorg", "crashes_at_a_handover", "validators_added"] {
            assert!(coverage.get(name).is_some_and(|count| *count > 0), "{name} is 0 in {coverage:?}");
        }
        assert_eq!(replay, summaries[0]);
    }

    #[test]
    fn nodes_are_rebuilt_below_a_floor_with_a_frozen_rollup_and_lying_sources() {
        // The rollup nodes lose their disks last, first, and in between.
        let summaries =
            run_seeds_concurrently([0, 4, 31, 67].into_iter().map(|index| scenario::FIRST_FLOOR_SEED + index));
        let coverage = sum_coverage(summaries.iter());
        assert!(coverage.get("corrupted_messages").is_some_and(|count| *count > 0), "{coverage:?}");
    }

    #[test]
    fn only_valid_issuer_orders_execute_during_faults() {
        run_seeds_concurrently((scenario::FIRST_ISSUER_SEED..).take(4));
    }

    #[test]
    fn validator_restored_from_a_backup_just_after_a_power_loss_votes_once() {
        assert_eq!(run_seed(1_031_215, &[]).err().map(|error| format!("{error:#}")), None);
    }

    #[test]
    fn validator_with_a_damaged_newest_certificate_is_rebuilt() {
        assert_eq!(run_seed(10_000_355, &[]).err().map(|error| format!("{error:#}")), None);
    }

    #[test]
    fn timeouts_on_a_narrow_link_do_not_congest_it() {
        for seed in [10_000_065, 10_001_017] {
            assert_eq!(run_seed(seed, &[]).err().map(|error| format!("{error:#}")), None, "seed {seed}");
        }
    }

    #[test]
    fn log_resumes_promptly_after_a_power_loss_with_an_uncommitted_block_and_a_rejoining_validator() {
        assert_eq!(run_seed(10_520_098, &[]).err().map(|error| format!("{error:#}")), None);
    }

    #[test]
    fn seed_replays_exactly() {
        for seed in 12..15 {
            assert_eq!(run_seed(seed, &[]).unwrap(), run_seed(seed, &[]).unwrap());
        }
    }
}
