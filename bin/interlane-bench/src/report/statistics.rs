//! Percentiles, and the JSON form of values that may be infinite.

use std::fmt;

use foldhash::HashMap;
use itertools::Itertools;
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

/// Counts values, each rounded up by at most one part in 4,096. Integers up to 8,192 and infinity stay exact.
#[derive(Clone, Debug, Default)]
pub struct Histogram {
    /// By the bits of the rounded value.
    counts: HashMap<u64, usize>,
    total_count: usize,
}

impl Histogram {
    const DROPPED_BITS: u64 = (1 << 40) - 1;

    /// Adds one value.
    pub fn add_value(&mut self, value: f64) {
        *self.counts.entry((value.to_bits() + Self::DROPPED_BITS) & !Self::DROPPED_BITS).or_default() += 1;
        self.total_count += 1;
    }

    /// Adds the values of `other`.
    pub fn merge(&mut self, other: Self) {
        other.counts.into_iter().for_each(|(bits, count)| *self.counts.entry(bits).or_default() += count);
        self.total_count += other.total_count;
    }

    /// Returns the number of values.
    pub fn count_values(&self) -> usize {
        self.total_count
    }

    /// Returns the nearest-rank `percentile`, unless there is no value.
    pub fn compute_percentile(&self, percentile: f64) -> Option<f64> {
        // The epsilon keeps a product such as 99.9% of 1,000 from rounding up to the next rank.
        let rank = ((percentile * self.total_count as f64 / 100.0 - 1e-7).ceil() as usize).min(self.total_count);
        let values = self.counts.iter().map(|(&bits, &count)| (f64::from_bits(bits), count));
        let mut last_rank = 0;
        values.sorted_unstable_by(|left, right| left.0.total_cmp(&right.0)).find_map(|(value, count)| {
            last_rank += count;
            (last_rank >= rank).then_some(value)
        })
    }
}

impl FromIterator<f64> for Histogram {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut histogram = Self::default();
        values.into_iter().for_each(|value| histogram.add_value(value));
        histogram
    }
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
    pub fn compute(latencies_ms: &Histogram) -> Option<Self> {
        let count = latencies_ms.count_values();
        let get = |percentile| latencies_ms.compute_percentile(percentile).map(Figure);
        Some(Self { count, p50: get(50.0)?, p90: get(90.0)?, p99: get(99.0)?, p999: get(99.9)?, max: get(100.0)? })
    }
}
