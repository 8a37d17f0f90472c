//! Keccak-256 of many messages, in the SIMD lanes of the `keccak` crate's permutation.

use alloy_primitives::{B256, keccak256};
use keccak::{Backend, BackendClosure, Keccak, ParState1600, State1600};

/// Bytes that one permutation absorbs.
const RATE_BYTES: usize = 136;

/// Returns the Keccak-256 hash of each of `messages`.
pub fn compute_keccak_hashes(messages: &[&[u8]]) -> Vec<B256> {
    let mut hashes = vec![B256::ZERO; messages.len()];
    Keccak::new().with_backend(Sponges { messages, hashes: &mut hashes });
    hashes
}

struct Sponges<'a> {
    messages: &'a [&'a [u8]],
    hashes: &'a mut [B256],
}

impl BackendClosure for Sponges<'_> {
    /// Messages with equal numbers of blocks share their permutations.
    fn call_once<B: Backend>(self) {
        let (permute_states, lane_count) = (B::get_par_f1600(), ParState1600::<B>::default().len());
        let count_blocks = |index: usize| self.messages[index].len() / RATE_BYTES + 1;
        let mut indexes = Vec::from_iter(0..self.messages.len());
        indexes.sort_unstable_by_key(|&index| count_blocks(index));
        let runs = indexes.chunk_by(|&left, &right| count_blocks(left) == count_blocks(right));
        for group in runs.flat_map(|run| run.chunks(lane_count)) {
            if let [index] = *group {
                self.hashes[index] = keccak256(self.messages[index]);
                continue;
            }
            let mut states = ParState1600::<B>::default();
            for block_index in 0..count_blocks(group[0]) {
                for (state, &index) in states.iter_mut().zip(group) {
                    absorb_block(state, &self.messages[index][block_index * RATE_BYTES..]);
                }
                permute_states(&mut states);
            }
            for (state, &index) in states.iter().zip(group) {
                let words: [_; 4] = std::array::from_fn(|word_index| state[word_index].to_le_bytes());
                self.hashes[index] = B256::from_slice(words.as_flattened());
            }
        }
    }
}

/// Absorbs the first block of `remainder`, with the padding if it is shorter than a block.
fn absorb_block(state: &mut State1600, remainder: &[u8]) {
    let block = remainder.first_chunk::<RATE_BYTES>().copied().unwrap_or_else(|| {
        let mut padded = [0; RATE_BYTES];
        padded[..remainder.len()].copy_from_slice(remainder);
        padded[remainder.len()] = 0x01;
        padded[RATE_BYTES - 1] |= 0x80;
        padded
    });
    for (word, bytes) in state.iter_mut().zip(block.as_chunks().0) {
        *word ^= u64::from_le_bytes(*bytes);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn hashes_match_the_scalar_implementation_at_every_length_and_count() {
        let mut rng = StdRng::seed_from_u64(1);
        let bytes = Vec::from_iter((0..8 * RATE_BYTES).map(|_| rng.random::<u8>()));
        let mut messages = Vec::from_iter((0..=4 * RATE_BYTES).map(|length| &bytes[length..2 * length]));
        messages.shuffle(&mut rng);
        for count in (0..40).chain([messages.len()]) {
            let expected = Vec::from_iter(messages[..count].iter().map(keccak256));
            assert_eq!(compute_keccak_hashes(&messages[..count]), expected, "{count} messages");
        }
    }
}
