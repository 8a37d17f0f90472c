//! Relays one message without any relayer.

use interlane_channel::ProvenDelivery;
use interlane_primitives::limits::MAX_DELIVERY_ENTRIES;
use interlane_primitives::{ChainId, MessageId, QueueId, QueueKind};
use interlane_rpc_types::{Encoded, InterlaneApiClient, MessageStatus, Status, SubmittedDelivery};
use jsonrpsee::http_client::HttpClient;
use tokio::time::{Instant, sleep};

use crate::verifier::{check_field, check_freshness, get_timestamp_ms};
use crate::{Client, ClientError, InvalidResponse};

/// How a delivery or a transaction reaches its chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Sequencer,
    /// Through the base layer, which works while every sequencer is dead or censoring.
    Forced,
}

impl Client {
    /// Delivers a message, everything before it on its channel and its return, if it has one. It needs no key, and
    /// turns to the base layer when the sequencers make no progress.
    pub async fn relay_message(&self, source: ChainId, id: MessageId) -> Result<MessageStatus, ClientError> {
        let mut message = self.wait_for_progress(source, id, Status::Pending).await?;
        while !message.status.is_terminal() {
            let queue = match message.status {
                Status::Sent => QueueId { producer: source, consumer: message.destination, kind: QueueKind::Messages },
                _ => QueueId { producer: message.destination, consumer: source, kind: QueueKind::Returns },
            };
            tokio::select! {
                result = self.wait_for_progress(source, id, message.status) => message = result?,
                Err(error) = self.relay_queue(queue) => return Err(error),
            }
        }
        Ok(message)
    }

    /// Submits one delivery of `queue` from index `start`, and returns the index after its last entry.
    pub async fn submit_delivery(&self, queue: QueueId, start: u64, route: Route) -> Result<u64, ClientError> {
        self.submit_entries(queue, start, MAX_DELIVERY_ENTRIES as u64, route).await
    }

    async fn submit_entries(
        &self,
        queue: QueueId,
        start: u64,
        max_count: u64,
        route: Route,
    ) -> Result<u64, ClientError> {
        let fetch_delivery = async |rpc: HttpClient| {
            let proof = rpc.get_delivery_proof(queue.consumer, queue.kind, start, max_count).await?.0;
            check_field("start index", start, proof.delivery.start)?;
            let timestamp_ms = get_timestamp_ms(&proof.finality);
            let delivery = self.verifier.verify_delivery(queue, proof)?.delivery().clone();
            // The consumer also needs the proof of the releases, which a reader does not.
            Ok((
                timestamp_ms,
                ProvenDelivery::new(self.verifier.network_id(), delivery).map_err(InvalidResponse::from)?,
            ))
        };
        // The consumer refuses a valid proof whose header has left the proof window.
        let proven = self.fetch_newest(queue.producer, fetch_delivery).await?;
        let delivery = &**proven.delivery();
        let submit = async |rpc: HttpClient| match route {
            Route::Sequencer => Ok(rpc.submit_delivery(Encoded(SubmittedDelivery(delivery.clone()))).await?),
            Route::Forced => Ok(rpc.force_delivery(Encoded(SubmittedDelivery(delivery.clone()))).await?),
        };
        self.get_endpoints(queue.consumer)?.fetch_responses(2, submit).await?;
        Ok(delivery.end())
    }

    /// Returns how many entries of `queue` its consumer has provably consumed.
    pub async fn get_consumed_count(&self, queue: QueueId) -> Result<u64, ClientError> {
        let minimum_ms = self.get_minimum_proof_time();
        let fetch_count = |rpc: HttpClient| async move {
            let Some(Encoded(proof)) = rpc.get_channel_proof(queue.producer).await? else { return Ok(0) };
            check_freshness(&proof.chain.finality, minimum_ms)?;
            Ok(self.verifier.verify_channel(queue.consumer, queue.producer, &proof)?.get_consumed_count(queue.kind))
        };
        // The counter only grows, so an endpoint that is stale or denies the channel gives the lower one.
        Ok(self.get_endpoints(queue.consumer)?.fetch_responses(2, fetch_count).await?.into_iter().fold(0, u64::max))
    }

    /// Keeps submitting the next entries of `queue`.
    async fn relay_queue(&self, queue: QueueId) -> Result<(), ClientError> {
        self.get_endpoints(queue.consumer)?;
        let mut route = if queue.consumer == self.network().base.chain_id { Route::Forced } else { Route::Sequencer };
        let (mut last_progress, mut max_count) = (Instant::now(), MAX_DELIVERY_ENTRIES as u64);
        loop {
            match self.advance_queue(queue, max_count, route).await {
                Ok(true) => {
                    (last_progress, max_count) = (Instant::now(), (max_count * 2).min(MAX_DELIVERY_ENTRIES as u64))
                }
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(%queue, %error, "could not submit a delivery");
                    // A large delivery can exceed the request timeout on a link with little bandwidth.
                    max_count = max_count.div_ceil(4);
                    sleep(self.parameters().finality_wait()).await;
                }
            }
            if last_progress.elapsed() >= self.get_retry_interval() {
                route = Route::Forced;
            }
        }
    }

    /// Submits one delivery, and returns whether the consumer advances within a retry interval of the submission.
    async fn advance_queue(&self, queue: QueueId, max_count: u64, route: Route) -> Result<bool, ClientError> {
        let start = self.get_consumed_count(queue).await?;
        self.submit_entries(queue, start, max_count, route).await?;
        let deadline = Instant::now() + self.get_retry_interval();
        while self.get_consumed_count(queue).await? <= start {
            if Instant::now() >= deadline {
                return Ok(false);
            }
            sleep(self.parameters().block_time()).await;
        }
        Ok(true)
    }
}
