//! Makes an operator that cannot keep pace with its verifiers refuse transactions, so that its clients leave it as they
//! would a dead one.
//!
//! The evidence is a commitment to a block that the operator has not executed. A chain's verifiers have then done what
//! it could not, so the cause is this node, and they can take its clients. See `journal/decisions/starved-operators.md`.

use std::sync::Arc;
use std::time::Duration;

use interlane_runtime::Instant;
use parking_lot::Mutex;
use tracing::warn;

use crate::NotReady;
use crate::node::Node;

/// The node is outpaced once a committed block has waited this long for its execution.
const MAX_LAG: Duration = Duration::from_millis(100);
/// A block that waits this long and one block time for its commitment shows that the chain itself is saturated.
pub(crate) const MAX_COMMITMENT_DELAY: Duration = Duration::from_millis(100);
/// No refusals start for this long after a saturation. They would only move an overload to the verifiers.
const SATURATION_LIFETIME: Duration = Duration::from_secs(2);
/// About 1,000 transactions a second. Fewer are not what makes a node slow, and its clients may know no other one.
const MIN_WORK_PER_SECOND: f64 = 100e6;
/// The time constant of the mean work. A single burst does not count as load.
const WORK_LIFETIME: Duration = Duration::from_secs(4);
/// Refusals end once the node has kept pace for a hold time. Each relapse within the longest one multiplies it.
const MIN_HOLD: Duration = Duration::from_secs(4);
const MAX_HOLD: Duration = Duration::from_secs(64);
const HOLD_FACTOR: u32 = 4;
const BUSY_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// One observation of one chain, or of all that the node only operates.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PaceSample {
    /// How long the oldest unexecuted block has been on the base layer, if it is committed.
    pub lag: Option<Duration>,
    /// Whether the verifiers are late too, or clients send more than the chain takes.
    pub is_saturated: bool,
    pub work_per_second: f64,
}

impl PaceSample {
    fn merge(self, other: Self) -> Self {
        Self {
            lag: self.lag.max(other.lag),
            is_saturated: self.is_saturated || other.is_saturated,
            work_per_second: self.work_per_second + other.work_per_second,
        }
    }
}

#[derive(Default)]
struct PaceState {
    sampled_at: Instant,
    mean_work_per_second: f64,
    saturated_until: Instant,
    refuses_until: Option<Instant>,
    hold: Duration,
}

impl PaceState {
    fn is_refusing(&self, now: Instant) -> bool {
        self.refuses_until.is_some_and(|until| now < until)
    }

    fn is_busy(&self) -> bool {
        self.mean_work_per_second >= MIN_WORK_PER_SECOND
    }

    /// Returns whether `sample` starts refusals.
    fn record_sample(&mut self, sample: PaceSample, now: Instant) -> bool {
        let elapsed = (now - std::mem::replace(&mut self.sampled_at, now)).min(IDLE_SAMPLE_INTERVAL);
        let weight = 1.0 - (-elapsed.div_duration_f64(WORK_LIFETIME)).exp();
        self.mean_work_per_second += weight * (sample.work_per_second - self.mean_work_per_second);
        if sample.is_saturated {
            self.saturated_until = now + SATURATION_LIFETIME;
        }
        let is_start = !self.is_refusing(now);
        if !self.is_busy() || sample.lag.is_none_or(|lag| lag < MAX_LAG) || (is_start && now < self.saturated_until) {
            return false;
        }
        if is_start {
            let is_relapse = self.refuses_until.is_some_and(|until| now < until + MAX_HOLD);
            self.hold = if is_relapse { MAX_HOLD.min(self.hold * HOLD_FACTOR) } else { MIN_HOLD };
        }
        self.refuses_until = Some(now + self.hold);
        is_start
    }
}

/// Whether the node refuses the transactions of the chains that it only operates. They share its CPU, so it is one
/// decision for all.
#[derive(Default)]
pub(crate) struct PaceMonitor(Mutex<PaceState>);

impl PaceMonitor {
    pub fn check_pace(&self, now: Instant) -> Result<(), NotReady> {
        if self.0.lock().is_refusing(now) { Err(NotReady::Outpaced) } else { Ok(()) }
    }
}

/// Compares the node with the verifiers of the chains that it only operates.
pub(crate) async fn monitor_pace(node: Arc<Node>) {
    let context = &node.context;
    loop {
        let is_busy = context.pace.0.lock().is_busy();
        context.runtime.sleep(if is_busy { BUSY_SAMPLE_INTERVAL } else { IDLE_SAMPLE_INTERVAL }).await;
        let now = context.runtime.now();
        let samples =
            node.list_chains().into_iter().filter(|handle| handle.tracker().is_operator_only()).map(|handle| {
                let sample = handle.tracker().read_progress().sample_pace(context.base.get_head().header.height, now);
                PaceSample { is_saturated: sample.is_saturated || handle.pool().has_backlog(), ..sample }
            });
        let mut sample = samples.fold(PaceSample::default(), PaceSample::merge);
        // A node that is short of CPU also reads its feed late.
        sample.lag = sample.lag.map(|lag| lag + context.base.get_arrival_lag());
        if context.pace.0.lock().record_sample(sample, now) {
            warn!(lag = ?sample.lag, "the verifiers outpace this node, so it refuses transactions until it keeps up");
            metrics::counter!("interlane_rollup_outpaced_total").increment(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: PaceSample = PaceSample { lag: None, is_saturated: false, work_per_second: 10.0 * MIN_WORK_PER_SECOND };
    const LAGGING: PaceSample = PaceSample { lag: Some(MAX_LAG), ..BUSY };

    /// Records each sample for its number of seconds, and returns the seconds in which the node refuses.
    fn list_refusing_seconds(phases: &[(PaceSample, usize)]) -> Vec<u64> {
        let mut state = PaceState::default();
        let samples = phases.iter().flat_map(|&(sample, duration_s)| std::iter::repeat_n(sample, duration_s * 50));
        let times = (0..).zip(samples).filter_map(|(index, sample)| {
            let now = Instant::default() + Duration::from_millis(index * 20);
            state.record_sample(sample, now);
            (index % 50 == 25 && state.is_refusing(now)).then_some(index / 50)
        });
        times.collect()
    }

    #[test]
    fn hold_time_grows_with_each_relapse_and_is_forgotten() {
        let phases = [(BUSY, 10), (LAGGING, 2), (BUSY, 8), (LAGGING, 1), (BUSY, 99), (LAGGING, 1), (BUSY, 10)];
        assert_eq!(list_refusing_seconds(&phases), Vec::from_iter((10..16).chain(20..37).chain(120..125)));
    }

    #[test]
    fn light_load_and_a_saturated_chain_start_no_refusals() {
        let light = PaceSample { work_per_second: MIN_WORK_PER_SECOND / 2.0, ..LAGGING };
        assert_eq!(list_refusing_seconds(&[(light, 60)]), [0; 0]);
        let saturated = PaceSample { is_saturated: true, ..LAGGING };
        assert_eq!(list_refusing_seconds(&[(BUSY, 10), (saturated, 10), (LAGGING, 1), (BUSY, 10)]), [0; 0]);
    }
}
