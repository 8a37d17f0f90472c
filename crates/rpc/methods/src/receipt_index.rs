//! Locates the receipts and the queued messages of speculative blocks.
//!
//! Without it, each poll scans those blocks. See `journal/decisions/rpc-server.md`.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use interlane_execution::ChainBlock;
use interlane_primitives::Hash;

/// Finalized blocks whose entries survive an eviction, for queries that have an older list of speculative blocks.
const RETAINED_BLOCKS: u64 = 4;
const MIN_EVICTION_LENGTH: usize = 1024;

/// The block number and index of each receipt, by its hash and its messages' ids, that a query has seen in a speculative block. A reorg can have replaced
/// that block, so callers check the location.
#[derive(Default)]
pub(crate) struct ReceiptIndex {
    locations: HashMap<Hash, (u64, usize)>,
    /// The speculative blocks of the last update, all of whose entries are current.
    block_hashes: HashSet<Hash>,
    eviction_length: usize,
}

impl ReceiptIndex {
    /// Adds those of the speculative `blocks` that are new.
    pub fn update_blocks(&mut self, blocks: &[Arc<ChainBlock>]) {
        if blocks.iter().all(|block| self.block_hashes.contains(&block.hash)) {
            return;
        }
        for block in blocks.iter().filter(|block| !self.block_hashes.contains(&block.hash)) {
            for (index, receipt) in block.receipts.iter().enumerate() {
                let hashes = receipt.sent_messages.iter().map(|sent| sent.id).chain([receipt.hash]);
                self.locations.extend(hashes.map(|hash| (hash, (block.header.number, index))));
            }
        }
        self.block_hashes = blocks.iter().map(|block| block.hash).collect();
        if self.locations.len() > self.eviction_length {
            self.locations.retain(|_, (number, _)| *number + RETAINED_BLOCKS >= blocks[0].header.number);
            self.eviction_length = MIN_EVICTION_LENGTH.max(2 * self.locations.len());
            self.locations.shrink_to(self.eviction_length);
        }
    }

    pub fn get_location(&self, hash: Hash) -> Option<(u64, usize)> {
        self.locations.get(&hash).copied()
    }
}

#[cfg(test)]
mod tests {
    use interlane_execution::{BlockHeader, Origin, Receipt};
    use interlane_primitives::hash_value;

    use super::*;

    fn create_block(number: u64, receipt_ids: &[u64]) -> Arc<ChainBlock> {
        let create_receipt = |id| Receipt {
            hash: hash_value("receipt", id),
            origin: Origin::Message { id: Hash::ZERO, message: Box::default(), return_reason: None },
            is_success: true,
            gas_used: 0,
            logs: Vec::new(),
            revert_data: Default::default(),
            sent_messages: Vec::new(),
        };
        let (header, hash) =
            (BlockHeader { number, ..Default::default() }, hash_value("block", &(number, receipt_ids)));
        Arc::new(ChainBlock {
            header,
            hash,
            receipts: receipt_ids.iter().map(create_receipt).collect(),
            skipped: vec![],
        })
    }

    #[test]
    fn follows_reorgs_and_stays_bounded() {
        let mut index = ReceiptIndex::default();
        let original = vec![create_block(1, &[7])];
        let replacement = vec![create_block(1, &[]), create_block(2, &[8, 7])];
        for (blocks, expected) in [(&original, (1, 0)), (&replacement, (2, 1)), (&original, (1, 0))] {
            index.update_blocks(blocks);
            assert_eq!(index.get_location(hash_value("receipt", &7u64)), Some(expected));
        }
        for number in 10..5000 {
            index.update_blocks(&[create_block(number - 1, &[number - 1]), create_block(number, &[number])]);
            assert_eq!(index.get_location(hash_value("receipt", &(number - 1))), Some((number - 1, 0)));
        }
        assert!(index.locations.len() <= MIN_EVICTION_LENGTH);
    }
}
