//! Replaces every validator, with its place in the storage group, during the random faults and reorgs.

use std::time::Duration;

use anyhow::{Context, ensure};
use interlane_primitives::{
    ConsensusParameters, Fault as BaseFault, FaultRequest, Hashable, NodeGroup, RegistryOperation, RulesActivation,
    RulesVersion,
};
use interlane_wire::base::{PostChange, PostFault};
use rand::prelude::*;

use super::Scenario;
use crate::cluster::{Host, SUCCESSORS, VALIDATORS};
use crate::driver::{Driver, RECOVERY_TIMEOUT_MS};
use crate::schedule::{DiskOutcome, Fault, Schedule, choose};

/// The longest random outage may precede the recovery.
const STEP_TIMEOUT_MS: u64 = 50_000 + RECOVERY_TIMEOUT_MS;
const REPOST_INTERVAL_MS: u64 = 500;

fn find_successor(host: Host) -> Option<Host> {
    VALIDATORS.iter().position(|validator| *validator == host).map(|index| SUCCESSORS[index])
}

fn add_successors(hosts: &mut Vec<Host>) {
    hosts.extend(Vec::from_iter(hosts.iter().filter_map(|host| find_successor(host))));
}

/// Lets each random fault of a validator hit its successor too. The faulty validator is never in a set with its own.
fn has_pruned_log(schedule: &Schedule) -> bool {
    schedule.genesis_rules == RulesVersion::NEWEST
        && schedule.retention_ms.is_some()
        && schedule.parameters.block_time_ms == 50
}

pub(super) fn adjust_schedule(schedule: &mut Schedule) {
    // The scenario numbers the changes and the requests for reorgs itself.
    schedule.faults.retain(|(_, fault)| !matches!(fault, Fault::ChangeRegistry { .. } | Fault::Base(_)));
    let mut copies = Vec::new();
    for (period, fault) in &mut schedule.faults {
        let mut copy = fault.clone();
        if let Fault::DegradeLinks { host, .. } | Fault::SkewClock { host, .. } | Fault::FillDisk { host } = &mut copy
            && let Some(successor) = find_successor(host)
        {
            *host = successor;
            copies.push((period.clone(), copy));
        } else if let Fault::Crash { hosts, .. }
        | Fault::Partition { hosts, .. }
        | Fault::DelayJobs { hosts, .. }
        | Fault::Lie { hosts, .. } = fault
        {
            add_successors(hosts);
        }
    }
    schedule.faults.extend(copies);
    add_successors(&mut schedule.lost_hosts);
    if schedule.faulty_validator == VALIDATORS[0] {
        // One network in four is an upgraded one.
        Scenario::RulesActivation.adjust_schedule(schedule);
    } else if has_pruned_log(schedule) {
        // Its new validators start from a snapshot.
        Scenario::Rebuilds.adjust_schedule(schedule);
    }
}

impl Driver<'_> {
    pub(super) async fn replace_validators(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        if self.schedule.genesis_rules < RulesVersion::NEWEST {
            let activation = RulesActivation { version: RulesVersion::NEWEST, height: 0, limits: None };
            self.change_registry(RegistryOperation::ActivateRules(activation)).await?;
            self.wait_for_activation().await?;
        }
        let (mut members, mut order) = (VALIDATORS.to_vec(), [0, 1, 2, 3]);
        order.shuffle(rng);
        let (faults_step, pruning_step) = (rng.random_range(0..order.len()), rng.random_range(0..order.len()));
        for (step, index) in order.into_iter().enumerate() {
            if step == pruning_step && has_pruned_log(self.schedule) {
                self.wait_for_pruning(&members).await?;
            }
            if step == faults_step {
                self.start_random_faults();
            }
            let (old, new) = (VALIDATORS[index], SUCCESSORS[index]);
            self.cluster.move_node(new, format!("{new}:1"));
            self.add_host(new)?;
            let mut next = [&members[..], &[new]].concat();
            if old != self.schedule.faulty_validator && rng.random_ratio(1, 3) {
                self.change_members(&members, &next, rng).await.with_context(|| format!("adding {new}"))?;
                self.add_coverage("validators_added", 1);
                members.clone_from(&next);
            }
            next.retain(|host| *host != old);
            self.change_members(&members, &next, rng).await.with_context(|| format!("replacing {old}"))?;
            members = next;
            self.run_for(choose(rng, &[0, 0, 2_000])).await?;
            self.remove_host(old);
        }
        self.wait_for_random_faults().await?;
        self.wait_for_payments().await
    }

    /// Waits until `members` have pruned a whole section of the log.
    async fn wait_for_pruning(&mut self, members: &[Host]) -> anyhow::Result<()> {
        let has_pruned = |driver: &Self| {
            ensure!(driver.progress.monitor.borrow().header.height > 2_200, "the log is too short to be pruned");
            Ok(())
        };
        self.wait_at_most(4 * STEP_TIMEOUT_MS, has_pruned).await?;
        let is_pruned = self.fetch_earliest_height(members[0]).await? > 1_024;
        self.add_coverage("validators_joined_a_pruned_log", is_pruned.into());
        Ok(())
    }

    /// Replaces `current` by `next`, as validators and as storage nodes, and waits until that is finalized.
    async fn change_members(&mut self, current: &[Host], next: &[Host], rng: &mut StdRng) -> anyhow::Result<()> {
        let ids = Vec::from_iter(next.iter().map(|host| self.cluster.get_node_id(host)));
        let (added, is_immediate) = (next.iter().filter(|host| !current.contains(host)), rng.random());
        let set_address = |host: &Host| RegistryOperation::SetAddress {
            node: self.cluster.get_node_id(host),
            address: format!("{host}:1"),
        };
        let mut operations = Vec::from_iter(added.clone().map(set_address));
        operations.push(RegistryOperation::SetStorageGroup { index: 0, members: ids.clone(), is_immediate });
        let parameters =
            ConsensusParameters { term_length: choose(rng, &[1, 1, 3, 8]), round_trip_ms: choose(rng, &[0, 140]) };
        operations.push(RegistryOperation::SetValidators { validators: ids.clone(), parameters, is_immediate });
        let mut approved = self.cluster.approve_change(operations);
        let (network_id, hash) = (self.cluster.get_network().network_id(), approved.change.compute_hash());
        let signers = current.iter().chain(added).map(|host| self.cluster.get_node_key(host));
        approved.signatures.extend(signers.map(|key| key.sign_hash(network_id, hash)));

        let epoch = self.progress.monitor.borrow().registry.rules.membership.epoch + 1;
        let has_handed_over = |driver: &Self| {
            let mut nodes = driver.cluster.processes.values().filter_map(|process| process.services.get());
            let is_known =
                nodes.any(|node| node.validator.as_ref().is_some_and(|node| node.get_epoch().number >= epoch));
            ensure!(is_known, "no validator has reached epoch {epoch}");
            Ok(())
        };
        for _ in 0..STEP_TIMEOUT_MS / REPOST_INTERVAL_MS {
            self.cluster.post_request(PostChange(approved.clone()));
            let repost_at = self.cluster.simulation.runtime().now() + Duration::from_millis(REPOST_INTERVAL_MS);
            self.wait_until(|driver| match driver.cluster.simulation.runtime().now() < repost_at {
                true => has_handed_over(driver),
                false => Ok(()),
            })
            .await?;
            if has_handed_over(self).is_ok() {
                break;
            }
            if rng.random_ratio(1, 8) {
                let stall = BaseFault::StallFinality { duration_ms: rng.random_range(20..1_000) };
                self.request_base_fault(if rng.random() { stall } else { self.generate_reorg(rng) });
            }
        }
        has_handed_over(self).with_context(|| self.describe_readiness(next))?;
        self.cluster.change_count += 1;
        self.disturb_handover(rng).await?;

        let is_finalized = |driver: &Self| {
            let registry = &driver.progress.monitor.borrow().registry;
            for group in [NodeGroup::Validators, NodeGroup::Storage(0)] {
                ensure!(registry.get_members(group) == ids, "the new members of {group} are not finalized");
            }
            Ok(())
        };
        let result = self.wait_at_most(STEP_TIMEOUT_MS, is_finalized).await;
        result.with_context(|| self.describe_readiness(next))?;
        let monitor = self.progress.monitor.borrow();
        let is_dropped = monitor.last_handover_epoch < epoch;
        drop(monitor);
        self.add_coverage("handovers_dropped_by_a_reorg", is_dropped.into());
        self.add_coverage("validator_handovers", 1);
        Ok(())
    }

    fn describe_readiness(&self, hosts: &[Host]) -> String {
        let errors = hosts.iter().filter_map(|host| self.cluster.check_node_ready(host).err());
        Vec::from_iter(errors.map(|error| error.to_string())).join("; ")
    }

    /// Starts a reorg, a crash or both, within one tick of a handover.
    async fn disturb_handover(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        if rng.random() {
            self.request_base_fault(self.generate_reorg(rng));
        }
        let mut faulty = vec![self.schedule.faulty_validator];
        add_successors(&mut faulty);
        let crash = match rng.random_range(0..6) {
            0 => Fault::Crash { hosts: self.cluster.hosts.clone(), disk: DiskOutcome::UnsyncedWritesLost },
            1 => Fault::Crash { hosts: vec![choose(rng, &self.cluster.hosts)], disk: DiskOutcome::UnsyncedWritesLost },
            2 => Fault::Crash { hosts: faulty, disk: DiskOutcome::Empty },
            _ => return Ok(()),
        };
        self.run_for(rng.random_range(0..2 * self.schedule.parameters.block_time_ms)).await?;
        let crash = self.start_fault(crash)?;
        self.run_for(choose(rng, &[0, 0, 500])).await?;
        self.add_coverage("crashes_at_a_handover", 1);
        self.end_fault(crash)
    }

    fn generate_reorg(&self, rng: &mut StdRng) -> BaseFault {
        BaseFault::Reorg { depth: rng.random_range(1..=self.schedule.parameters.finality_depth) }
    }

    fn request_base_fault(&self, fault: BaseFault) {
        let request = FaultRequest { sequence: self.cluster.simulation.runtime().get_unix_time_ms(), fault };
        let network_id = self.cluster.get_network().network_id();
        self.cluster.post_request(PostFault(self.cluster.fault_key.sign(network_id, request)));
    }
}
