//! One chain's pending transactions: the node's block events, and the queries of its clients.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_execution::{ChainBlock, ChainState, ExecutedBlock, Origin, Receipt, Transaction};
use interlane_primitives::{Address, ChainId, ChainIndex, Hash};
use interlane_runtime::Instant;
use metrics::gauge;
use parking_lot::{Mutex, MutexGuard};

use crate::admission::Admission;
use crate::context::Context;
use crate::empty_blocks::EmptyBlockTransactions;
use crate::ordering::OrderingWaiters;
use crate::overload::OverloadControl;
use crate::pool::{Pool, PoolLimits};
use crate::price::Price;
use crate::{ChainSource, DroppedTransaction, FeeQuote, NotReady};

/// I/O threads, which all chains share, also take the pool's lock.
pub(crate) const MAX_ENTRIES_PER_LOCK: usize = 512;

/// The pending transactions of one chain.
pub struct ChainPool {
    pub(crate) context: Arc<Context>,
    pub(crate) id: ChainId,
    pub(crate) index: ChainIndex,
    pub(crate) source: Arc<dyn ChainSource>,
    pub(crate) admission: Admission,
    pub(crate) overload: OverloadControl,
    pub(crate) ordering: OrderingWaiters,
    pub(crate) fillers: EmptyBlockTransactions,
    pool: Mutex<Pool>,
    /// By number: the finalized blocks that [`Self::apply_finalized`] has not finished.
    finalized_blocks: Mutex<BTreeMap<u64, Arc<ChainBlock>>>,
}

impl ChainPool {
    pub(crate) fn new(context: Arc<Context>, id: ChainId, index: ChainIndex, source: Arc<dyn ChainSource>) -> Self {
        let limits = PoolLimits {
            capacity_bytes: context.config.pool_capacity_bytes,
            resubmit_timeout: context.compute_resubmit_timeout(),
            deferral_timeout: Duration::from_millis(750) + context.config.genesis.parameters.finality_wait(),
            gap_timeout: context.config.gap_timeout,
        };
        let pool = Mutex::new(Pool::new(limits, context.shared_pool_state.clone()));
        let (admission, ordering, fillers, finalized_blocks) = Default::default();
        let overload = OverloadControl::new(context.deferred_memory.clone());
        Self { context, id, index, source, admission, overload, ordering, fillers, pool, finalized_blocks }
    }

    /// Locks the pool for reading. Changes go through [`Self::update_pool`].
    pub(crate) fn lock_pool(&self) -> MutexGuard<'_, Pool> {
        self.pool.lock()
    }

    /// Changes the pool, and schedules the submission of whatever that released.
    pub(crate) fn update_pool<T>(&self, update: impl FnOnce(&mut Pool) -> T) -> T {
        let mut pool = self.pool.lock();
        let result = update(&mut pool);
        if pool.has_outgoing() {
            self.context.submissions.push_chain(self.id);
        }
        result
    }

    /// Returns the finalized and the pending state, if the chain is ready.
    pub(crate) fn get_ready_states(&self) -> Result<(ChainState, ChainState), NotReady> {
        self.source.check_ready()?;
        self.source.get_admission_states()
    }

    /// Returns the price after the newest executed block, or the lowest one while the chain has no state.
    pub(crate) fn get_price(&self) -> Price {
        self.source.get_tip_state().map(|state| Price::new(&*self.context.source, state.header())).unwrap_or_default()
    }

    /// Returns the gas prices for a transaction that is sent now.
    pub fn quote_fees(&self) -> Result<FeeQuote, NotReady> {
        self.source.check_ready()?;
        let queued_gas = self.lock_pool().get_queued_gas();
        Ok(self.get_price().compute_quote(queued_gas))
    }

    /// Returns the nonce that follows the pending state and the admitted transactions of `sender`.
    pub fn get_pending_nonce(&self, sender: Address) -> Result<u64, NotReady> {
        let (_, mut state) = self.get_ready_states()?;
        let mut state_nonce = state.get_account(sender).nonce;
        loop {
            let nonce = self.lock_pool().get_pending_nonce(&sender, state_nonce);
            // A transaction that was finalized between the two reads is in neither result.
            let earlier = std::mem::replace(&mut state, self.source.get_admission_states()?.1);
            if earlier.block_hash() == state.block_hash()
                || std::mem::replace(&mut state_nonce, state.get_account(sender).nonce) >= state_nonce
            {
                return Ok(nonce);
            }
        }
    }

    pub fn get_transaction_count(&self) -> usize {
        self.lock_pool().get_transaction_count()
    }

    /// Returns whether the pool has unfinalized transactions, apart from those behind a nonce gap.
    pub fn has_released(&self) -> bool {
        self.lock_pool().has_released()
    }

    /// Returns whether the pool holds the transaction with `hash`, and not behind a nonce gap.
    pub fn is_released(&self, hash: &Hash) -> bool {
        let pool = self.lock_pool();
        pool.get_transaction(hash).is_some_and(|pooled| pool.get_next_nonce(&pooled.sender) > Some(pooled.nonce))
    }

    /// Returns a transaction that this node has admitted and whose nonce is not finalized.
    pub fn get_transaction(&self, hash: &Hash) -> Option<Arc<Transaction>> {
        self.lock_pool().get_transaction(hash).cloned()
    }

    /// Returns the result of [`Self::get_transaction`] for each of `hashes`.
    pub fn list_transactions(&self, hashes: &[Hash]) -> Vec<Option<Arc<Transaction>>> {
        let pool = self.lock_pool();
        hashes.iter().map(|hash| pool.get_transaction(hash).cloned()).collect()
    }

    /// Returns whether the pool holds the transaction with `hash`. If so, no call that is still admitting it withdraws it.
    pub fn acknowledge_transaction(&self, hash: &Hash) -> bool {
        self.lock_pool().acknowledge_transaction(hash)
    }

    /// Returns a transaction that this node will not submit again. It may still have executed through another node.
    pub fn find_dropped(&self, hash: &Hash) -> Option<DroppedTransaction> {
        self.lock_pool().find_dropped(self.id, hash)
    }

    /// Like [`Self::find_dropped`], for a transaction whose nonce a finalized block has used. The pool can still hold
    /// that, because it is pruned after finality is published.
    pub fn find_superseded(&self, hash: &Hash) -> Option<DroppedTransaction> {
        self.lock_pool().find_superseded(self.id, hash)
    }

    /// Records a drop of the transaction with `hash`, which an earlier process had admitted.
    pub fn record_drop(&self, hash: &Hash, record: DroppedTransaction) {
        self.lock_pool().record_drop(self.id, hash, record);
    }

    pub fn record_gauges(&self) {
        let (labels, price) = ([("chain", self.id.to_string())], self.get_price());
        gauge!("interlane_rollup_pool_transactions", &labels).set(self.get_transaction_count() as f64);
        gauge!("interlane_rollup_deferred_transactions", &labels).set(self.overload.get_deferred_count() as f64);
        gauge!("interlane_rollup_base_fee", &labels).set(price.compute_base_fee() as f64);
        gauge!("interlane_rollup_gas_backlog_seconds", &labels).set(price.backlog_ms as f64 / 1000.0);
    }

    /// Releases the transactions whose lower nonces the revocable `block` has used.
    pub fn apply_executed(&self, block: &ChainBlock, executed_at: Instant) {
        for receipts in block.receipts.chunks(MAX_ENTRIES_PER_LOCK) {
            self.overload.apply_executed(iter_hashes(receipts));
        }
        let nonces = iter_transactions(&block.receipts).map(|transaction| (transaction.sender, transaction.nonce));
        // A receipt does not show which authorizations were valid, so their signers' nonces come from the state.
        let authorities = Vec::from_iter(iter_transactions(&block.receipts).flat_map(Transaction::iter_authorities));
        let state = authorities.first().and_then(|_| self.source.get_tip_state());
        let accounts = state.map(|state| state.get_accounts(authorities.iter().copied())).unwrap_or_default();
        let authorized = (authorities.into_iter().zip(accounts))
            .filter_map(|(authority, account)| Some((authority, account.nonce.checked_sub(1)?)));
        self.update_pool(|pool| pool.apply_executed(nonces.chain(authorized), executed_at));
    }

    /// Removes the transactions whose nonces `block` has used.
    pub fn apply_finalized(&self, block: &ChainBlock) {
        self.record_finalized_hashes(block);
        for receipts in block.receipts.chunks(MAX_ENTRIES_PER_LOCK) {
            self.overload.apply_finalized(iter_hashes(receipts));
            self.pool.lock().apply_finalized(iter_transactions(receipts));
        }
        self.finalized_blocks.lock().remove(&block.header.number);
    }

    /// Records that a call of [`Self::apply_finalized`] with `block` will follow.
    pub fn queue_finalized(&self, block: Arc<ChainBlock>) {
        self.finalized_blocks.lock().insert(block.header.number, block);
    }

    /// Applies the queued blocks now if space is short, so that their transactions cause no refusal.
    pub(crate) fn reclaim_finalized(&self) {
        let blocks = Vec::from_iter(self.finalized_blocks.lock().values().cloned());
        if !blocks.is_empty() && self.lock_pool().is_half_full() {
            blocks.iter().for_each(|block| self.apply_finalized(block));
        }
    }

    /// Records the transactions of the finalized, forced `block` that had no effect. No pool submits them again.
    pub fn record_skipped(&self, ExecutedBlock { block, state, .. }: &ExecutedBlock) {
        // One with a used nonce may have executed in any earlier block, whichever check it has failed in this one.
        for transaction in block.skipped.iter().map(|skipped| &skipped.transaction) {
            if transaction.nonce >= state.get_account(transaction.sender).nonce {
                self.pool.lock().record_skipped(transaction, block.header.number);
            }
        }
    }

    /// Drops every transaction of a chain that has stopped.
    pub fn clear(&self) {
        self.pool.lock().clear();
        self.admission.clear_requests();
        self.overload.clear_deferred(self.context.deferred_memory.clone());
    }
}

fn iter_transactions(receipts: &[Receipt]) -> impl DoubleEndedIterator<Item = &Transaction> {
    receipts.iter().filter_map(|receipt| match &receipt.origin {
        Origin::Transaction(transaction) => Some(&**transaction),
        Origin::Message { .. } | Origin::Return { .. } | Origin::Issuance(_) => None,
    })
}

pub(crate) fn iter_hashes(receipts: &[Receipt]) -> impl Iterator<Item = &Hash> {
    receipts.iter().filter(|receipt| matches!(receipt.origin, Origin::Transaction(_))).map(|receipt| &receipt.hash)
}
