//! Assigns rollups to operators, verifiers, batchers and storage groups by expected load.
//!
//! Rollups are placed from the busiest down, each on the least loaded nodes that keep its replicas in different hands
//! and zones. The result depends only on the topology, so every member can reproduce the genesis.

use std::collections::{BTreeMap, BTreeSet};

use interlane_rpc_types::Role;

use super::{Topology, TopologyNode, find_nodes};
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

impl Topology {
    /// Places every rollup, and checks that the result is safe.
    pub fn compute_placement(&self) -> Result<Placement<'_>, NodeError> {
        let nodes = self.list_nodes()?;
        self.validate_structure(&nodes)?;
        let filter_role = |role| Vec::from_iter(nodes.iter().copied().filter(|node| node.role == role));
        let validators = filter_role(Role::Base);
        let storage_groups = self.form_storage_groups(filter_role(Role::Storage), &validators)?;
        let mut followers = filter_role(Role::Sequencer);
        let mut sequencers = find_nodes("leaders", &self.leaders, &followers)?;
        if sequencers.is_empty() {
            Loads::default().add_replicas(&mut sequencers, self.leader_count.into(), &followers, 0.0);
        }
        followers.retain(|node| sequencers.iter().all(|leader| leader.name != node.name));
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
                let mut candidates = Vec::from_iter(placement.nodes.iter().copied().filter(|node| node.role == role));
                *replicas = find_nodes(&format!("{role}s of rollup {}", rollup.name), names, &candidates)?;
                if names.is_empty() {
                    candidates.retain(|node| !named_nodes.contains(node.name));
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
            let least_loaded_group = (0..group_loads.len()).min_by_key(|&group| group_loads[group].to_bits());
            chain.storage_group = rollup.storage_group.or(least_loaded_group).unwrap_or(0);
            require!(
                chain.storage_group < group_loads.len(),
                "storage_group of rollup {} is {}, expected 0 to {}",
                rollup.name,
                chain.storage_group,
                group_loads.len() - 1
            );
            group_loads[chain.storage_group] += load;
            let field = format!("batchers of rollup {}", rollup.name);
            chain.batchers = find_nodes(&field, &rollup.batchers, &placement.sequencers)?;
            if !chain.batchers.is_empty() {
                continue;
            }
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
