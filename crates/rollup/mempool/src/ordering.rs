//! Calls that wait for the ordering of their transactions.
//!
//! One task checks them all against each ordered state, so a call is woken only once. A wake-up polls its whole connection.

use std::convert::Infallible;

use futures::FutureExt;
use interlane_execution::ChainState;
use interlane_primitives::{Address, Hash};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::ChainPool;

struct Waiter {
    /// The senders and nonces that are not ordered yet. It is not empty.
    nonces: Vec<(Address, u64)>,
    reply: oneshot::Sender<()>,
}

#[derive(Default)]
pub(crate) struct OrderingWaiters {
    waiters: Mutex<Vec<Waiter>>,
    /// Signals the first waiter.
    pushed: Notify,
}

/// Wakes those of `waiters` whose nonces `state` has used, and returns the others.
fn wake_ordered(waiters: Vec<Waiter>, state: &ChainState) -> Vec<Waiter> {
    // The last transaction of a call is usually ordered last.
    let accounts = state.get_accounts(waiters.iter().filter_map(|waiter| Some(waiter.nonces.last()?.0)));
    let check_waiter = |(mut waiter, account): (Waiter, interlane_execution::Account)| {
        if waiter.nonces.pop_if(|(_, nonce)| *nonce < account.nonce).is_some() && !waiter.nonces.is_empty() {
            let mut accounts = state.get_accounts(waiter.nonces.iter().map(|&(sender, _)| sender)).into_iter();
            waiter.nonces.retain(|&(_, nonce)| accounts.next().is_some_and(|account| nonce >= account.nonce));
        }
        if waiter.nonces.is_empty() { waiter.reply.send(()).ok().and(None) } else { Some(waiter) }
    };
    waiters.into_iter().zip(accounts).filter_map(check_waiter).collect()
}

impl ChainPool {
    /// Waits until inputs on the base layer have used the nonces of the pooled transactions among `hashes`. They are then
    /// on the storage group, and outlive this node and its batcher. A preview does not count.
    pub async fn wait_for_ordering(&self, hashes: &[Hash]) {
        let nonces = {
            let pool = self.lock_pool();
            let transactions = hashes.iter().filter_map(|hash| pool.get_transaction(hash));
            Vec::from_iter(transactions.map(|transaction| (transaction.sender, transaction.nonce)))
        };
        if nonces.is_empty() {
            return;
        }
        let (reply, receiver) = oneshot::channel();
        {
            let mut waiters = self.ordering.waiters.lock();
            if waiters.is_empty() {
                self.ordering.pushed.notify_one();
            } else if waiters.len() == waiters.capacity() {
                // While nothing is ordered, only this removes the calls that have timed out.
                waiters.retain(|waiter| !waiter.reply.is_closed());
                let length = waiters.len();
                waiters.reserve(length);
            }
            waiters.push(Waiter { nonces: nonces.clone(), reply });
        }
        // The task may have checked the current state before the push.
        let is_ordered =
            |state: ChainState| nonces.iter().rev().all(|&(sender, nonce)| nonce < state.get_account(sender).nonce);
        if !self.source.wait_for_ordered_state(None).now_or_never().is_some_and(is_ordered) {
            receiver.await.expect("a waiter is dropped only after its reply or its call");
        }
    }

    pub(crate) async fn run_ordering_checks(&self) -> Infallible {
        let mut known_hash = None;
        loop {
            if self.ordering.waiters.lock().is_empty() {
                self.ordering.pushed.notified().await;
            }
            let state = self.source.wait_for_ordered_state(known_hash).await;
            known_hash = Some(state.block_hash());
            let mut waiters = std::mem::take(&mut *self.ordering.waiters.lock());
            waiters.retain(|waiter| !waiter.reply.is_closed());
            let remaining = wake_ordered(waiters, &state);
            self.ordering.waiters.lock().extend(remaining);
        }
    }
}
