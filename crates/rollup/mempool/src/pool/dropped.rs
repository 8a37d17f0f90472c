//! Remembers the transactions that left a pool without executing, so that their status can say so.

use interlane_execution::Transaction;
use interlane_primitives::{Address, ChainId, Hash};

use crate::generations::Generations;

/// The records of one generation. Each count fills a hash table exactly, of 58 MiB and of 7 MiB.
const GENERATION_LENGTH: usize = 7 << 17;
const REPLACED_GENERATION_LENGTH: usize = 7 << 14;

/// Why a transaction left the pool without executing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropCause {
    /// Its nonce gap stayed open for too long, or its rollup took no forced item for as long.
    Expired,
    /// The gapped transactions were at their limit, and its sender had the most. Or the pool was full, and another
    /// paid more. Or it was provisional and withdrawn.
    Evicted,
    /// It was gapped or outbid before it was sent, and another transaction with its nonce arrived.
    Replaced,
    InsufficientFunds,
    /// The base fee rose above its fee cap.
    Underpriced,
    /// Its nonce is finalized. The pool has not seen it in that block, but may have missed the block.
    NonceUsed,
    /// It was forced into a finalized block, where it was invalid.
    Skipped,
    /// Its chain stopped on this node, or the rollup into which it forces an item is frozen.
    ChainStopped,
}

/// What remains of a dropped transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DroppedTransaction {
    pub sender: Address,
    pub nonce: u64,
    pub cause: DropCause,
    /// The transaction is in no block below this one.
    pub first_block: u64,
}

/// Half of a hash, combined with the chain's id.
type Key = [u64; 2];

fn derive_key(chain: ChainId, hash: &Hash) -> Key {
    let read_word = |offset: usize| u64::from_le_bytes(std::array::from_fn(|index| hash[offset + index]));
    [read_word(0), read_word(8) ^ chain.0]
}

/// The newest drops of all chains of the process.
pub(crate) struct DropLog {
    /// A sender can replace its own transaction for free, which must not displace the other records.
    replaced: Generations<Key, DroppedTransaction>,
    others: Generations<Key, DroppedTransaction>,
}

impl Default for DropLog {
    fn default() -> Self {
        Self { replaced: Generations::new(REPLACED_GENERATION_LENGTH), others: Generations::new(GENERATION_LENGTH) }
    }
}

impl DropLog {
    pub fn record_drop(&mut self, transaction: &Transaction, cause: DropCause, first_block: u64) {
        let Transaction { chain, ref hash, sender, nonce, .. } = *transaction;
        self.insert_record(chain, hash, DroppedTransaction { sender, nonce, cause, first_block });
    }

    pub fn insert_record(&mut self, chain: ChainId, hash: &Hash, record: DroppedTransaction) {
        let records = if record.cause == DropCause::Replaced { &mut self.replaced } else { &mut self.others };
        records.insert_record(derive_key(chain, hash), record);
    }

    pub fn find_drop(&self, chain: ChainId, hash: &Hash) -> Option<DroppedTransaction> {
        let key = derive_key(chain, hash);
        self.others.find_record(&key).or_else(|| self.replaced.find_record(&key))
    }
}
