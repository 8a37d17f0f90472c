//! A map that is bounded by forgetting its older half.

use std::hash::Hash;

use alloy_primitives::map::HashMap;

/// Holds at least the newest `length` records, and at most twice as many.
pub(crate) struct Generations<K, V> {
    length: usize,
    newer: HashMap<K, V>,
    older: HashMap<K, V>,
}

impl<K: Eq + Hash, V: Copy> Generations<K, V> {
    pub fn new(length: usize) -> Self {
        Self { length, newer: HashMap::default(), older: HashMap::default() }
    }

    pub fn insert_record(&mut self, key: K, record: V) {
        if self.newer.len() >= self.length {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(key, record);
    }

    pub fn find_record(&self, key: &K) -> Option<V> {
        self.newer.get(key).or_else(|| self.older.get(key)).copied()
    }
}
