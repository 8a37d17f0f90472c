//! A chain's cross-chain totals, and the check that a block's real balance changes equal them.

use std::collections::BTreeMap;

use interlane_primitives::{Amount, AssetIndex, AssetTotals};

use crate::ExecutionError;

/// Net changes by asset, in two's complement.
#[derive(Debug, Default)]
pub(crate) struct SupplyChanges(BTreeMap<AssetIndex, Amount>);

impl SupplyChanges {
    pub fn record_change(&mut self, asset: AssetIndex, old_amount: Amount, new_amount: Amount) {
        let change = self.0.entry(asset).or_default();
        *change = change.wrapping_add(new_amount).wrapping_sub(old_amount);
    }

    /// Records the credits and debits between two states' totals.
    pub fn record_flows(&mut self, old_totals: &[AssetTotals], new_totals: &[AssetTotals]) {
        if old_totals != new_totals {
            old_totals.iter().for_each(|totals| self.record_change(totals.asset, totals.compute_supply(0), 0));
            new_totals.iter().for_each(|totals| self.record_change(totals.asset, 0, totals.compute_supply(0)));
        }
    }

    /// Checks that these changes of real balances are the `expected` ones.
    pub fn check_against(&self, expected: &Self) -> Result<(), ExecutionError> {
        for &asset in self.0.keys().chain(expected.0.keys()) {
            let [actual, expected] =
                [self, expected].map(|changes| changes.0.get(&asset).map_or(0, |&sum| sum as i128));
            if actual != expected {
                return Err(ExecutionError::SupplyMismatch { asset, expected, actual });
            }
        }
        Ok(())
    }
}

/// Which counter of [`AssetTotals`] a movement of funds belongs to.
#[derive(Clone, Copy)]
pub(crate) enum Flow {
    Sent,
    Received,
    Returned,
}

/// Adds `amount` to a counter of `totals`, which stay sorted by asset.
pub(crate) fn record_flow(totals: &mut Vec<AssetTotals>, flow: Flow, asset: AssetIndex, amount: Amount) {
    let index = totals.binary_search_by_key(&asset, |entry| entry.asset).unwrap_or_else(|index| {
        totals.insert(index, AssetTotals { asset, ..AssetTotals::default() });
        index
    });
    let counter = match flow {
        Flow::Sent => &mut totals[index].sent,
        Flow::Received => &mut totals[index].received,
        Flow::Returned => &mut totals[index].returned,
    };
    *counter = counter.wrapping_add(amount);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn f08_one_extra_unit_fails_the_supply_check() {
        let asset = AssetIndex(3);
        let old_totals = vec![AssetTotals { asset, received: Amount::MAX, ..AssetTotals::default() }];
        let mut new_totals = old_totals.clone();
        record_flow(&mut new_totals, Flow::Received, asset, 2);
        record_flow(&mut new_totals, Flow::Sent, asset, 7);
        let (mut expected, mut actual) = (SupplyChanges::default(), SupplyChanges::default());
        expected.record_flows(&old_totals, &new_totals);
        actual.record_change(asset, 10, 5);
        assert_eq!(actual.check_against(&expected), Ok(()));
        actual.record_change(asset, 0, 1);
        assert_eq!(
            actual.check_against(&expected),
            Err(ExecutionError::SupplyMismatch { asset, expected: -5, actual: -4 })
        );
    }
}
