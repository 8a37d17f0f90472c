//! Chooses which transactions an overloaded chain refuses, without recovering their senders.
//!
//! A refusal blocks every later nonce of its sender. Refusing at random would block all busy senders, and then spend
//! the chain's capacity on their unexecutable transactions. So among equal gas prices the highest nonces are refused
//! first: if a transaction is refused, so are its successors.

use std::cmp::Reverse;
use std::collections::VecDeque;

use alloy_consensus::Transaction;
use interlane_execution::UnrecoveredTransaction;
use interlane_execution::gas::BASE_FEE;

/// A transaction's rank is estimated among this many recent ones. Noise in the threshold opens nonce gaps.
const SAMPLE_SIZE: usize = 8192;
/// The sample is sorted again once one part in this many is new.
const RESORT_DIVISOR: usize = 3;

/// Greater values are admitted first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Priority {
    gas_price: u64,
    nonce: Reverse<u64>,
}

impl From<&UnrecoveredTransaction> for Priority {
    fn from(transaction: &UnrecoveredTransaction) -> Self {
        let envelope = transaction.envelope();
        let gas_price = envelope.effective_gas_price(Some(BASE_FEE)).try_into().unwrap_or(u64::MAX);
        Self { gas_price, nonce: Reverse(envelope.nonce()) }
    }
}

/// A priority, and an evenly distributed number that orders equal ones.
type Rank = (Priority, u64);

#[derive(Default)]
pub(super) struct LoadShedder {
    recent: VecDeque<Rank>,
    /// `recent` in increasing order, before its last `unsorted_count` insertions.
    sorted: Vec<Rank>,
    unsorted_count: usize,
    tie_breaker: u64,
}

impl LoadShedder {
    /// Returns whether each of `priorities` is in the highest `admitted_share` of the recent ones.
    pub fn select_admitted(&mut self, priorities: impl Iterator<Item = Priority>, admitted_share: f64) -> Vec<bool> {
        let ranks = Vec::from_iter(priorities.map(|priority| {
            // Multiples of the golden ratio are evenly distributed over any number of consecutive steps.
            self.tie_breaker = self.tie_breaker.wrapping_add(0x9e37_79b9_7f4a_7c15);
            (priority, self.tie_breaker)
        }));
        self.recent.extend(&ranks);
        self.recent.drain(..self.recent.len().saturating_sub(SAMPLE_SIZE));
        self.unsorted_count += ranks.len();
        if self.unsorted_count * RESORT_DIVISOR > self.recent.len() {
            self.sorted = Vec::from(self.recent.clone());
            self.sorted.sort_unstable();
            self.unsorted_count = 0;
        }
        let refused_count = ((1.0 - admitted_share) * self.sorted.len() as f64) as usize;
        let is_admitted =
            |rank| refused_count == 0 || self.sorted.get(refused_count).is_some_and(|lowest| rank >= lowest);
        ranks.iter().map(is_admitted).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_admitted(shedder: &mut LoadShedder, gas_price: u64, nonce: u64, share: f64) -> bool {
        shedder.select_admitted(std::iter::once(Priority { gas_price, nonce: Reverse(nonce) }), share)[0]
    }

    #[test]
    fn equal_priorities_are_admitted_in_proportion() {
        for (share, expected) in [(0.0, 0..1), (0.3, 580..620), (1.0, 2000..2001)] {
            let mut shedder = LoadShedder::default();
            let actual = (0..2000).filter(|_| is_admitted(&mut shedder, 1, 0, share)).count();
            assert!(expected.contains(&actual), "share {share} admitted {actual}");
        }
    }

    #[test]
    fn f27_refusals_open_no_gap_below_an_admitted_nonce() {
        let mut shedder = LoadShedder::default();
        let mut admitted_counts = [0; 10];
        for offset in 0..500 {
            for (sender, count) in (0..).zip(&mut admitted_counts) {
                let is_admitted = is_admitted(&mut shedder, 1, sender * 1000 + offset, 0.55);
                *count += usize::from(is_admitted && offset >= 100);
            }
        }
        assert_eq!(admitted_counts, [400, 400, 400, 400, 400, 0, 0, 0, 0, 0]);
    }

    #[test]
    fn higher_gas_price_passes_a_flood_of_new_accounts() {
        let mut shedder = LoadShedder::default();
        (0..2000).for_each(|_| _ = is_admitted(&mut shedder, 1, 0, 0.1));
        assert!(!is_admitted(&mut shedder, 1, 70, 0.1));
        assert!(is_admitted(&mut shedder, 2, 70, 0.1));
    }
}
