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

    /// Records the credits and debits of one block.
    pub fn record_flows(&mut self, flows: &BlockFlows) {
        flows.totals.iter().for_each(|totals| self.record_change(totals.asset, 0, totals.compute_supply(0)));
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

/// The value that one block has moved across the chain's boundary. Totals are sorted by asset.
#[derive(Default)]
pub(crate) struct BlockFlows {
    pub totals: Vec<AssetTotals>,
    /// The part of `totals` in entries of rules version 1.
    pub old_totals: Vec<AssetTotals>,
    pub consumed_old_count: u64,
}

impl BlockFlows {
    pub fn record_flow(&mut self, flow: Flow, asset: AssetIndex, amount: Amount, is_old_entry: bool) {
        let mut addition = AssetTotals { asset, ..AssetTotals::default() };
        *match flow {
            Flow::Sent => &mut addition.sent,
            Flow::Received => &mut addition.received,
            Flow::Returned => &mut addition.returned,
        } = amount;
        add_totals(&mut self.totals, &addition);
        if is_old_entry {
            add_totals(&mut self.old_totals, &addition);
        }
    }
}

pub(crate) fn find_totals(totals: &[AssetTotals], asset: AssetIndex) -> AssetTotals {
    let index = totals.binary_search_by_key(&asset, |entry| entry.asset);
    index.map_or(AssetTotals { asset, ..AssetTotals::default() }, |index| totals[index])
}

/// Adds the counters of `addition` to `totals`, which stay sorted by asset.
pub(crate) fn add_totals(totals: &mut Vec<AssetTotals>, addition: &AssetTotals) {
    match totals.binary_search_by_key(&addition.asset, |entry| entry.asset) {
        Err(index) => totals.insert(index, *addition),
        Ok(index) => {
            let AssetTotals { sent, received, returned, .. } = &mut totals[index];
            *sent = sent.wrapping_add(addition.sent);
            *received = received.wrapping_add(addition.received);
            *returned = returned.wrapping_add(addition.returned);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn f08_one_extra_unit_fails_the_supply_check() {
        let asset = AssetIndex(3);
        let mut flows = BlockFlows::default();
        // The counters wrap, and their difference stays exact.
        flows.record_flow(Flow::Received, asset, Amount::MAX, false);
        flows.record_flow(Flow::Sent, asset, Amount::MAX, false);
        flows.record_flow(Flow::Received, asset, 2, false);
        flows.record_flow(Flow::Sent, asset, 7, true);
        let (mut expected, mut actual) = (SupplyChanges::default(), SupplyChanges::default());
        expected.record_flows(&flows);
        actual.record_change(asset, 10, 5);
        assert_eq!(actual.check_against(&expected), Ok(()));
        actual.record_change(asset, 0, 1);
        assert_eq!(
            actual.check_against(&expected),
            Err(ExecutionError::SupplyMismatch { asset, expected: -5, actual: -4 })
        );
    }
}
