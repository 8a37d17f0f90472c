//! Measures cross-rollup payments across regions, with the production services in virtual time.
//!
//! Computation takes almost no time, nor do disk syncs by default, so the latencies show what distance and the protocol
//! cost. `journal/decisions/vote-syncs.md` has the options that match measured virtual machines.

mod cluster;
#[path = "../logging.rs"]
#[expect(dead_code, reason = "no error is expected here")]
mod logging;
mod payments;
mod report;
#[cfg(test)]
mod tests;

use std::time::Duration;

use clap::{Parser, ValueEnum};
use interlane_runtime::simulation::Simulation;
use metrics_exporter_prometheus::PrometheusBuilder;

use crate::cluster::Cluster;
use crate::payments::Payments;
use crate::report::{Counters, Report};

#[global_allocator]
static ALLOCATOR: interlane_launcher::Allocator = interlane_launcher::Allocator;

const WARM_UP_DURATION: Duration = Duration::from_secs(4);

/// The round trips between the regions.
#[derive(Clone, Copy, ValueEnum)]
enum Layout {
    /// Three zones without a delay
    OneRegion,
    /// 80, 100 and 140 ms
    ThreeRegions,
    /// 200, 250 and 350 ms
    DistantRegions,
    /// 30 to 140 ms
    FiveRegions,
}

impl Layout {
    fn get_round_trips_ms(self) -> &'static [&'static [u32]] {
        match self {
            Self::OneRegion => &[&[0; 3], &[0; 3], &[0; 3]],
            Self::ThreeRegions => &[&[0, 80, 100], &[80, 0, 140], &[100, 140, 0]],
            Self::DistantRegions => &[&[0, 200, 250], &[200, 0, 350], &[250, 350, 0]],
            Self::FiveRegions => &[
                &[0, 80, 100, 30, 70],
                &[80, 0, 140, 100, 30],
                &[100, 140, 0, 80, 140],
                &[30, 100, 80, 0, 90],
                &[70, 30, 140, 90, 0],
            ],
        }
    }
}

/// What happens to the nodes of `--fault-region`. A dead node keeps its connections open.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Fault {
    None,
    /// One validator stops
    DeadValidator,
    /// f validators stop, spread over all regions
    DeadThird,
    /// Every node stops
    DeadRegion,
    /// The sequencer stops
    DeadSequencer,
    /// One validator sends everything 100 ms late
    SlowValidator,
    /// One validator receives everything `--lag-ms` late, as when it has too little CPU to read its messages in time
    LaggingValidator,
    /// One validator receives nothing from the sequencers, so its blocks omit every slot
    CensoringValidator,
    /// The same for f validators whose terms follow each other, in any region
    CensoringThird,
}

/// Simulates payments between three rollups. Node `i` of each role is in region `i` modulo the number of regions.
#[derive(Clone, Parser)]
struct Arguments {
    #[arg(long, value_enum, default_value = "three-regions")]
    layout: Layout,
    #[arg(long, default_value_t = 7)]
    validator_count: usize,
    /// With 0, the validators are the storage group
    #[arg(long, default_value_t = 0)]
    storage_count: usize,
    /// Replaces the term length that the round trips imply
    #[arg(long)]
    term_length: Option<u32>,
    /// Starts with the measured period
    #[arg(long, value_enum, default_value = "none")]
    fault: Fault,
    #[arg(long, default_value_t = 0)]
    fault_region: usize,
    /// The delay of --fault lagging-validator
    #[arg(long, default_value_t = 500)]
    lag_ms: u64,
    /// The duration of a validator's disk sync
    #[arg(long, default_value_t = 0)]
    sync_ms: u64,
    /// The share of time for which each validator is paused, as by a hypervisor or a busy scheduler
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..100))]
    pause_percent: u32,
    /// Replaces --sync-ms for the last validator, which no fault stops
    #[arg(long)]
    worst_sync_ms: Option<u64>,
    /// Replaces --pause-percent for the last validator
    #[arg(long, value_parser = clap::value_parser!(u32).range(..100))]
    worst_pause_percent: Option<u32>,
    /// Each pause takes a random time up to this
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    max_pause_ms: u64,
    #[arg(long, default_value_t = 12)]
    duration_s: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn measure_payments(arguments: &Arguments) -> anyhow::Result<Report> {
    let recorder = PrometheusBuilder::new().build_recorder();
    let _recorder_guard = metrics::set_default_local_recorder(&recorder);
    let read_counters = || Counters::parse(&recorder.handle().render());
    Simulation::run(arguments.seed, async |simulation| {
        let alarms = logging::Alarms::install(simulation.runtime().clone(), Vec::new());
        let mut payments = Payments::new(arguments.seed)?;
        let cluster = Cluster::start(simulation, arguments, payments.create_allocation()).await?;
        cluster.slow_validators(arguments);
        payments.watch_chains(&cluster);
        payments.send_payments(&cluster, WARM_UP_DURATION).await;

        cluster.inject_fault(arguments);
        let (start_ms, first_counters) = (cluster.get_time_ms(), read_counters());
        payments.send_payments(&cluster, Duration::from_secs(arguments.duration_s)).await;
        let (period_ms, counters) = (start_ms..cluster.get_time_ms(), read_counters().subtract(&first_counters));
        let timelines = payments.wait_for_timelines(&cluster).await;
        alarms.check()?;
        Ok(Report::new(&cluster, period_ms, timelines, counters))
    })
}

fn main() -> anyhow::Result<()> {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    print!("{}", measure_payments(&Arguments::parse())?);
    Ok(())
}
