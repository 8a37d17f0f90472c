//! Throughput, latency and resources in each second of a run.

use serde::Serialize;

use super::statistics::LatencySummary;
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

/// Returns a point for each second of the warm-up and of the measured load.
pub fn build_timeline(
    workload: &Workload,
    operations: &[OperationRecord],
    resources: &ResourceLog,
) -> Vec<TimelinePoint> {
    let seconds = -workload.warmup_s.ceil() as i64..workload.duration_s.ceil() as i64;
    let find_index = |time_us: i64| {
        Some(time_us.div_euclid(SECOND_US))
            .filter(|time_s| seconds.contains(time_s))
            .map(|time_s| (time_s - seconds.start) as usize)
    };
    let mut points: Vec<_> =
        seconds.clone().map(|time_s| TimelinePoint { time_s, ..TimelinePoint::default() }).collect();
    let mut latencies_ms = vec![(Vec::new(), Vec::new()); points.len()];
    for entry in operations {
        let kind = entry.operation.kind;
        if let Some(index) = find_index(entry.operation.time_us) {
            points[index].offered += 1;
            let (cross, local) = &mut latencies_ms[index];
            cross.extend(kind.is_single_hop().then(|| entry.compute_latency_ms()));
            local.extend(kind.is_local().then(|| entry.compute_latency_ms()));
        }
        if let Some(index) = entry.receipt.and_then(|receipt| find_index(receipt.time_us)) {
            points[index].finalized += 1;
        }
        if let Some(index) = entry.get_completion_time_us().and_then(find_index) {
            points[index].cross_completed += u64::from(kind.is_cross_rollup());
        }
    }
    for (point, (cross, local)) in points.iter_mut().zip(latencies_ms) {
        let window_us = point.time_s * SECOND_US..(point.time_s + 1) * SECOND_US;
        point.cross_latency_ms = LatencySummary::compute(cross);
        point.local_latency_ms = LatencySummary::compute(local);
        point.cpu_cores = resources.compute_mean_cores(&window_us).map(|cores| cores.system);
        let sample = resources.samples.iter().find(|sample| window_us.contains(&sample.time_us));
        point.memory_gib = sample.map(|sample| sample.sum_memory_gib(|_| true));
    }
    points
}
