//! Runs nodes as child processes.

use std::{
    fs::File,
    path::Path,
    process::{ExitStatus, Stdio},
    time::Duration,
};

use futures::FutureExt;
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    process::{Child, Command},
    time::{Instant, sleep},
};

use crate::{
    NodeError, PreparedNode,
    monitoring::fetch_readiness,
    pid_file::{PidFile, TERMINATION_TIMEOUT},
};

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MIN_RESTART_DELAY: Duration = Duration::from_millis(250);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(10);
/// The number of final log lines that an error quotes.
const QUOTED_LINE_COUNT: usize = 5;

/// Where a child's log goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogTarget {
    /// Appended to [`PreparedNode::log_path`].
    File,
    /// The parent's standard error.
    Inherit,
}

/// A running node. Dropping it kills the process.
#[derive(Debug)]
pub struct NodeProcess {
    pub node: PreparedNode,
    pub pid: u32,
    /// The program and its arguments.
    pub command: Vec<String>,
    child: Child,
}

impl NodeProcess {
    /// Runs `executable node --config` for `node`.
    pub fn start(executable: &Path, node: &PreparedNode, log_target: LogTarget) -> Result<Self, NodeError> {
        let words = [executable, Path::new("node"), Path::new("--config"), &node.config_path];
        let mut command = Command::new(executable);
        command.args(&words[1..]).stdin(Stdio::null()).stdout(Stdio::null()).kill_on_drop(true);
        if log_target == LogTarget::File {
            let open_log = || {
                node.log_path.parent().map(std::fs::create_dir_all).transpose()?;
                File::options().append(true).create(true).open(&node.log_path)
            };
            command.stderr(open_log().map_err(NodeError::for_path(&node.log_path))?);
        }
        let child = command.spawn().map_err(NodeError::for_path(executable))?;
        let command = words.iter().map(|word| word.display().to_string()).collect();
        Ok(Self { node: node.clone(), pid: child.id().unwrap_or_default(), command, child })
    }

    /// Waits until the node is ready, or is an operator that has caught up and has no rollup. The error says why it is
    /// not ready, or quotes its log if it exited.
    pub async fn wait_until_ready(&mut self, timeout: Duration) -> Result<(), NodeError> {
        let start = Instant::now();
        let cause = loop {
            let readiness = fetch_readiness(&self.node.metrics_url, self.node.id).await;
            if let Ok(Some(status)) = self.child.try_wait() {
                break format!("it stopped with {status}\n{}", self.read_log_tail());
            }
            match readiness {
                Ok(()) => return Ok(()),
                Err(reason) if reason.contains(crate::services::NO_CHAIN_REASON) => return Ok(()),
                Err(reason) if start.elapsed() >= timeout => {
                    break format!("it is not ready after {timeout:?}: {reason}");
                }
                Err(_) => sleep(READINESS_POLL_INTERVAL).await,
            }
        };
        Err(NodeError::for_component(&self.node.name)(cause))
    }

    fn read_log_tail(&self) -> String {
        let log = std::fs::read_to_string(&self.node.log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(QUOTED_LINE_COUNT)..].join("\n")
    }

    /// Waits until the process has exited.
    pub async fn wait_for_exit(&mut self) -> std::io::Result<ExitStatus> {
        self.child.wait().await
    }

    /// Lets the node finish the running polls of its log filters, and waits for its exit. It is killed if it stays.
    pub async fn terminate(&mut self) {
        // A child that has been reaped has no id, so the signal cannot reach another process.
        if let Some(pid) = self.child.id().and_then(|id| Pid::from_raw(id as i32)) {
            kill_process(pid, Signal::TERM).ok();
        }
        if tokio::time::timeout(TERMINATION_TIMEOUT, self.child.wait()).await.is_err() {
            self.kill().await;
        }
    }

    /// Kills the process, as in a crash, and waits for its exit.
    pub async fn kill(&mut self) {
        self.child.kill().await.ok();
    }
}

/// Runs `nodes`, and restarts each one whenever it exits, with a growing delay while it keeps failing. After
/// `termination`, it terminates them and returns. The caller holds a lock that excludes other supervisors of these nodes.
pub async fn supervise_nodes(executable: &Path, nodes: &[PreparedNode], termination: impl Future<Output = ()>) {
    let termination = termination.shared();
    let supervise_until_termination = async |node| {
        let mut process = None;
        tokio::select! {
            biased;
            () = termination.clone() => {}
            () = supervise_node(executable, node, &mut process) => {}
        }
        if let Some(process) = &mut process {
            process.terminate().await;
        }
    };
    futures::future::join_all(nodes.iter().map(supervise_until_termination)).await;
}

/// Keeps the node's newest process in `current_process`, which outlives the future.
async fn supervise_node(executable: &Path, node: &PreparedNode, current_process: &mut Option<NodeProcess>) {
    // A supervisor that was killed with SIGKILL leaves its nodes running.
    PidFile::kill_holder(&PidFile::get_node_path(&node.key_path)).await;
    let mut delay = MIN_RESTART_DELAY;
    loop {
        let start = Instant::now();
        match NodeProcess::start(executable, node, LogTarget::Inherit) {
            Ok(process) => {
                let process = current_process.insert(process);
                let status =
                    process.wait_for_exit().await.map_or_else(|error| error.to_string(), |status| status.to_string());
                tracing::warn!(node = node.name, status, "node exited; restarting it");
            }
            Err(error) => tracing::error!(node = node.name, %error, "cannot start node"),
        }
        delay = if start.elapsed() > MAX_RESTART_DELAY { MIN_RESTART_DELAY } else { MAX_RESTART_DELAY.min(delay * 2) };
        sleep(delay).await;
    }
}
