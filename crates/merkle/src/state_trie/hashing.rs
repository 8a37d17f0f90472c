//! The node hashes of the state trie, one at a time and many at once.
//!
//! A node is the keyed BLAKE3 hash of 64 bytes, which is one compression, and 16 of them run in parallel with AVX-512.

use blake3::IncrementCounter;
use blake3::platform::Platform;
use interlane_primitives::Hash;

const LEAF_KEY: [u8; 32] = [0x83; 32];
const BRANCH_KEY: [u8; 32] = [0x84; 32];

// Flags of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// Returns the hash of a subtree with one entry.
pub fn hash_leaf(key: &Hash, value: &Hash) -> Hash {
    Hash::new(blake3::keyed_hash(&LEAF_KEY, [key.0, value.0].as_flattened()).into())
}

/// Returns the hash of a subtree with several entries.
pub fn hash_branch(left: &Hash, right: &Hash) -> Hash {
    Hash::new(blake3::keyed_hash(&BRANCH_KEY, [left.0, right.0].as_flattened()).into())
}

/// Names a value of a [`HashGraph`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct HashId {
    level: u32,
    index: u32,
}

impl HashId {
    /// The hash of an empty subtree.
    pub const ZERO: Self = Self { level: 0, index: 0 };
}

/// Deferred hashes. Level 0 holds known values, level 1 leaves, and each branch is above both of its inputs.
pub struct HashGraph {
    /// By level. Only level 0 exists until [`Self::evaluate`].
    values: Vec<Vec<[u8; 32]>>,
    leaf_inputs: Vec<[[u8; 32]; 2]>,
    /// By level, from level 2.
    branch_inputs: Vec<Vec<[HashId; 2]>>,
    level_capacity: usize,
}

impl HashGraph {
    /// Creates a graph that is sized for `change_count` changed keys.
    pub fn new(change_count: usize) -> Self {
        let mut known_values = Vec::with_capacity(16 * change_count);
        known_values.push([0; 32]);
        let leaf_inputs = Vec::with_capacity(6 * change_count);
        Self { values: vec![known_values], leaf_inputs, branch_inputs: Vec::new(), level_capacity: 2 * change_count }
    }

    pub fn add_known(&mut self, hash: &Hash) -> HashId {
        self.values[0].push(hash.0);
        HashId { level: 0, index: self.values[0].len() as u32 - 1 }
    }

    /// Defers [`hash_leaf`].
    pub fn add_leaf(&mut self, key: &Hash, value: &Hash) -> HashId {
        self.leaf_inputs.push([key.0, value.0]);
        HashId { level: 1, index: self.leaf_inputs.len() as u32 - 1 }
    }

    /// Defers [`hash_branch`].
    pub fn add_branch(&mut self, left: HashId, right: HashId) -> HashId {
        let level = left.level.max(right.level).max(1) + 1;
        if self.branch_inputs.len() == level as usize - 2 {
            self.branch_inputs.push(Vec::with_capacity(self.level_capacity));
        }
        let inputs = &mut self.branch_inputs[level as usize - 2];
        inputs.push([left, right]);
        HashId { level, index: inputs.len() as u32 - 1 }
    }

    /// Computes every deferred hash.
    pub fn evaluate(self) -> EvaluatedGraph {
        let (mut graph, mut blocks) = (EvaluatedGraph(self.values), self.leaf_inputs);
        graph.0.push(hash_blocks(&LEAF_KEY, &blocks));
        for inputs in self.branch_inputs {
            blocks.clear();
            blocks.extend(inputs.iter().map(|&[left, right]| [graph.get(left).0, graph.get(right).0]));
            graph.0.push(hash_blocks(&BRANCH_KEY, &blocks));
        }
        graph
    }
}

/// The values of a [`HashGraph`].
pub struct EvaluatedGraph(Vec<Vec<[u8; 32]>>);

impl EvaluatedGraph {
    pub fn get(&self, id: HashId) -> Hash {
        Hash::new(self.0[id.level as usize][id.index as usize])
    }
}

/// Returns `blake3::keyed_hash(key, block)` for each of `blocks`.
fn hash_blocks(key: &[u8; 32], blocks: &[[[u8; 32]; 2]]) -> Vec<[u8; 32]> {
    let inputs: Vec<&[u8; 64]> = blocks.as_flattened().as_flattened().as_chunks().0.iter().collect();
    let key_words = std::array::from_fn(|index| u32::from_le_bytes(key.as_chunks().0[index]));
    let mut hashes = vec![[0; 32]; blocks.len()];
    let output = hashes.as_flattened_mut();
    Platform::detect().hash_many(
        &inputs,
        &key_words,
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        CHUNK_END | ROOT,
        output,
    );
    hashes
}
