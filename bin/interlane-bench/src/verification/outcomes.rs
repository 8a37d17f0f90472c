//! Checks each operation's reported outcome against what the client signed.

use interlane_primitives::Message;

use crate::record::{DeliveryOutcome, Invariant, OperationRecord, OperationStatus, Violations};
use crate::signing::Signer;

/// Checks that messages are unaltered, that deadlines decide expiry, and that intended reverts do not succeed.
pub fn check_outcomes(signer: &Signer, origin_unix_ms: u64, operations: &[OperationRecord]) -> Violations {
    let network_id = signer.network.genesis.compute_network_id();
    let mut violations = Violations::default();
    for entry @ OperationRecord { operation, transaction_hash, messages, .. } in operations {
        if let Some(message) = messages.first() {
            let expected = Message { nonce: message.nonce, ..signer.build_message(operation, origin_unix_ms) }
                .compute_id(network_id);
            if message.id != expected {
                let description =
                    format!("message id of transaction {transaction_hash}: expected {expected}, actual {}", message.id);
                violations.add(Invariant::SentUnderFinalRoot, description);
            }
        }
        let deadline_ms = operation.compute_deadline_unix_ms(origin_unix_ms);
        for (id, delivery) in messages.iter().filter_map(|message| Some((message.id, message.delivery?))) {
            if (delivery.outcome == DeliveryOutcome::Expired) != (delivery.block_timestamp_ms >= deadline_ms) {
                let description = format!(
                    "message {id} with deadline {deadline_ms} was {:?} at {}",
                    delivery.outcome, delivery.block_timestamp_ms
                );
                violations.add(Invariant::Deadline, description);
            }
        }
        if operation.should_revert() && entry.get_status() == OperationStatus::Succeeded {
            violations.add(
                Invariant::RevertLeavesNoEffects,
                format!("the reverting call of transaction {transaction_hash} succeeded"),
            );
        }
    }
    violations
}
