//! The nodes' own Prometheus metrics. They explain a run; no check depends on them.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::report::statistics::Figure;

/// The pipeline stages of one finality wait, and the relay between two, in order.
const STAGE_NAMES: [&str; 9] =
    ["admission", "batch", "certificate", "slot", "execution", "attestation", "inclusion", "finality", "relay"];

/// Values by series, which is a metric's name with its labels.
pub type Series = BTreeMap<String, f64>;

/// The time that the nodes measured in one stage, per batch or block.
#[derive(Clone, Debug, Serialize)]
pub struct StageLatency {
    pub stage: &'static str,
    pub count: u64,
    pub mean_ms: Figure,
    /// The upper bound of the histogram bucket that holds the 99th percentile.
    pub p99_bound_ms: Figure,
}

/// Parses Prometheus's text format.
pub fn parse_series(text: &str) -> Series {
    let samples = text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
    samples.filter_map(|(series, value)| Some((series.to_owned(), value.parse().ok()?))).collect()
}

/// Sums each series' increase over all nodes. A value that decreased belongs to a restarted node, and counts in full.
pub fn sum_increases(before: &[Series], after: &[Series]) -> Series {
    let mut increases = Series::new();
    for (before, after) in before.iter().zip(after) {
        for (series, &value) in after {
            let start = before.get(series).copied().filter(|&start| start <= value).unwrap_or(0.0);
            *increases.entry(series.clone()).or_default() += value - start;
        }
    }
    increases
}

/// Summarizes the histogram `interlane_stage_seconds`.
pub fn summarize_stages(increases: &Series) -> Vec<StageLatency> {
    let summarize = |stage| {
        let label = format!("stage=\"{stage}\"");
        let select = |prefix: &'static str| {
            increases
                .iter()
                .filter(|(series, _)| series.contains(&label))
                .filter(move |(series, _)| series.starts_with(prefix))
        };
        let [count, sum_s] = ["interlane_stage_seconds_count", "interlane_stage_seconds_sum"]
            .map(|prefix| select(prefix).map(|(_, value)| value).sum::<f64>());
        let bounds_s = select("interlane_stage_seconds_bucket")
            .filter(|(_, bucket_count)| **bucket_count >= 0.99 * count)
            .filter_map(|(series, _)| series.split_once("le=\"")?.1.split_once('"')?.0.parse().ok());
        let p99_bound_ms = Figure(1000.0 * bounds_s.fold(f64::INFINITY, f64::min));
        (count > 0.0).then_some(StageLatency {
            stage,
            count: count as u64,
            mean_ms: Figure(1000.0 * sum_s / count),
            p99_bound_ms,
        })
    };
    STAGE_NAMES.into_iter().filter_map(summarize).collect()
}
