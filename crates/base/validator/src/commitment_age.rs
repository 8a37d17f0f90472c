//! Reports how long each chain's input has waited for a commitment. It needs none of the chain's own nodes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::ChainId;
use interlane_runtime::Instant;

use crate::validator::Validator;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLE_COUNT: usize = 128;

/// Uncommitted block numbers of one chain, oldest first, each with the time at which it was first seen as the newest.
#[derive(Default)]
struct InputSamples(VecDeque<(u64, Instant)>);

impl InputSamples {
    /// Returns a lower bound of the age of the oldest uncommitted block.
    fn update_age(&mut self, input_number: u64, committed_number: u64, now: Instant) -> Duration {
        if self.0.len() < MAX_SAMPLE_COUNT && self.0.back().is_none_or(|&(number, _)| number < input_number) {
            self.0.push_back((input_number, now));
        }
        // A reorg can drop a sampled block.
        self.0.retain(|&(number, _)| committed_number < number && number <= input_number);
        self.0.front().map_or(Duration::ZERO, |&(_, seen_at)| now - seen_at)
    }
}

pub(crate) async fn report_commitment_ages(validator: Arc<Validator>) {
    let mut samples = BTreeMap::<ChainId, InputSamples>::new();
    loop {
        validator.runtime().sleep(SAMPLE_INTERVAL).await;
        let (head, now) = (validator.get_head(), validator.runtime().now());
        // An old head says nothing about the chains.
        if validator.check_head_is_current().is_err() {
            samples.clear();
        }
        for (index, spec) in head.settlement.registry().iter_chains() {
            let Some(record) = head.settlement.get_record(index) else { continue };
            let age = samples.entry(spec.id).or_default().update_age(
                record.input.number,
                record.commitment.block_number,
                now,
            );
            metrics::gauge!("interlane_base_uncommitted_input_age_seconds", "chain" => spec.id.to_string()).set(age);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn age_is_that_of_the_oldest_uncommitted_block() {
        let mut samples = InputSamples::default();
        // The time, the input's and the commitment's block numbers, and the expected age.
        let rows = [(0, 0, 0, 0), (1, 1, 0, 0), (20, 1, 0, 19), (21, 5, 0, 20), (30, 9, 1, 9), (31, 9, 9, 0)];
        for (seconds, input_number, committed_number, expected) in rows {
            let now = Instant::default() + Duration::from_secs(seconds);
            assert_eq!(samples.update_age(input_number, committed_number, now).as_secs(), expected, "at {seconds} s");
        }
    }
}
