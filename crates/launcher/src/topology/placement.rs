//! Assigns rollups to operators, verifiers, batchers and storage groups by expected load.
//!
//! Rollups are placed from the busiest down, each on the least loaded nodes that keep its replicas in different hands
//! and zones. The result depends only on the topology, so every member can reproduce the genesis.

use std::collections::{BTreeMap, BTreeSet};

use interlane_rpc_types::Role;
use interlane_settlement::safety::MIN_GROUP_SIZE;

use super::{Topology, TopologyNode};
use crate::NodeError;

const BATCHERS_PER_ROLLUP: usize = 3;
/// With this many other sequencers for each leader, the leaders cut no batches, whose uploads would delay their slots.
const FOLLOWERS_PER_DEDICATED_LEADER: usize = 8;
/// An operator's CPU per transaction, relative to a verifier's: it also serves RPC and recovers senders without hints.
const OPERATOR_COST: f64 = 2.2;

/// The nodes that serve one rollup.
#[derive(Clone, Debug, Default)]
pub struct ChainPlacement<'a> {
    pub operators: Vec<TopologyNode<'a>>,
    pub verifiers: Vec<TopologyNode<'a>>,
    /// By preference.
    pub batchers: Vec<TopologyNode<'a>>,
    /// Index into [`Placement::storage_groups`].
    pub storage_group: usize,
}

/// The duties of every node of a topology.
#[derive(Clone, Debug)]
pub struct Placement<'a> {
    pub nodes: Vec<TopologyNode<'a>>,
    pub validators: Vec<TopologyNode<'a>>,
    /// The leaders first.
    pub sequencers: Vec<TopologyNode<'a>>,
    pub leader_count: usize,
    pub storage_groups: Vec<Vec<TopologyNode<'a>>>,
    /// In the order of [`Topology::rollups`].
    pub rollups: Vec<ChainPlacement<'a>>,
}

/// The load assigned so far. The nodes of one host compete for its cores, so hosts are balanced before nodes.
#[derive(Default)]
struct Loads<'a> {
    by_host: BTreeMap<&'a str, f64>,
    by_node: BTreeMap<&'a str, f64>,
}

impl<'a> Loads<'a> {
    /// Extends `replicas` to `replica_count` nodes, if there are enough `candidates`, and adds `load` to each new one.
    fn add_replicas(
        &mut self,
        replicas: &mut Vec<TopologyNode<'a>>,
        replica_count: usize,
        candidates: &[TopologyNode<'a>],
        load: f64,
    ) {
        while replicas.len() < replica_count {
            let unused = candidates.iter().filter(|node| replicas.iter().all(|replica| replica.name != node.name));
            let Some(&node) = unused.min_by_key(|node| {
                let member_count =
                    replicas.iter().filter(|replica| replica.host.member() == node.host.member()).count();
                let zone_count = replicas.iter().filter(|replica| replica.host.zone() == node.host.zone()).count();
                let host_load = self.by_host.get(node.host.name.as_str()).unwrap_or(&0.0);
                let utilization = (host_load + load) / node.host.capacity();
                let node_load = self.by_node.get(node.name).unwrap_or(&0.0);
                // The bit patterns of non-negative floats sort like their values.
                (member_count, zone_count, [utilization, *host_load, *node_load].map(f64::to_bits))
            }) else {
                return;
            };
            *self.by_host.entry(&node.host.name).or_default() += load;
            *self.by_node.entry(node.name).or_default() += load;
            replicas.push(node);
        }
    }
}

/// Removes from `candidates` the `count` nodes that are best spread over members and zones.
fn take_spread_nodes<'a>(candidates: &mut Vec<TopologyNode<'a>>, count: usize) -> Vec<TopologyNode<'a>> {
    let mut selected = Vec::new();
    Loads::default().add_replicas(&mut selected, count, candidates, 0.0);
    candidates.retain(|node| selected.iter().all(|member| member.name != node.name));
    selected
}

fn form_storage_groups(mut nodes: Vec<TopologyNode<'_>>) -> Vec<Vec<TopologyNode<'_>>> {
    let group_count = (nodes.len() / MIN_GROUP_SIZE).max(1);
    // Dealing sorted nodes round-robin puts the nodes of one member, and of one zone, into different groups.
    nodes.sort_by_key(|node| (node.host.member.as_deref(), node.host.zone()));
    (0..group_count).map(|group| nodes.iter().copied().skip(group).step_by(group_count).collect()).collect()
}

impl Topology {
    /// Places every rollup, and checks that the result is safe.
    pub fn compute_placement(&self) -> Result<Placement<'_>, NodeError> {
        let nodes = self.list_nodes()?;
        self.validate_structure(&nodes)?;
        let filter_role = |role| Vec::from_iter(nodes.iter().copied().filter(|node| node.role == role));
        let (validators, storage_nodes) = (filter_role(Role::Base), filter_role(Role::Storage));
        let storage_groups =
            if storage_nodes.is_empty() { vec![validators.clone()] } else { form_storage_groups(storage_nodes) };
        let mut followers = filter_role(Role::Sequencer);
        let mut sequencers = take_spread_nodes(&mut followers, self.leader_count.into());
        let leader_count = sequencers.len();
        sequencers.append(&mut followers);
        let rollups = vec![ChainPlacement::default(); self.rollups.len()];
        let mut placement = Placement { nodes, validators, sequencers, leader_count, storage_groups, rollups };
        self.place_rollups(&mut placement)?;
        self.validate_safety(&placement)?;
        Ok(placement)
    }

    fn place_rollups(&self, placement: &mut Placement<'_>) -> Result<(), NodeError> {
        let named_nodes: BTreeSet<&str> = self
            .rollups
            .iter()
            .flat_map(|rollup| rollup.operators.iter().chain(&rollup.verifiers))
            .map(String::as_str)
            .collect();
        let mut rollups: Vec<_> = self
            .rollups
            .iter()
            .zip(&mut placement.rollups)
            .map(|(rollup, chain)| (rollup.load.unwrap_or(1.0), rollup, chain))
            .collect();
        rollups.sort_by(|left, right| right.0.total_cmp(&left.0));
        let followers = &placement.sequencers[placement.leader_count..];
        let has_dedicated_leaders = followers.len() >= FOLLOWERS_PER_DEDICATED_LEADER * placement.leader_count;
        let sequencers = if has_dedicated_leaders { followers } else { &placement.sequencers };
        // Ties go to the sequencers that do not lead.
        let batchers: Vec<_> = sequencers.iter().rev().copied().collect();
        let [mut execution_loads, mut batcher_loads, mut fallback_loads]: [Loads; 3] = Default::default();
        let mut group_loads = vec![0.0_f64; placement.storage_groups.len()];
        for (load, rollup, chain) in rollups {
            for (role, names, replica_count, replicas) in [
                (Role::Operator, &rollup.operators, self.operators_per_rollup, &mut chain.operators),
                (Role::Verifier, &rollup.verifiers, self.verifiers_per_rollup, &mut chain.verifiers),
            ] {
                let role_nodes = placement.nodes.iter().copied().filter(|node| node.role == role);
                for name in names {
                    let node = role_nodes.clone().find(|node| node.name == name);
                    require!(node.is_some(), "rollup {} names {role} {name:?}, which no host has", rollup.name);
                    replicas.extend(node);
                }
                if names.is_empty() {
                    let candidates: Vec<_> = role_nodes.filter(|node| !named_nodes.contains(node.name)).collect();
                    require!(
                        candidates.len() >= replica_count,
                        "rollup {} needs {replica_count} {role} nodes, but only {} are not reserved for other rollups",
                        rollup.name,
                        candidates.len()
                    );
                    let cost = if role == Role::Operator { OPERATOR_COST } else { 1.0 };
                    execution_loads.add_replicas(replicas, replica_count, &candidates, cost * load);
                }
            }
            chain.storage_group = (0..group_loads.len()).min_by_key(|&group| group_loads[group].to_bits()).unwrap_or(0);
            group_loads[chain.storage_group] += load;
            // A batcher needs one certificate for each group that it uploads to, and every certificate enters the log.
            let stride = if batchers.len() >= 2 * group_loads.len() { group_loads.len() } else { 1 };
            let candidates: Vec<_> =
                batchers.iter().copied().skip(chain.storage_group % stride).step_by(stride).collect();
            batcher_loads.add_replicas(&mut chain.batchers, 1, &candidates, load);
            fallback_loads.add_replicas(&mut chain.batchers, BATCHERS_PER_ROLLUP, &batchers, load);
        }
        Ok(())
    }
}
