//! Whose signatures a change of the registry needs.

use std::collections::BTreeSet;

use interlane_primitives::{
    ApprovedChange, Hashable, NodeGroup, NodeId, Registry, RegistryChange, RegistryOperation, SignatureVerifier,
    get_fault_tolerance, get_quorum,
};

use crate::SettlementError;

/// The signatures that a change needs beside those of [`Registry::get_approvers`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cosigners {
    /// How many of the current validators must sign.
    pub validator_count: usize,
    /// The keys that become validators, storage nodes or governors. Each signs, which proves that someone holds it.
    pub new_keys: BTreeSet<NodeId>,
}

impl Cosigners {
    /// Returns the cosigners of `change`, which applies to `registry`.
    ///
    /// It runs before any signature is checked, so it takes one pass over the operations.
    pub fn new(registry: &Registry, change: &RegistryChange) -> Self {
        let validator_count = registry.validators().len();
        let count_validators = |is_immediate: bool| {
            if is_immediate { get_quorum(validator_count) } else { get_fault_tolerance(validator_count) + 1 }
        };
        let mut frozen = BTreeSet::from_iter(registry.rules.freezes.iter().map(|freeze| freeze.chain));
        let mut cosigners = Self::default();
        for operation in &change.operations {
            match operation {
                RegistryOperation::FreezeChain(chain) => drop(frozen.insert(*chain)),
                RegistryOperation::ResumeChain(chain) => drop(frozen.remove(chain)),
                RegistryOperation::SetVerifiers { chain, .. } if frozen.contains(chain) => {
                    cosigners.add_requirement(count_validators(false), &[], &[]);
                }
                RegistryOperation::AbandonHistory(_) => cosigners.add_requirement(count_validators(false), &[], &[]),
                RegistryOperation::SetValidators { validators, is_immediate, .. } => {
                    cosigners.add_requirement(count_validators(*is_immediate), registry.validators(), validators);
                }
                RegistryOperation::SetStorageGroup { index, members, is_immediate } => {
                    let current = registry.get_members(NodeGroup::Storage(*index));
                    cosigners.add_requirement(count_validators(*is_immediate), current, members);
                }
                RegistryOperation::SetGovernors { governors, .. } => {
                    cosigners.add_requirement(0, &registry.governors, governors);
                }
                _ => {}
            }
        }
        cosigners
    }

    fn add_requirement(&mut self, validator_count: usize, current_keys: &[NodeId], next_keys: &[NodeId]) {
        self.validator_count = self.validator_count.max(validator_count);
        self.new_keys.extend(next_keys.iter().filter(|key| !current_keys.contains(key)));
    }

    /// Returns whether a signature of `key` counts towards these requirements under `registry`.
    pub fn contains(&self, registry: &Registry, key: NodeId) -> bool {
        self.new_keys.contains(&key) || (self.validator_count > 0 && registry.validators().contains(&key))
    }
}

/// Checks the signatures of a change of `registry`.
pub fn verify_approval(
    verifier: &dyn SignatureVerifier,
    registry: &Registry,
    ApprovedChange { change, signatures }: &ApprovedChange,
) -> Result<(), SettlementError> {
    let (hash, (approvers, threshold), validators) =
        (change.compute_hash(), registry.get_approvers(), registry.validators());
    let cosigners = Cosigners::new(registry, change);
    let select_signatures = |is_selected: &dyn Fn(NodeId) -> bool| {
        Vec::from_iter(signatures.iter().copied().filter(|signature| is_selected(signature.signer)))
    };
    let by_approvers = select_signatures(&|key| approvers.contains(&key) || !cosigners.contains(registry, key));
    verifier.verify_quorum(hash, &by_approvers, approvers, threshold)?;
    if cosigners.validator_count > 0 {
        let by_validators = select_signatures(&|key| validators.contains(&key));
        (verifier.verify_quorum(hash, &by_validators, validators, cosigners.validator_count))
            .map_err(SettlementError::ValidatorApproval)?;
    }
    let mut unsigned_keys = cosigners.new_keys.clone();
    for signature in select_signatures(&|key| cosigners.new_keys.contains(&key)) {
        if !unsigned_keys.remove(&signature.signer) {
            return Err(interlane_primitives::SignatureError::Duplicate { signer: signature.signer }.into());
        }
        verifier.verify_signature(hash, &signature)?;
    }
    unsigned_keys.first().map_or(Ok(()), |&key| Err(SettlementError::UnprovedKey(key)))
}
