//! Decides which wallets use viem's `nonceManager`, without which concurrent payments of one sender get the same nonce.
//!
//! The manager assigns nonces in call order, as the schedule has done, whichever preparation ends first.

use std::collections::hash_map::Entry;
use std::rc::Rc;

use foldhash::HashMap;
use interlane_primitives::{Address, ChainIndex};
use tokio::sync::OnceCell;

type Sender = (ChainIndex, Address);

/// Whether an `eth_getTransactionCount` has succeeded. All payments that start before its answer share it.
pub type NonceRequest = Rc<OnceCell<bool>>;

/// Has `None` for a sender with one unsent payment, and the last request of a sender that has ever had two.
#[derive(Default)]
pub struct NonceManagers(HashMap<Sender, Option<NonceRequest>>);

impl NonceManagers {
    /// Returns the request that gives a new payment of `sender` its nonce, or `None` if `eth_fillTransaction` does.
    pub fn start_payment(&mut self, sender: Sender) -> Option<NonceRequest> {
        match self.0.entry(sender) {
            Entry::Vacant(entry) => entry.insert(None).clone(),
            Entry::Occupied(mut entry) => {
                entry.get_mut().take_if(|request| request.initialized());
                Some(entry.get_mut().get_or_insert_default().clone())
            }
        }
    }

    /// Records that a payment of `sender` has been sent, or has failed.
    pub fn finish_payment(&mut self, sender: Sender) {
        if self.0.get(&sender).is_some_and(Option::is_none) {
            self.0.remove(&sender);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_uses_the_manager_from_its_first_concurrent_payment() {
        let (mut managers, sender) = (NonceManagers::default(), (ChainIndex(0), Address::ZERO));
        assert!(managers.start_payment(sender).is_none());
        managers.finish_payment(sender);
        assert!(managers.start_payment(sender).is_none());
        assert!(managers.start_payment((ChainIndex(1), Address::ZERO)).is_none());

        let [first, second] = [(); 2].map(|()| managers.start_payment(sender).unwrap());
        assert!(Rc::ptr_eq(&first, &second));
        first.set(true).unwrap();
        (0..3).for_each(|_| managers.finish_payment(sender));
        assert!(!managers.start_payment(sender).unwrap().initialized());
    }
}
