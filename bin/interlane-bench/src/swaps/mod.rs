//! Constant-product swaps over Solidity tokens: their contracts, their random choices and the check of their results.

pub mod market;
mod model;
#[cfg(test)]
mod tests;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_execution::AccountGroup;
use interlane_primitives::Address;
pub use model::{SwapModel, SwapSummary};
use rand::Rng;
use serde::Deserialize;

use crate::schedule::Generator;
use crate::schedule::sampler::{Domain, Sampler};
use crate::workload::{Stream, Workload};

/// The table `[swaps]`. The first wallets of a rollup hold the base tokens, `holders_per_token` consecutive ones each.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Markets {
    pub pools_per_rollup: u16,
    pub holders_per_token: u32,
}

impl Markets {
    /// Checks that a rollup with `wallet_count` wallets can have these markets.
    pub fn validate(self, wallet_count: u32) -> Result<()> {
        let Self { pools_per_rollup, holders_per_token } = self;
        ensure!(pools_per_rollup >= 2, "swaps.pools_per_rollup must be at least 2, actual {pools_per_rollup}");
        let max_holder_count = wallet_count / u32::from(pools_per_rollup);
        ensure!(
            (1..=max_holder_count).contains(&holders_per_token),
            "swaps.holders_per_token must be from 1 to {max_holder_count}, which is a rollup's wallets for each pool, \
             actual {holders_per_token}"
        );
        Ok(())
    }

    /// Returns the contracts of the rollup that has `wallets`.
    pub fn build_contracts(self, wallets: &[Address]) -> Vec<AccountGroup> {
        market::build_contracts(self.iter_holders(wallets))
    }

    fn iter_holders(self, wallets: &[Address]) -> impl Iterator<Item = &[Address]> {
        wallets.chunks(self.holders_per_token as usize).take(self.pools_per_rollup.into())
    }
}

/// One swap. Its sender receives the base token of `output_pool`, on the rollup where the swap runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Swap {
    /// The pool whose base token is sold. It is absent if a message's value is sold.
    pub input_pool: Option<u16>,
    pub output_pool: u16,
}

/// Draws the pools and the senders of one stream's swaps.
pub struct SwapSampler {
    pool: Sampler,
    holders_per_token: u32,
}

impl SwapSampler {
    const MAX_REDRAW_COUNT: usize = 1_000_000;

    /// Returns `None`, and leaves `generator` unchanged, if `stream` has no swaps.
    pub fn new(workload: &Workload, stream: &Stream, generator: &mut Generator) -> Result<Option<Self>> {
        if stream.mix.swap + stream.mix.cross_swap == 0.0 {
            return Ok(None);
        }
        let markets = workload.swaps.context("a mix with swaps needs the table [swaps]")?;
        let distribution = stream.pool.as_ref().context("a mix with swaps needs the field pool")?;
        let pool = Sampler::new("pool", distribution, Domain::Population(markets.pools_per_rollup.into()), generator)?;
        Ok(Some(Self { pool, holders_per_token: markets.holders_per_token }))
    }

    /// Draws a swap through two different pools, and the index of a wallet that holds its input.
    pub fn draw_local_swap(&self, time_s: f64, generator: &mut Generator) -> Result<(Swap, u32)> {
        let input_pool = self.pool.draw_value(time_s, generator) as u16;
        let mut pools = (0..Self::MAX_REDRAW_COUNT).map(|_| self.pool.draw_value(time_s, generator) as u16);
        let Some(output_pool) = pools.find(|&pool| pool != input_pool) else {
            bail!("a swap needs two pools, and pool always draws {input_pool}")
        };
        let holder_index = generator.random_range(0..self.holders_per_token);
        let swap = Swap { input_pool: Some(input_pool), output_pool };
        Ok((swap, u32::from(input_pool) * self.holders_per_token + holder_index))
    }

    /// Draws a swap of a message's value.
    pub fn draw_cross_swap(&self, time_s: f64, generator: &mut Generator) -> Swap {
        Swap { input_pool: None, output_pool: self.pool.draw_value(time_s, generator) as u16 }
    }
}
