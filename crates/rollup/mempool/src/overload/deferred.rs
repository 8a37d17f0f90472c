//! One chain's unchecked transactions, in one queue for each client.
//!
//! The order of arrival keeps each sender's nonces in order, although the senders are unknown.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use alloy_primitives::map::HashSet;
use interlane_primitives::{Bytes, Hash};
use interlane_runtime::Instant;

use crate::ClientId;

/// Estimated memory of one transaction beside its bytes, and of the part of a request that it is in.
const ENTRY_OVERHEAD_BYTES: usize = 112;
const SEGMENT_OVERHEAD_BYTES: usize = 256;
/// A queue may hold this multiple of the free memory. So no set of queues leaves another one without any.
const FREE_MEMORY_FACTOR: usize = 8;
/// An older transaction is dropped, because its sender has probably given it up.
const MAX_AGE: Duration = Duration::from_secs(600);
/// One in this many transactions is taken by fee instead of by age. A fee is only a claim until it is checked.
const PRIORITY_DIVISOR: usize = 4;
/// One table of millions of keys would take 100 ms to grow, under a lock that I/O threads take.
const SHARD_COUNT: usize = 64;
/// A takeover starts with this many transactions, and doubles them in each [`TAKEOVER_DOUBLING_DURATION`].
const FIRST_TAKEOVER_COUNT: f64 = 256.0;
const TAKEOVER_DOUBLING_DURATION: Duration = Duration::from_millis(200);

/// Half of a transaction's hash.
pub(super) type Key = u128;

pub(super) fn derive_key(hash: &Hash) -> Key {
    Key::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
}

/// The memory of the deferred transactions of all chains.
pub(crate) struct DeferredMemory {
    capacity_bytes: usize,
    used_bytes: AtomicUsize,
}

impl DeferredMemory {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Arc::new(Self { capacity_bytes, used_bytes: AtomicUsize::new(0) })
    }

    /// Adds `byte_count` for a queue that has `own_bytes`, if that is within its share.
    fn reserve_bytes(&self, byte_count: usize, own_bytes: usize) -> bool {
        let add_bytes = |used_bytes: usize| {
            let free_bytes = self.capacity_bytes.checked_sub(used_bytes + byte_count)?;
            (own_bytes + byte_count <= free_bytes.saturating_mul(FREE_MEMORY_FACTOR)).then_some(used_bytes + byte_count)
        };
        self.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes).is_ok()
    }
}

/// The keys of the queued transactions. An entry whose key is absent has been executed through another node.
struct KeySet([HashSet<Key>; SHARD_COUNT]);

impl Default for KeySet {
    fn default() -> Self {
        Self(std::array::from_fn(|_| HashSet::default()))
    }
}

impl KeySet {
    fn select_shard(&mut self, key: Key) -> &mut HashSet<Key> {
        &mut self.0[key as usize % SHARD_COUNT]
    }
}

/// The transactions of one fee class that arrived together.
struct Segment {
    arrived_at: Instant,
    entries: VecDeque<(Key, Bytes)>,
}

/// Rounds `priority_fee` down to its four leading bits, which bounds the number of classes.
fn derive_fee_class(priority_fee: u128) -> u128 {
    let shift = priority_fee.max(8).ilog2() - 3;
    priority_fee >> shift << shift
}

struct ClientQueue {
    /// By fee class, oldest first. No class and no segment is empty.
    classes: BTreeMap<u128, VecDeque<Segment>>,
    byte_count: usize,
    memory: Arc<DeferredMemory>,
    /// When another node last had the oldest entry executed, or else when the queue was created.
    served_elsewhere_at: Instant,
    /// The entries that this node has taken since then.
    taken_count: usize,
}

impl Drop for ClientQueue {
    fn drop(&mut self) {
        self.memory.used_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

impl ClientQueue {
    fn push_entry(&mut self, key: Key, raw: &Bytes, priority_fee: u128, now: Instant) -> bool {
        let class = derive_fee_class(priority_fee);
        let needs_segment = self.classes.get(&class).and_then(VecDeque::back).is_none_or(|last| last.arrived_at != now);
        let byte_count = raw.len() + ENTRY_OVERHEAD_BYTES + if needs_segment { SEGMENT_OVERHEAD_BYTES } else { 0 };
        if !self.memory.reserve_bytes(byte_count, self.byte_count) {
            return false;
        }
        self.byte_count += byte_count;
        let segments = self.classes.entry(class).or_default();
        if needs_segment {
            segments.push_back(Segment { arrived_at: now, entries: VecDeque::new() });
        }
        segments.back_mut().expect("the class has a segment").entries.push_back((key, raw.clone()));
        true
    }

    /// Returns the class with the oldest entry, and that entry's segment.
    fn find_oldest(&self) -> Option<(u128, &Segment)> {
        self.classes.iter().map(|(&class, segments)| (class, &segments[0])).min_by_key(|(_, first)| first.arrived_at)
    }

    fn pop_entry(&mut self, class: u128) -> (Key, Bytes) {
        let segments = self.classes.get_mut(&class).expect("the caller has found the class");
        let (key, raw) = segments[0].entries.pop_front().expect("no segment is empty");
        let mut byte_count = raw.len() + ENTRY_OVERHEAD_BYTES;
        if segments.pop_front_if(|first| first.entries.is_empty()).is_some() {
            byte_count += SEGMENT_OVERHEAD_BYTES;
        }
        if segments.is_empty() {
            self.classes.remove(&class);
        }
        self.byte_count -= byte_count;
        self.memory.used_bytes.fetch_sub(byte_count, Ordering::Relaxed);
        (key, raw)
    }

    /// Removes the oldest entries while they are executed or expired, at most `max_count`.
    fn remove_obsolete(&mut self, keys: &mut KeySet, max_count: usize, now: Instant) {
        for _ in 0..max_count {
            let Some((class, Segment { arrived_at, entries })) = self.find_oldest() else { return };
            let (key, is_expired) = (entries[0].0, now - *arrived_at > MAX_AGE);
            if !keys.select_shard(key).contains(&key) {
                (self.served_elsewhere_at, self.taken_count) = (now, 0);
            } else if is_expired {
                keys.select_shard(key).remove(&key);
            } else {
                return;
            }
            self.pop_entry(class);
        }
    }

    /// Returns how many entries a node may take that leaves the queue to others for `takeover_timeout`.
    fn compute_takeover_count(&self, takeover_timeout: Duration, now: Instant) -> usize {
        match (now - self.served_elsewhere_at).checked_sub(takeover_timeout) {
            _ if takeover_timeout.is_zero() => usize::MAX,
            None => 0,
            Some(elapsed) => {
                let doubling_count = elapsed.div_duration_f64(TAKEOVER_DOUBLING_DURATION).floor();
                ((FIRST_TAKEOVER_COUNT * doubling_count.exp2()) as usize).saturating_sub(self.taken_count)
            }
        }
    }
}

/// Executed entries that one call removes. The others wait for the next, so that the lock is released.
const MAX_SKIPPED_ENTRIES: usize = 4_096;

pub(super) struct DeferredQueues {
    /// No queue is empty.
    queues: BTreeMap<ClientId, ClientQueue>,
    /// Absent without a queue.
    keys: Option<Box<KeySet>>,
    memory: Arc<DeferredMemory>,
}

impl DeferredQueues {
    pub fn new(memory: Arc<DeferredMemory>) -> Self {
        Self { queues: BTreeMap::new(), keys: None, memory }
    }

    pub fn get_transaction_count(&self) -> usize {
        self.keys.iter().flat_map(|keys| &keys.0).map(HashSet::len).sum()
    }

    pub fn get_client_count(&self) -> usize {
        self.queues.len()
    }

    pub fn contains_transaction(&mut self, key: Key) -> bool {
        self.keys.as_mut().is_some_and(|keys| keys.select_shard(key).contains(&key))
    }

    pub fn has_queue(&self, client: ClientId) -> bool {
        self.queues.contains_key(&client)
    }

    /// Returns the client that follows `previous` in a cycle of those with a queue.
    pub fn find_next_client(&self, previous: ClientId) -> Option<ClientId> {
        let mut later = self.queues.range(previous..).filter(|&(&client, _)| client != previous);
        later.next().or_else(|| self.queues.first_key_value()).map(|(&client, _)| client)
    }

    /// Queues a transaction unless it is queued already. Returns false if the client's share of the memory is full.
    pub fn push_transaction(
        &mut self,
        client: ClientId,
        key: Key,
        raw: &Bytes,
        priority_fee: u128,
        now: Instant,
    ) -> bool {
        if !self.keys.get_or_insert_default().select_shard(key).insert(key) {
            return true;
        }
        let queue = self.queues.entry(client).or_insert_with(|| ClientQueue {
            classes: BTreeMap::new(),
            byte_count: 0,
            memory: self.memory.clone(),
            served_elsewhere_at: now,
            taken_count: 0,
        });
        let is_queued = queue.push_entry(key, raw, priority_fee, now);
        if !is_queued {
            self.remove_transaction(key);
            self.remove_empty_queue(client);
        }
        is_queued
    }

    /// Forgets a transaction that has executed.
    pub fn remove_transaction(&mut self, key: Key) {
        if let Some(keys) = &mut self.keys {
            keys.select_shard(key).remove(&key);
        }
    }

    /// Takes up to `max_count` of the client's transactions, once no other node has served its oldest one for
    /// `takeover_timeout`. It frees the executed ones in any case.
    pub fn take_transactions(
        &mut self,
        client: ClientId,
        max_count: usize,
        takeover_timeout: Duration,
        now: Instant,
    ) -> Vec<(Key, Bytes)> {
        let Some((queue, keys)) = self.queues.get_mut(&client).zip(self.keys.as_mut()) else { return Vec::new() };
        queue.remove_obsolete(keys, MAX_SKIPPED_ENTRIES, now);
        let (count, mut transactions) =
            (max_count.min(queue.compute_takeover_count(takeover_timeout, now)), Vec::new());
        while transactions.len() < count
            && let Some((oldest_class, _)) = queue.find_oldest()
        {
            // These come last, so that the lower nonces among the older entries precede them.
            let is_by_fee = count - transactions.len() <= count / PRIORITY_DIVISOR;
            let highest_class = queue.classes.keys().next_back().copied().filter(|_| is_by_fee);
            let (key, raw) = queue.pop_entry(highest_class.unwrap_or(oldest_class));
            transactions.extend(keys.select_shard(key).remove(&key).then_some((key, raw)));
        }
        // Executed entries that this node has merely reached do not show that another one serves the oldest.
        while !transactions.is_empty()
            && let Some((class, first)) = queue.find_oldest()
            && let key = first.entries[0].0
            && !keys.select_shard(key).contains(&key)
        {
            queue.pop_entry(class);
        }
        queue.taken_count += transactions.len();
        self.remove_empty_queue(client);
        transactions
    }

    fn remove_empty_queue(&mut self, client: ClientId) {
        if self.queues.get(&client).is_some_and(|queue| queue.classes.is_empty()) {
            self.queues.remove(&client);
        }
        if self.queues.is_empty() {
            self.keys = None;
        }
    }
}
