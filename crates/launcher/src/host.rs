//! The directory in which a host keeps the files of its nodes.
//!
//! ```text
//! genesis.json           the network file that the nodes read
//! allocations/<hash>     allocation files
//! keys/<node>/           the key, and the record of what it has signed
//! config/<node>.toml     written at every start
//! data/<node>/           what the node can fetch again from its peers
//! logs/<node>.log        devnets only
//! ```

use std::path::{Path, PathBuf};

use interlane_primitives::NodeId;
use interlane_rpc_types::{NetworkFile, Role};

use crate::{
    CONFIG_VERSION, ListenConfig, NodeConfig, NodeError, PublicKeys, files, has_chains, keys,
    topology::{Port, Topology},
};

pub(crate) const LOOPBACK_ADDRESS: &str = "127.0.0.1";

/// A node whose key and configuration are on disk.
#[derive(Clone, Debug)]
pub struct PreparedNode {
    pub name: String,
    pub role: Role,
    pub id: NodeId,
    pub peer_address: String,
    /// Serves `/metrics` and `/ready`.
    pub metrics_url: String,
    pub config_path: PathBuf,
    pub key_path: PathBuf,
    pub data_directory: PathBuf,
    pub log_path: PathBuf,
}

/// The root of a host's files.
#[derive(Clone, Debug)]
pub struct HostDirectory(PathBuf);

impl HostDirectory {
    /// Uses `path`, which need not exist yet.
    pub fn new(path: &Path) -> Result<Self, NodeError> {
        std::path::absolute(path).map(Self).map_err(NodeError::for_path(path))
    }

    /// Returns the absolute path.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Returns the path of the network file that the nodes read.
    pub fn get_genesis_path(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    /// Returns the directory of the allocation files.
    pub fn get_allocation_directory(&self) -> PathBuf {
        self.0.join("allocations")
    }

    fn get_key_path(&self, node_name: &str) -> PathBuf {
        self.0.join("keys").join(node_name).join("node.key")
    }

    /// Generates the missing keys of the nodes of `host_name`, and returns all of their public keys.
    pub fn generate_keys(&self, topology: &Topology, host_name: &str) -> Result<PublicKeys, NodeError> {
        let nodes = topology.list_host_nodes(host_name)?.into_iter();
        nodes
            .map(|node| Ok((node.name.to_owned(), keys::read_or_generate_key(&self.get_key_path(node.name))?.id())))
            .collect()
    }

    /// Writes the genesis and the configuration of each node of `host_name`, whose keys must exist.
    pub fn configure_nodes(
        &self,
        topology: &Topology,
        host_name: &str,
        network_file: &NetworkFile,
    ) -> Result<Vec<PreparedNode>, NodeError> {
        let nodes = topology.list_host_nodes(host_name)?;
        files::write_json(&self.get_genesis_path(), network_file)?;
        let mut prepared_nodes = Vec::new();
        for node in nodes {
            let (name, role, host) = (node.name, node.role, node.host);
            let interface = host.listen_address.as_ref().unwrap_or(&host.address);
            let metrics_address =
                node.format_address(host.metrics_address.as_deref().unwrap_or(LOOPBACK_ADDRESS), Port::Metrics);
            let config = NodeConfig {
                version: CONFIG_VERSION,
                name: name.to_owned(),
                role,
                network_file: self.get_genesis_path(),
                key_file: self.get_key_path(name),
                data_directory: self.0.join("data").join(name),
                allocation_directory: self.get_allocation_directory(),
                listen: ListenConfig {
                    peer: (!matches!(role, Role::Relayer | Role::Archiver))
                        .then(|| node.format_address(interface, Port::Peer)),
                    rpc: has_chains(role).then(|| node.format_address(interface, Port::Rpc)),
                    metrics: Some(metrics_address.clone()),
                },
                settings: topology.create_node_settings(name)?,
            };
            let config_path = self.0.join("config").join(format!("{name}.toml"));
            files::write_toml(&config_path, &config)?;
            prepared_nodes.push(PreparedNode {
                name: config.name,
                role,
                id: keys::read_key(&config.key_file)?.id(),
                peer_address: node.format_public_address(Port::Peer),
                metrics_url: format!("http://{metrics_address}"),
                config_path,
                key_path: config.key_file,
                data_directory: config.data_directory,
                log_path: self.0.join("logs").join(format!("{name}.log")),
            });
        }
        Ok(prepared_nodes)
    }
}
