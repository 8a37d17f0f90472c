//! The released transactions that wait to be sent.

use std::time::Duration;

use interlane_execution::Transaction;
use interlane_primitives::Usage;
use interlane_runtime::Instant;
use interlane_wire::sequencer::AdmittedTransaction;

use super::{Pool, Release, get_priority_fee};
use crate::ClientId;
use crate::window::{Allowance, compute_work};

/// The pool has a backlog once a transaction has waited this long to be sent.
const BACKLOG_WAIT: Duration = Duration::from_millis(250);
/// Further releases wait for the next send. Those that another node has sent yield nothing, but hold the pool's lock.
const MAX_TAKEN_RELEASES: usize = 8192;

impl Pool {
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
}
