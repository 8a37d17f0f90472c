//! Finds a message by its id, or a transaction and the messages whose steps it holds.

use alloy_primitives::Log;
use alloy_sol_types::SolEventInterface;
use futures::{FutureExt, StreamExt, stream};
use interlane_client::{ClientError, DropReport, TransactionReceipt};
use interlane_contracts::IGateway::IGatewayEvents;
use interlane_primitives::{Address, ChainId, GATEWAY_ADDRESS, Hash, MessageId};
use interlane_rpc_types::{MessageStatus, Status};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use serde::Serialize;

use crate::Explorer;
use crate::search::{MAX_CONCURRENT_LOOKUPS, SearchResult};
use crate::tracking::{Outages, TrackedMessage};

const MAX_CACHED_TRANSACTIONS: usize = 4096;

/// What a proved receipt says.
#[derive(Clone, Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct TransactionSummary {
    chain: ChainId,
    is_success: bool,
    /// The messages that it sent, delivered or paid back.
    steps: Vec<ReceiptStep>,
    /// The rollup and the hash of the transaction that this ledger transaction has forced.
    forced: Option<(ChainId, Hash)>,
}

/// The status that a receipt gives a message. It is known even if the message's source is unavailable or pruned.
#[derive(Clone, Copy, Serialize)]
struct ReceiptStep {
    source: ChainId,
    id: MessageId,
    status: Status,
}

/// A [`DropReport`], with its reason as a sentence.
#[derive(Serialize)]
pub(crate) struct DropSummary {
    sender: Address,
    reason: String,
    replacement: Option<Hash>,
}

impl From<DropReport> for DropSummary {
    fn from(DropReport { sender, reason, replacement, .. }: DropReport) -> Self {
        Self { sender, reason: reason.to_string(), replacement }
    }
}

/// The proved receipts of recently shown transactions. They outlive an outage.
pub(crate) struct ProvedTransactions(Mutex<Cache<Hash, TransactionSummary>>);

impl Default for ProvedTransactions {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(MAX_CACHED_TRANSACTIONS)))
    }
}

/// What one chain has under a hash.
enum ChainMatch {
    Message(Box<TrackedMessage>),
    Receipt(TransactionReceipt),
    /// Not proved, and empty if there is nothing.
    Pending(Vec<MessageStatus>),
}

/// Returns the step that `log`, on `chain`, records.
fn decode_step(chain: ChainId, log: &Log) -> Option<ReceiptStep> {
    let event = IGatewayEvents::decode_log(log).ok().filter(|_| log.address == GATEWAY_ADDRESS)?.data;
    let (source, id, status) = match event {
        IGatewayEvents::MessageQueued(event) => (chain, event.messageId, Status::Sent),
        IGatewayEvents::MessageRefunded(event) => (chain, event.messageId, Status::Refunded),
        IGatewayEvents::ValueReturned(event) => (chain, event.messageId, Status::Returned),
        IGatewayEvents::MessageExecuted(event) => {
            (ChainId(event.source), event.messageId, if event.success { Status::Executed } else { Status::Reverted })
        }
        IGatewayEvents::MessageExpired(event) => (ChainId(event.source), event.messageId, Status::Expired),
        _ => return None,
    };
    Some(ReceiptStep { source, id, status })
}

impl Explorer {
    /// Searches every chain for `hash`. A proved answer ends the search, whatever the other chains say.
    pub(crate) async fn find_hash(&self, hash: Hash) -> SearchResult {
        let known_transaction = self.proved_transactions.0.lock().get(&hash).cloned();
        if let Some(summary) = known_transaction {
            return self.describe_transaction(summary).await;
        }
        let known_source = self.proved_messages.get(hash).map(|known| known.message.source);
        let chains = known_source.map_or_else(|| self.list_chains(), |source| vec![source]);
        let search_chain = |chain| self.search_chain(chain, hash).map(move |lookup| (chain, lookup)).boxed();
        let requests: Vec<_> = chains.into_iter().map(search_chain).collect();
        let mut lookups = stream::iter(requests).buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        let mut result = SearchResult::default();
        while let Some((chain, lookup)) = lookups.next().await {
            match lookup {
                Ok(ChainMatch::Message(tracked)) => {
                    result = SearchResult::default();
                    result.messages.push(*tracked);
                    break;
                }
                Ok(ChainMatch::Receipt(receipt)) => return self.describe_receipt(chain, receipt).await,
                Ok(ChainMatch::Pending(messages)) => result.messages.extend(messages.into_iter().map(Into::into)),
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
            result.drop_report = drop_report.map(Into::into);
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

    async fn search_chain(&self, chain: ChainId, hash: Hash) -> Result<ChainMatch, ClientError> {
        // Pending messages are read first, so that one that is finalized meanwhile is found in either form.
        let pending = self.client.find_pending_messages(chain, hash).await;
        let outages = Outages::default();
        match tokio::join!(self.track_message((chain, hash), &outages), self.client.get_receipt(chain, hash)) {
            (Ok(Some(tracked)), _) => Ok(ChainMatch::Message(Box::new(tracked))),
            (_, Ok(Some(receipt))) => Ok(ChainMatch::Receipt(receipt)),
            (Err(error), _) | (_, Err(error)) if pending.as_ref().is_ok_and(Vec::is_empty) => Err(error),
            _ => pending.map(ChainMatch::Pending),
        }
    }

    async fn describe_receipt(&self, chain: ChainId, receipt: TransactionReceipt) -> SearchResult {
        let TransactionReceipt { hash, is_success, logs, .. } = receipt;
        let mut steps: Vec<_> = logs.iter().filter_map(|log| decode_step(chain, log)).collect();
        // A delivery's hash is its message's id, and that message's page links to the others.
        if let Some(&step) = steps.iter().find(|step| step.id == hash) {
            steps = vec![step];
        }
        let may_force = is_success && steps.is_empty() && chain == self.client.network().base.chain_id;
        let forced = match if may_force { self.client.find_forced_transaction(hash).await } else { Ok(None) } {
            Ok(forced) => forced,
            Err(error) => {
                let mut result = SearchResult::default();
                result.record_failure(chain, &error);
                return result;
            }
        };
        let summary = TransactionSummary { chain, is_success, steps, forced };
        self.proved_transactions.0.lock().insert(hash, summary.clone());
        self.describe_transaction(summary).await
    }

    async fn describe_transaction(&self, summary: TransactionSummary) -> SearchResult {
        let keys = summary.steps.iter().map(|step| (step.source, step.id)).collect();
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
}
