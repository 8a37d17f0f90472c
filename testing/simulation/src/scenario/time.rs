//! Slow blocks, and steps of the wall clock.

use anyhow::Context;
use rand::prelude::*;

use crate::cluster::{OPERATOR, ROLLUPS, VALIDATORS, VERIFIERS, list_hosts};
use crate::driver::{Driver, RECOVERY_TIMEOUT_MS};
use crate::schedule::{Fault, choose, generate_hosts};

/// The time, in slow jobs, that the verifiers get for each slow block, and for the work around them.
const JOBS_PER_BLOCK: u64 = 4;
const OTHER_JOB_COUNT: u64 = 20;

impl Driver<'_> {
    /// Orders blocks that each take longer than the input window. They must commit while the verifiers stay that slow.
    pub(super) async fn commit_slow_blocks(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let parameters = self.schedule.parameters;
        let delay_ms = parameters.proof_window * parameters.block_time_ms + rng.random_range(200..2_000);
        let hosts = [&VERIFIERS[..], &[OPERATOR][..usize::from(rng.random_ratio(1, 3))]].concat();
        let (chain, block_count) = (choose(rng, &ROLLUPS), rng.random_range(3..=6));
        self.has_load = false;
        self.wait_until(Self::check_recovered).await?;
        let fault = self.start_fault(Fault::DelayJobs { hosts: VERIFIERS.to_vec(), delay_ms })?;
        for _ in 0..block_count {
            self.clients.create_heavy_transactions(chain, OPERATOR);
            self.run_for(3 * parameters.block_time_ms).await?;
        }
        let operator_fault = self.start_fault(Fault::DelayJobs { hosts, delay_ms })?;
        let timeout_ms = RECOVERY_TIMEOUT_MS + delay_ms * (JOBS_PER_BLOCK * block_count + OTHER_JOB_COUNT);
        self.wait_at_most(timeout_ms, |driver| driver.clients.check_finalized()).await.context("slow blocks")?;
        self.has_load = true;
        if rng.random() {
            self.start_random_faults();
        }
        self.run_for(rng.random_range(0..2 * delay_ms)).await?;
        self.end_fault(fault).and_then(|()| self.end_fault(operator_fault))
    }

    /// Steps the clocks of several nodes in either direction, and corrects them.
    pub(super) async fn step_clocks(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        for round in (0..2).rev() {
            let hosts = match rng.random_range(0..4) {
                0 => VALIDATORS.choose_multiple(rng, 3).copied().collect(),
                1 => VALIDATORS.to_vec(),
                2 => list_hosts(),
                _ => [generate_hosts(rng), vec![choose(rng, &VALIDATORS)]].concat(),
            };
            // Validators that start with a wrong clock believe it, and the lead takes twice its length to vanish.
            let has_random_faults = round == 0 && rng.random();
            let size_ms = choose(rng, if has_random_faults { &[2_000, 5_000] } else { &[2_000, 10_000, 3_600_000] });
            let offset_ms = size_ms * choose(rng, &[-1, 1]);
            let fault = self.start_fault(Fault::StepClocks { hosts, offset_ms })?;
            let stepped_ms = self.cluster.simulation.runtime().get_unix_time_ms().saturating_add_signed(offset_ms);
            let clocks = self.cluster.processes.values().map(|process| process.runtime.get_unix_time_ms());
            self.add_coverage("clock_steps", clocks.filter(|&time_ms| time_ms == stepped_ms).count() as u64);
            if has_random_faults {
                self.start_random_faults();
            }
            self.run_for(rng.random_range(1_000..8_000)).await?;
            if !has_random_faults && (-10_000..0).contains(&offset_ms) {
                self.wait_for_payments().await.context("while the clocks are behind")?;
            }
            self.end_fault(fault)?;
            if !has_random_faults {
                self.wait_for_payments().await.context("after the correction")?;
            }
        }
        Ok(())
    }
}
