//! The governed fee parameters of a chain, and the function from its backlog of gas to its base fee.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ChainId, Height};

/// The base fee under rules version 1, and the lowest minimum under later ones.
pub const LOWEST_BASE_FEE: u64 = 1;
/// The backlog that doubles the base fee.
pub const FEE_DOUBLING_MS: u64 = 60_000;
/// The backlog at which the base fee stops rising.
pub const MAX_BACKLOG_MS: u64 = 40 * FEE_DOUBLING_MS;

const NANOSECONDS_PER_MS: u64 = 1_000_000;
const FRACTION_BITS: u64 = 62;
/// The natural logarithm of 2, with [`FRACTION_BITS`].
const LN_2: u128 = 0x2c5c_85fd_f473_de6a;

/// What gas costs on one chain, from rules version 2 on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct FeeParameters {
    /// The base fee of a chain without backlog.
    pub min_base_fee: u64,
    /// The load above which the base fee rises. The chain's nodes must be able to execute twice as much.
    pub target_gas_per_second: u64,
    /// Gas for each key that a contract adds to the state.
    pub new_key_gas: u64,
    /// Gas for each byte of deployed code.
    pub code_byte_gas: u64,
    /// Gas for each byte of a log's data.
    pub log_byte_gas: u64,
    /// The part of a consumed message's fee that goes to its relayer.
    pub relayer_share_percent: u64,
}

impl Default for FeeParameters {
    fn default() -> Self {
        Self {
            min_base_fee: LOWEST_BASE_FEE,
            target_gas_per_second: 1_000_000_000,
            new_key_gas: 20_000,
            code_byte_gas: 200,
            log_byte_gas: 8,
            relayer_share_percent: 10,
        }
    }
}

impl FeeParameters {
    /// Returns `min_base_fee * 2^(backlog / FEE_DOUBLING_MS)`, rounded down, for the backlog at `timestamp_ms`.
    pub fn compute_base_fee(&self, drain_time_ms: u64, timestamp_ms: u64) -> u64 {
        let backlog_ms = drain_time_ms.saturating_sub(timestamp_ms).min(MAX_BACKLOG_MS);
        let exponent = LN_2 * u128::from(backlog_ms % FEE_DOUBLING_MS) / u128::from(FEE_DOUBLING_MS);
        // The Taylor series of the exponential function, whose sum stays below 2.
        let (mut factor, mut term, mut index) = (0, 1u128 << FRACTION_BITS, 0);
        while term > 0 {
            (factor, index) = (factor + term, index + 1);
            term = ((term * exponent) >> FRACTION_BITS) / index;
        }
        let base_fee = (u128::from(self.min_base_fee) * factor) >> (FRACTION_BITS - backlog_ms / FEE_DOUBLING_MS);
        base_fee.try_into().unwrap_or(u64::MAX)
    }

    /// Returns the drain time after `gas` more is executed at `timestamp_ms`.
    pub fn advance_drain_time(&self, drain_time: DrainTime, timestamp_ms: u64, gas: u64) -> DrainTime {
        let start = drain_time.max(DrainTime::from_ms(timestamp_ms));
        let duration_ns = u128::from(gas) * 1_000_000_000 / u128::from(self.target_gas_per_second.max(1));
        let end = DrainTime(start.0.saturating_add(duration_ns.try_into().unwrap_or(u64::MAX)));
        end.min(DrainTime::from_ms(timestamp_ms.saturating_add(MAX_BACKLOG_MS)))
    }

    /// Returns whether any transaction can cost more than under `current`.
    pub fn raises_prices(&self, current: &Self) -> bool {
        self.min_base_fee > current.min_base_fee
            || self.target_gas_per_second < current.target_gas_per_second
            || self.new_key_gas > current.new_key_gas
            || self.code_byte_gas > current.code_byte_gas
            || self.log_byte_gas > current.log_byte_gas
    }
}

/// When a chain that ran exactly at its target would finish its work so far, in nanoseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct DrainTime(pub u64);

impl DrainTime {
    /// Converts a timestamp.
    pub fn from_ms(timestamp_ms: u64) -> Self {
        Self(timestamp_ms.saturating_mul(NANOSECONDS_PER_MS))
    }

    /// Rounds down to the precision of commitments and of the base fee.
    pub fn to_ms(self) -> u64 {
        self.0 / NANOSECONDS_PER_MS
    }
}

/// Fee parameters, and the first height at which they apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct FeeChange {
    pub height: Height,
    /// Absent for the default, which applies to every chain that no change names.
    pub chain: Option<ChainId>,
    pub parameters: FeeParameters,
}

/// Returns the parameters of `chain` after `changes`, or with `None` the default.
pub fn find_fee_parameters(changes: &[FeeChange], chain: Option<ChainId>) -> FeeParameters {
    let find_change = |chain| changes.iter().rfind(|change| change.chain == chain);
    find_change(chain).or_else(|| find_change(None)).map(|change| change.parameters).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_parameters(min_base_fee: u64) -> FeeParameters {
        FeeParameters { min_base_fee, ..FeeParameters::default() }
    }

    #[test]
    fn the_base_fee_is_monotonic_and_matches_floating_point() {
        let (parameters, mut previous) = (create_parameters(1_000_000_000), 0);
        for backlog_ms in 0..=3 * FEE_DOUBLING_MS {
            let actual = parameters.compute_base_fee(backlog_ms + 7, 7);
            let expected = 1e9 * (backlog_ms as f64 / 60_000.0).exp2();
            assert!(actual >= previous && (actual as f64 - expected).abs() <= 1.0, "backlog_ms {backlog_ms}");
            previous = actual;
        }
    }

    #[test]
    fn the_base_fee_is_bounded() {
        assert_eq!(create_parameters(100).compute_base_fee(5, 9), 100);
        assert_eq!(create_parameters(100).compute_base_fee(600_000, 0), 102_400);
        assert_eq!(create_parameters(3).compute_base_fee(u64::MAX, 0), 3 << 40);
        assert_eq!(create_parameters(u64::MAX).compute_base_fee(MAX_BACKLOG_MS - 1, 0), u64::MAX);
    }

    #[test]
    fn the_drain_time_counts_single_transfers_and_saves_no_idle_time() {
        let parameters = FeeParameters::default();
        let first = parameters.advance_drain_time(DrainTime::default(), 5, 21_000);
        assert_eq!(first, DrainTime(5_021_000));
        assert_eq!(parameters.advance_drain_time(first, 5, 21_000), DrainTime(5_042_000));
        assert_eq!(parameters.advance_drain_time(first, 5, u64::MAX).to_ms(), 5 + MAX_BACKLOG_MS);
    }
}
