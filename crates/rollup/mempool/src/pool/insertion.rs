//! Checks a transaction against its sender's state and queue, and adds it.

use std::sync::Arc;

use alloy_primitives::U256;
use interlane_execution::Transaction;
use interlane_primitives::ChainId;
use interlane_runtime::Instant;

use super::{Candidate, DropCause, Pool, SenderQueue, get_footprint};
use crate::error::{AdmissionError, Overload};

/// How far a gapped nonce may be above the sender's next nonce.
pub(super) const MAX_NONCE_GAP: u64 = 65_536;
/// A backlog on another node can cause a gap up to this, so the refusal is temporary.
pub(super) const MAX_TEMPORARY_GAP: u64 = 1 << 32;

impl Pool {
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
}
