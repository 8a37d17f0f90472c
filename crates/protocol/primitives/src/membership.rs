//! Changes of the validators and of the storage groups, from their approval until the new members take over.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AvailabilityCertificate, ConsensusParameters, Hashable, Height, Manifest, NodeId, Registry, SignatureError,
    SignatureVerifier, ValidatorEpoch, get_quorum,
};

/// Nodes that act by quorums of 2f+1.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "camelCase")]
pub enum NodeGroup {
    Validators,
    /// An index into [`Registry::storage_groups`].
    Storage(u16),
}

impl std::fmt::Display for NodeGroup {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Validators => write!(formatter, "the base validators"),
            Self::Storage(index) => write!(formatter, "storage group {index}"),
        }
    }
}

/// The approved next members of a group. They take over once they have signalled their [`Readiness`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct PendingMembers {
    pub group: NodeGroup,
    pub members: Vec<NodeId>,
    /// Those of the next validator epoch. Absent for a storage group.
    pub parameters: Option<ConsensusParameters>,
    /// The sequence number of the change that approved them.
    pub sequence: u64,
    /// The lowest height of a signal. It is not below that of the approval.
    pub due_height: Height,
}

/// The members of a storage group before its latest change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct FormerStorageGroup {
    pub index: u16,
    pub members: Vec<NodeId>,
    /// Their quorum still certifies a manifest that expires at or before this height.
    pub max_expiry_height: Height,
}

/// The part of the registry that rules version 4 adds. The validators themselves are the ledger's verifiers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, rename_all = "camelCase", deny_unknown_fields)]
pub struct Membership {
    /// The number of the current validator epoch.
    pub epoch: u64,
    /// The first log entry of that epoch.
    pub first_log_index: u64,
    pub parameters: ConsensusParameters,
    /// At most one for each group.
    pub pending: Vec<PendingMembers>,
    /// At most one for each group.
    pub former_storage_groups: Vec<FormerStorageGroup>,
    /// The member of the consortium that holds each node's key. A node may have none.
    pub key_holders: BTreeMap<NodeId, String>,
}

/// A pending member's statement that it runs, and holds what its group must hold up to the finalized `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Readiness {
    pub group: NodeGroup,
    /// The [`PendingMembers::sequence`].
    pub sequence: u64,
    pub height: Height,
}

impl Hashable for Readiness {
    const DOMAIN: &'static str = "readiness";
}

impl Registry {
    /// Returns the longest round trip between two nodes, by which every network timeout grows. It is zero if it is not set.
    pub fn get_round_trip(&self) -> std::time::Duration {
        std::time::Duration::from_millis(self.rules.membership.parameters.round_trip_ms.into())
    }

    /// Returns the validator epoch of the block whose registry this is.
    pub fn get_validator_epoch(&self) -> ValidatorEpoch {
        let Membership { epoch: number, first_log_index, parameters, .. } = self.rules.membership;
        ValidatorEpoch { number, first_log_index, validators: self.validators().into(), parameters }
    }

    /// Returns the current members of `group`, or none if it does not exist.
    pub fn get_members(&self, group: NodeGroup) -> &[NodeId] {
        match group {
            NodeGroup::Validators => self.validators(),
            NodeGroup::Storage(index) => self.storage_groups.get(usize::from(index)).map_or(&[], Vec::as_slice),
        }
    }

    /// Returns the approved change of `group` that has not taken effect.
    pub fn find_pending_members(&self, group: NodeGroup) -> Option<&PendingMembers> {
        self.rules.membership.pending.iter().find(|pending| pending.group == group)
    }

    /// Returns the members that `group` has once its pending change is in effect.
    pub fn get_future_members(&self, group: NodeGroup) -> &[NodeId] {
        self.find_pending_members(group).map_or(self.get_members(group), |pending| &pending.members)
    }

    /// Returns whether `node` is a current or a pending member of `group`.
    pub fn is_future_member(&self, group: NodeGroup, node: NodeId) -> bool {
        self.get_members(group).contains(&node) || self.get_future_members(group).contains(&node)
    }

    /// Returns whether `node` is a current or a pending validator.
    pub fn is_future_validator(&self, node: NodeId) -> bool {
        self.is_future_member(NodeGroup::Validators, node)
    }

    /// Returns every storage group.
    pub fn iter_storage_groups(&self) -> impl Iterator<Item = NodeGroup> + use<> {
        (0..=u16::MAX).take(self.storage_groups.len()).map(NodeGroup::Storage)
    }

    /// Returns the current members of `group`, followed by the keys that its pending change adds.
    pub fn list_future_members(&self, group: NodeGroup) -> Vec<NodeId> {
        let current = self.get_members(group);
        let added = self.get_future_members(group).iter().filter(|member| !current.contains(member));
        current.iter().chain(added).copied().collect()
    }

    /// Returns what `node` signs once it holds the data of `group` up to the finalized `height`, if a signal is due.
    pub fn create_readiness(&self, group: NodeGroup, node: NodeId, height: Height) -> Option<Readiness> {
        let pending = self.find_pending_members(group)?;
        let is_due = pending.due_height <= height && pending.members.contains(&node);
        is_due.then_some(Readiness { group, sequence: pending.sequence, height })
    }

    /// Returns the members that the storage group at `index` had before its latest change.
    pub fn find_former_storage_group(&self, index: u16) -> Option<&FormerStorageGroup> {
        self.rules.membership.former_storage_groups.iter().find(|former| former.index == index)
    }

    /// Returns the former members of the storage group of `manifest`, if their quorum can still certify it.
    pub fn find_former_certifiers(&self, manifest: &Manifest) -> Option<&[NodeId]> {
        let former = self.find_former_storage_group(manifest.storage_group)?;
        (manifest.expiry_height <= former.max_expiry_height).then_some(&former.members)
    }

    /// Checks that a quorum of the current or of the former members of its storage group has signed `certificate`.
    pub fn verify_availability(
        &self,
        verifier: &(impl SignatureVerifier + ?Sized),
        AvailabilityCertificate { manifest, signatures }: &AvailabilityCertificate,
    ) -> Result<(), SignatureError> {
        let hash = manifest.compute_hash();
        let verify_quorum =
            |members: &[NodeId]| verifier.verify_quorum(hash, signatures, members, get_quorum(members.len()).max(1));
        verify_quorum(self.get_members(NodeGroup::Storage(manifest.storage_group)))
            .or_else(|error| self.find_former_certifiers(manifest).map_or(Err(error), verify_quorum))
    }
}
