//! Refuses wrong or unsafe topologies. `interlane_settlement::validate_genesis` checks the protocol's own rules.

use std::collections::BTreeSet;

use interlane_primitives::{get_fault_tolerance, get_quorum};
use interlane_settlement::{
    is_loopback_host, is_reachable_host,
    safety::{MIN_GROUP_SIZE, find_dominant_holder},
};

use super::{Chain, Host, PORTS_PER_NODE, Placement, TOPOLOGY_VERSION, Topology, TopologyNode};
use crate::NodeError;

/// Nodes that act together.
struct Group<'a> {
    description: String,
    nodes: &'a [TopologyNode<'a>],
    /// How many must be up for the group to work.
    quorum: usize,
    /// How many must lie to break a promise. `None` if no number can.
    unsafe_count: Option<usize>,
}

impl Topology {
    pub(super) fn validate_structure(&self, nodes: &[TopologyNode<'_>]) -> Result<(), NodeError> {
        require!(
            self.version == TOPOLOGY_VERSION,
            "unsupported topology version: expected {TOPOLOGY_VERSION}, actual {}",
            self.version
        );
        require!(!self.ledger.name.is_empty(), "the topology has no [ledger] with a name");
        let Chain { operators, verifiers, batchers, storage_group, .. } = &self.ledger;
        require!(
            operators.is_empty() && verifiers.is_empty() && batchers.is_empty() && storage_group.is_none(),
            "the ledger cannot name operators or verifiers, batchers or a storage_group: the base nodes run it"
        );
        for rollup in &self.rollups {
            let load = rollup.load.unwrap_or(1.0);
            require!(
                load.is_finite() && load > 0.0,
                "load of rollup {} is {load}, expected a positive number",
                rollup.name
            );
        }
        self.history.validate_archives(nodes)?;
        require!(
            self.settings.archive.location.is_none(),
            "a topology names its archives in history.archives, not in settings.archive.location"
        );
        let mut host_names = BTreeSet::new();
        for host @ Host { name, address, .. } in &self.hosts {
            require!(host_names.insert(name), "host name {name} appears twice");
            require!(
                is_reachable_host(address),
                "address {address:?} of host {name} is not a reachable IP address or a DNS name without a port"
            );
            let capacity = host.capacity();
            require!(
                capacity.is_finite() && capacity > 0.0,
                "capacity of host {name} is {capacity}, expected a positive number"
            );
            let first = &self.hosts[0];
            require!(
                is_loopback_host(address) == is_loopback_host(&first.address),
                "hosts {} and {name} cannot reach each other: only one has a loopback address",
                first.name
            );
        }
        for (index, node) in nodes.iter().enumerate() {
            let (name, port, last_port) = (node.name, node.first_port, u16::MAX - PORTS_PER_NODE + 1);
            require!((1..=last_port).contains(&port), "first port of node {name} is {port}, expected 1 to {last_port}");
            for other in &nodes[..index] {
                require!(other.name != name, "node {name} is on both {} and {}", other.host.name, node.host.name);
                require!(
                    !other.host.address.eq_ignore_ascii_case(&node.host.address)
                        || other.first_port.abs_diff(port) >= PORTS_PER_NODE,
                    "ports of nodes {} and {name} overlap on {}: each node takes {PORTS_PER_NODE} consecutive ports",
                    other.name,
                    node.host.address
                );
            }
        }
        Ok(())
    }

    fn list_groups<'a>(&self, placement: &'a Placement<'a>) -> Vec<Group<'a>> {
        let create_byzantine_group = |description, nodes: &'a [TopologyNode<'a>]| Group {
            description,
            nodes,
            quorum: get_quorum(nodes.len()),
            unsafe_count: Some(get_fault_tolerance(nodes.len()) + 1),
        };
        let mut groups = vec![create_byzantine_group("the base validators".into(), &placement.validators)];
        let storage_groups = placement.storage_groups.iter().enumerate();
        groups.extend(
            storage_groups.map(|(index, nodes)| create_byzantine_group(format!("storage group {index}"), nodes)),
        );
        let leaders = &placement.sequencers[..placement.leader_count];
        groups.push(Group {
            description: "the leading sequencers".into(),
            nodes: leaders,
            quorum: 1,
            unsafe_count: None,
        });
        for (rollup, chain) in self.rollups.iter().zip(&placement.rollups) {
            let (description, quorum) =
                (format!("the verifiers of {}", rollup.name), self.get_verifier_threshold(chain.verifiers.len()));
            groups.push(Group { description, nodes: &chain.verifiers, quorum, unsafe_count: Some(quorum) });
            let description = format!("the batchers of {}", rollup.name);
            groups.push(Group { description, nodes: &chain.batchers, quorum: 1, unsafe_count: None });
        }
        groups
    }

    pub(super) fn validate_safety(&self, placement: &Placement<'_>) -> Result<(), NodeError> {
        if self.test_network {
            return Ok(());
        }
        require!(self.fault_key.is_none(), "fault_key lets its holder stall finality, so it needs test_network = true");
        let storage_groups = placement.storage_groups.iter().map(|nodes| ("storage", nodes));
        for (description, nodes) in std::iter::once(("base", &placement.validators)).chain(storage_groups) {
            require!(
                nodes.len() >= MIN_GROUP_SIZE,
                "{} {description} nodes tolerate no fault, expected at least {MIN_GROUP_SIZE}",
                nodes.len()
            );
        }
        let mut addresses = BTreeSet::new();
        for host in &self.hosts {
            require!(
                addresses.insert(host.address.to_lowercase()),
                "several hosts have the address {}, which needs test_network = true",
                host.address
            );
        }
        for Group { description, nodes, unsafe_count, .. } in self.list_groups(placement) {
            let holders =
                Vec::from_iter(nodes.iter().map(|node| format!("member {}", node.host.member().trim().to_lowercase())));
            if let Some(risk) = unsafe_count.and_then(|count| find_dominant_holder(&description, &holders, count)) {
                return Err(NodeError::Configuration(risk));
            }
        }
        Ok(())
    }

    /// Returns one line for each zone, and each named member, whose loss would halt a part of the network.
    pub fn describe_outage_risks(&self, placement: &Placement<'_>) -> Vec<String> {
        let groups = self.list_groups(placement);
        let describe_outage = |subject: String, is_lost: &dyn Fn(&Host) -> bool| {
            let count_survivors = |group: &Group<'_>| group.nodes.iter().filter(|node| !is_lost(node.host)).count();
            let mut halted = groups.iter().filter(|group| count_survivors(group) < group.quorum);
            let description = &halted.next()?.description;
            Some(format!("without {subject}, {description} and {} other groups have no quorum", halted.count()))
        };
        let zones = BTreeSet::from_iter(self.hosts.iter().map(Host::zone)).into_iter();
        let members = BTreeSet::from_iter(self.hosts.iter().filter_map(|host| host.member.as_deref())).into_iter();
        (zones.map(|zone| describe_outage(format!("zone {zone}"), &|host| host.zone() == zone)))
            .chain(members.map(|member| describe_outage(format!("member {member}"), &|host| host.member() == member)))
            .flatten()
            .collect()
    }
}
