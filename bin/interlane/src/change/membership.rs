//! Changes of the validators, the storage groups and the governors, as the command line takes and reports them.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use interlane_launcher::derive_consensus_parameters;
use interlane_launcher::topology::LARGE_STORAGE_GROUP_SIZE;
use interlane_primitives::limits::MAX_GROUP_MEMBERS;
use interlane_primitives::{ConsensusParameters, NodeGroup, NodeId, Parameters, Registry, RegistryOperation};

use super::operation::{NodeArgument, Replacement, register_nodes};
use super::storage_move::plan_storage_move;

#[derive(clap::Subcommand)]
pub enum MembershipOperation {
    /// Add a validator. If up to six validators are a storage group, it joins that too
    AddValidator {
        /// The new validator
        #[arg(value_name = "KEY[@HOST:PORT]")]
        key: NodeArgument,
        #[command(flatten)]
        timing: Timing,
    },
    /// Remove a validator, also from its storage groups
    RemoveValidator {
        /// The validator's public key
        #[arg(value_name = "KEY")]
        key: NodeArgument,
        #[command(flatten)]
        timing: Timing,
    },
    /// Replace a validator's key, also in its storage groups
    ReplaceValidator {
        #[command(flatten)]
        replacement: Replacement,
        #[command(flatten)]
        timing: Timing,
    },
    /// Add a node to a storage group
    AddStorageNode {
        /// The new storage node
        #[arg(value_name = "KEY[@HOST:PORT]")]
        key: NodeArgument,
        /// The group's index in the `storageGroups` of `interlane registry`, from 0
        #[arg(long, value_name = "INDEX")]
        group: u16,
        #[command(flatten)]
        timing: Timing,
    },
    /// Remove a node from its storage groups
    RemoveStorageNode {
        /// The storage node's public key
        #[arg(value_name = "KEY")]
        key: NodeArgument,
        #[command(flatten)]
        timing: Timing,
    },
    /// Replace a node's key in its storage groups
    ReplaceStorageNode {
        #[command(flatten)]
        replacement: Replacement,
        #[command(flatten)]
        timing: Timing,
    },
    /// Draft the next of the changes that give a storage group wholly other nodes. Repeat it once each is in effect
    MoveStorage {
        /// All nodes that the group is to have
        #[arg(value_name = "KEY[@HOST:PORT]", required = true)]
        nodes: Vec<NodeArgument>,
        /// The group's index in the `storageGroups` of `interlane registry`, from 0
        #[arg(long, value_name = "INDEX", default_value_t = 0)]
        group: u16,
        #[command(flatten)]
        timing: Timing,
    },
    /// Start a validator epoch with other consensus parameters
    SetConsensus {
        /// The longest round trip between two nodes. It gives the timeouts of validators and sequencers
        #[arg(long, value_name = "MS")]
        round_trip_ms: u32,
        /// How many consecutive blocks one validator proposes [default: derived from the round trip and their number]
        #[arg(long, value_name = "BLOCKS")]
        term_length: Option<u32>,
        #[command(flatten)]
        timing: Timing,
    },
    /// Cancel every pending change of the validators and the storage groups
    CancelMembers,
    /// Replace the governors at once. Each added key must sign too
    SetGovernors {
        /// The public keys of all governors
        #[arg(long, value_name = "KEY", num_args = 1.., required = true)]
        governors: Vec<NodeArgument>,
        /// How many of them must sign a change [default: a majority]
        #[arg(long)]
        threshold: Option<u16>,
    },
    /// Name the member that holds nodes' keys, so that no change can give it enough keys to break safety
    SetMember {
        /// The member's name, as in the topology
        #[arg(long, value_name = "NAME", value_parser = super::operation::parse_name)]
        member: String,
        /// Its nodes
        #[arg(value_name = "KEY[@HOST:PORT]", required = true)]
        nodes: Vec<NodeArgument>,
    },
}

#[derive(Clone, Copy, clap::Args)]
pub struct Timing {
    /// Skip the delay that lets users withdraw, as after a leak. 2f+1 validators must sign instead of f+1
    #[arg(long)]
    immediate: bool,
}

/// The drafted operations, and the registry that includes them.
struct Draft<'a> {
    operations: &'a mut Vec<RegistryOperation>,
    registry: &'a Registry,
    /// Those of the next validator epoch.
    parameters: ConsensusParameters,
}

impl Draft<'_> {
    /// Drafts `members` for `group`, in place of an earlier operation on it.
    fn set_members(&mut self, group: NodeGroup, members: Vec<NodeId>, timing: Timing) {
        let find_timing = |operation: &RegistryOperation| match *operation {
            RegistryOperation::SetValidators { is_immediate, .. } if group == NodeGroup::Validators => {
                Some(is_immediate)
            }
            RegistryOperation::SetStorageGroup { index, is_immediate, .. } if group == NodeGroup::Storage(index) => {
                Some(is_immediate)
            }
            _ => None,
        };
        let is_immediate = timing.immediate || self.operations.iter().rev().find_map(find_timing) == Some(true);
        self.operations.retain(|operation| find_timing(operation).is_none());
        println!("{} members of {group} after the change.", members.len());
        self.operations.push(match group {
            NodeGroup::Validators => {
                RegistryOperation::SetValidators { validators: members, parameters: self.parameters, is_immediate }
            }
            NodeGroup::Storage(index) => RegistryOperation::SetStorageGroup { index, members, is_immediate },
        });
    }

    fn add_member(&mut self, group: NodeGroup, node: NodeId, timing: Timing) -> anyhow::Result<()> {
        let members = self.registry.get_future_members(group);
        ensure!(!members.is_empty(), "the registry has no {group}");
        ensure!(!members.contains(&node), "{node} is already a member of {group}");
        self.set_members(group, [members, &[node]].concat(), timing);
        Ok(())
    }

    /// Replaces `old` by `new`, or removes it, in those of `groups` that have it. Returns whether there is any.
    fn replace_member(&mut self, groups: &[NodeGroup], old: NodeId, new: Option<NodeId>, timing: Timing) -> bool {
        let mut is_member = false;
        for &group in groups.iter().filter(|&&group| self.registry.get_future_members(group).contains(&old)) {
            let members = self.registry.get_future_members(group).iter();
            let members = members.filter_map(|&member| if member == old { new } else { Some(member) });
            self.set_members(group, members.collect(), timing);
            is_member = true;
        }
        is_member
    }

    /// Fails if a pending or drafted change removes `node` from one of `groups`.
    fn check_not_leaving(&self, groups: &[NodeGroup], node: NodeId) -> anyhow::Result<()> {
        for &group in groups.iter().filter(|&&group| self.registry.get_members(group).contains(&node)) {
            ensure!(
                self.registry.get_future_members(group).contains(&node),
                "a pending or drafted change already removes {node} from {group}; to replace that change, draft \
                 `change cancel-members` first"
            );
        }
        Ok(())
    }

    fn replace_validator(&mut self, old: NodeId, new: Option<NodeId>, timing: Timing) -> anyhow::Result<()> {
        self.check_not_leaving(&[NodeGroup::Validators], old)?;
        ensure!(self.replace_member(&[NodeGroup::Validators], old, new, timing), "{old} is not a validator");
        self.replace_member(&Vec::from_iter(self.registry.iter_storage_groups()), old, new, timing);
        Ok(())
    }

    fn replace_storage_node(&mut self, old: NodeId, new: Option<NodeId>, timing: Timing) -> anyhow::Result<()> {
        let groups = Vec::from_iter(self.registry.iter_storage_groups());
        self.check_not_leaving(&groups, old)?;
        ensure!(self.replace_member(&groups, old, new, timing), "{old} is in no storage group");
        Ok(())
    }

    fn move_storage(&mut self, index: u16, nodes: &[NodeArgument], timing: Timing) -> anyhow::Result<()> {
        let (group, mut registry) = (NodeGroup::Storage(index), self.registry.clone());
        ensure!(!registry.get_members(group).is_empty(), "the registry has no {group}");
        ensure!(
            registry.find_pending_members(group).is_none(),
            "a change of {group} is pending or drafted; repeat this command once it is in effect"
        );
        ensure!(
            nodes.len() <= MAX_GROUP_MEMBERS,
            "{} nodes are given, expected at most {MAX_GROUP_MEMBERS}",
            nodes.len()
        );
        let target = register_nodes(self.operations, nodes);
        ensure!(BTreeSet::from_iter(&target).len() == target.len(), "a key is given twice");
        registry.addresses.extend(nodes.iter().filter_map(|node| Some((node.id, node.address.clone()?))));
        let steps = plan_storage_move(&registry, index, &target)?;
        let members = steps.first().with_context(|| format!("{group} has these nodes already"))?;
        self.set_members(group, members.clone(), timing);
        println!("{} more changes follow this one.", steps.len() - 1);
        Ok(())
    }

    fn register_node(&mut self, node: NodeArgument) -> NodeId {
        register_nodes(self.operations, &[node])[0]
    }
}

impl MembershipOperation {
    /// Appends the registry operations that carry out `self` to the drafted `operations`, which `registry` includes.
    pub fn append_to(
        self,
        operations: &mut Vec<RegistryOperation>,
        genesis: &Parameters,
        registry: &Registry,
    ) -> anyhow::Result<()> {
        let pending = registry.find_pending_members(NodeGroup::Validators).and_then(|pending| pending.parameters);
        let mut draft =
            Draft { operations, registry, parameters: pending.unwrap_or(registry.rules.membership.parameters) };
        match self {
            Self::AddValidator { key, timing } => {
                let (node, validators) = (draft.register_node(key), registry.get_future_members(NodeGroup::Validators));
                draft.add_member(NodeGroup::Validators, node, timing)?;
                let follows_validators = |&group: &NodeGroup| {
                    let members = registry.get_future_members(group);
                    members.len() < LARGE_STORAGE_GROUP_SIZE && validators.iter().all(|node| members.contains(node))
                };
                let mut groups = registry.iter_storage_groups().filter(follows_validators);
                groups.try_for_each(|group| draft.add_member(group, node, timing))
            }
            Self::RemoveValidator { key, timing } => draft.replace_validator(key.id, None, timing),
            Self::ReplaceValidator { replacement: Replacement { old, new }, timing } => {
                let new = draft.register_node(new);
                draft.replace_validator(old.id, Some(new), timing)
            }
            Self::AddStorageNode { key, group, timing } => {
                let node = draft.register_node(key);
                draft.add_member(NodeGroup::Storage(group), node, timing)
            }
            Self::RemoveStorageNode { key, timing } => draft.replace_storage_node(key.id, None, timing),
            Self::ReplaceStorageNode { replacement: Replacement { old, new }, timing } => {
                let new = draft.register_node(new);
                draft.replace_storage_node(old.id, Some(new), timing)
            }
            Self::MoveStorage { nodes, group, timing } => draft.move_storage(group, &nodes, timing),
            Self::SetConsensus { round_trip_ms, term_length, timing } => {
                let validators = registry.get_future_members(NodeGroup::Validators);
                let derived = derive_consensus_parameters(round_trip_ms, genesis.block_time_ms, validators.len());
                let term_length = term_length.unwrap_or(derived.term_length);
                draft.parameters = ConsensusParameters { term_length, ..derived };
                draft.set_members(NodeGroup::Validators, validators.into(), timing);
                println!("Each validator will propose {term_length} consecutive blocks.");
                Ok(())
            }
            Self::SetMember { member, nodes } => {
                let nodes = register_nodes(operations, &nodes).into_iter();
                operations.extend(nodes.map(|node| RegistryOperation::SetKeyHolder { node, member: member.clone() }));
                Ok(())
            }
            Self::CancelMembers => {
                let pending = &registry.rules.membership.pending;
                pending.first().context("no change of members is pending")?;
                operations.extend(pending.iter().map(|pending| RegistryOperation::CancelMembers(pending.group)));
                Ok(())
            }
            Self::SetGovernors { governors, threshold } => {
                ensure!(
                    governors.iter().all(|key| key.address.is_none()),
                    "a governor has no address; give only its key"
                );
                let threshold = threshold.unwrap_or(governors.len() as u16 / 2 + 1);
                let governors = governors.iter().map(|key| key.id).collect();
                operations.retain(|operation| !matches!(operation, RegistryOperation::SetGovernors { .. }));
                operations.push(RegistryOperation::SetGovernors { governors, threshold });
                Ok(())
            }
        }
    }
}

/// Describes each node that `changed` adds to `registry` without a member, if other nodes have one.
pub fn describe_unnamed_nodes<'a>(registry: &'a Registry, changed: &'a Registry) -> impl Iterator<Item = String> + 'a {
    let key_holders = &changed.rules.membership.key_holders;
    let is_unnamed = |node: &&NodeId| !key_holders.contains_key(node) && !registry.addresses.contains_key(node);
    (changed.addresses.keys().filter(is_unnamed).filter(|_| !key_holders.is_empty())).map(|node| {
        format!("Node {node} has no member; name it with `interlane change set-member --member NAME {node}`.")
    })
}

/// Describes what each pending change of members in `registry` waits for.
pub fn describe_pending_members(registry: &Registry) -> impl Iterator<Item = String> {
    registry.rules.membership.pending.iter().map(|pending| {
        let (group, current) = (pending.group, registry.get_members(pending.group));
        let list_difference = |keys: &[NodeId], others: &[NodeId]| {
            Vec::from_iter(keys.iter().filter(|key| !others.contains(key)).map(NodeId::to_string)).join(", ")
        };
        let mut text = format!(
            "A change of {group} takes effect from base height {}, once a quorum of its members has caught up.",
            pending.due_height
        );
        let (added, removed) = (list_difference(&pending.members, current), list_difference(current, &pending.members));
        if !added.is_empty() {
            text += &format!(" It also waits for every added node: {added}.");
        }
        if !removed.is_empty() {
            text += &format!(" Until then, keep the removed nodes running: {removed}.");
        }
        text
    })
}
