//! The configuration file of one node.

use std::path::{Path, PathBuf};

use interlane_rpc_types::Role;
use serde::{Deserialize, Serialize};

use crate::{NodeError, files};

/// Version of the node configuration format.
pub const CONFIG_VERSION: u32 = 1;

/// What one process is and where it keeps its files. The registry on the base layer says which chains it serves.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub version: u32,
    pub name: String,
    pub role: Role,
    /// The `network.json` that holds the genesis.
    pub network_file: PathBuf,
    /// Its directory belongs to this node alone, and also holds the files that must outlive `data_directory`.
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    /// Holds the allocation files of the node's chains, each named by its hash.
    pub allocation_directory: PathBuf,
    pub listen: ListenConfig,
    #[serde(default)]
    pub settings: Settings,
}

/// The `host:port` of each listener. One that is absent is not opened.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListenConfig {
    pub peer: Option<String>,
    pub rpc: Option<String>,
    pub metrics: Option<String>,
}

/// Tuning that does not affect the protocol, so nodes may differ in it. Each role reads only its own sections.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The default of each section's `retention_ms`. Without either, everything is kept.
    pub retention_ms: Option<u64>,
    /// The time from an upgrade to the activation of rules version 4 with a retention. Pruning pauses meanwhile, so the first
    /// start checks the disk for it. The default is a day.
    pub upgrade_pause_ms: Option<u64>,
    pub process: ProcessSettings,
    pub base: interlane_validator::Config,
    pub storage: interlane_availability::Config,
    pub sequencer: interlane_sequencer::Config,
    pub rollup: RollupSettings,
    /// Its `listen_address` is replaced by [`ListenConfig::rpc`].
    pub rpc: interlane_rpc_server::Config,
    pub relayer: interlane_relayer::Config,
    pub replica: interlane_replica::Config,
    pub archive: interlane_archive::Config,
}

/// Overrides of [`interlane_rollup::Config`], whose defaults depend on the genesis.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RollupSettings {
    pub retention_ms: Option<u64>,
    pub pool_capacity_bytes: Option<usize>,
    pub deferred_capacity_bytes: Option<usize>,
    pub state_memory_bytes: Option<usize>,
    pub checkpoint_interval_ms: Option<u64>,
    /// Accepted for the files of earlier releases. It has no effect.
    pub snapshot_interval_ms: Option<u64>,
    pub max_replay_ms: Option<u64>,
    /// Makes this an archive node, which keeps the state of every block that it holds, for calls and traces at any of
    /// them. It is off because that state's disk space grows with the history. Turn it on for a node that serves an indexer
    /// (`journal/decisions/past-state.md`).
    pub keep_all_states: bool,
}

/// Threads and logs.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProcessSettings {
    /// Threads for sockets and service tasks. The default depends on the role and on the number of cores.
    pub io_threads: Option<std::num::NonZeroUsize>,
    /// Threads for signatures, execution and hashing, likewise.
    pub compute_threads: Option<std::num::NonZeroUsize>,
    /// Added to the nice value of an operator or verifier, so that execution on a busy host does not delay the log
    /// and the sequencers, which every rollup waits for.
    pub execution_niceness: u8,
    /// A `tracing` filter. The environment variable `RUST_LOG` overrides it.
    pub log_filter: String,
    pub log_format: LogFormat,
}

impl Default for ProcessSettings {
    fn default() -> Self {
        Self {
            io_threads: None,
            compute_threads: None,
            execution_niceness: 10,
            log_filter: "warn,interlane=info".into(),
            log_format: LogFormat::Text,
        }
    }
}

/// The form of the lines on standard error.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    Text,
    Json,
}

/// Returns whether nodes of `role` run chains, and so can serve JSON-RPC.
pub fn has_chains(role: Role) -> bool {
    matches!(role, Role::Base | Role::Operator | Role::Verifier | Role::Replica)
}

impl Settings {
    /// Refuses the limits with which a node would report ready, and yet serve no payment.
    fn check_limits(&self) -> Result<(), NodeError> {
        let limits = [
            ("rpc.max_request_bytes", self.rpc.max_request_bytes as usize, 2048),
            ("rpc.max_response_bytes", self.rpc.max_response_bytes as usize, 65_536),
            ("rpc.max_queued_queries", self.rpc.max_queued_queries as usize, 1),
            ("rollup.pool_capacity_bytes", self.rollup.pool_capacity_bytes.unwrap_or(usize::MAX), 65_536),
        ];
        for (name, actual, minimum) in limits {
            require!(actual >= minimum, "{name} is {actual}, expected at least {minimum}");
        }
        Ok(())
    }
}

/// Returns `path` without the symbolic links and `..` components of the part that exists.
fn resolve_links(path: &Path) -> PathBuf {
    let resolve_ancestor =
        |ancestor: &Path| Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?));
    path.ancestors().find_map(resolve_ancestor).unwrap_or_else(|| path.into())
}

impl NodeConfig {
    /// Reads and checks the file at `path`. Relative paths are resolved against its directory.
    pub fn read(path: &Path) -> Result<Self, NodeError> {
        let mut config: Self = files::read_toml(path)?;
        for field in [
            &mut config.network_file,
            &mut config.key_file,
            &mut config.data_directory,
            &mut config.allocation_directory,
        ] {
            *field = files::resolve_path(path, field)?;
        }
        config.settings.replica.has_listener = config.listen.peer.is_some();
        config.settings.check_limits()?;
        let Self { version, role, listen, key_file, data_directory, .. } = &config;
        require!(
            *version == CONFIG_VERSION,
            "unsupported configuration version: expected {CONFIG_VERSION}, actual {version}"
        );
        require!(
            listen.peer.is_some() || matches!(role, Role::Relayer | Role::Replica | Role::Archiver),
            "a {role} node needs listen.peer"
        );
        require!(listen.rpc.is_none() || has_chains(*role), "a {role} node serves no JSON-RPC; remove listen.rpc");
        require!(
            !resolve_links(key_file.parent().unwrap_or(key_file)).starts_with(resolve_links(data_directory)),
            "key_file {} is inside data_directory, so restoring a backup would also rewind the record of what the key has signed",
            key_file.display()
        );
        Ok(config)
    }
}
