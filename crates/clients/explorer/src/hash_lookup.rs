//! Finds a message by its id, or a transaction and the messages whose steps it holds.

use alloy_primitives::Log;
use alloy_sol_types::SolEventInterface;
use futures::{FutureExt, StreamExt, stream};
use interlane_client::{ClientError, TransactionReceipt};
use interlane_contracts::IGateway::IGatewayEvents;
use interlane_primitives::{ChainId, GATEWAY_ADDRESS, Hash};
use interlane_rpc_types::{InterlaneApiClient, MessageStatus, Status};
use jsonrpsee::http_client::HttpClient;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use serde::Serialize;

use crate::Explorer;
use crate::search::{MAX_CONCURRENT_LOOKUPS, SearchResult};
use crate::tracking::{MessageKey, Outages, TrackedMessage};

const MAX_CACHED_TRANSACTIONS: usize = 4096;

/// What a proved receipt says.
#[derive(Clone, Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct TransactionSummary {
    chain: ChainId,
    is_success: bool,
    /// The messages that it sent, delivered or paid back.
    message_count: usize,
}

/// The proved receipts of recently shown transactions, with their messages. They outlive an outage.
pub(crate) struct ProvedTransactions(Mutex<Cache<Hash, (TransactionSummary, Vec<MessageKey>)>>);

impl Default for ProvedTransactions {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(MAX_CACHED_TRANSACTIONS)))
    }
}

/// What one chain has under a hash.
enum Finding {
    Message(Box<TrackedMessage>),
    Receipt(TransactionReceipt),
    /// Not proved, and empty if there is nothing.
    Pending(Vec<MessageStatus>),
}

/// Returns the message whose step `log`, on `chain`, records.
fn decode_message_key(chain: ChainId, log: &Log) -> Option<MessageKey> {
    match IGatewayEvents::decode_log(log).ok().filter(|_| log.address == GATEWAY_ADDRESS)?.data {
        IGatewayEvents::MessageQueued(event) => Some((chain, event.messageId)),
        IGatewayEvents::MessageRefunded(event) => Some((chain, event.messageId)),
        IGatewayEvents::ValueReturned(event) => Some((chain, event.messageId)),
        IGatewayEvents::MessageExecuted(event) => Some((ChainId(event.source), event.messageId)),
        IGatewayEvents::MessageExpired(event) => Some((ChainId(event.source), event.messageId)),
        _ => None,
    }
}

impl Explorer {
    /// Searches every chain for `hash`. A proved answer ends the search, whatever the other chains say.
    pub(crate) async fn find_hash(&self, hash: Hash) -> SearchResult {
        let known_transaction = self.proved_transactions.0.lock().get(&hash).cloned();
        if let Some((summary, keys)) = known_transaction {
            return self.describe_transaction(summary, keys).await;
        }
        let known_source = self.proved_messages.get(hash).map(|known| known.message.source);
        let chains = known_source.map_or_else(|| self.list_chains(), |source| vec![source]);
        let search_chain = |chain| self.search_chain(chain, hash).map(move |finding| (chain, finding)).boxed();
        let requests: Vec<_> = chains.into_iter().map(search_chain).collect();
        let mut findings = stream::iter(requests).buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        let mut result = SearchResult::default();
        while let Some((chain, finding)) = findings.next().await {
            match finding {
                Ok(Finding::Message(tracked)) => {
                    result = SearchResult::default();
                    result.messages.push(*tracked);
                    break;
                }
                Ok(Finding::Receipt(receipt)) => return self.describe_receipt(chain, receipt).await,
                Ok(Finding::Pending(messages)) => result.messages.extend(messages.into_iter().map(Into::into)),
                Err(error) => result.record_failure(chain, &error),
            }
        }
        if result.is_empty() {
            let (unresolved_chain, drop_report, unlisted_chains) = tokio::join!(
                self.find_unresolved_chain(hash),
                self.client.find_drop_report(hash),
                self.list_unlisted_chains()
            );
            result.unresolved_chain = unresolved_chain;
            result.drop_reason = drop_report.and_then(|report| report.reason).map(|reason| reason.to_string());
            result.unavailable_chains.extend(unlisted_chains);
        }
        result
    }

    /// Returns the chain of the transaction with `hash`, if a node has it and its nonce is unused. A node also has
    /// executed transactions whose proofs are pruned.
    async fn find_unresolved_chain(&self, hash: Hash) -> Option<ChainId> {
        let transaction = self.client.find_transaction(hash).await.ok()??;
        let nonces = self.client.fetch_pending_nonces(transaction.chain, transaction.sender).await.ok()?;
        (nonces.start <= transaction.nonce).then_some(transaction.chain)
    }

    async fn search_chain(&self, chain: ChainId, hash: Hash) -> Result<Finding, ClientError> {
        // Pending messages are read first, so that one that is finalized meanwhile is found in either form.
        let pending = self.find_pending_messages(chain, hash).await;
        let outages = Outages::default();
        match tokio::join!(self.track_message((chain, hash), &outages), self.client.get_receipt(chain, hash)) {
            (Ok(Some(tracked)), _) => Ok(Finding::Message(Box::new(tracked))),
            (_, Ok(Some(receipt))) => Ok(Finding::Receipt(receipt)),
            (Err(error), _) | (_, Err(error)) if pending.is_empty() => Err(error),
            _ => Ok(Finding::Pending(pending)),
        }
    }

    async fn describe_receipt(&self, chain: ChainId, receipt: TransactionReceipt) -> SearchResult {
        let mut keys: Vec<_> = receipt.logs.iter().filter_map(|log| decode_message_key(chain, log)).collect();
        // A delivery's hash is its message's id, and that message's page links to the others.
        if let Some(&key) = keys.iter().find(|(_, id)| *id == receipt.hash) {
            keys = vec![key];
        }
        let summary = TransactionSummary { chain, is_success: receipt.is_success, message_count: keys.len() };
        self.proved_transactions.0.lock().insert(receipt.hash, (summary.clone(), keys.clone()));
        self.describe_transaction(summary, keys).await
    }

    async fn describe_transaction(&self, summary: TransactionSummary, keys: Vec<MessageKey>) -> SearchResult {
        let mut result = SearchResult::default();
        result.transaction = Some(summary);
        for ((source, _), tracked) in self.track_messages(keys).await {
            match tracked {
                Ok(Some(tracked)) => result.messages.push(tracked),
                Ok(None) => drop(result.unavailable_chains.insert(source)),
                Err(error) => result.record_failure(source, &error),
            }
        }
        result
    }

    /// Returns the pending messages with the id or transaction `hash`. They have no proof, so two endpoints must agree.
    async fn find_pending_messages(&self, chain: ChainId, hash: Hash) -> Vec<MessageStatus> {
        let request = |rpc: HttpClient| async move {
            let (by_id, by_transaction) =
                tokio::join!(rpc.get_message_status(hash), rpc.get_messages_by_transaction(hash));
            let mut messages = by_transaction.ok().flatten().unwrap_or_else(|| Vec::from_iter(by_id.ok().flatten()));
            messages.retain(|message| message.source == chain && message.status == Status::Pending);
            Ok(messages)
        };
        let answers = self.collect_answers(chain, request).await.unwrap_or_default();
        let quorum = self.client.network().find_chain(chain).map_or(1, |entry| entry.rpc_urls.len()).min(2);
        let has_quorum = |answer: &&Vec<_>| answers.iter().filter(|other| other == answer).count() >= quorum;
        answers.iter().filter(|answer| !answer.is_empty()).find(has_quorum).cloned().unwrap_or_default()
    }
}
