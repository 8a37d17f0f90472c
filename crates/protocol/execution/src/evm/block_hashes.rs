//! `BLOCKHASH` costs 20 gas, which pays for no read of the trie, so a block reads each hash at most once.

use interlane_primitives::Hash;

use crate::layout::BLOCK_HASH_COUNT;

/// The loaded entries of one state's ring buffer of block hashes. It allocates at its first use.
#[derive(Default)]
pub struct BlockHashCache(Vec<Option<Hash>>);

impl BlockHashCache {
    /// Returns the entry for block `number`, from `read_hash` if it is not loaded.
    pub fn get_or_read(&mut self, number: u64, read_hash: impl FnOnce() -> Hash) -> Hash {
        self.0.resize(BLOCK_HASH_COUNT as usize, None);
        *self.0[(number % BLOCK_HASH_COUNT) as usize].get_or_insert_with(read_hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_recent_hash_is_read_once() {
        let (mut cache, mut read_count) = (BlockHashCache::default(), 0);
        for number in (1000..1000 + BLOCK_HASH_COUNT).cycle().take(2000) {
            let expected = Hash::left_padding_from(&number.to_be_bytes());
            let read_hash = || {
                read_count += 1;
                expected
            };
            assert_eq!(cache.get_or_read(number, read_hash), expected);
        }
        assert_eq!(read_count, BLOCK_HASH_COUNT);
    }
}
