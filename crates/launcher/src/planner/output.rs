//! Checks, describes and writes a plan.

use std::collections::BTreeMap;
use std::path::Path;

use interlane_primitives::{ChainGenesis, NodeKey, hash_value};
use interlane_rpc_types::Role;

use super::{Inventory, Plan};
use crate::topology::Topology;
use crate::{NodeError, assemble_network, files};

/// The fields of the template that a plan replaces.
const PLANNED_FIELDS: [&str; 5] = ["round_trip_ms", "leaders", "storage_groups", "rollups", "hosts"];

/// Applies the checks of a genesis with placeholder keys, so that no member generates keys for a topology that fails them.
pub(super) fn check_genesis(topology: &Topology) -> Result<(), NodeError> {
    let names = topology.hosts.iter().flat_map(|host| host.nodes.keys());
    let public_keys = names.map(|name| (name.clone(), NodeKey::from_secret(hash_value("plan", name).0).id())).collect();
    let chain_geneses = vec![ChainGenesis::default(); topology.iter_chains().count()];
    assemble_network(topology, &public_keys, chain_geneses, 0).map(drop)
}

impl Plan {
    /// Writes the template with the planned fields. Other fields stay unset, so that they follow later defaults.
    pub fn write(&self, template_path: &Path, path: &Path) -> Result<(), NodeError> {
        let (mut table, mut topology): (toml::Table, _) = (files::read_toml(template_path)?, self.topology.clone());
        // A relative path is relative to the file that holds it.
        let directory = files::resolve_path(path, Path::new("."))?;
        let chains = std::iter::once(&mut topology.ledger).chain(&mut topology.rollups);
        for allocation in chains.filter_map(|chain| chain.allocation.as_mut()) {
            *allocation = allocation.strip_prefix(&directory).unwrap_or(allocation).to_owned();
        }
        let mut planned = toml::Table::try_from(&topology).map_err(NodeError::for_contents(path))?;
        table.extend(PLANNED_FIELDS.into_iter().chain(["ledger"]).filter_map(|field| planned.remove_entry(field)));
        files::write_toml(path, &table)
    }

    /// Returns lines that show the nodes of each region, and what the plan leaves unused or at risk.
    pub fn describe(&self, inventory: &Inventory) -> Result<Vec<String>, NodeError> {
        let placement = self.topology.compute_placement()?;
        let mut lines = Vec::from_iter(inventory.regions.iter().map(|region| {
            let mut counts = BTreeMap::<Role, usize>::new();
            let nodes = placement.nodes.iter().filter(|node| node.host.zone() == region);
            nodes.for_each(|node| *counts.entry(node.role).or_default() += 1);
            let items = Vec::from_iter(counts.iter().map(|(role, count)| format!("{count} {role}")));
            format!("{region}: {}", if items.is_empty() { "no nodes".into() } else { items.join(", ") })
        }));
        lines.push(format!("The first leader is in {}.", self.central_region));
        let loads = self.utilizations.iter().zip(&inventory.hosts);
        if let Some((utilization, host)) = loads.max_by_key(|(utilization, _)| utilization.to_bits()) {
            lines.push(format!(
                "The busiest host, {}, uses about {:.0}% of its cores.",
                host.name,
                100.0 * utilization
            ));
        }
        let lacks_validator = |member: &&str| placement.validators.iter().all(|node| node.host.member() != *member);
        let members = Vec::from_iter(inventory.members.iter().map(String::as_str).filter(lacks_validator));
        if !members.is_empty() {
            lines.push(format!(
                "These members have no validator, because their hosts are too small or their regions have as many as \
                 may fail: {}.",
                members.join(", ")
            ));
        }
        let risks = self.topology.describe_outage_risks(&placement);
        if risks.is_empty() {
            lines.push("Every group keeps its quorum without any one member, and without any one region.".into());
        }
        lines.extend(risks.into_iter().map(|risk| format!("warning: {risk}")));
        Ok(lines)
    }
}
