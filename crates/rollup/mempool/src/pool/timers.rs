//! Each sender has one timer. If a transaction that was sent before the timer started is still not executed when it fires,
//! the sender's transactions are released again.

use std::cmp::Reverse;

use alloy_primitives::U256;
use interlane_execution::Account;
use interlane_primitives::Address;
use interlane_runtime::Instant;
use itertools::Itertools;

use super::{DropCause, Pool, Timer};

/// The resubmission timeout doubles at most this many times.
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// Further timers wait for the next check. Each reads the state twice, on a task that all chains share.
const MAX_FIRED_TIMERS: usize = 512;

impl Pool {
    /// Starts the timer of `sender` again, unless its next transaction waits in the schedule, whose send will do so.
    pub(super) fn restart_timer(&mut self, sender: Address, now: Instant) {
        match self.senders.get_mut(&sender) {
            Some(queue) if !queue.is_paused && (queue.sent_nonce..queue.next_nonce).contains(&queue.state_nonce) => {
                queue.timer_deadline = None
            }
            _ => self.start_timer(sender, now),
        }
    }

    pub(super) fn start_timer(&mut self, sender: Address, now: Instant) {
        let Some(queue) = self.senders.get_mut(&sender) else { return };
        queue.timer_nonce = queue.sent_nonce;
        let deadline = now + self.limits.resubmit_timeout * (1 << queue.timeout_count.min(MAX_BACKOFF_EXPONENT));
        queue.timer_deadline = Some(deadline);
        self.timers.push(Reverse(Timer { deadline, sender }));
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
    pub(super) fn resubmit_sender(&mut self, sender: Address, state: Account, now: Instant) -> bool {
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
}
