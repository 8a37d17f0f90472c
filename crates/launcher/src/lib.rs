//! Turns the service crates into running nodes and networks.
//!
//! A [`topology::Topology`] and its members' public keys give a genesis ([`assemble_network`]). A [`HostDirectory`]
//! derives one [`NodeConfig`] per node from them, and [`run_node`] starts that node's [`Services`]. The [`local`]
//! module does all of this for one machine.

#[macro_use]
mod error;

mod allocation;
mod allocator;
mod balances;
mod config;
mod disk;
mod endpoint;
pub mod files;
mod genesis;
mod host;
mod identity;
mod import;
pub mod keys;
pub mod local;
pub mod logging;
pub mod monitoring;
mod peer_metrics;
mod pid_file;
pub mod planner;
mod process;
mod restart;
mod services;
mod supervisor;
pub mod table;
pub mod topology;

pub use allocation::{
    AllocationFile, AllocationLoader, create_allocation_loader, get_allocation_path, read_allocation,
};
pub use allocator::Allocator;
pub use config::{
    CONFIG_VERSION, ListenConfig, LogFormat, NodeConfig, ProcessSettings, RollupSettings, Settings, has_chains,
};
pub use disk::{DiskEstimate, estimate_disks};
pub use endpoint::create_endpoint;
pub use error::NodeError;
pub use genesis::{PublicKeys, assemble_network, create_network_file, derive_consensus_parameters, import_allocations};
pub use host::{HostDirectory, PreparedNode};
pub use import::OldChain;
pub use pid_file::PidFile;
pub use process::{listen_for_termination, run_node, run_node_with};
pub use services::{NodeSetup, Services};
pub use supervisor::{LogTarget, NodeProcess, supervise_nodes};

/// Returns the machine's wall clock as Unix time in milliseconds. Services use their runtime's clock instead.
pub fn get_unix_time_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
