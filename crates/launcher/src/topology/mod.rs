//! The topology file: a network's hosts, nodes, chains and assets. It holds no keys.

mod fees;
mod history;
mod placement;
mod storage;
mod validation;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

pub use fees::{FeeSettings, PRODUCTION_MIN_BASE_FEE};
pub use history::HistorySettings;
use interlane_execution::abi::derive_asset_address;
use interlane_primitives::{Address, AssetIndex, AssetSpec, ChainId, IssuerKeys, NodeId, Parameters};
use interlane_rpc_types::Role;
pub use placement::{ChainPlacement, Placement};
use serde::{Deserialize, Serialize, de::IntoDeserializer};
pub use storage::{LARGE_STORAGE_GROUP_SIZE, get_storage_group_size};

use crate::{NodeError, OldChain, Settings, files, has_chains};

/// Version of the topology format.
pub const TOPOLOGY_VERSION: u32 = 1;
/// Each node has this many consecutive ports; see [`Port`].
pub const PORTS_PER_NODE: u16 = 3;

/// The offset of a listener from its node's first port.
#[derive(Clone, Copy, Debug)]
pub enum Port {
    Peer = 0,
    Rpc = 1,
    Metrics = 2,
}

/// The contents of a topology file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Topology {
    pub version: u32,
    /// Permits a fault key, publicly known accounts, and placements that one host or member could subvert.
    pub test_network: bool,
    pub block_time_ms: u64,
    pub finality_depth: u64,
    /// The longest round trip between two hosts. The network's timeouts follow from it. It is not needed in one region.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub round_trip_ms: Option<u32>,
    /// How many consecutive blocks one validator proposes. The default follows from `round_trip_ms`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub term_length: Option<u32>,
    /// Blocks between the approval of a new verifier set or rollup and its effect. The default is seven days.
    pub verifier_change_delay: Option<u64>,
    pub operators_per_rollup: usize,
    pub verifiers_per_rollup: usize,
    /// The default is a majority of each rollup's verifiers.
    pub verifier_threshold: Option<u16>,
    /// At most this many sequencers lead and vote. The others only cut batches.
    pub leader_count: u16,
    /// Names the sequencers that lead, in place of `leader_count`. The first one leads at the genesis.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub leaders: Vec<String>,
    /// Names the storage nodes of each group. The default follows from [`get_storage_group_size`].
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub storage_groups: Vec<Vec<String>>,
    pub governors: Vec<NodeId>,
    /// The default is more than two thirds of the governors.
    pub governor_threshold: Option<u16>,
    pub fault_key: Option<NodeId>,
    /// Of every chain. The default minimum base fee is 100, or 1 in a test network.
    #[serde(skip_serializing_if = "FeeSettings::is_empty")]
    pub fees: FeeSettings,
    #[serde(skip_serializing_if = "HistorySettings::is_empty")]
    pub history: HistorySettings,
    /// Copied into the configuration of every node.
    pub settings: Settings,
    /// The native asset first.
    pub assets: Vec<Asset>,
    pub ledger: Chain,
    pub rollups: Vec<Chain>,
    pub hosts: Vec<Host>,
}

impl Default for Topology {
    fn default() -> Self {
        let Parameters { block_time_ms, finality_depth, .. } = Parameters::default();
        Self {
            version: TOPOLOGY_VERSION,
            test_network: false,
            block_time_ms,
            finality_depth,
            round_trip_ms: None,
            term_length: None,
            verifier_change_delay: None,
            operators_per_rollup: 1,
            verifiers_per_rollup: 3,
            verifier_threshold: None,
            leader_count: 3,
            leaders: Vec::new(),
            storage_groups: Vec::new(),
            governors: Vec::new(),
            governor_threshold: None,
            fault_key: None,
            fees: FeeSettings::default(),
            history: HistorySettings::default(),
            settings: Settings::default(),
            assets: Vec::new(),
            ledger: Chain::default(),
            rollups: Vec::new(),
            hosts: Vec::new(),
        }
    }
}

/// An asset of the genesis.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Asset {
    pub symbol: String,
    pub name: String,
    pub decimals: u8,
    /// They can mint and burn the asset on the ledger. Without them, its supply is that of the allocations.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub issuer_keys: Option<IssuerKeys>,
}

/// A rollup, or the base ledger.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Chain {
    pub name: String,
    pub chain_id: ChainId,
    #[serde(deserialize_with = "interlane_primitives::deserialize_checked_address")]
    pub fee_account: Address,
    /// The file with the chain's initial balances and contracts. Without it the chain starts empty.
    pub allocation: Option<PathBuf>,
    /// The chain whose state `allocation` holds, if that is a state dump.
    pub old_chain: Option<OldChain>,
    /// Expected load, relative to the other rollups. The default is 1.
    pub load: Option<f64>,
    /// Names the chain's operators. Automatic placement gives a named node no other chains.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub operators: Vec<String>,
    /// Names the chain's verifiers, likewise.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub verifiers: Vec<String>,
    /// Names the sequencers that cut the chain's batches, by preference.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub batchers: Vec<String>,
    /// The index of the chain's storage group. The default is the least loaded one.
    pub storage_group: Option<usize>,
    /// Overrides the topology's.
    #[serde(default, skip_serializing_if = "FeeSettings::is_empty")]
    pub fees: FeeSettings,
}

/// A machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    pub name: String,
    /// The IP address or DNS name at which other hosts reach it.
    pub address: String,
    /// The interface for peers and RPC. The default is `address`.
    pub listen_address: Option<String>,
    /// The interface for metrics and readiness. The default is loopback.
    pub metrics_address: Option<String>,
    /// Who holds the host's keys. The default is the host's name.
    pub member: Option<String>,
    /// Hosts that can fail together share a zone. The default is the host's name.
    pub zone: Option<String>,
    /// The CPU that its operators and verifiers can use, relative to other hosts. The default is 1.
    pub capacity: Option<f64>,
    /// The first port of each node, by the node's name. A name is a role, a hyphen and a suffix: `verifier-2`.
    pub nodes: BTreeMap<String, u16>,
}

impl Host {
    /// Returns who holds the host's keys.
    pub fn member(&self) -> &str {
        self.member.as_ref().unwrap_or(&self.name)
    }

    /// Returns the host's relative capacity for rollups.
    pub fn capacity(&self) -> f64 {
        self.capacity.unwrap_or(1.0)
    }

    /// Returns the host's failure domain.
    pub fn zone(&self) -> &str {
        self.zone.as_ref().unwrap_or(&self.name)
    }
}

/// One node of a topology.
#[derive(Clone, Copy, Debug)]
pub struct TopologyNode<'a> {
    pub name: &'a str,
    pub role: Role,
    pub host: &'a Host,
    first_port: u16,
}

impl TopologyNode<'_> {
    /// Returns `interface:port` for one of the node's listeners.
    pub fn format_address(&self, interface: &str, port: Port) -> String {
        let port = self.first_port + port as u16;
        if interface.contains(':') { format!("[{interface}]:{port}") } else { format!("{interface}:{port}") }
    }

    /// Returns the address at which other hosts reach one of the node's listeners.
    pub fn format_public_address(&self, port: Port) -> String {
        self.format_address(&self.host.address, port)
    }
}

impl Topology {
    /// Reads the file at `path`. Relative allocation paths are resolved against its directory.
    pub fn read(path: &Path) -> Result<Self, NodeError> {
        let mut topology: Self = files::read_toml(path)?;
        for chain in std::iter::once(&mut topology.ledger).chain(&mut topology.rollups) {
            chain.allocation =
                chain.allocation.as_ref().map(|allocation| files::resolve_path(path, allocation)).transpose()?;
        }
        Ok(topology)
    }

    /// Returns the ledger, then the rollups.
    pub fn iter_chains(&self) -> impl Iterator<Item = &Chain> {
        std::iter::once(&self.ledger).chain(&self.rollups)
    }

    /// Returns the assets with their addresses, which follow from their order.
    pub fn list_assets(&self) -> Vec<AssetSpec> {
        let create_spec = |(index, Asset { symbol, name, decimals, issuer_keys })| AssetSpec {
            symbol,
            name,
            decimals,
            address: derive_asset_address(AssetIndex(index)),
            issuer_keys,
            ..AssetSpec::default()
        };
        (0..=u16::MAX).zip(self.assets.clone()).map(create_spec).collect()
    }

    /// Returns every node, by host and then by name.
    pub fn list_nodes(&self) -> Result<Vec<TopologyNode<'_>>, NodeError> {
        let entries = self.hosts.iter().flat_map(|host| host.nodes.iter().map(move |entry| (host, entry)));
        entries
            .map(|(host, (name, &first_port))| Ok(TopologyNode { name, role: parse_role(name)?, host, first_port }))
            .collect()
    }

    /// Returns the nodes of the host `host_name`.
    pub fn list_host_nodes(&self, host_name: &str) -> Result<Vec<TopologyNode<'_>>, NodeError> {
        let host_names: Vec<_> = self.hosts.iter().map(|host| host.name.as_str()).collect();
        require!(
            host_names.contains(&host_name),
            "the topology has no host {host_name:?}; its hosts are {}",
            host_names.join(", ")
        );
        let nodes = self.list_nodes()?;
        self.validate_structure(&nodes)?;
        Ok(nodes.into_iter().filter(|node| node.host.name == host_name).collect())
    }

    /// Returns the settings of the node `name`. The relayers share the chains among themselves.
    pub fn create_node_settings(&self, name: &str) -> Result<Settings, NodeError> {
        let mut settings = self.settings.clone();
        settings.retention_ms = settings.retention_ms.or(self.history.retention_ms);
        settings.archive.location = self.history.find_archive(name).cloned();
        let relayers = Vec::from_iter(self.list_nodes()?.into_iter().filter(|node| node.role == Role::Relayer));
        if let Some(index) = relayers.iter().position(|node| node.name == name) {
            (settings.relayer.index, settings.relayer.count) = (index as u16, relayers.len() as u16);
        }
        Ok(settings)
    }

    /// Lowers the default of `rollup.state_memory_bytes`, so that the nodes of the hosts that `is_local` accepts take at
    /// most three quarters of this process's machine or control group together.
    pub fn divide_state_memory(&mut self, is_local: impl Fn(&Host) -> bool) -> Result<(), NodeError> {
        const MAX_UNDIVIDED_NODE_COUNT: usize = 3;
        let node_count = self.list_nodes()?.iter().filter(|node| has_chains(node.role) && is_local(node.host)).count();
        if node_count > MAX_UNDIVIDED_NODE_COUNT {
            let limit_bytes = *interlane_rollup::DEFAULT_STATE_MEMORY_BYTES / node_count * MAX_UNDIVIDED_NODE_COUNT;
            // TOML's integers are signed.
            self.settings.rollup.state_memory_bytes.get_or_insert(limit_bytes.min(isize::MAX as usize));
        }
        Ok(())
    }

    /// Returns the protocol parameters.
    pub fn compute_parameters(&self) -> Parameters {
        let parameters = Parameters::new(self.block_time_ms, self.finality_depth);
        Parameters {
            verifier_change_delay: self.verifier_change_delay.unwrap_or(parameters.verifier_change_delay),
            ..parameters
        }
    }

    /// Returns the threshold of a rollup with `verifier_count` verifiers.
    pub fn get_verifier_threshold(&self, verifier_count: usize) -> usize {
        self.verifier_threshold.map_or(verifier_count / 2 + 1, usize::from)
    }
}

/// Returns the `candidates` with `names`, which are the value of `field`.
fn find_nodes<'a>(
    field: &str,
    names: &[String],
    candidates: &[TopologyNode<'a>],
) -> Result<Vec<TopologyNode<'a>>, NodeError> {
    let find_node = |name: &String| {
        candidates.iter().copied().find(|node| node.name == name).ok_or_else(|| {
            NodeError::Configuration(format!("{field} names {name:?}, which no host has, or which has another role"))
        })
    };
    names.iter().map(find_node).collect()
}

fn parse_role(node_name: &str) -> Result<Role, NodeError> {
    // The name becomes a directory name.
    let is_plain = node_name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    require!(is_plain, "node name {node_name:?} may contain only letters, digits, '-' and '_'");
    let prefix = node_name.split('-').next().unwrap_or_default();
    require!(prefix != "replica", "node {node_name:?} belongs in no topology; start it with `interlane replica`");
    Role::deserialize(prefix.into_deserializer()).map_err(|error: serde::de::value::Error| {
        NodeError::Configuration(format!("node name {node_name:?} does not start with a role: {error}"))
    })
}
