//! The payments whose wallet waits for a nonce. Their bytes were signed before the run, in the order of their indexes.

use std::collections::VecDeque;

use foldhash::HashMap;
use interlane_primitives::{Address, ChainIndex};

use super::protocol::{Origin, Payment};

type Sender = (ChainIndex, Address);
type Attempt = (Origin, Payment);

/// Each sender's attempts, by ascending operation index.
#[derive(Default)]
pub struct Preparations(HashMap<Sender, VecDeque<Attempt>>);

impl Preparations {
    pub fn insert_attempt(&mut self, sender: Sender, attempt: Attempt) {
        let attempts = self.0.entry(sender).or_insert_with(|| VecDeque::with_capacity(1));
        let index = attempts.partition_point(|(_, payment)| payment.operation_index < attempt.1.operation_index);
        attempts.insert(index, attempt);
    }

    /// Ends one preparation of `sender`. A success takes the lowest nonce. A failure takes the operation at
    /// `failed_index`, or the highest nonce if another preparation has taken that.
    pub fn take_attempt(&mut self, sender: Sender, failed_index: Option<usize>) -> Attempt {
        let attempts = self.0.get_mut(&sender).expect("each preparation has inserted an attempt");
        let find_failed = |index| attempts.binary_search_by_key(&index, |(_, payment)| payment.operation_index);
        let index = failed_index.map_or(0, |index| find_failed(index).unwrap_or(attempts.len() - 1));
        let attempt = attempts.remove(index).expect("`index` is within `attempts`");
        if attempts.is_empty() {
            self.0.remove(&sender);
        }
        attempt
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_success_takes_the_lowest_nonce_and_a_failure_its_own_or_the_highest() {
        let (mut preparations, sender) = (Preparations::default(), (ChainIndex(0), Address::ZERO));
        for operation_index in [3, 1, 2, 5, 4] {
            let (transaction, destinations, has_gas_limit, deadline_us) = Default::default();
            let payment = Payment { operation_index, transaction, destinations, has_gas_limit, deadline_us };
            let origin = Origin { wallet: sender.1, chain: sender.0, endpoint_offset: 0 };
            preparations.insert_attempt(sender, (origin, payment));
        }
        let take_index = |failed_index| preparations.take_attempt(sender, failed_index).1.operation_index;
        assert_eq!([None, Some(3), Some(1), None, None].map(take_index), [1, 3, 5, 2, 4]);
        assert!(preparations.0.is_empty());
    }
}
