//! Searches every chain for a hash.

use futures::{StreamExt, stream};
use interlane_primitives::{Address, ChainId, Hash, MessageId};
use interlane_rpc_types::{DropReason, InterlaneApiClient, MessageStatus, Status, TransactionStage, TransactionStatus};
use jsonrpsee::http_client::HttpClient;
use tokio::time::{Instant, sleep};

use crate::messages::{fetch_known_steps, replace_status};
use crate::overview::MAX_CONCURRENT_REQUESTS;
use crate::receipts::{fetch_transaction, search_payments};
use crate::{Client, ClientError, SignedTransaction};

/// One node's report that it has dropped a transaction. It is not proved, and the transaction may still execute
/// through another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DropReport {
    pub chain: ChainId,
    pub sender: Address,
    pub nonce: u64,
    pub reason: DropReason,
    /// A finalized payment with the same sender and nonce. It may be the dropped one at a higher fee.
    pub replacement: Option<Hash>,
}

/// What one chain establishes about a hash.
enum ChainMatch {
    Proved(Vec<MessageStatus>),
    /// The hash is that of a finalized transaction that reverted.
    Reverted,
    Pending(Vec<MessageStatus>),
}

/// What an endpoint reports, without a proof, about the messages that a hash names.
#[derive(PartialEq)]
enum Report {
    NoMessages,
    Pending(Vec<MessageStatus>),
    Finalized,
}

impl Client {
    /// Returns the messages that the transaction with `hash` sent, which are pending until it is finalized. Returns
    /// `None` if it has neither a pending message nor a receipt, and [`ClientError::TransactionReverted`] if it reverted.
    pub async fn get_transaction_messages(
        &self,
        chain: ChainId,
        hash: Hash,
    ) -> Result<Option<Vec<MessageStatus>>, ClientError> {
        self.search_chain(chain, hash).await?.map(|chain_match| chain_match.into_messages(hash)).transpose()
    }

    /// Searches every chain for a message with the id `hash`, or for a transaction with that hash, like
    /// [`Self::get_transaction_messages`]. A transaction that waits in a pool is found by [`Self::find_transaction`].
    pub async fn find_messages(&self, hash: Hash) -> Result<Option<Vec<MessageStatus>>, ClientError> {
        let is_proved = |chain_match: &ChainMatch| !matches!(chain_match, ChainMatch::Pending(_));
        let chain_match = self.search_chains(|chain| self.search_chain(chain, hash), is_proved).await?;
        chain_match.map(|chain_match| chain_match.into_messages(hash)).transpose()
    }

    /// Searches the pools and the history of every chain for the signed transaction with `hash`.
    pub async fn find_transaction(&self, hash: Hash) -> Result<Option<SignedTransaction>, ClientError> {
        let found = self.search_every_node(|rpc, chain| async move { fetch_transaction(&rpc, chain, hash).await });
        let Some(mut transaction) = found.await? else { return Ok(None) };
        // Otherwise any pruned block could hold it, and no node could deny its receipt.
        if let Ok(state) = self.fetch_sender_state(transaction.chain, transaction.sender).await
            && state.account.nonce <= transaction.nonce
        {
            transaction.first_block = state.block_number + 1;
        }
        Ok(Some(transaction))
    }

    /// Returns the rollup and the hash of the transaction that the ledger transaction with `hash` has forced, if any.
    pub async fn find_forced_transaction(&self, hash: Hash) -> Result<Option<(ChainId, Hash)>, ClientError> {
        let ledger = self.network().base.chain_id;
        let transaction = self.query_nodes(ledger, |rpc| async move { fetch_transaction(&rpc, ledger, hash).await });
        Ok(transaction.await?.and_then(|transaction| transaction.find_forced_transaction()))
    }

    /// Returns some node's report that it has dropped the transaction with `hash`.
    pub async fn find_drop_report(&self, hash: Hash) -> Option<DropReport> {
        let fetch_report = |rpc: HttpClient, chain| async move {
            let status = rpc.get_transaction_status(hash).await?;
            let status = status.filter(|status| status.hash == hash && status.status == TransactionStage::Dropped);
            Ok(status.and_then(|TransactionStatus { sender, nonce, reason, .. }| {
                Some(DropReport { chain, sender, nonce, reason: reason?, replacement: None })
            }))
        };
        let report @ DropReport { chain, sender, nonce, .. } = self.search_every_node(fetch_report).await.ok()??;
        let find_replacement = |rpc: HttpClient| async move {
            let Some(payment) = search_payments(&rpc, chain, sender, nonce).await? else { return Ok(None) };
            Ok(self.fetch_receipt(rpc, chain, payment.hash).await?.map(|receipt| receipt.hash))
        };
        Some(DropReport { replacement: self.query_nodes(chain, find_replacement).await.unwrap_or_default(), ..report })
    }

    /// Returns the pending messages of `chain` with the id or transaction `hash`. They have no proof, so two endpoints
    /// must agree, unless only one answers.
    pub async fn find_pending_messages(&self, chain: ChainId, hash: Hash) -> Result<Vec<MessageStatus>, ClientError> {
        Ok(match self.fetch_report(chain, hash).await? {
            Report::Pending(messages) => messages,
            Report::NoMessages | Report::Finalized => Vec::new(),
        })
    }

    /// Searches for something that any one node can hold alone, so that a majority's denial is not enough.
    async fn search_every_node<T, F>(
        &self,
        request: impl Fn(HttpClient, ChainId) -> F,
    ) -> Result<Option<T>, ClientError>
    where
        F: Future<Output = Result<Option<T>, ClientError>>,
    {
        let request = &request;
        let search_chain = |chain| async move {
            let replies = self.get_endpoints(chain)?.broadcast_request(|rpc| request(rpc, chain)).await;
            let rank_reply = |reply: &Result<Option<T>, _>| reply.as_ref().ok().map(Option::is_some);
            replies.into_iter().max_by_key(rank_reply).expect("there is a reply")
        };
        self.search_chains(search_chain, |_| true).await
    }

    /// Returns the first result that `is_final` accepts, or else any other result, or else a chain's error.
    pub(crate) async fn search_chains<T, F>(
        &self,
        search_chain: impl Fn(ChainId) -> F,
        is_final: impl Fn(&T) -> bool,
    ) -> Result<Option<T>, ClientError>
    where
        F: Future<Output = Result<Option<T>, ClientError>>,
    {
        let mut results = stream::iter(self.list_chains()).map(search_chain).buffer_unordered(MAX_CONCURRENT_REQUESTS);
        let mut fallback = Ok(None);
        while let Some(result) = results.next().await {
            match &result {
                Ok(Some(found)) if is_final(found) => return result,
                Ok(Some(_)) => fallback = result,
                Err(_) if matches!(fallback, Ok(None)) => fallback = result,
                _ => {}
            }
        }
        fallback
    }

    async fn search_chain(&self, chain: ChainId, hash: Hash) -> Result<Option<ChainMatch>, ClientError> {
        let mut retry_deadline = None;
        loop {
            let absence = match self.find_finalized_messages(chain, hash).await {
                result @ (Ok(Some(_)) | Err(ClientError::Unavailable(_))) => return result,
                absence => absence,
            };
            match self.fetch_report(chain, hash).await {
                Ok(Report::Pending(messages)) => return Ok(Some(ChainMatch::Pending(messages))),
                Ok(Report::NoMessages) => return absence,
                // Either the message was finalized between the two queries, or the nodes cannot prove it.
                Ok(Report::Finalized) => {}
                Err(error) => return absence.and(Err(error)),
            }
            if Instant::now() > *retry_deadline.get_or_insert_with(|| Instant::now() + self.get_retry_interval()) {
                let cause = format!("the nodes of chain {chain} report {hash} as finalized, and give no proof");
                return absence.and(Err(ClientError::Unavailable(cause)));
            }
            sleep(self.parameters().block_time() / 2).await;
        }
    }

    async fn find_finalized_messages(&self, chain: ChainId, hash: Hash) -> Result<Option<ChainMatch>, ClientError> {
        // The result is whether the transaction succeeded, and the ids of its messages.
        let find_ids = |rpc: HttpClient| async move {
            let (message, receipt) =
                tokio::join!(self.fetch_sending(rpc.clone(), chain, hash), self.fetch_receipt(rpc, chain, hash));
            match (message, receipt) {
                (Ok(Some(_)), _) => Ok(Some((true, vec![hash]))),
                // A delivery's receipt has its message's id as its hash, and the source answers for that message.
                (message, Ok(Some(receipt))) if receipt.is_delivery() => message.map(|_| None),
                (_, Ok(Some(receipt))) => Ok(Some(match receipt.find_consumed_message() {
                    // A return's receipt stands for the message that it has paid back.
                    Some(id) => (true, vec![id]),
                    None => (receipt.is_success, receipt.list_message_ids()),
                })),
                (message, receipt) => message.and(receipt).map(|_| None),
            }
        };
        Ok(match self.get_endpoints(chain)?.find_response_or_deny(find_ids).await? {
            Some((true, ids)) => Some(ChainMatch::Proved(self.get_sent_messages(chain, ids).await?)),
            Some((false, _)) => Some(ChainMatch::Reverted),
            None => None,
        })
    }

    /// Returns the statuses of messages that `source` has provably sent.
    async fn get_sent_messages(&self, source: ChainId, ids: Vec<MessageId>) -> Result<Vec<MessageStatus>, ClientError> {
        let mut results =
            stream::iter(ids).map(|id| self.get_sent_message(source, id)).buffered(MAX_CONCURRENT_REQUESTS);
        let mut messages = Vec::new();
        while let Some(result) = results.next().await {
            messages.push(result?);
        }
        Ok(messages)
    }

    async fn get_sent_message(&self, source: ChainId, id: MessageId) -> Result<MessageStatus, ClientError> {
        match self.get_message(source, id).await? {
            Some(message) => Ok(message),
            // The endpoint that proved the sending is ahead of the others.
            None => self.wait_for_progress(source, id, Status::Pending).await,
        }
    }

    /// Returns the report on the id or transaction `hash` that two endpoints of `chain` agree on.
    async fn fetch_report(&self, chain: ChainId, hash: Hash) -> Result<Report, ClientError> {
        let fetch_messages = |rpc: HttpClient| async move {
            let (message, messages) =
                tokio::join!(fetch_known_steps(&rpc, hash), rpc.get_messages_by_transaction(hash));
            let message = message.map(|message| message.filter(|message| message.id == hash));
            let mut messages = match (message, messages.map_err(ClientError::from)) {
                (Ok(Some(message)), _) => vec![message],
                (_, Ok(Some(messages))) => messages,
                // A refusal says that the node has pruned or dropped something. Any other failure is no answer.
                (Err(error), _) | (_, Err(error)) if !matches!(error, ClientError::Refused { .. }) => {
                    return Err(error);
                }
                _ => Vec::new(),
            };
            // A destination takes a message's id for the hash of its delivery, and lists the follow-on messages.
            messages.retain(|message| message.source == chain && message.parent_message != Some(hash));
            // `waiting_for` differs between correct nodes.
            let normalize =
                |message| replace_status(MessageStatus { status: Status::Sent, ..message }, Status::Pending);
            Ok(if messages.is_empty() {
                Report::NoMessages
            } else if messages.iter().all(|message| message.status == Status::Pending) {
                Report::Pending(messages.into_iter().map(normalize).collect())
            } else {
                Report::Finalized
            })
        };
        self.get_endpoints(chain)?.fetch_agreed_response(fetch_messages).await
    }
}

impl ChainMatch {
    fn into_messages(self, hash: Hash) -> Result<Vec<MessageStatus>, ClientError> {
        match self {
            Self::Proved(messages) | Self::Pending(messages) => Ok(messages),
            Self::Reverted => Err(ClientError::TransactionReverted(hash)),
        }
    }
}
