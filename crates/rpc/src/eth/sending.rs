//! Sends transactions.
//!
//! A wallet that reads an error as a refusal signs the payment again. So a transaction that the node has admitted, now
//! or earlier, gets only its hash, its receipt or [`RpcError::describe_unconfirmed`] (`journal/transaction-outcomes.md`).

use std::cell::OnceCell;
use std::sync::atomic::Ordering;
use std::time::Duration;

use alloy_primitives::{U64, keccak256};
use interlane_api::ErrorCode;
use interlane_execution::{ChainState, Transaction};
use interlane_primitives::{Address, Bytes, Hash};
use interlane_rollup::{AdmissionError, ChainHandle};
use serde_json::value::RawValue;
use tokio::time::{Instant, timeout};

use super::acknowledgements::REPEAT_WINDOW;
use crate::caller::Caller;
use crate::chain::Chain;
use crate::error::{Result, RpcError};
use crate::view::View;

/// Concurrent calls of one sender arrive in any order. So a nonce gap is refused only once the sender's next nonce has
/// not advanced for this long.
const NONCE_GAP_TIMEOUT: Duration = Duration::from_secs(1);
/// How soon a gap is seen closed by anything other than `eth_sendRawTransactionSync`.
const NONCE_POLL_INTERVAL: Duration = Duration::from_millis(100);

type AdmissionResult = std::result::Result<Hash, AdmissionError>;

/// Where the node holds a transaction that has been sent to it.
#[derive(Clone, Copy)]
enum Acceptance {
    Pooled(Hash),
    Executed { hash: Hash, is_recent: bool },
}

/// Returns the timeout that `argument` asks for. EIP-7966 replaces an invalid one by the default.
pub(super) fn parse_timeout(argument: Option<serde_json::Value>, default_ms: u64) -> Duration {
    let timeout_ms = argument.and_then(|argument| serde_json::from_value::<U64>(argument).ok()).map(|value| value.to());
    Duration::from_millis(timeout_ms.filter(|timeout_ms| (1..=default_ms).contains(timeout_ms)).unwrap_or(default_ms))
}

fn describe_interruption(hash: Hash) -> RpcError {
    RpcError::describe_unconfirmed(hash, "may have been sent for ordering before the chain stopped on this node")
}

/// A transaction that admission has refused because its nonce is used.
#[derive(Clone)]
struct UsedNonce {
    /// Its index in the request.
    index: usize,
    hash: Hash,
    raw: Bytes,
    refusal: AdmissionError,
}

/// Returns the oldest readable state after which the node has every block.
fn find_oldest_covered_state(view: &View) -> Option<ChainState> {
    view.handle.find_recent_state(view.handle.get_oldest_state_number()?.max(view.history.get_earliest_number() - 1))
}

/// If the refused transaction has itself used its nonce, returns whether it was ordered within [`REPEAT_WINDOW`].
fn review_used_nonce(view: &View, used: &UsedNonce, oldest_state: &OnceCell<Option<ChainState>>) -> Result<bool> {
    let UsedNonce { hash, ref raw, ref refusal, .. } = *used;
    // A block's timestamp is that of the base block that was finalized when it was ordered.
    let max_age = REPEAT_WINDOW + view.node.rollup.genesis().parameters.finality_wait();
    let head_ms = view.node.rollup.get_base_head().header.timestamp_ms;
    let is_recent = |timestamp_ms: u64| Duration::from_millis(head_ms.saturating_sub(timestamp_ms)) < max_age;
    if let Some((block, _)) = view.find_pending_receipt(hash) {
        return Ok(is_recent(block.header.timestamp_ms));
    }
    if let Some(summary) = view.find_summary(hash).map_err(|error| describe_unchecked_nonce(hash, &error))? {
        let stored = view.history.get_header(summary.block_number);
        return Ok(matches!(stored, Ok(Some(stored)) if is_recent(stored.header.timestamp_ms)));
    }
    let is_used_in_known_block = || {
        let state = oldest_state.get_or_init(|| find_oldest_covered_state(view)).as_ref()?;
        let Transaction { sender, nonce, .. } = Transaction::recover(raw.clone(), view.chain_id()).ok()?;
        Some(state.get_account(sender).nonce <= nonce)
    };
    let earliest = view.history.get_earliest_number();
    if earliest == 1 || refusal.is_retryable() || is_used_in_known_block() == Some(true) {
        return Err(refusal.clone().into());
    }
    let cause = format!("may have executed: its nonce is used, and this node lacks the blocks below {earliest}");
    Err(RpcError::describe_unconfirmed(hash, cause))
}

fn describe_unchecked_nonce(hash: Hash, cause: &RpcError) -> RpcError {
    RpcError::describe_unconfirmed(hash, format_args!("may have executed: its nonce is used ({cause})"))
}

impl Chain {
    /// Answers `eth_sendRawTransaction`, at admission.
    pub(super) async fn submit_transaction(&self, transaction: Bytes) -> Result<Hash> {
        let handle = self.get_handle()?;
        let result = handle.submit_transactions(vec![transaction.clone()]).await.remove(0);
        self.acknowledge_send(self.review_results(&handle, &[transaction], vec![result]).await.remove(0)?)
    }

    /// Returns the transaction's hash, unless the same bytes have just been sent, to this node or to another.
    fn acknowledge_send(&self, acceptance: Acceptance) -> Result<Hash> {
        match acceptance {
            Acceptance::Pooled(hash) => self.acknowledgements().record_success(hash),
            Acceptance::Executed { hash, is_recent } => {
                let sent_at = self.acknowledgements().find_success_time(hash);
                let is_repeat = is_recent || sent_at.is_some_and(|time| time.elapsed() < REPEAT_WINDOW);
                if is_repeat { Err(RpcError::describe_repeat(hash)) } else { Ok(hash) }
            }
        }
    }

    /// Returns one result for each of `transactions`, once they are executed speculatively.
    ///
    /// A sender of batches has many nonces in flight. If an answered one were lost with this node, all later ones would
    /// wait for the sender's timeout (`journal/catching-up-under-load.md`).
    pub async fn submit_batch(&self, transactions: Vec<Bytes>) -> Vec<Result<Hash>> {
        let handle = match self.get_handle() {
            Ok(handle) => handle,
            Err(error) => return vec![Err(error); transactions.len()],
        };
        let mut results = handle.submit_transactions(transactions.clone()).await;
        handle.wait_for_execution(&mut results).await;
        Caller::get_current().has_sent_batch.store(true, Ordering::Relaxed);
        let results = self.review_results(&handle, &transactions, results).await;
        results.into_iter().map(|result| self.acknowledge_send(result?)).collect()
    }

    /// Replaces each refusal of a transaction that this node has admitted or executed.
    async fn review_results(
        &self,
        handle: &ChainHandle,
        transactions: &[Bytes],
        results: Vec<AdmissionResult>,
    ) -> Vec<Result<Acceptance>> {
        let mut used_nonces = Vec::new();
        let review_result = |(index, (transaction, result)): (usize, (&Bytes, AdmissionResult))| {
            let error = match result {
                Ok(hash) => return Ok(Acceptance::Pooled(hash)),
                Err(error @ AdmissionError::Invalid(_)) => return Err(error.into()),
                Err(error) => error,
            };
            let hash = keccak256(transaction);
            match error {
                AdmissionError::Interrupted => return Err(describe_interruption(hash)),
                _ if handle.acknowledge_transaction(&hash) => return Ok(Acceptance::Pooled(hash)),
                AdmissionError::NonceTooLow { .. } | AdmissionError::NonceUsedSpeculatively(_) => {
                    used_nonces.push(UsedNonce { index, hash, raw: transaction.clone(), refusal: error.clone() });
                }
                _ => {}
            }
            Err(error.into())
        };
        let mut results = Vec::from_iter(transactions.iter().zip(results).enumerate().map(review_result));
        if used_nonces.is_empty() {
            return results;
        }
        let refusals = used_nonces.clone();
        let review_all = move |view: &View| {
            let oldest_state = OnceCell::new();
            Ok(Vec::from_iter(refusals.iter().map(|used| review_used_nonce(view, used, &oldest_state))))
        };
        let reviews = self.query(review_all).await;
        for (position, UsedNonce { index, hash, .. }) in used_nonces.into_iter().enumerate() {
            results[index] = match &reviews {
                Ok(reviews) => reviews[position].clone().map(|is_recent| Acceptance::Executed { hash, is_recent }),
                Err(error) => Err(describe_unchecked_nonce(hash, error)),
            };
        }
        results
    }

    /// Answers `eth_sendRawTransactionSync`.
    pub(super) async fn submit_and_wait(&self, transaction: Bytes, timeout: Duration) -> Result<Box<RawValue>> {
        let (caller, hash) = (Caller::get_current(), keccak256(&transaction));
        let describe_refusal = |error: RpcError| match ErrorCode::from_code(error.0.code()) {
            Some(ErrorCode::NotReady | ErrorCode::Overloaded) => {
                RpcError::new(ErrorCode::TransactionNotAdmitted, error).with_data(&hash)
            }
            _ => error,
        };
        let handle = self.get_handle().map_err(describe_refusal)?;
        let _permit = self.reserve_waiting_call().map_err(|error| match handle.acknowledge_transaction(&hash) {
            true => RpcError::describe_unconfirmed(hash, format_args!("is in the pool ({error})")),
            false => describe_refusal(error),
        })?;
        caller.release_call_permit();
        let deadline = caller.received_at + timeout;
        self.admit_without_gap(&handle, transaction, deadline).await.map_err(describe_refusal)?;
        let receipt = self.wait_for_receipt(hash, deadline).await.ok().flatten().ok_or_else(|| {
            RpcError::describe_unconfirmed(hash, format_args!("was admitted, but was not finalized within {timeout:?}"))
        })?;
        let describe_failure = |error| RpcError::describe_unconfirmed(hash, format_args!("is finalized ({error})"));
        let receipt = self.serialize_receipt(receipt).await.map_err(describe_failure)?;
        self.sync_acknowledgements().record_success(hash).map(|_| receipt)
    }

    async fn admit_without_gap(&self, handle: &ChainHandle, transaction: Bytes, deadline: Instant) -> Result<()> {
        let mut result = handle.submit_next_transaction(transaction.clone()).await;
        let mut known_nonce = None;
        // A lower nonce may have been waiting for admission all along. The repeated submission queues behind it.
        while let Err(AdmissionError::NonceGap { sender, expected, actual }) = result
            && known_nonce < Some(expected)
            && Instant::now() < deadline
        {
            known_nonce = Some(expected.max(self.wait_for_nonce(handle, sender, actual, deadline).await));
            result = handle.submit_next_transaction(transaction.clone()).await;
        }
        if let Acceptance::Pooled(hash) = self.review_results(handle, &[transaction], vec![result]).await.remove(0)?
            && let Some(pooled) = handle.get_pool_transaction(&hash)
        {
            self.nonce_waiters().wake((pooled.sender, pooled.nonce.saturating_add(1)), || ());
        }
        Ok(())
    }

    /// Waits until `nonce` is the next one of `sender`, for as long as that advances. Returns the last one seen before.
    async fn wait_for_nonce(&self, handle: &ChainHandle, sender: Address, nonce: u64, deadline: Instant) -> u64 {
        let waiter = self.nonce_waiters().register((sender, nonce));
        let (mut known_nonce, mut advanced_at) = (0, Instant::now());
        while let Ok(next_nonce) = handle.get_pending_nonce(sender)
            && next_nonce < nonce
        {
            if next_nonce > known_nonce {
                (known_nonce, advanced_at) = (next_nonce, Instant::now());
            }
            let remaining = deadline.min(advanced_at + NONCE_GAP_TIMEOUT).saturating_duration_since(Instant::now());
            if remaining.is_zero() || timeout(remaining.min(NONCE_POLL_INTERVAL), waiter.wait()).await.is_ok() {
                break;
            }
        }
        known_nonce
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn an_invalid_timeout_becomes_the_default() {
        for argument in
            [json!(0), json!(-1), json!(1.5), json!(60_001), json!(1e30), json!("soon"), json!(null), json!([])]
        {
            assert_eq!(parse_timeout(Some(argument.clone()), 60_000), Duration::from_secs(60), "{argument}");
        }
        for argument in [json!(250), json!("0xfa")] {
            assert_eq!(parse_timeout(Some(argument), 60_000), Duration::from_millis(250));
        }
    }
}
