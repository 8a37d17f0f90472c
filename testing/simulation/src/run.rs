//! Runs one seed: faults and load, then recovery.

use std::collections::BTreeMap;

use anyhow::Context;
use interlane_audit::Auditor;
use interlane_network::Network;
use interlane_primitives::Parameters;
use interlane_runtime::simulation::Simulation;
use rand::prelude::*;
use serde::{Deserialize, Serialize};

use crate::clients::Clients;
use crate::cluster::{Cluster, SEQUENCERS};
use crate::committee::{CORRUPT_ROLLUP, Containment};
use crate::driver::{Driver, DriverProgress};
use crate::logging::Alarms;
use crate::schedule::Schedule;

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

/// Runs `seed`, without the faults at `skipped_faults`. A failed check is an error, and a node's panic propagates.
pub fn run_seed(seed: u64, skipped_faults: &[usize]) -> anyhow::Result<RunSummary> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut schedule = Schedule::generate(seed, &mut rng);
    for &index in skipped_faults {
        schedule.faults.get_mut(index).with_context(|| format!("seed {seed} has no fault {index}"))?.0 = 0..0;
    }
    Simulation::run(seed, |simulation| async move {
        let mut clients = Clients::new(rng)?;
        // The lower seeds of each family, among them the regression seeds, keep their client traffic.
        clients.has_references = seed % 10_000_000 >= 2_000_000;
        let cluster = Cluster::new(simulation.clone(), &schedule, clients.create_allocation())?;
        let alarms = Alarms::install(simulation.runtime().clone(), schedule.list_expected_errors(&cluster));
        let network = Network::from_genesis(&simulation.start_process("auditor"), &cluster.genesis, None);
        let mut auditor = Auditor::new(&network, &cluster.genesis, cluster.allocations.clone()).await?;

        let progress = DriverProgress::default();
        if let Some((_, spec)) = cluster.genesis.registry.find_chain(CORRUPT_ROLLUP) {
            auditor.exclude_chain(CORRUPT_ROLLUP);
            progress.containment.replace(Containment::new(spec));
        }
        let genesis_asset_count = cluster.genesis.registry.assets.len() as u64;
        let drive = async {
            let driver = Driver::start(&schedule, cluster, &mut clients, &progress, &alarms).await?;
            drive_faults(driver, seed).await
        };
        let (auditor, mut summary) =
            futures::try_join!(audit_heights(auditor, &simulation, &schedule.parameters, &progress), drive)?;
        clients.check_balances(auditor.replayer())?;
        let (report, header) = (auditor.replayer().compute_report()?, &progress.monitor.borrow().header);
        let counts = [
            ("transactions", report.transaction_count),
            ("messages_executed", report.messages.executed),
            ("messages_refunded", report.messages.refunded),
            ("messages_returned", report.messages.returned),
            ("base_blocks_finalized", header.height),
            ("base_blocks_dropped", header.log_index - header.height),
            ("registry_changes", u64::from(header.asset_count) - genesis_asset_count),
            ("epochs_ended", header.epoch.number),
        ];
        summary.coverage.extend(counts.map(|(name, count)| (name.to_owned(), count)));
        Ok(summary)
    })
}

async fn audit_heights(
    mut auditor: Auditor,
    simulation: &Simulation,
    parameters: &Parameters,
    progress: &DriverProgress,
) -> anyhow::Result<Auditor> {
    while !progress.has_recovered.get() {
        let (next_height, mut heights) = (auditor.replayer().height() + 1, Vec::new());
        auditor = auditor.advance_to(next_height, |audited| heights.push(audited)).await?;
        for audited in heights {
            progress.containment.borrow_mut().check_height(&audited, auditor.replayer())?;
            progress.monitor.borrow_mut().record_height(
                &audited,
                parameters,
                simulation.runtime().get_unix_time_ms(),
            )?;
        }
        progress.unresolved.replace(auditor.replayer().checker().check_resolved().err());
    }
    Ok(auditor)
}

async fn drive_faults(mut driver: Driver<'_>, seed: u64) -> anyhow::Result<RunSummary> {
    if let Some(scenario) = driver.schedule.scenario {
        driver.has_load = true;
        driver.run_scenario(scenario, &mut StdRng::seed_from_u64(!seed)).await?;
    }
    driver.end_scenario();
    driver.start_random_faults();
    driver.wait_for_random_faults().await?;
    if driver.schedule.lost_hosts == SEQUENCERS {
        driver.clients.force_pending_transactions();
    }
    // The lost hosts of a scenario that outlasts the random faults are killed in the next tick.
    driver.run_for(u64::from(driver.schedule.scenario.is_some())).await?;
    let recovery_ms = driver.wait_until(Driver::check_recovered).await.context("the network did not recover")?;
    driver.progress.has_recovered.set(true);
    let schedule_hash = driver.cluster.simulation.get_schedule_hash();
    Ok(RunSummary { schedule_hash, recovery_ms, coverage: driver.collect_coverage() })
}
