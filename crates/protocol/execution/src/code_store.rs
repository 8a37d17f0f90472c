//! The bytecode of a chain's contracts, by hash.

use std::sync::Arc;

use alloy_primitives::keccak256;
use foldhash::HashMap;
use interlane_merkle::{Blob, BlobStore, MAX_BLOB_BYTES, MemoryBudget};
use interlane_primitives::{Bytes, Hash};
use parking_lot::RwLock;
use revm::primitives::eip170::MAX_CODE_SIZE;
use revm::state::Bytecode;

const _: () = assert!(MAX_CODE_SIZE <= MAX_BLOB_BYTES);

#[derive(Clone)]
struct AnalyzedCode(Bytecode);

impl Blob for AnalyzedCode {
    fn decode(bytes: Bytes) -> Self {
        // `bytes` may be a slice of a much larger buffer, which revm would keep alive.
        Self(Bytecode::new_legacy(Bytes::copy_from_slice(&bytes).into()))
    }

    /// The table of jump destinations has one bit for each byte.
    fn count_memory_bytes(&self) -> usize {
        self.0.len() + self.0.len() / 8
    }
}

enum DeployedCodes {
    Unlimited(RwLock<HashMap<Hash, AnalyzedCode>>),
    Limited(BlobStore<AnalyzedCode>),
}

/// It only grows: the code of a dropped block is unreachable, and takes no memory once it is evicted.
pub(crate) struct CodeStore {
    /// The code of the genesis. It stays in memory, as the allocation does.
    allocated: Arc<HashMap<Hash, AnalyzedCode>>,
    deployed: DeployedCodes,
    budget: Option<Arc<MemoryBudget>>,
}

impl CodeStore {
    pub fn new(allocated: impl Iterator<Item = Bytes>, budget: Option<Arc<MemoryBudget>>) -> Self {
        let allocated = allocated.map(|code| (keccak256(&code), AnalyzedCode::decode(code)));
        Self::from_allocated(Arc::new(allocated.collect()), budget)
    }

    fn from_allocated(allocated: Arc<HashMap<Hash, AnalyzedCode>>, budget: Option<Arc<MemoryBudget>>) -> Self {
        let deployed = match &budget {
            Some(budget) => DeployedCodes::Limited(BlobStore::new(budget.clone())),
            None => DeployedCodes::Unlimited(RwLock::default()),
        };
        Self { allocated, deployed, budget }
    }

    /// Returns a store with only the code of the genesis.
    pub fn without_deployed_codes(&self) -> Self {
        Self::from_allocated(self.allocated.clone(), self.budget.clone())
    }

    /// Stores `code`, which has `hash` and at most [`MAX_CODE_SIZE`] bytes.
    pub fn insert(&self, hash: Hash, code: Bytes) {
        match &self.deployed {
            DeployedCodes::Unlimited(codes) => {
                codes.write().entry(hash).or_insert_with(|| AnalyzedCode::decode(code));
            }
            DeployedCodes::Limited(codes) => codes.insert(hash, code),
        }
    }

    pub fn contains(&self, hash: &Hash) -> bool {
        self.allocated.contains_key(hash)
            || match &self.deployed {
                DeployedCodes::Unlimited(codes) => codes.read().contains_key(hash),
                DeployedCodes::Limited(codes) => codes.contains(hash),
            }
    }

    pub fn get(&self, hash: &Hash) -> Option<Bytecode> {
        let code = self.allocated.get(hash).cloned().or_else(|| match &self.deployed {
            DeployedCodes::Unlimited(codes) => codes.read().get(hash).cloned(),
            DeployedCodes::Limited(codes) => codes.get(hash),
        });
        code.map(|code| code.0)
    }
}
