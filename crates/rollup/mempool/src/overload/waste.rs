//! Finds the clients whose transactions are mostly checked in vain.
//!
//! A backlog on one node makes a client repeat its transactions on the others, where they wait behind nonce gaps. So
//! do the successors of refused ones. Their admission takes the CPU time that would remove the backlog.

use std::collections::BTreeMap;

use interlane_runtime::Instant;

use crate::ClientId;

/// In bytes of the pool: about 12,000 transfers.
const MAX_DEBT: f64 = (8 << 20) as f64;
/// A debt exceeds [`MAX_DEBT`] by at most this, so a client is tried again after a second.
const REPAYMENT_PER_SECOND: f64 = (256 << 10) as f64;
/// Below the size of any pooled transaction, so that a released one still lowers the debt.
const ADVANCE_BYTES: isize = 384;
/// Debts that have been repaid are removed once there are this many, or twice as many as after the last removal.
const MIN_PRUNED_LENGTH: usize = 1_024;

#[derive(Clone, Copy)]
struct Debt {
    byte_count: f64,
    updated_at: Instant,
}

impl Debt {
    fn compute_remainder(self, now: Instant) -> f64 {
        (self.byte_count - REPAYMENT_PER_SECOND * (now - self.updated_at).as_secs_f64()).max(0.0)
    }
}

/// By client: its refused and gapped bytes, minus its released ones.
#[derive(Default)]
pub(super) struct WasteDebts {
    debts: BTreeMap<ClientId, Debt>,
    retained_length: usize,
}

impl WasteDebts {
    pub fn record_waste(&mut self, client: ClientId, byte_count: isize, now: Instant) {
        let remainder = self.debts.remove(&client).map_or(0.0, |debt| debt.compute_remainder(now));
        let byte_count = (remainder + byte_count as f64).min(MAX_DEBT + REPAYMENT_PER_SECOND);
        if byte_count > 0.0 {
            self.debts.insert(client, Debt { byte_count, updated_at: now });
        }
        if self.debts.len() >= MIN_PRUNED_LENGTH.max(2 * self.retained_length) {
            self.debts.retain(|_, debt| debt.compute_remainder(now) > 0.0);
            self.retained_length = self.debts.len();
        }
    }

    /// Charges a client that is near its limit for `count` transactions before their check. Otherwise all that it sends
    /// until the first result would pass.
    pub fn record_admission(&mut self, client: ClientId, count: usize, now: Instant) {
        if self.debts.get(&client).is_some_and(|debt| debt.compute_remainder(now) > MAX_DEBT / 2.0) {
            self.record_waste(client, count as isize * ADVANCE_BYTES, now);
        }
    }

    pub fn is_wasteful(&self, client: ClientId, now: Instant) -> bool {
        self.debts.get(&client).is_some_and(|debt| debt.compute_remainder(now) > MAX_DEBT)
    }
}
