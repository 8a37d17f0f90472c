//! The invariant behind containment: a chain's balance on the base layer is its supply plus the open entries to it.
//!
//! It holds at the genesis, so one height checks that both sides change by the same amount.

use std::collections::BTreeMap;

use interlane_primitives::{Amount, AssetIndex, ChainId, Height, Registry, Release};

use crate::error::ensure_promise;
use crate::{BlockEffects, ChannelEvent, Violation};

/// By chain and asset: the change of the supply and of the open entries, less that of the balance.
#[derive(Default)]
pub(crate) struct BalanceCheck(BTreeMap<(ChainId, AssetIndex), i128>);

impl BalanceCheck {
    fn add_amount(&mut self, chain: ChainId, asset: AssetIndex, amount: i128) {
        let difference = self.0.entry((chain, asset)).or_default();
        *difference = difference.saturating_add(amount);
    }

    pub fn record_issuance(&mut self, ledger: ChainId, asset: AssetIndex, amount: Amount) {
        self.add_amount(ledger, asset, amount.cast_signed().saturating_neg());
    }

    /// An entry of rules version 1 has no release: it changes the balance through its chain's totals, as the supply does.
    pub fn record_block(&mut self, effects: &BlockEffects) {
        let chain = effects.chain;
        effects.balance_changes.iter().for_each(|(&asset, &change)| self.add_amount(chain, asset, change));
        // The ledger's balance on the base layer omits them.
        for (&asset, mints) in &effects.mints {
            self.record_issuance(chain, asset, mints.adjust_supply(0));
        }
        for event in &effects.events {
            let (holder, sign, asset, amount, fee) = match event {
                ChannelEvent::MessageQueued(message) => {
                    let holder = if message.terms.is_some() { message.destination } else { chain };
                    (holder, 1, message.asset, message.amount, message.get_fee())
                }
                ChannelEvent::MessageConsumed { message, return_reason }
                    if message.terms.is_some() || return_reason.is_none() =>
                {
                    (chain, -1, message.asset, message.amount, message.get_fee())
                }
                ChannelEvent::ReturnQueued { source, entry } if entry.terms.is_some() => {
                    (*source, 1, entry.asset, entry.amount, 0)
                }
                ChannelEvent::ReturnPaid { entry, .. } => (chain, -1, entry.asset, entry.amount, 0),
                ChannelEvent::MessageConsumed { .. } | ChannelEvent::ReturnQueued { .. } => continue,
            };
            self.add_amount(holder, asset, amount.cast_signed().saturating_mul(sign));
            self.add_amount(holder, AssetIndex::NATIVE, fee.cast_signed().saturating_mul(sign));
        }
    }

    /// Applies the height's `releases` to the balances, and checks that nothing is left over.
    pub fn check_releases<'a>(
        mut self,
        height: Height,
        registry: &Registry,
        releases: impl Iterator<Item = &'a (ChainId, Release)>,
    ) -> Result<(), Violation> {
        for (producer, release) in releases {
            let consumer = registry.chains.get(usize::from(release.consumer.0)).map_or(ChainId(0), |spec| spec.id);
            for (asset, amount) in release.iter_values() {
                self.add_amount(*producer, asset, amount.cast_signed());
                self.add_amount(consumer, asset, amount.cast_signed().saturating_neg());
            }
        }
        for ((chain, asset), difference) in self.0 {
            ensure_promise!(
                difference == 0,
                Supply,
                height,
                "asset {asset}: the supply of chain {chain} and the open entries to it differ from its balance by {difference}"
            );
        }
        Ok(())
    }
}
