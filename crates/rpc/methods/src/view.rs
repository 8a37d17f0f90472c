//! One finalized state of a chain, with the history up to it.

use std::cell::OnceCell;
use std::sync::Arc;

use interlane_execution::{ChainBlock, ChainState, Origin, Transaction};
use interlane_history::{ChainHistory, HistoryError};
use interlane_primitives::{Address, ChainId, Hash};
use interlane_rollup::ChainHandle;
use interlane_rpc_types::ErrorCode;
use parking_lot::{Mutex, RwLock};

use crate::Config;
use crate::chain::Node;
use crate::error::{Result, RpcError};
use crate::interlane::OutboxIndex;
use crate::receipt_index::ReceiptIndex;
use crate::recent_index::{ReceiptSummary, RecentIndex};

/// A chain's history, for the duration of one query.
pub struct HistoryReader {
    history: ChainHistory,
    initial_earliest_number: u64,
    initial_backfill_version: Option<u64>,
}

impl HistoryReader {
    pub fn new(history: ChainHistory) -> Self {
        let initial_backfill_version = history.get_backfill_version();
        Self { initial_earliest_number: history.get_earliest_number(), initial_backfill_version, history }
    }

    /// Returns whether a backfill can have added old blocks since the start of this query.
    fn may_have_gained_blocks(&self) -> bool {
        self.initial_backfill_version.is_none() || self.initial_backfill_version != self.history.get_backfill_version()
    }

    /// Returns the block from which the history has been complete for every read of this query. During a query, a
    /// backfill can add blocks that an earlier read missed, and pruning can remove blocks.
    pub fn get_earliest_number(&self) -> u64 {
        self.initial_earliest_number.max(self.history.get_earliest_number())
    }

    /// Checks that no block from `number` on is missing. Block 0 has no receipts, so it does not count.
    pub fn check_retained(&self, number: u64) -> Result<()> {
        match self.get_earliest_number() {
            earliest if number.max(1) < earliest => Err(HistoryError::BlockPruned { number, earliest }.into()),
            _ => Ok(()),
        }
    }
}

impl std::ops::Deref for HistoryReader {
    type Target = ChainHistory;

    fn deref(&self) -> &ChainHistory {
        &self.history
    }
}

/// What the server keeps in memory to find one chain's receipts and messages.
#[derive(Default)]
pub struct Indexes {
    receipts: Mutex<ReceiptIndex>,
    pub recent: RwLock<RecentIndex>,
    pub outbox: Mutex<OutboxIndex>,
}

/// A block, and the index of a receipt in it.
type LocatedReceipt = (Arc<ChainBlock>, usize);

fn scan_block(block: Arc<ChainBlock>, hash: Hash) -> Option<LocatedReceipt> {
    let index = block.receipts.iter().position(|receipt| receipt.hash == hash)?;
    Some((block, index))
}

/// What one query reads. History can be ahead of `state`, and a view ignores those blocks, so a client that has seen a
/// receipt also sees its effects under `latest`.
pub struct View {
    pub node: Arc<Node>,
    pub handle: ChainHandle,
    pub state: ChainState,
    pub history: HistoryReader,
    pub indexes: Arc<Indexes>,
    /// Whether the query runs on a thread that may wait for the disk.
    pub allows_blocking: bool,
    /// Read at the first use.
    pub speculative_blocks: OnceCell<Vec<Arc<ChainBlock>>>,
}

impl View {
    pub fn chain_id(&self) -> ChainId {
        self.handle.id()
    }

    pub fn number(&self) -> u64 {
        self.state.header().number
    }

    pub fn config(&self) -> &Config {
        &self.node.config
    }

    /// Precedes each read of the disk in a query that [`crate::chain::Chain::query_in_memory`] may run.
    pub fn check_blocking(&self) -> Result<()> {
        if self.allows_blocking { Ok(()) } else { Err(RpcError::describe_blocking()) }
    }

    /// Returns `result`, that of a lookup of `hash`, unless it is `None` and a block that this node lacks may hold `hash`.
    pub fn confirm_lookup<T>(&self, hash: Hash, result: Option<T>) -> Result<Option<T>> {
        let earliest = self.history.get_earliest_number();
        if result.is_some()
            || earliest == 1
            || self.has_unused_nonce(hash)
            || self.find_pending_receipt(hash).is_some()
            // A message's id is no transaction's hash. But the lookup can have missed this message, if its block is new.
            || (self.find_all(hash)?.message.is_some() && !self.history.may_have_gained_blocks())
        {
            return Ok(result);
        }
        let message =
            format!("pruned history unavailable: {hash} is unknown, and this node lacks blocks below {earliest}");
        Err(RpcError::new(ErrorCode::PrunedHistory, message))
    }

    /// Returns whether a finalized block has used `nonce` of `sender`.
    pub fn is_nonce_used(&self, sender: Address, nonce: u64) -> bool {
        nonce < self.state.get_account(sender).nonce
    }

    /// Returns whether the pool holds the transaction with `hash`, and no finalized block has used its nonce.
    pub fn has_unused_nonce(&self, hash: Hash) -> bool {
        let pooled = self.handle.get_pool_transaction(&hash);
        pooled.is_some_and(|transaction| !self.is_nonce_used(transaction.sender, transaction.nonce))
    }

    /// Returns whether the receipt with `hash` needs only ordering and finality, and no lower nonce.
    pub fn is_submitted(&self, hash: Hash) -> bool {
        match self.handle.get_pool_transaction(&hash) {
            Some(pooled) => {
                self.handle.get_pending_nonce(pooled.sender).is_ok_and(|next_nonce| pooled.nonce < next_nonce)
            }
            None => self.find_pending_receipt(hash).is_some(),
        }
    }

    /// Returns the summary of the finalized receipt with `hash`.
    pub fn find_summary(&self, hash: Hash) -> Result<Option<ReceiptSummary>> {
        // Clients poll for pending transactions, whose unused nonce saves the search.
        if self.has_unused_nonce(hash) {
            if !self.indexes.recent.read().record_use() {
                self.find_recent(hash);
            }
            return Ok(None);
        }
        let recent = self.find_recent(hash);
        Ok(self.complete_lookup(hash, recent)?.receipt.filter(|summary| summary.block_number <= self.number()))
    }

    /// Returns the block and index of the finalized receipt with `hash`.
    pub fn find_receipt(&self, hash: Hash) -> Result<Option<LocatedReceipt>> {
        let Some(ReceiptSummary { block_number, index, .. }) = self.find_summary(hash)? else { return Ok(None) };
        let block = match self.history.get_unsynced_block(block_number) {
            Some((_, block)) => Some(block),
            None => self.check_blocking().and_then(|()| Ok(self.history.get_block(block_number)?))?,
        };
        Ok(block.map(|block| (block, index as usize)))
    }

    /// Returns the block and index of the receipt with `hash`, if it is after this view's block.
    pub fn find_pending_receipt(&self, hash: Hash) -> Option<LocatedReceipt> {
        // A block enters the history before it leaves the speculative ones, so this order misses none.
        let speculative =
            self.find_speculative_receipt(hash).filter(|(block, index)| block.receipts[*index].hash == hash);
        speculative.or_else(|| self.iter_newer_blocks().find_map(|block| scan_block(block, hash)))
    }

    /// Returns the blocks that have been finalized since this view was made.
    pub fn iter_newer_blocks(&self) -> impl Iterator<Item = Arc<ChainBlock>> {
        (self.number() + 1..=self.history.get_latest_number())
            .filter_map(|number| self.history.get_block(number).ok()?)
    }

    /// Returns a speculative receipt that may have `hash`, or may have sent the message with that id.
    pub fn find_speculative_receipt(&self, hash: Hash) -> Option<LocatedReceipt> {
        let blocks = self.speculative_blocks.get_or_init(|| {
            let blocks = self.handle.list_pending_blocks();
            self.indexes.receipts.lock().update_blocks(&blocks);
            blocks
        });
        let (number, index) = self.indexes.receipts.lock().get_location(hash)?;
        let block = blocks.iter().find(|block| block.header.number == number && index < block.receipts.len())?;
        Some((block.clone(), index))
    }

    /// Returns the transaction with `hash` from the node's pool or from a speculative block.
    pub fn find_pending_transaction(&self, hash: Hash) -> Option<Arc<Transaction>> {
        self.handle.get_pool_transaction(&hash).or_else(|| {
            let (block, index) = self.find_pending_receipt(hash)?;
            match &block.receipts[index].origin {
                Origin::Transaction(transaction) => Some(transaction.clone()),
                _ => None,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use interlane_execution::BlockHeader;
    use interlane_history::{HashedReceipts, History, ReplayedBlock};
    use interlane_primitives::{Hashable, NetworkId};
    use interlane_runtime::{Runtime, RuntimeConfig};

    use super::*;

    #[tokio::test]
    async fn a_query_that_spans_the_end_of_a_backfill_reports_the_blocks_that_it_missed() {
        let directory = tempfile::tempdir().unwrap();
        let [data_directory, key_directory] = ["data", "keys"].map(|name| directory.path().join(name));
        let runtime = Runtime::new(RuntimeConfig { data_directory, key_directory }).unwrap();
        let history = History::open(&runtime, NetworkId::default()).unwrap();
        let chain = history.open_chain(BlockHeader::default(), Hash::ZERO).unwrap();
        let header = BlockHeader { number: 1, ..BlockHeader::default() };
        let block = Arc::new(ChainBlock { header, hash: header.compute_hash(), receipts: vec![], skipped: vec![] });
        chain.import_snapshot(header, Hash::ZERO, &HashedReceipts::default(), Vec::new(), &Default::default()).unwrap();

        let spanning_query = HistoryReader::new(chain.clone());
        assert_eq!(spanning_query.find_blocks_by_hash(block.hash, 1).unwrap(), []);
        chain
            .insert_replayed_blocks(
                &[ReplayedBlock { block: block.clone(), outbox: Vec::new(), commitment: None }],
                0,
                0,
            )
            .unwrap();
        assert_eq!(spanning_query.check_retained(1).unwrap_err().0.code(), ErrorCode::PrunedHistory as i32);

        let later_query = HistoryReader::new(chain);
        assert_eq!(later_query.find_blocks_by_hash(block.hash, 1).unwrap(), [block]);
        later_query.check_retained(1).unwrap();
    }
}
