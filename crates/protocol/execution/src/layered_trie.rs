//! A state trie under the changes of blocks that have not been hashed yet.

use std::sync::{Arc, OnceLock};

use interlane_merkle::StateTrie;
use interlane_primitives::Hash;

use crate::StateChanges;
use crate::past_state::PastLayer;

/// With this many unhashed blocks, execution hashes them itself, which bounds the cost of a read.
pub const MAX_UNHASHED_BLOCKS: usize = 16;

struct Layer {
    changes: Arc<StateChanges>,
    /// The trie after this block, once any thread has computed it.
    hashed: OnceLock<StateTrie>,
}

/// One version of a chain's keys and values. Later versions share its layers, and so see the result of hashing it.
#[derive(Clone)]
pub(crate) struct LayeredTrie {
    base: StateTrie,
    /// Oldest first.
    layers: Vec<Arc<Layer>>,
    /// Makes this an older version, which is only read.
    past_layer: Option<Arc<PastLayer>>,
}

impl LayeredTrie {
    pub fn new(base: StateTrie) -> Self {
        Self { base, layers: Vec::new(), past_layer: None }
    }

    pub fn get(&self, key: &Hash) -> Hash {
        self.find_in_layers(key).unwrap_or_else(|trie| trie.get(key))
    }

    /// Like [`Self::get`], or `None` if the trie would read the disk.
    pub fn get_cached(&self, key: &Hash) -> Option<Hash> {
        self.find_in_layers(key).map_or_else(|trie| trie.get_cached(key), Some)
    }

    /// Returns the value that a layer gives `key`, or else the trie that has it.
    #[inline]
    fn find_in_layers(&self, key: &Hash) -> Result<Hash, &StateTrie> {
        if let Some(value) = self.past_layer().and_then(|layer| layer.values.find_value(key)) {
            return Ok(value);
        }
        let (trie, layers) = self.split_unhashed();
        layers.iter().rev().find_map(|layer| layer.changes.values.get(key)).copied().ok_or(trie)
    }

    /// Returns the value of each of `keys`, faster than separate reads because their cache misses and disk reads overlap.
    /// A read that fails gives `None`, and is left to [`Self::get`].
    pub fn read_values(&self, keys: &[Hash]) -> Vec<Option<Hash>> {
        let (trie, layers) = self.split_unhashed();
        if layers.is_empty() && self.past_layer.is_none() {
            return trie.read_values(keys);
        }
        let mut values = Vec::from_iter(keys.iter().map(|key| self.past_layer()?.values.find_value(key)));
        for layer in layers.iter().rev() {
            for (key, value) in keys.iter().zip(&mut values) {
                *value = value.or_else(|| layer.changes.values.get(key).copied());
            }
        }
        let missing_keys = keys.iter().zip(&values).filter(|(_, value)| value.is_none()).map(|(key, _)| *key);
        let trie_values = trie.read_values(&Vec::from_iter(missing_keys));
        values.iter_mut().filter(|value| value.is_none()).zip(trie_values).for_each(|(value, read)| *value = read);
        values
    }

    pub fn count_unhashed_layers(&self) -> usize {
        self.split_unhashed().1.len()
    }

    /// Returns the version after `changes`.
    pub fn with_changes(&self, changes: Arc<StateChanges>) -> Self {
        if self.count_unhashed_layers() >= MAX_UNHASHED_BLOCKS {
            self.compute_trie();
        }
        let (base, layers) = self.split_unhashed();
        let added = Arc::new(Layer { changes, hashed: OnceLock::new() });
        let layers = layers.iter().cloned().chain([added]).collect();
        Self { base: base.clone(), layers, past_layer: self.past_layer.clone() }
    }

    pub fn with_past_layer(&self, layer: PastLayer) -> Self {
        Self { past_layer: Some(Arc::new(layer)), ..self.clone() }
    }

    pub fn past_layer(&self) -> Option<&PastLayer> {
        self.past_layer.as_deref()
    }

    /// Applies all unhashed layers in one update, so a key that several of them changed is hashed once.
    pub fn compute_trie(&self) -> &StateTrie {
        assert!(self.past_layer.is_none(), "a rewound state has no trie");
        let (trie, layers) = self.split_unhashed();
        let Some(newest) = layers.last() else { return trie };
        let changes = layers.iter().flat_map(|layer| &layer.changes.values).map(|(&key, &value)| (key, value));
        // The update runs outside `get_or_init`: while it waits for rayon, this thread can steal a task that reenters.
        let updated = trie.update(changes.collect());
        newest.hashed.get_or_init(|| updated)
    }

    /// Returns the newest hashed trie and the layers above it.
    fn split_unhashed(&self) -> (&StateTrie, &[Arc<Layer>]) {
        let mut layers = self.layers.iter().enumerate().rev();
        let newest = layers.find_map(|(index, layer)| Some((layer.hashed.get()?, &self.layers[index + 1..])));
        newest.unwrap_or((&self.base, &self.layers))
    }
}
