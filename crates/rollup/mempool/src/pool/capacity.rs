//! Which transactions a pool refuses or evicts as it fills.

use std::sync::atomic::Ordering;

use interlane_execution::Transaction;
use interlane_primitives::Address;

use super::{Candidate, DropCause, Pool, get_priority_fee};
use crate::ClientId;
use crate::error::Overload;

/// A chain's gapped transactions may always fill its capacity divided by this, whatever other chains hold.
const RESERVED_GAP_DIVISOR: usize = 512;
/// On the ledger, the senders that force items into one chain may fill its capacity divided by this.
pub(super) const FORCED_CHAIN_DIVISOR: usize = 16;
/// One sender may hold a quarter of a pool that is half full, and at least this much.
const MIN_SENDER_SHARE_BYTES: usize = 1 << 20;
/// One call of a delegate can spend its wallet's balance. Every node then checks that wallet's pending signatures unpaid.
pub(super) const MAX_DELEGATED_SIGNATURES: usize = 256;

fn count_signatures(transaction: &Transaction) -> usize {
    1 + transaction.authorizations.as_ref().map_or(0, |authorizations| authorizations.signed().len())
}

impl Pool {
    /// Limits the signatures that follow the next transaction of a sender that has delegated, or is about to.
    pub(super) fn check_delegated_capacity(
        &self,
        Candidate { transaction, account, .. }: &Candidate,
    ) -> Result<(), Overload> {
        let queue = self.senders.get(&transaction.sender);
        let is_limited = transaction.compute_next_nonce() > transaction.nonce.saturating_add(1)
            || (transaction.nonce > account.nonce
                && (account.has_code || queue.is_some_and(|queue| queue.is_delegating)));
        if !is_limited {
            return Ok(());
        }
        let pooled =
            queue.into_iter().flat_map(|queue| queue.transactions.range(account.nonce..).map(|(_, pooled)| pooled));
        let pending = pooled.filter(|pooled| pooled.nonce != transaction.nonce).chain([transaction]);
        let later = pending.filter(|pending| pending.nonce > account.nonce).take(MAX_DELEGATED_SIGNATURES + 1);
        let is_full = later.map(|transaction| count_signatures(transaction)).sum::<usize>() > MAX_DELEGATED_SIGNATURES;
        if is_full { Err(Overload::DelegatedSenderFull { limit: MAX_DELEGATED_SIGNATURES }) } else { Ok(()) }
    }

    /// Returns whether the pool is full enough for its size to refuse a transaction.
    pub fn is_half_full(&self) -> bool {
        self.used_bytes > self.limits.capacity_bytes / 2
    }

    pub fn accepts_new_senders(&self) -> bool {
        self.used_bytes <= self.limits.capacity_bytes - self.limits.capacity_bytes / 4
    }

    /// Returns whether the pool is about to refuse new senders, and `client` has over a quarter of its backlog.
    pub fn is_filled_by(&self, client: ClientId) -> bool {
        self.used_bytes > self.limits.capacity_bytes / 16 * 11
            && self.get_client_gas(client) > self.get_queued_gas() / 4
    }

    /// As the pool fills, it refuses a sender that holds much of it, then new senders, and only then all others.
    /// A transaction that pays more than the cheapest ones takes their place.
    pub(super) fn check_capacity(
        &mut self,
        transaction: &Transaction,
        footprint: usize,
        next_nonce: u64,
    ) -> Result<(), Overload> {
        let priority_fee = get_priority_fee(transaction, self.base_fee);
        let pays_more = priority_fee > self.get_lowest_fee();
        let (capacity, used_bytes) = (self.limits.capacity_bytes, self.used_bytes + footprint);
        let limit = MIN_SENDER_SHARE_BYTES.max(capacity / 4);
        match self.senders.get(&transaction.sender) {
            // A gapped transaction may never pay its fee.
            _ if used_bytes > capacity && (!pays_more || transaction.nonce > next_nonce) => Err(Overload::PoolFull),
            // Admitted transactions wait for this one.
            Some(queue) if queue.gapped_bytes > 0 && transaction.nonce <= next_nonce => Ok(()),
            Some(queue) if used_bytes > capacity / 2 && queue.byte_count > limit => {
                Err(Overload::SenderShareFull { limit })
            }
            None if !self.accepts_new_senders() && !pays_more => Err(Overload::NewSender),
            _ => Ok(()),
        }?;
        self.evict_cheaper(transaction.sender, priority_fee, footprint)
    }

    /// Makes room for `footprint`, by evicting the highest unsent nonces of other senders that pay less than `priority_fee`.
    fn evict_cheaper(&mut self, sender: Address, priority_fee: u128, footprint: usize) -> Result<(), Overload> {
        while self.used_bytes + footprint > self.limits.capacity_bytes {
            let release = self.schedule.find_cheaper(priority_fee).filter(|release| release.sender != sender);
            let victim = release.ok_or(Overload::PoolFull)?.sender;
            let unsent_nonce = self.senders.get(&victim).and_then(|queue| {
                let (&nonce, _) = queue.transactions.last_key_value()?;
                (nonce >= queue.sent_nonce.max(queue.state_nonce) && queue.unsent_fee < priority_fee).then_some(nonce)
            });
            let Some(nonce) = unsent_nonce else {
                self.schedule.remove_cheapest();
                continue;
            };
            self.remove_transaction(victim, nonce, |_| Some(DropCause::Evicted));
            if let Some(queue) = self.senders.get_mut(&victim) {
                queue.next_nonce = queue.next_nonce.min(nonce);
            }
        }
        Ok(())
    }

    /// Keeps the calls that wait for a stopped rollup, and their senders' other transactions, from filling the ledger's pool.
    pub(super) fn check_forced_capacity(&self, candidate: &Candidate, footprint: usize) -> Result<(), Overload> {
        let Candidate { ref transaction, account, forced_chain, .. } = *candidate;
        if forced_chain.is_none() && transaction.nonce == account.nonce {
            return Ok(());
        }
        let queue = self.senders.get(&transaction.sender);
        let (chain, added_bytes) = match (queue.and_then(|queue| queue.share.forced), forced_chain) {
            (Some((chain, _)), _) => (chain, footprint),
            (None, Some(chain)) => (chain, footprint + queue.map_or(0, |queue| queue.byte_count)),
            (None, None) => return Ok(()),
        };
        let ((chain_bytes, total_bytes), capacity) = (self.shares.get_forced_bytes(chain), self.limits.capacity_bytes);
        if chain_bytes + added_bytes > capacity / FORCED_CHAIN_DIVISOR || total_bytes + added_bytes > capacity / 2 {
            return Err(Overload::ForcedQueueFull { chain });
        }
        Ok(())
    }

    /// Makes room for a gapped transaction of `sender`, by evicting the highest nonces of senders that have more.
    pub(super) fn free_gap_capacity(&mut self, sender: Address, footprint: usize) -> Result<(), Overload> {
        let own_bytes = self.senders.get(&sender).map_or(0, |queue| queue.gapped_bytes) + footprint;
        while !self.has_gap_capacity(footprint) {
            let largest = self.shares.find_largest_gapped().filter(|&(byte_count, _)| byte_count > own_bytes);
            let (_, victim) = largest.ok_or(Overload::GapQueueFull)?;
            let (&nonce, _) = self.senders[&victim].transactions.last_key_value().ok_or(Overload::GapQueueFull)?;
            self.remove_transaction(victim, nonce, |_| Some(DropCause::Evicted));
        }
        Ok(())
    }

    /// Gapped transactions can stay for minutes. The number of the others follows the chain's throughput.
    fn has_gap_capacity(&self, footprint: usize) -> bool {
        let (capacity, own_bytes) = (self.limits.capacity_bytes, self.gapped_bytes + footprint);
        let total_bytes = self.shared.gapped_bytes.load(Ordering::Relaxed) + footprint;
        own_bytes <= capacity / RESERVED_GAP_DIVISOR || (own_bytes <= capacity / 2 && total_bytes <= capacity)
    }
}
