//! Compares the response times of batchers, so that a slow one is left as a dead one is.
//!
//! A timeout alone cannot do that: one that is short enough would also fire whenever this node itself is busy, and
//! that delays the responses of all batchers alike.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use interlane_primitives::NodeId;

const SAMPLE_COUNT: usize = 10;
/// This many of the slowest samples are ignored.
const OUTLIER_COUNT: usize = 2;
/// A transaction waits for about two more round trips of its batcher, so this costs about 100 ms.
const MAX_EXTRA_LATENCY: Duration = Duration::from_millis(40);

/// The newest response times of each batcher.
#[derive(Default)]
pub(crate) struct BatcherLatencies(BTreeMap<NodeId, VecDeque<Duration>>);

impl BatcherLatencies {
    pub fn record_latency(&mut self, batcher: NodeId, latency: Duration) {
        let samples = self.0.entry(batcher).or_default();
        if samples.len() == SAMPLE_COUNT {
            samples.pop_front();
        }
        samples.push_back(latency);
    }

    /// Returns whether `batcher` is much slower than one of `alternatives`.
    pub fn is_slow(&self, batcher: NodeId, alternatives: &[NodeId]) -> bool {
        let fastest = alternatives.iter().filter_map(|&alternative| self.estimate_latency(alternative)).min();
        // The factor spares a batcher when all are slow.
        self.estimate_latency(batcher)
            .zip(fastest)
            .is_some_and(|(latency, fastest)| latency > 2 * fastest + MAX_EXTRA_LATENCY)
    }

    fn estimate_latency(&self, batcher: NodeId) -> Option<Duration> {
        let mut samples = Vec::from_iter(self.0.get(&batcher)?.iter().copied());
        samples.sort_unstable();
        samples.into_iter().nth_back(OUTLIER_COUNT)
    }
}
