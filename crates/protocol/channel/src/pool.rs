//! Selects, from deliveries that anyone may submit for free, those that advance a queue.
//!
//! For each queue the pool knows a *consumed count*, which its owner reads from the consumer's finalized channel
//! record, and the ranges after it that are *in flight*: taken, and not yet known to be consumed. It hands out only
//! entries that continue those ranges, so duplicates, replays and gaps use no block space. If a range is not consumed
//! within the retry timeout, the pool forgets it and accepts it again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use interlane_primitives::{BlockRef, ChainId, Delivery, QueueId, Usage, codec};

use crate::construction::count_fitting_entries;
use crate::{DeliveryError, GasWindow, ProvenDelivery, count_entries_within};

/// Waiting deliveries of one queue.
const MAX_WAITING_PER_QUEUE: usize = 128;
/// In-flight ranges of one queue. Later ranges extend the last one.
const MAX_IN_FLIGHT_PER_QUEUE: usize = 1024;

/// Checked deliveries for any number of consumer chains.
#[derive(Clone, Debug)]
pub struct DeliveryPool {
    max_bytes: usize,
    retry_timeout_ms: u64,
    waiting_bytes: usize,
    consumed_counts: BTreeMap<QueueId, u64>,
    /// Only queues with waiting or in-flight entries, so that idle channels cost no time.
    consumers: BTreeMap<ChainId, ConsumerQueues>,
}

#[derive(Clone, Debug, Default)]
struct ConsumerQueues {
    queues: BTreeMap<QueueId, ActiveQueue>,
    /// The queues with waiting deliveries, least recently served first.
    rotation: VecDeque<QueueId>,
}

#[derive(Clone, Debug, Default)]
struct ActiveQueue {
    waiting: Vec<WaitingDelivery>,
    in_flight: Vec<InFlightRange>,
}

#[derive(Clone, Debug)]
struct WaitingDelivery {
    proven: ProvenDelivery,
    byte_count: usize,
}

#[derive(Clone, Debug)]
struct InFlightRange {
    end: u64,
    header: BlockRef,
    taken_at_ms: u64,
}

impl DeliveryPool {
    /// Creates a pool that holds up to `max_bytes` of deliveries.
    ///
    /// `retry_timeout_ms` should exceed the time from [`Self::take`] until the consumption is finalized. A lower
    /// value costs repeated entries, which consumers skip.
    pub fn new(max_bytes: usize, retry_timeout_ms: u64) -> Self {
        let (consumed_counts, consumers) = Default::default();
        Self { max_bytes, retry_timeout_ms, waiting_bytes: 0, consumed_counts, consumers }
    }

    /// Returns the encoded size of all waiting deliveries.
    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// Returns whether `delivery` adds nothing to the pool. Call it before the proof is checked.
    pub fn is_duplicate(&self, delivery: &Delivery) -> bool {
        let queue = delivery.queue();
        let consumed_count = self.consumed_counts.get(&queue).copied().unwrap_or(0);
        let Some(active) = self.consumers.get(&queue.consumer).and_then(|consumer| consumer.queues.get(&queue)) else {
            return !delivery.entries.is_empty() && delivery.end() <= consumed_count;
        };
        delivery.end() <= active.get_next_index(consumed_count)
            || active.waiting.iter().any(|waiting| supersedes(waiting.proven.delivery(), delivery))
    }

    /// Adds a delivery that passed [`ProvenDelivery::check_header`]. A duplicate counts as accepted.
    ///
    /// A full pool evicts the last range of its largest queue, so one backlog cannot exclude the other channels.
    pub fn insert(&mut self, proven: ProvenDelivery) -> Result<(), DeliveryError> {
        let delivery = proven.delivery().clone();
        if self.is_duplicate(&delivery) {
            return Ok(());
        }
        let (queue, byte_count) = (delivery.queue(), codec::get_encoded_length(&delivery));
        let consumer = self.consumers.entry(queue.consumer).or_default();
        if !consumer.rotation.contains(&queue) {
            consumer.rotation.push_back(queue);
        }
        let active = consumer.queues.entry(queue).or_default();
        self.waiting_bytes -= active.remove_waiting(|waiting| supersedes(&delivery, waiting));
        self.waiting_bytes += byte_count;
        active.waiting.push(WaitingDelivery { proven, byte_count });

        let mut evicted = Vec::from_iter(
            (active.waiting.len() > MAX_WAITING_PER_QUEUE).then(|| active.evict_last(&self.consumed_counts)),
        );
        self.waiting_bytes -= evicted.iter().map(|waiting| waiting.byte_count).sum::<usize>();
        while self.waiting_bytes > self.max_bytes {
            let queues = self.consumers.values_mut().flat_map(|consumer| consumer.queues.values_mut());
            let largest = queues.max_by_key(|active| active.count_bytes()).expect("waiting_bytes is above 0");
            let waiting = largest.evict_last(&self.consumed_counts);
            self.waiting_bytes -= waiting.byte_count;
            evicted.push(waiting);
        }
        if evicted.iter().any(|waiting| Arc::ptr_eq(waiting.proven.delivery(), &delivery)) {
            return Err(DeliveryError::PoolFull { queue, start: delivery.start });
        }
        Ok(())
    }

    /// Returns the chains that have waiting deliveries.
    pub fn list_consumers(&self) -> Vec<ChainId> {
        self.consumers.iter().filter(|(_, consumer)| !consumer.rotation.is_empty()).map(|(chain, _)| *chain).collect()
    }

    /// Returns the queues for which the owner should call [`Self::set_consumed_count`]: those whose count is unknown,
    /// that wait behind a gap, or whose oldest in-flight range has timed out.
    pub fn list_stale_queues(&self, now_ms: u64) -> Vec<QueueId> {
        let is_stale = |queue: &QueueId, active: &ActiveQueue| {
            self.consumed_counts.get(queue).is_none_or(|&consumed_count| {
                let first_start = active.waiting.iter().map(|waiting| waiting.proven.delivery().start).min();
                first_start.is_some_and(|start| start > active.get_next_index(consumed_count))
                    || active.has_timed_out(now_ms, self.retry_timeout_ms)
            })
        };
        let queues = self.consumers.values().flat_map(|consumer| &consumer.queues);
        queues.filter(|(queue, active)| is_stale(queue, active)).map(|(queue, _)| *queue).collect()
    }

    /// Returns the recorded consumed count of `queue`.
    pub fn get_consumed_count(&self, queue: QueueId) -> Option<u64> {
        self.consumed_counts.get(&queue).copied()
    }

    /// Advances each consumer's round-robin order by `count` queues, for an owner that takes from copies of the pool.
    pub fn rotate_queues(&mut self, count: usize) {
        for ConsumerQueues { rotation, .. } in self.consumers.values_mut() {
            rotation.rotate_left(count % rotation.len().max(1));
        }
    }

    /// Records how many entries of `queue` its consumer has consumed in finalized state. The count never decreases.
    pub fn set_consumed_count(&mut self, queue: QueueId, consumed_count: u64, now_ms: u64) {
        let known_count = self.consumed_counts.entry(queue).or_default();
        *known_count = consumed_count.max(*known_count);
        let Some(consumer) = self.consumers.get_mut(&queue.consumer) else { return };
        let Some(active) = consumer.queues.get_mut(&queue) else { return };
        self.waiting_bytes -= active.remove_waiting(|waiting| waiting.end() <= *known_count);
        active.in_flight.retain(|range| range.end > *known_count);
        if active.has_timed_out(now_ms, self.retry_timeout_ms) {
            active.in_flight.clear();
        }
        if active.is_idle() {
            consumer.queues.remove(&queue);
        }
    }

    /// Like [`Self::set_consumed_count`], but also lowers the count, for an owner that predicts it.
    pub fn replace_consumed_count(&mut self, queue: QueueId, consumed_count: u64, now_ms: u64) {
        self.consumed_counts.remove(&queue);
        self.set_consumed_count(queue, consumed_count, now_ms);
    }

    /// Drops the deliveries whose header fails `is_valid`, after a reorg or as the proof window moves.
    ///
    /// An in-flight range with such a header cannot execute, so it and the ranges after it are accepted again at once.
    pub fn retain_headers(&mut self, mut is_valid: impl FnMut(BlockRef) -> bool) {
        for consumer in self.consumers.values_mut() {
            consumer.queues.retain(|_, active| {
                self.waiting_bytes -= active.remove_waiting(|waiting| !is_valid(waiting.header));
                let valid_count = active.in_flight.iter().take_while(|range| is_valid(range.header)).count();
                active.in_flight.truncate(valid_count);
                !active.is_idle()
            });
            consumer.rotation.retain(|queue| consumer.queues.contains_key(queue));
        }
    }

    /// Drops the waiting deliveries whose header fails `is_valid`. Ranges in flight stay.
    pub fn retain_waiting(&mut self, mut is_valid: impl FnMut(BlockRef) -> bool) {
        for active in self.consumers.values_mut().flat_map(|consumer| consumer.queues.values_mut()) {
            self.waiting_bytes -= active.remove_waiting(|waiting| !is_valid(waiting.header));
        }
    }

    /// Removes deliveries for `consumer` within `budget` and `window`, round-robin among its queues, trimmed to new entries.
    ///
    /// They must execute in the returned order, and after those of earlier calls. Deliveries whose header fails
    /// `is_usable` keep waiting.
    pub fn take(
        &mut self,
        consumer: ChainId,
        mut budget: Usage,
        mut window: GasWindow,
        now_ms: u64,
        is_usable: impl Fn(BlockRef) -> bool,
    ) -> Vec<Arc<Delivery>> {
        let Some(ConsumerQueues { queues, rotation }) = self.consumers.get_mut(&consumer) else { return Vec::new() };
        let (mut taken, mut next_rotation) = (Vec::new(), VecDeque::new());
        let has_waiting = |queue: &&QueueId| queues.get(queue).is_some_and(|active| !active.waiting.is_empty());
        rotation.iter().filter(has_waiting).for_each(|&queue| window.record_gas(queue, 0));
        while let Some(queue) = rotation.pop_front() {
            let Some(active) = queues.get_mut(&queue).filter(|active| !active.waiting.is_empty()) else { continue };
            let allowed_gas = window.get_allowance(queue);
            let selected = (self.consumed_counts.get(&queue).filter(|_| allowed_gas > 0))
                .and_then(|&count| active.select(count, budget, allowed_gas, &is_usable));
            let Some(delivery) = selected else {
                next_rotation.push_back(queue);
                continue;
            };
            let (bytes, gas) = (codec::get_encoded_length(&delivery) as u64, delivery.compute_declared_gas());
            budget = budget.saturating_sub(Usage { bytes, gas });
            window.record_gas(queue, gas);
            self.waiting_bytes -= active.remove_waiting(|waiting| waiting.end() <= delivery.end());
            active.in_flight.truncate(MAX_IN_FLIGHT_PER_QUEUE - 1);
            active.in_flight.push(InFlightRange { end: delivery.end(), header: delivery.header, taken_at_ms: now_ms });
            taken.push(delivery);
            rotation.push_back(queue);
        }
        *rotation = next_rotation;
        taken
    }
}

impl ActiveQueue {
    fn get_next_index(&self, consumed_count: u64) -> u64 {
        self.in_flight.last().map_or(consumed_count, |range| range.end)
    }

    fn has_timed_out(&self, now_ms: u64, timeout_ms: u64) -> bool {
        self.in_flight.first().is_some_and(|range| now_ms.abs_diff(range.taken_at_ms) >= timeout_ms)
    }

    fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.in_flight.is_empty()
    }

    fn count_bytes(&self) -> usize {
        self.waiting.iter().map(|waiting| waiting.byte_count).sum()
    }

    /// Returns the longest usable range from the next index, cut to `budget` and `allowed_gas`.
    ///
    /// A single entry may exceed the latter.
    fn select(
        &self,
        consumed_count: u64,
        budget: Usage,
        allowed_gas: u64,
        is_usable: impl Fn(BlockRef) -> bool,
    ) -> Option<Arc<Delivery>> {
        let start = self.get_next_index(consumed_count);
        let proven = (self.waiting.iter().map(|waiting| &waiting.proven))
            .filter(|proven| proven.delivery().start <= start && is_usable(proven.delivery().header))
            .max_by_key(|proven| proven.delivery().end())?;
        let first_offset = (start - proven.delivery().start) as usize;
        let entries = &proven.delivery().entries;
        let entry_count = count_fitting_entries(entries, first_offset, budget).min(count_entries_within(
            entries,
            first_offset,
            allowed_gas,
        ));
        proven.trim(start..start + entry_count as u64).ok()
    }

    /// Removes the deliveries that match `predicate`, and returns their size.
    fn remove_waiting(&mut self, mut predicate: impl FnMut(&Delivery) -> bool) -> usize {
        self.waiting
            .extract_if(.., |waiting| predicate(waiting.proven.delivery()))
            .map(|waiting| waiting.byte_count)
            .sum()
    }

    /// Removes the delivery that would be used last. Entries before the next index earn it no priority.
    fn evict_last(&mut self, consumed_counts: &BTreeMap<QueueId, u64>) -> WaitingDelivery {
        let get_priority = |delivery: &Delivery| {
            let next_index = self.get_next_index(consumed_counts.get(&delivery.queue()).copied().unwrap_or(0));
            (delivery.start.max(next_index), std::cmp::Reverse(delivery.end()))
        };
        let index = (0..self.waiting.len()).max_by_key(|&index| get_priority(self.waiting[index].proven.delivery()));
        self.waiting.swap_remove(index.expect("only a queue with waiting deliveries is evicted from"))
    }
}

/// Returns whether `delivery` has every entry of `other`, under a header that is finalized no later.
fn supersedes(delivery: &Delivery, other: &Delivery) -> bool {
    delivery.start <= other.start && delivery.end() >= other.end() && delivery.header.height <= other.header.height
}
