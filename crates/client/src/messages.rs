//! Finds messages, proves their status and waits for it to change.
//!
//! In a result that is not pending, the id, channel, nonce, content and status are proved. The steps, the revert
//! reason and the follow-on messages are as the nodes report them.

use futures::{StreamExt, TryStreamExt, stream};
use interlane_api::{ErrorCode, InterlaneApiClient, MessageStatus, PageRequest, Status, format_websocket_url};
use interlane_primitives::{Address, ChainId, Hash, MessageId, QueueKind, ReturnReason};
use jsonrpsee::core::ClientError as RpcError;
use jsonrpsee::http_client::HttpClient;
use jsonrpsee::ws_client::WsClientBuilder;
use tokio::time::{sleep, timeout};

use crate::client::LastFailure;
use crate::overview::MAX_CONCURRENT_REQUESTS;
use crate::verifier::check_field;
use crate::{Client, ClientError, Outcome};

impl Client {
    /// Returns the status of a message that `source` has sent, or `None` if it is unknown or still pending.
    pub async fn get_message(&self, source: ChainId, id: MessageId) -> Result<Option<MessageStatus>, ClientError> {
        let source_endpoints = self.get_endpoints(source)?;
        let Some(mut message) = source_endpoints.find_answer(|rpc| self.fetch_sending(rpc, source, id)).await? else {
            return Ok(None);
        };
        let delivery =
            self.get_endpoints(message.destination)?.find_answer(|rpc| self.fetch_delivery(rpc, &message)).await;
        match delivery {
            Ok(None) => {}
            Ok(Some((delivered, None))) => message = delivered,
            Ok(Some((delivered, Some(index)))) => {
                message = source_endpoints
                    .find_answer(|rpc| self.fetch_return(rpc, &delivered, index))
                    .await?
                    .unwrap_or(delivered);
            }
            Err(ClientError::Unavailable(cause)) => {
                return Ok(Some(MessageStatus {
                    waiting_for: Some(format!("an answer from the destination ({cause})")),
                    ..message
                }));
            }
            Err(error) => return Err(error),
        }
        if message.waiting_for.is_none() {
            message.waiting_for = describe_next_step(message.status);
        }
        Ok(Some(message))
    }

    /// Returns the messages that the transaction with `hash` sent, which are pending until it is finalized. Returns
    /// `None` if the chain has not executed it.
    pub async fn get_transaction_messages(
        &self,
        chain: ChainId,
        hash: Hash,
    ) -> Result<Option<Vec<MessageStatus>>, ClientError> {
        if let Some(receipt) = self.get_receipt(chain, hash).await? {
            return self
                .get_messages(receipt.list_message_ids().into_iter().map(|id| (chain, id)).collect())
                .await
                .map(Some);
        }
        let reported = self
            .get_endpoints(chain)?
            .find_answer(|rpc| async move { Ok(rpc.get_messages_by_transaction(hash).await?) });
        Ok(reported
            .await?
            .map(|messages| messages.into_iter().map(|message| replace_status(message, Status::Pending)).collect()))
    }

    /// Searches every chain for a message with the id `hash`, or for a transaction with that hash and its messages.
    pub async fn find_messages(&self, hash: Hash) -> Result<Option<Vec<MessageStatus>>, ClientError> {
        let search_chain = async |chain| {
            let reported =
                self.get_endpoints(chain)?.find_answer(|rpc| async move { fetch_known_steps(&rpc, hash).await });
            let Some(reported) = ignore_pruning(reported.await)? else {
                return self.get_transaction_messages(chain, hash).await;
            };
            let proved = self.get_message(reported.source, hash).await?;
            Ok(Some(vec![proved.unwrap_or_else(|| replace_status(reported, Status::Pending))]))
        };
        let mut results = stream::iter(self.list_chains()).map(search_chain).buffer_unordered(MAX_CONCURRENT_REQUESTS);
        let mut fallback = Ok(None);
        while let Some(result) = results.next().await {
            match &result {
                Ok(Some(messages)) if messages.iter().any(|message| message.status != Status::Pending) => {
                    return result;
                }
                Ok(Some(_)) => fallback = result,
                Err(_) if matches!(fallback, Ok(None)) => fallback = result,
                _ => {}
            }
        }
        fallback
    }

    /// Returns the newest `limit` messages that `wallet` sent or received. Each is proved, but a node can omit some.
    pub async fn list_wallet_messages(&self, wallet: Address, limit: usize) -> Result<Vec<MessageStatus>, ClientError> {
        let page = PageRequest { cursor: None, limit: Some(limit) };
        let pages =
            self.query_chains(|rpc| async move { Ok(rpc.get_messages_by_wallet(wallet, Some(page)).await?) }).await?;
        let mut messages: Vec<_> = pages.into_values().flat_map(|page| page.messages).collect();
        messages.sort_by_key(|message| {
            message.queued.as_ref().or(message.delivered.as_ref()).map(|step| step.timestamp_ms)
        });
        let mut seen_ids = std::collections::BTreeSet::new();
        let keys = messages.iter().rev().filter(|message| seen_ids.insert(message.id)).take(limit);
        let keys = keys.map(|message| (message.source, message.id)).collect();
        self.get_messages(keys).await
    }

    /// Waits until the status of a message is later than `known`.
    pub async fn wait_for_progress(
        &self,
        source: ChainId,
        id: MessageId,
        known: Status,
    ) -> Result<MessageStatus, ClientError> {
        let last_failure = LastFailure::default();
        self.limit_time(format!("the next step of {known} message {id}"), &last_failure, async {
            let mut next_chain = source;
            for attempt in 0u32.. {
                match last_failure.record_attempt(self.get_message(source, id).await)? {
                    Some(message) if message.status > known => return Ok(message),
                    Some(message) if message.status == Status::Sent => next_chain = message.destination,
                    _ => {}
                }
                // A notification is only a hint. The delay limits the cost of false ones, and the timeout of lost ones.
                sleep(self.parameters().block_time() / 10 * attempt.min(20)).await;
                let _ = timeout(self.get_retry_interval(), self.wait_for_notification(next_chain, id, known)).await;
            }
            unreachable!("the attempts never end")
        })
        .await
    }

    /// Waits until a message has executed, or its value is back with the sender.
    pub async fn wait_for_outcome(&self, source: ChainId, id: MessageId) -> Result<MessageStatus, ClientError> {
        let mut message = self.wait_for_progress(source, id, Status::Sent).await?;
        while !message.status.is_terminal() {
            message = self.wait_for_progress(source, id, message.status).await?;
        }
        Ok(message)
    }

    async fn wait_for_notification(&self, chain: ChainId, id: MessageId, known: Status) -> Result<(), ClientError> {
        let socket =
            WsClientBuilder::new().build(format_websocket_url(self.get_endpoints(chain)?.get_preferred_url())).await?;
        let mut updates = socket.subscribe_message(id).await?;
        while updates.next().await.is_some_and(|update| update.is_ok_and(|update| update.status <= known)) {}
        Ok(())
    }

    async fn get_messages(&self, keys: Vec<(ChainId, MessageId)>) -> Result<Vec<MessageStatus>, ClientError> {
        let messages =
            stream::iter(keys).map(|(source, id)| self.get_message(source, id)).buffered(MAX_CONCURRENT_REQUESTS);
        Ok(messages.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    async fn fetch_sending(
        &self,
        rpc: HttpClient,
        source: ChainId,
        id: MessageId,
    ) -> Result<Option<MessageStatus>, ClientError> {
        let reported = fetch_known_steps(&rpc, id).await?;
        let reported = reported.filter(|message| message.source == source && message.status != Status::Pending);
        let reported = match reported {
            Some(reported) if !self.options.trusts_nodes => reported,
            _ => return Ok(reported),
        };
        let proof = rpc.get_delivery_proof(reported.destination, QueueKind::Messages, reported.nonce, 1).await?.0;
        let message = self.verifier.verify_message(source, id, proof)?;
        let (destination, nonce) = (message.destination, message.nonce);
        Ok(Some(replace_status(
            MessageStatus { id, destination, nonce, content: Some(message.into()), ..reported },
            Status::Sent,
        )))
    }

    /// Returns the status after the destination's step, and the queue index of the message's return.
    async fn fetch_delivery(
        &self,
        rpc: HttpClient,
        sent: &MessageStatus,
    ) -> Result<Option<(MessageStatus, Option<u64>)>, ClientError> {
        let reported = match fetch_known_steps(&rpc, sent.id).await {
            // The outcome is proved from the queue of returns, so it does not need the block.
            Err(error) if error.has_code(ErrorCode::PrunedHistory) => None,
            result => match result?.filter(|message| message.status > Status::Sent) {
                None => return Ok(None),
                Some(reported) if self.options.trusts_nodes => return Ok(Some((sent.clone().merge(reported), None))),
                reported => reported,
            },
        };
        let Some(proof) = rpc.get_outcome_proof(sent.source, sent.nonce).await? else { return Ok(None) };
        let (status, return_index) =
            match self.verifier.verify_outcome(sent.source, sent.destination, sent.nonce, proof.0)? {
                Outcome::Executed => (Status::Executed, None),
                Outcome::Returned { reason: ReturnReason::Reverted, index } => (Status::Reverted, Some(index)),
                Outcome::Returned { reason: ReturnReason::Expired, index } => (Status::Expired, Some(index)),
            };
        let reported = reported.unwrap_or_else(|| replace_status(sent.clone(), status));
        check_field("claim of execution", status == Status::Executed, reported.status == Status::Executed)?;
        let MessageStatus { waiting_for, delivered, revert_data, revert_reason, .. } = replace_status(reported, status);
        Ok(Some((
            MessageStatus { status, waiting_for, delivered, revert_data, revert_reason, ..sent.clone() },
            return_index,
        )))
    }

    async fn fetch_return(
        &self,
        rpc: HttpClient,
        delivered: &MessageStatus,
        index: u64,
    ) -> Result<Option<MessageStatus>, ClientError> {
        let Some(proof) = rpc.get_channel_proof(delivered.destination).await? else { return Ok(None) };
        if self.verifier.verify_channel(delivered.source, delivered.destination, &proof.0)?.consumed_returns <= index {
            return Ok(None);
        }
        let status = if delivered.status == Status::Expired { Status::Refunded } else { Status::Returned };
        let reported = ignore_pruning(fetch_known_steps(&rpc, delivered.id).await)?;
        let returned = reported.and_then(|reported| reported.returned);
        Ok(Some(MessageStatus { status, waiting_for: None, returned, ..delivered.clone() }))
    }
}

/// Returns the reported status of message `id`. A node that may lack a step puts the others in its error.
async fn fetch_known_steps(rpc: &HttpClient, id: MessageId) -> Result<Option<MessageStatus>, ClientError> {
    let result = rpc.get_message_status(id).await;
    if let Err(RpcError::Call(error)) = &result
        && let Some(Ok(status)) = error.data().map(|data| serde_json::from_str(data.get()))
    {
        return Ok(Some(status));
    }
    Ok(result?)
}

/// Treats an answer that a node has pruned as absent.
fn ignore_pruning<T>(result: Result<Option<T>, ClientError>) -> Result<Option<T>, ClientError> {
    result.or_else(|error| if error.has_code(ErrorCode::PrunedHistory) { Ok(None) } else { Err(error) })
}

/// Gives a reported `message` the proved `status`, and drops the claims that go beyond it.
fn replace_status(message: MessageStatus, status: Status) -> MessageStatus {
    MessageStatus {
        status,
        waiting_for: if message.status == status && !status.is_terminal() {
            message.waiting_for
        } else {
            describe_next_step(status)
        },
        delivered: message.delivered.filter(|_| status > Status::Sent),
        returned: None,
        revert_data: message.revert_data.filter(|_| status == Status::Reverted),
        revert_reason: message.revert_reason.filter(|_| status == Status::Reverted),
        ..message
    }
}

fn describe_next_step(status: Status) -> Option<String> {
    match status {
        Status::Pending => Some("the finalization of the source's commitment".into()),
        Status::Sent => Some("a finalized delivery on the destination".into()),
        Status::Reverted | Status::Expired => Some("a finalized delivery of the return on the source".into()),
        Status::Executed | Status::Returned | Status::Refunded => None,
    }
}
