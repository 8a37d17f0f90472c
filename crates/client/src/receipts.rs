//! Establishes what became of a transaction: it has a proved receipt, or another one has used its nonce.

use std::time::Duration;

use alloy_eips::Encodable2718;
use alloy_primitives::Log;
use alloy_sol_types::SolEvent;
use interlane_api::{ErrorCode, InterlaneApiClient, PageRequest};
use interlane_execution::abi::IGateway;
use interlane_primitives::{ChainId, GATEWAY_ADDRESS, Hash, MessageId};
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use serde::de::IgnoredAny;
use tokio::time::sleep;

use crate::client::LastFailure;
use crate::verifier::check_field;
use crate::{Client, ClientError, InvalidAnswer, SignedTransaction};

const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How many of a sender's newest messages are searched for the transaction that used a nonce.
const MAX_REPLACEMENT_CANDIDATES: usize = 32;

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

    /// Returns the id of the message that a call of the gateway's `send` queued.
    pub fn get_message_id(&self) -> Result<MessageId, ClientError> {
        self.list_message_ids().pop().ok_or(ClientError::TransactionReverted(self.hash))
    }
}

/// One endpoint's evidence that another transaction has used a nonce.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Replacement {
    /// It proved the receipt of that transaction.
    Proved,
    /// It proved that the nonce is used, and then claimed to have no receipt of ours.
    Reported,
}

impl Client {
    /// Returns the receipt of the transaction with `hash`, if it is finalized.
    pub async fn get_receipt(&self, chain: ChainId, hash: Hash) -> Result<Option<TransactionReceipt>, ClientError> {
        self.get_endpoints(chain)?.find_answer(|rpc| self.fetch_receipt(rpc, chain, hash)).await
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

    /// Waits without a timeout for the receipt of `transaction`, or for [`ClientError::NonceTaken`]. It submits nothing.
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
            let is_sufficient = |found: &[Replacement]| found.contains(&Replacement::Proved) || found.len() >= quorum;
            endpoints
                .poll_each(interval, last_failure, |rpc| self.find_replacement(rpc, transaction), is_sufficient)
                .await
        };
        tokio::select! {
            biased;
            receipt = self.poll_receipt(chain, hash, last_failure) => receipt,
            _ = wait_for_replacement => Err(ClientError::NonceTaken { nonce, hash }),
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
        let receipts = endpoints.poll_each(interval.min(MAX_POLL_INTERVAL), last_failure, fetch_receipt, |_| true);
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
        if self.fetch_account(&rpc, transaction.chain, transaction.sender).await?.0.nonce <= transaction.nonce {
            return Ok(None);
        }
        // Not the proof's method, which also reports pruning for a receipt that exists but cannot be proved.
        let receipt = rpc.request::<Option<IgnoredAny>, _>("eth_getTransactionReceipt", [transaction.hash]).await;
        let is_absent = match receipt.map_err(ClientError::from) {
            Ok(Some(_)) => return Ok(None),
            Ok(None) => true,
            Err(error) if error.has_code(ErrorCode::PrunedHistory) => {
                rpc.get_node_status().await?.earliest_block <= transaction.first_block
            }
            Err(error) => return Err(error),
        };
        if self.prove_replacement(&rpc, transaction).await.unwrap_or(false) {
            return Ok(Some(Replacement::Proved));
        }
        Ok(is_absent.then_some(Replacement::Reported))
    }

    /// Searches the sender's newest payments for a finalized one with the nonce of `transaction`.
    async fn prove_replacement(&self, rpc: &HttpClient, transaction: &SignedTransaction) -> Result<bool, ClientError> {
        let &SignedTransaction { chain, sender, nonce, hash, .. } = transaction;
        let page = PageRequest { cursor: None, limit: Some(MAX_REPLACEMENT_CANDIDATES) };
        let mut messages = rpc.get_messages_by_wallet(sender, Some(page)).await?.messages;
        messages.truncate(MAX_REPLACEMENT_CANDIDATES);
        for message in messages {
            let Some(step) = message.queued.filter(|_| message.source == chain) else { continue };
            let Some(other) = fetch_transaction(rpc, chain, step.transaction_hash).await? else { continue };
            if other.sender == sender && other.nonce <= nonce {
                let is_replacement = other.nonce == nonce && other.hash != hash;
                return Ok(is_replacement && self.fetch_receipt(rpc.clone(), chain, other.hash).await?.is_some());
            }
        }
        Ok(false)
    }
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
    let reported: alloy_rpc_types_eth::Transaction = serde_json::from_value(reported).map_err(InvalidAnswer::Json)?;
    let transaction = SignedTransaction::decode(chain, reported.inner.encoded_2718().into());
    let transaction = transaction.map_err(InvalidAnswer::Transaction)?;
    check_field("transaction", hash, transaction.hash)?;
    Ok(Some(transaction))
}
