//! What issuers have minted and burned on the ledger.

use std::collections::BTreeMap;

use alloy_sol_types::SolEvent;
use interlane_primitives::{AssetIndex, MintTotals};

use crate::abi::{IIssuer, find_asset_index};
use crate::layout::{IssuerSlot, decode_mint_totals, derive_allowance_key};
use crate::{ChainState, Receipt};

impl ChainState {
    /// Returns what was ever minted and burned of `asset` on this chain.
    pub fn get_mint_totals(&self, asset: AssetIndex) -> MintTotals {
        if !self.is_ledger() {
            return MintTotals::default();
        }
        decode_mint_totals(self.0.trie.get(&derive_allowance_key(asset, IssuerSlot::Totals.into())).into())
    }

    /// Returns what the `receipts` of this chain log as minted and burned, by asset. A rollup has none.
    pub fn sum_logged_mints(&self, receipts: &[Receipt]) -> BTreeMap<AssetIndex, MintTotals> {
        let mut sums = BTreeMap::<AssetIndex, MintTotals>::new();
        for log in if self.is_ledger() { receipts } else { &[] }.iter().flat_map(|receipt| &receipt.logs) {
            let Some(asset) = find_asset_index(log.address) else { continue };
            let addition = match log.topics().first() {
                Some(&IIssuer::Minted::SIGNATURE_HASH) => IIssuer::Minted::decode_log_data(log)
                    .map(|event| MintTotals { minted: event.amount.saturating_to(), burned: 0 }),
                Some(&IIssuer::Burned::SIGNATURE_HASH) => IIssuer::Burned::decode_log_data(log)
                    .map(|event| MintTotals { minted: 0, burned: event.amount.saturating_to() }),
                _ => continue,
            };
            let sum = sums.entry(asset).or_default();
            *sum = sum.wrapping_add(addition.unwrap_or_default());
        }
        sums
    }
}
