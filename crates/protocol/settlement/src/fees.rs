//! Governed changes of the fee parameters.

use interlane_primitives::{
    ChainId, FeeChange, FeeParameters, Height, Registry, RegistryOperation, find_fee_parameters,
};

use crate::SettlementError;

/// Cancels the scheduled fee change of `chain`, if any.
pub(crate) fn cancel_fee_changes(registry: &mut Registry, chain: Option<ChainId>) {
    registry.scheduled.retain(|(_, operation)| {
        !matches!(operation, RegistryOperation::SetFees { chain: scheduled, .. } if chain == *scheduled)
    });
}

/// Gives the added rollup `chain` the default parameters at its start, if a cancelled one with its id had its own.
pub(crate) fn reset_inherited_fees(registry: &mut Registry, height: Height, chain: ChainId) {
    let changes = &mut registry.rules.fee_changes;
    if changes.iter().any(|change| change.chain == Some(chain)) {
        let scheduled = registry.scheduled.iter().find_map(|(_, operation)| match operation {
            RegistryOperation::SetFees { chain: None, parameters } => Some(*parameters),
            _ => None,
        });
        let parameters = scheduled.unwrap_or_else(|| find_fee_parameters(changes, None));
        changes.push(FeeChange { height, chain: Some(chain), parameters });
    }
}

/// Returns whether `parameters` raise a price on `chain`, or with `None` a default one.
pub fn raises_prices(registry: &Registry, chain: Option<ChainId>, parameters: &FeeParameters) -> bool {
    parameters.raises_prices(&find_fee_parameters(&registry.rules.fee_changes, chain))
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
