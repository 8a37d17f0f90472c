//! The operations that take effect at once because they only remove power: revoking a key, and freezing a rollup.

use interlane_primitives::{ChainId, Feature, Freeze, Height, NodeId, Registry, RegistryOperation};

use crate::SettlementError;
use crate::governance::find_rollup;

/// Removes `node` from the current and the scheduled verifiers of `chain`. No threshold changes.
pub(crate) fn revoke_verifier(registry: &mut Registry, chain: ChainId, node: NodeId) -> Result<(), SettlementError> {
    let current = registry.chains.iter_mut().skip(1).map(|spec| (spec.id, &mut spec.verifiers, spec.threshold));
    let scheduled = registry.scheduled.iter_mut().filter_map(|(_, operation)| match operation {
        RegistryOperation::AddChain(spec) => Some((spec.id, &mut spec.verifiers, spec.threshold)),
        RegistryOperation::SetVerifiers { chain, verifiers, threshold } => Some((*chain, verifiers, *threshold)),
        _ => None,
    });
    let mut result = Err(SettlementError::UnknownVerifier { chain, node });
    for (_, verifiers, threshold) in current.chain(scheduled).filter(|set| set.0 == chain && set.1.contains(&node)) {
        verifiers.retain(|&verifier| verifier != node);
        if verifiers.len() < usize::from(threshold) {
            return Err(SettlementError::RevocationBelowThreshold { chain, threshold });
        }
        result = Ok(());
    }
    result
}

/// Freezes `chain` after the block at `height`. Its users can no longer withdraw, so its scheduled verifiers are cancelled.
///
/// From rules version 3, a rollup that is only scheduled is cancelled.
pub(crate) fn freeze_chain(registry: &mut Registry, chain: ChainId, height: Height) -> Result<(), SettlementError> {
    let is_scheduled = registry.iter_future_chains().skip(registry.chains.len()).any(|spec| spec.id == chain);
    if is_scheduled && registry.rules.get_current_version().has(Feature::ScheduledChainCancellation) {
        registry.scheduled.retain(|(_, operation)| match operation {
            RegistryOperation::AddChain(spec) => spec.id != chain,
            RegistryOperation::SetVerifiers { chain: id, .. } => *id != chain,
            RegistryOperation::SetFees { chain: id, .. } => *id != Some(chain),
            _ => true,
        });
        return Ok(());
    }
    find_rollup(registry, chain)?;
    check_not_frozen(registry, chain, height)?;
    registry.rules.freezes.push(Freeze { chain, height });
    registry.scheduled.retain(
        |(_, operation)| !matches!(operation, RegistryOperation::SetVerifiers { chain: id, .. } if *id == chain),
    );
    Ok(())
}

pub(crate) fn resume_chain(registry: &mut Registry, chain: ChainId) -> Result<(), SettlementError> {
    let removed = registry.rules.freezes.extract_if(.., |freeze| freeze.chain == chain).next();
    removed.map(drop).ok_or(SettlementError::NotFrozen(chain))
}

/// Fails if `chain` is frozen, and has been since the block at `height` or an earlier one.
pub(crate) fn check_not_frozen(registry: &Registry, chain: ChainId, height: Height) -> Result<(), SettlementError> {
    match registry.rules.find_freeze(chain) {
        Some(freeze) if freeze.height <= height => Err(SettlementError::Frozen(chain)),
        _ => Ok(()),
    }
}
