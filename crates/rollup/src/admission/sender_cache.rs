//! The senders of recently executed transactions that clients are likely to send again.
//!
//! After a long delay, most submissions are retries of executed transactions. Recovering their senders again would
//! take the capacity that new transactions need, and so cause further retries.

use interlane_execution::{ChainBlock, Origin};
use interlane_primitives::{Address, Hash};
use quick_cache::sync::Cache;

/// About 50 MiB when full.
const CAPACITY: usize = 500_000;

/// Shared by the chains of a process. A transaction's hash covers its signature and its chain id.
pub(crate) struct SenderCache(Cache<Hash, Address>);

impl Default for SenderCache {
    fn default() -> Self {
        Self(Cache::new(CAPACITY))
    }
}

impl SenderCache {
    pub fn insert_block(&self, block: &ChainBlock) {
        for receipt in &block.receipts {
            if let Origin::Transaction(transaction) = &receipt.origin {
                self.0.insert(transaction.hash, transaction.sender);
            }
        }
    }

    pub fn find_sender(&self, raw: &[u8]) -> Option<Address> {
        self.0.get(&alloy_primitives::keccak256(raw))
    }
}
