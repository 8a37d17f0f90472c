//! The validator's own place in the validator set: whether it is a member, and its signal that it can become one.

use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{NodeGroup, NodeId, Readiness, Signed, ValidatorEpoch};
use interlane_wire::RequestError;
use interlane_wire::base::PostReadiness;

use crate::validator::Validator;

const SIGNAL_INTERVAL: Duration = Duration::from_millis(250);

/// Signals readiness for each pending change that names this key, while the log and the ledger have caught up.
pub(crate) async fn send_readiness_signals(validator: Arc<Validator>, is_ledger_ready: impl Fn() -> bool) {
    let network = &validator.network;
    loop {
        validator.runtime().sleep(SIGNAL_INTERVAL).await;
        let readiness = validator.get_head().settlement.create_readiness(NodeGroup::Validators, network.node_id());
        if let Some(readiness) = readiness
            && validator.log.is_ready_for_handover()
            && validator.get_readiness().is_ok()
            && is_ledger_ready()
        {
            let signal = network.key().sign(network.network_id(), readiness);
            network.broadcast(&validator.get_epoch().validators, &PostReadiness(signal));
        }
    }
}

impl Validator {
    /// Returns the newest validator epoch that the process knows. The head may still be in an earlier one.
    pub fn get_epoch(&self) -> Arc<ValidatorEpoch> {
        self.client.get_epoch()
    }

    pub fn is_member(&self) -> bool {
        self.get_epoch().validators.contains(&self.network.node_id())
    }

    /// Returns the validators that the head's registry has pending, unless that change is known to be history.
    pub fn list_candidates(&self) -> Vec<NodeId> {
        let registry = self.get_head().settlement.registry().clone();
        let is_current = registry.rules.membership.epoch >= self.get_epoch().number;
        let pending = registry.find_pending_members(NodeGroup::Validators).filter(|_| is_current);
        pending.map(|pending| pending.members.clone()).unwrap_or_default()
    }

    /// Returns the nodes that may propose soon.
    pub fn list_proposers(&self) -> Vec<NodeId> {
        let mut proposers = [self.get_epoch().validators.clone(), self.list_candidates()].concat();
        proposers.sort_unstable();
        proposers.dedup();
        proposers
    }

    /// Succeeds if the validator votes, or could from the first view of an epoch for which it is pending.
    pub fn check_membership(&self) -> Result<(), String> {
        let (node_id, epoch) = (self.network.node_id(), self.get_epoch());
        let require = |condition: bool| {
            condition.then_some(()).ok_or("the validator is waiting for the other validators before it votes".into())
        };
        if epoch.validators.contains(&node_id) {
            return require(self.log.is_voting());
        }
        if self.list_candidates().contains(&node_id) {
            return require(self.log.is_ready_for_handover());
        }
        if self.client.list_recipients().contains(&node_id) || self.is_catching_up() {
            return Err("the validator is catching up with the log".into());
        }
        let epochs = self.client.handovers().epochs();
        let was_member =
            |number: &u64| epochs.get_epoch(*number).is_some_and(|epoch| epoch.validators.contains(&node_id));
        Err(match (0..epoch.number).rfind(was_member) {
            Some(number) => format!(
                "key {node_id} was removed from the validators with epoch {}, and no longer votes; the node can be stopped",
                number + 1
            ),
            None => format!("key {node_id} is not a validator; the node follows the log once a change names it"),
        })
    }

    /// Only the signer may post its signal, so that no replay can displace a newer one.
    pub fn admit_readiness(&self, peer: NodeId, signal: Signed<Readiness>) -> Result<(), RequestError> {
        if signal.signature.signer != peer {
            return Err(RequestError::Invalid(format!(
                "the signal of {} was posted by {peer}",
                signal.signature.signer
            )));
        }
        let result = self.get_head().settlement.check_readiness(&signal, &self.signatures);
        result.map_err(|error| RequestError::Invalid(error.to_string()))?;
        self.pools.control.lock().insert_readiness(signal, self.runtime().now());
        Ok(())
    }
}
