//! Evaluation of a workload's checks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use interlane_primitives::ChainIndex;
use serde::Serialize;

use super::Measurements;
use super::statistics::{Figure, compute_percentile};
use crate::clock::to_microseconds;
use crate::record::{
    DeliveryOutcome, MessageRecord, OperationRecord, OperationStatus, UNANSWERED_COUNTER, compute_delay_ms,
};
use crate::schedule::{Operation, OperationKind, get_rollup_chain};
use crate::workload::{Check, GroupBy, Level, Metric, Workload};

/// Groups with fewer samples are pooled into one.
const MIN_GROUP_SAMPLE_COUNT: usize = 100;

/// The verdict on one check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum CheckStatus {
    Passed,
    Failed,
    Inconclusive,
    NotRun,
}

/// One check with its measured value.
#[derive(Clone, Debug, Serialize)]
pub struct CheckResult {
    pub name: String,
    pub level: Level,
    pub value: Option<Figure>,
    pub status: CheckStatus,
    pub metric: Option<Metric>,
    pub min: Option<f64>,
    pub max: Option<f64>,
}

/// Measures the metric of `check` and compares it with the bounds.
pub fn evaluate_check(workload: &Workload, check: &Check, measurements: &Measurements) -> CheckResult {
    let [from_s, to_s] = check.window_s.unwrap_or([0.0, workload.duration_s]);
    let selection =
        Selection { workload, check, measurements, window_us: to_microseconds(from_s)..to_microseconds(to_s) };
    let mut values = selection.measure_groups();
    if let Some(reference) = workload.checks.iter().find(|other| Some(&other.name) == check.relative_to.as_ref()) {
        // A ratio to an infinite value would pass any maximum.
        let divisor = evaluate_check(workload, reference, measurements).value.filter(|value| value.0.is_normal());
        values = values.map(|values| values.iter().filter_map(|value| Some(value / divisor?.0)).collect());
    }
    let (value, status) = match values {
        None => (None, CheckStatus::NotRun),
        Some(values) if values.is_empty() => (None, CheckStatus::Inconclusive),
        Some(values) => {
            let lowest = values.iter().copied().fold(f64::INFINITY, f64::min);
            let highest = values.iter().copied().fold(f64::NEG_INFINITY, f64::max);
            let is_too_low = check.min.is_some_and(|min| lowest < min);
            let status = match (is_too_low || check.max.is_some_and(|max| highest > max), check.level) {
                (false, _) => CheckStatus::Passed,
                (true, Level::Coverage) => CheckStatus::Inconclusive,
                (true, _) => CheckStatus::Failed,
            };
            (Some(Figure(if is_too_low || check.max.is_none() { lowest } else { highest })), status)
        }
    };
    let Check { level, metric, min, max, .. } = *check;
    CheckResult { name: check.name.clone(), level, value, status, metric: Some(metric), min, max }
}

/// Returns the required checks that every run has, whatever its workload states. They cover the warm-up too.
pub fn evaluate_runner_checks(Measurements { record, unresponsive, .. }: &Measurements) -> [CheckResult; 3] {
    let count_operations =
        |predicate: fn(&&OperationRecord) -> bool| record.operations.iter().filter(predicate).count();
    [
        ("runner:unresponsive-nodes", unresponsive.len()),
        ("runner:admitted-not-finalized", count_operations(|entry| entry.is_admitted && entry.receipt.is_none())),
        ("runner:unreported-results", count_operations(|entry| entry.has_unreported_result)),
    ]
    .map(|(name, count)| CheckResult {
        name: name.to_owned(),
        level: Level::Required,
        value: Some(Figure(count as f64)),
        status: if count == 0 { CheckStatus::Passed } else { CheckStatus::Failed },
        metric: None,
        min: None,
        max: Some(0.0),
    })
}

/// The part of a run that one check looks at.
struct Selection<'a> {
    workload: &'a Workload,
    check: &'a Check,
    measurements: &'a Measurements,
    window_us: Range<i64>,
}

struct Sample {
    time_us: i64,
    destination: ChainIndex,
    value: f64,
}

impl Selection<'_> {
    /// Returns the metric's value in each group that has samples, or `None` if the run did not measure the metric.
    fn measure_groups(&self) -> Option<Vec<f64>> {
        let Measurements { record, resources, crashes, faults, audit, .. } = self.measurements;
        let value = match self.check.metric {
            Metric::CrossLatencyMs => return Some(self.measure_latency(OperationKind::is_single_hop)),
            Metric::LocalLatencyMs => return Some(self.measure_latency(OperationKind::is_local)),
            Metric::WithdrawalLatencyMs => return Some(self.measure_latency(|kind| kind == OperationKind::Withdrawal)),
            Metric::MultiHopFloorRatio => {
                return Some(self.measure_operations(|entry| self.compute_floor_ratio(entry)));
            }
            Metric::RefundDelayMs => return Some(self.measure_operations(|entry| self.compute_refund_delay_ms(entry))),
            Metric::SuccessRatio => {
                return Some(self.measure_operations(|entry| Some(entry.get_completion_time_us().is_some().into())));
            }
            Metric::SwapRatio | Metric::SwapGas => {
                let gas_used = &audit.as_ref()?.swaps.as_ref()?.gas_used;
                let is_ratio = self.check.metric == Metric::SwapRatio;
                let measure = |entry: &OperationRecord| {
                    let gas = gas_used.get(&entry.transaction_hash);
                    if is_ratio { Some(gas.is_some().into()) } else { gas.map(|&gas| gas as f64) }
                };
                return Some(self.measure_operations(measure));
            }
            Metric::ProofLatencyMs => {
                return Some(self.reduce_samples(record.proof_queries.iter().map(|&(time_us, end_us)| Sample {
                    time_us,
                    destination: ChainIndex::LEDGER,
                    value: compute_delay_ms(time_us, end_us),
                })));
            }
            Metric::MaxStallMs => return Some(Vec::from_iter(self.compute_max_stall_ms())),
            Metric::CatchUpS => {
                faults.iter().find(|fault| Some(&fault.name) == self.check.fault.as_ref())?.catch_up_s?.0
            }
            Metric::RefundCount => {
                let messages = self.iter_in_window().flat_map(|entry| &entry.messages);
                messages.filter(|message| is_expired(message) && message.return_time_us.is_some()).count() as f64
            }
            Metric::ActiveChannelCount => {
                let entries = self.iter_in_window().filter(|entry| entry.operation.kind.is_cross_rollup());
                let channels = entries.flat_map(|entry| entry.operation.iter_hops().take(entry.messages.len()));
                channels.collect::<BTreeSet<_>>().len() as f64
            }
            Metric::FinalizedTps => {
                let receipts = self.iter_selected().filter_map(|entry| entry.receipt);
                let receipt_count = receipts.filter(|receipt| self.window_us.contains(&receipt.time_us)).count();
                receipt_count as f64 * 1e6 / (self.window_us.end - self.window_us.start) as f64
            }
            Metric::UnansweredCount => record.counters.get_count(UNANSWERED_COUNTER) as f64,
            Metric::PeakInFlight => self.compute_peak_in_flight(),
            Metric::MeanCpuCores => resources.compute_mean_cores(&self.window_us)?.system,
            Metric::BaseBytesPerS => audit.as_ref()?.compute_base_bytes_per_s(&self.window_us),
            Metric::PeakMemoryGib => resources.compute_peak_memory_gib(|_| true)?,
            Metric::CrashCount => crashes.as_ref()?.len() as f64,
            Metric::UnresolvedCount => {
                let entries =
                    self.iter_selected().filter(|entry| self.check.window_s.is_none() || self.is_in_window(entry));
                entries.filter(|entry| entry.get_status() == OperationStatus::Unresolved).count() as f64
                    + audit.as_ref().map_or(0, |audit| audit.unreported_operation_count) as f64
            }
            Metric::InvariantViolations => match record.violations.count() {
                0 if audit.is_none() => return None,
                count => count as f64,
            },
        };
        Some(vec![value])
    }

    fn is_selected(&self, operation: &Operation) -> bool {
        let stream_name = &self.workload.streams[usize::from(operation.stream_index)].name;
        let touches_rollup = |&rollup: &u16| {
            let chain = get_rollup_chain(rollup);
            operation.source == chain || operation.destination == chain || operation.intermediates.contains(&chain)
        };
        let touches_channel =
            |channel: &[u16; 2]| operation.iter_hops().any(|hop| hop == channel.map(get_rollup_chain).into());
        self.check.streams.as_ref().is_none_or(|names| names.contains(stream_name))
            && !self.check.exclude_rollups.iter().any(touches_rollup)
            && !self.check.exclude_channels.iter().any(touches_channel)
    }

    fn is_in_window(&self, entry: &OperationRecord) -> bool {
        self.window_us.contains(&entry.operation.time_us)
    }

    fn iter_selected(&self) -> impl Iterator<Item = &OperationRecord> {
        self.measurements.record.operations.iter().filter(|entry| self.is_selected(&entry.operation))
    }

    fn iter_in_window(&self) -> impl Iterator<Item = &OperationRecord> {
        self.iter_selected().filter(|entry| self.is_in_window(entry))
    }

    fn iter_cross_rollup(&self) -> impl Iterator<Item = &OperationRecord> {
        self.iter_selected().filter(|entry| entry.operation.kind.is_cross_rollup())
    }

    fn measure_latency(&self, has_kind: fn(OperationKind) -> bool) -> Vec<f64> {
        self.measure_operations(|entry| has_kind(entry.operation.kind).then(|| entry.compute_latency_ms()))
    }

    fn measure_operations(&self, measure: impl Fn(&OperationRecord) -> Option<f64>) -> Vec<f64> {
        self.reduce_samples(self.iter_selected().filter_map(|entry| {
            let Operation { time_us, destination, .. } = entry.operation;
            Some(Sample { time_us, destination, value: measure(entry)? })
        }))
    }

    /// Groups the samples of the window, and returns each group's percentile, or its mean for a ratio.
    fn reduce_samples(&self, samples: impl Iterator<Item = Sample>) -> Vec<f64> {
        let mut groups = BTreeMap::<i64, Vec<f64>>::new();
        for sample in samples.filter(|sample| self.window_us.contains(&sample.time_us)) {
            let key = match self.check.group_by {
                None => 0,
                Some(GroupBy::Destination) => sample.destination.0.into(),
                Some(GroupBy::Second) => sample.time_us.div_euclid(1_000_000),
            };
            groups.entry(key).or_default().push(sample.value);
        }
        let (mut groups, small_groups): (Vec<_>, Vec<_>) =
            groups.into_values().partition(|group| group.len() >= MIN_GROUP_SAMPLE_COUNT);
        groups.push(small_groups.concat());
        groups.retain(|group| !group.is_empty());
        let reduce = |mut group: Vec<f64>| match self.check.metric {
            Metric::SuccessRatio | Metric::SwapRatio => Some(group.iter().sum::<f64>() / group.len() as f64),
            _ => compute_percentile(&mut group, self.check.percentile.unwrap_or(100.0)),
        };
        groups.into_iter().filter_map(reduce).collect()
    }

    fn compute_floor_ratio(&self, entry: &OperationRecord) -> Option<f64> {
        (entry.operation.kind == OperationKind::MultiHop).then(|| {
            entry.compute_latency_ms() / self.workload.base_layer.compute_floor_ms(entry.operation.iter_hops().count())
        })
    }

    /// A message that is past its deadline and undecided at the end of the run is infinitely late.
    fn compute_refund_delay_ms(&self, entry: &OperationRecord) -> Option<f64> {
        let message = entry.messages.first().filter(|_| entry.operation.kind.is_single_hop())?;
        let deadline_us = entry.operation.time_us + i64::from(entry.operation.deadline_ms) * 1000;
        let run_end_us = to_microseconds(self.workload.duration_s + self.workload.drain_timeout_s);
        let start_us = deadline_us.max(self.check.not_before_s.map_or(i64::MIN, to_microseconds));
        (is_expired(message) || (message.delivery.is_none() && deadline_us < run_end_us))
            .then(|| compute_delay_ms(start_us, message.return_time_us))
    }

    fn compute_max_stall_ms(&self) -> Option<f64> {
        self.iter_cross_rollup().next()?;
        let completions = self.iter_cross_rollup().filter_map(OperationRecord::get_completion_time_us);
        let mut times_us: Vec<_> = completions.filter(|time_us| self.window_us.contains(time_us)).collect();
        times_us.extend([self.window_us.start, self.window_us.end]);
        times_us.sort_unstable();
        times_us.windows(2).map(|pair| pair[1] - pair[0]).max().map(|stall_us| stall_us as f64 / 1000.0)
    }

    fn compute_peak_in_flight(&self) -> f64 {
        let mut changes: Vec<(i64, i32)> = self
            .iter_cross_rollup()
            .flat_map(|entry| [(entry.operation.time_us, 1), (entry.get_resolution_time_us().unwrap_or(i64::MAX), -1)])
            .chain([(self.window_us.start, 0)])
            .collect();
        changes.sort_unstable();
        let (mut count, mut peak) = (0, 0);
        for (time_us, change) in changes {
            count += change;
            if self.window_us.contains(&time_us) {
                peak = count.max(peak);
            }
        }
        peak.into()
    }
}

fn is_expired(message: &MessageRecord) -> bool {
    message.delivery.is_some_and(|delivery| delivery.outcome == DeliveryOutcome::Expired)
}
