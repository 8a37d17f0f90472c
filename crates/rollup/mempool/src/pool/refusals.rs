//! The nonces that were refused for overload. Admitting their successors would leave those waiting for a retry that the
//! client may never make.
//!
//! The admission queue refuses before the sender is known, so only the nonce is recorded. A transaction that waits for
//! such a nonce may also just have overtaken its predecessor. It is *provisional*: it enters the pool, and is withdrawn
//! before the response unless its gap closes.
//!
//! A refusal for a client's backlog records no nonce. That client has gaps for most of its busy senders, so each
//! withdrawal would discard a check and open another gap (`journal/decisions/refusals-with-idle-cores.md`).

use std::time::Duration;

use interlane_execution::Transaction;
use interlane_primitives::{Address, Hash};
use interlane_runtime::Instant;

use super::{DropCause, Pool};
use crate::generations::Generations;

/// A refusal counts for this long. A busy sender's new nonces are always ahead of its retries, so each refused successor
/// opens the next gap, and a longer time would keep it refused after the overload.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(5);
/// The records of one generation. Each count fills a hash table exactly, of 21 MiB and of 3 MiB.
const SENDER_GENERATION_LENGTH: usize = 7 << 16;
const NONCE_GENERATION_LENGTH: usize = 7 << 14;

pub(super) struct RefusedNonces {
    /// The lowest refused nonce of each sender, and until when it counts.
    by_sender: Generations<Address, (u64, Instant)>,
    /// Until when each nonce of an unknown sender counts as refused.
    unattributed: Generations<u64, Instant>,
    /// Until when the last unchecked refusal counts as recent.
    unchecked_until: Instant,
}

impl Default for RefusedNonces {
    fn default() -> Self {
        Self {
            by_sender: Generations::new(SENDER_GENERATION_LENGTH),
            unattributed: Generations::new(NONCE_GENERATION_LENGTH),
            unchecked_until: Instant::default(),
        }
    }
}

impl RefusedNonces {
    /// Returns the refused nonce of `sender`, unless it is below `next_nonce` and so has been sent again.
    pub fn find_missing(&self, sender: &Address, next_nonce: u64, now: Instant) -> Option<u64> {
        let (nonce, expiry) = self.by_sender.find_record(sender)?;
        (nonce >= next_nonce && now < expiry).then_some(nonce)
    }

    pub fn record_refusal(&mut self, sender: Address, nonce: u64, next_nonce: u64, now: Instant) {
        let lowest = self.find_missing(&sender, next_nonce, now).map_or(nonce, |missing| missing.min(nonce));
        self.by_sender.insert_record(sender, (lowest, now + REFUSAL_LIFETIME));
    }

    pub fn has_unattributed(&self, nonce: u64, now: Instant) -> bool {
        self.unattributed.find_record(&nonce).is_some_and(|expiry| now < expiry)
    }
}

impl Pool {
    /// Records that transactions with `nonces` were refused before the recovery of their senders.
    pub fn record_unattributed_refusals(&mut self, nonces: &[u64], now: Instant) {
        self.record_unchecked_refusal(now);
        for &nonce in nonces {
            self.refused.unattributed.insert_record(nonce, now + REFUSAL_LIFETIME);
        }
    }

    /// Records an unchecked refusal, without its nonces.
    pub fn record_unchecked_refusal(&mut self, now: Instant) {
        self.refused.unchecked_until = now + REFUSAL_LIFETIME;
    }

    pub fn has_recent_refusal(&self, now: Instant) -> bool {
        now < self.refused.unchecked_until
    }

    /// Returns the nonce that the transaction with `hash` waits for, if it is provisional.
    pub fn find_provisional_gap(&self, hash: &Hash) -> Option<u64> {
        let transaction = self.by_hash.get(self.provisional.get(hash)?)?;
        self.get_next_nonce(&transaction.sender).filter(|&next_nonce| next_nonce < transaction.nonce)
    }

    /// Returns whether the pool holds the transaction with `hash`, which then is no longer provisional.
    pub fn acknowledge_transaction(&mut self, hash: &Hash) -> bool {
        self.provisional.remove(hash);
        self.by_hash.contains_key(hash)
    }

    /// Removes the transaction with `hash` if it is provisional.
    pub fn withdraw_provisional(&mut self, hash: &Hash) {
        if self.find_provisional_gap(hash).is_some() {
            let Transaction { sender, nonce, .. } = *self.by_hash[hash];
            self.remove_transaction(sender, nonce, |_| Some(DropCause::Evicted));
        }
    }
}
