//! The chains, assets and nodes of a network, and the operations that change them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::extension::{implement_extended_borsh, is_default};
use crate::{
    Address, Amount, AssetIndex, ChainId, ChainIndex, ChainSet, ConsensusParameters, FeeParameters, Hash, Hashable,
    Height, HistoryPolicy, IssuerKeys, NodeGroup, NodeId, NodeSignature, RulesActivation, RulesSchedule,
};

/// A chain's state at block 0.
#[serde_as]
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct ChainGenesis {
    /// Identifies the allocation file.
    pub allocation_hash: Hash,
    pub state_root: Hash,
    /// The sum of the allocation's balances, by asset index. Missing entries are 0.
    #[serde_as(as = "Vec<DisplayFromStr>")]
    pub supplies: Vec<Amount>,
}

/// A rollup, or the base ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct ChainSpec {
    pub id: ChainId,
    pub name: String,
    pub genesis: ChainGenesis,
    /// Receives the chain's gas fees.
    #[serde(deserialize_with = "crate::deserialize_checked_address")]
    pub fee_account: Address,
    pub operators: Vec<NodeId>,
    /// For the ledger, the base validators.
    pub verifiers: Vec<NodeId>,
    /// How many distinct verifiers must attest to a commitment.
    pub threshold: u16,
    /// Index into [`Registry::storage_groups`].
    pub storage_group: u16,
    /// Indexes into [`Registry::sequencers`] of the chain's batchers, by preference. Empty for the ledger.
    pub batchers: Vec<u16>,
}

/// An asset, which has one ERC-20 address on every chain.
#[serde_as]
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct AssetSpec {
    pub symbol: String,
    pub name: String,
    pub decimals: u8,
    /// Zero for the native asset.
    pub address: Address,
    /// For an asset added after the genesis: the ledger credits `issued_amount` to `issuer` in its first block whose
    /// anchor counts the asset. An asset of the genesis is issued by the allocations, and has amount 0 here.
    #[serde(default, deserialize_with = "crate::deserialize_checked_address")]
    pub issuer: Address,
    #[serde(default)]
    #[serde_as(as = "DisplayFromStr")]
    pub issued_amount: Amount,
    /// The first keys that can mint and burn the asset. The ledger's state has any later ones. Absent if the supply is fixed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub issuer_keys: Option<IssuerKeys>,
}

implement_extended_borsh! {
    AssetSpec { symbol, name, decimals, address, issuer, issued_amount }
    extension: issuer_keys
}

/// Who takes part in a network. Chains and assets are only ever appended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Registry {
    /// How many changes have been approved. The next one carries this sequence number.
    pub change_count: u64,
    /// The ledger, then the rollups.
    pub chains: Vec<ChainSpec>,
    pub assets: Vec<AssetSpec>,
    pub sequencers: Vec<NodeId>,
    /// The first `leader_count` sequencers lead and vote. The others only cut batches.
    pub leader_count: u16,
    pub storage_groups: Vec<Vec<NodeId>>,
    /// The keys that approve changes. With none, a quorum of validators approves some kinds of them.
    pub governors: Vec<NodeId>,
    pub governor_threshold: u16,
    /// The `host:port` at which each node, validators included, accepts requests.
    pub addresses: BTreeMap<NodeId, String>,
    /// Approved operations that take effect at a later height, earliest first.
    #[serde(default)]
    pub scheduled: Vec<(Height, RegistryOperation)>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub rules: RulesSchedule,
}

implement_extended_borsh! {
    Registry {
        change_count, chains, assets, sequencers, leader_count, storage_groups, governors, governor_threshold,
        addresses, scheduled
    }
    extension: rules
}

impl Hashable for Registry {
    const DOMAIN: &'static str = "registry";
}

impl Registry {
    /// Returns the index and specification of `chain`, by a linear search.
    pub fn find_chain(&self, chain: ChainId) -> Option<(ChainIndex, &ChainSpec)> {
        self.iter_chains().find(|(_, spec)| spec.id == chain)
    }

    /// Returns every chain with its index.
    pub fn iter_chains(&self) -> impl Iterator<Item = (ChainIndex, &ChainSpec)> {
        (0..=u16::MAX).map(ChainIndex).zip(&self.chains)
    }

    /// Returns the batchers of the chain `spec`, by preference.
    pub fn iter_batchers<'a>(&'a self, spec: &'a ChainSpec) -> impl Iterator<Item = NodeId> + Clone + 'a {
        spec.batchers.iter().filter_map(|&index| self.sequencers.get(usize::from(index)).copied())
    }

    /// Returns whether `node` runs the chain `spec`. A scheduled verifier does, so that it can attest from its first block.
    pub fn is_chain_node(&self, spec: &ChainSpec, node: NodeId) -> bool {
        spec.operators.contains(&node) || self.is_future_verifier(spec, node)
    }

    /// Returns whether `node` is a current or a scheduled verifier of the chain `spec`.
    pub fn is_future_verifier(&self, spec: &ChainSpec, node: NodeId) -> bool {
        let is_scheduled = |(_, operation): &(_, _)| match operation {
            RegistryOperation::SetVerifiers { chain, verifiers, .. } => *chain == spec.id && verifiers.contains(&node),
            _ => false,
        };
        let is_ledger = self.chains.first().is_some_and(|ledger| ledger.id == spec.id);
        spec.verifiers.contains(&node)
            || self.scheduled.iter().any(is_scheduled)
            || (is_ledger && self.is_future_validator(node))
    }

    /// Returns the chains that exist, and then those that are scheduled.
    pub fn iter_future_chains(&self) -> impl Iterator<Item = &ChainSpec> {
        self.chains.iter().chain(self.scheduled.iter().filter_map(|(_, operation)| match operation {
            RegistryOperation::AddChain(spec) => Some(spec),
            _ => None,
        }))
    }

    /// Returns the indexes of the frozen rollups.
    pub fn get_frozen_chains(&self) -> ChainSet {
        self.rules.freezes.iter().filter_map(|freeze| Some(self.find_chain(freeze.chain)?.0)).collect()
    }

    /// Returns the base validators, which verify the ledger.
    pub fn validators(&self) -> &[NodeId] {
        self.chains.first().map_or(&[], |ledger| &ledger.verifiers)
    }

    /// Returns the keys that approve changes, and how many must sign.
    pub fn get_approvers(&self) -> (&[NodeId], usize) {
        if self.governors.is_empty() {
            (self.validators(), crate::get_quorum(self.validators().len()))
        } else {
            (&self.governors, usize::from(self.governor_threshold).max(1))
        }
    }

    /// Returns the sequencers that lead and vote.
    pub fn leaders(&self) -> &[NodeId] {
        &self.sequencers[..self.sequencers.len().min(self.leader_count.into())]
    }

    /// Returns whether `asset` exists and has issuer keys.
    pub fn is_mintable(&self, asset: AssetIndex) -> bool {
        self.assets.get(usize::from(asset.0)).is_some_and(|spec| spec.issuer_keys.is_some())
    }

    /// Returns the sum of [`Self::get_issued_amount`] over all chains.
    pub fn sum_issued_amounts(&self, asset: AssetIndex) -> Amount {
        self.iter_chains().map(|(chain, _)| self.get_issued_amount(chain, asset)).fold(0, Amount::saturating_add)
    }

    /// Returns how much of `asset` came into being on `chain`, apart from its issuer's mints.
    pub fn get_issued_amount(&self, chain: ChainIndex, asset: AssetIndex) -> Amount {
        let asset_index = usize::from(asset.0);
        let allocated = self.chains.get(usize::from(chain.0)).and_then(|spec| spec.genesis.supplies.get(asset_index));
        let added = self.assets.get(asset_index).filter(|_| chain == ChainIndex::LEDGER);
        allocated.copied().unwrap_or(0).saturating_add(added.map_or(0, |spec| spec.issued_amount))
    }
}

/// An operation on the registry. None moves funds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase", deny_unknown_fields)]
pub enum RegistryOperation {
    /// Adds a node, or moves it.
    SetAddress {
        node: NodeId,
        address: String,
    },
    /// Adds a rollup, whose genesis must hold no funds. From rules version 2, it waits like `SetVerifiers`.
    AddChain(ChainSpec),
    AddAsset(AssetSpec),
    SetOperators {
        chain: ChainId,
        operators: Vec<NodeId>,
    },
    /// Takes effect after `verifier_change_delay` blocks, so that users can withdraw first.
    SetVerifiers {
        chain: ChainId,
        verifiers: Vec<NodeId>,
        threshold: u16,
    },
    ReplaceSequencer {
        old: NodeId,
        new: NodeId,
    },
    /// Replaces the pending activation, if any. It takes effect at its height, but no sooner than `proof_window` blocks
    /// after a quorum of validators has signalled support.
    ActivateRules(RulesActivation),
    /// Removes a current or scheduled verifier at once. The threshold stays, and at least that many keys must remain.
    RevokeVerifier {
        chain: ChainId,
        node: NodeId,
    },
    /// Stops a rollup's input and commitments, and sends to it. `SetVerifiers` then applies to it at once, and also needs
    /// the signatures of f+1 validators.
    FreezeChain(ChainId),
    ResumeChain(ChainId),
    /// Sets the fee parameters of `chain`, or the default ones, and cancels its scheduled ones. A change that raises a price
    /// waits like `SetVerifiers`, because it can stop withdrawals.
    SetFees {
        chain: Option<ChainId>,
        parameters: FeeParameters,
    },
    /// Approves the next validator epoch, in place of a pending one. Each added key must sign the change, and so must f+1
    /// current validators. The epoch starts after `verifier_change_delay`, once its members have signalled readiness.
    SetValidators {
        validators: Vec<NodeId>,
        parameters: ConsensusParameters,
        /// Skips the delay, and needs the signatures of 2f+1 validators.
        is_immediate: bool,
    },
    /// Like `SetValidators`, for the storage group at `index`.
    SetStorageGroup {
        index: u16,
        members: Vec<NodeId>,
        is_immediate: bool,
    },
    /// Drops the pending members of a group.
    CancelMembers(NodeGroup),
    /// Takes effect at once. Each added key must sign the change.
    SetGovernors {
        governors: Vec<NodeId>,
        threshold: u16,
    },
    /// Names the member of the consortium that holds the key of `node`, which must have an address.
    SetKeyHolder {
        node: NodeId,
        member: String,
    },
    /// Makes its change invalid in a block with a later timestamp, so that nobody can submit an abandoned one.
    ExpireAt {
        timestamp_ms: u64,
    },
    /// Takes effect at once. The floor never falls, so a longer retention fills up over time.
    SetHistoryPolicy(HistoryPolicy),
    /// Stops the first floor from waiting for a snapshot of a frozen rollup. Its committed inputs and the snapshots of earlier
    /// releases are then deleted, and its uncommitted inputs stay. It also needs the signatures of f+1 validators.
    AbandonHistory(ChainId),
}

/// Operations that the governors approve together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct RegistryChange {
    /// Must equal [`Registry::change_count`].
    pub sequence: u64,
    pub operations: Vec<RegistryOperation>,
}

impl Hashable for RegistryChange {
    const DOMAIN: &'static str = "registry-change";
}

/// A change with the signatures of its governors and, if it needs them, of validators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct ApprovedChange {
    pub change: RegistryChange,
    pub signatures: Vec<NodeSignature>,
}
