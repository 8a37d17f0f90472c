//! The latency of each stage, and the nodes' counters.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use crate::cluster::{Cluster, EventTimes};
use crate::payments::Timeline;

const STAGE_NAMES: [&str; 7] = [
    "send to slot",
    "slot to commitment",
    "finality depth",
    "to the delivery's slot",
    "slot to commitment",
    "finality depth",
    "to the client",
];
/// Parts of the names of the counters that show a timeout or a change of route.
const EVENT_FRAGMENTS: [&str; 6] = ["timeouts", "changes", "votes", "skip", "resubmitted", "hedged"];

/// The counters of all nodes together, by name and labels.
pub struct Counters(BTreeMap<String, u64>);

impl Counters {
    pub fn parse(prometheus_text: &str) -> Self {
        let parse_line = |line: &str| {
            let (name, value) = line.strip_prefix("interlane_")?.rsplit_once(' ')?;
            Some((name.contains("_total").then(|| name.to_owned())?, value.parse().ok()?))
        };
        Self(prometheus_text.lines().filter_map(parse_line).collect())
    }

    pub fn subtract(mut self, earlier: &Self) -> Self {
        self.0.iter_mut().for_each(|(name, value)| *value -= earlier.0.get(name).unwrap_or(&0));
        self
    }

    /// Returns the sum of the counters whose name or labels contain `fragment`.
    pub fn sum_matching(&self, fragment: &str) -> u64 {
        self.0.iter().filter(|(name, _)| name.contains(fragment)).map(|(_, value)| value).sum()
    }
}

/// Durations in milliseconds, sorted.
pub struct Distribution(Vec<u64>);

impl FromIterator<u64> for Distribution {
    fn from_iter<I: IntoIterator<Item = u64>>(durations_ms: I) -> Self {
        let mut durations_ms = Vec::from_iter(durations_ms);
        durations_ms.sort_unstable();
        Self(durations_ms)
    }
}

impl Distribution {
    pub fn get_percentile(&self, percent: usize) -> u64 {
        self.0.get((self.0.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or(0)
    }
}

impl fmt::Display for Distribution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mean = self.0.iter().sum::<u64>() / self.0.len().max(1) as u64;
        let [p50, p99, max] = [50, 99, 100].map(|percent| self.get_percentile(percent));
        write!(formatter, "mean {mean:>5}  p50 {p50:>5}  p99 {p99:>5}  max {max:>5}")
    }
}

pub struct Report {
    pub latencies: Distribution,
    /// The longest time without a completed payment.
    pub max_stall_ms: u64,
    pub counters: Counters,
    stages: [Distribution; STAGE_NAMES.len()],
    block_intervals: Distribution,
    validator_count: usize,
}

/// Returns the times at which the stages of `timeline` start, and at which the last one ends.
fn list_stage_times(timeline: &Timeline, times: &EventTimes, finality_depth: u64) -> Option<[u64; 8]> {
    let (source, destination) = (timeline.source?, timeline.destination?);
    let get_block_time = |height| times.blocks.get(&height).copied();
    Some([
        timeline.sent_ms,
        *times.slots.get(&source.slot_timestamp_ms)?,
        get_block_time(source.commit_height)?,
        get_block_time(source.commit_height + finality_depth)?,
        *times.slots.get(&destination.slot_timestamp_ms)?,
        get_block_time(destination.commit_height)?,
        get_block_time(destination.commit_height + finality_depth)?,
        destination.seen_ms,
    ])
}

fn list_intervals(sorted_times_ms: &[u64]) -> Distribution {
    sorted_times_ms.windows(2).map(|pair| pair[1] - pair[0]).collect()
}

impl Report {
    /// Covers the payments that were sent in `period_ms`.
    pub fn new(cluster: &Cluster, period_ms: Range<u64>, mut timelines: Vec<Timeline>, counters: Counters) -> Self {
        let completions: Distribution = (timelines.iter().filter_map(|timeline| Some(timeline.destination?.seen_ms)))
            .filter(|seen_ms| period_ms.contains(seen_ms))
            .chain([period_ms.start, period_ms.end])
            .collect();
        timelines.retain(|timeline| period_ms.contains(&timeline.sent_ms));
        let (times, depth) = (cluster.event_times.lock(), cluster.genesis.parameters.finality_depth);
        let stage_times = Vec::from_iter(timelines.iter().filter_map(|value| list_stage_times(value, &times, depth)));
        let measure_stage =
            |index: usize| stage_times.iter().map(|ms| ms[index + 1].saturating_sub(ms[index])).collect();
        let block_times = Vec::from_iter(times.blocks.values().copied().filter(|time| period_ms.contains(time)));
        Self {
            latencies: timelines.iter().filter_map(|value| Some(value.destination?.seen_ms - value.sent_ms)).collect(),
            max_stall_ms: list_intervals(&completions.0).get_percentile(100),
            counters,
            stages: std::array::from_fn(measure_stage),
            block_intervals: list_intervals(&block_times),
            validator_count: cluster.genesis.validators.len(),
        }
    }

    /// Returns the bytes of peer method `method_id` that all nodes have sent, for each validator and block.
    pub fn compute_bytes_per_block(&self, method_id: u16) -> u64 {
        let byte_count = self.counters.sum_matching(&format!("sent_bytes_total{{method=\"{method_id}\"}}"));
        byte_count / (self.validator_count * self.block_intervals.0.len()).max(1) as u64
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, durations) in STAGE_NAMES.iter().zip(&self.stages) {
            writeln!(formatter, "{name:<24}{durations}")?;
        }
        writeln!(formatter, "{:<24}{}  stall {}", "payment", self.latencies, self.max_stall_ms)?;
        writeln!(formatter, "{:<24}{}", "block interval", self.block_intervals)?;
        let sizes = (100..600).map(|method_id| (method_id, self.compute_bytes_per_block(method_id)));
        let sizes = BTreeMap::from_iter(sizes.filter(|&(_, byte_count)| byte_count >= 100));
        writeln!(formatter, "bytes for each validator and block, by method: {sizes:?}")?;
        for (name, count) in self.counters.0.iter().filter(|(_, count)| **count > 0) {
            if EVENT_FRAGMENTS.iter().any(|fragment| name.contains(fragment)) {
                writeln!(formatter, "{name} {count}")?;
            }
        }
        Ok(())
    }
}
