//! Throughput, latency and resources in each second of a run.

use serde::Serialize;

use super::statistics::{Histogram, LatencySummary};
use crate::cluster::resources::ResourceLog;
use crate::record::OperationRecord;
use crate::workload::Workload;

const SECOND_US: i64 = 1_000_000;

/// One second. Latencies belong to the second of their scheduled send, and `finalized` to that of the receipt.
#[derive(Debug, Default, Serialize)]
pub struct TimelinePoint {
    pub time_s: i64,
    pub offered: u64,
    pub finalized: u64,
    pub cross_completed: u64,
    pub cross_latency_ms: Option<LatencySummary>,
    pub local_latency_ms: Option<LatencySummary>,
    pub cpu_cores: Option<f64>,
    pub memory_gib: Option<f64>,
}

/// A point for each second of the warm-up and of the measured load, with its cross-rollup and its local latencies.
pub struct Timeline(Vec<(TimelinePoint, Histogram, Histogram)>);

impl Timeline {
    /// Returns a timeline without operations.
    pub fn new(workload: &Workload) -> Self {
        let seconds = -workload.warmup_s.ceil() as i64..workload.duration_s.ceil() as i64;
        let points = seconds.map(|time_s| TimelinePoint { time_s, ..TimelinePoint::default() });
        Self(points.map(|point| (point, Histogram::default(), Histogram::default())).collect())
    }

    /// Adds `operations` to their seconds.
    pub fn add_operations(&mut self, operations: &[OperationRecord]) {
        for entry in operations {
            let kind = entry.operation.kind;
            if let Some((point, cross, local)) = self.find_second(Some(entry.operation.time_us)) {
                point.offered += 1;
                if kind.is_local() {
                    local.add_value(entry.compute_latency_ms());
                } else if kind.is_single_hop() {
                    cross.add_value(entry.compute_latency_ms());
                }
            }
            if let Some((point, ..)) = self.find_second(entry.receipt.map(|receipt| receipt.time_us)) {
                point.finalized += 1;
            }
            if let Some((point, ..)) = self.find_second(entry.get_completion_time_us()) {
                point.cross_completed += u64::from(kind.is_cross_rollup());
            }
        }
    }

    /// Returns the points, each with its `resources`.
    pub fn list_points(self, resources: &ResourceLog) -> Vec<TimelinePoint> {
        let complete_point = |(point, cross, local): (TimelinePoint, Histogram, Histogram)| {
            let window_us = point.time_s * SECOND_US..(point.time_s + 1) * SECOND_US;
            let sample = resources.samples.iter().find(|sample| window_us.contains(&sample.time_us));
            TimelinePoint {
                cross_latency_ms: LatencySummary::compute(&cross),
                local_latency_ms: LatencySummary::compute(&local),
                cpu_cores: resources.compute_mean_cores(&window_us).map(|cores| cores.system),
                memory_gib: sample.map(|sample| sample.sum_memory_gib(|_| true)),
                ..point
            }
        };
        self.0.into_iter().map(complete_point).collect()
    }

    fn find_second(&mut self, time_us: Option<i64>) -> Option<&mut (TimelinePoint, Histogram, Histogram)> {
        let index = usize::try_from(time_us?.div_euclid(SECOND_US) - self.0.first()?.0.time_s).ok()?;
        self.0.get_mut(index)
    }
}
