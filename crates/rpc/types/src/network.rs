//! `network.json`: what a client needs to find a network and to check its answers.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use interlane_primitives::{Address, ChainId, Genesis, Handover, Hash, NodeId, Registry};
use serde::{Deserialize, Serialize};

use crate::Encoded;

/// Version of the `network.json` format.
pub const NETWORK_FILE_VERSION: u32 = 1;

/// Returns the URL of `chain` on the node whose RPC listens on `address`, which is `host:port`.
pub fn format_rpc_url(address: &str, chain: ChainId) -> String {
    format!("http://{address}/{chain}")
}

/// Returns the WebSocket URL of the same endpoint as the HTTP or HTTPS `rpc_url`.
pub fn format_websocket_url(rpc_url: &str) -> String {
    rpc_url.strip_prefix("http").map_or_else(|| rpc_url.to_owned(), |suffix| format!("ws{suffix}"))
}

/// The contents of `network.json`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct NetworkFile {
    /// Must equal [`NETWORK_FILE_VERSION`].
    pub version: u32,
    pub gateway: Address,
    pub base: ChainEntry,
    pub rollups: Vec<ChainEntry>,
    /// By asset index.
    pub assets: Vec<AssetEntry>,
    /// Funded accounts. Only a devnet has any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub accounts: Vec<AccountEntry>,
    /// Local processes. Only a devnet has any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<NodeEntry>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub explorer_url: Option<String>,
    /// Absent until the registry's addresses differ from those of the genesis.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peers: Option<PeerAddresses>,
    /// Absent until the validators, the storage groups or the governors differ from those of the genesis.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub members: Option<MemberKeys>,
    /// Every change of the validators until the file was written. A client verifies them, and fetches later ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Encoded<Handover>>,
    /// The only part of the file that a light client trusts.
    pub genesis: Genesis,
}

/// Where the nodes were when the file was written. A wrong address cannot impersonate a node, whose key is checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct PeerAddresses {
    /// That of the registry. The addresses of any later one replace these.
    pub change_count: u64,
    pub addresses: BTreeMap<NodeId, String>,
}

/// Who could sign changes when the file was written. It only lets `interlane change sign` count signatures offline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MemberKeys {
    pub validators: Vec<NodeId>,
    pub storage_groups: Vec<Vec<NodeId>>,
    pub governors: Vec<NodeId>,
    pub governor_threshold: u16,
}

impl From<&Registry> for MemberKeys {
    fn from(registry: &Registry) -> Self {
        Self {
            validators: registry.validators().into(),
            storage_groups: registry.storage_groups.clone(),
            governors: registry.governors.clone(),
            governor_threshold: registry.governor_threshold,
        }
    }
}

/// The endpoints of a rollup or of the base ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ChainEntry {
    pub name: String,
    pub chain_id: ChainId,
    /// Operators first, then verifiers.
    pub rpc_urls: Vec<String>,
}

/// An asset, which has one address on every chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct AssetEntry {
    pub symbol: String,
    pub decimals: u8,
    pub address: Address,
}

/// A devnet account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct AccountEntry {
    pub address: Address,
    pub private_key: Hash,
}

/// A node's job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, derive_more::Display)]
#[serde(rename_all = "lowercase")]
#[display(rename_all = "lowercase")]
pub enum Role {
    Base,
    Storage,
    Sequencer,
    Operator,
    Verifier,
    Relayer,
    /// A read replica, which is in no topology or registry.
    Replica,
    /// Exports the finalized history to an archive.
    Archiver,
}

/// A devnet process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct NodeEntry {
    pub name: String,
    pub role: Role,
    pub pid: u32,
    pub data_dir: PathBuf,
    /// Restarts the node from any working directory.
    pub command: Vec<String>,
    /// The origin that serves the node's metrics and readiness.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_url: Option<String>,
}

/// Why `network.json` could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum NetworkFileError {
    #[error("cannot access network file {path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error("malformed network file {path}: {error}")]
    Malformed { path: PathBuf, error: serde_json::Error },
    #[error("unsupported version of network file {path}: expected {NETWORK_FILE_VERSION}, actual {actual}")]
    Version { path: PathBuf, actual: u32 },
}

impl NetworkFile {
    /// Reads the file at `path`.
    pub fn read(path: &Path) -> Result<Self, NetworkFileError> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let text = std::fs::read_to_string(path).map_err(|error| NetworkFileError::Io { path: path.into(), error })?;
        let text = text.trim_start_matches('\u{feff}');
        let describe_error = |error| NetworkFileError::Malformed { path: path.into(), error };
        match serde_json::from_str::<Versioned>(text).map_err(describe_error)?.version {
            NETWORK_FILE_VERSION => serde_json::from_str(text).map_err(describe_error),
            actual => Err(NetworkFileError::Version { path: path.into(), actual }),
        }
    }

    /// Replaces the file at `path` atomically, and keeps its mode, since its URLs may hold credentials. If it holds
    /// private keys, only its owner can read it.
    pub fn write(&self, path: &Path) -> Result<(), NetworkFileError> {
        let replace_file = || -> io::Result<()> {
            let path = std::path::absolute(path)?;
            let permissions = PermissionsExt::from_mode(if self.accounts.is_empty() { 0o644 } else { 0o600 });
            let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
            let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
            if let Ok(replaced) = path.metadata()
                && self.accounts.is_empty()
            {
                file.as_file().set_permissions(replaced.permissions())?;
            }
            writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            Ok(())
        };
        replace_file().map_err(|error| NetworkFileError::Io { path: path.into(), error })
    }

    /// Returns the ledger, then the rollups.
    pub fn iter_chains(&self) -> impl Iterator<Item = &ChainEntry> {
        std::iter::once(&self.base).chain(&self.rollups)
    }

    /// Returns the entry of `chain_id`.
    pub fn find_chain(&self, chain_id: ChainId) -> Option<&ChainEntry> {
        self.iter_chains().find(|chain| chain.chain_id == chain_id)
    }
}
