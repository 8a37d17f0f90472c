//! Selects the nodes that a fault applies to.

use interlane_launcher::local::LocalNode;
use interlane_primitives::NodeId;
use interlane_rpc_types::Role;
use rand::seq::IndexedRandom;

use crate::cluster::resources::read_usage;
use crate::cluster::{Cluster, ClusterNode};
use crate::schedule::derive_generator;
use crate::workload::{Fault, FaultRole, FaultTarget};

/// Returns whether `node` has the role, the rollup and the zone of `fault`.
pub fn is_candidate(fault: &Fault, node: &LocalNode) -> bool {
    let has_role = match fault.role {
        FaultRole::BaseNode => node.node.role == Role::Base,
        FaultRole::Sequencer => node.node.role == Role::Sequencer,
        FaultRole::Operator => node.node.role == Role::Operator,
        FaultRole::Verifier => node.node.role == Role::Verifier,
        FaultRole::Relayer => node.node.role == Role::Relayer,
        FaultRole::All => true,
    };
    let serves_rollup = |rollup: u16| node.rollups.is_empty() || node.rollups.contains(&rollup.into());
    has_role && fault.rollup.is_none_or(serves_rollup) && fault.zone.is_none_or(|zone| zone == node.zone)
}

/// Returns the running targets of `fault`. Among replicas without the `sequencer_leader`, the busiest one leads.
pub fn select_targets<'a>(
    seed: u64,
    fault: &Fault,
    cluster: &'a Cluster,
    sequencer_leader: NodeId,
) -> Vec<&'a ClusterNode> {
    let mut candidates: Vec<_> =
        cluster.nodes.iter().filter(|node| is_candidate(fault, &node.local) && node.get_pid().is_some()).collect();
    let leader = candidates.iter().copied().max_by_key(|node| {
        let cpu_ms = node.get_pid().and_then(read_usage).map_or(0, |usage| (usage.cpu_s * 1000.0) as u64);
        (node.local.node.id == sequencer_leader, cpu_ms)
    });
    match fault.target {
        FaultTarget::All => return candidates,
        FaultTarget::Leader => return Vec::from_iter(leader),
        FaultTarget::Follower => candidates.retain(|node| leader.is_some_and(|leader| leader.name() != node.name())),
        FaultTarget::Random => {}
    }
    Vec::from_iter(candidates.choose(&mut derive_generator(seed, "fault", &fault.name)).copied())
}
