//! One chain's admitted transactions, from admission until their nonce is finalized.
//!
//! A transaction is *gapped* while a lower nonce of its sender is missing, *released* once it is in the `schedule`, and
//! *sent* once it has been taken for the batcher.

mod capacity;
mod dropped;
mod fees;
mod forced_calls;
mod insertion;
mod outgoing;
mod refusals;
mod schedule;
mod shares;
mod timers;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use alloy_primitives::U256;
use alloy_primitives::map::{AddressHashMap, B256HashMap, B256HashSet};
use interlane_execution::{Account, Transaction};
use interlane_primitives::{Address, ChainId, Hash};
use interlane_runtime::Instant;
use interlane_wire::sequencer::AdmittedTransaction;
use parking_lot::Mutex;

use self::dropped::DropLog;
pub use self::dropped::{DropCause, DroppedTransaction};
use self::fees::get_priority_fee;
use self::refusals::RefusedNonces;
use self::schedule::{Release, Schedule};
use self::shares::{Share, Shares};
use crate::ClientId;
use crate::price::Price;

/// Estimated memory of one transaction beside its bytes.
const TRANSACTION_OVERHEAD_BYTES: usize = 512;

#[derive(Clone, Copy)]
pub(crate) struct PoolLimits {
    /// Gapped transactions may fill half of this, and those of all the process's chains together all of it.
    pub capacity_bytes: usize,
    pub resubmit_timeout: Duration,
    /// Newer transactions overtake those that have waited this long, and take their own lower nonces along.
    pub deferral_timeout: Duration,
    /// A gapped transaction is dropped this long after its insertion and its sender's last release.
    pub gap_timeout: Duration,
}

/// What the pools of one process share.
#[derive(Default)]
pub(crate) struct SharedPoolState {
    gapped_bytes: AtomicUsize,
    drops: Mutex<DropLog>,
}

/// A transaction for the pool, with what the chain's states say of its sender.
pub(crate) struct Candidate {
    pub transaction: Arc<Transaction>,
    pub client: ClientId,
    /// The sender's, in the pending state.
    pub account: Account,
    /// Whether the finalized state has used the transaction's nonce.
    pub is_nonce_finalized: bool,
    /// The number of that finalized state.
    pub finalized_number: u64,
    /// On the ledger: the chain into which the transaction forces an item.
    pub forced_chain: Option<ChainId>,
    /// Whether the transaction may wait in the pool for a lower nonce.
    pub allows_gap: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Timer {
    deadline: Instant,
    pub sender: Address,
}

struct SenderQueue {
    /// By nonce.
    transactions: BTreeMap<u64, Arc<Transaction>>,
    /// That of the newest admission.
    client: ClientId,
    /// The nonce after the last released transaction.
    next_nonce: u64,
    /// The nonce after the last sent transaction.
    sent_nonce: u64,
    /// The transactions that were sent before a resubmission lowered `sent_nonce`. A batcher may still hold them.
    resubmitted_nonces: BTreeSet<u64>,
    /// Lower nonces may have executed without being in the pool, so a rollback can leave a gap below `next_nonce`.
    first_contiguous_nonce: u64,
    /// The lowest priority fee of the released and unsent transactions, so that one fee cannot pay for many.
    unsent_fee: u128,
    /// The nonce in the pending state when it was last read.
    state_nonce: u64,
    /// The maximum cost of the transactions from `state_nonce` on.
    reserved_cost: U256,
    released_at: Instant,
    /// The insertion times of the transactions that arrived behind a gap, by nonce.
    gapped_at: BTreeMap<u64, Instant>,
    /// A timer with another deadline is obsolete. A sender that only waits in the schedule has none.
    timer_deadline: Option<Instant>,
    /// `sent_nonce` when the timer started.
    timer_nonce: u64,
    timeout_count: u32,
    /// None of the transactions is in a block below this one.
    first_block: u64,
    byte_count: usize,
    gapped_bytes: usize,
    /// The targets of the transactions that force an item, by nonce.
    forced_chains: BTreeMap<u64, ChainId>,
    /// The last nonce whose cost was checked against a state in which all lower nonces had executed.
    checked_nonce: Option<u64>,
    /// When it was first checked.
    checked_at: Instant,
    /// Whether sending stopped at a held call, which took the later nonces out of the schedule too.
    is_paused: bool,
    /// Whether one of the transactions has had an authorization of the sender itself.
    is_delegating: bool,
    /// What [`Shares`] has recorded for the sender.
    share: Share,
}

impl SenderQueue {
    fn new(nonce: u64, now: Instant) -> Self {
        Self {
            transactions: BTreeMap::new(),
            client: ClientId::default(),
            next_nonce: nonce,
            sent_nonce: nonce,
            resubmitted_nonces: BTreeSet::new(),
            first_contiguous_nonce: nonce,
            unsent_fee: 0,
            state_nonce: nonce,
            reserved_cost: U256::ZERO,
            released_at: now,
            gapped_at: BTreeMap::new(),
            timer_deadline: None,
            timer_nonce: nonce,
            timeout_count: 0,
            first_block: u64::MAX,
            byte_count: 0,
            gapped_bytes: 0,
            forced_chains: BTreeMap::new(),
            checked_nonce: None,
            checked_at: now,
            is_paused: false,
            is_delegating: false,
            share: Share::default(),
        }
    }

    fn update_share(&mut self, sender: Address, shares: &mut Shares) {
        let forced = self.forced_chains.first_key_value().map(|(_, &chain)| (chain, self.byte_count));
        shares.update_share(sender, &mut self.share, Share { gapped_bytes: self.gapped_bytes, forced });
    }

    /// Returns the first nonce from `state_nonce` that has no released transaction.
    fn find_missing_nonce(&self, state_nonce: u64) -> u64 {
        let mut nonce = state_nonce;
        while nonce < self.first_contiguous_nonce.min(self.next_nonce) {
            let Some(transaction) = self.transactions.get(&nonce) else { return nonce };
            nonce = transaction.compute_next_nonce();
        }
        self.next_nonce.max(nonce)
    }

    fn set_state_nonce(&mut self, nonce: u64) {
        let crossed = self.transactions.range(nonce.min(self.state_nonce)..nonce.max(self.state_nonce));
        let cost: U256 = crossed.map(|(_, transaction)| transaction.compute_max_cost()).sum();
        self.reserved_cost =
            if nonce > self.state_nonce { self.reserved_cost - cost } else { self.reserved_cost + cost };
        self.state_nonce = nonce;
    }
}

pub(crate) struct Pool {
    limits: PoolLimits,
    price: Price,
    /// That of `price`.
    base_fee: u64,
    by_hash: B256HashMap<Arc<Transaction>>,
    senders: AddressHashMap<SenderQueue>,
    timers: BinaryHeap<Reverse<Timer>>,
    schedule: Schedule,
    /// Transactions that a batcher refused, with the time of that call.
    returned: VecDeque<(Instant, AdmittedTransaction)>,
    refused: RefusedNonces,
    /// The provisional transactions, until they are released or acknowledged; see [`refusals`].
    provisional: B256HashSet,
    frozen_chains: Vec<ChainId>,
    used_bytes: usize,
    gapped_bytes: usize,
    shares: Shares,
    shared: Arc<SharedPoolState>,
}

pub(crate) fn get_footprint(transaction: &Transaction) -> usize {
    transaction.raw.len() + TRANSACTION_OVERHEAD_BYTES
}

impl Pool {
    pub fn new(limits: PoolLimits, shared: Arc<SharedPoolState>) -> Self {
        let (by_hash, senders, timers, schedule, returned, refused, shares) = Default::default();
        Self {
            limits,
            price: Price::default(),
            base_fee: Price::default().compute_base_fee(),
            by_hash,
            senders,
            timers,
            schedule,
            returned,
            refused,
            provisional: B256HashSet::default(),
            frozen_chains: Vec::new(),
            used_bytes: 0,
            gapped_bytes: 0,
            shares,
            shared,
        }
    }

    pub fn get_transaction_count(&self) -> usize {
        self.by_hash.len()
    }

    /// Returns whether the pool has no transaction and no timer.
    pub fn is_idle(&self) -> bool {
        self.timers.is_empty() && !self.has_outgoing()
    }

    pub fn get_transaction(&self, hash: &Hash) -> Option<&Arc<Transaction>> {
        self.by_hash.get(hash)
    }

    /// Returns the record of a transaction of `chain` that left the pool without executing, and has not come back.
    pub fn find_dropped(&self, chain: ChainId, hash: &Hash) -> Option<DroppedTransaction> {
        self.shared.drops.lock().find_drop(chain, hash).filter(|_| !self.by_hash.contains_key(hash))
    }

    /// Returns the record that a pooled or dropped transaction of `chain` has once another one has used its nonce.
    pub fn find_superseded(&self, chain: ChainId, hash: &Hash) -> Option<DroppedTransaction> {
        let Some(transaction) = self.by_hash.get(hash) else { return self.find_dropped(chain, hash) };
        let (sender, nonce) = (transaction.sender, transaction.nonce);
        let first_block = self.senders.get(&sender)?.first_block;
        Some(DroppedTransaction { sender, nonce, cause: DropCause::NonceUsed, first_block })
    }

    /// Records that `transaction` was forced into the finalized block `number`, and had no effect.
    pub fn record_skipped(&self, transaction: &Transaction, number: u64) {
        self.shared.drops.lock().record_drop(transaction, DropCause::Skipped, number);
    }

    /// Records a drop of a transaction that has not been in this pool.
    pub fn record_drop(&self, chain: ChainId, hash: &Hash, record: DroppedTransaction) {
        self.shared.drops.lock().insert_record(chain, hash, record);
    }

    /// Returns whether any transaction needs no lower nonce.
    pub fn has_released(&self) -> bool {
        self.used_bytes > self.gapped_bytes
    }

    /// Returns the nonce after the released transactions of `sender`.
    pub fn get_next_nonce(&self, sender: &Address) -> Option<u64> {
        self.senders.get(sender).map(|queue| queue.next_nonce)
    }

    /// Returns the nonce after the released transactions of `sender` that follow `state_nonce` without a gap.
    pub fn get_pending_nonce(&self, sender: &Address, state_nonce: u64) -> u64 {
        self.senders.get(sender).map_or(state_nonce, |queue| queue.find_missing_nonce(state_nonce))
    }

    /// Sets the rollups into which no transaction can force an item.
    pub fn set_frozen_chains(&mut self, chains: Vec<ChainId>) {
        self.frozen_chains = chains;
    }

    fn set_gapped_bytes(&mut self, byte_count: usize) {
        // The addition wraps, so it also subtracts.
        self.shared.gapped_bytes.fetch_add(byte_count.wrapping_sub(self.gapped_bytes), Ordering::Relaxed);
        self.gapped_bytes = byte_count;
    }

    /// Releases the consecutive transactions from `first_nonce`. Those after them are gapped. Returns whether
    /// there were any.
    fn release_from(&mut self, sender: Address, first_nonce: u64, now: Instant) -> bool {
        let Some(queue) = self.senders.get_mut(&sender) else { return false };
        let (mut next_nonce, mut gas) = (first_nonce, 0);
        if first_nonce < queue.sent_nonce {
            let sent = queue.transactions.range(first_nonce..std::mem::replace(&mut queue.sent_nonce, first_nonce));
            queue.resubmitted_nonces.extend(sent.map(|(&nonce, _)| nonce));
        }
        if first_nonce > queue.next_nonce {
            queue.first_contiguous_nonce = first_nonce;
        }
        if queue.sent_nonce.max(queue.state_nonce) >= first_nonce {
            queue.unsent_fee = u128::MAX;
        }
        while let Some(transaction) = queue.transactions.get(&next_nonce) {
            queue.unsent_fee = queue.unsent_fee.min(get_priority_fee(transaction, self.base_fee));
            (next_nonce, gas) = (transaction.compute_next_nonce(), gas + transaction.gas_limit);
        }
        let is_released = next_nonce > first_nonce;
        if is_released {
            self.schedule.push_release(
                queue.unsent_fee,
                Release { time: now, sender, client: queue.client, end_nonce: next_nonce, gas },
            );
            queue.released_at = now;
        }
        let crossed = queue.transactions.range(next_nonce.min(queue.next_nonce)..next_nonce.max(queue.next_nonce));
        for (_, transaction) in crossed.clone() {
            self.provisional.remove(&transaction.hash);
        }
        let crossed_bytes: usize = crossed.map(|(_, transaction)| get_footprint(transaction)).sum();
        let has_advanced = next_nonce > std::mem::replace(&mut queue.next_nonce, next_nonce);
        let update_bytes =
            |byte_count| if has_advanced { byte_count - crossed_bytes } else { byte_count + crossed_bytes };
        queue.gapped_bytes = update_bytes(queue.gapped_bytes);
        queue.update_share(sender, &mut self.shares);
        self.set_gapped_bytes(update_bytes(self.gapped_bytes));
        is_released
    }

    /// Removes a transaction, and records it as dropped unless `find_cause` returns `None` for its hash.
    fn remove_transaction(
        &mut self,
        sender: Address,
        nonce: u64,
        find_cause: impl Fn(Hash) -> Option<DropCause>,
    ) -> Option<()> {
        let queue = self.senders.get_mut(&sender)?;
        let transaction = queue.transactions.remove(&nonce)?;
        self.by_hash.remove(&transaction.hash);
        self.provisional.remove(&transaction.hash);
        let footprint = get_footprint(&transaction);
        self.used_bytes -= footprint;
        if let Some(cause) = find_cause(transaction.hash) {
            self.shared.drops.lock().record_drop(&transaction, cause, queue.first_block);
        }
        let is_gapped = nonce >= queue.next_nonce;
        queue.byte_count -= footprint;
        queue.gapped_bytes -= if is_gapped { footprint } else { 0 };
        queue.forced_chains.remove(&nonce);
        queue.resubmitted_nonces.remove(&nonce);
        queue.gapped_at.remove(&nonce);
        queue.update_share(sender, &mut self.shares);
        if nonce >= queue.state_nonce {
            queue.reserved_cost -= transaction.compute_max_cost();
        }
        if queue.transactions.is_empty() {
            self.senders.remove(&sender);
        }
        if is_gapped {
            self.set_gapped_bytes(self.gapped_bytes - footprint);
        }
        Some(())
    }

    fn remove_range(
        &mut self,
        sender: Address,
        nonces: RangeInclusive<u64>,
        find_cause: impl Fn(Hash) -> Option<DropCause>,
    ) {
        let find_nonce = |pool: &Self| Some(*pool.senders.get(&sender)?.transactions.range(nonces.clone()).next()?.0);
        while let Some(nonce) = find_nonce(self) {
            self.remove_transaction(sender, nonce, &find_cause);
        }
    }

    /// Releases the transactions whose gap was closed by the executed `(sender, nonce)` pairs, which may have come
    /// through other nodes.
    pub fn apply_executed(&mut self, executed: impl DoubleEndedIterator<Item = (Address, u64)>, now: Instant) {
        if self.senders.is_empty() {
            return;
        }
        // In reverse, so that a sender's highest nonce comes first.
        for (sender, nonce) in executed.rev() {
            let Some(queue) = self.senders.get_mut(&sender) else { continue };
            queue.set_state_nonce(queue.state_nonce.max(nonce + 1));
            if nonce >= queue.next_nonce {
                self.release_from(sender, nonce + 1, now);
            } else if queue.needs_release() {
                self.schedule_balance_check(sender, now);
            }
        }
    }

    /// Removes the transactions up to the last nonce that each `finalized` one has used.
    pub fn apply_finalized<'a>(&mut self, finalized: impl Iterator<Item = &'a Transaction>) {
        for transaction @ &Transaction { sender, hash, .. } in finalized {
            if self.senders.is_empty() {
                return;
            }
            let nonce = transaction.compute_next_nonce() - 1;
            self.remove_range(sender, 0..=nonce, |removed| (removed != hash).then_some(DropCause::NonceUsed));
        }
    }

    /// Returns the gapped bytes minus the released ones.
    pub fn compute_gap_excess(&self) -> isize {
        2 * self.gapped_bytes as isize - self.used_bytes as isize
    }

    /// Drops every transaction.
    pub fn clear(&mut self) {
        for queue in self.senders.values() {
            let mut drops = self.shared.drops.lock();
            for transaction in queue.transactions.values() {
                drops.record_drop(transaction, DropCause::ChainStopped, queue.first_block);
            }
        }
        self.set_gapped_bytes(0);
        *self = Self::new(self.limits, self.shared.clone());
    }
}

#[cfg(test)]
mod tests;
