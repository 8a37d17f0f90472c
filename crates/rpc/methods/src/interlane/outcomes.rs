//! The compact account of a finalized block.

use interlane_execution::{ChainBlock, Origin};
use interlane_history::{Step, StepKind, iter_steps};
use interlane_primitives::{Return, ReturnReason};
use interlane_rpc_types::{BlockOutcomes, MessageEvent, Status, TransactionOutcome};

/// Returns the status of a message after a finalized step of `kind`.
pub(super) fn get_status_after(kind: StepKind) -> Status {
    match kind {
        StepKind::Queued(_) => Status::Sent,
        StepKind::Delivered(_, None) => Status::Executed,
        StepKind::Delivered(_, Some(ReturnReason::Reverted)) => Status::Reverted,
        StepKind::Delivered(_, Some(ReturnReason::Expired)) => Status::Expired,
        StepKind::Returned(Return { reason: ReturnReason::Reverted, .. }) => Status::Returned,
        StepKind::Returned(Return { reason: ReturnReason::Expired, .. }) => Status::Refunded,
    }
}

/// Returns the outcomes of `block`, or `None` if `messages_only` is set and no message took a step in it.
pub(super) fn list_outcomes(block: &ChainBlock, messages_only: bool) -> Option<BlockOutcomes> {
    let describe_step = |Step { id, peer, nonce, kind, receipt, .. }| {
        let status = get_status_after(kind);
        let get_cause = || Step::from_origin(receipt).map_or(receipt.hash, |parent| parent.id);
        MessageEvent { id, peer, nonce, status, cause: (status == Status::Sent).then(get_cause) }
    };
    let messages: Vec<_> = iter_steps(block).map(describe_step).collect();
    let receipts = if messages_only { &[][..] } else { &block.receipts };
    let transactions =
        receipts.iter().filter(|receipt| matches!(receipt.origin, Origin::Transaction(_))).map(|receipt| {
            TransactionOutcome { hash: receipt.hash, success: receipt.is_success, gas_used: receipt.gas_used }
        });
    (!messages_only || !messages.is_empty()).then(|| BlockOutcomes {
        base_fee: block.header.base_fee(),
        number: block.header.number,
        hash: block.hash,
        timestamp_ms: block.header.timestamp_ms,
        transactions: transactions.collect(),
        messages,
    })
}
