//! A cache that is bounded in bytes, and that fetches a missing value once for all who wait for it.

use std::hash::Hash;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};

/// The cache's own memory for an entry, and that of its key.
const ENTRY_OVERHEAD_BYTES: usize = 256;
const EXPECTED_ENTRY_COUNT: usize = 4096;

/// A value with its size in bytes.
pub type Weighted<V> = (V, usize);

pub type ByteCache<K, V> = Cache<K, Weighted<V>, ByteWeighter>;

#[derive(Clone)]
pub struct ByteWeighter;

impl<K, V> Weighter<K, Weighted<V>> for ByteWeighter {
    fn weight(&self, _: &K, (_, byte_count): &Weighted<V>) -> u64 {
        (byte_count + ENTRY_OVERHEAD_BYTES) as u64
    }
}

/// With one shard, a value can be nearly as large as `capacity_bytes`.
pub fn create_cache<K: Eq + Hash, V: Clone>(capacity_bytes: u64) -> ByteCache<K, V> {
    let mut options = OptionsBuilder::new();
    options.shards(1).estimated_items_capacity(EXPECTED_ENTRY_COUNT).weight_capacity(capacity_bytes);
    let options = options.build().expect("both capacities are set");
    Cache::with_options(options, ByteWeighter, DefaultHashBuilder::default(), DefaultLifecycle::default())
}
