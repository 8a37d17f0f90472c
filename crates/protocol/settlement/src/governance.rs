//! The rules for threshold-signed changes of the registry.

use std::collections::BTreeSet;

use interlane_primitives::{
    ApprovedChange, ChainId, ChainSpec, Feature, Genesis, Header, Height, NodeGroup, NodeId, Parameters,
    PendingMembers, Registry, RegistryChange, RegistryOperation, RulesActivation, RulesVersion,
};

use crate::activation::schedule_activation;
use crate::approval::verify_approval;
use crate::builder::Phase;
use crate::defects::list_defects;
use crate::emergency::{freeze_chain, resume_chain, revoke_verifier};
use crate::fees::{append_fee_change, cancel_fee_changes, raises_prices, reset_inherited_fees};
use crate::membership::{preview_pending_members, remove_pending_members, schedule_members};
use crate::safety::{find_fee_risk, is_test_network, list_risks};
use crate::validation::validate_registry;
use crate::{BlockBuilder, ConfigurationError, SettlementError};

impl BlockBuilder<'_> {
    /// Applies all operations of `approved`, or none. Those that users must be able to withdraw from are only scheduled.
    pub fn add_change(&mut self, approved: ApprovedChange) -> Result<(), SettlementError> {
        self.add_operation(Phase::Changes, approved, |builder, approved| {
            let (change, parent, current) = (&approved.change, &builder.parent, &builder.state.registry);
            check_sequence(current, change)?;
            check_expiry(change, builder.timestamp_ms)?;
            verify_approval(builder.verifier, current, &approved)?;

            let registry = apply_change(current, change, parent.genesis_parameters(), builder.height())?;
            if builder.rules_version().has(Feature::RegistryChecks) {
                check_new_problems(current, change, &registry, parent.fault_key(), builder.rules_version())?;
            }
            let previous_policy = current.rules.history.clone();
            builder.state.set_registry(parent.network_id(), registry);
            builder.adopt_history_policy(&previous_policy);
            for operation in &change.operations {
                if let RegistryOperation::AbandonHistory(chain) = operation {
                    builder.abandon_history(builder.state.find_chain(*chain).expect("a frozen rollup exists"));
                }
            }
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
        for _ in 0..due_count {
            apply_next_scheduled(&mut registry).expect("validate_schedule made the same calls at the approval");
        }
        self.state.set_registry(self.parent.network_id(), registry);
    }
}

/// Returns the registry that `change` would make of `registry`, which is that of `header`.
///
/// It checks everything but the signatures, and applies the checks of the newest rules under any version.
pub fn preview_change(
    genesis: &Genesis,
    header: &Header,
    registry: &Registry,
    change: &RegistryChange,
) -> Result<Registry, SettlementError> {
    check_sequence(registry, change)?;
    check_expiry(change, header.timestamp_ms)?;
    let changed = apply_change(registry, change, &genesis.parameters, header.height + 1)?;
    check_new_problems(registry, change, &changed, genesis.fault_key, RulesVersion::NEWEST)?;
    let reprices_calls = |operation: &RegistryOperation| match operation {
        RegistryOperation::ActivateRules(RulesActivation { version, .. }) => {
            version.has(Feature::BaseFees) && !version.has(Feature::SendTimeGasCosts)
        }
        _ => false,
    };
    if !registry.rules.get_current_version().has(Feature::BaseFees) && change.operations.iter().any(reprices_calls) {
        let message = "rules version 2 reprices the calls in flight of version 1; activate version 3 or later instead";
        return Err(ConfigurationError(message.into()).into());
    }
    Ok(changed)
}

fn check_sequence(registry: &Registry, change: &RegistryChange) -> Result<(), SettlementError> {
    let (expected, actual) = (registry.change_count, change.sequence);
    if actual == expected { Ok(()) } else { Err(SettlementError::ChangeSequence { expected, actual }) }
}

fn check_expiry(change: &RegistryChange, timestamp_ms: u64) -> Result<(), SettlementError> {
    change.operations.iter().try_for_each(|operation| match *operation {
        RegistryOperation::ExpireAt { timestamp_ms: expiry_ms } if expiry_ms < timestamp_ms => {
            Err(SettlementError::ChangeExpired { expiry_ms, timestamp_ms })
        }
        _ => Ok(()),
    })
}

fn apply_change(
    current: &Registry,
    change: &RegistryChange,
    genesis_parameters: &Parameters,
    height: Height,
) -> Result<Registry, SettlementError> {
    let version = current.rules.get_current_version();
    let needs_governors = |operation: &RegistryOperation| match operation {
        RegistryOperation::ActivateRules(_) => false,
        RegistryOperation::ExpireAt { .. } => !version.has(Feature::ChangeExpiry),
        RegistryOperation::RevokeVerifier { .. }
        | RegistryOperation::FreezeChain(_)
        | RegistryOperation::ResumeChain(_) => !version.has(Feature::ValidatorEmergencyOperations),
        RegistryOperation::SetAddress { .. }
        | RegistryOperation::SetKeyHolder { .. }
        | RegistryOperation::SetValidators { .. }
        | RegistryOperation::SetStorageGroup { .. }
        | RegistryOperation::CancelMembers(_) => !version.has(Feature::Membership),
        RegistryOperation::SetHistoryPolicy(_) | RegistryOperation::AbandonHistory(_) => {
            !version.has(Feature::CertifiedHistory)
        }
        _ => true,
    };
    if current.governors.is_empty() && (change.operations.is_empty() || change.operations.iter().any(needs_governors)) {
        return Err(SettlementError::NoGovernors);
    }
    let limits = current.rules.get_target_limits().unwrap_or(genesis_parameters.to_limits());
    let effective_height = height.saturating_add(limits.verifier_change_delay);
    let (mut registry, sequence) = (current.clone(), change.sequence);
    registry.change_count += 1;
    for operation in change.operations.iter().cloned() {
        if let Some(feature) = get_required_feature(&operation).filter(|&feature| !version.has(feature)) {
            return Err(SettlementError::InactiveRules(feature.get_version()));
        }
        match operation {
            RegistryOperation::ActivateRules(activation) => {
                schedule_activation(&mut registry.rules, &limits, sequence, activation)?;
            }
            RegistryOperation::FreezeChain(chain) => freeze_chain(&mut registry, chain, height)?,
            RegistryOperation::SetVerifiers { chain, .. } if registry.rules.find_freeze(chain).is_some() => {
                apply_operation(&mut registry, operation, height)?;
            }
            RegistryOperation::SetVerifiers { .. } => registry.scheduled.push((effective_height, operation)),
            // An added rollup brings verifiers, who can forge messages to every other chain.
            RegistryOperation::AddChain(ref spec) if version.has(Feature::AddedChainNotice) => {
                reset_inherited_fees(&mut registry, height, spec.id);
                registry.scheduled.push((effective_height, operation));
            }
            RegistryOperation::SetFees { chain, parameters } => {
                cancel_fee_changes(&mut registry, chain);
                if raises_prices(&registry, chain, &parameters) {
                    registry.scheduled.push((effective_height, operation));
                } else {
                    apply_operation(&mut registry, operation, height)?;
                }
            }
            RegistryOperation::SetValidators { validators: members, parameters, is_immediate } => {
                let (group, parameters) = (NodeGroup::Validators, Some(parameters));
                let due_height = if is_immediate { height } else { effective_height };
                schedule_members(&mut registry, PendingMembers { group, members, parameters, sequence, due_height });
            }
            RegistryOperation::SetStorageGroup { index, members, is_immediate } => {
                let (group, parameters) = (NodeGroup::Storage(index), None);
                let due_height = if is_immediate { height } else { effective_height };
                schedule_members(&mut registry, PendingMembers { group, members, parameters, sequence, due_height });
            }
            _ => apply_operation(&mut registry, operation, height)?,
        }
    }
    validate_schedule(&registry)?;
    Ok(registry)
}

fn get_required_feature(operation: &RegistryOperation) -> Option<Feature> {
    match operation {
        RegistryOperation::RevokeVerifier { .. } | RegistryOperation::FreezeChain(_) => {
            Some(Feature::EmergencyOperations)
        }
        RegistryOperation::SetFees { .. } => Some(Feature::BaseFees),
        RegistryOperation::ExpireAt { .. } => Some(Feature::ChangeExpiry),
        RegistryOperation::SetValidators { .. }
        | RegistryOperation::SetStorageGroup { .. }
        | RegistryOperation::CancelMembers(_)
        | RegistryOperation::SetKeyHolder { .. }
        | RegistryOperation::SetGovernors { .. } => Some(Feature::Membership),
        RegistryOperation::SetHistoryPolicy(_) | RegistryOperation::AbandonHistory(_) => {
            Some(Feature::CertifiedHistory)
        }
        _ => None,
    }
}

/// Refuses what a genesis would be refused for, unless `current` has it too: older rules may have admitted it.
fn check_new_problems(
    current: &Registry,
    change: &RegistryChange,
    changed: &Registry,
    fault_key: Option<NodeId>,
    version: RulesVersion,
) -> Result<(), SettlementError> {
    // These cannot wait. A freeze keeps a key that was to retire, whose address its successor may already have.
    let removes_power = |operation: &RegistryOperation| {
        matches!(
            operation,
            RegistryOperation::FreezeChain(_)
                | RegistryOperation::RevokeVerifier { .. }
                | RegistryOperation::ExpireAt { .. }
        )
    };
    if version.has(Feature::UncheckedEmergencyChanges) && change.operations.iter().all(removes_power) {
        return Ok(());
    }
    let includes_risks = !is_test_network(current, fault_key);
    let known = BTreeSet::from_iter(list_problems(current, includes_risks, version)?);
    let problem = list_problems(changed, includes_risks, version)?.into_iter().find(|problem| !known.contains(problem));
    problem.map_or(Ok(()), |problem| Err(ConfigurationError(problem).into()))
}

/// Lists the problems of `registry` as it is, and as it will be at each scheduled height, with and without its pending members.
fn list_problems(
    registry: &Registry,
    includes_risks: bool,
    version: RulesVersion,
) -> Result<Vec<String>, SettlementError> {
    let (mut future, mut problems) = (registry.clone(), Vec::new());
    for operations in std::iter::once(&[][..]).chain(registry.scheduled.chunk_by(|left, right| left.0 == right.0)) {
        operations.iter().try_for_each(|_| apply_next_scheduled(&mut future))?;
        for state in [Some(&future), preview_pending_members(&future).as_ref()].into_iter().flatten() {
            problems.extend(list_defects(state, version));
            problems.extend(includes_risks.then(|| list_risks(state)).into_iter().flatten());
        }
        if includes_risks && version.has(Feature::StrictRegistryChecks) {
            problems.extend(find_fee_risk(&future));
        }
    }
    Ok(problems)
}

/// Validates `registry` as it is, and as it will be after each scheduled operation.
fn validate_schedule(registry: &Registry) -> Result<(), SettlementError> {
    validate_registry(registry)?;
    let mut future = registry.clone();
    while !future.scheduled.is_empty() {
        apply_next_scheduled(&mut future)?;
        validate_registry(&future)?;
    }
    Ok(())
}

/// Applies the first scheduled operation. The later ones stay visible to it: fees can name a rollup that one of them adds.
fn apply_next_scheduled(registry: &mut Registry) -> Result<(), SettlementError> {
    let (height, operation) = registry.scheduled.remove(0);
    apply_operation(registry, operation, height)
}

fn apply_operation(
    registry: &mut Registry,
    operation: RegistryOperation,
    height: Height,
) -> Result<(), SettlementError> {
    match operation {
        RegistryOperation::SetAddress { node, address } => drop(registry.addresses.insert(node, address)),
        RegistryOperation::AddChain(spec) => {
            if spec.genesis.supplies.iter().any(|&supply| supply != 0) {
                let message = format!("the genesis of added chain {} holds funds; deposit them instead", spec.id);
                return Err(ConfigurationError(message).into());
            }
            registry.chains.push(spec);
        }
        RegistryOperation::ExpireAt { .. } => {}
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
        RegistryOperation::RevokeVerifier { chain, node } => revoke_verifier(registry, chain, node)?,
        RegistryOperation::ResumeChain(chain) => resume_chain(registry, chain)?,
        RegistryOperation::SetFees { chain, parameters } => append_fee_change(registry, height, chain, parameters)?,
        RegistryOperation::SetKeyHolder { node, member } => {
            drop(registry.rules.membership.key_holders.insert(node, member))
        }
        RegistryOperation::SetHistoryPolicy(policy) => registry.rules.history = policy,
        RegistryOperation::AbandonHistory(chain) => {
            registry.rules.find_freeze(chain).ok_or(SettlementError::NotFrozen(chain))?;
        }
        RegistryOperation::CancelMembers(group) => {
            remove_pending_members(registry, group).ok_or(SettlementError::NoPendingMembers(group))?;
        }
        RegistryOperation::SetGovernors { governors, threshold } => {
            if governors.is_empty() {
                return Err(ConfigurationError("governors must not be empty, which no change could undo".into()).into());
            }
            (registry.governors, registry.governor_threshold) = (governors, threshold);
        }
        RegistryOperation::ActivateRules(_)
        | RegistryOperation::FreezeChain(_)
        | RegistryOperation::SetValidators { .. }
        | RegistryOperation::SetStorageGroup { .. } => {
            unreachable!("apply_change handles the operations that depend on their change")
        }
    }
    Ok(())
}

/// The ledger is not found: its nodes are the validators.
pub(crate) fn find_rollup(registry: &mut Registry, chain: ChainId) -> Result<&mut ChainSpec, SettlementError> {
    registry.chains.iter_mut().skip(1).find(|spec| spec.id == chain).ok_or(SettlementError::UnknownChain(chain))
}
