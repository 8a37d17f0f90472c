//! P5: compares real balances with the value of messages.
//!
//! Cumulative flows wrap, because the same funds can cross any number of times.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Amount, AssetIndex, ChainId, ChainIndex, Height, MintTotals, Registry};

use crate::error::ensure_promise;
use crate::{AssetSupply, BlockEffects, ChannelEvent, Violation};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SupplyChecker {
    ledger: ChainId,
    assets: BTreeMap<AssetIndex, AssetSupply>,
    issued_asset_count: u16,
    /// The assets that have changed since their equations were last checked.
    changed_assets: BTreeSet<AssetIndex>,
}

impl SupplyChecker {
    pub fn new(genesis_registry: &Registry) -> Self {
        let mut assets = BTreeMap::new();
        for (asset, spec) in (0..=u16::MAX).map(AssetIndex).zip(&genesis_registry.assets) {
            let get_issued = |chain| genesis_registry.get_issued_amount(chain, asset).cast_signed();
            let issued = genesis_registry.iter_chains().map(|(chain, _)| get_issued(chain)).sum();
            let ledger_balances = get_issued(ChainIndex::LEDGER);
            let (symbol, deposits) = (spec.symbol.clone(), issued - ledger_balances);
            let supply = AssetSupply {
                symbol,
                rollup_balances: deposits,
                deposits,
                ledger_balances,
                issued,
                ..Default::default()
            };
            assets.insert(asset, supply);
        }
        let changed_assets = assets.keys().copied().collect();
        Self { changed_assets, ledger: genesis_registry.chains[0].id, issued_asset_count: assets.len() as u16, assets }
    }

    /// Replaces the balances of the genesis by `scanned_sums`, of which the ledger's are the first, and by `escrow`.
    pub fn start_at(&mut self, scanned_sums: &[BTreeMap<AssetIndex, Amount>], escrow: &BTreeMap<AssetIndex, Amount>) {
        let assets = BTreeSet::from_iter(
            scanned_sums.iter().chain([escrow]).flat_map(BTreeMap::keys).chain(self.assets.keys()).copied(),
        );
        for asset in assets {
            let get_sum = |sums: &BTreeMap<AssetIndex, Amount>| {
                sums.get(&asset).map_or(0, |&sum| i128::try_from(sum).unwrap_or(i128::MAX))
            };
            let supply = self.edit_supply(asset);
            (supply.ledger_balances, supply.escrow) = (get_sum(&scanned_sums[0]), get_sum(escrow));
            supply.rollup_balances = scanned_sums[1..].iter().map(get_sum).fold(0, i128::saturating_add);
            supply.deposits = supply.compute_total().saturating_sub(supply.ledger_balances);
        }
    }

    /// Counts as escrow all that is issued, and neither in a scanned state nor in escrow yet.
    pub fn add_remainder_to_escrow(&mut self) {
        for supply in self.assets.values_mut() {
            supply.escrow = supply.escrow.max(supply.deposits.saturating_sub(supply.rollup_balances));
        }
    }

    /// Returns the amount of each asset that the ledger has newly issued.
    pub fn issue_assets(&mut self, registry: &Registry, asset_count: u16) -> Vec<(AssetIndex, Amount)> {
        let mut issued = Vec::new();
        for index in self.issued_asset_count..asset_count {
            let (spec, supply) = (&registry.assets[usize::from(index)], self.edit_supply(AssetIndex(index)));
            (supply.symbol, supply.issued) = (spec.symbol.clone(), spec.issued_amount.cast_signed());
            issued.push((AssetIndex(index), spec.issued_amount));
        }
        self.issued_asset_count = self.issued_asset_count.max(asset_count);
        issued
    }

    pub fn record_mints(&mut self, asset: AssetIndex, mints: MintTotals) {
        let supply = self.edit_supply(asset);
        supply.minted = supply.minted.wrapping_add(mints.minted);
        supply.burned = supply.burned.wrapping_add(mints.burned);
    }

    pub fn record_block(&mut self, effects: &BlockEffects) {
        let is_ledger = effects.chain == self.ledger;
        for (asset, change) in &effects.balance_changes {
            let supply = self.edit_supply(*asset);
            let balances = if is_ledger { &mut supply.ledger_balances } else { &mut supply.rollup_balances };
            *balances = balances.saturating_add(*change);
        }
        effects.mints.iter().for_each(|(&asset, &mints)| self.record_mints(asset, mints));
        for event in &effects.events {
            let (asset, amount_change, fee_change) = match event {
                ChannelEvent::MessageQueued(message) => (message.asset, message.amount, message.get_fee()),
                ChannelEvent::MessageConsumed { message, return_reason } => {
                    let amount = if return_reason.is_none() { message.amount } else { 0 };
                    (message.asset, amount.wrapping_neg(), message.get_fee().wrapping_neg())
                }
                ChannelEvent::ReturnPaid { entry, .. } => (entry.asset, entry.amount.wrapping_neg(), 0),
                ChannelEvent::ReturnQueued { .. } => continue,
            };
            let changes = [(asset, amount_change), (AssetIndex::NATIVE, fee_change)];
            for (asset, escrow_change) in changes.into_iter().filter(|&(_, change)| change != 0) {
                let supply = self.edit_supply(asset);
                supply.escrow = supply.escrow.wrapping_add_unsigned(escrow_change);
                if is_ledger && matches!(event, ChannelEvent::MessageConsumed { .. }) {
                    supply.withdrawals = supply.withdrawals.wrapping_sub_unsigned(escrow_change);
                } else if is_ledger {
                    supply.deposits = supply.deposits.wrapping_add_unsigned(escrow_change);
                }
            }
        }
    }

    fn edit_supply(&mut self, asset: AssetIndex) -> &mut AssetSupply {
        self.changed_assets.insert(asset);
        self.assets.entry(asset).or_default()
    }

    pub fn check_equations(&mut self, height: Height) -> Result<(), Violation> {
        for supply in std::mem::take(&mut self.changed_assets).iter().map(|asset| &self.assets[asset]) {
            let &AssetSupply { rollup_balances, escrow, deposits, withdrawals, ledger_balances, .. } = supply;
            let issued = supply.compute_total();
            let (symbol, net_deposits) = (&supply.symbol, deposits.wrapping_sub(withdrawals));
            ensure_promise!(
                rollup_balances.checked_add(escrow) == Some(net_deposits),
                Supply,
                height,
                "{symbol}: rollups hold {rollup_balances} and escrow {escrow}, but net deposits are {net_deposits}"
            );
            ensure_promise!(
                ledger_balances.checked_add(net_deposits) == Some(issued),
                Supply,
                height,
                "{symbol}: the ledger holds {ledger_balances} and net deposits are {net_deposits}, of {issued} issued"
            );
        }
        Ok(())
    }

    /// Compares the running sums, which come from each block's writes, with `scanned_sums` of whole tries.
    pub fn check_scanned_sums(
        &self,
        height: Height,
        scanned_sums: &[BTreeMap<AssetIndex, Amount>],
    ) -> Result<(), Violation> {
        let mut differences = BTreeMap::<AssetIndex, i128>::new();
        for (asset, supply) in &self.assets {
            differences.insert(*asset, supply.rollup_balances.saturating_add(supply.ledger_balances));
        }
        for (asset, sum) in scanned_sums.iter().flatten() {
            let difference = differences.entry(*asset).or_default();
            *difference = difference.saturating_sub_unsigned(*sum);
        }
        for (asset, difference) in differences {
            ensure_promise!(
                difference == 0,
                Supply,
                height,
                "asset {asset}: written and stored balances differ by {difference}"
            );
        }
        Ok(())
    }

    pub fn list_supplies(&self) -> Vec<AssetSupply> {
        self.assets.values().cloned().collect()
    }
}
