//! Runs one seed: faults and load, then recovery.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use interlane_audit::{Auditor, Violation};
use interlane_network::Network;
use interlane_runtime::simulation::Simulation;
use rand::prelude::*;
use serde::{Deserialize, Serialize};

use crate::clients::Clients;
use crate::cluster::{Cluster, SEQUENCERS};
use crate::injector::Injector;
use crate::logging::Alarms;
use crate::monitor::Monitor;
use crate::schedule::{LOAD_DURATION_MS, Schedule};

const TICK_MS: u64 = 20;
const OPERATIONS_PER_TICK: f64 = 0.4;
/// Virtual time that the network has to start, and to resolve everything after the last fault.
const RECOVERY_TIMEOUT_MS: u64 = 40_000;

/// What a passing run did.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunSummary {
    /// A hash of every scheduling decision.
    pub schedule_hash: String,
    /// Virtual time from the end of the last fault until everything was resolved.
    pub recovery_ms: u64,
    /// How often each outcome and each effect of a fault occurred.
    pub coverage: BTreeMap<String, u64>,
}

/// What the audit and the driver share.
#[derive(Default)]
struct Progress {
    monitor: RefCell<Monitor>,
    /// Describes a message that has no final outcome at the last audited height.
    unresolved: RefCell<Option<Violation>>,
    has_recovered: Cell<bool>,
}

/// Runs `seed`, without the faults at `skipped_faults`. A failed check is an error, and a node's panic propagates.
pub fn run_seed(seed: u64, skipped_faults: &[usize]) -> anyhow::Result<RunSummary> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut schedule = Schedule::generate(&mut rng);
    for &index in skipped_faults {
        schedule.faults.get_mut(index).with_context(|| format!("seed {seed} has no fault {index}"))?.0 = 0..0;
    }
    Simulation::run(seed, |simulation| async move {
        let mut clients = Clients::new(rng)?;
        let cluster = Cluster::new(simulation.clone(), &schedule, clients.create_allocation())?;
        let alarms =
            Alarms::install(simulation.runtime().clone(), schedule.list_expected_errors(&cluster.genesis.validators));
        let network = Network::from_genesis(&simulation.start_process("auditor"), &cluster.genesis, None);
        let auditor = Auditor::new(&network, &cluster.genesis, cluster.allocations.clone()).await?;

        let progress = Progress::default();
        let driver = Driver { cluster, clients: &mut clients, progress: &progress, alarms: &alarms };
        let (auditor, mut summary) =
            futures::try_join!(audit_heights(auditor, &simulation, &progress), driver.run(&schedule))?;
        clients.check_balances(auditor.replayer())?;
        let (report, header) = (auditor.replayer().compute_report()?, &progress.monitor.borrow().header);
        let counts = [
            ("transactions", report.transaction_count),
            ("messages_executed", report.messages.executed),
            ("messages_refunded", report.messages.refunded),
            ("messages_returned", report.messages.returned),
            ("base_blocks_finalized", header.height),
            ("base_blocks_dropped", header.log_index - header.height),
            ("registry_changes", u64::from(header.asset_count) - 1),
            ("epochs_ended", header.epoch.number),
        ];
        summary.coverage.extend(counts.map(|(name, count)| (name.to_owned(), count)));
        Ok(summary)
    })
}

async fn audit_heights(mut auditor: Auditor, simulation: &Simulation, progress: &Progress) -> anyhow::Result<Auditor> {
    while !progress.has_recovered.get() {
        let (next_height, mut heights) = (auditor.replayer().height() + 1, Vec::new());
        auditor = auditor.advance_to(next_height, |audited| heights.push(audited)).await?;
        for audited in heights {
            progress.monitor.borrow_mut().record_height(&audited, simulation.runtime().get_unix_time_ms())?;
        }
        progress.unresolved.replace(auditor.replayer().checker().check_resolved().err());
    }
    Ok(auditor)
}

struct Driver<'a> {
    cluster: Cluster,
    clients: &'a mut Clients,
    progress: &'a Progress,
    alarms: &'a Alarms,
}

impl Driver<'_> {
    async fn run(mut self, schedule: &Schedule) -> anyhow::Result<RunSummary> {
        let mut injector = Injector::start(schedule, &mut self.cluster)?;
        self.wait_until(|driver| driver.cluster.check_ready()).await.context("the network did not start")?;
        for elapsed_ms in (0..schedule.get_end_ms() + TICK_MS).step_by(TICK_MS as usize) {
            injector.advance_to(elapsed_ms, &mut self.cluster)?;
            if elapsed_ms < LOAD_DURATION_MS {
                self.clients
                    .create_operation(OPERATIONS_PER_TICK, self.cluster.simulation.runtime().get_unix_time_ms());
            }
            self.run_tick().await?;
        }
        if schedule.lost_hosts == SEQUENCERS {
            self.clients.force_pending_transactions();
        }
        let recovery_ms = self.wait_until(Self::check_recovered).await.context("the network did not recover")?;
        self.progress.has_recovered.set(true);

        let mut coverage = BTreeMap::new();
        for (effect, count) in injector.liars.iter().flat_map(|liar| liar.get_effects()) {
            *coverage.entry(effect.to_owned()).or_default() += count;
        }
        Ok(RunSummary { schedule_hash: self.cluster.simulation.get_schedule_hash(), recovery_ms, coverage })
    }

    async fn run_tick(&mut self) -> anyhow::Result<()> {
        self.clients.submit_transactions(&self.cluster, &self.progress.monitor.borrow().receipt_hashes);
        self.cluster.simulation.sleep(Duration::from_millis(TICK_MS)).await;
        self.alarms.check()?;
        self.progress.monitor.borrow_mut().check_nodes(&self.cluster)
    }

    /// Runs until `check` passes, and returns how long that took.
    async fn wait_until(&mut self, check: impl Fn(&Self) -> anyhow::Result<()>) -> anyhow::Result<u64> {
        let mut waited_ms = 0;
        while waited_ms < RECOVERY_TIMEOUT_MS && check(self).is_err() {
            self.run_tick().await?;
            waited_ms += TICK_MS;
        }
        check(self).map(|()| waited_ms)
    }

    fn check_recovered(&self) -> anyhow::Result<()> {
        self.cluster.check_ready()?;
        self.clients.check_finalized()?;
        self.progress.unresolved.borrow().clone().map_or(Ok(()), Err)?;
        self.progress.monitor.borrow().check_converged(&self.cluster)
    }
}
