//! Faults that take a script, because each step waits for the previous one. The random faults run beside or after it.

mod corruption;
mod disks;
mod floor;
pub mod issuer;
mod membership;
mod network;
mod time;

use std::mem::discriminant;

use anyhow::{Context, ensure};
use interlane_primitives::{Limits, RegistryOperation, RulesActivation, RulesVersion};
use rand::prelude::*;

use crate::driver::Driver;
use crate::schedule::Schedule;

/// Lower seeds have only random faults, so that each keeps the schedule with which it once failed.
pub const FIRST_SCENARIO_SEED: u64 = 10_000_000;
/// The seeds from this one have a corrupt committee.
pub const FIRST_COMMITTEE_SEED: u64 = 20_000_000;
/// The seeds from this one replace validators.
pub const FIRST_MEMBERSHIP_SEED: u64 = 30_000_000;
/// The seeds from this one rebuild all nodes below a floor. Any 120 consecutive ones have every order of rebuilds.
pub const FIRST_FLOOR_SEED: u64 = 40_000_000;
/// The seeds from this one mint, deposit and burn an asset.
pub const FIRST_ISSUER_SEED: u64 = 50_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    SlowBlocks,
    NarrowLinks,
    FullDisks,
    DamagedFiles,
    ClockSteps,
    Moves,
    Rebuilds,
    RulesActivation,
    CorruptCommittee,
    Membership,
    /// It has the index of an order of rebuilds.
    Floor(usize),
    Issuer,
}

/// Consecutive seeds take these in turn. Each must raise its coverage count, or the run fails.
pub const SCENARIOS: [(Scenario, &str); 8] = [
    (Scenario::SlowBlocks, "blocks_committed_after_the_input_window"),
    (Scenario::NarrowLinks, "narrow_link_delay_ms"),
    (Scenario::FullDisks, "writes_refused"),
    (Scenario::DamagedFiles, "damaged_files_detected"),
    (Scenario::ClockSteps, "clock_steps"),
    (Scenario::Moves, "validators_moved"),
    (Scenario::Rebuilds, "validators_rebuilt_from_a_snapshot"),
    (Scenario::RulesActivation, "rules_activated"),
];

impl Scenario {
    pub fn select(seed: u64) -> Option<Self> {
        if seed >= FIRST_ISSUER_SEED {
            return Some(Self::Issuer);
        }
        if let Some(index) = seed.checked_sub(FIRST_FLOOR_SEED) {
            return Some(Self::Floor(index as usize));
        }
        if seed >= FIRST_MEMBERSHIP_SEED {
            return Some(Self::Membership);
        }
        if seed >= FIRST_COMMITTEE_SEED {
            return Some(Self::CorruptCommittee);
        }
        seed.checked_sub(FIRST_SCENARIO_SEED).map(|index| SCENARIOS[index as usize % SCENARIOS.len()].0)
    }

    /// Shortens the windows that the scenario must outlast.
    pub fn adjust_schedule(self, schedule: &mut Schedule) {
        let parameters = &mut schedule.parameters;
        let short_window = 3_000 / parameters.block_time_ms + 4 * (parameters.finality_depth + 1);
        match self {
            Self::SlowBlocks => parameters.proof_window = short_window,
            Self::RulesActivation => {
                (parameters.proof_window, schedule.genesis_rules) = (short_window, RulesVersion::V1)
            }
            // One network in four is an upgraded one.
            Self::CorruptCommittee if schedule.faulty_validator == crate::cluster::VALIDATORS[0] => {
                Self::RulesActivation.adjust_schedule(schedule)
            }
            Self::Membership => membership::adjust_schedule(schedule),
            Self::Floor(_) => floor::adjust_schedule(schedule),
            Self::Rebuilds => {
                parameters.proof_window = short_window;
                schedule.retention_ms = Some(3_000);
            }
            _ => {}
        }
    }
}

impl Driver<'_> {
    /// Runs `scenario`, whose choices come from `rng`, and checks that it has taken effect.
    pub async fn run_scenario(&mut self, scenario: Scenario, rng: &mut StdRng) -> anyhow::Result<()> {
        self.run_for(1_000).await?;
        let result = match scenario {
            Scenario::SlowBlocks => self.commit_slow_blocks(rng).await,
            Scenario::NarrowLinks => self.catch_up_on_narrow_links(rng).await,
            Scenario::FullDisks => self.fill_disks(rng).await,
            Scenario::DamagedFiles => self.damage_files(rng).await,
            Scenario::ClockSteps => self.step_clocks(rng).await,
            Scenario::Moves => self.move_nodes(rng).await,
            Scenario::Rebuilds => self.rebuild_under_retention(rng).await,
            Scenario::RulesActivation => self.activate_rules(rng).await,
            Scenario::CorruptCommittee => self.run_corrupt_committee(rng).await,
            Scenario::Membership => self.replace_validators(rng).await,
            Scenario::Floor(order_index) => self.rebuild_below_floor(rng, order_index).await,
            Scenario::Issuer => self.execute_orders(rng).await,
        };
        result.with_context(|| format!("{scenario:?}"))?;
        let mut effects = SCENARIOS.iter().chain(&[
            (Scenario::CorruptCommittee, "forged_returns_paid"),
            (Scenario::Membership, "validator_handovers"),
            (Scenario::Floor(0), "inputs_pinned_below_the_floor"),
            (Scenario::Issuer, "issuer_orders_executed"),
        ]);
        let (_, name) = effects
            .find(|(listed, _)| discriminant(listed) == discriminant(&scenario))
            .expect("every scenario is listed");
        ensure!(self.collect_coverage().get(*name).is_some_and(|&count| count > 0), "{scenario:?} left {name} at 0");
        Ok(())
    }

    /// Activates version 2, often with raised limits, while the random faults run.
    async fn activate_rules(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let current = self.schedule.parameters.to_limits();
        let mut raise = |value: u64| value * rng.random_range(1..=3);
        let raised = Limits {
            max_anchor_lag: raise(current.max_anchor_lag),
            proof_window: raise(current.proof_window),
            leader_timeout: raise(current.leader_timeout),
            certificate_lifetime: raise(current.certificate_lifetime),
            max_unfinalized_blocks: raise(current.max_unfinalized_blocks),
            ..current
        };
        let activation = RulesActivation {
            version: RulesVersion::NEWEST,
            height: 0,
            limits: rng.random_ratio(3, 4).then_some(raised),
        };
        self.change_registry(RegistryOperation::ActivateRules(activation)).await?;
        self.run_for(rng.random_range(0..3_000)).await?;
        self.start_random_faults();
        self.wait_for_random_faults().await?;
        self.wait_for_activation().await?;
        // Raised windows grow by one block per block.
        self.run_for(5_000).await
    }

    async fn wait_for_activation(&mut self) -> anyhow::Result<()> {
        self.wait_until(|driver| {
            let version = driver.progress.monitor.borrow().header.rules.version;
            ensure!(version == RulesVersion::NEWEST, "the rules version is still {version}");
            Ok(())
        })
        .await?;
        self.add_coverage("rules_activated", 1);
        Ok(())
    }
}
