//! Percentiles, and the JSON form of values that may be infinite.

use std::fmt;

use serde::{Serialize, Serializer};

/// A measured value. JSON has no infinity, so that is written as the largest finite double, which misses every bound.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Figure(pub f64);

impl Serialize for Figure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(self.0.min(f64::MAX))
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let decimal_count = match self.0 {
            value if value.fract() == 0.0 || value >= 100.0 => 0,
            value if value >= 1.0 => 2,
            _ => 6,
        };
        formatter.pad(&format!("{:.decimal_count$}", self.0))
    }
}

/// Returns the nearest-rank `percentile` of `values`, which it reorders.
pub fn compute_percentile(values: &mut [f64], percentile: f64) -> Option<f64> {
    let last_index = values.len().checked_sub(1)?;
    // The epsilon keeps a product such as 99.9% of 1,000 from rounding up to the next rank.
    let rank = (percentile * values.len() as f64 / 100.0 - 1e-7).ceil() as usize;
    Some(*values.select_nth_unstable_by(rank.saturating_sub(1).min(last_index), f64::total_cmp).1)
}

/// Percentiles of latencies in milliseconds.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LatencySummary {
    pub count: usize,
    pub p50: Figure,
    pub p90: Figure,
    pub p99: Figure,
    pub p999: Figure,
    pub max: Figure,
}

impl LatencySummary {
    /// Summarizes `latencies_ms`, unless it is empty.
    pub fn compute(mut latencies_ms: Vec<f64>) -> Option<Self> {
        let count = latencies_ms.len();
        let mut get = |percentile| compute_percentile(&mut latencies_ms, percentile).map(Figure);
        Some(Self { count, p50: get(50.0)?, p90: get(90.0)?, p99: get(99.0)?, p999: get(99.9)?, max: get(100.0)? })
    }
}
