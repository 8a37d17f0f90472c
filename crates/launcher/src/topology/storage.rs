//! Divides the storage nodes into groups. A batch goes to one group, so its uploads do not grow with the network.

use std::collections::BTreeSet;

use interlane_primitives::get_fault_tolerance;
use interlane_settlement::safety::MIN_GROUP_SIZE;

use super::{Topology, TopologyNode, find_nodes};
use crate::NodeError;

/// 3f+1 for f = 2. It is also the most validators that hold the batches themselves.
pub const LARGE_STORAGE_GROUP_SIZE: usize = 7;
/// How many nodes a group may have beyond its size, when the storage nodes do not divide evenly.
const MAX_EXCESS_NODE_COUNT: usize = 3;

/// Returns the size of a storage group that tolerates as many faults as `validator_count` validators, up to two.
pub fn get_storage_group_size(validator_count: usize) -> usize {
    (3 * get_fault_tolerance(validator_count) + 1).clamp(MIN_GROUP_SIZE, LARGE_STORAGE_GROUP_SIZE)
}

impl Topology {
    /// Returns the named groups, or else divides `nodes`. Without storage nodes, the `validators` are the one group.
    pub(super) fn form_storage_groups<'a>(
        &self,
        mut nodes: Vec<TopologyNode<'a>>,
        validators: &[TopologyNode<'a>],
    ) -> Result<Vec<Vec<TopologyNode<'a>>>, NodeError> {
        if !self.storage_groups.is_empty() {
            let mut names = BTreeSet::new();
            for name in self.storage_groups.iter().flatten() {
                require!(names.insert(name), "storage_groups names {name:?} twice");
            }
            return self.storage_groups.iter().map(|group| find_nodes("storage_groups", group, &nodes)).collect();
        }
        if nodes.is_empty() {
            require!(
                self.test_network || validators.len() <= LARGE_STORAGE_GROUP_SIZE,
                "the topology has no storage nodes, so every batch would go to all {} validators; add `storage` nodes \
                 to {LARGE_STORAGE_GROUP_SIZE} hosts of different members",
                validators.len()
            );
            return Ok(vec![validators.to_vec()]);
        }
        let group_size = get_storage_group_size(validators.len());
        let group_count = (nodes.len() / group_size).max(nodes.len().div_ceil(group_size + MAX_EXCESS_NODE_COUNT));
        // A round-robin over sorted nodes puts the nodes of one member, and of one zone, into different groups.
        nodes.sort_by_key(|node| (node.host.member.as_deref(), node.host.zone()));
        if group_count > 1 && has_one_node_per_member(&nodes) {
            nodes.sort_by_key(|node| node.host.zone());
        }
        Ok((0..group_count).map(|group| nodes.iter().copied().skip(group).step_by(group_count).collect()).collect())
    }
}

fn has_one_node_per_member(nodes: &[TopologyNode<'_>]) -> bool {
    BTreeSet::from_iter(nodes.iter().map(|node| node.host.member())).len() == nodes.len()
}
