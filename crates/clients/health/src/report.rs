//! Gives the results of a round of probes their members, roles and groups.

use std::collections::BTreeMap;

use interlane_primitives::{NodeGroup, NodeId, Registry, get_quorum};
use interlane_rpc_types::Role;
use serde::Serialize;

/// The result of one probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub enum NodeState {
    Ready,
    /// It answers, but by its own report it does not do its job.
    Unready,
    Unreachable,
}

/// One node that the registry gives a duty.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct NodeHealth {
    /// The holder of its key or, if the registry names none, its host.
    pub member: String,
    pub role: Role,
    pub address: String,
    pub node_id: NodeId,
    pub state: NodeState,
}

/// Nodes of which a quorum must work.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct GroupHealth {
    pub name: String,
    /// How many more of its nodes may fail. It is negative if the group has no quorum.
    pub spare_count: i64,
    /// The members whose nodes in the group are not ready, in alphabetical order.
    pub failing_members: Vec<String>,
}

/// The results of one round of probes.
#[derive(Clone, Debug, Default, Serialize)]
pub struct HealthReport {
    /// By member, then by role.
    pub nodes: Vec<NodeHealth>,
    pub groups: Vec<GroupHealth>,
}

/// Returns the role of each node that has a duty. A validator that also holds batches is a `base` node.
pub(crate) fn list_roles(registry: &Registry) -> BTreeMap<NodeId, Role> {
    let rollups = registry.chains.iter().skip(1);
    let operators = rollups.clone().map(|chain| (&chain.operators[..], Role::Operator));
    let verifiers = rollups.map(|chain| (&chain.verifiers[..], Role::Verifier));
    let storage_groups = registry.storage_groups.iter().map(|group| (&group[..], Role::Storage));
    let others = [(&registry.sequencers[..], Role::Sequencer), (registry.validators(), Role::Base)];
    let groups = operators.chain(verifiers).chain(storage_groups).chain(others);
    groups.flat_map(|(nodes, role)| nodes.iter().map(move |&node| (node, role))).collect()
}

/// Returns the name, the nodes and the quorum of each group.
fn list_groups(registry: &Registry) -> Vec<(String, Vec<NodeId>, usize)> {
    let byzantine_groups = std::iter::once(NodeGroup::Validators).chain(registry.iter_storage_groups());
    let mut groups = Vec::from_iter(byzantine_groups.map(|group| {
        let nodes = registry.get_members(group);
        (group.to_string(), nodes.to_vec(), get_quorum(nodes.len()))
    }));
    groups.push(("the leading sequencers".into(), registry.leaders().to_vec(), 1));
    for chain in registry.chains.iter().skip(1) {
        groups.push((format!("the verifiers of {}", chain.name), chain.verifiers.clone(), chain.threshold.into()));
        groups.push((format!("the batchers of {}", chain.name), registry.iter_batchers(chain).collect(), 1));
    }
    groups
}

impl HealthReport {
    /// `states` has every node of [`list_roles`].
    pub(crate) fn new(registry: &Registry, states: &BTreeMap<NodeId, NodeState>) -> Self {
        let get_address = |node| registry.addresses.get(&node).map_or("", String::as_str);
        let get_member = |node| {
            let host = get_address(node).rsplit_once(':').unwrap_or_default().0;
            registry.rules.membership.key_holders.get(&node).map_or(host, String::as_str).to_owned()
        };
        let mut nodes = Vec::from_iter(list_roles(registry).into_iter().map(|(node_id, role)| NodeHealth {
            member: get_member(node_id),
            role,
            address: get_address(node_id).into(),
            node_id,
            state: states[&node_id],
        }));
        nodes.sort_by_cached_key(|node| (node.member.clone(), node.role));
        let groups = list_groups(registry).into_iter().map(|(name, nodes, quorum)| {
            let failing_nodes = nodes.iter().copied().filter(|node| states[node] != NodeState::Ready);
            let mut failing_members = Vec::from_iter(failing_nodes.map(get_member));
            let spare_count = (nodes.len() - failing_members.len()) as i64 - quorum as i64;
            failing_members.sort();
            failing_members.dedup();
            GroupHealth { name, spare_count, failing_members }
        });
        Self { nodes, groups: groups.collect() }
    }
}

#[cfg(test)]
mod tests {
    use interlane_settlement::testing::TestNetwork;

    use super::*;

    #[test]
    fn a_spare_count_follows_the_quorum_and_an_unnamed_key_counts_for_its_host() {
        let mut registry = TestNetwork::new(1).genesis.registry;
        let validators = registry.validators().to_vec();
        registry.rules.membership.key_holders = [(validators[0], "North".into())].into();
        registry.addresses.insert(validators[1], "south.example.org:8500".into());
        let mut states = BTreeMap::from_iter(list_roles(&registry).into_keys().map(|node| (node, NodeState::Ready)));
        assert_eq!(HealthReport::new(&registry, &states).groups[0].spare_count, 1);
        states.insert(validators[1], NodeState::Unready);
        assert_eq!(HealthReport::new(&registry, &states).groups[0].spare_count, 0);
        states.insert(validators[0], NodeState::Unreachable);
        let group = &HealthReport::new(&registry, &states).groups[0];
        assert_eq!((group.spare_count, group.failing_members.join(" ").as_str()), (-1, "North south.example.org"));
    }
}
