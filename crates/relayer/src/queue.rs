//! The progress of one open queue: what has been submitted, by which route, and when to submit it again.

use std::collections::VecDeque;
use std::ops::Range;

use interlane_follower::BaseView;
use interlane_primitives::{BlockRef, Delivery, Height, NodeId};

/// Entries of one queue that may be submitted and unconsumed.
const WINDOW_ENTRIES: u64 = 32_768;
/// Deliveries of one queue that may be submitted and unconsumed. A delivery pool holds twice as many.
const WINDOW_DELIVERIES: usize = 64;
/// Blocks after the finality of an entry's header within which the entry is expected to be ordered.
const TIMEOUT_BLOCKS: u64 = 4;

/// Where deliveries are submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Route {
    Batcher(NodeId),
    /// Forced inclusion through the base validators.
    Validators,
}

struct SubmittedRange {
    range: Range<u64>,
    header: BlockRef,
}

/// The progress that the queue must make. It counts finalized blocks, so a finality stall times nothing out.
#[derive(Clone, Copy)]
struct Deadline {
    consumed_count: u64,
    finalized_height: Height,
    /// The consumer's newest block at that height. A consumer that is slow to execute it is waited for, because a
    /// repeated submission would only add to its backlog.
    awaited_block: Option<u64>,
}

#[derive(Default)]
pub(crate) struct OpenQueue {
    leaf_count: u64,
    consumed_count: u64,
    submitted: VecDeque<SubmittedRange>,
    route: Option<Route>,
    deadline: Option<Deadline>,
    /// How many routes timeouts have skipped, and the height at which the preferred route is tried again.
    route_offset: usize,
    route_reset_height: Height,
    /// Set by a refusal, until the next base block.
    is_paused: bool,
    /// The head height at which the queue opened or last advanced.
    pub progress_height: Height,
}

impl OpenQueue {
    pub fn count_backlog(&self) -> u64 {
        self.leaf_count - self.consumed_count
    }

    /// Records the committed counts. A reorg can lower either.
    pub fn set_counts(&mut self, leaf_count: u64, consumed_count: u64, head_height: Height) {
        if self.leaf_count == 0 || consumed_count != self.consumed_count {
            self.progress_height = head_height;
        }
        (self.leaf_count, self.consumed_count) = (leaf_count, consumed_count);
        while self.submitted.pop_front_if(|submitted| submitted.range.end <= consumed_count).is_some() {}
        self.deadline.take_if(|deadline| deadline.consumed_count <= consumed_count);
    }

    /// Selects the route among `routes`, which are by preference. A new route knows none of the earlier ranges.
    pub fn select_route(&mut self, routes: &[Route]) -> Route {
        let route = routes[self.route_offset % routes.len()];
        if self.route.replace(route) != Some(route) {
            self.rewind_to(0);
        }
        route
    }

    /// Returns the entries that should be submitted now.
    pub fn get_next_range(&self) -> Option<Range<u64>> {
        let start = self.submitted.back().map_or(self.consumed_count, |submitted| submitted.range.end);
        let end = self.leaf_count.min(self.consumed_count.saturating_add(WINDOW_ENTRIES));
        (start < end && !self.is_paused && self.submitted.len() < WINDOW_DELIVERIES).then_some(start..end)
    }

    /// Records the submission of `delivery`. Returns `false` if it no longer continues the submitted ranges.
    pub fn record_submission(&mut self, delivery: &Delivery) -> bool {
        let range = delivery.start..delivery.end();
        let is_next = self.get_next_range().is_some_and(|next| range.contains(&next.start));
        if is_next {
            self.submitted.push_back(SubmittedRange { range, header: delivery.header });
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
        let canonical = self.submitted.iter().take_while(|submitted| view.get_chains_root(submitted.header).is_some());
        self.submitted.truncate(canonical.count());
        if view.head().header.height >= self.route_reset_height {
            self.route_offset = 0;
        }
    }

    /// Returns whether the queue has missed its deadline, and sets the next one.
    ///
    /// The consumer's newest block is `input_block`, and the counts are those after its `committed_block`.
    pub fn check_deadline(&mut self, view: &BaseView, input_block: u64, committed_block: u64) -> bool {
        let deadline = self.deadline.get_or_insert(Deadline {
            consumed_count: self.leaf_count,
            finalized_height: view.head().header.height + TIMEOUT_BLOCKS,
            awaited_block: None,
        });
        // Of a backlog only one delivery is expected in time.
        if let Some(first) = self.submitted.front() {
            deadline.consumed_count = deadline.consumed_count.min(first.range.end);
        }
        let is_missed = view.finalized().header.height >= deadline.finalized_height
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
