//! Rebuilds every node below a moving floor, while a frozen rollup has uncommitted input and some sources of history lie.

use anyhow::{Context, ensure};
use interlane_faults::Lie;
use interlane_primitives::{
    ChainId, Height, Parameters, RegistryOperation, RulesActivation, RulesVersion, SETTLEMENT_SNAPSHOT_INTERVAL,
};
use rand::prelude::*;

use crate::cluster::{Host, LEDGER, OPERATOR, ROLLUPS, VALIDATORS, VERIFIERS};
use crate::driver::Driver;
use crate::schedule::{DiskOutcome, Fault, Schedule, choose};

const BLOCK_TIME_MS: u64 = 50;
/// Two snapshot intervals, so that each chain has snapshots both above and below the floor.
const RETENTION_MS: u64 = 2 * SETTLEMENT_SNAPSHOT_INTERVAL * BLOCK_TIME_MS;
/// The floor passes a height after one retention and one step, or after two steps more on an upgraded network.
const FLOOR_TIMEOUT_MS: u64 = 3 * RETENTION_MS;
/// A block is audited later than its timestamp, by which nodes prune.
const AUDIT_DELAY_MS: u64 = 8_000;
const FROZEN_ROLLUP: ChainId = ROLLUPS[0];

fn create_lie(schedule: &Schedule) -> Fault {
    Fault::Lie { hosts: vec![schedule.faulty_validator, VERIFIERS[2], OPERATOR], lie: Lie::CorruptHistory }
}

pub(super) fn adjust_schedule(schedule: &mut Schedule) {
    let finality_depth = schedule.parameters.finality_depth;
    // The frozen rollup's inputs then cite headers that no later input can.
    schedule.parameters = Parameters {
        proof_window: 3_000 / BLOCK_TIME_MS + 4 * (finality_depth + 1),
        verifier_change_delay: schedule.parameters.verifier_change_delay,
        ..Parameters::new(BLOCK_TIME_MS, finality_depth)
    };
    schedule.retention_ms = Some(RETENTION_MS);
    // One network in four is an upgraded one.
    if schedule.faulty_validator == VALIDATORS[0] {
        schedule.genesis_rules = RulesVersion::V3;
    }
    // Such an outage was drawn for a longer block time.
    schedule.faults.retain(|(period, _)| period.end - period.start < 10_000);
    // Only the hosts of a scheduled lie can lie.
    schedule.faults.push((0..0, create_lie(schedule)));
}

fn list_rollup_hosts() -> Vec<Host> {
    [&VERIFIERS[..], &[OPERATOR]].concat()
}

/// Returns the order at `index` in which each validator, and all rollup nodes together, lose their disks.
fn create_rebuild_order(mut index: usize) -> Vec<Vec<Host>> {
    let mut steps = Vec::from_iter(VALIDATORS.map(|host| vec![host]));
    steps.push(list_rollup_hosts());
    let take_step = |remaining_count: usize| {
        let step = steps.remove(index % remaining_count);
        index /= remaining_count;
        step
    };
    (1..=VALIDATORS.len() + 1).rev().map(take_step).collect()
}

impl Driver<'_> {
    pub(super) async fn rebuild_below_floor(&mut self, rng: &mut StdRng, order_index: usize) -> anyhow::Result<()> {
        let lie = self.start_fault(create_lie(self.schedule))?;
        let mut freeze_height = None;
        if self.schedule.genesis_rules < RulesVersion::NEWEST {
            if order_index.is_multiple_of(2) {
                // The first floor then needs a snapshot of a frozen rollup, from nodes that have started empty.
                self.clients.create_payment(FROZEN_ROLLUP, FROZEN_ROLLUP, 0);
                freeze_height =
                    Some(self.freeze_with_uncommitted_input().await.context("freezing before the upgrade")?);
                let crash = self.start_fault(Fault::Crash { hosts: list_rollup_hosts(), disk: DiskOutcome::Empty })?;
                self.end_fault(crash)?;
                self.add_coverage("rollups_frozen_before_the_upgrade", 1);
            }
            let activation = RulesActivation { version: RulesVersion::NEWEST, height: 0, limits: None };
            self.change_registry(RegistryOperation::ActivateRules(activation)).await?;
            self.wait_for_activation().await?;
            self.change_registry(RegistryOperation::SetHistoryPolicy(self.schedule.get_history_policy())).await?;
        }
        // The freeze precedes the first snapshot, or follows it.
        self.run_for(choose(rng, &[0, RETENTION_MS / 2])).await?;
        let freeze_height = match freeze_height {
            Some(height) => height,
            None => self.freeze_with_uncommitted_input().await.context("freezing a rollup")?,
        };
        self.wait_for_pruning_past(freeze_height).await?;

        for hosts in create_rebuild_order(order_index) {
            let crash = self.start_fault(Fault::Crash { hosts: hosts.clone(), disk: DiskOutcome::Empty })?;
            self.run_for(choose(rng, &[0, 0, 1_000, 8_000])).await?;
            self.end_fault(crash)?;
            for host in hosts {
                self.wait_until_ready(host).await.with_context(|| format!("after the loss of the disk of {host}"))?;
            }
        }
        self.wait_until(|driver| {
            let min_time_ms = driver.cluster.simulation.runtime().get_unix_time_ms() + AUDIT_DELAY_MS - RETENTION_MS;
            driver.progress.monitor.borrow().check_history(&driver.cluster, min_time_ms)
        })
        .await
        .context("restoring the retained history")?;

        self.change_registry(RegistryOperation::ResumeChain(FROZEN_ROLLUP)).await?;
        self.wait_for_payments().await.context("after the end of the freeze")?;
        self.clients.frozen_chain = None;
        self.end_fault(lie)
    }

    /// Stops the verifiers while transactions and a deposit are ordered, and returns a height at which the rollup is frozen.
    async fn freeze_with_uncommitted_input(&mut self) -> anyhow::Result<Height> {
        self.clients.frozen_chain = Some(FROZEN_ROLLUP);
        self.wait_for_payments().await?;
        let stop = self.start_fault(Fault::Crash { hosts: VERIFIERS[..2].to_vec(), disk: DiskOutcome::Intact })?;
        let (had_load, now_ms) =
            (std::mem::take(&mut self.has_load), self.cluster.simulation.runtime().get_unix_time_ms());
        for (source, destination) in [(FROZEN_ROLLUP, ROLLUPS[1]), (FROZEN_ROLLUP, LEDGER), (LEDGER, FROZEN_ROLLUP)] {
            self.clients.create_payment(source, destination, now_ms);
        }
        let count_uncommitted = |driver: &Self| {
            let record = driver.progress.monitor.borrow().records.get(&FROZEN_ROLLUP).copied().unwrap_or_default();
            record.input.number - record.commitment.block_number
        };
        self.wait_until(|driver| {
            ensure!(!driver.clients.has_pending_transactions(LEDGER), "the deposit is not finalized");
            ensure!(count_uncommitted(driver) >= 2, "fewer than two inputs are uncommitted");
            Ok(())
        })
        .await?;
        self.run_for(1_000).await?;
        self.change_registry(RegistryOperation::FreezeChain(FROZEN_ROLLUP)).await?;
        self.end_fault(stop)?;
        self.has_load = had_load;
        self.add_coverage("inputs_pinned_below_the_floor", count_uncommitted(self));
        Ok(self.progress.monitor.borrow().header.height)
    }

    /// Waits until every validator has pruned past `height`, and past the expiry of the batches that were uploaded by then.
    async fn wait_for_pruning_past(&mut self, height: Height) -> anyhow::Result<()> {
        let height = height + self.schedule.parameters.certificate_lifetime;
        self.wait_at_most(FLOOR_TIMEOUT_MS, |driver| {
            let floor_height = driver.progress.monitor.borrow().header.get_floor_height();
            ensure!(floor_height > height, "the floor is at {floor_height}, expected above {height}");
            Ok(())
        })
        .await?;
        self.run_for(3_000).await?;
        for host in VALIDATORS {
            let earliest_height = self.fetch_earliest_height(host).await?;
            ensure!(earliest_height > height, "{host} has blocks from {earliest_height}, expected above {height}");
        }
        Ok(())
    }
}

#[test]
fn consecutive_indexes_give_every_order_of_rebuilds() {
    assert_eq!(std::collections::BTreeSet::from_iter((7..127).map(create_rebuild_order)).len(), 120);
}
