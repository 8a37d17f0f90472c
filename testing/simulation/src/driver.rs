//! Advances a run tick by tick: faults, load and the checks of each tick.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, ensure};
use interlane_audit::Violation;
use interlane_primitives::RegistryOperation;
use interlane_wire::base::PostChange;

use crate::clients::Clients;
use crate::cluster::{Cluster, Host};
use crate::committee::Containment;
use crate::injector::{FaultId, Injector};
use crate::logging::Alarms;
use crate::monitor::Monitor;
use crate::schedule::{DiskOutcome, Fault, LOAD_DURATION_MS, Schedule};

const TICK_MS: u64 = 20;
const OPERATIONS_PER_TICK: f64 = 0.4;
/// A scenario lasts much longer than the random faults.
const SCENARIO_OPERATIONS_PER_TICK: f64 = 0.04;
/// Virtual time that the network has to start, and to resolve everything after the last fault.
pub const RECOVERY_TIMEOUT_MS: u64 = 40_000;

/// What the audit and the driver share.
#[derive(Default)]
pub struct DriverProgress {
    pub monitor: RefCell<Monitor>,
    pub containment: RefCell<Containment>,
    /// Describes a message that has no final outcome at the last audited height.
    pub unresolved: RefCell<Option<Violation>>,
    pub has_recovered: Cell<bool>,
}

pub struct Driver<'a> {
    pub schedule: &'a Schedule,
    pub cluster: Cluster,
    pub clients: &'a mut Clients,
    pub progress: &'a DriverProgress,
    pub alarms: &'a Alarms,
    /// Whether the clients of a scenario create operations.
    pub has_load: bool,
    injector: Injector<'a>,
    /// The time since the start of the random faults.
    elapsed_ms: Option<u64>,
    coverage: BTreeMap<&'static str, u64>,
}

impl<'a> Driver<'a> {
    /// Starts every node, and waits until all are ready.
    pub async fn start(
        schedule: &'a Schedule,
        mut cluster: Cluster,
        clients: &'a mut Clients,
        progress: &'a DriverProgress,
        alarms: &'a Alarms,
    ) -> anyhow::Result<Self> {
        let (injector, coverage) = (Injector::start(schedule, &mut cluster)?, BTreeMap::new());
        let mut driver = Self {
            schedule,
            cluster,
            clients,
            progress,
            alarms,
            has_load: false,
            injector,
            elapsed_ms: None,
            coverage,
        };
        driver.wait_until(|driver| driver.cluster.check_ready()).await.context("the network did not start")?;
        Ok(driver)
    }

    /// Lets the random faults and their load begin with the next tick, unless they have begun.
    pub fn start_random_faults(&mut self) {
        self.elapsed_ms.get_or_insert(0);
    }

    pub async fn wait_for_random_faults(&mut self) -> anyhow::Result<()> {
        while self.elapsed_ms.is_some_and(|elapsed_ms| elapsed_ms < self.schedule.get_end_ms() + TICK_MS) {
            self.run_tick().await?;
        }
        Ok(())
    }

    /// Ends the scenario and its load. The lost hosts are killed once the random faults have ended too.
    pub fn end_scenario(&mut self) {
        (self.has_load, self.injector.has_scenario_ended) = (false, true);
    }

    /// Starts a fault that lasts until [`Self::end_fault`].
    pub fn start_fault(&mut self, fault: Fault) -> anyhow::Result<FaultId> {
        self.alarms.expect_errors(fault.list_expected_errors());
        self.injector.start_fault(fault, &mut self.cluster)
    }

    pub fn end_fault(&mut self, id: FaultId) -> anyhow::Result<()> {
        self.injector.end_fault(id, &mut self.cluster)
    }

    /// Starts the node of `host`, which has not run before, unless a fault keeps it down.
    pub fn add_host(&mut self, host: Host) -> anyhow::Result<()> {
        self.cluster.hosts.push(host);
        self.injector.configure_cluster(&mut self.cluster)
    }

    /// Stops the node of `host` for good.
    pub fn remove_host(&mut self, host: Host) {
        self.cluster.hosts.retain(|other| *other != host);
        self.cluster.processes.remove(host);
        self.cluster.simulation.kill_process(host);
    }

    /// Has the governors approve `operation`, and waits until it is finalized.
    pub async fn change_registry(&mut self, operation: RegistryOperation) -> anyhow::Result<()> {
        let sequence = self.cluster.change_count;
        self.cluster.post_request(PostChange(self.cluster.approve_change(vec![operation])));
        self.wait_until(|driver| {
            ensure!(
                driver.progress.monitor.borrow().registry.change_count > sequence,
                "change {sequence} is not finalized"
            );
            Ok(())
        })
        .await?;
        self.cluster.change_count += 1;
        Ok(())
    }

    async fn run_tick(&mut self) -> anyhow::Result<()> {
        let mut probability = self.has_load.then_some(SCENARIO_OPERATIONS_PER_TICK);
        if let Some(elapsed_ms) = self.elapsed_ms {
            self.injector.advance_to(elapsed_ms, &mut self.cluster)?;
            probability = (elapsed_ms < LOAD_DURATION_MS).then_some(OPERATIONS_PER_TICK).or(probability);
            self.elapsed_ms = Some(elapsed_ms + TICK_MS);
        }
        if let Some(probability) = probability {
            self.clients.create_operation(probability, self.cluster.simulation.runtime().get_unix_time_ms());
        }
        self.clients.submit_transactions(&self.cluster, &self.progress.monitor.borrow().receipt_hashes);
        self.cluster.simulation.sleep(Duration::from_millis(TICK_MS)).await;
        self.alarms.check()?;
        self.serve_restarts()?;
        self.progress.monitor.borrow_mut().check_nodes(&self.cluster)
    }

    fn serve_restarts(&mut self) -> anyhow::Result<()> {
        for host in self.cluster.list_restart_requests()? {
            let has_damage = self.cluster.processes[host].runtime.disk_health().get_damage().is_some();
            self.add_coverage(if has_damage { "damaged_files_detected" } else { "stores_reopened" }, 1);
            let crash = self.start_fault(Fault::Crash { hosts: vec![host], disk: DiskOutcome::Intact })?;
            self.end_fault(crash)?;
        }
        Ok(())
    }

    pub async fn run_for(&mut self, duration_ms: u64) -> anyhow::Result<()> {
        for _ in 0..duration_ms.div_ceil(TICK_MS) {
            self.run_tick().await?;
        }
        Ok(())
    }

    /// Runs until `check` passes, and returns how long that took.
    pub async fn wait_until(&mut self, check: impl Fn(&Self) -> anyhow::Result<()>) -> anyhow::Result<u64> {
        self.wait_at_most(RECOVERY_TIMEOUT_MS, check).await
    }

    /// Like [`Self::wait_until`], with another timeout.
    pub async fn wait_at_most(
        &mut self,
        timeout_ms: u64,
        check: impl Fn(&Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<u64> {
        let mut waited_ms = 0;
        while waited_ms < timeout_ms && check(self).is_err() {
            self.run_tick().await?;
            waited_ms += TICK_MS;
        }
        check(self).map(|()| waited_ms)
    }

    pub async fn wait_until_ready(&mut self, host: Host) -> anyhow::Result<()> {
        self.wait_until(|driver| driver.cluster.check_node_ready(host)).await.map(drop)
    }

    /// Sends a few more operations, and waits without load until every transaction and message is final.
    pub async fn wait_for_payments(&mut self) -> anyhow::Result<()> {
        let had_load = std::mem::take(&mut self.has_load);
        (0..4).for_each(|_| self.clients.create_operation(1.0, self.cluster.simulation.runtime().get_unix_time_ms()));
        self.wait_until(Self::check_resolved).await?;
        self.has_load = had_load;
        Ok(())
    }

    fn check_resolved(&self) -> anyhow::Result<()> {
        self.clients.check_finalized()?;
        Ok(self.progress.unresolved.borrow().clone().map_or(Ok(()), Err)?)
    }

    pub fn check_recovered(&self) -> anyhow::Result<()> {
        self.cluster.check_ready()?;
        self.check_resolved()?;
        self.progress.monitor.borrow().check_converged(&self.cluster)
    }

    pub fn add_coverage(&mut self, name: &'static str, count: u64) {
        *self.coverage.entry(name).or_default() += count;
    }

    /// Returns how often each effect of a fault has occurred.
    pub fn collect_coverage(&self) -> BTreeMap<String, u64> {
        let late_blocks = ("blocks_committed_after_the_input_window", self.progress.monitor.borrow().late_block_count);
        let effects = self.injector.liars.iter().flat_map(|liar| liar.get_effects());
        let effects = effects.chain(self.progress.containment.borrow().coverage.clone());
        let mut coverage = BTreeMap::new();
        for (name, count) in effects.chain(self.coverage.clone()).chain([late_blocks]) {
            *coverage.entry(name.to_owned()).or_default() += count;
        }
        coverage
    }
}
