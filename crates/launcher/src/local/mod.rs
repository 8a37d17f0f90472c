//! Networks on one machine, for the devnet, the demo, benchmarks and tests.

mod accounts;
mod devnet;
mod ports;
mod spec;

use std::path::{Path, PathBuf};

pub use accounts::{create_devnet_allocation, list_devnet_accounts};
pub use devnet::Devnet;
use interlane_primitives::{Genesis, HistoryPolicy, NodeKey, RulesVersion};
use interlane_rpc_types::NetworkFile;
pub use ports::PortReservation;
pub use spec::{FEE_ACCOUNT, LEDGER_CHAIN_ID, LocalSpec, create_asset, create_chain};

use crate::{
    AllocationFile, HostDirectory, NodeError, PreparedNode, PublicKeys, Settings, files,
    genesis::assemble_network_with_rules,
    keys,
    topology::{HistorySettings, Topology},
};

/// A node of a local network.
#[derive(Clone, Debug)]
pub struct LocalNode {
    pub node: PreparedNode,
    pub zone: usize,
    /// Indexes of the rollups that it operates or verifies.
    pub rollups: Vec<usize>,
}

/// A local network whose files are on disk.
#[derive(Clone, Debug)]
pub struct LocalNetwork {
    pub directory: HostDirectory,
    pub topology: Topology,
    /// Without accounts or processes. It is stored at [`HostDirectory::get_genesis_path`].
    pub network_file: NetworkFile,
    pub nodes: Vec<LocalNode>,
    pub fault_key: Option<NodeKey>,
    /// The key of the only governor.
    pub governor_key_path: PathBuf,
}

/// A new network gets the retention of its nodes, because they prune only below the floor. An existing one keeps its policy.
fn select_history(settings: &Settings, previous: Option<&Genesis>) -> HistorySettings {
    let default = HistoryPolicy::default();
    let interval_ms = default
        .snapshot_interval_ms
        .min(settings.retention_ms.map_or(u64::MAX, |retention_ms| retention_ms.div_ceil(2)));
    let policy = previous.map_or_else(
        || HistoryPolicy { retention_ms: settings.retention_ms, snapshot_interval_ms: interval_ms, ..default },
        |genesis| genesis.registry.rules.history.clone(),
    );
    HistorySettings {
        retention_ms: policy.retention_ms,
        snapshot_interval_ms: Some(policy.snapshot_interval_ms),
        ..Default::default()
    }
}

impl LocalNetwork {
    /// Writes the keys, the genesis and the configuration of `spec` to `directory`, and starts nothing. `allocations`
    /// has the ledger's first. Preparing a directory again keeps its network, or fails if the genesis would differ.
    pub fn prepare(directory: &Path, spec: &LocalSpec, allocations: &[AllocationFile]) -> Result<Self, NodeError> {
        let directory = HostDirectory::new(directory)?;
        let mut topology = spec.create_topology()?;
        let governor_key_path = directory.path().join("keys/governor.key");
        let fault_key = spec
            .has_fault_key
            .then(|| keys::read_or_generate_key(&directory.path().join("keys/fault.key")))
            .transpose()?;
        topology.fault_key = fault_key.as_ref().map(NodeKey::id);
        topology.governors = vec![keys::read_or_generate_key(&governor_key_path)?.id()];
        let mut public_keys = PublicKeys::new();
        for host in &topology.hosts {
            public_keys.extend(directory.generate_keys(&topology, &host.name)?);
        }

        let genesis_path = directory.get_genesis_path();
        let previous =
            genesis_path.exists().then(|| NetworkFile::read(&genesis_path)).transpose()?.map(|file| file.genesis);
        let timestamp_ms = previous.as_ref().map_or_else(crate::get_unix_time_ms, |genesis| genesis.timestamp_ms);
        // Earlier releases chose another delay.
        if let Some(genesis) = &previous {
            topology.verifier_change_delay = Some(genesis.parameters.verifier_change_delay);
        }
        let chain_geneses = allocations.iter().map(|allocation| allocation.genesis.clone()).collect();
        let rules_version =
            previous.as_ref().map_or(RulesVersion::NEWEST, |genesis| genesis.registry.rules.get_current_version());
        // Only the genesis gets the policy. A later start without `retention_ms` must keep everything.
        let history = select_history(&spec.settings, previous.as_ref());
        let genesis_topology = Topology { history, ..topology.clone() };
        let network_file =
            assemble_network_with_rules(&genesis_topology, &public_keys, chain_geneses, timestamp_ms, rules_version)?;
        require!(
            previous.is_none_or(|genesis| genesis == network_file.genesis),
            "{} holds a network with other options or keys; repeat its options, or use another directory",
            directory.path().display()
        );

        for allocation in allocations {
            allocation.link_into(&directory.get_allocation_directory())?;
        }
        files::write_toml(&directory.path().join("topology.toml"), &topology)?;
        let mut nodes = Vec::new();
        for (zone, host) in topology.hosts.iter().enumerate() {
            for node in directory.configure_nodes(&topology, &host.name, &network_file)? {
                let chains = topology.rollups.iter().enumerate();
                let chains = chains
                    .filter(|(_, chain)| chain.operators.contains(&node.name) || chain.verifiers.contains(&node.name));
                nodes.push(LocalNode { rollups: chains.map(|(index, _)| index).collect(), zone, node });
            }
        }
        nodes.sort_by_key(|LocalNode { node, .. }| (node.role, node.name.len(), node.name.clone()));
        Ok(Self { directory, topology, network_file, nodes, fault_key, governor_key_path })
    }
}
