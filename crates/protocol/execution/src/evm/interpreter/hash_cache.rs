//! Recent Keccak hashes of 64 bytes. A contract derives the same slot of a mapping several times in one transaction.

use std::cell::RefCell;
use std::hash::BuildHasher;

use alloy_primitives::{U256, keccak256};
use foldhash::fast::FixedState;

/// About 100 kB for each thread that runs contracts.
const ENTRY_COUNT: usize = 1024;

type Entry = Option<([u8; 64], U256)>;

thread_local! {
    /// An input has one possible index, so inputs that collide cost one hash each, as they do without a cache.
    static ENTRIES: RefCell<Vec<Entry>> = RefCell::new(vec![None; ENTRY_COUNT]);
}

/// Returns the Keccak-256 hash of `input`.
#[inline(never)]
pub fn compute_hash(input: &[u8; 64]) -> U256 {
    let index = FixedState::default().hash_one(input) as usize % ENTRY_COUNT;
    ENTRIES.with_borrow_mut(|entries| match &mut entries[index] {
        Some((cached_input, hash)) if cached_input == input => *hash,
        entry => entry.insert((*input, keccak256(input).into())).1,
    })
}
