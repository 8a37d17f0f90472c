//! Applies a workload's faults to the processes that the run started, and records their effects.

mod base_observer;
pub mod control;
pub mod cpu_quota;
mod partition;
mod target;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
pub use base_observer::BaseObserver;
use control::NodeControl;
use futures::future::{join_all, try_join_all};
use interlane_launcher::local::LocalNetwork;
use interlane_launcher::monitoring::fetch_readiness;
use interlane_primitives::Fault as BaseFault;
pub use partition::Cut;
use rustix::process::Signal;
use serde::Serialize;
pub use target::is_candidate;

use crate::clock::RunClock;
use crate::cluster::{Cluster, ClusterNode, telemetry};
use crate::links::Links;
use crate::report::checks::CheckStatus;
use crate::report::statistics::Figure;
use crate::workload::{Fault, FaultAction, PartitionDirection, Workload};

const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Counters whose name contains one of these show what a fault did.
const EFFECT_KEYWORDS: [&str; 7] = ["fault", "refus", "reject", "invalid", "equivoc", "rollback", "snapshot"];

/// What one fault did.
#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    pub name: String,
    #[serde(flatten)]
    pub action: FaultAction,
    pub at_s: f64,
    pub duration_s: f64,
    pub targets: Vec<String>,
    /// `passed` if the fault took effect, `inconclusive` if it did not, or `not_run`.
    pub status: CheckStatus,
    pub reason: Option<String>,
    /// The increase of base-layer counts and of the nodes' counters during the fault.
    pub effects: BTreeMap<String, f64>,
    pub catch_up_s: Option<Figure>,
}

impl FaultReport {
    /// Returns the report of a fault that was not applied.
    pub fn for_skipped_fault(fault: &Fault, reason: &str) -> Self {
        Self {
            name: fault.name.clone(),
            action: fault.action.clone(),
            at_s: fault.at_s,
            duration_s: fault.duration_s,
            targets: Vec::new(),
            status: CheckStatus::NotRun,
            reason: Some(reason.to_owned()),
            effects: BTreeMap::new(),
            catch_up_s: None,
        }
    }
}

/// Applies faults to one cluster.
pub struct FaultInjector<'a> {
    pub workload: &'a Workload,
    pub network: &'a LocalNetwork,
    pub cluster: &'a Cluster,
    pub base: &'a BaseObserver,
    pub links: &'a Links,
    pub clock: RunClock,
}

impl FaultInjector<'_> {
    /// Applies each fault at its time, and waits until its targets have caught up or the drain would time out.
    pub async fn run_schedule(&self) -> Vec<FaultReport> {
        join_all(self.workload.faults.iter().map(|fault| self.run_fault(fault))).await
    }

    async fn run_fault(&self, fault: &Fault) -> FaultReport {
        let mut report = FaultReport::for_skipped_fault(fault, "no running node matches the target");
        self.clock
            .sleep_until(match fault.action {
                FaultAction::StaleDisk { snapshot_at_s } => snapshot_at_s,
                FaultAction::LimitCpu { .. } => fault.at_s - cpu_quota::MEASUREMENT_DURATION_S,
                _ => fault.at_s,
            })
            .await;
        let targets =
            target::select_targets(self.workload.seed, fault, self.cluster, self.base.get_head().epoch.leader);
        if targets.is_empty() {
            return report;
        }
        report.targets = targets.iter().map(|node| node.name().to_owned()).collect();
        if let FaultAction::StaleDisk { .. } = fault.action {
            if let Err(error) = try_join_all(targets.iter().copied().map(copy_data_directory)).await {
                return FaultReport { reason: Some(format!("{error:#}")), ..report };
            }
            self.clock.sleep_until(fault.at_s).await;
        }

        let head_before = self.base.get_head();
        // A scrape can wait for a paused node, so it must not delay the fault.
        let (metrics_before, result) = tokio::join!(self.cluster.scrape_metrics(), self.apply_action(fault, &targets));
        (report.status, report.reason) = match result {
            Ok(true) => (CheckStatus::Passed, None),
            Ok(false) => (CheckStatus::NotRun, Some("the action needs separate machines".to_owned())),
            Err(error) => (CheckStatus::Inconclusive, Some(format!("{error:#}"))),
        };
        if let Some(reason) = &report.reason {
            eprintln!("fault {} was not applied: {reason}", fault.name);
            return report;
        }
        let catch_up_s = Figure(self.measure_catch_up_s(&targets).await);
        eprintln!("fault {} ended; its targets caught up in {catch_up_s} s", fault.name);
        report.catch_up_s = Some(catch_up_s);

        let increases = telemetry::sum_increases(&metrics_before, &self.cluster.scrape_metrics().await);
        let counters = increases.into_iter().filter(|(id, _)| id.metric.ends_with("_total"));
        report.effects = counters.map(|(id, increase)| (id.to_string(), increase)).collect();
        report.effects.retain(|series, _| EFFECT_KEYWORDS.iter().any(|word| series.contains(word)));
        let head = self.base.get_head();
        report.effects.insert("new_epochs".into(), head.epoch.number as f64 - head_before.epoch.number as f64);
        let dropped_block_count = (head.log_index - head.height) - (head_before.log_index - head_before.height);
        report.effects.insert("dropped_base_blocks".into(), dropped_block_count as f64);
        report.effects.retain(|_, increase| *increase > 0.0);
        if matches!(
            fault.action,
            FaultAction::Lie { .. } | FaultAction::Partition { .. } | FaultAction::DelayLink { .. }
        ) && !report.effects.keys().any(|series| series.starts_with(control::FAULT_COUNTER_PREFIX))
        {
            (report.status, report.reason) =
                (CheckStatus::Inconclusive, Some("no node sent a false message or held back a transfer".to_owned()));
        }
        report
    }

    /// Starts the fault and ends it after its duration. Returns false for an action that one machine cannot apply.
    async fn apply_action(&self, fault: &Fault, targets: &[&ClusterNode]) -> Result<bool> {
        eprintln!(
            "fault {} starts on {}",
            fault.name,
            Vec::from_iter(targets.iter().map(|node| node.name())).join(", ")
        );
        let end = self.clock.sleep_until(fault.at_s + fault.duration_s);
        match fault.action {
            FaultAction::Kill {} | FaultAction::WipeDisk {} | FaultAction::StaleDisk { .. } => {
                join_all(targets.iter().map(|node| self.cluster.kill_node(node))).await;
                try_join_all(targets.iter().map(|node| replace_data_directory(node, &fault.action))).await?;
                end.await;
                targets.iter().try_for_each(|node| node.restart_process())?;
            }
            FaultAction::Pause {} => {
                targets.iter().try_for_each(|node| node.send_signal(Signal::STOP))?;
                end.await;
                targets.iter().try_for_each(|node| node.send_signal(Signal::CONT))?;
            }
            FaultAction::LimitCores { cores } => {
                targets.iter().try_for_each(|node| node.limit_cores(Some(cores)))?;
                end.await;
                targets.iter().try_for_each(|node| node.limit_cores(None))?;
            }
            FaultAction::LimitCpu { cpu_ratio } => {
                let result = tokio::select! {
                    result = try_join_all(targets.iter().map(|node| cpu_quota::limit_cpu(node, cpu_ratio))) => result.map(drop),
                    () = end => Ok(()),
                };
                targets.iter().try_for_each(|node| node.send_signal(Signal::CONT)).and(result)?;
            }
            FaultAction::Throttle { pause_ms, period_ms } => {
                let result = tokio::select! {
                    result = throttle_nodes(targets, pause_ms, period_ms) => result,
                    () = end => Ok(()),
                };
                targets.iter().try_for_each(|node| node.send_signal(Signal::CONT)).and(result)?;
            }
            FaultAction::DelayLink { delay_ms } => {
                let create_cut = |addresses, _| Cut::with_delay(addresses, delay_ms);
                self.set_cuts(fault, targets, create_cut, true)?;
                end.await;
                self.set_cuts(fault, targets, create_cut, false)?;
            }
            FaultAction::Reorg { depth } => self.base.request_fault(BaseFault::Reorg { depth }).await?,
            FaultAction::StallFinality {} => {
                self.base
                    .request_fault(BaseFault::StallFinality { duration_ms: (fault.duration_s * 1000.0) as u64 })
                    .await?;
                end.await;
            }
            FaultAction::ClockSkew { .. } | FaultAction::SlowSync { .. } | FaultAction::Lie { .. } => {
                let control = NodeControl { action: fault.action.clone(), rollup: fault.rollup, cut: None };
                targets.iter().try_for_each(|node| control.set_active(&node.local.node.config_path, true))?;
                end.await;
                targets.iter().try_for_each(|node| control.set_active(&node.local.node.config_path, false))?;
            }
            FaultAction::Partition { direction } => {
                self.set_partition(fault, targets, direction, true)?;
                end.await;
                self.set_partition(fault, targets, direction, false)?;
            }
            FaultAction::PowerLoss {} | FaultAction::SlowDisk { .. } => {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Starts or ends the partition between `targets` and everything else.
    fn set_partition(
        &self,
        fault: &Fault,
        targets: &[&ClusterNode],
        direction: Option<PartitionDirection>,
        is_active: bool,
    ) -> Result<()> {
        self.set_cuts(fault, targets, |addresses, is_target| Cut::new(addresses, is_target, direction), is_active)?;
        self.links.set_cut(targets.iter().map(|node| &node.local), direction, is_active)
    }

    /// Gives each node, or takes from it, the cut that `create_cut` makes of the other side's addresses and of whether
    /// the node is one of `targets`.
    fn set_cuts(
        &self,
        fault: &Fault,
        targets: &[&ClusterNode],
        create_cut: impl Fn(Vec<String>, bool) -> Cut,
        is_active: bool,
    ) -> Result<()> {
        let is_target = |node: &ClusterNode| targets.iter().any(|target| target.name() == node.name());
        self.cluster.nodes.iter().try_for_each(|node| {
            let other_side = self.cluster.nodes.iter().filter(|other| is_target(other) != is_target(node));
            let addresses = other_side.map(|other| other.local.node.peer_address.clone()).collect();
            let cut = Some(create_cut(addresses, is_target(node)));
            NodeControl { action: fault.action.clone(), rollup: None, cut }
                .set_active(&node.local.node.config_path, is_active)
        })
    }

    async fn measure_catch_up_s(&self, targets: &[&ClusterNode]) -> f64 {
        let start_s = self.clock.read_time_s();
        for node in targets.iter().map(|node| &node.local.node) {
            while fetch_readiness(&node.metrics_url, node.id).await.is_err()
                || !self.base.has_current_chains(&self.network.network_file, node.id).await
            {
                if self.clock.read_time_s() > self.workload.duration_s + self.workload.drain_timeout_s {
                    return f64::INFINITY;
                }
                tokio::time::sleep(CATCH_UP_POLL_INTERVAL).await;
            }
        }
        self.clock.read_time_s() - start_s
    }
}

/// Stops `nodes` for `pause_ms` of every `period_ms`. It returns only with an error.
async fn throttle_nodes(nodes: &[&ClusterNode], pause_ms: u64, period_ms: u64) -> Result<()> {
    loop {
        for (signal, duration_ms) in [(Signal::STOP, pause_ms), (Signal::CONT, period_ms - pause_ms)] {
            nodes.iter().try_for_each(|node| node.send_signal(signal))?;
            tokio::time::sleep(Duration::from_millis(duration_ms)).await;
        }
    }
}

fn get_stale_copy_path(node: &ClusterNode) -> PathBuf {
    node.local.node.data_directory.with_extension("stale")
}

/// Takes a crash-consistent copy: the node is paused while its files are read.
async fn copy_data_directory(node: &ClusterNode) -> Result<()> {
    let (source, destination) = (node.local.node.data_directory.clone(), get_stale_copy_path(node));
    node.send_signal(Signal::STOP)?;
    let result = tokio::task::spawn_blocking(move || copy_directory(&source, &destination)).await;
    node.send_signal(Signal::CONT)?;
    result?.with_context(|| format!("cannot copy the data directory of {}", node.name()))
}

fn copy_directory(source: &Path, destination: &Path) -> std::io::Result<()> {
    std::fs::create_dir_all(destination)?;
    for entry in std::fs::read_dir(source)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &destination.join(entry.file_name()))?;
        } else {
            std::fs::copy(entry.path(), destination.join(entry.file_name()))?;
        }
    }
    Ok(())
}

async fn replace_data_directory(node: &ClusterNode, action: &FaultAction) -> std::io::Result<()> {
    let path = &node.local.node.data_directory;
    if let FaultAction::WipeDisk {} | FaultAction::StaleDisk { .. } = action {
        tokio::fs::remove_dir_all(path).await?;
    }
    if let FaultAction::StaleDisk { .. } = action {
        tokio::fs::rename(get_stale_copy_path(node), path).await?;
    }
    Ok(())
}
