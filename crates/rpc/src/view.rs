//! One finalized state of a chain, with the history up to it.

use std::sync::Arc;

use interlane_api::ErrorCode;
use interlane_execution::{ChainBlock, ChainState, Origin, Transaction};
use interlane_history::{ChainHistory, HistoryError};
use interlane_primitives::{ChainId, Hash};
use interlane_rollup::ChainHandle;

use crate::Config;
use crate::chain::Node;
use crate::error::{Result, RpcError};

/// What one query reads. History can be ahead of `state`, and a view ignores those blocks, so a client that has seen a
/// receipt also sees its effects under `latest`.
pub(crate) struct View {
    pub node: Arc<Node>,
    pub handle: ChainHandle,
    pub state: ChainState,
    pub history: ChainHistory,
    /// The history's earliest block when the view was made.
    pub initial_earliest_number: u64,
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

    /// Returns the block from which the history has been complete for every read of this view. During a query, a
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

    /// Returns `result`, that of a lookup of `hash`, unless it is `None` and a block that this node lacks may hold `hash`.
    pub fn confirm_lookup<T>(&self, hash: Hash, result: Option<T>) -> Result<Option<T>> {
        let earliest = self.get_earliest_number();
        // The history is read last, so that a transaction that is finalized meanwhile is found in one of the two.
        if result.is_some()
            || earliest == 1
            || self.find_pending_transaction(hash).is_some()
            || self.history.find_blocks_by_hash(hash, u64::MAX)?.iter().any(|block| block.header.number >= earliest)
        {
            return Ok(result);
        }
        let message =
            format!("pruned history unavailable: {hash} is unknown, and this node lacks blocks below {earliest}");
        Err(RpcError::new(ErrorCode::PrunedHistory, message))
    }

    /// Returns the block and index of the finalized receipt with `hash`.
    pub fn find_receipt(&self, hash: Hash) -> Result<Option<(Arc<ChainBlock>, usize)>> {
        Ok(self.history.find_blocks_by_hash(hash, self.number())?.into_iter().find_map(|block| {
            let index = block.receipts.iter().position(|receipt| receipt.hash == hash)?;
            Some((block, index))
        }))
    }

    /// Returns the transaction with `hash` from the node's pool or from a speculative block.
    pub fn find_pending_transaction(&self, hash: Hash) -> Option<Arc<Transaction>> {
        self.handle.get_pool_transaction(&hash).or_else(|| {
            let blocks = self.handle.list_pending_blocks();
            match &blocks.iter().flat_map(|block| &block.receipts).find(|receipt| receipt.hash == hash)?.origin {
                Origin::Transaction(transaction) => Some(transaction.clone()),
                _ => None,
            }
        })
    }
}
