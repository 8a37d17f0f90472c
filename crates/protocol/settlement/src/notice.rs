//! The notice of new verifiers does not run while a minority of the old ones may be keeping users from withdrawing.

use interlane_primitives::{ChainId, Feature, Height, Registry, RegistryOperation};

use crate::BlockBuilder;
use crate::state::ChainState;

/// Returns each rollup whose notice a block extended, with its new end, given the registries of that block and its parent.
pub fn list_extended_notices(parent: &Registry, registry: &Registry) -> Vec<(ChainId, Height)> {
    let find_extension = |entry: &(Height, RegistryOperation)| match *entry {
        (due_height, RegistryOperation::SetVerifiers { chain, .. })
            if parent.change_count == registry.change_count && !parent.scheduled.contains(entry) =>
        {
            Some((chain, due_height))
        }
        _ => None,
    };
    registry.scheduled.iter().filter_map(find_extension).collect()
}

impl BlockBuilder<'_> {
    /// Checks each notice once per period, lastly at its end. If its rollup is blocked, that period is repeated.
    pub(crate) fn extend_blocked_notices(&mut self) {
        if !self.rules_version().has(Feature::PausedNotices) {
            return;
        }
        let (height, parameters) = (self.height(), self.parent.parameters());
        let period = parameters.proof_window.min(parameters.verifier_change_delay / 2);
        let find_blocked_chain = |(due_height, operation): &(Height, RegistryOperation)| match *operation {
            RegistryOperation::SetVerifiers { chain, .. }
                if due_height.saturating_sub(height).is_multiple_of(period) && self.is_blocked(chain, period) =>
            {
                Some(chain)
            }
            _ => None,
        };
        let blocked_chains = Vec::from_iter(self.state.registry.scheduled.iter().filter_map(find_blocked_chain));
        if blocked_chains.is_empty() {
            return;
        }
        // All sets of one rollup move together, which keeps their order, and none passes the next approval's height.
        let latest_height = height.saturating_add(parameters.verifier_change_delay);
        let mut registry = Registry::clone(&self.state.registry);
        for (due_height, operation) in &mut registry.scheduled {
            if matches!(operation, RegistryOperation::SetVerifiers { chain, .. } if blocked_chains.contains(chain)) {
                *due_height = due_height.saturating_add(period).min(latest_height);
            }
        }
        registry.scheduled.sort_by_key(|&(due_height, _)| due_height);
        self.state.set_registry(self.parent.network_id(), registry);
    }

    /// Returns whether fewer verifiers than the threshold can stop `chain`, and its oldest uncommitted input has waited
    /// for `period` blocks or at most half of the capacity that is reserved for forced items is free.
    ///
    /// Slots cannot use that capacity, so the chain's nodes and the sequencers cannot postpone a notice by filling it.
    fn is_blocked(&self, chain: ChainId, period: u64) -> bool {
        let Ok(index) = self.state.find_chain(chain) else { return false };
        let spec = self.state.get_spec(index);
        let ChainState { record, uncommitted_inputs, input_heights, .. } = self.state.get_chain(index);
        let (threshold, slot_cap) = (usize::from(spec.threshold), self.parent.parameters().max_uncommitted);
        // An input without a height can have any age.
        let is_late = input_heights.len() < uncommitted_inputs.len()
            || input_heights.first().is_some_and(|&height| self.height() - height >= period);
        let free = self.get_forced_cap().saturating_sub(record.uncommitted);
        let is_full = free.bytes <= slot_cap.bytes / 2 || free.gas <= slot_cap.gas / 2;
        spec.verifiers.len() + 1 - threshold < threshold && (is_late || is_full)
    }
}
