//! Decides which shards a relayer follows, and takes over the queues that have stopped moving.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use interlane_primitives::ChainId;
use tracing::debug;

use super::Relayer;
use crate::chain::Chain;
use crate::coverage::{BACKUP_RANK, SAMPLE_WAITS, count_sample_waits};

/// Finality waits for which a relayer keeps relaying what it has taken over.
const TAKEOVER_WAITS: u64 = 120;
/// Finality waits for which a queue that stays open avoids a route that has timed out.
const REROUTE_WAITS: u64 = 40;

impl Relayer {
    /// Ends a sampler's subscriptions if the number of records calls for another interval.
    fn apply_sample_interval(&mut self) {
        let record_count = self.chains.values().map(|chain| chain.records.len()).sum();
        let interval_blocks = self.count_blocks(count_sample_waits(record_count));
        if std::mem::replace(&mut self.selection.extra_lag_blocks, 2 * interval_blocks) != 2 * interval_blocks {
            let interval_ms = interval_blocks.saturating_mul(self.parameters.block_time_ms);
            self.selection.min_interval_ms = interval_ms.try_into().unwrap_or(u32::MAX);
            self.chains.values_mut().for_each(|chain| chain.follower = None);
        }
    }

    /// Returns the highest rank that has a queue which has not advanced for two sampling intervals.
    ///
    /// One interval would not do, because the two ends of a queue are sampled at different times.
    pub fn find_stalled_rank(&self) -> Option<u64> {
        let height = self.view.finalized().header.height.saturating_sub(self.selection.extra_lag_blocks);
        let is_stalled = |chain: &&Chain| chain.queues.values().any(|queue| queue.progress_height < height);
        self.chains.values().filter(is_stalled).map(|chain| chain.assignment.rank).max()
    }

    /// Follows the producers of every rank up to `rank`, for longer than a takeover lasts.
    pub fn extend_coverage(&mut self, rank: u64) {
        let end_height = self.view.head().header.height + self.count_blocks(TAKEOVER_WAITS + 2 * SAMPLE_WAITS);
        if let Some(coverage) = &mut self.coverage {
            coverage.extend_to(rank, end_height);
        }
    }

    /// Returns the number of base blocks in `wait_count` finality waits.
    fn count_blocks(&self, wait_count: u64) -> u64 {
        wait_count * (self.parameters.finality_depth + 1)
    }

    /// Ends the subscriptions if the followed ranks have changed. The known records stay until new ones arrive.
    pub(super) fn apply_coverage(&mut self) {
        let Some(coverage) = &self.coverage else { return self.apply_sample_interval() };
        let max_rank = coverage.get_max_rank(self.view.head().header.height).min(self.config.get_last_rank());
        metrics::gauge!("interlane_relayer_followed_shards").set((max_rank + 1) as f64);
        if std::mem::replace(&mut self.max_rank, max_rank) != max_rank {
            self.selection.filter = Arc::new(self.config.select_producers(max_rank));
            self.chains.values_mut().for_each(|chain| chain.follower = None);
        }
    }

    pub(super) fn check_deadlines(&mut self) {
        let get_blocks = |id: ChainId| {
            let input_number = self.view.get_record(self.chains.get(&id)?.index)?.input.number;
            Some((id, (input_number, self.find_records(id)?.block_number)))
        };
        let consumers = self.chains.values().flat_map(|chain| chain.queues.keys()).map(|queue| queue.consumer);
        let consumer_blocks: BTreeMap<_, _> =
            BTreeSet::from_iter(consumers).into_iter().filter_map(get_blocks).collect();
        let (head_height, wait_blocks) = (self.view.head().header.height, self.parameters.finality_depth + 1);
        let timeout_blocks = self.timeouts.get_queue_timeout_blocks();
        let mut needed_rank = 0;
        for Chain { queues, assignment, .. } in self.chains.values_mut() {
            for (&id, queue) in queues {
                queue.apply_view(&self.view);
                let Some(&(input_block, committed_block)) = consumer_blocks.get(&id.consumer) else { continue };
                let is_relayed = assignment.includes_queue(id, head_height);
                let turn = if is_relayed { 1 } else { assignment.rank };
                if !queue.check_deadline(&self.view, turn * timeout_blocks, input_block, committed_block) {
                    continue;
                }
                let action = if is_relayed && queue.has_route() {
                    queue.skip_route(head_height + REROUTE_WAITS * wait_blocks);
                    "reroute"
                } else {
                    // While the producer's other queues move, their relayer is running and keeps them.
                    let scope = (head_height < assignment.progress_height + timeout_blocks).then_some(id);
                    assignment.end_heights.insert(scope, head_height + TAKEOVER_WAITS * wait_blocks);
                    // A relayer that has failed is no longer the backup of its predecessor either.
                    needed_rank = needed_rank.max(assignment.rank + u64::from(scope.is_none()));
                    "takeover"
                };
                debug!(queue = %id, action, "queue has stopped moving");
                metrics::counter!("interlane_relayer_timeouts_total", "action" => action).increment(1);
            }
        }
        self.extend_coverage(needed_rank);
    }

    /// Takes over the shard for which this relayer is the first backup, from the next base block.
    pub(super) fn replace_predecessor(&mut self) {
        let end_height = self.view.head().header.height + self.count_blocks(TAKEOVER_WAITS);
        for chain in self.chains.values_mut().filter(|chain| chain.assignment.rank == BACKUP_RANK) {
            chain.assignment.end_heights.insert(None, end_height);
        }
        self.extend_coverage(BACKUP_RANK + 1);
    }
}
