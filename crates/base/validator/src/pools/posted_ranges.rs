//! Predicts each queue's consumed count from the deliveries in finalized blocks, until a proof replaces the prediction.
//!
//! A consumer can skip a valid delivery, so a posted range counts only until the result of its block is known.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use interlane_primitives::{ChainId, QueueId};
use interlane_settlement::Settlement;

/// Unconfirmed ranges of one queue. Dropping the oldest can only lower a prediction, which the next proof raises.
const MAX_UNCONFIRMED_RANGES: usize = 1024;

#[derive(Default)]
pub(crate) struct PostedRanges {
    proved_counts: BTreeMap<QueueId, u64>,
    /// Each range with the number of the consumer's block that holds it, in execution order. No deque is empty.
    unconfirmed: BTreeMap<QueueId, VecDeque<(u64, Range<u64>)>>,
}

impl PostedRanges {
    pub(super) fn insert_range(&mut self, queue: QueueId, block_number: u64, range: Range<u64>) {
        let ranges = self.unconfirmed.entry(queue).or_default();
        if ranges.len() == MAX_UNCONFIRMED_RANGES {
            ranges.pop_front();
        }
        ranges.push_back((block_number, range));
    }

    /// Records that `queue` had `consumed_count` after block `block_number`, and returns the new prediction.
    pub(super) fn apply_proof(&mut self, queue: QueueId, block_number: u64, consumed_count: u64) -> u64 {
        let proved_count = self.proved_counts.entry(queue).or_default();
        *proved_count = consumed_count.max(*proved_count);
        let mut ranges = self.unconfirmed.remove(&queue).unwrap_or_default();
        ranges.retain(|(number, _)| *number > block_number);
        let predicted_count = ranges.iter().fold(*proved_count, |count, (_, range)| advance_count(count, range));
        self.unconfirmed.extend((!ranges.is_empty()).then_some((queue, ranges)));
        predicted_count
    }

    /// Returns the queues with an unconfirmed range whose block `settlement` has committed.
    pub fn list_committed_queues(&self, settlement: &Settlement) -> Vec<QueueId> {
        let queues = self.unconfirmed.iter();
        let committed = queues.filter(|(queue, ranges)| is_committed(settlement, queue.consumer, ranges[0].0));
        committed.map(|(queue, _)| *queue).collect()
    }
}

/// Returns the count that follows `consumed_count` if the consumer executes a delivery of `range`.
pub(super) fn advance_count(consumed_count: u64, range: &Range<u64>) -> u64 {
    if range.contains(&consumed_count) { range.end } else { consumed_count }
}

pub(super) fn is_committed(settlement: &Settlement, chain: ChainId, block_number: u64) -> bool {
    let record = settlement.find_chain(chain).and_then(|index| settlement.get_record(index));
    record.is_some_and(|record| block_number <= record.commitment.block_number)
}
