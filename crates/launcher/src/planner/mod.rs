//! Plans a topology in which every group keeps its quorum without any one member, and without any one region.
//!
//! Within those limits it puts what a payment waits for near the central region. The result depends only on the input.

mod inventory;
mod output;
mod selection;

use std::collections::BTreeMap;

use interlane_primitives::limits::MAX_GROUP_MEMBERS;
use interlane_primitives::{get_fault_tolerance, get_quorum};
use interlane_rpc_types::Role;
use interlane_settlement::safety::MIN_GROUP_SIZE;
pub use inventory::{Inventory, OfferedHost, PlannedRollup};
use selection::{Domain, Limits, Shortage, select_hosts};

use crate::NodeError;
use crate::table::normalize_name;
use crate::topology::{Chain, Host, Topology, get_storage_group_size};

/// A third of each host stays free, so that a restarted node can catch up.
const MAX_UTILIZATION: f64 = 2.0 / 3.0;
/// The cores of each role, from `docs/operating/sizing.md` and `journal/decisions/figures-many-machines.md`.
const VALIDATOR_CORES: f64 = 0.8;
const STORAGE_CORES: f64 = 0.25;
const SEQUENCER_CORES: f64 = 0.3;
const RELAYER_CORES: f64 = 0.25;
const ARCHIVER_CORES: f64 = 0.25;
const OPERATOR_CORES_PER_TPS: f64 = 2.1 / 15_000.0;
const VERIFIER_CORES_PER_TPS: f64 = 3.1 / 30_000.0;
/// The loads in transactions per second that those runs gave each of these.
const TPS_PER_STORAGE_GROUP: f64 = 60_000.0;
const TPS_PER_BATCHER: f64 = 30_000.0;
const TPS_PER_RELAYER: f64 = 75_000.0;
const FIRST_PORT: u16 = 8500;
const PORT_STEP: u16 = 10;

/// Whether the network must go on without any one region.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RegionLoss {
    Tolerated,
    /// Groups are spread as evenly as the regions allow.
    MayHalt,
}

/// A topology that [`crate::assemble_network`] accepts.
#[derive(Clone, Debug)]
pub struct Plan {
    pub topology: Topology,
    /// The region of the first leading sequencer.
    pub central_region: String,
    /// The expected share of each host's cores that is in use, in the order of [`Inventory::hosts`].
    pub utilizations: Vec<f64>,
}

/// Nodes of one role, each on another host.
struct Group {
    description: String,
    role: Role,
    node_count: usize,
    /// How many of them may fail.
    spare_count: usize,
    /// How many of them one member may hold.
    max_per_member: usize,
    cores_per_node: f64,
}

impl Group {
    /// Returns a group whose members cannot break a promise, and of which `quorum` must work.
    fn new(description: &str, role: Role, node_count: usize, quorum: usize, cores_per_node: f64) -> Self {
        let spare_count = node_count.saturating_sub(quorum);
        Self {
            description: description.into(),
            role,
            node_count,
            spare_count,
            max_per_member: spare_count,
            cores_per_node,
        }
    }
}

struct Planner<'a> {
    inventory: &'a Inventory,
    region_loss: RegionLoss,
    central_region: usize,
    /// These two follow [`Inventory::hosts`].
    hosts: Vec<Host>,
    used_cores: Vec<f64>,
    node_counts: BTreeMap<Role, usize>,
    /// The region of each node, by name.
    node_regions: BTreeMap<String, usize>,
    /// The transactions per second that each sequencer cuts into batches, by name.
    batcher_loads: BTreeMap<String, f64>,
}

/// Returns `template`, which has the assets, the ledger and the parameters, with the hosts and rollups of `inventory`.
pub fn plan_topology(template: &Topology, inventory: &Inventory, region_loss: RegionLoss) -> Result<Plan, NodeError> {
    let mut planner = Planner::new(inventory, region_loss);
    let longest_round_trip_ms = inventory.round_trips_ms.values().fold(0.0, |longest, &time| time.max(longest));
    let mut topology = Topology {
        round_trip_ms: template
            .round_trip_ms
            .max((inventory.regions.len() > 1).then_some(longest_round_trip_ms.ceil() as u32)),
        rollups: merge_rollups(template, inventory)?,
        ..template.clone()
    };
    let total_load: f64 = inventory.rollups.iter().map(|rollup| rollup.load).sum();
    let count_needed = |load_each: f64| (total_load / load_each).ceil() as usize;

    let validator_count = planner.place_validators()?;
    let leader_count = usize::from(template.leader_count);
    // A failover is fast only while a majority of the leaders votes.
    let leader_quorum = (leader_count / 2 + 1).min(leader_count.saturating_sub(1)).max(1);
    let leaders = Group::new("the leading sequencers", Role::Sequencer, leader_count, leader_quorum, SEQUENCER_CORES);
    topology.leaders = planner.place_group(&leaders)?;
    let group_size = get_storage_group_size(validator_count);
    let storage = Group::new("a storage group", Role::Storage, group_size, get_quorum(group_size), STORAGE_CORES);
    let storage_group_count = count_needed(TPS_PER_STORAGE_GROUP).min(inventory.rollups.len());
    topology.storage_groups =
        (0..storage_group_count).map(|_| planner.place_group(&storage)).collect::<Result<_, _>>()?;
    for _ in 0..count_needed(2.0 * TPS_PER_RELAYER) {
        planner.place_group(&Group::new("a pair of relayers", Role::Relayer, 2, 1, RELAYER_CORES))?;
    }
    if let Some(archives) = topology.history.archives.as_mut().filter(|archives| !archives.is_empty()) {
        // Nothing but pruning waits for an archiver, so the group may be lost as a whole.
        let group = Group {
            max_per_member: 1,
            ..Group::new("the archivers", Role::Archiver, archives.len(), 0, ARCHIVER_CORES)
        };
        *archives = planner.place_group(&group)?.into_iter().zip(std::mem::take(archives).into_values()).collect();
    }

    let mut rollups = Vec::from_iter(inventory.rollups.iter().zip(&mut topology.rollups));
    rollups.sort_by(|left, right| right.0.load.total_cmp(&left.0.load));
    for (PlannedRollup { name, load, member, .. }, chain) in rollups {
        let (description, cores) = (format!("an operator of {name}"), load * OPERATOR_CORES_PER_TPS);
        chain.operators = planner.place_operators(&description, template.operators_per_rollup, cores, *member)?;
        let verifier_count = template.verifiers_per_rollup;
        let (description, threshold) =
            (format!("the verifiers of {name}"), template.get_verifier_threshold(verifier_count));
        let mut verifiers =
            Group::new(&description, Role::Verifier, verifier_count, threshold, load * VERIFIER_CORES_PER_TPS);
        verifiers.max_per_member = verifiers.max_per_member.min(threshold.saturating_sub(1));
        chain.verifiers = planner.place_group(&verifiers)?;
        chain.batchers = planner.place_batchers(chain, *load, &topology.leaders);
    }

    let utilizations = (0..planner.hosts.len()).map(|index| planner.compute_utilization(index, 0.0)).collect();
    topology.hosts = planner.hosts.into_iter().filter(|host| !host.nodes.is_empty()).collect();
    output::check_genesis(&topology)?;
    Ok(Plan { topology, central_region: inventory.regions[planner.central_region].clone(), utilizations })
}

/// Returns the chains of the table. One that `template` has too keeps its allocation, its fees and its fee account.
fn merge_rollups(template: &Topology, inventory: &Inventory) -> Result<Vec<Chain>, NodeError> {
    let has_name = |chain: &Chain, rollup: &PlannedRollup| normalize_name(&chain.name) == normalize_name(&rollup.name);
    for chain in &template.rollups {
        let chain_id = inventory.rollups.iter().find(|rollup| has_name(chain, rollup)).map(|rollup| rollup.chain_id);
        require!(
            chain_id == Some(chain.chain_id),
            "the template has the rollup {} with chain id {}, but the table of rollups does not",
            chain.name,
            chain.chain_id
        );
    }
    let create_chain = |rollup: &PlannedRollup| {
        let known = template.rollups.iter().find(|chain| has_name(chain, rollup));
        Chain {
            name: rollup.name.clone(),
            chain_id: rollup.chain_id,
            fee_account: rollup.fee_account.unwrap_or(known.unwrap_or(&template.ledger).fee_account),
            load: Some(rollup.load),
            storage_group: None,
            ..known.cloned().unwrap_or_default()
        }
    };
    Ok(inventory.rollups.iter().map(create_chain).collect())
}

impl<'a> Planner<'a> {
    fn new(inventory: &'a Inventory, region_loss: RegionLoss) -> Self {
        let sum_round_trips = |region| {
            inventory.hosts.iter().map(|host| inventory.get_round_trip_ms(region, host.region)).sum::<f64>().to_bits()
        };
        let create_host = |host: &OfferedHost| Host {
            name: host.name.clone(),
            address: host.address.clone(),
            member: Some(inventory.members[host.member].clone()),
            zone: Some(inventory.regions[host.region].clone()),
            ..Host::default()
        };
        Self {
            inventory,
            region_loss,
            central_region: (0..inventory.regions.len()).min_by_key(|&region| sum_round_trips(region)).unwrap_or(0),
            hosts: inventory.hosts.iter().map(create_host).collect(),
            used_cores: vec![0.0; inventory.hosts.len()],
            node_counts: BTreeMap::new(),
            node_regions: BTreeMap::new(),
            batcher_loads: BTreeMap::new(),
        }
    }

    fn compute_utilization(&self, host_index: usize, added_cores: f64) -> f64 {
        (self.used_cores[host_index] + added_cores) / self.inventory.hosts[host_index].core_count
    }

    /// Returns the indexes of the hosts that have `cores` to spare, the best one for `role` first.
    fn list_candidates(&self, role: Role, cores: f64) -> Vec<usize> {
        let has_capacity = |&index: &usize| self.compute_utilization(index, cores) <= MAX_UTILIZATION;
        let mut indexes = Vec::from_iter((0..self.hosts.len()).filter(has_capacity));
        indexes.sort_by_cached_key(|&index| {
            let distance = self.inventory.get_round_trip_ms(self.central_region, self.inventory.hosts[index].region);
            // No commitment waits for an operator, and wallets are in every region.
            let distance = if role == Role::Operator { 0.0 } else { distance };
            // The bit patterns of non-negative floats sort like their values.
            [distance, self.compute_utilization(index, cores)].map(f64::to_bits)
        });
        indexes
    }

    /// Returns the name of the node of `role` that takes `cores` on the host. A host's rollups share one process of each role.
    fn add_node(&mut self, host_index: usize, role: Role, cores: f64) -> String {
        self.used_cores[host_index] += cores;
        let (nodes, prefix) = (&mut self.hosts[host_index].nodes, format!("{role}-"));
        let is_shared = matches!(role, Role::Operator | Role::Verifier);
        nodes.keys().find(|name| is_shared && name.starts_with(&prefix)).cloned().unwrap_or_else(|| {
            let count = self.node_counts.entry(role).or_default();
            let name = format!("{prefix}{count}");
            *count += 1;
            self.node_regions.insert(name.clone(), self.inventory.hosts[host_index].region);
            self.batcher_loads.extend((role == Role::Sequencer).then(|| (name.clone(), 0.0)));
            nodes.insert(name.clone(), FIRST_PORT.saturating_add(PORT_STEP.saturating_mul(nodes.len() as u16)));
            name
        })
    }

    /// Returns a batcher in each region that has a node of `chain`, its operator's first, and then the other `leaders`.
    fn place_batchers(&mut self, chain: &Chain, load: f64, leaders: &[String]) -> Vec<String> {
        let mut batchers = Vec::<String>::new();
        for node in chain.operators.iter().chain(&chain.verifiers) {
            let region = self.node_regions[node];
            if batchers.iter().any(|batcher| self.node_regions[batcher] == region) {
                continue;
            }
            // The first node gets the chain's transactions, and the others only in a failure.
            let load = if batchers.is_empty() { load } else { 0.0 };
            let sequencers = self.batcher_loads.iter().filter(|(name, _)| self.node_regions[*name] == region);
            let least_loaded =
                sequencers.min_by_key(|(_, load)| load.to_bits()).map(|(name, &load)| (name.clone(), load));
            let mut batcher = least_loaded.clone().map(|(name, _)| name);
            if least_loaded.is_none_or(|(_, current)| current.min(load) > 0.0 && current + load > TPS_PER_BATCHER) {
                let mut hosts = self.list_candidates(Role::Sequencer, SEQUENCER_CORES).into_iter();
                let host_index = hosts.find(|&index| self.inventory.hosts[index].region == region);
                batcher = host_index.map(|index| self.add_node(index, Role::Sequencer, SEQUENCER_CORES)).or(batcher);
            }
            if let Some(name) = batcher {
                *self.batcher_loads.entry(name.clone()).or_default() += load;
                batchers.push(name);
            }
        }
        // The leaders survive any member and region, whoever holds the others.
        let fallbacks = Vec::from_iter(leaders.iter().filter(|leader| !batchers.contains(leader)).cloned());
        [batchers, fallbacks].concat()
    }

    /// Places `count` operators on different hosts, which are those of `member` if one is given.
    fn place_operators(
        &mut self,
        description: &str,
        count: usize,
        cores: f64,
        member: Option<usize>,
    ) -> Result<Vec<String>, NodeError> {
        let mut indexes = self.list_candidates(Role::Operator, cores);
        indexes.retain(|&index| member.is_none_or(|member| self.inventory.hosts[index].member == member));
        require!(
            indexes.len() >= count,
            "cannot place {description}: {}, and {} hosts{} have that, expected {count}",
            describe_core_need(cores),
            indexes.len(),
            member.map_or(String::new(), |member| format!(" of {}", self.inventory.members[member]))
        );
        Ok(indexes[..count].iter().map(|&index| self.add_node(index, Role::Operator, cores)).collect())
    }

    /// Returns the indexes of the hosts for `group`, with as few nodes of one member as possible.
    fn select_group(&self, group: &Group, candidates: &[usize]) -> Result<Vec<usize>, (Limits, Shortage)> {
        let hosts = Vec::from_iter(candidates.iter().map(|&index| &self.inventory.hosts[index]));
        let Group { node_count, spare_count, .. } = *group;
        let region_limit = if self.region_loss == RegionLoss::MayHalt { node_count } else { spare_count };
        let try_limits = |max_per_member, max_per_region| {
            let limits = Limits { node_count, max_per_member, max_per_region };
            select_hosts(&hosts, limits).map_err(|shortage| (limits, shortage))
        };
        let loosest = try_limits(group.max_per_member, region_limit)?;
        // Every validator votes, so they are spread evenly. Other groups fill the regions near the centre first.
        let even_count = node_count.div_ceil(self.inventory.regions.len());
        let first_region_limit = if group.role == Role::Base { even_count } else { spare_count };
        let positions = (first_region_limit..=region_limit).find_map(|max_per_region| {
            (1..=group.max_per_member).find_map(|max_per_member| try_limits(max_per_member, max_per_region).ok())
        });
        Ok(positions.unwrap_or(loosest).into_iter().map(|position| candidates[position]).collect())
    }

    /// Returns the names of the group's nodes, the most central one first.
    fn place_group(&mut self, group: &Group) -> Result<Vec<String>, NodeError> {
        let Group { description, role, node_count, spare_count, max_per_member, cores_per_node } = group;
        require!(
            *max_per_member > 0,
            "cannot place {description}: with {node_count} nodes and a quorum of {}, one member could stop or deceive \
             the group; change those numbers in the template",
            node_count - spare_count
        );
        let indexes = self.select_group(group, &self.list_candidates(*role, *cores_per_node));
        let indexes = indexes.map_err(|_| NodeError::Configuration(self.explain_shortage(group)))?;
        Ok(indexes.into_iter().map(|index| self.add_node(index, *role, *cores_per_node)).collect())
    }

    /// Gives a validator to as many members as the regions allow, and returns their number.
    fn place_validators(&mut self) -> Result<usize, NodeError> {
        let create_group = |count| Group {
            spare_count: get_fault_tolerance(count),
            max_per_member: 1,
            ..Group::new("the base validators", Role::Base, count, count, VALIDATOR_CORES)
        };
        let candidates = self.list_candidates(Role::Base, VALIDATOR_CORES);
        let counts = MIN_GROUP_SIZE..=self.inventory.members.len().min(MAX_GROUP_MEMBERS);
        // Any larger group that fits has four nodes of different members and regions, so four is the case to explain.
        let count = counts.rev().find(|&count| self.select_group(&create_group(count), &candidates).is_ok());
        Ok(self.place_group(&create_group(count.unwrap_or(MIN_GROUP_SIZE)))?.len())
    }

    /// Says why `group` does not fit: the members and regions cannot hold it, or their hosts are too busy.
    fn explain_shortage(&self, group: &Group) -> String {
        let Group { description, node_count, cores_per_node, .. } = group;
        let Err((limits, shortage)) = self.select_group(group, &Vec::from_iter(0..self.hosts.len())) else {
            return format!(
                "cannot place {description}: {}, and only {} hosts have that, which do not give {node_count} in enough \
                 different members and regions; add hosts or cores",
                describe_core_need(*cores_per_node),
                self.list_candidates(group.role, *cores_per_node).len()
            );
        };
        let describe_domain = |domain: &Domain| match *domain {
            Domain::Member(index) => format!("member {}", self.inventory.members[index]),
            Domain::Region(index) => format!("region {}", self.inventory.regions[index]),
        };
        let has_full_region = shortage.full_domains.iter().any(|domain| matches!(domain, Domain::Region(_)));
        let advice = if has_full_region { ", or accept a halt with --allow-region-halt" } else { "" };
        format!(
            "cannot place {description}: of its {node_count} nodes, a member may have {} and a region {}, and the hosts \
             allow only {}. The limit is reached by {}. Add a host of another member in another region{advice}",
            limits.max_per_member,
            limits.max_per_region,
            shortage.max_node_count,
            Vec::from_iter(shortage.full_domains.iter().map(describe_domain)).join(", ")
        )
    }
}

fn describe_core_need(cores: f64) -> String {
    format!("a node needs {cores:.1} cores on a host that then has a third of its cores free")
}
