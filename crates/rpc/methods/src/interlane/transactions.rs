//! The status of a signed transaction.

use interlane_primitives::{Address, Hash};
use interlane_rollup::{DropCause, DroppedTransaction};
use interlane_rpc_types::{DropReason, ErrorCode, TransactionStage, TransactionStatus};

use crate::error::{Result, RpcError};
use crate::recent_index::ReceiptSummary;
use crate::view::View;

fn create_status(hash: Hash, sender: Address, nonce: u64, status: TransactionStage) -> TransactionStatus {
    TransactionStatus { hash, sender, nonce, status, block_number: None, reason: None, message: None }
}

/// Returns `None` for the receipt of a message or return.
fn describe_receipt(hash: Hash, summary: &ReceiptSummary, is_finalized: bool) -> Option<TransactionStatus> {
    let (sender, nonce) = summary.sender_and_nonce?;
    let stage = match (is_finalized, summary.is_success) {
        (false, _) => TransactionStage::Pending,
        (true, true) => TransactionStage::Executed,
        (true, false) => TransactionStage::Reverted,
    };
    let status = create_status(hash, sender, nonce, stage);
    Some(TransactionStatus { block_number: is_finalized.then_some(summary.block_number), ..status })
}

impl View {
    /// Answers `interlane_getTransactionStatus`.
    pub fn get_transaction_status(&self, hash: Hash) -> Result<Option<TransactionStatus>> {
        if let Some(summary) = self.find_summary(hash)? {
            return Ok(describe_receipt(hash, &summary, true));
        }
        // Read first, so that a transaction that leaves the pool meanwhile is found in a block or among the dropped.
        let pooled = self.handle.get_pool_transaction(&hash);
        if let Some((block, index)) = self.find_pending_receipt(hash) {
            return Ok(describe_receipt(hash, &ReceiptSummary::new(&block, index), false));
        }
        let Some(pooled) = pooled else { return self.confirm_lookup(hash, self.find_dropped_status(hash)) };
        let (sender, nonce) = (pooled.sender, pooled.nonce);
        if self.is_nonce_used(sender, nonce) {
            let record = self.handle.find_superseded_transaction(&hash);
            return self.confirm_lookup(hash, record.and_then(|record| self.describe_drop(hash, record)));
        }
        Ok(Some(match self.handle.get_pending_nonce(sender)? {
            next_nonce if next_nonce < nonce => TransactionStatus {
                message: Some(format!("it waits for nonce {next_nonce} of its sender")),
                ..create_status(hash, sender, nonce, TransactionStage::Queued)
            },
            _ => create_status(hash, sender, nonce, TransactionStage::Submitted),
        }))
    }

    /// Fails if the transaction with `hash`, which has no receipt, is dropped.
    pub(super) fn check_not_dropped(&self, hash: Hash) -> Result<()> {
        let Some(status) = self.find_dropped_status(hash) else { return Ok(()) };
        let message = format!("transaction {hash} was dropped: {}", status.message.as_deref().unwrap_or_default());
        Err(RpcError::new(ErrorCode::TransactionDropped, message).with_data(&status))
    }

    /// The caller has found no receipt for `hash`.
    fn find_dropped_status(&self, hash: Hash) -> Option<TransactionStatus> {
        self.describe_drop(hash, self.handle.find_dropped_transaction(&hash)?)
    }

    fn describe_drop(&self, hash: Hash, record: DroppedTransaction) -> Option<TransactionStatus> {
        let DroppedTransaction { sender, nonce, cause, first_block } = record;
        let reason = match cause {
            // A dropped transaction can execute through another node, so every block since its admission must be known.
            _ if self.is_nonce_used(sender, nonce) => {
                self.history.check_retained(first_block).ok().map(|()| DropReason::NonceUsed)?
            }
            // The block that has used the nonce is newer than this view, and may be this transaction's own.
            DropCause::NonceUsed => return None,
            DropCause::Expired => DropReason::Expired,
            DropCause::Evicted => DropReason::Evicted,
            DropCause::Replaced => DropReason::Replaced,
            DropCause::InsufficientFunds => DropReason::InsufficientFunds,
            DropCause::Underpriced => DropReason::Underpriced,
            DropCause::Skipped => DropReason::Skipped,
            DropCause::ChainStopped => DropReason::ChainStopped,
        };
        let status = create_status(hash, sender, nonce, TransactionStage::Dropped);
        Some(TransactionStatus { reason: Some(reason), message: Some(reason.to_string()), ..status })
    }
}
