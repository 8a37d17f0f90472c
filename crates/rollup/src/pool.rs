//! Shares one chain's [`Mempool`] between admission, submission and execution.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use interlane_execution::{ChainBlock, Origin, Receipt};
use interlane_primitives::{Address, ChainId, Hash};
use interlane_runtime::Instant;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use crate::context::{NodeContext, wait_until};
use crate::mempool::{Mempool, PoolLimits};
use crate::submission::SubmissionQueue;

/// I/O threads, which all chains share, also take the pool's lock.
const MAX_REMOVALS_PER_LOCK: usize = 512;

pub(crate) struct ChainPool {
    id: ChainId,
    mempool: Mutex<Mempool>,
    submissions: Arc<SubmissionQueue>,
    block_executed: Notify,
}

impl ChainPool {
    pub fn new(
        node: &NodeContext,
        id: ChainId,
        submissions: Arc<SubmissionQueue>,
        total_gapped_bytes: Arc<AtomicUsize>,
    ) -> Self {
        let limits = PoolLimits {
            capacity_bytes: node.config.pool_capacity_bytes,
            resubmit_timeout: Duration::from_millis(750) + 3 * node.parameters.block_time(),
            gap_timeout: Duration::from_secs(180) + 8 * node.parameters.finality_wait(),
        };
        let mempool = Mutex::new(Mempool::new(limits, total_gapped_bytes));
        Self { id, mempool, submissions, block_executed: Notify::new() }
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
        self.update(|mempool| mempool.apply_executed(iter_nonces(&block.receipts), executed_at));
        self.block_executed.notify_waiters();
    }

    pub fn apply_finalized(&self, block: &ChainBlock) {
        for receipts in block.receipts.chunks(MAX_REMOVALS_PER_LOCK) {
            self.mempool.lock().apply_finalized(iter_nonces(receipts));
        }
    }

    /// Drops every transaction of a chain that has stopped.
    pub fn clear(&self) {
        self.mempool.lock().clear();
        self.block_executed.notify_waiters();
    }

    /// Waits until each of `hashes` has been executed or has left the pool.
    pub async fn wait_for_execution(&self, hashes: &[Hash]) {
        let mut hashes = hashes.iter().peekable();
        let find_end = || {
            let mempool = self.mempool.lock();
            while hashes.next_if(|hash| !mempool.is_unexecuted(hash)).is_some() {}
            hashes.peek().is_none().then_some(())
        };
        wait_until(&self.block_executed, find_end).await;
    }
}

/// Returns the sender and nonce of each executed transaction.
fn iter_nonces(receipts: &[Receipt]) -> impl DoubleEndedIterator<Item = (Address, u64)> {
    receipts.iter().filter_map(|receipt| match &receipt.origin {
        Origin::Transaction(transaction) => Some((transaction.sender, transaction.nonce)),
        Origin::Message { .. } | Origin::Return { .. } | Origin::Issuance(_) => None,
    })
}
