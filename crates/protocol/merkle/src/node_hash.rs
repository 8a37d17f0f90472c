//! The hash of a node of an index tree or a mountain range.

use interlane_primitives::Hash;
use sha2::{Digest, Sha256};

/// The first byte of a node's preimage. Other protocol hashes start with the protocol version, which is below these.
#[derive(Clone, Copy)]
pub(crate) enum NodeTag {
    IndexBranch = 0x80,
    RangeBranch = 0x81,
    RangeRoot = 0x82,
}

/// Returns `SHA-256(tag || left || right)`.
pub(crate) fn hash_node(tag: NodeTag, left: &Hash, right: &Hash) -> Hash {
    Hash::new(Sha256::new().chain_update([tag as u8]).chain_update(left).chain_update(right).finalize().into())
}
