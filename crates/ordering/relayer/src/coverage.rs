//! Which shards a relayer follows in every base block.
//!
//! A relayer follows its own shard, and the one for which it is the first backup. It adds further shards for a limited
//! time when their relayers appear to have failed. See `journal/decisions/relayer-sharding.md`.

use std::collections::BTreeMap;

use interlane_primitives::Height;

/// The highest rank that is always followed.
pub(crate) const BACKUP_RANK: u64 = 1;
/// Finality waits between two samples of all channel records, which find stalled queues in the other shards.
pub(crate) const SAMPLE_WAITS: u64 = 12;
/// With more channel records than this, samples are rarer, so that their cost does not follow the network's traffic.
const RECORDS_PER_SAMPLE_INTERVAL: usize = 16_384;

/// Returns the finality waits between two samples of `record_count` channel records.
pub(crate) fn count_sample_waits(record_count: usize) -> u64 {
    SAMPLE_WAITS * record_count.div_ceil(RECORDS_PER_SAMPLE_INTERVAL).next_power_of_two() as u64
}

/// For each extension of the followed ranks, the head height at which it ends.
#[derive(Default)]
pub(crate) struct Coverage(BTreeMap<u64, Height>);

impl Coverage {
    /// Follows every rank up to `rank` until `end_height` at least.
    pub fn extend_to(&mut self, rank: u64, end_height: Height) {
        let height = self.0.entry(rank).or_default();
        *height = end_height.max(*height);
    }

    pub fn get_max_rank(&self, head_height: Height) -> u64 {
        let extensions = self.0.iter().filter(|(_, end_height)| **end_height > head_height);
        extensions.map(|(&rank, _)| rank).fold(BACKUP_RANK, u64::max)
    }
}
