//! The initial state, and the keys and values of each block.

use clap::ValueEnum;
use interlane_merkle::compare_state_keys;
use interlane_primitives::Hash;
use rand::prelude::*;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// A key's first bits are its index modulo the group count, so that the sorted state is generated group by group.
const GROUP_BITS: u32 = 12;
const GROUP_COUNT: u64 = 1 << GROUP_BITS;
const PARALLEL_GROUP_COUNT: u64 = 8;
const ZIPF_EXPONENT: f64 = 0.99;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Distribution {
    Uniform,
    Zipf,
    /// Keys that are not in the state.
    Insert,
}

pub fn derive_key(index: u64) -> Hash {
    let halves = [0, 1].map(|seed| xxh3_128_with_seed(&index.to_le_bytes(), seed));
    let first_half = u128::from(index % GROUP_COUNT) << (u128::BITS - GROUP_BITS) | halves[0] >> GROUP_BITS;
    Hash::from_slice([first_half, halves[1]].map(u128::to_be_bytes).as_flattened())
}

/// Returns what block `block_number` writes to `key`. It has eight bytes, like a balance of a token with 18 decimals.
pub fn create_value(key: &Hash, block_number: u32) -> Hash {
    Hash::left_padding_from([[0x80 | key[28], key[29], key[30], key[31]], block_number.to_be_bytes()].as_flattened())
}

/// Returns the block number in `value`, if that is a result of [`create_value`] for `key`.
pub fn parse_value(key: &Hash, value: &Hash) -> Option<u32> {
    Some(u32::from_be_bytes(*value.last_chunk()?)).filter(|block_number| create_value(key, *block_number) == *value)
}

/// Returns the sorted entries of block 0.
pub fn generate_entries(key_count: u64) -> impl Iterator<Item = (Hash, Hash)> {
    let generate_group = move |group: u64| {
        let mut keys = Vec::from_iter((group..key_count).step_by(GROUP_COUNT as usize).map(derive_key));
        keys.sort_unstable_by(compare_state_keys);
        keys
    };
    let generate_groups = move |first: u64| -> Vec<_> {
        (first..first + PARALLEL_GROUP_COUNT).into_par_iter().map(generate_group).collect()
    };
    let groups = (0..GROUP_COUNT).step_by(PARALLEL_GROUP_COUNT as usize).flat_map(generate_groups);
    groups.flatten().map(|key| (key, create_value(&key, 0)))
}

/// Returns the distinct results of `draw_count` draws, which depend only on `seed`.
pub fn draw_keys(seed: u64, distribution: Distribution, key_count: u64, draw_count: usize) -> Vec<Hash> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let zipf_sum = (key_count as f64).powf(1.0 - ZIPF_EXPONENT) - 1.0;
    let mut draw_index = || match distribution {
        Distribution::Uniform => rng.random_range(0..key_count),
        // The inverse of the continuous distribution function.
        Distribution::Zipf => (1.0 + rng.random::<f64>() * zipf_sum).powf(1.0 / (1.0 - ZIPF_EXPONENT)) as u64 - 1,
        Distribution::Insert => rng.random_range(key_count..u64::MAX),
    };
    let mut keys = Vec::from_iter((0..draw_count).map(|_| derive_key(draw_index())));
    keys.sort_unstable_by(compare_state_keys);
    keys.dedup();
    keys
}
