//! Confirms the parts of a message's status that its proofs omit: blocks, times, revert reasons and follow-on messages.

use interlane_execution::compute_return_hash;
use interlane_primitives::{ChainId, Hash, MessageId};
use interlane_rpc_types::{InterlaneApiClient, MessageStatus, MessageStep, Status};
use jsonrpsee::http_client::HttpClient;

use crate::messages::{decode_known_steps, fetch_known_steps};
use crate::{Client, ClientError};

impl Client {
    /// Gives the proved `message` the steps that two endpoints of each step's chain agree on, or else those that a
    /// receipt proves, and no others.
    pub(crate) async fn confirm_steps(&self, message: MessageStatus) -> MessageStatus {
        if self.options.trusts_nodes {
            return message;
        }
        let MessageStatus { id, source, destination, status, .. } = message;
        let select_sending = |report: MessageStatus| Some((report.queued?, report.parent_message));
        let select_delivery =
            |report: MessageStatus| Some((report.delivered?, report.revert_data, report.revert_reason));
        let prove_sending = |rpc: HttpClient| async move {
            let Some(reported) = fetch_known_steps(&rpc, id).await?.and_then(|report| report.queued) else {
                return Ok(None);
            };
            let proved = self.prove_step(rpc, source, reported.transaction_hash).await?;
            let sending = proved.filter(|(step, _)| step.follow_on_messages.contains(&id));
            Ok(sending.map(|(step, parent)| (MessageStep { follow_on_messages: Vec::new(), ..step }, parent)))
        };
        let prove_delivery =
            |rpc| async move { Ok(self.prove_step(rpc, destination, id).await?.map(|(step, _)| (step, None, None))) };
        let prove_return =
            |rpc| async move { Ok(self.prove_step(rpc, source, compute_return_hash(id)).await?.map(|(step, _)| step)) };
        let is_paid_back = matches!(status, Status::Returned | Status::Refunded);
        let (sending, delivery, returned) = tokio::join!(
            self.find_step(Some(source), id, select_sending, prove_sending),
            self.find_step((status > Status::Sent).then_some(destination), id, select_delivery, prove_delivery),
            self.find_step(is_paid_back.then_some(source), id, |report| report.returned, prove_return),
        );
        let (queued, parent_message) = sending.map_or((None, None), |(step, parent)| (Some(step), parent));
        let (delivered, revert_data, revert_reason) = match delivery {
            Some((step, data, reason)) if matches!(status, Status::Reverted | Status::Returned) => {
                (Some(step), data, reason)
            }
            delivery => (delivery.map(|(step, ..)| step), None, None),
        };
        MessageStatus { queued, parent_message, delivered, revert_data, revert_reason, returned, ..message }
    }

    /// Returns what `select_step` takes from the reports of message `id`, or the result of `prove_step` if the reports
    /// differ. `chain` is absent if there is no such step.
    async fn find_step<T: PartialEq, F: Future<Output = Result<Option<T>, ClientError>>>(
        &self,
        chain: Option<ChainId>,
        id: MessageId,
        select_step: impl Fn(MessageStatus) -> Option<T>,
        prove_step: impl Fn(HttpClient) -> F,
    ) -> Option<T> {
        let select_step = &|report: MessageStatus| (report.status != Status::Pending).then(|| select_step(report))?;
        let fetch_step = |rpc: HttpClient| async move {
            Ok(match rpc.get_message_status(id).await {
                Ok(report) => report.and_then(select_step),
                Err(error) => Some(decode_known_steps(&error).and_then(select_step).ok_or(error)?),
            })
        };
        let endpoints = self.get_endpoints(chain?).ok()?;
        match endpoints.find_agreed_response(fetch_step).await {
            Ok(step) => Some(step),
            Err(_) => endpoints.broadcast_request(prove_step).await.into_iter().flatten().flatten().next(),
        }
    }

    /// Returns the step that the receipt with `hash` proves, and the message whose delivery or return that is.
    async fn prove_step(
        &self,
        rpc: HttpClient,
        chain: ChainId,
        hash: Hash,
    ) -> Result<Option<(MessageStep, Option<MessageId>)>, ClientError> {
        let Some(proof) = rpc.get_transaction_proof(hash).await? else { return Ok(None) };
        let (receipt, step) = self.verifier.verify_receipt_step(chain, hash, &proof.0)?;
        Ok(Some((step, receipt.find_consumed_message())))
    }
}
