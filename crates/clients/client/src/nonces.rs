//! Keeps the transactions of one wallet from taking the same nonce.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use futures::future::join_all;
use interlane_primitives::{Address, ChainId, Hash};
use parking_lot::Mutex;

use crate::receipts::fetch_transaction;
use crate::transactions::Acceptance;
use crate::{Client, ClientError, SignedTransaction};

const MAX_SUBMISSIONS: usize = 65_536;
const MAX_CONCURRENT_LOOKUPS: usize = 32;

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

    /// Makes the reservation of `key` last as if its transaction were signed after `delay`.
    pub fn renew_reservation(&self, key: NonceKey, delay: Duration) {
        self.0.lock().insert(key, Instant::now() + delay);
    }

    pub fn release_nonce(&self, account: AccountKey, nonce: u64) {
        self.0.lock().remove(&(account, nonce));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Submission {
    hash: Hash,
    /// The last transaction with this nonce that two endpoints have admitted.
    acknowledged_hash: Option<Hash>,
}

/// The last submitted transaction, for the newest [`MAX_SUBMISSIONS`] nonces.
#[derive(Default)]
pub(crate) struct Submissions {
    by_nonce: BTreeMap<NonceKey, Submission>,
    /// The keys of `by_nonce`, oldest first.
    eviction_queue: VecDeque<NonceKey>,
}

impl Submissions {
    pub fn record_submission(&mut self, transaction: &SignedTransaction, is_acknowledged: bool) {
        let (key, hash) = (((transaction.chain, transaction.sender), transaction.nonce), transaction.hash);
        let acknowledged_hash = is_acknowledged.then_some(hash).or_else(|| self.by_nonce.get(&key)?.acknowledged_hash);
        if self.by_nonce.insert(key, Submission { hash, acknowledged_hash }).is_none() {
            self.eviction_queue.push_back(key);
        }
        if self.by_nonce.len() > MAX_SUBMISSIONS {
            self.by_nonce.remove(&self.eviction_queue.pop_front().expect("the queue has each key of `by_nonce`"));
        }
    }

    /// Returns up to `max_count` submissions with consecutive nonces from `first_nonce`.
    fn list_consecutive(&self, account: AccountKey, first_nonce: u64, max_count: usize) -> Vec<Submission> {
        let nonces = (first_nonce..u64::MAX).take(max_count);
        nonces.map_while(|nonce| self.by_nonce.get(&(account, nonce)).copied()).collect()
    }
}

impl Client {
    /// Reserves the first nonce from `reported` that is neither reserved nor held by a transaction that this client has
    /// submitted. While ordering stalls, only the nodes that received a transaction count it in `reported`.
    pub(crate) async fn reserve_unused_nonce(&self, account: AccountKey, mut reported: u64) -> u64 {
        let mut lookup_count = 1;
        loop {
            let nonce = self.nonces.reserve_nonce(account, reported, self.get_retry_interval());
            let submissions = self.submissions.lock().list_consecutive(account, nonce, lookup_count);
            let lookups = submissions.into_iter().map(|submission| self.is_nonce_held(account.0, submission));
            let results = join_all(lookups).await;
            let held_count = results.iter().take_while(|&&is_held| is_held).count() as u64;
            // Other calls skip a reserved nonce, so they do not repeat its lookup.
            (0..held_count.max(1))
                .for_each(|offset| self.nonces.renew_reservation((account, nonce + offset), Duration::ZERO));
            if held_count == 0 {
                return nonce;
            }
            (reported, lookup_count) = (nonce + held_count, (lookup_count * 2).min(MAX_CONCURRENT_LOOKUPS));
        }
    }

    /// The nodes can have refused the last transaction because they hold the acknowledged one.
    async fn is_nonce_held(&self, chain: ChainId, Submission { hash, acknowledged_hash }: Submission) -> bool {
        for hash in [hash].into_iter().chain(acknowledged_hash.filter(|&other| other != hash)) {
            if self.confirm_submission(chain, hash, acknowledged_hash == Some(hash)).await.unwrap_or(false) {
                return true;
            }
        }
        false
    }

    /// Returns whether two endpoints, or the only one, hold `hash`. If only some return it, it is first
    /// submitted to all. One that no endpoint returns is not submitted again.
    async fn confirm_submission(&self, chain: ChainId, hash: Hash, is_acknowledged: bool) -> Result<bool, ClientError> {
        let endpoints = self.get_endpoints(chain)?;
        let lookups =
            endpoints.broadcast_request(|rpc| async move { fetch_transaction(&rpc, chain, hash).await }).await;
        let Some(transaction) = lookups.iter().flatten().flatten().next() else { return Ok(false) };
        let holder_count = lookups.iter().flatten().flatten().count();
        if holder_count == endpoints.get_count() {
            return Ok(true);
        }
        let replies = endpoints.broadcast_request(|rpc| self.submit_bytes(rpc, transaction)).await;
        // The earlier admission of an endpoint that is unavailable now still counts.
        let has_refusal = replies.iter().any(|reply| matches!(reply, Err(ClientError::Refused { .. })));
        let admission_count = replies.iter().filter(|reply| matches!(reply, Ok(Acceptance::Admitted))).count();
        Ok(holder_count.max(admission_count) >= 2 || (is_acknowledged && !has_refusal))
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
            submissions.record_submission(&transaction, byte == 1);
        }
        assert_eq!([submissions.by_nonce.len(), submissions.eviction_queue.len()], [MAX_SUBMISSIONS; 2]);
        assert_eq!(
            submissions.by_nonce.first_key_value(),
            Some((
                &((chain, sender), 1),
                &Submission { hash: Hash::repeat_byte(2), acknowledged_hash: Some(Hash::repeat_byte(1)) }
            ))
        );
    }
}
