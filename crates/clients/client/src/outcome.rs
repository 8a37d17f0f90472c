//! Waits for a message's final outcome with one held call to its source, and checks the proofs in the answer.

use std::time::Duration;

use futures::future::select_all;
use interlane_primitives::{ChainId, Hash, MessageId};
use interlane_rpc_types::{InterlaneApiClient, MessageStatus, OutcomeOptions, PaymentOutcome, Status};
use jsonrpsee::http_client::HttpClient;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use crate::messages::fetch_known_steps;
use crate::{Client, ClientError};

/// Less than the timeout of a request.
const HOLD_DURATION: Duration = Duration::from_secs(4);
/// The first interval between two calls to an endpoint that does not hold them. It doubles up to `HOLD_DURATION`.
const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Waits until a message has executed, or its value is back with the sender.
    pub async fn wait_for_outcome(&self, source: ChainId, id: MessageId) -> Result<MessageStatus, ClientError> {
        self.follow_message(source, id, None, |_| {}).await
    }

    /// Like [`Self::wait_for_outcome`]. The `hash` of the sending transaction saves a request.
    ///
    /// The two fastest endpoints of `source` each hold one call, and the first proved outcome counts. If a call fails
    /// or the outcome is overdue, the client also asks both chains for each step, and gives `on_step` those before the last.
    pub async fn follow_message(
        &self,
        source: ChainId,
        id: MessageId,
        hash: Option<Hash>,
        mut on_step: impl FnMut(&MessageStatus),
    ) -> Result<MessageStatus, ClientError> {
        let (endpoints, failure) = (self.get_endpoints(source)?.rank_endpoints(), &Notify::new());
        let mut held_calls = Vec::new();
        for endpoint in endpoints.into_iter().take(2) {
            held_calls.push(Box::pin(async move {
                let mut interval = MIN_REPEAT_INTERVAL;
                loop {
                    let next_call = Instant::now() + interval;
                    match async { self.fetch_outcome(endpoint.connect_http()?, source, id, hash).await }.await {
                        Ok(Some(message)) => return message,
                        Ok(None) => {}
                        Err(_) => failure.notify_one(),
                    }
                    sleep_until(next_call).await;
                    interval = (interval * 2).min(HOLD_DURATION);
                }
            }));
        }
        let follow_steps = async {
            let _ = timeout(self.get_retry_interval(), failure.notified()).await;
            let mut message = self.wait_for_progress(source, id, Status::Sent).await?;
            while !message.status.is_terminal() {
                on_step(&message);
                message = self.wait_for_progress(source, id, message.status).await?;
            }
            Ok(message)
        };
        let message = tokio::select! {
            (message, ..) = select_all(held_calls) => message,
            result = follow_steps => return result,
        };
        Ok(self.confirm_steps(message).await)
    }

    /// Returns the terminal status of the message with `id`, if one held call to `rpc` proves it.
    async fn fetch_outcome(
        &self,
        rpc: HttpClient,
        source: ChainId,
        id: MessageId,
        mut hash: Option<Hash>,
    ) -> Result<Option<MessageStatus>, ClientError> {
        if hash.is_none() {
            hash = fetch_known_steps(&rpc, id).await?.and_then(|message| Some(message.queued?.transaction_hash));
        }
        let Some(hash) = hash else { return Ok(None) };
        let options =
            OutcomeOptions { timeout_ms: HOLD_DURATION.as_millis() as u64, include_proofs: !self.options.trusts_nodes };
        let PaymentOutcome { mut messages, proofs, .. } = rpc.wait_for_outcome(hash, Some(options)).await?;
        let is_decided = |message: &MessageStatus| message.id == id && message.status.is_terminal();
        let Some(index) = messages.iter().position(is_decided) else { return Ok(None) };
        let reported = messages.swap_remove(index);
        if self.options.trusts_nodes {
            return Ok(Some(reported));
        }
        let Some(proofs) = proofs.and_then(|proofs| proofs.messages.into_iter().nth(index)) else { return Ok(None) };
        let Some(outcome_proof) = proofs.outcome else { return Ok(None) };
        let sent = self.verify_sending(source, id, reported.clone(), proofs.sending.0)?;
        match (self.verify_delivery(&sent, Some(reported.clone()), outcome_proof.0)?, proofs.r#return) {
            ((executed, None), _) => Ok(Some(executed)),
            ((delivered, Some(return_index)), Some(proof)) => {
                let message = self.verify_return(&delivered, return_index, &proof.0)?;
                Ok(message.map(|message| MessageStatus { returned: reported.returned, ..message }))
            }
            (_, None) => Ok(None),
        }
    }
}
