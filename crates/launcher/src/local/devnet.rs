//! A running local network with funded accounts.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use interlane_rpc_types::{NetworkFile, NodeEntry};

use super::{LocalNetwork, LocalSpec, create_devnet_allocation, list_devnet_accounts};
use crate::{AllocationFile, HostDirectory, LogTarget, NodeError, NodeProcess, files, pid_file::PidFile};

/// The time that a node gets to become ready, on top of a few finality waits.
const START_TIMEOUT: Duration = Duration::from_secs(180);
const NETWORK_FILE: &str = "network.json";
const SPEC_FILE: &str = "devnet.toml";

/// One process per node. Dropping it kills them.
#[derive(Debug)]
pub struct Devnet {
    pub network: LocalNetwork,
    /// The contents of [`Devnet::get_network_path`].
    pub network_file: NetworkFile,
    pub processes: Vec<NodeProcess>,
    _pid_file: PidFile,
}

impl Devnet {
    /// Creates or resumes the network in `directory`, and writes its `network.json` once every node is ready.
    /// `executable` is the `interlane` program.
    pub async fn start(
        executable: &Path,
        directory: &Path,
        spec: &LocalSpec,
        explorer_url: Option<String>,
    ) -> Result<Self, NodeError> {
        let devnet = Self::start_until(executable, directory, spec, explorer_url, std::future::pending()).await?;
        Ok(devnet.expect("only a termination ends a start without a devnet"))
    }

    /// Is [`Self::start`], but returns `None` if `termination` comes first. Then, as on a failure, it stops the nodes.
    pub async fn start_until(
        executable: &Path,
        directory: &Path,
        spec: &LocalSpec,
        explorer_url: Option<String>,
        termination: impl Future<Output = ()>,
    ) -> Result<Option<Self>, NodeError> {
        let mut topology = spec.create_topology()?;
        topology.divide_state_memory(|_| true)?;
        let chain_count = topology.iter_chains().count();
        let spec = &LocalSpec { settings: topology.settings, ..spec.clone() };
        let is_foreign = directory.join(NETWORK_FILE).exists() && !directory.join(SPEC_FILE).exists();
        require!(!is_foreign, "{} holds the {NETWORK_FILE} of a network that is not a devnet", directory.display());
        std::fs::create_dir_all(directory).map_err(NodeError::for_path(directory))?;
        let pid_file = PidFile::acquire(&directory.join("devnet.pid"))?;
        // Clients take the file's presence as readiness.
        std::fs::remove_file(directory.join(NETWORK_FILE)).ok();
        let allocation = AllocationFile::write(
            &HostDirectory::new(directory)?.get_allocation_directory(),
            &create_devnet_allocation(spec.asset_count),
        )?;
        let network = LocalNetwork::prepare(directory, spec, &vec![allocation; chain_count])?;
        files::write_toml(&directory.join(SPEC_FILE), spec)?;
        let network_file =
            NetworkFile { accounts: list_devnet_accounts(), explorer_url, ..network.network_file.clone() };
        let mut devnet = Self { network, network_file, processes: Vec::new(), _pid_file: pid_file };
        // A devnet that was killed with SIGKILL leaves its nodes running.
        devnet.stop_nodes().await;
        let result = tokio::select! {
            biased;
            () = termination => None,
            result = devnet.start_nodes(executable) => Some(result),
        };
        if matches!(result, Some(Ok(()))) {
            return Ok(Some(devnet));
        }
        devnet.stop().await;
        result.transpose().map(|_| None)
    }

    async fn start_nodes(&mut self, executable: &Path) -> Result<(), NodeError> {
        for local_node in &self.network.nodes {
            self.processes.push(NodeProcess::start(executable, &local_node.node, LogTarget::File)?);
        }
        let timeout =
            START_TIMEOUT.saturating_add(self.network_file.genesis.parameters.finality_wait().saturating_mul(4));
        futures::future::try_join_all(self.processes.iter_mut().map(|process| process.wait_until_ready(timeout)))
            .await?;
        let create_entry = |process: &NodeProcess| NodeEntry {
            name: process.node.name.clone(),
            role: process.node.role,
            pid: process.pid,
            data_dir: process.node.data_directory.clone(),
            command: process.command.clone(),
            metrics_url: Some(process.node.metrics_url.clone()),
        };
        self.network_file.nodes = self.processes.iter().map(create_entry).collect();
        Ok(self.network_file.write(&self.get_network_path())?)
    }

    /// Returns the options of the devnet in `directory`, if there is one.
    pub fn read_spec(directory: &Path) -> Result<Option<LocalSpec>, NodeError> {
        let path = directory.join(SPEC_FILE);
        path.exists().then(|| files::read_toml(&path)).transpose()
    }

    /// Returns the path of `network.json`.
    pub fn get_network_path(&self) -> PathBuf {
        self.network.directory.path().join(NETWORK_FILE)
    }

    /// Stops every node, including those that were restarted by hand, and waits until they have exited.
    pub async fn stop(mut self) {
        std::fs::remove_file(self.get_network_path()).ok();
        self.stop_nodes().await;
    }

    async fn stop_nodes(&mut self) {
        futures::future::join_all(self.processes.iter_mut().map(NodeProcess::terminate)).await;
        let paths = Vec::from_iter(self.network.nodes.iter().map(|local| PidFile::get_node_path(&local.node.key_path)));
        futures::future::join_all(paths.iter().map(|path| PidFile::kill_holder(path))).await;
    }
}
