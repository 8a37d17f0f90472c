//! Tests of the Merkle structures against reference implementations.

mod index_tree;
mod mountain_range;
mod state_trie;

use interlane_primitives::Hash;
use proptest::test_runner::{Config, RngSeed};
use sha2::{Digest, Sha256};

/// Uses a fixed seed unless `PROPTEST_RNG_SEED` names another.
fn get_seeded_config() -> Config {
    let config = Config { failure_persistence: None, ..Config::default() };
    if config.rng_seed == RngSeed::Random { Config { rng_seed: RngSeed::Fixed(1), ..config } } else { config }
}

fn hash_bytes(bytes: &[u8]) -> Hash {
    Hash::new(Sha256::digest(bytes).into())
}

fn hash_number(number: u64) -> Hash {
    hash_bytes(&number.to_be_bytes())
}

fn hash_tagged(tag: u8, left: Hash, right: Hash) -> Hash {
    hash_bytes(&[&[tag], &left[..], &right[..]].concat())
}
