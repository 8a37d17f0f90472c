//! The chains and assets that a block may use, indexed for lookup.

use foldhash::HashMap;
use interlane_primitives::{
    Address, Amount, AssetIndex, AssetSpec, ChainId, ChainIndex, Feature, FeeChange, FeeParameters, GATEWAY_ADDRESS,
    Header, Height, Registry, RulesVersion, find_fee_parameters,
};

use crate::evm::GasCosts;

/// How much of the append-only registry a block may use, and under which rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RegistryPrefix {
    pub chain_count: usize,
    pub asset_count: usize,
    pub fee_change_count: usize,
    pub rules_version: RulesVersion,
}

impl RegistryPrefix {
    pub fn from_anchor(anchor: &Header) -> Self {
        Self {
            chain_count: anchor.chain_count.into(),
            asset_count: anchor.asset_count.into(),
            fee_change_count: anchor.rules.fee_change_count as usize,
            rules_version: anchor.rules.version,
        }
    }

    /// Takes every chain and asset of `registry`, with the rules and fees at `height`.
    pub fn from_registry(registry: &Registry, height: Height) -> Self {
        Self {
            chain_count: registry.chains.len(),
            asset_count: registry.assets.len(),
            fee_change_count: registry.rules.get_fee_changes_at(height).len(),
            rules_version: registry.rules.get_version_at(height),
        }
    }

    pub fn is_within(&self, registry: &Registry) -> bool {
        self.chain_count <= registry.chains.len()
            && self.asset_count <= registry.assets.len()
            && self.fee_change_count <= registry.rules.fee_changes.len()
    }
}

/// A prefix of the append-only registry, as one chain sees it.
#[derive(Debug)]
pub(crate) struct RegistryView {
    /// The rules of the block, which are those of its anchor.
    pub rules_version: RulesVersion,
    pub prefix: RegistryPrefix,
    /// Those of this chain.
    pub fees: FeeParameters,
    /// Those of every chain, by index.
    pub chain_fees: Vec<FeeParameters>,
    pub assets: Vec<AssetSpec>,
    /// How much of each asset comes into being on this chain.
    issued_amounts: Vec<Amount>,
    /// On the ledger, what each mintable asset has on all chains before any mint.
    pub initial_supplies: HashMap<AssetIndex, Amount>,
    /// Whether the network started under rules version 1.
    pub has_version_1_history: bool,
    is_ledger: bool,
    own_id: Option<ChainId>,
    fee_changes: Vec<FeeChange>,
    chain_indexes: HashMap<ChainId, ChainIndex>,
    token_indexes: HashMap<Address, AssetIndex>,
}

impl RegistryView {
    pub fn new(registry: &Registry, own_index: ChainIndex, prefix: RegistryPrefix) -> Self {
        let RegistryPrefix { chain_count, asset_count, fee_change_count, rules_version } = prefix;
        let fee_changes = &registry.rules.fee_changes[..fee_change_count];
        let own_id = registry.chains.get(usize::from(own_index.0)).map(|spec| spec.id);
        let chains = registry.chains.iter().take(chain_count);
        let assets = (0..=u16::MAX).map(AssetIndex).zip(&registry.assets).take(asset_count);
        Self {
            rules_version,
            prefix,
            fees: find_fee_parameters(fee_changes, own_id),
            chain_fees: chains.map(|spec| find_fee_parameters(fee_changes, Some(spec.id))).collect(),
            assets: assets.clone().map(|(_, spec)| spec.clone()).collect(),
            issued_amounts: assets.clone().map(|(asset, _)| registry.get_issued_amount(own_index, asset)).collect(),
            initial_supplies: (assets.clone())
                .filter(|(_, spec)| own_index == ChainIndex::LEDGER && spec.issuer_keys.is_some())
                .map(|(asset, _)| (asset, registry.sum_issued_amounts(asset)))
                .collect(),
            has_version_1_history: !registry.rules.get_version_at(0).has(Feature::ContractDeletion),
            is_ledger: own_index == ChainIndex::LEDGER,
            own_id,
            fee_changes: fee_changes.to_vec(),
            chain_indexes: registry.iter_chains().take(chain_count).map(|(index, spec)| (spec.id, index)).collect(),
            token_indexes: assets.skip(1).map(|(asset, spec)| (spec.address, asset)).collect(),
        }
    }

    /// Returns the `fee_change_count` that gives a call the present gas costs of `destination`.
    pub fn get_costs_count(&self, destination: ChainIndex) -> u32 {
        let costs = GasCosts::from(self.chain_fees[usize::from(destination.0)]);
        let is_needed = self.rules_version.has(Feature::SendTimeGasCosts) && costs != FeeParameters::default().into();
        if is_needed { self.fee_changes.len() as u32 } else { 0 }
    }

    /// Returns this chain's gas costs after `fee_change_count` changes, or the present ones where lower.
    pub fn get_call_costs(&self, fee_change_count: u32) -> GasCosts {
        let changes = self.fee_changes.get(..fee_change_count as usize).unwrap_or(&self.fee_changes);
        GasCosts::from(find_fee_parameters(changes, self.own_id)).compute_minimum(self.fees.into())
    }

    /// Returns how much of `asset` has come into being on this chain, once a block has used `asset_count` assets.
    pub fn get_issued_amount(&self, asset: AssetIndex, asset_count: u16) -> Amount {
        let index = usize::from(asset.0);
        let is_pending = self.is_ledger && asset.0 >= asset_count;
        self.issued_amounts[index] - if is_pending { self.assets[index].issued_amount } else { 0 }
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
