//! The JSON report of a run, its plot and its summary on the terminal.

pub mod checks;
mod metrics;
mod plot;
pub mod statistics;
mod summary;
#[cfg(test)]
mod tests;
mod timeline;
mod totals;

use std::collections::BTreeMap;
use std::path::Path;

use self::metrics::Meter;
use anyhow::{Context, Result};
use checks::{CheckResult, CheckStatus};
use interlane_rpc_types::Role;
use rayon::prelude::*;
use serde::Serialize;
use statistics::{Figure, LatencySummary};
use timeline::{Timeline, TimelinePoint};
pub use totals::OperationTotals;

use crate::clock::to_microseconds;
use crate::cluster::resources::{MeanCores, ResourceLog};
use crate::cluster::state_limits::StateUsage;
use crate::cluster::telemetry::StageLatency;
use crate::faults::FaultReport;
use crate::links::LinkReport;
use crate::record::{ClientTotals, Counters, OperationStatus, RecordFile, Violations};
use crate::verification::AuditSummary;
use crate::workload::{Level, Overrides, Workload};

/// Version of the report's JSON format.
const REPORT_VERSION: u32 = 1;
const MAX_UNRESPONSIVE_NOTES: usize = 8;

/// Everything that a run observed. A part that is absent or empty was not measured.
#[derive(Default)]
pub struct Measurements {
    /// The Unix time of the end of the warm-up.
    pub origin_unix_ms: u64,
    pub record: RecordFile,
    pub totals: ClientTotals,
    pub resources: ResourceLog,
    pub links: Option<LinkReport>,
    pub state_usage: Option<StateUsage>,
    pub crashes: Option<Vec<String>>,
    /// The nodes that were not ready after the drain, and the endpoints that could not be compared.
    pub unresponsive: Vec<String>,
    pub stages: Vec<StageLatency>,
    pub faults: Vec<FaultReport>,
    pub audit: Option<AuditSummary>,
    pub process_counts: BTreeMap<Role, usize>,
    /// Fields of the workload that the run could not apply.
    pub skipped_fields: Vec<&'static str>,
    pub setup_s: f64,
    pub notes: Vec<String>,
}

/// The result of a run. `docs/reference/benchmarking.md` describes the fields.
#[derive(Debug, Serialize)]
pub struct Report {
    version: u32,
    workload: String,
    description: String,
    seed: u64,
    overrides: Overrides,
    pub passed: bool,
    checks: Vec<CheckResult>,
    notes: Vec<String>,
    setup_s: f64,
    offered_tps: f64,
    finalized_tps: f64,
    cross_floor_ms: f64,
    latency_ms: BTreeMap<&'static str, LatencySummary>,
    operations: BTreeMap<OperationStatus, u64>,
    client_counters: Counters,
    max_gas_price: u32,
    max_dispatch_lag_ms: f64,
    process_counts: BTreeMap<Role, usize>,
    cpu_cores: Option<MeanCores>,
    peak_memory_gib: Option<f64>,
    peak_memory_gib_by_role: BTreeMap<Role, f64>,
    final_memory_gib_by_role: BTreeMap<Role, f64>,
    state: Option<StateUsage>,
    links: Option<LinkReport>,
    stages: Vec<StageLatency>,
    faults: Vec<FaultReport>,
    crashes: Option<Vec<String>>,
    audit: Option<AuditSummary>,
    violations: Violations,
    timeline: Vec<TimelinePoint>,
}

impl Report {
    /// Evaluates the checks of `workload`, and summarizes `measurements`.
    pub fn build(workload: &Workload, overrides: &Overrides, measurements: Measurements) -> Result<Self> {
        let mut meters = Vec::from_iter(workload.checks.iter().map(|check| Meter::new(workload, check)));
        let (mut operations, mut timeline) = (OperationTotals::default(), Timeline::new(workload));
        for chunk in measurements.record.iter_chunks() {
            let chunk = chunk?;
            rayon::scope(|scope| {
                scope.spawn(|_| operations.add_operations(workload, &chunk.operations));
                scope.spawn(|_| timeline.add_operations(&chunk.operations));
                meters.par_iter_mut().for_each(|meter| meter.add_chunk(&chunk));
            });
        }
        let values = Vec::from_iter(meters.into_iter().map(|meter| meter.compute_values(&measurements)));
        let mut checks =
            Vec::from_iter((0..values.len()).map(|index| checks::evaluate_check(&workload.checks, &values, index)));
        checks.extend(checks::evaluate_runner_checks(&operations, measurements.unresponsive.len()));
        checks.extend(measurements.state_usage.iter().flat_map(StateUsage::evaluate_checks));
        let faults = measurements.faults.iter().map(|fault| (format!("fault:{}", fault.name), fault.status));
        let fields = measurements.skipped_fields.iter().map(|field| (format!("field:{field}"), CheckStatus::NotRun));
        let delays = measurements.links.iter().map(|links| {
            let status = if links.is_applied() { CheckStatus::Passed } else { CheckStatus::Inconclusive };
            ("field:network.rtt_ms".to_owned(), status)
        });
        checks.extend(faults.chain(fields).chain(delays).map(|(name, status)| {
            let value = (status != CheckStatus::NotRun).then(|| Figure((status == CheckStatus::Passed).into()));
            CheckResult { name, level: Level::Coverage, value, status, metric: None, min: None, max: None }
        }));

        let notes = list_notes(workload, &measurements);
        let Measurements { totals, resources, process_counts, .. } = measurements;
        let window_us = 0..to_microseconds(workload.duration_s);
        let get_role_memory = |&role: &Role| Some((role, resources.compute_peak_memory_gib(|other| other == role)?));
        let get_final_memory =
            |&role: &Role| Some((role, resources.samples.last()?.sum_memory_gib(|other| other == role)));
        Ok(Self {
            version: REPORT_VERSION,
            workload: workload.name.clone(),
            description: workload.description.clone(),
            seed: workload.seed,
            overrides: overrides.clone(),
            passed: checks.iter().all(|check| check.level == Level::Goal || check.status == CheckStatus::Passed)
                && totals.violations.count() == 0,
            checks,
            notes,
            setup_s: measurements.setup_s,
            offered_tps: operations.offered_count as f64 / workload.duration_s,
            finalized_tps: operations.finalized_count as f64 / workload.duration_s,
            cross_floor_ms: workload.base_layer.compute_floor_ms(1),
            latency_ms: operations.summarize_latencies(),
            operations: operations.status_counts,
            timeline: timeline.list_points(&resources),
            max_gas_price: operations.max_gas_price,
            client_counters: totals.counters,
            max_dispatch_lag_ms: totals.max_dispatch_lag_us as f64 / 1000.0,
            cpu_cores: resources.compute_mean_cores(&window_us),
            peak_memory_gib: resources.compute_peak_memory_gib(|_| true),
            peak_memory_gib_by_role: process_counts.keys().filter_map(get_role_memory).collect(),
            final_memory_gib_by_role: process_counts.keys().filter_map(get_final_memory).collect(),
            state: measurements.state_usage,
            links: measurements.links,
            process_counts,
            stages: measurements.stages,
            faults: measurements.faults,
            crashes: measurements.crashes,
            audit: measurements.audit,
            violations: totals.violations,
        })
    }

    /// Prints the summary, and writes the JSON to `path` and the plot beside it.
    pub fn publish(&self, path: &Path) -> Result<()> {
        print!("{self}");
        let plot_path = if path.extension().is_some_and(|extension| extension == "json") {
            path.with_extension("svg")
        } else {
            path.with_added_extension("svg")
        };
        for (path, contents) in [(path, serde_json::to_string_pretty(self)?), (&plot_path, plot::render_plot(self)?)] {
            std::fs::write(path, contents + "\n").with_context(|| format!("cannot write {}", path.display()))?;
            println!("wrote {}", path.display());
        }
        Ok(())
    }
}

fn list_notes(workload: &Workload, measurements: &Measurements) -> Vec<String> {
    let mut notes = measurements.notes.clone();
    notes.extend(measurements.unresponsive.iter().take(MAX_UNRESPONSIVE_NOTES).cloned());
    let audit_s = measurements.audit.as_ref().map_or(0.0, |audit| audit.duration_s);
    for (phase, actual_s, allowed_s) in
        [("setup", measurements.setup_s, workload.setup_timeout_s), ("audit", audit_s, workload.audit_timeout_s)]
    {
        if actual_s > allowed_s {
            notes.push(format!("the {phase} took {actual_s:.0} s, and {phase}_timeout_s is {allowed_s}"));
        }
    }
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    if core_count != workload.hardware.cores_per_machine {
        let hardware = &workload.hardware;
        notes.push(format!(
            "this machine has {core_count} cores; the checks are stated for {} cores and {} GiB",
            hardware.cores_per_machine, hardware.memory_gib_per_machine
        ));
    }
    notes
}
