//! The rules for threshold-signed changes of the registry.

use interlane_primitives::{ApprovedChange, ChainId, ChainSpec, Hashable, Registry, RegistryOperation};

use crate::activation::schedule_activation;
use crate::builder::Phase;
use crate::validation::validate_registry;
use crate::{BlockBuilder, ConfigurationError, SettlementError};

impl BlockBuilder<'_> {
    /// Applies all operations of `approved`, or none. A new verifier set is only scheduled.
    pub fn add_change(&mut self, approved: ApprovedChange) -> Result<(), SettlementError> {
        self.add_operation(Phase::Changes, approved, |builder, approved| {
            let ApprovedChange { change, signatures } = &approved;
            let current = &builder.state.registry;
            if change.sequence != current.change_count {
                return Err(SettlementError::ChangeSequence {
                    expected: current.change_count,
                    actual: change.sequence,
                });
            }
            let is_activation = |operation| matches!(operation, &RegistryOperation::ActivateRules(_));
            let only_activates = !change.operations.is_empty() && change.operations.iter().all(is_activation);
            if current.governors.is_empty() && !only_activates {
                return Err(SettlementError::NoGovernors);
            }
            let (approvers, threshold) = current.get_approvers();
            builder.verifier.verify_quorum(change.compute_hash(), signatures, approvers, threshold)?;

            let mut registry = Registry::clone(current);
            registry.change_count += 1;
            let effective_height = builder.height().saturating_add(builder.parent.parameters().verifier_change_delay);
            for operation in &change.operations {
                match operation {
                    RegistryOperation::SetVerifiers { .. } => {
                        registry.scheduled.push((effective_height, operation.clone()));
                    }
                    &RegistryOperation::ActivateRules(activation) => {
                        let genesis = builder.parent.genesis_parameters();
                        schedule_activation(&mut registry.rules, genesis, change.sequence, activation)?;
                    }
                    _ => apply_operation(&mut registry, operation.clone())?,
                }
            }
            validate_schedule(&registry)?;
            builder.state.set_registry(builder.parent.network_id(), registry);
            builder.body.changes.push(approved);
            Ok(())
        })
    }

    pub(crate) fn apply_scheduled_changes(&mut self) {
        let due_count = self.state.registry.scheduled.partition_point(|(height, _)| *height <= self.height());
        if due_count == 0 {
            return;
        }
        let mut registry = Registry::clone(&self.state.registry);
        for (_, operation) in registry.scheduled.drain(..due_count).collect::<Vec<_>>() {
            apply_operation(&mut registry, operation).expect("the schedule was validated at its approval");
        }
        self.state.set_registry(self.parent.network_id(), registry);
    }
}

/// Validates `registry` as it is, and as it will be after each scheduled operation.
fn validate_schedule(registry: &Registry) -> Result<(), SettlementError> {
    validate_registry(registry)?;
    let mut future = registry.clone();
    for (_, operation) in &registry.scheduled {
        apply_operation(&mut future, operation.clone())?;
        validate_registry(&future)?;
    }
    Ok(())
}

fn apply_operation(registry: &mut Registry, operation: RegistryOperation) -> Result<(), SettlementError> {
    match operation {
        RegistryOperation::SetAddress { node, address } => drop(registry.addresses.insert(node, address)),
        RegistryOperation::AddChain(spec) => {
            if spec.genesis.supplies.iter().any(|&supply| supply != 0) {
                let message = format!("the genesis of added chain {} holds funds; deposit them instead", spec.id);
                return Err(ConfigurationError(message).into());
            }
            registry.chains.push(spec);
        }
        RegistryOperation::AddAsset(spec) => registry.assets.push(spec),
        RegistryOperation::SetOperators { chain, operators } => find_rollup(registry, chain)?.operators = operators,
        RegistryOperation::SetVerifiers { chain, verifiers, threshold } => {
            let spec = find_rollup(registry, chain)?;
            (spec.verifiers, spec.threshold) = (verifiers, threshold);
        }
        RegistryOperation::ReplaceSequencer { old, new } => {
            let sequencer = registry.sequencers.iter_mut().find(|sequencer| **sequencer == old);
            *sequencer.ok_or(SettlementError::UnknownSequencer(old))? = new;
        }
        RegistryOperation::ActivateRules(_) => unreachable!("an activation is kept in the rules schedule"),
    }
    Ok(())
}

/// The ledger is not found: its nodes are the validators, which the genesis fixes.
fn find_rollup(registry: &mut Registry, chain: ChainId) -> Result<&mut ChainSpec, SettlementError> {
    registry.chains.iter_mut().skip(1).find(|spec| spec.id == chain).ok_or(SettlementError::UnknownChain(chain))
}
