//! The node processes of a run on one machine.

mod affinity;
pub mod genesis;
pub mod resources;
pub mod state_limits;
pub mod telemetry;

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use interlane_launcher::local::{LocalNetwork, LocalNode};
use interlane_launcher::monitoring::{fetch_metrics, fetch_readiness};
use interlane_launcher::{LogTarget, NodeProcess};
use parking_lot::Mutex;
use resources::ResourceLog;
use rustix::process::{Pid, Signal, kill_process};
use telemetry::Series;

use crate::clock::RunClock;

/// A workload's setup timeout is only reported. This much longer one ends a start that will never finish.
const START_TIMEOUT: Duration = Duration::from_secs(1200);
/// How long a node may stay unready after the drain.
const READINESS_TIMEOUT: Duration = Duration::from_secs(10);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// One node, and its process while it runs.
pub struct ClusterNode {
    pub local: LocalNode,
    executable: PathBuf,
    process: Mutex<Option<NodeProcess>>,
    core_limit: Mutex<Option<usize>>,
}

impl ClusterNode {
    /// Returns the node's name.
    pub fn name(&self) -> &str {
        &self.local.node.name
    }

    /// Returns the pid while the node runs.
    pub fn get_pid(&self) -> Option<u32> {
        self.process.lock().as_ref().map(|process| process.pid)
    }

    /// Starts the node, unless it is running.
    pub fn restart_process(&self) -> Result<()> {
        let mut process = self.process.lock();
        if process.is_none() {
            let pid = process.insert(NodeProcess::start(&self.executable, &self.local.node, LogTarget::File)?).pid;
            if let core_count @ Some(_) = *self.core_limit.lock() {
                // A node sizes its thread pools by its cores at the start, so this one may have fewer threads.
                affinity::limit_cores(&[pid], core_count)?;
            }
        }
        Ok(())
    }

    /// Confines the node, also after a restart, to the runner's first `core_count` cores. `None` releases it.
    pub fn limit_cores(&self, core_count: Option<usize>) -> Result<()> {
        *self.core_limit.lock() = core_count;
        affinity::limit_cores(self.get_pid().as_slice(), core_count)
    }

    /// Sends `signal` to the node, if it is running.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        // The lock keeps the child from being reaped, so its pid cannot belong to another process.
        let process = self.process.lock();
        let pid = process.as_ref().and_then(|process| Pid::from_raw(process.pid.try_into().ok()?));
        Ok(pid.map_or(Ok(()), |pid| kill_process(pid, signal))?)
    }
}

/// A running network. Dropping it kills every node.
pub struct Cluster {
    pub nodes: Vec<ClusterNode>,
    pub resources: Mutex<ResourceLog>,
    /// The exits that no fault called for.
    pub crashes: Mutex<Vec<String>>,
}

impl Cluster {
    /// Starts every node of `network` from its executable, and waits until all are ready.
    pub async fn start(network: &LocalNetwork, get_executable: impl Fn(&LocalNode) -> PathBuf) -> Result<Self> {
        let nodes = try_join_all(network.nodes.iter().map(|local| async {
            let executable = get_executable(local);
            let mut process = NodeProcess::start(&executable, &local.node, LogTarget::File)?;
            process.wait_until_ready(START_TIMEOUT).await?;
            let process = Mutex::new(Some(process));
            anyhow::Ok(ClusterNode { local: local.clone(), executable, process, core_limit: Mutex::default() })
        }));
        Ok(Self { nodes: nodes.await?, resources: Mutex::default(), crashes: Mutex::default() })
    }

    /// Kills `node` for a fault, and waits for its exit.
    pub async fn kill_node(&self, node: &ClusterNode) {
        self.record_crashes();
        let process = node.process.lock().take();
        if let Some(mut process) = process {
            process.kill().await;
        }
    }

    /// Kills every node, and waits for the exits.
    pub async fn stop_nodes(&self) {
        join_all(self.nodes.iter().map(|node| self.kill_node(node))).await;
    }

    /// Samples CPU and memory, and detects crashes, until the future is dropped.
    pub async fn monitor_processes(&self, clock: RunClock, wallet_pids: &[u32]) -> Infallible {
        loop {
            self.record_crashes();
            let processes: Vec<_> =
                self.nodes.iter().filter_map(|node| Some((node.local.node.role, node.get_pid()?))).collect();
            self.resources.lock().record_sample(clock.read_time_us(), &processes, wallet_pids);
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Returns every node's metrics. Those of a node that does not answer are empty.
    pub async fn scrape_metrics(&self) -> Vec<Series> {
        let texts = join_all(self.nodes.iter().map(|node| fetch_metrics(&node.local.node.metrics_url))).await;
        texts.into_iter().map(|text| telemetry::parse_series(&text.unwrap_or_default())).collect()
    }

    /// Describes each node that is not ready within [`READINESS_TIMEOUT`].
    pub async fn list_unready_nodes(&self) -> Vec<String> {
        let deadline = Instant::now() + READINESS_TIMEOUT;
        let find_problem = async |ClusterNode { local: LocalNode { node, .. }, .. }: &ClusterNode| loop {
            let reason = fetch_readiness(&node.metrics_url, node.id).await.err()?;
            if Instant::now() >= deadline {
                return Some(format!("{} is not ready: {reason}", node.name));
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        };
        join_all(self.nodes.iter().map(find_problem)).await.into_iter().flatten().collect()
    }

    fn record_crashes(&self) {
        for node in &self.nodes {
            let mut process = node.process.lock();
            if let Some(Ok(status)) = process.as_mut().and_then(|process| process.wait_for_exit().now_or_never()) {
                let description = format!("{} stopped with {status}", node.name());
                eprintln!("{description}; see {}", node.local.node.log_path.display());
                self.crashes.lock().push(description);
                *process = None;
            }
        }
    }
}
