//! Shares one chain's [`Mempool`] between admission, submission and execution.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_execution::{ChainBlock, ExecutedBlock, Origin, Receipt, Transaction};
use interlane_primitives::{ChainId, Parameters};
use interlane_runtime::Instant;
use parking_lot::{Mutex, MutexGuard};

use crate::context::NodeContext;
use crate::mempool::{Mempool, PoolLimits, SharedPoolState};
use crate::submission::SubmissionQueue;

/// I/O threads, which all chains share, also take the pool's lock.
const MAX_REMOVALS_PER_LOCK: usize = 512;

/// Returns how long a batcher has to get a transaction ordered.
pub(crate) fn compute_resubmit_timeout(parameters: &Parameters) -> Duration {
    Duration::from_millis(750) + 3 * parameters.block_time()
}

pub(crate) struct ChainPool {
    id: ChainId,
    mempool: Mutex<Mempool>,
    submissions: Arc<SubmissionQueue>,
    /// By number: the finalized blocks that [`Self::apply_finalized`] has not finished.
    finalized_blocks: Mutex<BTreeMap<u64, Arc<ChainBlock>>>,
}

impl ChainPool {
    pub fn new(
        node: &NodeContext,
        id: ChainId,
        submissions: Arc<SubmissionQueue>,
        shared: Arc<SharedPoolState>,
    ) -> Self {
        let limits = PoolLimits {
            capacity_bytes: node.config.pool_capacity_bytes,
            resubmit_timeout: compute_resubmit_timeout(&node.parameters),
            deferral_timeout: Duration::from_millis(750) + node.parameters.finality_wait(),
            gap_timeout: node.config.gap_timeout,
        };
        let mempool = Mutex::new(Mempool::new(limits, shared));
        Self { id, mempool, submissions, finalized_blocks: Mutex::default() }
    }

    /// Locks the pool for reading. Changes go through [`Self::update`].
    pub fn lock(&self) -> MutexGuard<'_, Mempool> {
        self.mempool.lock()
    }

    /// Changes the pool, and schedules the submission of whatever that released.
    pub fn update<T>(&self, update: impl FnOnce(&mut Mempool) -> T) -> T {
        let mut mempool = self.mempool.lock();
        let result = update(&mut mempool);
        if mempool.get_oldest_outgoing_time().is_some() {
            self.submissions.push_chain(self.id);
        }
        result
    }

    pub fn apply_executed(&self, block: &ChainBlock, executed_at: Instant) {
        let nonces = iter_transactions(&block.receipts).map(|transaction| (transaction.sender, transaction.nonce));
        self.update(|mempool| mempool.apply_executed(nonces, executed_at));
    }

    pub fn apply_finalized(&self, block: &ChainBlock) {
        for receipts in block.receipts.chunks(MAX_REMOVALS_PER_LOCK) {
            self.mempool.lock().apply_finalized(iter_transactions(receipts));
        }
        self.finalized_blocks.lock().remove(&block.header.number);
    }

    /// Records that a call of [`Self::apply_finalized`] with `block` will follow.
    pub fn queue_finalized(&self, block: Arc<ChainBlock>) {
        self.finalized_blocks.lock().insert(block.header.number, block);
    }

    /// Applies the queued blocks now if space is short, so that their transactions cause no refusal.
    pub fn reclaim_finalized(&self) {
        let blocks = Vec::from_iter(self.finalized_blocks.lock().values().cloned());
        if !blocks.is_empty() && self.lock().is_half_full() {
            blocks.iter().for_each(|block| self.apply_finalized(block));
        }
    }

    /// Records the transactions of the finalized, forced `block` that had no effect. No pool submits them again.
    pub fn record_skipped(&self, ExecutedBlock { block, state, .. }: &ExecutedBlock) {
        // One with a used nonce may have executed in any earlier block, whichever check it has failed in this one.
        for transaction in block.skipped.iter().map(|skipped| &skipped.transaction) {
            if transaction.nonce >= state.get_account(transaction.sender).nonce {
                self.mempool.lock().record_skipped(transaction, block.header.number);
            }
        }
    }

    /// Drops every transaction of a chain that has stopped.
    pub fn clear(&self) {
        self.mempool.lock().clear();
    }
}

fn iter_transactions(receipts: &[Receipt]) -> impl DoubleEndedIterator<Item = &Transaction> {
    receipts.iter().filter_map(|receipt| match &receipt.origin {
        Origin::Transaction(transaction) => Some(&**transaction),
        Origin::Message { .. } | Origin::Return { .. } | Origin::Issuance(_) => None,
    })
}
