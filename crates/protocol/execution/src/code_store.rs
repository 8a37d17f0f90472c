//! The bytecode of a chain's contracts, by hash.

use foldhash::HashMap;
use interlane_primitives::{Bytes, Hash};
use parking_lot::RwLock;
use revm::state::Bytecode;

/// Bytecode with its table of jump destinations. Cloning it is cheap.
#[derive(Clone)]
pub struct AnalyzedCode(pub(crate) Bytecode);

impl AnalyzedCode {
    /// Analyzes a copy of `bytes`.
    pub fn new(bytes: &[u8]) -> Self {
        Self(Bytecode::new_legacy(Bytes::copy_from_slice(bytes).into()))
    }

    /// Returns the size of the code and of the table, which has one bit for each byte.
    pub fn count_memory_bytes(&self) -> usize {
        self.0.len() + self.0.len() / 8
    }
}

/// The code of all states of one chain. It only grows, so it also holds the code of blocks that were rolled back.
pub trait CodeStore: Send + Sync {
    /// Adds `code`, whose Keccak-256 hash is `hash`.
    fn insert(&self, hash: Hash, code: Bytes);

    /// Returns the code with `hash`. It may block on the disk.
    fn get(&self, hash: &Hash) -> Option<AnalyzedCode>;
}

#[derive(Default)]
pub(crate) struct MemoryCodeStore(RwLock<HashMap<Hash, AnalyzedCode>>);

impl CodeStore for MemoryCodeStore {
    fn insert(&self, hash: Hash, code: Bytes) {
        self.0.write().entry(hash).or_insert_with(|| AnalyzedCode::new(&code));
    }

    fn get(&self, hash: &Hash) -> Option<AnalyzedCode> {
        self.0.read().get(hash).cloned()
    }
}
