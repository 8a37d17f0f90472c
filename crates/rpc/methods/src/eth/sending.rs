//! Sends transactions.
//!
//! A wallet that reads an error as a refusal signs the payment again. So a transaction that the node has admitted, now
//! or earlier, gets only its hash, its receipt or [`RpcError::describe_unconfirmed`] (`journal/decisions/transaction-outcomes.md`).

use std::cell::OnceCell;
use std::sync::atomic::Ordering;
use std::time::Duration;

use alloy_primitives::{U64, keccak256};
use interlane_execution::Transaction;
use interlane_mempool::SubmitOptions;
use interlane_primitives::{Address, Bytes, Hash};
use interlane_rollup::{AdmissionError, ChainHandle, Overload, PastState};
use interlane_rpc_types::{ErrorCode, SendResult};
use tokio::time::{Instant, timeout};

use super::acknowledgements::{ActiveSend, REPEAT_WINDOW};
use crate::caller::Caller;
use crate::chain::Chain;
use crate::error::{Result, RpcError};
use crate::memory::PREPAID_ENTRY_BYTES;
use crate::view::View;

/// Concurrent calls of one sender arrive in any order. So a nonce gap is refused only once the sender's next nonce has
/// not advanced for this long.
const NONCE_GAP_TIMEOUT: Duration = Duration::from_secs(1);
/// How soon a gap is seen closed by anything other than `eth_sendRawTransactionSync`.
const NONCE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The search for an old transaction decodes its block, and transactions have no rate limit.
const MAX_RESOLUTION_DURATION: Duration = Duration::from_secs(2);

/// On an overloaded chain, the other results of a batch wait at most this long for that search.
const OVERLOADED_RESOLUTION_TIMEOUT: Duration = Duration::from_millis(250);

type AdmissionResult = std::result::Result<Hash, AdmissionError>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum SendMethod {
    /// One `eth_sendRawTransaction`.
    Single,
    /// Those of a JSON-RPC batch.
    Batch,
    /// `interlane_sendRawTransactions`.
    List,
}

/// A transaction that the node has pooled, or has found in a block.
#[derive(Clone, Copy)]
struct Acceptance {
    hash: Hash,
    /// Absent until it has been found in the pool or in a block.
    sender_and_nonce: Option<(Address, u64)>,
}

impl From<Hash> for Acceptance {
    fn from(hash: Hash) -> Self {
        Self { hash, sender_and_nonce: None }
    }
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
fn find_oldest_covered_state(view: &View) -> Option<PastState> {
    view.handle.find_past_state(&view.state, view.handle.get_oldest_state_number(&view.state)).ok()?
}

/// Finds the transaction with `hash` in the pool or in a recent block, which needs no disk.
fn find_recent_acceptance(view: &View, hash: Hash) -> Option<Acceptance> {
    if let Some(transaction) = view.find_pending_transaction(hash) {
        let sender_and_nonce = Some((transaction.sender, transaction.nonce));
        // Its block can be rolled back, and the node that it came through can have failed.
        view.handle.pool().insert_executed(transaction, view.number());
        return Some(Acceptance { hash, sender_and_nonce });
    }
    Some(Acceptance { hash, sender_and_nonce: view.find_recent(hash).0.receipt?.sender_and_nonce })
}

/// Accepts the refused transaction if it has itself used its nonce.
fn resolve_used_nonce(view: &View, used: &UsedNonce, oldest_state: &OnceCell<Option<PastState>>) -> Result<Acceptance> {
    let UsedNonce { hash, ref raw, ref refusal, .. } = *used;
    if let Some(acceptance) = find_recent_acceptance(view, hash) {
        return Ok(acceptance);
    }
    if let Some(summary) = view.find_summary(hash).map_err(|error| describe_unchecked_nonce(hash, &error))? {
        return Ok(Acceptance { hash, sender_and_nonce: summary.sender_and_nonce });
    }
    let is_used_in_known_block = || {
        let state = oldest_state.get_or_init(|| find_oldest_covered_state(view)).as_ref()?;
        let Transaction { sender, nonce, .. } = Transaction::recover(raw.clone(), view.chain_id()).ok()?;
        state.read_state(|state| state.get_account(sender).nonce <= nonce).ok()
    };
    let earliest = view.history.get_earliest_number();
    if earliest == 1 || refusal.is_retryable() || is_used_in_known_block() == Some(true) {
        return Err(refusal.clone().into());
    }
    let cause = format!("may have executed: its nonce is used, and this node lacks the blocks below {earliest}");
    Err(RpcError::describe_unconfirmed(hash, cause))
}

/// Returns the results of `resolve`, which starts no further search after [`MAX_RESOLUTION_DURATION`].
fn resolve_until_timeout(
    refusals: &[UsedNonce],
    resolve: impl Fn(&UsedNonce) -> Result<Acceptance>,
) -> Vec<Result<Acceptance>> {
    let deadline = Instant::now() + MAX_RESOLUTION_DURATION;
    let resolve_in_time = |(index, used): (usize, &UsedNonce)| match index == 0 || Instant::now() < deadline {
        true => resolve(used),
        false => Err(describe_unchecked_nonce(used.hash, &"the batch has too many old transactions")),
    };
    refusals.iter().enumerate().map(resolve_in_time).collect()
}

fn describe_unchecked_nonce(hash: Hash, cause: &dyn std::fmt::Display) -> RpcError {
    RpcError::describe_unconfirmed(hash, format_args!("may have executed: its nonce is used ({cause})"))
}

impl Chain {
    /// Answers `eth_sendRawTransaction`, once the transaction outlives a restart.
    pub async fn submit_transaction(&self, transaction: Bytes) -> Result<Hash> {
        self.submit_all(vec![transaction], SendMethod::Single).await.remove(0)
    }

    /// Returns one result for each of `transactions`, once they are ordered if that is soon.
    ///
    /// A sender of batches has many nonces in flight. If an answered one were lost with this node, all later ones would
    /// wait for the sender's timeout (`journal/decisions/catching-up-under-load.md`).
    pub async fn submit_batch(&self, transactions: Vec<Bytes>) -> Vec<Result<Hash>> {
        self.submit_all(transactions, SendMethod::Batch).await
    }

    /// Answers `interlane_sendRawTransactions`.
    pub async fn submit_list(&self, transactions: Vec<alloy_primitives::Bytes>) -> Result<Vec<SendResult>> {
        let (actual, limit) = (transactions.len(), self.config().max_batch_entries as usize);
        if actual > limit {
            let message = format!("the list has {actual} transactions, maximum {limit}");
            return Err(RpcError::new(ErrorCode::InvalidParameters, message));
        }
        Caller::get_current().reserve_response(actual * PREPAID_ENTRY_BYTES)?;
        let results = self.submit_all(transactions.into_iter().map(|raw| raw.0).collect(), SendMethod::List).await;
        Ok(results
            .into_iter()
            .map(|result| result.map_or_else(|error| SendResult::Error(error.0), SendResult::Hash))
            .collect())
    }

    async fn submit_all(&self, transactions: Vec<Bytes>, method: SendMethod) -> Vec<Result<Hash>> {
        let (caller, waits_for_ordering) = (Caller::get_current(), method != SendMethod::Single);
        caller.has_sent_batch.fetch_or(waits_for_ordering, Ordering::Relaxed);
        let options = SubmitOptions {
            client: caller.client.id,
            refuses_gaps: false,
            allows_deferral: method == SendMethod::List,
        };
        let handle = match self.get_handle() {
            Ok(handle) => handle,
            Err(error) => return vec![Err(error); transactions.len()],
        };
        // Further requests would wait in the socket, unseen by the limits of admission, until their client repeats them.
        if waits_for_ordering && handle.pool().is_overloaded() {
            caller.release_call_permit();
        }
        let mut results = handle.pool().submit_for_client(&transactions, options).await;
        if let [Ok(hash)] = results[..]
            && let Some(pooled) = handle.get_pool_transaction(&hash)
        {
            caller.memory.set_open_payment(true);
            self.signing_window().record_send(pooled.sender, hash);
        }
        if waits_for_ordering {
            Box::pin(handle.pool().wait_for_execution(&mut results)).await;
        }
        let mut results = self.resolve_used_nonces(&handle, &transactions, results).await;
        // Also the ordered ones, because a reorg can drop their batch.
        let hashes = Vec::from_iter(results.iter().flatten().map(|acceptance| acceptance.hash));
        let pooled = handle.pool().list_transactions(&hashes);
        for (acceptance, pooled) in results.iter_mut().flatten().zip(&pooled) {
            let sender_and_nonce = pooled.as_ref().map(|pooled| (pooled.sender, pooled.nonce));
            acceptance.sender_and_nonce = acceptance.sender_and_nonce.or(sender_and_nonce);
        }
        let follows_finalized_read = matches!(&pooled[..], [Some(pooled)]
            if self.node().nonce_reads.has_finalized_read((self.id(), pooled.sender, pooled.nonce), caller.received_at));
        let storage = self.node().transaction_log.store_transactions(handle.pool(), &hashes, follows_finalized_read);
        // The write usually ends first, and then costs no wake-up.
        if let (false, &[hash]) = (waits_for_ordering, &hashes[..]) {
            self.wait_for_nonce_update(&handle, hash).await;
        }
        let is_stored = storage.await;
        let acknowledge_send = |result: Result<Acceptance>| {
            let acceptance = result?;
            if !is_stored && handle.get_pool_transaction(&acceptance.hash).is_some() {
                return Err(RpcError::describe_unconfirmed(acceptance.hash, "is in the pool, but could not be stored"));
            }
            self.check_repeat(&handle, acceptance)?.record_success();
            Ok(acceptance.hash)
        };
        results.into_iter().map(acknowledge_send).collect()
    }

    /// If this node has given out the nonce of the pooled `hash`, waits until all nodes would give out the next one.
    ///
    /// Its sender may read that from another node. An equal payment would otherwise have the same bytes, and get its hash.
    async fn wait_for_nonce_update(&self, handle: &ChainHandle, hash: Hash) {
        let caller = Caller::get_current();
        if let Some(pooled) = handle.get_pool_transaction(&hash)
            && self.node().nonce_reads.count_reads((self.id(), pooled.sender, pooled.nonce), caller.received_at) > 0
            && let Ok(_permit) = self.reserve_waiting_call()
        {
            caller.release_call_permit();
            handle.pool().wait_for_prompt_ordering(hash).await;
        }
    }

    /// Fails if another call has sent the same bytes or still does, and they may have been signed again.
    fn check_repeat(
        &self,
        handle: &ChainHandle,
        Acceptance { hash, sender_and_nonce }: Acceptance,
    ) -> Result<ActiveSend<'_>> {
        let (send, caller) = (self.acknowledgements().start_send(hash), Caller::get_current());
        let find_pooled = || handle.get_pool_transaction(&hash).map(|pooled| (pooled.sender, pooled.nonce));
        // It can have been finalized since its admission.
        let find_finalized = || self.get_view().ok()?.find_recent(hash).0.receipt?.sender_and_nonce;
        // That search starts the recent index, which a sender of batches may not need.
        let needs_search = send.is_repeat || !caller.has_sent_batch.load(Ordering::Relaxed);
        let key = sender_and_nonce.or_else(find_pooled).or_else(|| needs_search.then(find_finalized)?);
        let key = key.map(|(sender, nonce)| (self.id(), sender, nonce));
        if key.is_some_and(|key| self.node().nonce_reads.record_send(key, hash, caller.received_at)) {
            return Err(RpcError::describe_repeat(hash));
        } else if !send.is_repeat {
            return Ok(send);
        }
        let is_retry = key.is_some_and(|key| {
            // ethers caches its reads, and reads the block number with each send.
            match self.node().nonce_reads.count_reads(key, caller.received_at) {
                _ if caller.has_head_query.load(Ordering::Relaxed) => false,
                0 => true,
                1 => !caller.get_head(self.id()).is_cached_since(caller.received_at - REPEAT_WINDOW),
                _ => false,
            }
        });
        if is_retry { Ok(send) } else { Err(RpcError::describe_repeat(hash)) }
    }

    /// Replaces each refusal of a transaction that this node has admitted or executed.
    async fn resolve_used_nonces(
        &self,
        handle: &ChainHandle,
        transactions: &[Bytes],
        results: Vec<AdmissionResult>,
    ) -> Vec<Result<Acceptance>> {
        let mut used_nonces = Vec::new();
        let resolve_result = |(index, (transaction, result)): (usize, (&Bytes, AdmissionResult))| {
            let error = match result {
                Ok(hash) => return Ok(hash.into()),
                // The pool has been searched for an unchecked transaction already.
                Err(
                    error @ (AdmissionError::Invalid(_)
                    | AdmissionError::Deferred
                    | AdmissionError::Overloaded(Overload::ClientBacklog)),
                ) => return Err(error.into()),
                Err(error) => error,
            };
            let hash = keccak256(transaction);
            match error {
                AdmissionError::Interrupted => return Err(describe_interruption(hash)),
                _ if handle.pool().acknowledge_transaction(&hash) => return Ok(hash.into()),
                AdmissionError::NonceTooLow { .. } | AdmissionError::NonceUsedSpeculatively(_) => {
                    used_nonces.push(UsedNonce { index, hash, raw: transaction.clone(), refusal: error.clone() });
                }
                _ => {}
            }
            Err(error.into())
        };
        let mut results = Vec::from_iter(transactions.iter().zip(results).enumerate().map(resolve_result));
        // Most are retries that have just executed. On a saturated machine, a query thread would start after their timeout.
        if let Some(view) = used_nonces.first().and_then(|_| self.get_view().ok()) {
            let mut accept = |used: &UsedNonce| {
                find_recent_acceptance(&view, used.hash).map(|found| results[used.index] = Ok(found))
            };
            used_nonces.retain(|used| accept(used).is_none());
        }
        if used_nonces.is_empty() {
            return results;
        }
        let refusals = used_nonces.clone();
        let resolve_all = move |view: &View| {
            let oldest_state = OnceCell::new();
            Ok(resolve_until_timeout(&refusals, |used| resolve_used_nonce(view, used, &oldest_state)))
        };
        let resolutions = Box::pin(self.query(resolve_all));
        let resolutions = if transactions.len() > 1 && handle.pool().is_overloaded() {
            let describe_timeout =
                |_| Err(RpcError::new(ErrorCode::Overloaded, "the node is too busy to search for it"));
            timeout(OVERLOADED_RESOLUTION_TIMEOUT, resolutions).await.unwrap_or_else(describe_timeout)
        } else {
            resolutions.await
        };
        for (position, UsedNonce { index, hash, .. }) in used_nonces.into_iter().enumerate() {
            results[index] = match &resolutions {
                Ok(resolutions) => resolutions[position].clone(),
                Err(error) => Err(describe_unchecked_nonce(hash, error)),
            };
        }
        results
    }

    /// Answers `eth_sendRawTransactionSync`.
    pub(super) async fn submit_and_wait(&self, transaction: Bytes, timeout: Duration) -> Result<String> {
        let (caller, hash) = (Caller::get_current(), keccak256(&transaction));
        let describe_refusal = |error: RpcError| match ErrorCode::from_code(error.0.code()) {
            Some(ErrorCode::NotReady | ErrorCode::Overloaded) => {
                RpcError::new(ErrorCode::TransactionNotAdmitted, error).with_data(&hash)
            }
            _ => error,
        };
        let handle = self.get_handle().map_err(describe_refusal)?;
        let _permit =
            self.reserve_waiting_call().map_err(|error| match handle.pool().acknowledge_transaction(&hash) {
                true => RpcError::describe_unconfirmed(hash, format_args!("is in the pool ({error})")),
                false => describe_refusal(error),
            })?;
        caller.release_call_permit();
        let deadline = caller.received_at + timeout;
        let admitted = self.admit_without_gap(&handle, transaction, deadline).await.map_err(describe_refusal)?;
        // After a timeout, viem fetches the receipt or asks another node, so the check cannot wait for the receipt.
        let send = self.check_repeat(&handle, admitted)?;
        let receipt = self.wait_for_receipt(hash, deadline).await.ok().flatten().ok_or_else(|| {
            RpcError::describe_unconfirmed(hash, format_args!("was admitted, but was not finalized within {timeout:?}"))
        })?;
        let describe_failure = |error| RpcError::describe_unconfirmed(hash, format_args!("is finalized ({error})"));
        let receipt = self.serialize_receipt(receipt).await.map_err(describe_failure)?;
        send.record_success();
        Ok(receipt)
    }

    async fn admit_without_gap(
        &self,
        handle: &ChainHandle,
        transaction: Bytes,
        deadline: Instant,
    ) -> Result<Acceptance> {
        let options =
            SubmitOptions { client: Caller::get_current().client.id, refuses_gaps: true, allows_deferral: false };
        let submit =
            async || handle.pool().submit_for_client(std::slice::from_ref(&transaction), options).await.remove(0);
        let mut result = submit().await;
        let mut known_nonce = None;
        // A lower nonce may have been waiting for admission all along. The repeated submission queues behind it.
        while let Err(AdmissionError::NonceGap { sender, expected, actual }) = result
            && known_nonce < Some(expected)
            && Instant::now() < deadline
        {
            known_nonce = Some(expected.max(self.wait_for_nonce(handle, sender, actual, deadline).await));
            result = submit().await;
        }
        let acceptance =
            self.resolve_used_nonces(handle, std::slice::from_ref(&transaction), vec![result]).await.remove(0)?;
        if let Some(pooled) = handle.get_pool_transaction(&acceptance.hash) {
            self.signing_window().record_send(pooled.sender, acceptance.hash);
            self.nonce_waiters().wake((pooled.sender, pooled.compute_next_nonce()), || ());
        }
        Ok(acceptance)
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
    fn old_transactions_after_two_seconds_of_searches_are_unconfirmed() {
        let refusal = AdmissionError::NonceTooLow { expected: 1, actual: 0 };
        let used = UsedNonce { index: 0, hash: Hash::ZERO, raw: Bytes::new(), refusal };
        let results = resolve_until_timeout(&[used.clone(), used], |used| {
            std::thread::sleep(Duration::from_secs(2));
            Ok(used.hash.into())
        });
        assert_eq!(Vec::from_iter(results.into_iter().map(|result| Some(result.err()?.0.code()))), [None, Some(4)]);
    }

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
