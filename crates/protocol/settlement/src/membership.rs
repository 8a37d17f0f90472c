//! The rules by which validators and storage nodes are replaced: the approval, the readiness signals, and the handover.

use std::collections::BTreeSet;

use interlane_primitives::limits::MAX_GROUP_MEMBERS;
use interlane_primitives::{
    Body, FormerStorageGroup, NodeGroup, NodeId, Parameters, PendingMembers, Readiness, Registry, SignatureVerifier,
    Signed, ValidatorEpoch, get_fault_tolerance, get_quorum,
};

use crate::builder::Phase;
use crate::safety::keeps_correct_holder;
use crate::validation::{require, validate_consensus_parameters, validate_count, validate_group};
use crate::{BlockBuilder, ConfigurationError, Settlement, SettlementError};

/// How far the finalized height of a signal may trail, beyond a round trip and two blocks. It bounds the time for which a
/// faulty proposer can hand a group over to members that have stopped.
const MAX_SIGNAL_AGE_MS: u64 = 2_000;

impl Settlement {
    /// Returns the epoch whose validators vote on the next log entry. No reorg changes it.
    pub fn get_next_entry_epoch(&self) -> ValidatorEpoch {
        self.header().decode_next_epoch().unwrap_or_else(|| self.registry().get_validator_epoch())
    }

    /// Returns what `node` signs if it holds the data of `group` up to the finalized height, and a signal is due.
    pub fn create_readiness(&self, group: NodeGroup, node: NodeId) -> Option<Readiness> {
        // A member that lacks the pending rules would stop soon after the handover.
        let activation = self.registry().rules.pending.as_ref().map(|pending| pending.activation);
        let is_supported = activation.is_none_or(|activation| activation.version.check_supported().is_ok());
        self.registry().create_readiness(group, node, self.header().finalized.height).filter(|_| is_supported)
    }

    /// Checks that the next block could count `signal` towards the handover of its group.
    pub fn check_readiness(
        &self,
        signal: &Signed<Readiness>,
        verifier: &dyn SignatureVerifier,
    ) -> Result<(), SettlementError> {
        self.check_signal_fields(self.registry(), signal)?;
        Ok(signal.verify(verifier).map(drop)?)
    }

    fn check_signal_fields(&self, registry: &Registry, signal: &Signed<Readiness>) -> Result<(), SettlementError> {
        let (Readiness { group, height: actual, .. }, node) = (signal.value, signal.signature.signer);
        if registry.create_readiness(group, node, actual) != Some(signal.value) {
            return Err(SettlementError::UnexpectedReadiness { group, node });
        }
        let highest = self.head().height;
        let Parameters { block_time_ms, finality_depth, proof_window, .. } = self.parameters().to_owned();
        let age_ms = MAX_SIGNAL_AGE_MS + u64::from(registry.rules.membership.parameters.round_trip_ms);
        let max_age = (age_ms.div_ceil(block_time_ms) + 2).saturating_add(finality_depth);
        let lowest = highest.saturating_sub(max_age.min(proof_window));
        if !(lowest..=highest).contains(&actual) {
            return Err(SettlementError::ReadinessHeight { lowest, highest, actual });
        }
        Ok(())
    }
}

impl BlockBuilder<'_> {
    /// Hands one group over to its pending members, given recent `signals` of every added key and of a quorum of them.
    ///
    /// A storage group changes with this block. For the validators, this block is the last of their epoch.
    pub fn add_readiness(&mut self, signals: Vec<Signed<Readiness>>) -> Result<(), SettlementError> {
        let byte_count = interlane_primitives::codec::get_encoded_length(&signals);
        self.add_operations(Phase::Readiness, byte_count, |builder| {
            let group = signals.first().ok_or(SettlementError::OperationOrder)?.value.group;
            let is_repeated = builder.body.signals.readiness.iter().any(|earlier| earlier.value.group == group);
            if is_repeated || signals.iter().any(|signal| signal.value.group != group) {
                return Err(SettlementError::OperationOrder);
            }
            builder.check_signals(group, &signals)?;
            if let NodeGroup::Storage(index) = group {
                let max_expiry_height = builder.parent.parameters().get_max_expiry_height(builder.height());
                let mut registry = Registry::clone(&builder.state.registry);
                let members = registry.get_members(group).to_vec();
                let former_groups = &mut registry.rules.membership.former_storage_groups;
                former_groups.retain(|former| former.index != index);
                former_groups.push(FormerStorageGroup { index, members, max_expiry_height });
                apply_pending_members(&mut registry, group);
                builder.state.set_registry(builder.parent.network_id(), registry);
            }
            builder.body.signals.readiness.extend(signals);
            Ok(())
        })
    }

    fn check_signals(&self, group: NodeGroup, signals: &[Signed<Readiness>]) -> Result<(), SettlementError> {
        let (registry, mut signers) = (&self.state.registry, BTreeSet::new());
        for signal in signals {
            self.parent.check_signal_fields(registry, signal)?;
            if !signers.insert(signal.signature.signer) {
                return Err(SettlementError::UnexpectedReadiness { group, node: signal.signature.signer });
            }
        }
        let pending = registry.find_pending_members(group).expect("a signal has matched it");
        // No reorg may drop the approval, because none undoes a handover of the validators.
        if pending.due_height > self.parent.header().finalized.height {
            return Err(SettlementError::ChangeNotFinalized { group, due_height: pending.due_height });
        }
        let current = registry.get_members(group);
        if let Some(&node) = pending.members.iter().find(|node| !current.contains(node) && !signers.contains(node)) {
            return Err(SettlementError::MemberNotReady { group, node });
        }
        let expected = get_quorum(pending.members.len());
        if signers.len() < expected {
            return Err(SettlementError::TooFewReadyMembers { group, expected, actual: signers.len() });
        }
        Ok(signals.iter().try_for_each(|signal| signal.verify(self.verifier).map(drop))?)
    }

    /// Makes `epoch`, which is that of this log entry, the registry's. It precedes all operations of the block.
    ///
    /// The registry differs after a handover, and again after each reorg to a block of the previous epoch.
    pub(crate) fn adopt_validator_epoch(&mut self, epoch: &ValidatorEpoch) {
        if self.state.registry.rules.membership.epoch == epoch.number {
            return;
        }
        let mut registry = Registry::clone(&self.state.registry);
        apply_pending_members(&mut registry, NodeGroup::Validators);
        let membership = &mut registry.rules.membership;
        (membership.epoch, membership.first_log_index) = (epoch.number, epoch.first_log_index);
        // A quorum of the new validators must implement the pending rules.
        registry.rules.pending.iter_mut().for_each(|pending| pending.supporters.clear());
        debug_assert_eq!(registry.get_validator_epoch(), *epoch);
        self.state.set_registry(self.parent.network_id(), registry);
    }
}

/// Returns the epoch that follows the log entry at `log_index`, if its `body` hands the validators over.
pub(crate) fn compute_next_epoch(registry: &Registry, body: &Body, log_index: u64) -> Option<ValidatorEpoch> {
    body.signals.readiness.iter().find(|signal| signal.value.group == NodeGroup::Validators)?;
    let (pending, membership) = (registry.find_pending_members(NodeGroup::Validators)?, &registry.rules.membership);
    Some(ValidatorEpoch {
        number: membership.epoch + 1,
        first_log_index: log_index + 1,
        validators: pending.members.clone(),
        parameters: pending.parameters.unwrap_or(membership.parameters),
    })
}

/// Makes `pending` the next members of its group, in place of any earlier ones.
pub(crate) fn schedule_members(registry: &mut Registry, mut pending: PendingMembers) {
    if let NodeGroup::Storage(index) = pending.group
        && let Some(former) = registry.find_former_storage_group(index)
    {
        // The signals must cover every batch that the former members can certify.
        pending.due_height = pending.due_height.max(former.max_expiry_height);
    }
    remove_pending_members(registry, pending.group);
    registry.rules.membership.pending.push(pending);
}

pub(crate) fn remove_pending_members(registry: &mut Registry, group: NodeGroup) -> Option<PendingMembers> {
    registry.rules.membership.pending.extract_if(.., |pending| pending.group == group).next()
}

fn apply_pending_members(registry: &mut Registry, group: NodeGroup) {
    let Some(PendingMembers { members, parameters, .. }) = remove_pending_members(registry, group) else { return };
    match group {
        NodeGroup::Validators => {
            let (ledger, membership) = (&mut registry.chains[0], &mut registry.rules.membership);
            (ledger.threshold, ledger.verifiers) = (get_fault_tolerance(members.len()) as u16 + 1, members);
            membership.parameters = parameters.unwrap_or(membership.parameters);
        }
        NodeGroup::Storage(index) => registry.storage_groups[usize::from(index)] = members,
    }
}

/// Returns the valid `registry` with all pending members in effect, if it has any.
pub(crate) fn preview_pending_members(registry: &Registry) -> Option<Registry> {
    let pending = &registry.rules.membership.pending;
    let mut future = (!pending.is_empty()).then(|| registry.clone())?;
    pending.iter().for_each(|pending| apply_pending_members(&mut future, pending.group));
    Some(future)
}

/// Checks that each group could work with its pending members, and that no stored batch is endangered.
pub(crate) fn validate_pending_members(registry: &Registry) -> Result<(), ConfigurationError> {
    for PendingMembers { group, members, parameters, .. } in &registry.rules.membership.pending {
        let current = registry.get_members(*group);
        require!(!current.is_empty(), "{group} does not exist");
        validate_count(&format!("the number of new members of {group}"), members.len(), MAX_GROUP_MEMBERS)?;
        validate_group(registry, &format!("the new members of {group}"), members)?;
        parameters.iter().try_for_each(validate_consensus_parameters)?;
        let removed = Vec::from_iter(current.iter().filter(|member| !members.contains(member)));
        if *group == NodeGroup::Validators {
            for storage_group in registry.iter_storage_groups() {
                for node in &removed {
                    require!(
                        !registry.get_future_members(storage_group).contains(node),
                        "validator {node} is removed, but stays in {storage_group}; change both together"
                    );
                }
            }
            continue;
        }
        let (holder_count, fault_count) =
            (get_quorum(current.len()).saturating_sub(removed.len()), get_fault_tolerance(members.len()));
        require!(
            keeps_correct_holder(current.len(), removed.len(), members.len()),
            "a batch of {group} could remain on only {holder_count} of its {} new members, of which {fault_count} may \
             be faulty; add or remove fewer nodes in one change",
            members.len()
        );
    }
    Ok(())
}
