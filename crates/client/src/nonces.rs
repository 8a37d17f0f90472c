//! Keeps the transactions of one wallet from taking the same nonce.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use interlane_primitives::{Address, ChainId, Hash};
use parking_lot::Mutex;

use crate::receipts::fetch_transaction;
use crate::{Client, ClientError, SignedTransaction};

const MAX_SUBMISSIONS: usize = 65_536;

type AccountKey = (ChainId, Address);
type NonceKey = (AccountKey, u64);

/// Nonces that were signed so recently that a node may not count them yet, with the time of signing.
#[derive(Default)]
pub(crate) struct NonceReservations(Mutex<BTreeMap<NonceKey, Instant>>);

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

    fn renew_reservation(&self, key: NonceKey) {
        self.0.lock().insert(key, Instant::now());
    }

    pub fn release_nonce(&self, account: AccountKey, nonce: u64) {
        self.0.lock().remove(&(account, nonce));
    }
}

/// The hash of the last submitted transaction, for the newest [`MAX_SUBMISSIONS`] nonces.
#[derive(Default)]
pub(crate) struct Submissions {
    hashes: BTreeMap<NonceKey, Hash>,
    /// The keys of `hashes`, oldest first.
    eviction_queue: VecDeque<NonceKey>,
}

impl Submissions {
    pub fn record_submission(&mut self, transaction: &SignedTransaction) {
        let key = ((transaction.chain, transaction.sender), transaction.nonce);
        if self.hashes.insert(key, transaction.hash).is_none() {
            self.eviction_queue.push_back(key);
        }
        if self.hashes.len() > MAX_SUBMISSIONS {
            self.hashes.remove(&self.eviction_queue.pop_front().expect("the queue has each key of `hashes`"));
        }
    }
}

impl Client {
    /// Reserves the first nonce from `reported` that is neither reserved nor held by a transaction that this client has
    /// submitted. While ordering stalls, only the nodes that received a transaction count it in `reported`.
    pub(crate) async fn reserve_unused_nonce(&self, account: AccountKey, mut reported: u64) -> u64 {
        loop {
            // Concurrent calls skip the reserved nonce, so they do not repeat its lookup.
            let nonce = self.nonces.reserve_nonce(account, reported, self.get_retry_interval());
            let Some(hash) = self.submissions.lock().hashes.get(&(account, nonce)).copied() else { return nonce };
            let is_held = self.confirm_submission(account.0, hash).await.unwrap_or(false);
            self.nonces.renew_reservation((account, nonce));
            match nonce.checked_add(1) {
                Some(next_nonce) if is_held => reported = next_nonce,
                _ => return nonce,
            }
        }
    }

    /// Returns whether two endpoints, or the only one, hold the transaction with `hash`. If only some return it, it is
    /// first submitted to all. One that no endpoint returns is not submitted again.
    async fn confirm_submission(&self, chain: ChainId, hash: Hash) -> Result<bool, ClientError> {
        let endpoints = self.get_endpoints(chain)?;
        let lookups =
            endpoints.broadcast_request(|rpc| async move { fetch_transaction(&rpc, chain, hash).await }).await;
        let Some(transaction) = lookups.iter().flatten().flatten().next() else { return Ok(false) };
        let holder_count = lookups.iter().flatten().flatten().count();
        if holder_count == endpoints.get_count() {
            return Ok(true);
        }
        let replies = endpoints.broadcast_request(|rpc| self.submit_bytes(rpc, transaction)).await;
        Ok(holder_count.max(replies.iter().flatten().count()) >= 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_submission_replaces_that_of_its_nonce_and_evicts_the_oldest() {
        let (mut submissions, (chain, sender, raw)) = (Submissions::default(), Default::default());
        let mut transaction = SignedTransaction { chain, sender, nonce: 0, hash: Hash::ZERO, raw, first_block: 0 };
        for (nonce, byte) in (0..=MAX_SUBMISSIONS as u64).flat_map(|nonce| [(nonce, 1), (nonce, 2)]) {
            (transaction.nonce, transaction.hash) = (nonce, Hash::repeat_byte(byte));
            submissions.record_submission(&transaction);
        }
        assert_eq!([submissions.hashes.len(), submissions.eviction_queue.len()], [MAX_SUBMISSIONS; 2]);
        assert_eq!(submissions.hashes.first_key_value(), Some((&((chain, sender), 1), &Hash::repeat_byte(2))));
    }
}
