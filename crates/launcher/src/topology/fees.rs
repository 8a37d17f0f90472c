//! The fee parameters of a genesis.

use interlane_primitives::{FeeChange, FeeParameters, LOWEST_BASE_FEE};
pub use interlane_settlement::safety::PRODUCTION_MIN_BASE_FEE;
use serde::{Deserialize, Serialize};

use super::Topology;
use crate::NodeError;

/// Changes to [`FeeParameters`]. An absent field keeps its value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FeeSettings {
    pub min_base_fee: Option<u64>,
    pub target_gas_per_second: Option<u64>,
    pub new_key_gas: Option<u64>,
    pub code_byte_gas: Option<u64>,
    pub log_byte_gas: Option<u64>,
    pub relayer_share_percent: Option<u64>,
}

impl FeeSettings {
    /// Returns whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns `current` with the fields that are present.
    pub fn apply_to(&self, current: FeeParameters) -> FeeParameters {
        FeeParameters {
            min_base_fee: self.min_base_fee.unwrap_or(current.min_base_fee),
            target_gas_per_second: self.target_gas_per_second.unwrap_or(current.target_gas_per_second),
            new_key_gas: self.new_key_gas.unwrap_or(current.new_key_gas),
            code_byte_gas: self.code_byte_gas.unwrap_or(current.code_byte_gas),
            log_byte_gas: self.log_byte_gas.unwrap_or(current.log_byte_gas),
            relayer_share_percent: self.relayer_share_percent.unwrap_or(current.relayer_share_percent),
        }
    }
}

impl Topology {
    /// Returns the parameters of the whole network and then those of single chains, unless they are the defaults.
    pub(crate) fn list_fee_changes(&self) -> Result<Vec<FeeChange>, NodeError> {
        let min_base_fee = if self.test_network { LOWEST_BASE_FEE } else { PRODUCTION_MIN_BASE_FEE };
        let shared = self.fees.apply_to(FeeParameters { min_base_fee, ..FeeParameters::default() });
        let network = (shared != FeeParameters::default()).then_some((None, shared));
        let chains = self.iter_chains().filter(|chain| !chain.fees.is_empty());
        let chains = chains.map(|chain| (Some(chain.chain_id), chain.fees.apply_to(shared)));
        let changes = network.into_iter().chain(chains);
        let changes = Vec::from_iter(changes.map(|(chain, parameters)| FeeChange { height: 0, chain, parameters }));
        let lowest = changes.iter().map(|change| change.parameters.min_base_fee).fold(shared.min_base_fee, u64::min);
        require!(
            self.test_network || lowest >= min_base_fee,
            "min_base_fee is {lowest}, expected at least {min_base_fee}; a lower one needs test_network = true"
        );
        Ok(changes)
    }
}
