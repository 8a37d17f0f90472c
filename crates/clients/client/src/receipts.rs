//! Establishes what became of a transaction: it has a proved receipt, or another one has used its nonce.

use std::time::Duration;

use alloy_eips::Encodable2718;
use alloy_primitives::{Log, U64};
use alloy_sol_types::SolEvent;
use interlane_execution::abi::IGateway;
use interlane_execution::compute_return_hash;
use interlane_primitives::{Address, ChainId, GATEWAY_ADDRESS, Hash, MessageId};
use interlane_rpc_types::{ErrorCode, InterlaneApiClient, PageRequest};
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::client::LastFailure;
use crate::messages::ignore_pruning;
use crate::verifier::check_field;
use crate::{Client, ClientError, InvalidResponse, SignedTransaction};

const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How many of a sender's newest messages are searched for the transaction that used a nonce.
const MAX_REPLACEMENT_CANDIDATES: usize = 32;
/// How many blocks are searched for that transaction, if it sent no message, before an endpoint's report counts.
const MAX_REPLACEMENT_BLOCKS: usize = 256;

/// The finalized result of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionReceipt {
    pub hash: Hash,
    pub block_number: u64,
    pub is_success: bool,
    pub gas_used: u64,
    pub logs: Vec<Log>,
}

impl TransactionReceipt {
    /// Returns the ids of the messages that the transaction sent.
    pub fn list_message_ids(&self) -> Vec<MessageId> {
        let logs = self.logs.iter().filter(|log| log.address == GATEWAY_ADDRESS);
        logs.filter_map(|log| Some(IGateway::MessageQueued::decode_log_data(log).ok()?.messageId)).collect()
    }

    /// Returns whether this is the receipt of a consumed message, whose id is then `hash`.
    pub(crate) fn is_delivery(&self) -> bool {
        self.logs.iter().any(|log| log.address == GATEWAY_ADDRESS && log.topics().get(1) == Some(&self.hash))
    }

    /// Returns the id of the message whose delivery or return has this receipt.
    pub(crate) fn find_consumed_message(&self) -> Option<MessageId> {
        let id = *self.logs.last().filter(|log| log.address == GATEWAY_ADDRESS)?.topics().get(1)?;
        [id, compute_return_hash(id)].contains(&self.hash).then_some(id)
    }

    /// Returns the id of the message that a call of the gateway's `send` queued.
    pub fn get_message_id(&self) -> Result<MessageId, ClientError> {
        self.list_message_ids().pop().ok_or(ClientError::TransactionReverted(self.hash))
    }
}

/// What is proved about the transaction that has used the nonce of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConflictingTransaction {
    /// It has its own purpose, and won a race. Only then may a client sign the loser again without being asked to.
    Independent,
    /// It is an empty transfer to its sender.
    Cancellation,
    /// It was not found, so it may be a cancellation, or the same call at a higher fee. A majority of the endpoints has
    /// no receipt of the loser.
    Unknown,
}

impl std::fmt::Display for ConflictingTransaction {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Cancellation => "a cancellation",
            Self::Independent => "another transaction of the wallet",
            Self::Unknown => "another transaction of the wallet, which may be this one at a higher fee,",
        })
    }
}

/// The fields of a block that locate a sender's nonce.
#[derive(Deserialize)]
struct BlockSummary {
    transactions: Vec<TransactionSummary>,
}

#[derive(Deserialize)]
struct TransactionSummary {
    hash: Hash,
    from: Address,
    nonce: U64,
}

/// One endpoint's evidence that another transaction has used a nonce.
#[derive(Clone, Copy)]
enum Replacement {
    /// It proved the receipt of that transaction.
    Proved(ConflictingTransaction),
    /// It proved the success of the transaction with this hash, which makes the same call at a higher fee.
    Repriced(Hash),
    /// It proved that the nonce is used, and then claimed to have no receipt of ours.
    Reported,
}

impl Replacement {
    fn into_error(self, &SignedTransaction { nonce, hash, .. }: &SignedTransaction) -> ClientError {
        match self {
            Self::Proved(rival) => ClientError::NonceTaken { nonce, hash, rival },
            Self::Repriced(replacement) => ClientError::Repriced { hash, replacement },
            Self::Reported => ClientError::NonceTaken { nonce, hash, rival: ConflictingTransaction::Unknown },
        }
    }
}

impl Client {
    /// Returns the receipt of the transaction with `hash`, if it is finalized.
    pub async fn get_receipt(&self, chain: ChainId, hash: Hash) -> Result<Option<TransactionReceipt>, ClientError> {
        self.get_endpoints(chain)?.find_response(|rpc| self.fetch_receipt(rpc, chain, hash)).await
    }

    /// Waits until the transaction with `hash` is finalized.
    pub async fn wait_for_receipt(&self, chain: ChainId, hash: Hash) -> Result<TransactionReceipt, ClientError> {
        let last_failure = LastFailure::default();
        self.limit_finalization_time(hash, &last_failure, self.poll_receipt(chain, hash, &last_failure)).await
    }

    /// Waits for the receipt of `transaction`, or for [`ClientError::NonceTaken`], without submitting it.
    pub async fn wait_for_transaction(
        &self,
        transaction: &SignedTransaction,
    ) -> Result<TransactionReceipt, ClientError> {
        let last_failure = LastFailure::default();
        let observation = self.observe_transaction(transaction, &last_failure);
        self.limit_finalization_time(transaction.hash, &last_failure, observation).await
    }

    /// Like [`Self::wait_for_transaction`], but returns `None` at once if the transaction's nonce is still unused.
    pub async fn check_transaction(
        &self,
        transaction: &SignedTransaction,
    ) -> Result<Option<TransactionReceipt>, ClientError> {
        if self.fetch_sender_state(transaction.chain, transaction.sender).await?.account.nonce <= transaction.nonce {
            return Ok(None);
        }
        self.wait_for_transaction(transaction).await.map(Some)
    }

    pub(crate) async fn limit_finalization_time<T>(
        &self,
        hash: Hash,
        last_failure: &LastFailure,
        future: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        self.limit_time(format!("the finalization of transaction {hash}"), last_failure, future).await
    }

    /// Waits without a timeout for the receipt of `transaction`, for [`ClientError::NonceTaken`],
    /// [`ClientError::Repriced`] or [`ClientError::OutcomePruned`]. It submits nothing.
    pub(crate) async fn observe_transaction(
        &self,
        transaction: &SignedTransaction,
        last_failure: &LastFailure,
    ) -> Result<TransactionReceipt, ClientError> {
        let &SignedTransaction { chain, hash, nonce, .. } = transaction;
        let endpoints = self.get_endpoints(chain)?;
        // A false report would make the caller pay twice, so a lone endpoint must prove it.
        let quorum = endpoints.get_majority().max(if self.options.trusts_nodes { 1 } else { 2 });
        let wait_for_replacement = async {
            let interval = self.parameters().finality_wait().min(MAX_POLL_INTERVAL) / 2;
            sleep(interval * 3).await;
            let is_sufficient =
                |found: &[Replacement]| !matches!(found.last(), Some(Replacement::Reported)) || found.len() >= quorum;
            let find_replacement = |rpc| self.find_replacement(rpc, transaction);
            let found = endpoints
                .poll_each(interval, |error| last_failure.record_error(error), find_replacement, is_sufficient)
                .await;
            found[found.len() - 1]
        };
        // Without a quorum, as with one URL, only the rival's proof decides, so every block is searched.
        let wait_for_conflict = async {
            sleep(self.get_retry_interval() * 2).await;
            let find_conflicting_transaction = |rpc| self.find_conflicting_transaction(rpc, transaction);
            endpoints
                .poll_each(
                    self.get_retry_interval(),
                    |error| last_failure.record_error(error),
                    find_conflicting_transaction,
                    |_| true,
                )
                .await[0]
        };
        let wait_for_pruning = async {
            // Between two consecutive reports, an endpoint that has the history has time to prove the outcome.
            let (mut report_count, mut next_query) = (0, Instant::now() + self.get_retry_interval() / 2);
            while report_count < 2 {
                sleep_until(next_query).await;
                next_query = Instant::now() + self.get_retry_interval();
                let replies = endpoints.broadcast_request(|rpc| self.is_outcome_pruned(rpc, transaction)).await;
                let pruned_count = replies.iter().filter(|reply| matches!(reply, Ok(true))).count();
                report_count = if pruned_count >= endpoints.get_majority() { report_count + 1 } else { 0 };
            }
        };
        tokio::select! {
            biased;
            receipt = self.poll_receipt(chain, hash, last_failure) => receipt,
            replacement = wait_for_replacement => Err(replacement.into_error(transaction)),
            replacement = wait_for_conflict => Err(replacement.into_error(transaction)),
            () = wait_for_pruning => Err(ClientError::OutcomePruned { nonce, hash }),
        }
    }

    async fn poll_receipt(
        &self,
        chain: ChainId,
        hash: Hash,
        last_failure: &LastFailure,
    ) -> Result<TransactionReceipt, ClientError> {
        let (endpoints, interval) = (self.get_endpoints(chain)?, self.parameters().block_time() / 2);
        let fetch_receipt = |rpc| async move {
            match self.fetch_receipt(rpc, chain, hash).await {
                // A node that prunes gives this for every hash that it does not know yet.
                Err(error) if error.has_code(ErrorCode::PrunedHistory) => Ok(None),
                result => result,
            }
        };
        let receipts = endpoints.poll_each(
            interval.min(MAX_POLL_INTERVAL),
            |error| last_failure.record_error(error),
            fetch_receipt,
            |_| true,
        );
        Ok(receipts.await.swap_remove(0))
    }

    pub(crate) async fn fetch_receipt(
        &self,
        rpc: HttpClient,
        chain: ChainId,
        hash: Hash,
    ) -> Result<Option<TransactionReceipt>, ClientError> {
        if !self.options.trusts_nodes {
            let proof = rpc.get_transaction_proof(hash).await?;
            return Ok(proof.map(|proof| self.verifier.verify_receipt(chain, hash, &proof.0)).transpose()?);
        }
        let receipt: Option<alloy_rpc_types_eth::TransactionReceipt> =
            rpc.request("eth_getTransactionReceipt", [hash]).await?;
        Ok(receipt.map(|receipt| TransactionReceipt {
            hash,
            block_number: receipt.block_number.unwrap_or_default(),
            is_success: receipt.status(),
            gas_used: receipt.gas_used,
            logs: receipt.logs().iter().map(|log| log.inner.clone()).collect(),
        }))
    }

    async fn find_replacement(
        &self,
        rpc: HttpClient,
        transaction: &SignedTransaction,
    ) -> Result<Option<Replacement>, ClientError> {
        let (account, block_number) = self.fetch_account(&rpc, transaction.chain, transaction.sender).await?;
        if account.nonce <= transaction.nonce {
            return Ok(None);
        }
        let has_receipt = check_receipt_presence(&rpc, transaction).await?;
        if has_receipt == Some(true) {
            return Ok(None);
        }
        // An endpoint that lacks history is asked again and again, for which reading its blocks is too costly.
        let last_block = if has_receipt.is_some() { block_number } else { 0 };
        let numbers = list_block_numbers(transaction.first_block, last_block).take(MAX_REPLACEMENT_BLOCKS);
        let search = timeout(self.options.timeout / 2, self.prove_replacement(&rpc, transaction, numbers));
        if let Ok(Ok(Some(replacement))) = search.await {
            return Ok(Some(replacement));
        }
        Ok(has_receipt.map(|_| Replacement::Reported))
    }

    /// Searches all blocks that can hold another transaction with the nonce of `transaction`, and proves it.
    async fn find_conflicting_transaction(
        &self,
        rpc: HttpClient,
        transaction: &SignedTransaction,
    ) -> Result<Option<Replacement>, ClientError> {
        let (account, last_block) = self.fetch_account(&rpc, transaction.chain, transaction.sender).await?;
        if account.nonce <= transaction.nonce || check_receipt_presence(&rpc, transaction).await? != Some(false) {
            return Ok(None);
        }
        self.prove_replacement(&rpc, transaction, list_block_numbers(transaction.first_block, last_block)).await
    }

    /// Returns whether `rpc` proves that the nonce of `transaction` is used, and lacks the history to prove by what.
    async fn is_outcome_pruned(&self, rpc: HttpClient, transaction: &SignedTransaction) -> Result<bool, ClientError> {
        let &SignedTransaction { chain, sender, nonce, hash, .. } = transaction;
        if self.fetch_account(&rpc, chain, sender).await?.0.nonce <= nonce {
            return Ok(false);
        }
        let is_pruning = |error: ClientError| error.has_code(ErrorCode::PrunedHistory);
        Ok(match check_receipt_presence(&rpc, transaction).await? {
            Some(has_receipt) => has_receipt && self.fetch_receipt(rpc, chain, hash).await.is_err_and(is_pruning),
            None => true,
        })
    }

    /// Searches the blocks with `numbers` for another transaction with the nonce of `transaction`, and proves it.
    async fn prove_replacement(
        &self,
        rpc: &HttpClient,
        transaction: &SignedTransaction,
        numbers: impl Iterator<Item = u64>,
    ) -> Result<Option<Replacement>, ClientError> {
        let &SignedTransaction { chain, sender, nonce, hash, .. } = transaction;
        let candidate = match search_payments(rpc, chain, sender, nonce).await {
            Ok(Some(payment)) => Some(payment),
            _ => search_blocks(rpc, transaction, numbers).await?,
        };
        let is_conflicting =
            |other: &SignedTransaction| (other.sender, other.nonce) == (sender, nonce) && other.hash != hash;
        let Some(other) = candidate.filter(is_conflicting) else { return Ok(None) };
        let Some(receipt) = self.fetch_receipt(rpc.clone(), chain, other.hash).await? else { return Ok(None) };
        Ok(Some(match (transaction.is_cancellation(), other.is_cancellation()) {
            (false, true) => Replacement::Proved(ConflictingTransaction::Cancellation),
            (false, false) if receipt.is_success && other.is_repricing_of(transaction) => {
                Replacement::Repriced(other.hash)
            }
            // Between two empty transfers there is nothing to cancel.
            _ => Replacement::Proved(ConflictingTransaction::Independent),
        }))
    }
}

/// Returns whether `rpc` has a receipt of `transaction`, or `None` if it lacks a block that may hold it.
async fn check_receipt_presence(
    rpc: &HttpClient,
    transaction: &SignedTransaction,
) -> Result<Option<bool>, ClientError> {
    // Not the proof's method, which also reports pruning for a receipt that exists but cannot be proved.
    let request_receipt = || async {
        let receipt = rpc.request::<Option<IgnoredAny>, _>("eth_getTransactionReceipt", [transaction.hash]).await;
        ignore_pruning(receipt.map(|receipt| Some(receipt.is_some())).map_err(ClientError::from))
    };
    let has_first_block =
        || async { Ok::<_, ClientError>(rpc.get_node_status().await?.earliest_block <= transaction.first_block) };
    if let Some(has_receipt) = request_receipt().await? {
        return Ok(Some(has_receipt));
    }
    // A backfill lowers `earliest_block` and pruning raises it, so it must cover `first_block` before and after a lookup.
    if !has_first_block().await? {
        return Ok(None);
    }
    let has_receipt = request_receipt().await?;
    Ok(has_receipt.or(has_first_block().await?.then_some(false)))
}

/// Searches the newest payments of `sender` for one with `nonce`.
pub(crate) async fn search_payments(
    rpc: &HttpClient,
    chain: ChainId,
    sender: Address,
    nonce: u64,
) -> Result<Option<SignedTransaction>, ClientError> {
    let page = PageRequest { cursor: None, limit: Some(MAX_REPLACEMENT_CANDIDATES) };
    let mut messages = rpc.get_messages_by_wallet(sender, Some(page)).await?.messages;
    messages.truncate(MAX_REPLACEMENT_CANDIDATES);
    for message in messages {
        let Some(step) = message.queued.filter(|_| message.source == chain) else { continue };
        let Some(other) = fetch_transaction(rpc, chain, step.transaction_hash).await? else { continue };
        if other.sender == sender && other.nonce <= nonce {
            return Ok((other.nonce == nonce).then_some(other));
        }
    }
    Ok(None)
}

/// Returns the numbers from `first_block` to `last_block`, alternately from each end. A rival usually follows the
/// signature or precedes the search.
fn list_block_numbers(first_block: u64, last_block: u64) -> impl Iterator<Item = u64> {
    let first_block = first_block.max(1);
    let select_number = move |index| if index % 2 == 0 { last_block - index / 2 } else { first_block + index / 2 };
    (first_block..=last_block).map(move |number| select_number(number - first_block))
}

/// Searches the blocks with `numbers` for a transaction with the sender and nonce of `transaction`.
async fn search_blocks(
    rpc: &HttpClient,
    transaction: &SignedTransaction,
    numbers: impl Iterator<Item = u64>,
) -> Result<Option<SignedTransaction>, ClientError> {
    let &SignedTransaction { chain, sender, nonce, .. } = transaction;
    for number in numbers {
        let block: BlockSummary = rpc.request("eth_getBlockByNumber", (U64::from(number), true)).await?;
        let has_nonce = |other: &&TransactionSummary| other.from == sender && other.nonce == U64::from(nonce);
        if let Some(other) = block.transactions.iter().find(has_nonce) {
            return fetch_transaction(rpc, chain, other.hash).await;
        }
    }
    Ok(None)
}

/// Returns the signed transaction with `hash` from a node's pool or history. The hash proves the bytes.
pub(crate) async fn fetch_transaction(
    rpc: &HttpClient,
    chain: ChainId,
    hash: Hash,
) -> Result<Option<SignedTransaction>, ClientError> {
    let reported: Option<serde_json::Value> = rpc.request("eth_getTransactionByHash", [hash]).await?;
    // A delivery appears as an unsigned transaction of the gateway.
    let is_signed = |reported: &serde_json::Value| reported["from"] != serde_json::json!(GATEWAY_ADDRESS);
    let Some(reported) = reported.filter(is_signed) else { return Ok(None) };
    let reported: alloy_rpc_types_eth::Transaction = serde_json::from_value(reported).map_err(InvalidResponse::Json)?;
    let transaction = SignedTransaction::decode(chain, reported.inner.encoded_2718().into());
    let transaction = transaction.map_err(InvalidResponse::Transaction)?;
    check_field("transaction", hash, transaction.hash)?;
    Ok(Some(transaction))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use interlane_rpc_types::BaseProgress;
    use jsonrpsee::RpcModule;
    use jsonrpsee::server::Server;
    use jsonrpsee::types::ErrorObjectOwned;
    use serde_json::json;

    use super::*;

    #[tokio::test]
    async fn a_backfill_that_ends_during_a_lookup_does_not_hide_a_receipt() {
        let mut module = RpcModule::new(AtomicBool::new(false));
        let pruned = ErrorObjectOwned::owned(ErrorCode::PrunedHistory as i32, "pruned", None::<()>);
        let get_receipt = move |is_backfilled: bool| is_backfilled.then(|| json!({})).ok_or(pruned.clone());
        module
            .register_method("eth_getTransactionReceipt", move |_, is_backfilled, _| {
                get_receipt(is_backfilled.swap(true, Ordering::Relaxed))
            })
            .unwrap();
        let status = json!({
            "networkId": Hash::ZERO, "chainId": 1, "isReady": true, "earliestBlock": 1, "finalizedBlock": 9,
            "pendingBlock": 9, "transactionCount": 0, "base": BaseProgress::default(),
        });
        module.register_method("interlane_getNodeStatus", move |_, _, _| status.clone()).unwrap();
        let server = Server::builder().build("127.0.0.1:0").await.unwrap();
        let rpc = HttpClient::builder().build(format!("http://{}", server.local_addr().unwrap())).unwrap();
        let _server = server.start(module);

        let (chain, sender, hash, raw) = Default::default();
        let transaction = SignedTransaction { chain, sender, nonce: 0, hash, raw, first_block: 1 };
        assert_eq!(check_receipt_presence(&rpc, &transaction).await.unwrap(), Some(true));
    }
}
