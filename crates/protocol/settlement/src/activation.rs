//! The rules by which a network adopts a rules version and raises its limits.

use interlane_primitives::{
    Feature, Height, Limits, NodeKey, NodeSignature, Parameters, PendingActivation, Registry, Rules, RulesActivation,
    RulesSchedule, RulesVersion, get_quorum,
};

use crate::builder::Phase;
use crate::validation::validate_activation;
use crate::{BlockBuilder, SettlementError};

impl BlockBuilder<'_> {
    /// Returns the rules version of the block.
    pub fn rules_version(&self) -> RulesVersion {
        self.state.registry.rules.get_current_version()
    }

    /// Adds the signal of the validator `key`, if it is missing and this program implements the pending version.
    pub fn signal_support(&mut self, key: &NodeKey) -> Result<(), SettlementError> {
        let is_needed = |pending: &&PendingActivation| {
            pending.activation.version.check_supported().is_ok() && !pending.supporters.contains(&key.id())
        };
        let Some(pending) = self.state.registry.rules.pending.as_ref().filter(is_needed) else { return Ok(()) };
        self.add_rules_signal(key.sign_hash(self.parent.network_id(), pending.compute_signal_hash()))
    }

    /// Records a validator's support for the pending activation. The signal that completes a quorum fixes its height.
    pub fn add_rules_signal(&mut self, signal: NodeSignature) -> Result<(), SettlementError> {
        self.add_operation(Phase::RulesSignal, Some(signal), |builder, _| {
            if builder.body.signals.rules.is_some() {
                return Err(SettlementError::OperationOrder);
            }
            let mut registry = Registry::clone(&builder.state.registry);
            let validators = builder.state.registry.validators();
            let pending =
                registry.rules.pending.as_mut().filter(|pending| !pending.supporters.contains(&signal.signer));
            let pending = pending.ok_or(SettlementError::RedundantSignal(signal.signer))?;
            builder.verifier.verify_quorum(pending.compute_signal_hash(), &[signal], validators, 1)?;

            pending.supporters.push(signal.signer);
            if pending.supporters.len() == get_quorum(validators.len()) {
                let earliest_height = builder.height().saturating_add(builder.parent.parameters().proof_window);
                pending.activation.height = pending.activation.height.max(earliest_height);
            }
            builder.state.set_registry(builder.parent.network_id(), registry);
            builder.body.signals.rules = Some(signal);
            Ok(())
        })
    }

    /// Moves the pending activation into effect if it is due. It precedes all operations of the block.
    pub(crate) fn apply_due_activation(&mut self) -> Result<(), SettlementError> {
        let registry = &self.state.registry;
        let is_due = |pending: &&PendingActivation| {
            pending.activation.height <= self.height()
                && pending.supporters.len() >= get_quorum(registry.validators().len())
        };
        if let Some(&PendingActivation { activation, .. }) = registry.rules.pending.as_ref().filter(is_due) {
            let mut registry = Registry::clone(registry);
            registry.rules.pending = None;
            registry.rules.activations.push(activation);
            if activation.version.has(Feature::CertifiedHistory) && !self.rules_version().has(Feature::CertifiedHistory)
            {
                self.mark_uncertified_starts();
            }
            self.state.set_registry(self.parent.network_id(), registry);
        }
        Ok(self.rules_version().check_supported()?)
    }
}

/// Makes `activation`, which the change `sequence` approves, the pending one. `limits` are the current ones.
pub(crate) fn schedule_activation(
    schedule: &mut RulesSchedule,
    limits: &Limits,
    sequence: u64,
    activation: RulesActivation,
) -> Result<(), SettlementError> {
    validate_activation(&activation, schedule.get_current_version(), limits)?;
    schedule.pending = Some(PendingActivation { sequence, activation, supporters: Vec::new() });
    Ok(())
}

/// Returns the rules of the block at `height`, whose registry holds `schedule`.
///
/// A raised window grows by one block for each block that its upper end advances. Its lower end therefore never moves
/// back to blocks that nodes have already pruned.
pub(crate) fn compute_rules(
    schedule: &RulesSchedule,
    genesis: &Parameters,
    height: Height,
    finalized_height: Height,
) -> Rules {
    let compute_window = |upper_end: Height, get_window: fn(&Limits) -> u64| {
        let initial = get_window(&genesis.to_limits());
        let (mut window, mut target, mut position) = (initial, initial, 0);
        for activation in schedule.activations.iter().take_while(|activation| activation.height <= upper_end) {
            window = target.min(window.saturating_add(activation.height - position));
            (target, position) = (activation.limits.as_ref().map_or(target, get_window), activation.height);
        }
        target.min(window.saturating_add(upper_end - position))
    };
    let limits = schedule.get_target_limits().map(|target| Limits {
        max_anchor_lag: compute_window(finalized_height, |limits| limits.max_anchor_lag),
        proof_window: compute_window(height, |limits| limits.proof_window),
        ..target
    });
    Rules { limits, ..Rules::new(schedule.get_current_version()) }
}
