//! On the ledger, a call that forces an item is *held* until its sender's lower nonces have executed.
//!
//! Validators post the item with the call, before the ledger has charged for it. A lower nonce can be used through another
//! node, by a transaction that spends the balance, so only the state just before the call shows that it can pay.

use std::cmp::Reverse;

use interlane_primitives::Address;
use interlane_runtime::Instant;

use super::{DropCause, Pool, SenderQueue, Timer};

impl SenderQueue {
    pub(super) fn is_held(&self, nonce: u64) -> bool {
        self.forced_chains.contains_key(&nonce) && self.checked_nonce != Some(nonce)
    }

    /// Returns whether the next nonce to execute is a held call, or follows one whose nonce another node has used.
    pub(super) fn needs_release(&self) -> bool {
        self.is_held(self.state_nonce) || (self.is_paused && self.state_nonce >= self.sent_nonce)
    }

    /// Records that the transaction at `state_nonce` can pay, and is released.
    pub(super) fn record_balance_check(&mut self, now: Instant) {
        if self.checked_nonce.replace(self.state_nonce) != Some(self.state_nonce) {
            self.checked_at = now;
        }
        self.is_paused = false;
    }
}

impl Pool {
    /// Drops the next call of `sender` if its rollup has had no capacity for `gap_timeout`, which frees its nonce.
    ///
    /// Timers do not fire while the node is unready, as in a halt of the log, so the time since `deadline` does not count.
    pub(super) fn drop_unordered_call(&mut self, sender: Address, deadline: Instant, now: Instant) {
        let Some(queue) = self.senders.get_mut(&sender) else { return };
        queue.checked_at = now.min(queue.checked_at + (now - deadline));
        let nonce = queue.state_nonce;
        let is_released_call = queue.forced_chains.contains_key(&nonce) && queue.checked_nonce == Some(nonce);
        if is_released_call && now - queue.checked_at > self.limits.gap_timeout {
            self.remove_transaction(sender, nonce, |_| Some(DropCause::Expired));
        }
    }

    /// Makes the timer of `sender` due, without a timeout. It reads the state, and releases or drops the held call.
    pub(super) fn schedule_balance_check(&mut self, sender: Address, now: Instant) {
        let Some(queue) = self.senders.get_mut(&sender) else { return };
        queue.timer_nonce = 0;
        if queue.timer_deadline.is_none_or(|deadline| deadline > now) {
            queue.timer_deadline = Some(now);
            self.timers.push(Reverse(Timer { deadline: now, sender }));
        }
    }
}
