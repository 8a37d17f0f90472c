//! Samplers for the distributions of a workload.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use interlane_primitives::ChainIndex;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngCore, SeedableRng};
use rand_distr::{LogNormal, Zipf};
use rand_xoshiro::SplitMix64;

use super::{Generator, get_rollup_chain};
use crate::workload::{Distribution, Workload};

/// The values that a field admits.
pub enum Domain<'a> {
    /// A quantity within these bounds.
    Quantity(RangeInclusive<u64>),
    /// An index into a population of this size.
    Population(u64),
    /// A rollup, given every rollup's traffic share.
    Rollups(&'a [f64]),
}

/// A distribution whose every value is known to lie in its field's domain.
pub enum Sampler {
    Uniform(RangeInclusive<u64>),
    Lognormal(LogNormal<f64>, RangeInclusive<u64>),
    Choice(Vec<u64>, WeightedIndex<f64>),
    Zipf { ranks: Zipf<f64>, population: u64, reshuffle_interval_s: Option<f64>, permutation_seed: u64 },
}

impl Sampler {
    /// Builds the sampler of the field `name`.
    pub fn new(name: &str, distribution: &Distribution, domain: Domain, generator: &mut Generator) -> Result<Self> {
        Self::build(distribution, domain, generator.next_u64()).with_context(|| format!("invalid distribution {name}"))
    }

    fn build(distribution: &Distribution, domain: Domain, permutation_seed: u64) -> Result<Self> {
        let (bounds, population) = match &domain {
            Domain::Quantity(bounds) => (bounds.clone(), None),
            Domain::Population(size) => (0..=size - 1, Some(*size)),
            Domain::Rollups(shares) => (0..=shares.len() as u64 - 1, Some(shares.len() as u64)),
        };
        let check_range = |min: u64, max: u64| {
            let is_valid = min <= max && bounds.contains(&min) && bounds.contains(&max);
            ensure!(is_valid, "values must be from {} to {}, actual {min} to {max}", bounds.start(), bounds.end());
            Ok(min..=max)
        };
        Ok(match *distribution {
            Distribution::Constant { value } => Self::Uniform(check_range(value, value)?),
            Distribution::Uniform { min, max } => {
                let max = max.or(population.map(|size| size - 1)).context("max is required for a quantity")?;
                Self::Uniform(check_range(min.unwrap_or(*bounds.start()), max)?)
            }
            Distribution::Lognormal { median, sigma, min, max } => {
                ensure!(median > 0.0, "median must be positive, actual {median}");
                Self::Lognormal(LogNormal::new(median.ln(), sigma)?, check_range(min, max)?)
            }
            Distribution::Choice { ref values, ref weights } => {
                ensure!(values.len() == weights.len(), "expected {} weights, actual {}", values.len(), weights.len());
                values.iter().try_for_each(|&value| check_range(value, value).map(drop))?;
                Self::Choice(values.clone(), WeightedIndex::new(weights)?)
            }
            Distribution::Zipf { exponent, reshuffle_interval_s } => {
                let population = population.context("zipf applies only to rollups, wallets and contracts")?;
                let reshuffle_interval_s = reshuffle_interval_s.filter(|&interval_s| interval_s > 0.0);
                Self::Zipf {
                    ranks: Zipf::new(population as f64, exponent)?,
                    population,
                    reshuffle_interval_s,
                    permutation_seed,
                }
            }
            Distribution::TrafficShare => {
                let Domain::Rollups(shares) = domain else { bail!("traffic_share applies only to rollups") };
                Self::Choice(bounds.collect(), WeightedIndex::new(shares)?)
            }
            Distribution::NewWallet => bail!("new_wallet applies only to recipient, because it has no funds"),
        })
    }

    /// Draws the value for an operation that is sent at `time_s`.
    pub fn draw_value(&self, time_s: f64, generator: &mut Generator) -> u64 {
        match self {
            Self::Uniform(range) => generator.random_range(range.clone()),
            Self::Lognormal(values, range) => {
                (generator.sample(values).round() as u64).clamp(*range.start(), *range.end())
            }
            Self::Choice(values, indexes) => values[generator.sample(indexes)],
            Self::Zipf { ranks, population, reshuffle_interval_s, permutation_seed } => {
                let rank_index = (generator.sample(ranks) as u64).clamp(1, *population) - 1;
                reshuffle_interval_s.map_or(rank_index, |interval_s| {
                    let key = permutation_seed.wrapping_add_signed((time_s / interval_s).floor() as i64);
                    permute_index(rank_index, *population, mix_bits(key))
                })
            }
        }
    }
}

/// Draws a source rollup and a different destination rollup.
pub struct RouteSampler {
    source: Sampler,
    destination: Sampler,
    is_destination_constant: bool,
}

impl RouteSampler {
    const MAX_REDRAW_COUNT: usize = 1_000_000;

    /// Builds the sampler for the rollups of `workload`.
    pub fn new(
        workload: &Workload,
        source: &Distribution,
        destination: &Distribution,
        generator: &mut Generator,
    ) -> Result<Self> {
        let shares = workload.rollups.list_shares();
        Ok(Self {
            source: Sampler::new("source", source, Domain::Rollups(&shares), generator)?,
            destination: Sampler::new("destination", destination, Domain::Rollups(&shares), generator)?,
            is_destination_constant: matches!(destination, Distribution::Constant { .. }),
        })
    }

    /// Draws a source.
    pub fn draw_source(&self, time_s: f64, generator: &mut Generator) -> ChainIndex {
        get_rollup_chain(self.source.draw_value(time_s, generator) as u16)
    }

    /// Draws a source and a destination that differ.
    pub fn draw_route(&self, time_s: f64, generator: &mut Generator) -> Result<(ChainIndex, ChainIndex)> {
        let mut source = self.draw_source(time_s, generator);
        for _ in 0..Self::MAX_REDRAW_COUNT {
            let destination = get_rollup_chain(self.destination.draw_value(time_s, generator) as u16);
            if source != destination {
                return Ok((source, destination));
            }
            if self.is_destination_constant {
                source = self.draw_source(time_s, generator);
            }
        }
        bail!("source and destination both always draw rollup {}", source.0 - 1)
    }
}

/// Returns a well-mixed function of `value`.
pub fn mix_bits(value: u64) -> u64 {
    SplitMix64::seed_from_u64(value).next_u64()
}

/// A keyed permutation of `0..size` that needs no table: a Feistel network with cycle walking.
fn permute_index(mut index: u64, size: u64, key: u64) -> u64 {
    let half_bits = (size.ilog2() + 1).div_ceil(2);
    let mask = (1 << half_bits) - 1;
    loop {
        let (mut left, mut right) = (index >> half_bits, index & mask);
        for round in 0..4u64 {
            (left, right) = (right, left ^ (mix_bits(key ^ (round << 60) ^ right) & mask));
        }
        index = left << half_bits | right;
        if index < size {
            return index;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn permutation_is_a_bijection_that_depends_on_its_key() {
        let permute_all = |size, key| (0..size).map(|index| permute_index(index, size, key)).collect::<Vec<_>>();
        for size in [1, 2, 3, 40, 1000, 1024, 1025] {
            let mut indexes = permute_all(size, 7);
            indexes.sort_unstable();
            assert_eq!(indexes, (0..size).collect::<Vec<_>>());
        }
        assert_ne!(permute_all(1000, mix_bits(1)), permute_all(1000, mix_bits(2)));
    }
}
