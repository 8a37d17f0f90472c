//! Proves the status of a message, and waits for it to change.
//!
//! In a result that is not pending, the id, channel, nonce, content and status are proved. The steps, the revert
//! reason and the follow-on messages are as two endpoints report them.

use futures::future::select_all;
use interlane_execution::compute_return_hash;
use interlane_primitives::{ChainId, MessageId, QueueKind, ReturnReason};
use interlane_rpc_types::{
    ChannelProof, DeliveryProof, ErrorCode, InterlaneApiClient, MessageStatus, OutcomeProof, Status,
};
use jsonrpsee::core::ClientError as RpcError;
use jsonrpsee::http_client::HttpClient;
use tokio::time::{sleep, timeout};

use crate::client::LastFailure;
use crate::verifier::check_field;
use crate::{Client, ClientError, Outcome};

impl Client {
    /// Returns the status of a message that `source` has sent, or `None` if `source` has not finalized such a message.
    /// The status is [`Status::Unknown`] if the destination does not answer.
    pub async fn get_message(&self, source: ChainId, id: MessageId) -> Result<Option<MessageStatus>, ClientError> {
        self.get_message_during_outage(source, id, |_| false).await
    }

    /// Like [`Self::get_message`], but does not wait for a destination that `is_unavailable` accepts.
    pub async fn get_message_during_outage(
        &self,
        source: ChainId,
        id: MessageId,
        is_unavailable: impl Fn(ChainId) -> bool,
    ) -> Result<Option<MessageStatus>, ClientError> {
        let Some(message) = self.prove_message(source, id, is_unavailable).await? else { return Ok(None) };
        let (message, finality_wait) =
            tokio::join!(self.confirm_steps(message.clone()), self.describe_unfinalized_step(&message));
        Ok(Some(MessageStatus { waiting_for: finality_wait.or(message.waiting_for), ..message }))
    }

    /// Returns what `message` waits for if an endpoint has executed its next step. The source's endpoints may not
    /// follow the destination, and then name a relayer.
    async fn describe_unfinalized_step(&self, message: &MessageStatus) -> Option<String> {
        let (step, chain, hash) = match message.status {
            Status::Sent => ("delivery", message.destination, message.id),
            Status::Reverted | Status::Expired => ("return", message.source, compute_return_hash(message.id)),
            _ => return None,
        };
        let find_receipt = |rpc: HttpClient| async move {
            ignore_pruning(rpc.get_messages_by_transaction(hash).await.map_err(ClientError::from))
        };
        self.query_nodes(chain, find_receipt).await.ok()??;
        Some(format!("the base layer to finalize its {step} on chain {chain}"))
    }

    /// Returns the proved status of a message, with the steps that one endpoint reports.
    async fn prove_message(
        &self,
        source: ChainId,
        id: MessageId,
        is_unavailable: impl Fn(ChainId) -> bool,
    ) -> Result<Option<MessageStatus>, ClientError> {
        let source_endpoints = self.get_endpoints(source)?;
        let Some(mut message) = source_endpoints.find_response(|rpc| self.fetch_sending(rpc, source, id)).await? else {
            return Ok(None);
        };
        let delivery = match self.get_endpoints(message.destination) {
            Ok(_) if is_unavailable(message.destination) => Err(ClientError::Unavailable("it is unavailable".into())),
            Ok(endpoints) => endpoints.find_response(|rpc| self.fetch_delivery(rpc, &message)).await,
            Err(error) => Err(error),
        };
        match delivery {
            Ok(None) => {}
            Ok(Some((delivered, None))) => message = delivered,
            Ok(Some((delivered, Some(index)))) => {
                message = source_endpoints
                    .find_response(|rpc| self.fetch_return(rpc, &delivered, index))
                    .await?
                    .unwrap_or(delivered);
            }
            Err(cause @ (ClientError::Unavailable(_) | ClientError::NoEndpoints(_))) => {
                return Ok(Some(MessageStatus {
                    status: if message.status > Status::Sent { message.status } else { Status::Unknown },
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

    /// Waits until a message has provably reached a stage after `known`, and returns that stage.
    pub async fn wait_for_progress(
        &self,
        source: ChainId,
        id: MessageId,
        known: Status,
    ) -> Result<MessageStatus, ClientError> {
        let last_failure = LastFailure::default();
        let progress = self.limit_time(format!("the next step of {known} message {id}"), &last_failure, async {
            for attempt in 0u32.. {
                let message = last_failure.record_attempt(self.prove_message(source, id, |_| false).await)?;
                let set_stage =
                    |message: MessageStatus| MessageStatus { status: message.status.max(Status::Sent), ..message };
                let next_chain = match message.map(set_stage) {
                    Some(message) if message.status > known => return Ok(message),
                    Some(message) if message.status == Status::Sent => message.destination,
                    _ => source,
                };
                // A notification is only a hint. The delay limits the cost of false ones, and the timeout of lost ones.
                sleep(self.parameters().block_time() / 10 * attempt.min(20)).await;
                let _ = timeout(self.get_retry_interval(), self.wait_for_notification(next_chain, id, known)).await;
            }
            unreachable!("the attempts never end")
        });
        Ok(self.confirm_steps(progress.await?).await)
    }

    /// Returns when one of the two fastest endpoints announces a later status, or fails.
    async fn wait_for_notification(&self, chain: ChainId, id: MessageId, known: Status) -> Result<(), ClientError> {
        let mut subscriptions = Vec::new();
        for endpoint in self.get_endpoints(chain)?.rank_endpoints().into_iter().take(2) {
            subscriptions.push(Box::pin(async move {
                let socket = endpoint.get_url()?.connect_websocket().await?;
                let mut updates = socket.subscribe_message(id).await?;
                while updates.next().await.is_some_and(|update| update.is_ok_and(|update| update.status <= known)) {}
                Ok(())
            }));
        }
        // An endpoint that has failed leaves the other one, which may be hung, so polling takes over.
        select_all(subscriptions).await.0
    }

    pub(crate) async fn fetch_sending(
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
        self.verify_sending(source, id, reported, proof).map(Some)
    }

    /// Returns `reported` with the id, channel, nonce and content that `proof` shows, and the status `Sent`.
    pub(crate) fn verify_sending(
        &self,
        source: ChainId,
        id: MessageId,
        reported: MessageStatus,
        proof: DeliveryProof,
    ) -> Result<MessageStatus, ClientError> {
        let message = self.verifier.verify_message(source, id, proof)?;
        let (destination, nonce) = (message.destination, message.nonce);
        Ok(replace_status(
            MessageStatus { id, source, destination, nonce, content: Some(message.into()), ..reported },
            Status::Sent,
        ))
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
        self.verify_delivery(sent, reported, proof.0).map(Some)
    }

    /// Returns the status that `proof` shows after the destination's step, and the queue index of the return.
    pub(crate) fn verify_delivery(
        &self,
        sent: &MessageStatus,
        reported: Option<MessageStatus>,
        proof: OutcomeProof,
    ) -> Result<(MessageStatus, Option<u64>), ClientError> {
        let (status, return_index) =
            match self.verifier.verify_outcome(sent.source, sent.destination, sent.nonce, proof)? {
                Outcome::Executed => (Status::Executed, None),
                Outcome::Returned { reason: ReturnReason::Reverted, index } => (Status::Reverted, Some(index)),
                Outcome::Returned { reason: ReturnReason::Expired, index } => (Status::Expired, Some(index)),
            };
        let reported = reported.unwrap_or_else(|| replace_status(sent.clone(), status));
        check_field("claim of execution", status == Status::Executed, reported.status == Status::Executed)?;
        let MessageStatus { waiting_for, delivered, revert_data, revert_reason, .. } = replace_status(reported, status);
        Ok((MessageStatus { status, waiting_for, delivered, revert_data, revert_reason, ..sent.clone() }, return_index))
    }

    async fn fetch_return(
        &self,
        rpc: HttpClient,
        delivered: &MessageStatus,
        index: u64,
    ) -> Result<Option<MessageStatus>, ClientError> {
        let Some(proof) = rpc.get_channel_proof(delivered.destination).await? else { return Ok(None) };
        let Some(message) = self.verify_return(delivered, index, &proof.0)? else { return Ok(None) };
        let reported = ignore_pruning(fetch_known_steps(&rpc, delivered.id).await)?;
        let returned = reported.and_then(|reported| reported.returned);
        Ok(Some(MessageStatus { returned, ..message }))
    }

    /// Returns the terminal status of `delivered`, if `proof` shows that its source has paid the return at `index`.
    pub(crate) fn verify_return(
        &self,
        delivered: &MessageStatus,
        index: u64,
        proof: &ChannelProof,
    ) -> Result<Option<MessageStatus>, ClientError> {
        let record = self.verifier.verify_channel(delivered.source, delivered.destination, proof)?;
        let status = if delivered.status == Status::Expired { Status::Refunded } else { Status::Returned };
        Ok((record.consumed_returns > index).then(|| MessageStatus { status, waiting_for: None, ..delivered.clone() }))
    }
}

/// Returns the reported status of message `id`, or the steps that the node knows.
pub(crate) async fn fetch_known_steps(rpc: &HttpClient, id: MessageId) -> Result<Option<MessageStatus>, ClientError> {
    Ok(rpc.get_message_status(id).await.or_else(|error| decode_known_steps(&error).map(Some).ok_or(error))?)
}

/// A node that may lack a step of a message puts the others in its `error`.
pub(crate) fn decode_known_steps(error: &RpcError) -> Option<MessageStatus> {
    let RpcError::Call(error) = error else { return None };
    serde_json::from_str(error.data()?.get()).ok()
}

/// Treats an answer that a node has pruned as absent.
pub(crate) fn ignore_pruning<T>(result: Result<Option<T>, ClientError>) -> Result<Option<T>, ClientError> {
    result.or_else(|error| if error.has_code(ErrorCode::PrunedHistory) { Ok(None) } else { Err(error) })
}

/// Gives a reported `message` the proved `status`, and drops the claims that go beyond it.
pub(crate) fn replace_status(message: MessageStatus, status: Status) -> MessageStatus {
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
        Status::Unknown => Some("an answer from the destination".into()),
        Status::Sent => Some("a finalized delivery on the destination".into()),
        Status::Reverted | Status::Expired => Some("a finalized delivery of the return on the source".into()),
        Status::Executed | Status::Returned | Status::Refunded => None,
    }
}
