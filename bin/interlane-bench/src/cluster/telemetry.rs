//! The nodes' own Prometheus metrics. They explain a run; no check depends on them.

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use prometheus_parse::{Sample, Scrape, Value};
use serde::{Serialize, Serializer};

use crate::report::statistics::Figure;

/// The pipeline stages of one finality wait, and the relay between two, in order.
const STAGE_NAMES: [&str; 9] =
    ["admission", "batch", "certificate", "slot", "execution", "attestation", "inclusion", "finality", "relay"];

/// The value of each counter, gauge and histogram bucket.
pub type Series = BTreeMap<SeriesId, f64>;

/// A metric's name with its labels.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SeriesId {
    pub metric: String,
    labels: BTreeMap<String, String>,
}

impl SeriesId {
    /// Returns the series of `metric` that has no labels.
    pub fn new(metric: &str) -> Self {
        Self { metric: metric.to_owned(), labels: BTreeMap::new() }
    }
}

impl fmt::Display for SeriesId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let labels = Vec::from_iter(self.labels.iter().map(|(name, value)| format!("{name}={value:?}")));
        formatter.write_str(&self.metric)?;
        if labels.is_empty() { Ok(()) } else { write!(formatter, "{{{}}}", labels.join(",")) }
    }
}

impl Serialize for SeriesId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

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
    let scrape = Scrape::parse(text.lines().map(|line| Ok(line.to_owned()))).expect("every line is `Ok`");
    let mut series = Series::new();
    for Sample { metric, labels, value, .. } in scrape.samples {
        let id = SeriesId { metric, labels: BTreeMap::from_iter(HashMap::clone(&labels)) };
        match value {
            Value::Counter(value) | Value::Gauge(value) | Value::Untyped(value) => series.extend([(id, value)]),
            Value::Histogram(buckets) => series.extend(buckets.iter().map(|bucket| {
                let mut labels = id.labels.clone();
                labels.insert("le".into(), bucket.less_than.to_string().replace("inf", "+Inf"));
                (SeriesId { metric: format!("{}_bucket", id.metric), labels }, bucket.count)
            })),
            Value::Summary(_) => {}
        }
    }
    series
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
    let summarize = |stage: &'static str| {
        let select = |metric: &'static str| {
            let is_stage = move |id: &SeriesId| id.labels.get("stage").is_some_and(|actual| actual == stage);
            increases.iter().filter(move |(id, _)| id.metric == metric && is_stage(id))
        };
        let [count, sum_s] = ["interlane_stage_seconds_count", "interlane_stage_seconds_sum"]
            .map(|metric| select(metric).map(|(_, value)| value).sum::<f64>());
        let bounds_s = select("interlane_stage_seconds_bucket")
            .filter(|(_, bucket_count)| **bucket_count >= 0.99 * count)
            .filter_map(|(id, _)| id.labels.get("le")?.parse().ok());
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stages_and_counters_are_read_from_the_text_format() {
        let series = parse_series(
            r#"# TYPE interlane_refusals_total counter
            interlane_refusals_total{reason="pool, full",chain="1"} 3
            # TYPE interlane_stage_seconds histogram
            interlane_stage_seconds_bucket{stage="batch",le="0.25"} 98
            interlane_stage_seconds_bucket{stage="batch",le="0.5"} 99
            interlane_stage_seconds_bucket{stage="batch",le="+Inf"} 100
            interlane_stage_seconds_sum{stage="batch"} 12.5
            interlane_stage_seconds_count{stage="batch"} 100"#,
        );
        let (id, &value) = series.first_key_value().unwrap();
        assert_eq!((&*id.to_string(), value), (r#"interlane_refusals_total{chain="1",reason="pool, full"}"#, 3.0));
        let summarize = |stage: &StageLatency| (stage.stage, stage.count, stage.mean_ms.0, stage.p99_bound_ms.0);
        assert_eq!(Vec::from_iter(summarize_stages(&series).iter().map(summarize)), [("batch", 100, 125.0, 500.0)]);
    }
}
