//! Governed changes of the fee parameters.

use interlane_primitives::{
    ChainId, FeeChange, FeeParameters, Height, Registry, RegistryOperation, find_fee_parameters,
};

use crate::SettlementError;

/// Cancels the scheduled fee changes that a new one for `chain` supersedes.
pub(crate) fn cancel_fee_changes(registry: &mut Registry, chain: Option<ChainId>) {
    registry.scheduled.retain(|(_, operation)| {
        !matches!(operation, RegistryOperation::SetFees { chain: scheduled, .. } if chain.is_none() || chain == *scheduled)
    });
}

/// Returns whether `parameters` raise a price on `chain`, or with `None` on any present or future chain.
pub fn raises_prices(registry: &Registry, chain: Option<ChainId>, parameters: &FeeParameters) -> bool {
    let other_chains = registry.iter_future_chains().map(|spec| Some(spec.id)).filter(|_| chain.is_none());
    let mut chains = std::iter::once(chain).chain(other_chains);
    chains.any(|chain| parameters.raises_prices(&find_fee_parameters(&registry.rules.fee_changes, chain)))
}

/// Puts `parameters` into effect from the block at `height`.
pub(crate) fn append_fee_change(
    registry: &mut Registry,
    height: Height,
    chain: Option<ChainId>,
    parameters: FeeParameters,
) -> Result<(), SettlementError> {
    if let Some(chain) = chain.filter(|&chain| registry.iter_future_chains().all(|spec| spec.id != chain)) {
        return Err(SettlementError::UnknownChain(chain));
    }
    registry.rules.fee_changes.push(FeeChange { height, chain, parameters });
    Ok(())
}
