//! Tells from a hash that a transaction has not been finalized recently, so that it may be refused unchecked.
//!
//! An application that reads a refusal of its finalized bytes signs the payment again, and pays twice. A false positive
//! only costs a signature check. See `journal/bugs/PAY-51-old-bytes-in-a-backlog.md`.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use interlane_execution::ChainBlock;
use interlane_primitives::Hash;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::ChainPool;
use crate::chain::{MAX_ENTRIES_PER_LOCK, iter_hashes};

/// The words of one generation, which take 16 MiB.
const WORD_COUNT: usize = if cfg!(test) { 1 << 17 } else { 1 << 21 };
/// With 12 bits for each hash, a full generation has 1% of false positives.
pub(super) const GENERATION_LENGTH: usize = WORD_COUNT * u64::BITS as usize / 12;
const BITS_PER_HASH: usize = 5;
/// Older blocks are not read from the history. A deferred transaction is dropped after the same time.
const MAX_READ_BLOCK_AGE_MS: u64 = 600_000;

/// A blocked Bloom filter of at least the last [`GENERATION_LENGTH`] finalized hashes of all chains.
pub(crate) struct FinalizedFilter {
    /// The newer one first.
    generations: [Vec<u64>; 2],
    hash_count: usize,
}

impl Default for FinalizedFilter {
    fn default() -> Self {
        Self { generations: [(); 2].map(|()| vec![0; WORD_COUNT]), hash_count: 0 }
    }
}

/// Returns the index of the word of `hash`, and its bits in that word.
fn locate_bits(hash: &Hash) -> (usize, u64) {
    let index = u32::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")) as usize % WORD_COUNT;
    (index, hash.iter().rev().take(BITS_PER_HASH).fold(0, |bits, byte| bits | 1 << (byte % 64)))
}

impl FinalizedFilter {
    pub fn insert_hash(&mut self, hash: &Hash) {
        if self.hash_count == GENERATION_LENGTH {
            self.generations[1] = std::mem::replace(&mut self.generations[0], vec![0; WORD_COUNT]);
            self.hash_count = 0;
        }
        let (index, bits) = locate_bits(hash);
        self.generations[0][index] |= bits;
        self.hash_count += 1;
    }

    pub fn may_contain(&self, hash: &Hash) -> bool {
        let (index, bits) = locate_bits(hash);
        self.generations.iter().any(|words| words[index] & bits == bits)
    }
}

#[derive(Default)]
struct BlockNumbers {
    /// The block after the newest one that the filter has or `unread` covers. Absent until either is known.
    next: Option<u64>,
    /// Covers the blocks that were finalized before the start, or skipped by a snapshot.
    unread: Range<u64>,
}

impl BlockNumbers {
    /// Marks the blocks from `next` up to `end` as unread.
    fn skip_to(&mut self, end: u64) {
        let next = self.next.unwrap_or(1);
        if next < end {
            self.unread = if self.unread.is_empty() { next } else { self.unread.start }..end;
        }
        self.next = Some(next.max(end));
    }
}

/// Which of one chain's finalized blocks are in the filter.
#[derive(Default)]
pub(crate) struct FilterCoverage {
    numbers: Mutex<BlockNumbers>,
    read_requested: Notify,
}

fn insert_block(filter: &RwLock<FinalizedFilter>, block: &ChainBlock) {
    for receipts in block.receipts.chunks(MAX_ENTRIES_PER_LOCK) {
        let mut filter = filter.write();
        iter_hashes(receipts).for_each(|hash| filter.insert_hash(hash));
    }
}

impl ChainPool {
    pub(crate) fn record_finalized_hashes(&self, block: &ChainBlock) {
        insert_block(&self.context.finalized_filter, block);
        let mut numbers = self.overload.coverage.numbers.lock();
        numbers.skip_to(block.header.number);
        numbers.next = numbers.next.max(Some(block.header.number + 1));
    }

    /// Returns for each of `hashes` whether it may have been finalized. That is so for all while the filter lacks
    /// blocks, whose reading this starts.
    pub(super) fn match_finalized_hashes(&self, hashes: &[Hash]) -> Vec<bool> {
        let coverage = &self.overload.coverage;
        if coverage.numbers.lock().next.is_none()
            && let Ok((finalized, _)) = self.source.get_admission_states()
        {
            coverage.numbers.lock().skip_to(finalized.header().number + 1);
        }
        if !coverage.numbers.lock().unread.is_empty() {
            coverage.read_requested.notify_one();
            return vec![true; hashes.len()];
        }
        let filter = self.context.finalized_filter.read();
        hashes.iter().map(|hash| filter.may_contain(hash)).collect()
    }

    /// Adds the unread blocks to the filter, from the newest one, once a refusal has needed them.
    pub(crate) async fn run_filter_reads(self: &Arc<Self>) -> Infallible {
        let coverage = &self.overload.coverage;
        loop {
            coverage.read_requested.notified().await;
            let unread = coverage.numbers.lock().unread.clone();
            let min_timestamp_ms = self.context.source.get_base_timestamp_ms().saturating_sub(MAX_READ_BLOCK_AGE_MS);
            let (chain, numbers) = (self.clone(), unread.clone().rev());
            let read_blocks = move || {
                (numbers.map_while(|number| chain.source.read_finalized_block(number)))
                    .take_while(|block| block.header.timestamp_ms >= min_timestamp_ms)
                    .for_each(|block| insert_block(&chain.context.finalized_filter, &block));
            };
            self.context.runtime.run_blocking(read_blocks).await;
            let mut numbers = coverage.numbers.lock();
            numbers.unread.start = numbers.unread.start.max(unread.end);
        }
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::keccak256;

    use super::*;

    #[test]
    fn two_full_generations_have_no_false_negative_and_under_3_percent_of_false_positives() {
        let (mut filter, create_hash) = (FinalizedFilter::default(), |index: usize| keccak256(index.to_le_bytes()));
        (0..2 * GENERATION_LENGTH).for_each(|index| filter.insert_hash(&create_hash(index)));
        let count_matches =
            |start| (start..start + 10_000).filter(|&index| filter.may_contain(&create_hash(index))).count();
        assert_eq!([0, GENERATION_LENGTH].map(count_matches), [10_000; 2]);
        assert!(count_matches(2 * GENERATION_LENGTH) < 300);
    }
}
