//! Follows proved messages. A proved status is irrevocable, so the latest one outlives any outage or lagging node.

use std::borrow::Borrow;
use std::collections::BTreeSet;

use interlane_client::{ClientError, Outcome};
use interlane_primitives::{ChainId, MessageId};
use interlane_rpc_types::{InterlaneApiClient, MessageStatus, Status};
use jsonrpsee::http_client::HttpClient;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use serde::Serialize;

use crate::Explorer;
use crate::proofs::StepProofs;

const CACHE_BYTES: u64 = 64 << 20;
/// An upper estimate for a message without a payload, with its three proofs.
const ENTRY_BYTES: u64 = 16 << 10;

/// A message's source chain and id.
pub(crate) type MessageKey = (ChainId, MessageId);

/// The chains that have not answered during one search. Waiting for them once for each message would take minutes.
pub(crate) type Outages = Mutex<BTreeSet<ChainId>>;

#[derive(Clone, Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct TrackedMessage {
    #[serde(flatten)]
    pub message: MessageStatus,
    /// The chain that could have a later step, and gave no answer. The status is then only a lower bound.
    pub unavailable_chain: Option<ChainId>,
    #[serde(skip)]
    pub proofs: StepProofs,
}

impl From<MessageStatus> for TrackedMessage {
    fn from(message: MessageStatus) -> Self {
        Self { message, unavailable_chain: None, proofs: StepProofs::default() }
    }
}

impl Borrow<MessageStatus> for TrackedMessage {
    fn borrow(&self) -> &MessageStatus {
        &self.message
    }
}

#[derive(Clone)]
struct SizeEstimate;

impl Weighter<MessageId, TrackedMessage> for SizeEstimate {
    fn weight(&self, _: &MessageId, tracked: &TrackedMessage) -> u64 {
        // The payload is also in the hexadecimal proof of the queued step.
        ENTRY_BYTES + 3 * tracked.message.content.as_ref().map_or(0, |content| content.payload.len() as u64)
    }
}

/// The latest proved status of recently shown messages.
pub(crate) struct ProvedMessages(Mutex<Cache<MessageId, TrackedMessage, SizeEstimate>>);

impl Default for ProvedMessages {
    fn default() -> Self {
        Self(Mutex::new(Cache::with_weighter((CACHE_BYTES / ENTRY_BYTES) as usize, CACHE_BYTES, SizeEstimate)))
    }
}

impl ProvedMessages {
    pub fn get(&self, id: MessageId) -> Option<TrackedMessage> {
        self.0.lock().get(&id).cloned()
    }

    /// Stores `tracked`, unless a later status is stored. Returns the stored entry.
    fn advance_status(&self, mut tracked: TrackedMessage) -> TrackedMessage {
        let mut cache = self.0.lock();
        if let Some(known) = cache.get(&tracked.message.id) {
            if known.message.status > tracked.message.status {
                return known.clone();
            }
            for (proof, known_proof) in tracked.proofs.iter_mut().zip(&known.proofs) {
                *proof = proof.take().or_else(|| known_proof.clone());
            }
        }
        cache.insert(tracked.message.id, tracked.clone());
        tracked
    }
}

/// Returns whether nodes can add nothing to `message`.
fn is_complete(message: &MessageStatus) -> bool {
    let has_last_step = message.status == Status::Executed || message.returned.is_some();
    message.status.is_terminal() && message.queued.is_some() && message.delivered.is_some() && has_last_step
}

impl Explorer {
    /// Returns the latest proved status of a message, or `None` if its source has not finalized it. It asks no chain
    /// that is in `outages`, and adds those that do not answer.
    pub(crate) async fn track_message(
        &self,
        (source, id): MessageKey,
        outages: &Outages,
    ) -> Result<Option<TrackedMessage>, ClientError> {
        let known = self.proved_messages.get(id).filter(|known| known.message.source == source);
        if known.as_ref().is_some_and(|known| is_complete(&known.message)) {
            return Ok(known);
        }
        let is_unavailable = |chain| outages.lock().contains(&chain);
        let result = match is_unavailable(source) {
            true => Err(ClientError::Unavailable(format!("chain {source} does not answer"))),
            false => self.client.get_message_during_outage(source, id, is_unavailable).await,
        };
        outages.lock().extend(matches!(result, Err(ClientError::Unavailable(_))).then_some(source));
        let (mut tracked, unavailable_chain) = match (result, known) {
            (Ok(Some(message)), _) => {
                let destination = (message.status == Status::Unknown).then_some(message.destination);
                outages.lock().extend(destination);
                let stage = MessageStatus { status: message.status.max(Status::Sent), ..message };
                (self.proved_messages.advance_status(stage.into()), destination)
            }
            (_, Some(known)) => (known, Some(source)),
            (result, None) => return result.map(|_| None),
        };
        tracked.unavailable_chain = unavailable_chain.filter(|_| !tracked.message.status.is_terminal());
        Ok(Some(tracked))
    }

    /// Returns the proofs of the steps of `tracked`, and keeps them for later searches.
    pub(crate) async fn list_proofs(&self, tracked: &TrackedMessage) -> StepProofs {
        let mut proved = TrackedMessage { unavailable_chain: None, ..tracked.clone() };
        self.add_proofs(&tracked.message, &mut proved.proofs).await;
        self.proved_messages.advance_status(proved.clone());
        proved.proofs
    }

    /// Returns what the destination has provably done with `message`.
    pub(crate) async fn fetch_outcome(&self, message: &MessageStatus) -> Result<Option<Outcome>, ClientError> {
        let &MessageStatus { source, destination, nonce, .. } = message;
        let request = |rpc: HttpClient| async move {
            let Some(proof) = rpc.get_outcome_proof(source, nonce).await? else { return Ok(None) };
            Ok(Some(self.verifier.verify_outcome(source, destination, nonce, proof.0)?))
        };
        self.client.query_nodes(destination, request).await
    }
}
