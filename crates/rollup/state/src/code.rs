//! Contract code. It is read on demand, through a cache that all chains share.
//!
//! A row's key is the chain's big-endian index followed by the key that the code has in a snapshot.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use interlane_execution::{AnalyzedCode, CodeStore, build_code_key};
use interlane_primitives::{Bytes, ChainIndex, Hash};
use interlane_runtime::{Keyspace, Store};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;

use crate::damage::ReadFailureHandler;

/// The suffix is the version of the stored format.
const KEYSPACE_NAME: &str = "contract-code-v1";
/// The cache's own memory for an entry, and the headers of its allocations.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// Sizes the list of recently evicted keys, which tells frequently used code from code that a scan reads once.
const EXPECTED_ENTRY_COUNT: usize = 4096;

struct ByteWeighter;

impl Weighter<Hash, AnalyzedCode> for ByteWeighter {
    fn weight(&self, _: &Hash, code: &AnalyzedCode) -> u64 {
        (code.count_memory_bytes() + ENTRY_OVERHEAD_BYTES) as u64
    }
}

/// The code of all chains. No lock is held while the disk is read or written.
pub(crate) struct CodeTable {
    keyspace: Keyspace,
    cache: Mutex<Cache<Hash, AnalyzedCode, ByteWeighter>>,
    /// What blocks have deployed since the last [`Self::write_deployed_codes`].
    deployed: Mutex<BTreeMap<(ChainIndex, Hash), Bytes>>,
    on_read_failure: ReadFailureHandler,
}

fn build_row_key(index: ChainIndex, entry_key: &[u8]) -> Vec<u8> {
    [&index.0.to_be_bytes(), entry_key].concat()
}

impl CodeTable {
    pub fn open(store: &Store, cache_bytes: usize, on_read_failure: ReadFailureHandler) -> io::Result<Self> {
        let cache = Mutex::new(Cache::with_weighter(EXPECTED_ENTRY_COUNT, cache_bytes as u64, ByteWeighter));
        Ok(Self { keyspace: store.open_keyspace(KEYSPACE_NAME)?, cache, deployed: Mutex::default(), on_read_failure })
    }

    pub fn count_memory_bytes(&self) -> usize {
        let deployed_bytes: usize = self.deployed.lock().values().map(Bytes::len).sum();
        deployed_bytes + self.cache.lock().weight() as usize
    }

    /// Durably stores `codes`, whose keys strictly ascend. They bypass the store's journal, which a start reads into memory.
    pub fn write_codes(&self, codes: impl Iterator<Item = io::Result<((ChainIndex, Hash), Bytes)>>) -> io::Result<()> {
        let to_row = |((index, hash), code)| (build_row_key(index, &build_code_key(&hash)), Some(code));
        let mut rows = codes.map(|code| code.map(to_row)).peekable();
        if rows.peek().is_some() { self.keyspace.ingest_sorted(rows) } else { Ok(()) }
    }

    /// Durably stores the code of all blocks that have been executed.
    pub fn write_deployed_codes(&self) -> io::Result<()> {
        let written = self.deployed.lock().clone();
        self.write_codes(written.iter().map(|(&key, code)| Ok((key, code.clone()))))?;
        self.deployed.lock().retain(|key, _| !written.contains_key(key));
        Ok(())
    }

    pub fn read_code(&self, index: ChainIndex, hash: &Hash) -> Option<Bytes> {
        let deployed = self.deployed.lock().get(&(index, *hash)).cloned();
        deployed.or_else(|| {
            self.keyspace.get(build_row_key(index, &build_code_key(hash))).unwrap_or_else(|error| {
                (self.on_read_failure)(&error);
                panic!("cannot read the code with hash {hash}: {error}")
            })
        })
    }
}

/// One chain's view of the table.
pub(crate) struct ChainCodes {
    pub table: Arc<CodeTable>,
    pub index: ChainIndex,
}

impl CodeStore for ChainCodes {
    fn insert(&self, hash: Hash, code: Bytes) {
        // `code` may be a slice of a much larger buffer.
        let code = Bytes::copy_from_slice(&code);
        self.table.deployed.lock().insert((self.index, hash), code);
    }

    fn get(&self, hash: &Hash) -> Option<AnalyzedCode> {
        if let Some(code) = self.table.cache.lock().get(hash) {
            return Some(code.clone());
        }
        let code = AnalyzedCode::new(&self.table.read_code(self.index, hash)?);
        self.table.cache.lock().insert(*hash, code.clone());
        Some(code)
    }
}
