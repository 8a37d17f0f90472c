//! The trie entries from which a light client computes a chain's supply of an asset.

use interlane_primitives::{AssetIndex, AssetTotals, Hash, MintTotals};

use crate::layout::{IssuerSlot, decode_mint_totals, decode_totals, derive_allowance_key, derive_totals_keys};

/// Returns the keys of the totals of `asset`. A chain has them from its first block under rules version 2.
pub fn derive_supply_keys(asset: AssetIndex) -> [Hash; 3] {
    let [first, second] = derive_totals_keys(asset);
    [first, second, derive_allowance_key(asset, IssuerSlot::Totals.into())]
}

/// Reads the values of [`derive_supply_keys`]. Only the ledger's mints count.
pub fn decode_supply(asset: AssetIndex, [first, second, mints]: [Hash; 3]) -> (AssetTotals, MintTotals) {
    (decode_totals(asset, [first, second]), decode_mint_totals(mints.into()))
}
