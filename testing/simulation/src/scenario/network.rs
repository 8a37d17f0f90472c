//! Narrow links, and nodes that change their addresses.

use anyhow::Context;
use interlane_primitives::RegistryOperation;
use rand::prelude::*;

use crate::cluster::{Host, OPERATOR, ROLLUPS, SEQUENCERS, VALIDATORS, VERIFIERS, list_hosts};
use crate::driver::Driver;
use crate::schedule::{DiskOutcome, Fault, choose};

const LARGE_TRANSACTION_BYTES: usize = 48 * 1024;

impl Driver<'_> {
    /// A validator misses large base blocks, and must fetch them while its link stays narrow.
    pub(super) async fn catch_up_on_narrow_links(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let host = choose(rng, &VALIDATORS);
        let shared_fault =
            self.start_fault(Fault::LimitBandwidth { hosts: list_hosts(), megabits: choose(rng, &[100, 1_000]) })?;
        let crash = self.start_fault(Fault::Crash { hosts: vec![host], disk: DiskOutcome::Intact })?;
        for _ in 0..rng.random_range(20..60) {
            self.clients.force_large_transaction(choose(rng, &ROLLUPS), LARGE_TRANSACTION_BYTES);
            self.run_for(self.schedule.parameters.block_time_ms).await?;
        }
        self.wait_for_payments().await?;
        let hosts = vec![host, choose(rng, &VERIFIERS)];
        let fault = self.start_fault(Fault::LimitBandwidth { hosts, megabits: choose(rng, &[8, 20]) })?;
        self.end_fault(crash)?;
        self.wait_until_ready(host).await?;
        self.start_random_faults();
        self.wait_for_random_faults().await?;
        self.add_coverage("narrow_link_delay_ms", self.cluster.simulation.get_bandwidth_delay().as_millis() as u64);
        self.end_fault(fault).and_then(|()| self.end_fault(shared_fault))
    }

    /// Moves most validators and some other nodes, one at a time, and then restarts every node.
    pub(super) async fn move_nodes(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let validator_count = rng.random_range(2..=VALIDATORS.len());
        let mut hosts: Vec<Host> = VALIDATORS.choose_multiple(rng, validator_count).copied().collect();
        hosts.extend([&SEQUENCERS[..], &VERIFIERS, &[OPERATOR]].concat().choose_multiple(rng, 3));
        hosts.shuffle(rng);
        for host in hosts {
            // A moved node takes its key directory along, and perhaps its data.
            let disk = choose(rng, &[DiskOutcome::Intact, DiskOutcome::Empty]);
            let crash = self.start_fault(Fault::Crash { hosts: vec![host], disk })?;
            let (node, address) = (self.cluster.get_node_id(host), format!("moved-{host}:1"));
            self.change_registry(RegistryOperation::SetAddress { node, address: address.clone() }).await?;
            self.cluster.move_node(host, address);
            self.end_fault(crash)?;
            self.wait_until_ready(host).await.with_context(|| format!("after the move of {host}"))?;
            self.add_coverage(if VALIDATORS.contains(&host) { "validators_moved" } else { "other_nodes_moved" }, 1);
        }
        self.run_for(1_000).await?;
        let crash = self.start_fault(Fault::Crash { hosts: list_hosts(), disk: DiskOutcome::UnsyncedWritesLost })?;
        self.end_fault(crash)?;
        self.wait_until(|driver| driver.cluster.check_ready()).await.context("after the restart of all nodes")?;
        Ok(())
    }
}
