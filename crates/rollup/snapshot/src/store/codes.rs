//! The contract code of one chain's snapshots, in the key-value store. It only grows, as on a rollup node.

use std::collections::BTreeSet;
use std::io;

use interlane_primitives::{Bytes, ChainId, Hash, codec};
use interlane_runtime::Keyspace;

/// The suffix is the version of the stored format.
pub(super) const KEYSPACE_NAME: &str = "snapshot-code-v1";

/// Its methods block on the disk.
pub(super) struct ChainCodes {
    pub keyspace: Keyspace,
    pub chain: ChainId,
}

impl ChainCodes {
    pub fn read_code(&self, hash: &Hash) -> io::Result<Option<Bytes>> {
        self.keyspace.get(codec::encode(&(self.chain, hash)))
    }

    /// Returns those of `hashes` whose code is not stored, in ascending order.
    pub fn list_missing(&self, hashes: impl Iterator<Item = Hash>) -> io::Result<Vec<Hash>> {
        let check = |hash| self.read_code(&hash).map(|code| code.is_none().then_some(hash)).transpose();
        BTreeSet::from_iter(hashes).into_iter().filter_map(check).collect()
    }

    /// Durably stores `codes`, whose hashes ascend.
    pub fn write_codes(&self, codes: impl Iterator<Item = (Hash, Bytes)>) -> io::Result<()> {
        self.keyspace.ingest_sorted(codes.map(|(hash, code)| Ok((codec::encode(&(self.chain, hash)), Some(code)))))
    }

    /// Returns the manifests all of whose code is stored. The list shares the fate of the code, if the key-value store is lost.
    pub fn read_complete_manifests(&self) -> io::Result<BTreeSet<Hash>> {
        let stored = self.keyspace.get(codec::encode(&self.chain))?;
        Ok(stored.and_then(|bytes| codec::decode(&bytes).ok()).unwrap_or_default())
    }

    pub fn write_complete_manifests(&self, hashes: &BTreeSet<Hash>) -> io::Result<()> {
        self.keyspace.ingest_sorted([Ok((codec::encode(&self.chain), Some(codec::encode(hashes).into())))].into_iter())
    }
}
