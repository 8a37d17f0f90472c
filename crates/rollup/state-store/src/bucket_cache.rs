//! The buckets that were read last.
//!
//! It is a queue, because a prefetched bucket must stay until its block has been executed and hashed. A policy that
//! favors frequently used entries evicts exactly those first. Frequently changed keys are in the tries' nodes anyway.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;

use crate::files::FileId;

const PARTITION_COUNT: usize = 16;
/// The cache's own memory for a bucket.
const ENTRY_OVERHEAD_BYTES: usize = 160;

/// A file, and the index of a bucket in it.
pub type BucketId = (FileId, u32);

pub struct BucketCache {
    partitions: [Mutex<Partition>; PARTITION_COUNT],
    partition_bytes: usize,
}

#[derive(Default)]
struct Partition {
    /// Each bucket, with the `queued_bytes` at which it last entered `queue`.
    buckets: HashMap<BucketId, (Bytes, usize)>,
    /// Oldest first. An entry whose position differs from that in `buckets` is obsolete.
    queue: VecDeque<(BucketId, usize)>,
    /// The weight of all entries that have ever entered `queue`.
    queued_bytes: usize,
    used_bytes: usize,
}

impl BucketCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { partitions: Default::default(), partition_bytes: capacity_bytes / PARTITION_COUNT }
    }

    pub fn get(&self, id: BucketId) -> Option<Bytes> {
        Some(self.get_partition(id).lock().buckets.get(&id)?.0.clone())
    }

    /// Returns whether the bucket `id` is cached, and moves it to the end of the queue if it is about to be evicted.
    pub fn retain(&self, id: BucketId) -> bool {
        let partition = &mut *self.get_partition(id).lock();
        let Some((bucket, position)) = partition.buckets.get(&id) else { return false };
        if partition.queued_bytes - position > self.partition_bytes / 4 * 3 {
            partition.insert(id, bucket.clone(), self.partition_bytes);
        }
        true
    }

    pub fn insert(&self, id: BucketId, bucket: Bytes) {
        self.get_partition(id).lock().insert(id, bucket, self.partition_bytes);
    }

    pub fn count_used_bytes(&self) -> usize {
        self.partitions.iter().map(|partition| partition.lock().used_bytes).sum()
    }

    fn get_partition(&self, id: BucketId) -> &Mutex<Partition> {
        &self.partitions[foldhash::quality::FixedState::default().hash_one(id) as usize % PARTITION_COUNT]
    }
}

impl Partition {
    fn insert(&mut self, id: BucketId, bucket: Bytes, capacity_bytes: usize) {
        let (position, weight) = (self.queued_bytes, compute_weight(&bucket));
        self.queued_bytes += weight;
        while let Some((old_id, old_position)) =
            self.queue.pop_front_if(|(_, old_position)| self.queued_bytes - *old_position > capacity_bytes)
        {
            if self.buckets.get(&old_id).is_some_and(|(_, position)| *position == old_position) {
                self.used_bytes -= self.buckets.remove(&old_id).map_or(0, |(bucket, _)| compute_weight(&bucket));
            }
        }
        self.queue.push_back((id, position));
        if self.buckets.insert(id, (bucket, position)).is_none() {
            self.used_bytes += weight;
        }
    }
}

/// The allocator rounds a size up by an eighth on average.
fn compute_weight(bucket: &Bytes) -> usize {
    bucket.len() + bucket.len() / 8 + ENTRY_OVERHEAD_BYTES
}
