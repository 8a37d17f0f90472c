//! Keeps concurrent transactions of one wallet from taking the same nonce.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use interlane_primitives::{Address, ChainId};
use parking_lot::Mutex;

type AccountKey = (ChainId, Address);

/// Nonces that were signed so recently that a node may not count them yet, with the time of signing.
#[derive(Default)]
pub(crate) struct NonceReservations(Mutex<BTreeMap<(AccountKey, u64), Instant>>);

impl NonceReservations {
    /// Returns the first free nonce from `reported`. A reservation ends after `lifetime`, so a transaction that was
    /// never submitted leaves no lasting gap.
    pub fn reserve_nonce(&self, account: AccountKey, reported: u64, lifetime: Duration) -> u64 {
        let mut reservations = self.0.lock();
        reservations.retain(|_, time| time.elapsed() < lifetime);
        let nonce =
            (reported..u64::MAX).find(|&nonce| !reservations.contains_key(&(account, nonce))).unwrap_or(reported);
        reservations.insert((account, nonce), Instant::now());
        nonce
    }

    pub fn release_nonce(&self, account: AccountKey, nonce: u64) {
        self.0.lock().remove(&(account, nonce));
    }
}
