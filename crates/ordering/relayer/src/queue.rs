//! The progress of one open queue: what has been submitted, by which route, and when to submit it again.

use std::collections::VecDeque;
use std::ops::Range;

use interlane_channel::count_entries_within;
use interlane_follower::BaseView;
use interlane_primitives::limits::{MAX_DELIVERY_ENTRIES, MAX_MESSAGE_GAS};
use interlane_primitives::{BlockRef, Delivery, Header, Height, NodeId};

/// Unconsumed deliveries of one queue under finalized headers and any one unfinalized header.
const WINDOW_DELIVERIES: usize = 24;
const MAX_COMMITMENT_HEIGHTS: usize = 64;

/// Where deliveries are submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Route {
    Batcher(NodeId),
    /// Forced inclusion through the base validators.
    Validators,
}

struct SubmittedRange {
    range: Range<u64>,
    /// How many entries are expected in one timeout. A busy consumer shares its execution among its queues.
    expected_count: u64,
    header: BlockRef,
}

/// The progress that the queue must make. It counts finalized blocks, so a finality stall times nothing out.
#[derive(Clone, Copy)]
struct Deadline {
    consumed_count: u64,
    /// The height whose finality starts the timeout.
    start_height: Height,
    /// The epoch in which the deadline was set.
    epoch_number: u64,
    /// The consumer's newest block at the timeout. A consumer that is slow to execute it is waited for, because a
    /// repeated submission would only add to its backlog.
    awaited_block: Option<u64>,
}

#[derive(Default)]
pub(crate) struct OpenQueue {
    leaf_count: u64,
    consumed_count: u64,
    /// Increasing leaf counts, each with the first block that committed it. At most one of those is finalized.
    commitments: VecDeque<(u64, BlockRef)>,
    /// The same for the oldest unconsumed entries, finalized or not.
    commitment_heights: VecDeque<(u64, Height)>,
    submitted: VecDeque<SubmittedRange>,
    /// Earlier consumed counts, each with the head height at which it rose, until that block is finalized.
    earlier_counts: VecDeque<(u64, Height)>,
    route: Option<Route>,
    /// Whether nothing has been submitted since `route` replaced another.
    is_route_new: bool,
    deadline: Option<Deadline>,
    /// How many routes timeouts have skipped, and the height at which the preferred route is tried again.
    route_offset: usize,
    route_reset_height: Height,
    /// The head's and the finalized height at the last base block.
    last_heights: (Height, Height),
    /// Set by a refusal, until the next base block.
    is_paused: bool,
    /// The head height at which the queue opened or last advanced.
    pub progress_height: Height,
}

impl OpenQueue {
    pub fn count_backlog(&self) -> u64 {
        self.leaf_count - self.consumed_count
    }

    /// Records the committed counts, which a reorg can lower. If they meet the deadline, returns the blocks that took.
    ///
    /// A delay that includes a change of leader is not returned: [`Self::check_deadline`] already allows for that.
    pub fn set_counts(&mut self, leaf_count: u64, consumed_count: u64, head: &Header) -> Option<u64> {
        if self.leaf_count == 0 || consumed_count != self.consumed_count {
            self.progress_height = head.height;
        }
        if self.leaf_count > 0 && consumed_count > self.consumed_count {
            self.earlier_counts.push_back((self.consumed_count, head.height));
        }
        (self.leaf_count, self.consumed_count) = (leaf_count, consumed_count);
        while self.submitted.pop_front_if(|submitted| submitted.range.end <= consumed_count).is_some() {}
        let met = self.deadline.take_if(|deadline| deadline.consumed_count <= consumed_count)?;
        (head.epoch.number == met.epoch_number).then(|| head.height.saturating_sub(met.start_height))
    }

    /// Records that `header` commits the current leaf count.
    pub fn record_commitment(&mut self, header: BlockRef) {
        self.commitments
            .retain(|&(leaf_count, earlier)| leaf_count <= self.leaf_count && earlier.height < header.height);
        if self.commitments.back().is_none_or(|&(leaf_count, _)| leaf_count < self.leaf_count) {
            self.commitments.push_back((self.leaf_count, header));
        }
        let heights = &mut self.commitment_heights;
        if heights.len() < MAX_COMMITMENT_HEIGHTS && heights.back().is_none_or(|&(count, _)| count < self.leaf_count) {
            heights.push_back((self.leaf_count, header.height));
        }
    }

    /// Returns the height of the oldest commitment that has been consumed since the last call.
    pub fn take_consumed_height(&mut self) -> Option<Height> {
        let consumed_count = self.commitment_heights.partition_point(|&(count, _)| count <= self.consumed_count);
        self.commitment_heights.drain(..consumed_count).next().map(|(_, height)| height)
    }

    pub fn has_route(&self) -> bool {
        self.route.is_some()
    }

    /// Selects the route among `routes`, which are by preference. A new route knows none of the earlier ranges.
    pub fn select_route(&mut self, routes: &[Route]) -> Route {
        let route = routes[self.route_offset % routes.len()];
        match self.route.replace(route) {
            // The deadline so far was another relayer's.
            None => self.deadline = None,
            Some(previous) if previous != route => {
                self.rewind_to(0);
                self.is_route_new = true;
            }
            Some(_) => {}
        }
        route
    }

    /// Returns the entries that should be submitted now, with the header that makes them usable soonest.
    ///
    /// Under the newest header instead, entries that are submitted again would wait for finality again.
    pub fn get_next_range(&self, finalized: BlockRef) -> Option<(Range<u64>, BlockRef)> {
        let start = self.get_next_index();
        let &(end, header) = self.commitments.iter().find(|&&(leaf_count, _)| leaf_count > start)?;
        let header = header.max(finalized);
        let get_wait = |header: BlockRef| header.height.saturating_sub(finalized.height);
        let window =
            self.submitted.iter().filter(|submitted| [0, get_wait(header)].contains(&get_wait(submitted.header)));
        (!self.is_paused && window.count() < WINDOW_DELIVERIES).then_some((start..end, header))
    }

    /// Returns the leaf count at `height`, with the first block that committed it.
    pub fn find_commitment(&self, height: Height) -> Option<(u64, BlockRef)> {
        self.commitments.iter().rfind(|(_, header)| header.height <= height).copied()
    }

    /// A new route knows only the finalized consumed count, and would hold back a range that starts after it.
    fn get_next_index(&self) -> u64 {
        let finalized = self.earlier_counts.front().filter(|_| self.is_route_new);
        let first_index = finalized.map_or(self.consumed_count, |&(count, _)| count.min(self.consumed_count));
        self.submitted.back().map_or(first_index, |submitted| submitted.range.end)
    }

    /// Records the submission of `delivery`. Returns `false` if it no longer continues the submitted ranges.
    pub fn record_submission(&mut self, delivery: &Delivery) -> bool {
        let range = delivery.start..delivery.end();
        let is_next = !self.is_paused && range.contains(&self.get_next_index());
        if is_next {
            self.is_route_new = false;
            let expected_count = count_entries_within(&delivery.entries, 0, MAX_MESSAGE_GAS) as u64;
            self.submitted.push_back(SubmittedRange { range, expected_count, header: delivery.header });
        }
        is_next
    }

    /// Handles the refusal, by `route`, of the delivery that begins at `start`.
    pub fn record_refusal(&mut self, route: Route, start: u64) {
        if self.route == Some(route) {
            self.rewind_to(start);
            self.is_paused = true;
        }
    }

    fn rewind_to(&mut self, start: u64) {
        self.submitted.retain(|submitted| submitted.range.end <= start);
    }

    /// Handles a new base block. Ranges whose header a reorg has dropped are submitted again.
    pub fn apply_view(&mut self, view: &BaseView) {
        self.is_paused = false;
        let (head_height, finalized_height) = (view.head().header.height, view.finalized().header.height);
        let (last_head, last_finalized) = std::mem::replace(&mut self.last_heights, (head_height, finalized_height));
        // The blocks that the end of a stall finalizes at once have given no delivery any time.
        let has_jumped = finalized_height.saturating_sub(last_finalized) > head_height.saturating_sub(last_head).max(1);
        if let Some(deadline) = self.deadline.as_mut().filter(|_| has_jumped) {
            deadline.start_height = deadline.start_height.max(finalized_height);
        }
        self.earlier_counts.retain(|&(_, height)| height >= view.finalized().header.height);
        let canonical = self.submitted.iter().take_while(|submitted| view.get_chains_root(submitted.header).is_some());
        self.submitted.truncate(canonical.count());
        self.commitments.retain(|&(_, header)| view.get_chains_root(header).is_some());
        let finalized_count =
            self.commitments.partition_point(|(_, header)| header.height <= view.finalized().header.height);
        self.commitments.drain(..finalized_count.saturating_sub(1));
        if view.head().header.height >= self.route_reset_height {
            self.route_offset = 0;
        }
    }

    /// Returns whether the queue has missed its deadline, and sets the next one.
    ///
    /// The consumer's newest block is `input_block`, and the counts are those after its `committed_block`.
    pub fn check_deadline(
        &mut self,
        view: &BaseView,
        timeout_blocks: u64,
        input_block: u64,
        committed_block: u64,
    ) -> bool {
        let head = &view.head().header;
        // While a queue flows, a backup awaits its oldest entries. The newest would show a failure a finality wait later.
        let oldest = self.commitments.iter().find(|&&(leaf_count, _)| leaf_count > self.consumed_count);
        let (leaf_count, start_height) =
            oldest.filter(|_| self.route.is_none()).map_or((self.leaf_count, head.height), |&(leaf_count, header)| {
                (leaf_count, header.height.max(head.finalized.height))
            });
        let deadline = self.deadline.get_or_insert(Deadline {
            consumed_count: leaf_count.min(self.consumed_count.saturating_add(MAX_DELIVERY_ENTRIES as u64)),
            start_height,
            epoch_number: head.epoch.number,
            awaited_block: None,
        });
        // A change of leader stops every queue, and each new route starts behind.
        let has_leader_changed =
            head.epoch.number != deadline.epoch_number || head.epoch.last_active_height < head.height;
        let timeout_count = 1 + u64::from(has_leader_changed) + u64::from(self.route_offset > 0);
        // Of a backlog only the start is expected in time.
        if let Some(first) = self.submitted.front() {
            let expected_end = self.consumed_count.max(first.range.start).saturating_add(first.expected_count);
            deadline.consumed_count = deadline.consumed_count.min(first.range.end).min(expected_end);
        }
        let is_missed = view.finalized().header.height >= deadline.start_height + timeout_count * timeout_blocks
            && *deadline
                .awaited_block
                .insert(deadline.awaited_block.map_or(input_block, |block| block.min(input_block)))
                <= committed_block;
        self.deadline.take_if(|_| is_missed).is_some()
    }

    /// Submits everything again by the next route, and stays off the preferred one until `reset_height`.
    pub fn skip_route(&mut self, reset_height: Height) {
        self.rewind_to(0);
        self.route_offset += 1;
        self.route_reset_height = reset_height;
    }
}
