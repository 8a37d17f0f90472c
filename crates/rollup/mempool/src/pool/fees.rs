//! What a transaction's fees decide: its admission, its replacement, and its removal once the base fee has passed its cap.
//!
//! An underpriced transaction is dropped and not held, so that its wallet's next transaction takes its nonce.

use interlane_execution::Transaction;
use interlane_primitives::Address;
use interlane_runtime::Instant;

use super::{DropCause, Pool};
use crate::error::AdmissionError;
use crate::price::Price;

/// Returns what `transaction` pays for each unit of gas beyond `base_fee`.
pub(super) fn get_priority_fee(transaction: &Transaction, base_fee: u64) -> u128 {
    transaction.compute_gas_price(base_fee).saturating_sub(base_fee.into())
}

impl Pool {
    /// Sets the price by which the pool judges fees from now on.
    pub fn set_price(&mut self, price: Price) {
        (self.price, self.base_fee) = (price, price.compute_base_fee());
    }

    /// Returns the declared gas of the transactions that wait to be sent.
    pub fn get_queued_gas(&self) -> u64 {
        self.schedule.get_gas()
    }

    /// Returns the lowest priority fee of the transactions that wait to be sent.
    pub fn get_lowest_fee(&self) -> u128 {
        self.schedule.get_lowest_fee().unwrap_or(0)
    }

    pub(super) fn check_fee_cap(&self, transaction: &Transaction) -> Result<(), AdmissionError> {
        let actual = transaction.max_fee_per_gas;
        // The queue adds less than this, so most transactions are spared the exponential.
        if actual >= 2 * u128::from(self.base_fee) + 2 {
            return Ok(());
        }
        let expected = self.price.compute_required_fee(self.get_queued_gas());
        if actual < expected.into() { Err(AdmissionError::FeeCapTooLow { expected, actual }) } else { Ok(()) }
    }

    /// Checks that `transaction` may replace the one with its nonce, if any. That one must never have been sent and,
    /// if it is released, `transaction` must raise its priority fee by a tenth. A nonce that an authorization in the sender's
    /// previous transaction uses has no replacement.
    pub(super) fn check_replacement(&self, transaction: &Transaction) -> Result<(), AdmissionError> {
        let Transaction { sender, nonce, .. } = *transaction;
        let Some(queue) = self.senders.get(&sender) else { return Ok(()) };
        let Some((&previous_nonce, replaced)) = queue.transactions.range(..=nonce).next_back() else { return Ok(()) };
        if previous_nonce < nonce {
            let is_authorization = replaced.compute_next_nonce() > nonce && previous_nonce >= queue.state_nonce;
            return if is_authorization { Err(AdmissionError::NonceInAuthorization { sender, nonce }) } else { Ok(()) };
        }
        let [old_fee, new_fee] =
            [replaced, transaction].map(|transaction| get_priority_fee(transaction, self.base_fee));
        let is_sent = nonce < queue.sent_nonce || queue.resubmitted_nonces.contains(&nonce);
        if !is_sent && (nonce >= queue.next_nonce || new_fee > old_fee.saturating_add(old_fee / 10)) {
            return Ok(());
        }
        Err(AdmissionError::NonceInUse { sender, nonce })
    }

    /// Drops the underpriced transactions of `sender`, of which the first has `first_nonce`. The others become gapped.
    pub(super) fn drop_underpriced(&mut self, sender: Address, first_nonce: u64, now: Instant) {
        let Some(queue) = self.senders.get(&sender) else { return };
        let transactions = queue.transactions.range(first_nonce..);
        let underpriced = transactions.filter(|(_, transaction)| transaction.max_fee_per_gas < self.base_fee.into());
        let nonces = Vec::from_iter(underpriced.map(|(&nonce, _)| nonce));
        metrics::counter!("interlane_rollup_underpriced_drops_total").increment(nonces.len() as u64);
        for nonce in nonces {
            self.remove_transaction(sender, nonce, |_| Some(DropCause::Underpriced));
        }
        self.release_from(sender, first_nonce, now);
    }
}
