//! Full disks, damaged files, and rebuilds while peers prune.

use std::time::Duration;

use anyhow::{Context, ensure};
use interlane_primitives::Height;
use interlane_runtime::simulation::{DiskImage, FileDamage};
use interlane_wire::base::GetBaseStatus;
use interlane_wire::storage::GetBatches;
use rand::prelude::*;

use crate::cluster::{Host, OPERATOR, VALIDATORS, VERIFIERS};
use crate::driver::{Driver, RECOVERY_TIMEOUT_MS};
use crate::schedule::{DiskOutcome, Fault, choose};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The floor moves in steps of 256 blocks, and stays at least that far below the finalized height.
const PRUNING_TIMEOUT_BLOCKS: u64 = 2_560;

fn list_hosts_with_data() -> Vec<Host> {
    [&VALIDATORS[..], &VERIFIERS, &[OPERATOR]].concat()
}

fn generate_damage(rng: &mut StdRng, backup: &DiskImage) -> FileDamage {
    // The write-ahead logs are mostly padding, so small offsets are likelier.
    let offset_bits = rng.random_range(4..20);
    let offset = rng.random_range(0..1 << offset_bits);
    match rng.random_range(0..5) {
        0 => FileDamage::FlipBit { bit_offset: 8 * offset + rng.random_range(0..8) },
        1 => FileDamage::ZeroBytes { offset, length: 4096 },
        2 => FileDamage::Truncate { offset },
        3 => FileDamage::Delete,
        _ => FileDamage::Revert(Box::new(backup.clone())),
    }
}

impl Driver<'_> {
    /// Fills the disks of up to all nodes. Some stores then need reopening, as real ones do, and some nodes restart.
    pub(super) async fn fill_disks(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let (validator, mut hosts) = (choose(rng, &VALIDATORS), list_hosts_with_data());
        let ratio = choose(rng, &[0.2, 0.5, 1.0]);
        hosts.retain(|&host| host == validator || rng.random_bool(ratio));
        let fault = self.start_fault(Fault::FillDisks { hosts: hosts.clone() })?;
        self.run_for(2_000).await?;
        ensure!(self.cluster.check_node_ready(validator).is_err(), "{validator} is ready with a full disk");
        for host in hosts {
            let health = self.cluster.processes[host].runtime.disk_health().clone();
            self.add_coverage("writes_refused", health.get_resource_error_count());
            match rng.random_range(0..4) {
                0 => {
                    let crash = self.start_fault(Fault::Crash { hosts: vec![host], disk: DiskOutcome::Intact })?;
                    self.end_fault(crash)?;
                }
                1 => health.report_fatal_write_error("the store is poisoned"),
                _ => {}
            }
        }
        self.run_for(rng.random_range(0..12_000)).await?;
        self.end_fault(fault)?;
        if rng.random() {
            self.wait_until(|driver| driver.cluster.check_ready()).await?;
        }
        Ok(())
    }

    /// Damages files of one node after another, and lastly of the faulty validator while the random faults run.
    pub(super) async fn damage_files(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let simulation = self.cluster.simulation.clone();
        let backups = Vec::from_iter(list_hosts_with_data().into_iter().map(|host| (host, simulation.copy_disk(host))));
        self.run_for(2_000).await?;
        let round_count = rng.random_range(3..8);
        for round in 0..50 {
            let has_detected = self.collect_coverage().contains_key("damaged_files_detected");
            if round >= round_count && has_detected {
                break;
            }
            let (host, backup) = backups.choose(rng).expect("there are hosts with data");
            self.restart_with_damage(rng, host, backup)?;
            self.wait_until_ready(host).await.with_context(|| format!("after damage to {host}"))?;
            // The monitor notices that a rebuild has finished.
            self.run_for(rng.random_range(300..1_000)).await?;
        }
        if self.schedule.retention_ms.is_none() {
            self.wait_for_all_batches().await?;
        }
        self.wait_until(|driver| driver.cluster.check_ready()).await?;
        let (host, backup) =
            backups.iter().find(|(host, _)| *host == self.schedule.faulty_validator).expect("it has data");
        self.restart_with_damage(rng, host, backup)?;
        self.start_random_faults();
        Ok(())
    }

    fn restart_with_damage(&mut self, rng: &mut StdRng, host: Host, backup: &DiskImage) -> anyhow::Result<()> {
        let crash = self.start_fault(Fault::Crash { hosts: vec![host], disk: DiskOutcome::Intact })?;
        let mut paths = self.cluster.simulation.list_files(host);
        paths.retain(|path| !path.starts_with("data/damaged/"));
        let file_count = rng.random_range(1..=3);
        for path in paths.choose_multiple(rng, file_count) {
            let damage = generate_damage(rng, backup);
            tracing::info!(host, path, ?damage, "damaged a file");
            self.cluster.simulation.damage_file(host, path, &damage);
        }
        self.cluster.damaged_hosts.insert(host);
        self.alarms.expect_errors(&["found damaged data", "a segment is corrupt", "to rebuild from", "CRC mismatch"]);
        self.end_fault(crash)
    }

    /// Waits until each storage node serves every batch that has been audited.
    async fn wait_for_all_batches(&mut self) -> anyhow::Result<()> {
        let digests = self.progress.monitor.borrow().batch_digests.clone();
        let deadline = self.cluster.simulation.runtime().now() + Duration::from_millis(RECOVERY_TIMEOUT_MS);
        for host in VALIDATORS {
            loop {
                let request = GetBatches(digests.clone());
                let batches =
                    self.cluster.get_network().call(self.cluster.get_node_id(host), &request, CALL_TIMEOUT).await;
                let (expected, actual) = (digests.len(), batches.iter().flatten().flatten().count());
                if actual == expected {
                    break;
                }
                ensure!(
                    self.cluster.simulation.runtime().now() < deadline,
                    "batches on {host}: expected {expected}, actual {actual}"
                );
                self.run_for(500).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn fetch_earliest_height(&self, host: Host) -> anyhow::Result<Height> {
        Ok(self
            .cluster
            .get_network()
            .call(self.cluster.get_node_id(host), &GetBaseStatus, CALL_TIMEOUT)
            .await?
            .earliest_height)
    }

    /// Rebuilds every node when only the validators' archives are pruned, and again when their logs are.
    pub(super) async fn rebuild_under_retention(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        // The log is pruned in sections of 1,024 entries.
        for pruned_height in [256, 1_280] {
            self.rebuild_nodes(rng, pruned_height).await?;
        }
        Ok(())
    }

    /// Waits for `pruned_height`, wipes each validator in turn while two verifiers are down, and then the rollup nodes.
    async fn rebuild_nodes(&mut self, rng: &mut StdRng, pruned_height: Height) -> anyhow::Result<()> {
        for host in VALIDATORS {
            while self.fetch_earliest_height(host).await? < pruned_height {
                let height = self.progress.monitor.borrow().header.height;
                ensure!(height < pruned_height + PRUNING_TIMEOUT_BLOCKS, "{host} has not pruned at height {height}");
                self.run_for(1_000).await?;
            }
        }
        let stopped_count = choose(rng, &[0, 2, 2]);
        let stopped =
            self.start_fault(Fault::Crash { hosts: VERIFIERS[..stopped_count].to_vec(), disk: DiskOutcome::Intact })?;
        for host in VALIDATORS.repeat(rng.random_range(1..=3)) {
            let crash = self.start_fault(Fault::Crash { hosts: vec![host], disk: DiskOutcome::Empty })?;
            self.end_fault(crash)?;
            self.wait_until_ready(host).await.with_context(|| format!("after the loss of the disk of {host}"))?;
            let is_from_snapshot = self.fetch_earliest_height(host).await? > 1;
            self.add_coverage("validators_rebuilt_from_a_snapshot", u64::from(is_from_snapshot));
        }
        self.end_fault(stopped)?;
        if rng.random() {
            let hosts = [&VERIFIERS[..], &[OPERATOR]].concat();
            let crash = self.start_fault(Fault::Crash { hosts, disk: DiskOutcome::Empty })?;
            self.end_fault(crash)?;
        }
        self.wait_for_payments().await
    }
}
