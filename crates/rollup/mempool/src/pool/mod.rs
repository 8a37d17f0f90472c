//! One chain's admitted transactions, from admission until their nonce is finalized.
//!
//! A transaction is *gapped* while a lower nonce of its sender is missing, *released* once it is in the `schedule`, and
//! *sent* once it has been taken for the batcher. Each sender has one timer. If a transaction that was sent before the
//! timer started is still not executed when it fires, the sender's transactions are released again.

mod capacity;
mod dropped;
mod fees;
mod forced_calls;
mod refusals;
mod schedule;
mod shares;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use alloy_primitives::U256;
use alloy_primitives::map::{AddressHashMap, B256HashMap, B256HashSet};
use interlane_execution::{Account, Transaction};
use interlane_primitives::{Address, ChainId, Hash, Usage};
use interlane_runtime::Instant;
use interlane_wire::sequencer::AdmittedTransaction;
use itertools::Itertools;
use parking_lot::Mutex;

use self::dropped::DropLog;
pub use self::dropped::{DropCause, DroppedTransaction};
use self::fees::get_priority_fee;
use self::refusals::RefusedNonces;
use self::schedule::{Release, Schedule};
use self::shares::{Share, Shares};
use crate::ClientId;
use crate::error::{AdmissionError, Overload};
use crate::price::Price;
use crate::window::{Allowance, compute_work};

/// How far a gapped nonce may be above the sender's next nonce.
const MAX_NONCE_GAP: u64 = 65_536;
/// A backlog on another node can cause a gap up to this, so the refusal is temporary.
const MAX_TEMPORARY_GAP: u64 = 1 << 32;
/// The pool has a backlog once a transaction has waited this long to be sent.
const BACKLOG_WAIT: Duration = Duration::from_millis(250);
/// Estimated memory of one transaction beside its bytes.
const TRANSACTION_OVERHEAD_BYTES: usize = 512;
/// The resubmission timeout doubles at most this many times.
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// Further timers wait for the next check. Each reads the state twice, on a task that all chains share.
const MAX_FIRED_TIMERS: usize = 512;
/// Further releases wait for the next send. Those that another node has sent yield nothing, but hold the pool's lock.
const MAX_TAKEN_RELEASES: usize = 8192;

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

    /// Adds a transaction. Adding the same one again succeeds and changes nothing.
    pub fn insert(&mut self, candidate: Candidate, now: Instant) -> Result<(), AdmissionError> {
        let Transaction { hash, sender, nonce, .. } = *candidate.transaction;
        if self.by_hash.contains_key(&hash) {
            return Ok(());
        }
        self.check_insertion(&candidate, now)?;
        let Candidate { transaction, client, account: state, finalized_number, forced_chain, .. } = candidate;
        self.remove_transaction(sender, nonce, |_| Some(DropCause::Replaced));
        let is_new_sender = !self.senders.contains_key(&sender);
        let queue = self.senders.entry(sender).or_insert_with(|| SenderQueue::new(state.nonce, now));
        queue.transactions.insert(nonce, transaction.clone());
        queue.client = client;
        queue.is_delegating |= transaction.compute_next_nonce() > nonce + 1;
        queue.reserved_cost += transaction.compute_max_cost();
        let footprint = get_footprint(&transaction);
        self.used_bytes += footprint;
        queue.byte_count += footprint;
        queue.first_block = queue.first_block.min(finalized_number + 1);
        queue.forced_chains.extend(forced_chain.map(|chain| (nonce, chain)));
        if nonce == state.nonce {
            (queue.checked_nonce, queue.checked_at) = (Some(nonce), now);
        }
        let next_nonce = queue.next_nonce;
        if nonce > next_nonce.max(state.nonce) {
            queue.gapped_at.insert(nonce, now);
        }
        if nonce >= next_nonce {
            queue.gapped_bytes += footprint;
            self.set_gapped_bytes(self.gapped_bytes + footprint);
        }
        if nonce > next_nonce.max(state.nonce) && self.refused.has_unattributed(next_nonce.max(state.nonce), now) {
            self.provisional.insert(hash);
        }
        // `nonce` is below `next_nonce` if a rollback has reopened a gap.
        let first_nonce = next_nonce.clamp(state.nonce, nonce);
        self.by_hash.insert(hash, transaction);
        if !self.release_from(sender, first_nonce, now) && is_new_sender {
            self.start_timer(sender, now);
        }
        Ok(())
    }

    /// Adds a transaction that a speculative block has executed, as if it had been sent. After a rollback, its sender's
    /// timer releases it. The speculative blocks bound the number of these.
    pub fn insert_executed(
        &mut self,
        transaction: Arc<Transaction>,
        forced_chain: Option<ChainId>,
        finalized_number: u64,
        now: Instant,
    ) {
        let Transaction { hash, sender, nonce, .. } = *transaction;
        let next_nonce = transaction.compute_next_nonce();
        self.apply_executed([(sender, next_nonce - 1)].into_iter(), now);
        let queue = self.senders.entry(sender).or_insert_with(|| SenderQueue::new(next_nonce, now));
        if queue.transactions.contains_key(&nonce) {
            return;
        }
        let footprint = get_footprint(&transaction);
        self.used_bytes += footprint;
        queue.byte_count += footprint;
        queue.transactions.insert(nonce, transaction.clone());
        queue.sent_nonce = queue.sent_nonce.max(next_nonce);
        queue.first_block = queue.first_block.min(finalized_number + 1);
        queue.forced_chains.extend(forced_chain.map(|chain| (nonce, chain)));
        queue.update_share(sender, &mut self.shares);
        self.by_hash.insert(hash, transaction);
        if queue.timer_deadline.is_none() {
            self.start_timer(sender, now);
        }
    }

    fn check_insertion(&mut self, candidate: &Candidate, now: Instant) -> Result<(), AdmissionError> {
        let Candidate { ref transaction, account: state, is_nonce_finalized, allows_gap, .. } = *candidate;
        let Transaction { sender, nonce, .. } = **transaction;
        if is_nonce_finalized {
            return Err(AdmissionError::NonceTooLow { expected: state.nonce, actual: nonce });
        } else if nonce < state.nonce {
            return Err(AdmissionError::NonceUsedSpeculatively(nonce));
        }
        self.check_replacement(transaction)?;
        self.check_fee_cap(transaction)?;
        let mut next_nonce = state.nonce;
        let mut total_cost = transaction.compute_max_cost();
        if let Some(queue) = self.senders.get_mut(&sender) {
            queue.set_state_nonce(state.nonce);
            next_nonce = next_nonce.max(queue.next_nonce);
            // Higher nonces must not keep a sender's next transaction from executing.
            if nonce > state.nonce {
                let replaced_cost = queue.transactions.get(&nonce).map(|replaced| replaced.compute_max_cost());
                total_cost = total_cost.saturating_add(queue.reserved_cost - replaced_cost.unwrap_or_default());
            }
        }
        if nonce > next_nonce && !allows_gap {
            return Err(AdmissionError::NonceGap { sender, expected: next_nonce, actual: nonce });
        }
        if total_cost > U256::from(state.balance) {
            // Without the backlog, the lower nonces would have executed, and paid less than their maximum cost.
            if transaction.compute_max_cost() <= U256::from(state.balance) && self.has_backlog(now) {
                return Err(Overload::FundsReserved.into());
            }
            return Err(AdmissionError::InsufficientFunds {
                expected: total_cost.saturating_to(),
                actual: state.balance,
            });
        }
        let (expected, actual) = (next_nonce + MAX_NONCE_GAP, nonce);
        if nonce.saturating_sub(next_nonce) > MAX_TEMPORARY_GAP {
            return Err(AdmissionError::NonceTooHigh { expected, actual });
        } else if actual > expected {
            return Err(Overload::GapTooLarge { expected, actual }.into());
        }
        let footprint = get_footprint(transaction);
        if let Some(missing) = self.refused.find_missing(&sender, next_nonce, now).filter(|&missing| missing < nonce)
            && !self.senders.get(&sender).is_some_and(|queue| queue.transactions.contains_key(&missing))
        {
            return Err(Overload::PredecessorRefused { nonce: missing }.into());
        }
        let result = self.check_delegated_capacity(candidate);
        let result = result.and_then(|()| self.check_capacity(transaction, footprint, next_nonce));
        let result = result.and_then(|()| self.check_forced_capacity(candidate, footprint));
        let result =
            result.and_then(|()| if nonce > next_nonce { self.free_gap_capacity(sender, footprint) } else { Ok(()) });
        Ok(result.inspect_err(|_| self.refused.record_refusal(sender, nonce, next_nonce, now))?)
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

    /// Starts the timer of `sender` again, unless its next transaction waits in the schedule, whose send will do so.
    fn restart_timer(&mut self, sender: Address, now: Instant) {
        match self.senders.get_mut(&sender) {
            Some(queue) if !queue.is_paused && (queue.sent_nonce..queue.next_nonce).contains(&queue.state_nonce) => {
                queue.timer_deadline = None
            }
            _ => self.start_timer(sender, now),
        }
    }

    fn start_timer(&mut self, sender: Address, now: Instant) {
        let Some(queue) = self.senders.get_mut(&sender) else { return };
        queue.timer_nonce = queue.sent_nonce;
        let deadline = now + self.limits.resubmit_timeout * (1 << queue.timeout_count.min(MAX_BACKOFF_EXPONENT));
        queue.timer_deadline = Some(deadline);
        self.timers.push(Reverse(Timer { deadline, sender }));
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

    /// Removes and returns the timers up to `observed_until`, the time up to which the state reflects every received
    /// input. The caller reads their senders' accounts, and passes each to [`Self::fire_timer`].
    pub fn take_due_timers(&mut self, observed_until: Instant) -> Vec<Timer> {
        // A transaction that is still queued here cannot have timed out at the batcher.
        let observed_until = self.returned.front().map_or(observed_until, |(time, _)| observed_until.min(*time));
        let mut timers = Vec::new();
        while timers.len() < MAX_FIRED_TIMERS
            && let Some(&Reverse(timer)) = self.timers.peek().filter(|timer| timer.0.deadline <= observed_until)
        {
            self.timers.pop();
            if self.senders.get(&timer.sender).is_some_and(|queue| queue.timer_deadline == Some(timer.deadline)) {
                timers.push(timer);
            }
        }
        timers
    }

    /// Fires `timer` unless it has become obsolete. Returns whether its sender's transactions were released again.
    pub fn fire_timer(&mut self, timer: Timer, state: Account, finalized_nonce: u64, now: Instant) -> bool {
        let Timer { deadline, sender } = timer;
        let Some(queue) = self.senders.get_mut(&sender).filter(|queue| queue.timer_deadline == Some(deadline)) else {
            return false;
        };
        let mut is_resubmitted = false;
        queue.set_state_nonce(state.nonce);
        if state.nonce < queue.timer_nonce {
            queue.timeout_count += 1;
            self.drop_unordered_call(sender, deadline, now);
            is_resubmitted = self.resubmit_sender(sender, state, now);
        } else if queue.needs_release() {
            queue.timeout_count = 0;
            self.resubmit_sender(sender, state, now);
        } else {
            queue.timeout_count = 0;
            let missing_nonce = queue.find_missing_nonce(state.nonce);
            if missing_nonce != queue.next_nonce {
                self.release_from(sender, missing_nonce, now);
            } else if now - queue.released_at > self.limits.gap_timeout {
                self.drop_expired(sender, now);
            }
        }
        self.drop_frozen(sender, now);
        // A nonce can be finalized during its transaction's admission, or by a snapshot.
        if let Some(nonce) = finalized_nonce.checked_sub(1) {
            self.remove_range(sender, 0..=nonce, |_| Some(DropCause::NonceUsed));
        }
        self.restart_timer(sender, now);
        is_resubmitted
    }

    /// Drops the gapped transactions of `sender`, apart from those that were inserted within `gap_timeout`.
    fn drop_expired(&mut self, sender: Address, now: Instant) {
        let Some(queue) = self.senders.get(&sender) else { return };
        let is_expired =
            |nonce: &u64| queue.gapped_at.get(nonce).is_none_or(|&time| now - time > self.limits.gap_timeout);
        let gapped_nonces = queue.transactions.range(queue.next_nonce..).map(|(&nonce, _)| nonce);
        for nonce in Vec::from_iter(gapped_nonces.filter(is_expired)) {
            self.remove_transaction(sender, nonce, |_| Some(DropCause::Expired));
        }
    }

    /// Drops the unexecuted transactions of `sender` that force an item into a frozen rollup, which frees their nonces.
    fn drop_frozen(&mut self, sender: Address, now: Instant) {
        let Some(queue) = self.senders.get(&sender) else { return };
        let frozen =
            queue.forced_chains.range(queue.state_nonce..).filter(|(_, chain)| self.frozen_chains.contains(chain));
        let nonces = Vec::from_iter(frozen.map(|(&nonce, _)| nonce));
        let first_released = nonces.first().copied().filter(|&nonce| nonce < queue.next_nonce);
        for nonce in nonces {
            self.remove_transaction(sender, nonce, |_| Some(DropCause::ChainStopped));
        }
        if let Some(nonce) = first_released {
            self.release_from(sender, nonce, now);
        }
    }

    /// Returns the senders of the transactions that were sent and have not been executed, in order.
    pub fn list_unexecuted_senders(&self) -> Vec<Address> {
        let unexecuted = self.senders.iter().filter(|(_, queue)| queue.state_nonce < queue.sent_nonce);
        unexecuted.map(|(&sender, _)| sender).sorted_unstable().collect()
    }

    /// Releases the transactions of [`Self::list_unexecuted_senders`] again, for a new batcher.
    pub fn resubmit_all(&mut self, accounts: impl Iterator<Item = (Address, Account)>, now: Instant) {
        self.returned.clear();
        for (sender, state) in accounts {
            self.resubmit_sender(sender, state, now);
            self.restart_timer(sender, now);
        }
    }

    /// Releases the unexecuted transactions of `sender` again, and returns whether there were any.
    fn resubmit_sender(&mut self, sender: Address, state: Account, now: Instant) -> bool {
        let first = self.senders.get(&sender).and_then(|queue| queue.transactions.get(&state.nonce));
        if first.is_some_and(|transaction| transaction.compute_max_cost() > U256::from(state.balance)) {
            self.remove_transaction(sender, state.nonce, |_| Some(DropCause::InsufficientFunds));
        } else if first.is_some_and(|transaction| transaction.max_fee_per_gas < self.base_fee.into()) {
            self.drop_underpriced(sender, state.nonce, now);
        }
        if let Some(queue) = self.senders.get_mut(&sender) {
            queue.set_state_nonce(state.nonce);
            queue.record_balance_check(now);
        }
        self.release_from(sender, state.nonce, now)
    }

    pub fn has_outgoing(&self) -> bool {
        !self.returned.is_empty() || !self.schedule.is_empty()
    }

    pub fn has_backlog(&self, now: Instant) -> bool {
        self.get_oldest_outgoing_time().is_some_and(|time| now > time + BACKLOG_WAIT)
    }

    /// Returns the declared gas of the client's transactions that wait to be sent.
    pub fn get_client_gas(&self, client: ClientId) -> u64 {
        self.schedule.get_client_gas(client)
    }

    /// Returns the gapped bytes minus the released ones.
    pub fn compute_gap_excess(&self) -> isize {
        2 * self.gapped_bytes as isize - self.used_bytes as isize
    }

    /// Returns since when a transaction has been waiting to be sent, if any is.
    pub fn get_oldest_outgoing_time(&self) -> Option<Instant> {
        self.returned.front().map(|(time, _)| *time).or_else(|| self.schedule.get_oldest_time())
    }

    /// Takes released transactions while they fit `remaining_bytes` and some of `allowance` is left, and returns them with
    /// their work. Those that a batcher has refused come first, and have been counted before.
    pub fn take_outgoing(
        &mut self,
        mut remaining_bytes: usize,
        allowance: Allowance,
        now: Instant,
    ) -> (Vec<AdmittedTransaction>, u64) {
        let (mut transactions, mut work) = (Vec::new(), 0);
        while let Some((_, transaction)) = self.returned.pop_front_if(|(_, next)| next.raw.len() <= remaining_bytes) {
            remaining_bytes -= transaction.raw.len();
            transactions.push(transaction);
        }
        for _ in 0..MAX_TAKEN_RELEASES {
            let Some((Release { sender, end_nonce, .. }, is_deferred)) =
                self.schedule.find_next(self.limits.deferral_timeout, now)
            else {
                break;
            };
            if !self.returned.is_empty() || (is_deferred && allowance.is_reserved) {
                break;
            }
            let Some(queue) = self.senders.get_mut(&sender) else {
                self.schedule.remove_next();
                continue;
            };
            // The base fee can have risen since the release, which lowers the priority fee of a capped transaction.
            let mut unsent =
                queue.transactions.range(queue.sent_nonce.max(queue.state_nonce).min(end_nonce)..end_nonce);
            if let Some((_, first)) = unsent.next()
                && self.schedule.demote_next(get_priority_fee(first, self.base_fee))
            {
                queue.unsent_fee = queue.unsent_fee.min(get_priority_fee(first, self.base_fee));
                continue;
            }
            let (end_nonce, taken_count) = (end_nonce.min(queue.next_nonce), transactions.len());
            let (was_in_flight, mut is_complete) = (queue.sent_nonce > queue.state_nonce, true);
            let first_nonce = queue.sent_nonce.max(queue.state_nonce).min(end_nonce);
            let (mut underpriced_nonce, mut held_nonce) = (None, None);
            for (nonce, transaction) in queue.transactions.range(first_nonce..end_nonce) {
                let Transaction { ref raw, ref signer_hint, gas_limit, max_fee_per_gas, .. } = **transaction;
                if max_fee_per_gas < self.base_fee.into() {
                    underpriced_nonce = Some(*nonce);
                    break;
                }
                if queue.is_held(*nonce) {
                    held_nonce = Some(*nonce);
                    break;
                }
                is_complete = work < allowance.work && raw.len() <= remaining_bytes;
                if !is_complete {
                    break;
                }
                (remaining_bytes, queue.sent_nonce) = (remaining_bytes - raw.len(), nonce + 1);
                work += compute_work(Usage { bytes: raw.len() as u64, gas: gas_limit });
                transactions.push(AdmittedTransaction { raw: raw.clone(), signer_hint: signer_hint.clone() });
            }
            if is_complete {
                queue.sent_nonce = queue.sent_nonce.max(underpriced_nonce.or(held_nonce).unwrap_or(end_nonce));
                self.schedule.remove_next();
            }
            queue.is_paused |= held_nonce.is_some();
            if held_nonce == Some(queue.state_nonce) {
                self.schedule_balance_check(sender, now);
            } else if queue.timer_deadline.is_none() || (!was_in_flight && transactions.len() > taken_count) {
                self.start_timer(sender, now);
            }
            if let Some(nonce) = underpriced_nonce {
                self.drop_underpriced(sender, nonce, now);
            }
            if !is_complete {
                break;
            }
        }
        (transactions, work)
    }

    /// Puts transactions that a batcher refused back before all others.
    pub fn return_outgoing(&mut self, transactions: Vec<AdmittedTransaction>, sent_at: Instant) {
        for transaction in transactions.into_iter().rev() {
            self.returned.push_front((sent_at, transaction));
        }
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
