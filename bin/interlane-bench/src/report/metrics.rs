//! Measures the metric of one check, a chunk of the record at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use interlane_primitives::ChainIndex;
use itertools::Itertools;

use super::Measurements;
use super::statistics::Histogram;
use crate::clock::to_microseconds;
use crate::record::{
    DeliveryOutcome, MessageRecord, OperationRecord, OperationStatus, RecordChunk, UNANSWERED_COUNTER, compute_delay_ms,
};
use crate::schedule::{Operation, OperationKind, get_rollup_chain};
use crate::workload::{Check, GroupBy, Metric, Workload};

/// Groups with fewer samples are pooled into one.
const MIN_GROUP_SAMPLE_COUNT: usize = 100;
/// The resolution of the operations in flight, and the shortest stall that is always seen.
const TICK_US: i64 = 10_000;

/// What one check has seen of the record. Its metric decides which fields are used.
pub struct Meter<'a> {
    workload: &'a Workload,
    check: &'a Check,
    window_us: Range<i64>,
    groups: BTreeMap<i64, SampleGroup>,
    count: u64,
    channels: BTreeSet<(ChainIndex, ChainIndex)>,
    /// By tick: the first and the last completion.
    completion_times_us: BTreeMap<i64, [i64; 2]>,
    /// By tick.
    in_flight_changes: BTreeMap<i64, i64>,
}

#[derive(Default)]
struct SampleGroup {
    values: Histogram,
    /// The numerator of a ratio, whose denominator is the number of values.
    success_count: u64,
}

impl<'a> Meter<'a> {
    /// Returns a meter that has seen nothing.
    pub fn new(workload: &'a Workload, check: &'a Check) -> Self {
        let [from_us, to_us] = check.window_s.unwrap_or([0.0, workload.duration_s]).map(to_microseconds);
        let (groups, channels, completion_times_us, in_flight_changes) = Default::default();
        Self {
            workload,
            check,
            window_us: from_us..to_us,
            groups,
            count: 0,
            channels,
            completion_times_us,
            in_flight_changes,
        }
    }

    /// Adds the samples of `chunk`.
    pub fn add_chunk(&mut self, chunk: &RecordChunk) {
        for entry in &chunk.operations {
            if self.is_selected(&entry.operation) {
                self.add_operation(entry);
            }
        }
        for &(time_us, end_us) in chunk.proof_queries.iter().filter(|_| self.check.metric == Metric::ProofLatencyMs) {
            if let Some(group) = self.find_group(time_us, ChainIndex::LEDGER) {
                group.values.add_value(compute_delay_ms(time_us, end_us));
            }
        }
        let metric = self.check.metric;
        for (operation, gas) in chunk.swaps.iter().filter(|_| matches!(metric, Metric::SwapRatio | Metric::SwapGas)) {
            if self.is_selected(operation)
                && let Some(group) = self.find_group(operation.time_us, operation.destination)
            {
                match metric {
                    Metric::SwapRatio => group.success_count += 1,
                    _ => group.values.add_value(*gas as f64),
                }
            }
        }
    }

    /// Returns the metric's value in each group that has samples, or `None` if the run did not measure the metric.
    pub fn compute_values(self, measurements: &Measurements) -> Option<Vec<f64>> {
        let Measurements { totals, resources, crashes, faults, audit, .. } = measurements;
        let value = match self.check.metric {
            Metric::SwapRatio | Metric::SwapGas => return audit.as_ref()?.swaps.as_ref().map(|_| self.reduce_groups()),
            Metric::CrossLatencyMs
            | Metric::LocalLatencyMs
            | Metric::WithdrawalLatencyMs
            | Metric::MultiHopFloorRatio
            | Metric::RefundDelayMs
            | Metric::SuccessRatio
            | Metric::ProofLatencyMs => return Some(self.reduce_groups()),
            Metric::MaxStallMs => return Some(Vec::from_iter(self.compute_max_stall_ms())),
            Metric::CatchUpS => {
                faults.iter().find(|fault| Some(&fault.name) == self.check.fault.as_ref())?.catch_up_s?.0
            }
            Metric::RefundCount => self.count as f64,
            Metric::ActiveChannelCount => self.channels.len() as f64,
            Metric::FinalizedTps => self.count as f64 * 1e6 / (self.window_us.end - self.window_us.start) as f64,
            Metric::UnansweredCount => totals.counters.get_count(UNANSWERED_COUNTER) as f64,
            Metric::PeakInFlight => self.compute_peak_in_flight() as f64,
            Metric::MeanCpuCores => resources.compute_mean_cores(&self.window_us)?.system,
            Metric::BaseBytesPerS => audit.as_ref()?.compute_base_bytes_per_s(&self.window_us),
            Metric::PeakMemoryGib => resources.compute_peak_memory_gib(|_| true)?,
            Metric::CrashCount => crashes.as_ref()?.len() as f64,
            Metric::UnresolvedCount => {
                (self.count + audit.as_ref().map_or(0, |audit| audit.unreported_operation_count)) as f64
            }
            Metric::InvariantViolations => match totals.violations.count() {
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

    fn add_operation(&mut self, entry: &OperationRecord) {
        let Operation { time_us, kind, destination, .. } = entry.operation;
        let is_in_window = self.window_us.contains(&time_us);
        match self.check.metric {
            Metric::RefundCount if is_in_window => {
                let is_refunded = |message: &&MessageRecord| is_expired(message) && message.return_time_us.is_some();
                self.count += entry.messages.iter().filter(is_refunded).count() as u64;
            }
            Metric::ActiveChannelCount if is_in_window && kind.is_cross_rollup() => {
                self.channels.extend(entry.operation.iter_hops().take(entry.messages.len()));
            }
            Metric::FinalizedTps => {
                self.count += u64::from(entry.receipt.is_some_and(|receipt| self.window_us.contains(&receipt.time_us)));
            }
            Metric::UnresolvedCount if is_in_window || self.check.window_s.is_none() => {
                self.count += u64::from(entry.get_status() == OperationStatus::Unresolved);
            }
            Metric::MaxStallMs if kind.is_cross_rollup() => {
                self.count += 1;
                if let Some(end_us) = entry.get_completion_time_us().filter(|end_us| self.window_us.contains(end_us)) {
                    let times_us = self.completion_times_us.entry(end_us.div_euclid(TICK_US)).or_insert([end_us; 2]);
                    *times_us = [times_us[0].min(end_us), times_us[1].max(end_us)];
                }
            }
            Metric::PeakInFlight if kind.is_cross_rollup() => {
                for (time_us, change) in [(time_us, 1), (entry.get_resolution_time_us().unwrap_or(i64::MAX), -1)] {
                    let tick = time_us.max(self.window_us.start).div_euclid(TICK_US);
                    *self.in_flight_changes.entry(tick).or_default() += change;
                }
            }
            metric => {
                if let Some(value) = self.measure_operation(entry)
                    && let Some(group) = self.find_group(time_us, destination)
                {
                    group.values.add_value(value);
                    group.success_count += u64::from(metric == Metric::SuccessRatio && value > 0.0);
                }
            }
        }
    }

    /// Returns the sample of `entry`, if the metric has one for it.
    fn measure_operation(&self, entry: &OperationRecord) -> Option<f64> {
        let kind = entry.operation.kind;
        match self.check.metric {
            Metric::CrossLatencyMs if kind.is_single_hop() => Some(entry.compute_latency_ms()),
            Metric::LocalLatencyMs if kind.is_local() => Some(entry.compute_latency_ms()),
            Metric::WithdrawalLatencyMs if kind == OperationKind::Withdrawal => Some(entry.compute_latency_ms()),
            Metric::MultiHopFloorRatio if kind == OperationKind::MultiHop => {
                let floor_ms = self.workload.base_layer.compute_floor_ms(entry.operation.iter_hops().count());
                Some(entry.compute_latency_ms() / floor_ms)
            }
            Metric::RefundDelayMs if kind.is_single_hop() => self.compute_refund_delay_ms(entry),
            Metric::SuccessRatio => Some(entry.get_completion_time_us().is_some().into()),
            // The replay supplies the successes.
            Metric::SwapRatio => Some(0.0),
            _ => None,
        }
    }

    /// Returns the group of a sample, unless `time_us` is outside the window.
    fn find_group(&mut self, time_us: i64, destination: ChainIndex) -> Option<&mut SampleGroup> {
        let key = match self.check.group_by {
            None => 0,
            Some(GroupBy::Destination) => destination.0.into(),
            Some(GroupBy::Second) => time_us.div_euclid(1_000_000),
        };
        self.window_us.contains(&time_us).then(|| self.groups.entry(key).or_default())
    }

    /// Returns each group's percentile, or its ratio.
    fn reduce_groups(self) -> Vec<f64> {
        let (mut groups, small_groups): (Vec<_>, Vec<_>) =
            self.groups.into_values().partition(|group| group.values.count_values() >= MIN_GROUP_SAMPLE_COUNT);
        groups.extend(small_groups.into_iter().reduce(|mut pool, group| {
            pool.values.merge(group.values);
            pool.success_count += group.success_count;
            pool
        }));
        let reduce_group = |SampleGroup { values, success_count }| match self.check.metric {
            Metric::SuccessRatio | Metric::SwapRatio => Some(success_count as f64 / values.count_values() as f64),
            _ => values.compute_percentile(self.check.percentile.unwrap_or(100.0)),
        };
        groups.into_iter().filter_map(reduce_group).collect()
    }

    /// A message that is past its deadline and undecided at the end of the run is infinitely late.
    fn compute_refund_delay_ms(&self, entry: &OperationRecord) -> Option<f64> {
        let message = entry.messages.first()?;
        let deadline_us = entry.operation.time_us + i64::from(entry.operation.deadline_ms) * 1000;
        let run_end_us = to_microseconds(self.workload.duration_s + self.workload.drain_timeout_s);
        let start_us = deadline_us.max(self.check.not_before_s.map_or(i64::MIN, to_microseconds));
        (is_expired(message) || (message.delivery.is_none() && deadline_us < run_end_us))
            .then(|| compute_delay_ms(start_us, message.return_time_us))
    }

    fn compute_max_stall_ms(&self) -> Option<f64> {
        let completions = self.completion_times_us.values().flatten().copied();
        let times_us = [self.window_us.start].into_iter().chain(completions).chain([self.window_us.end]);
        let stall_us = times_us.tuple_windows().map(|(start_us, end_us)| end_us - start_us).max()?;
        (self.count > 0).then_some(stall_us as f64 / 1000.0)
    }

    fn compute_peak_in_flight(&self) -> i64 {
        let changes = self.in_flight_changes.range(..=(self.window_us.end - 1).div_euclid(TICK_US));
        changes.fold((0, 0), |(count, peak), (_, change)| (count + change, peak.max(count + change))).1
    }
}

fn is_expired(message: &MessageRecord) -> bool {
    message.delivery.is_some_and(|delivery| delivery.outcome == DeliveryOutcome::Expired)
}
