//! The chains and assets that a block may use, indexed for lookup.

use foldhash::HashMap;
use interlane_primitives::{
    Address, Amount, AssetIndex, AssetSpec, ChainId, ChainIndex, GATEWAY_ADDRESS, Registry, RulesVersion,
};

/// A prefix of the append-only registry, as one chain sees it.
#[derive(Debug)]
pub(crate) struct RegistryView {
    /// The rules of the block, which are those of its anchor.
    pub rules_version: RulesVersion,
    pub assets: Vec<AssetSpec>,
    /// How much of each asset came into being on this chain.
    pub issued_amounts: Vec<Amount>,
    chain_indexes: HashMap<ChainId, ChainIndex>,
    token_indexes: HashMap<Address, AssetIndex>,
}

impl RegistryView {
    /// Takes the first `chain_count` chains and `asset_count` assets of `registry`.
    pub fn new(
        registry: &Registry,
        own_index: ChainIndex,
        chain_count: usize,
        asset_count: usize,
        rules_version: RulesVersion,
    ) -> Self {
        let assets = (0..=u16::MAX).map(AssetIndex).zip(&registry.assets).take(asset_count);
        Self {
            rules_version,
            assets: assets.clone().map(|(_, spec)| spec.clone()).collect(),
            issued_amounts: assets.clone().map(|(asset, _)| registry.get_issued_amount(own_index, asset)).collect(),
            chain_indexes: registry.iter_chains().take(chain_count).map(|(index, spec)| (spec.id, index)).collect(),
            token_indexes: assets.skip(1).map(|(asset, spec)| (spec.address, asset)).collect(),
        }
    }

    pub fn has_counts(&self, chain_count: usize, asset_count: usize) -> bool {
        self.chain_indexes.len() == chain_count && self.assets.len() == asset_count
    }

    pub fn find_chain(&self, chain: ChainId) -> Option<ChainIndex> {
        self.chain_indexes.get(&chain).copied()
    }

    /// Returns the asset whose ERC-20 is at `address`.
    pub fn find_token(&self, address: Address) -> Option<AssetIndex> {
        self.token_indexes.get(&address).copied()
    }

    /// Like [`Self::find_token`], with address zero for the native asset.
    pub fn find_asset(&self, address: Address) -> Option<AssetIndex> {
        if address.is_zero() { Some(AssetIndex::NATIVE) } else { self.find_token(address) }
    }

    pub fn get_asset(&self, asset: AssetIndex) -> Option<&AssetSpec> {
        self.assets.get(usize::from(asset.0))
    }

    /// Returns whether `address` is the gateway or a token.
    pub fn is_precompile(&self, address: Address) -> bool {
        address == GATEWAY_ADDRESS || self.token_indexes.contains_key(&address)
    }
}
