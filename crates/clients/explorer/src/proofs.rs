//! The proofs behind one message's status, as the page shows them.

use futures::FutureExt;
use futures::future::join_all;
use interlane_client::{ClientError, Outcome};
use interlane_primitives::{BlockRef, Hash, LogCertificate, QueueKind, codec};
use interlane_rpc_types::{
    ChainProof, ChannelProof, DeliveryProof, Encoded, InterlaneApiClient, MessageStatus, OutcomeProof, Status,
};
use jsonrpsee::http_client::HttpClient;
use serde::Serialize;

use crate::Explorer;

/// The proofs of a message's queued, delivered and returned steps.
pub(crate) type StepProofs = [Option<ProofSummary>; 3];

/// The path from a channel's record to a finalized base header.
#[derive(Clone, Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct ProofSummary {
    method: &'static str,
    statement: String,
    outbox_root: Hash,
    block_number: u64,
    block_hash: Hash,
    chains_root: Hash,
    base_block: BlockRef,
    signature_count: usize,
    /// The result of `method`.
    encoding: serde_json::Value,
}

/// `path` has been verified, so it has a header.
fn summarize_proof(
    method: &'static str,
    statement: String,
    path: ChannelProof,
    response: impl Serialize,
) -> ProofSummary {
    let ChainProof { finality, chain } = path.chain;
    let (header, commitment) = (&finality.headers[0], chain.record.commitment);
    ProofSummary {
        method,
        statement,
        outbox_root: commitment.outbox_root,
        block_number: commitment.block_number,
        block_hash: commitment.block_hash,
        chains_root: header.chains_root,
        base_block: header.compute_ref(),
        signature_count: codec::decode(&finality.certificate)
            .map_or(0, |decoded: LogCertificate| decoded.signatures.len()),
        encoding: serde_json::json!(response),
    }
}

fn extract_channel_proof(DeliveryProof { finality, delivery }: DeliveryProof) -> ChannelProof {
    ChannelProof { chain: ChainProof { finality, chain: delivery.chain }, channel: delivery.channel }
}

type ProofResult = Result<Option<ProofSummary>, ClientError>;

impl Explorer {
    async fn prove_queued(&self, rpc: HttpClient, message: &MessageStatus) -> ProofResult {
        let response = rpc.get_delivery_proof(message.destination, QueueKind::Messages, message.nonce, 1).await?;
        self.verifier.verify_message(message.source, message.id, response.0.clone())?;
        let path = extract_channel_proof(response.0.clone());
        let statement =
            format!("The message is leaf {} of a queue of {}.", message.nonce, path.channel.record.messages.leaf_count);
        Ok(Some(summarize_proof("interlane_getDeliveryProof", statement, path, response)))
    }

    async fn prove_delivered(&self, rpc: HttpClient, message: &MessageStatus) -> ProofResult {
        let Some(response) = rpc.get_outcome_proof(message.source, message.nonce).await? else { return Ok(None) };
        self.verifier.verify_outcome(message.source, message.destination, message.nonce, response.0.clone())?;
        let path = match response.0.clone() {
            OutcomeProof::NoReturns(proof) => *proof,
            OutcomeProof::Returns(proof) => extract_channel_proof(*proof),
        };
        let (next_nonce, nonce) = (path.channel.record.consumed_messages, message.nonce);
        let verb = if message.status == Status::Executed { "skips" } else { "holds" };
        let statement = format!("The channel's next nonce is {next_nonce}, and its return queue {verb} nonce {nonce}.");
        Ok(Some(summarize_proof("interlane_getOutcomeProof", statement, path, response)))
    }

    async fn find_return_proof(&self, message: &MessageStatus) -> ProofResult {
        let Some(Outcome::Returned { index, .. }) = self.fetch_outcome(message).await? else { return Ok(None) };
        self.client.query_nodes(message.source, |rpc| self.prove_returned(rpc, message, index)).await
    }

    async fn prove_returned(&self, rpc: HttpClient, message: &MessageStatus, return_index: u64) -> ProofResult {
        let Some(Encoded(path)) = rpc.get_channel_proof(message.destination).await? else { return Ok(None) };
        let paid_count = self.verifier.verify_channel(message.source, message.destination, &path)?.consumed_returns;
        if paid_count <= return_index {
            return Ok(None);
        }
        let statement = format!("The source has paid every return of the channel below index {paid_count}.");
        Ok(Some(summarize_proof("interlane_getChannelProof", statement, path.clone(), Encoded(path))))
    }

    /// Fills in the proofs that the status of `message` rests on. One that no node serves now stays absent.
    pub(crate) async fn add_proofs(&self, message: &MessageStatus, proofs: &mut StepProofs) {
        let has_step = [
            message.status >= Status::Sent,
            message.status > Status::Sent,
            matches!(message.status, Status::Returned | Status::Refunded),
        ];
        let requests = [
            self.client.query_nodes(message.source, |rpc| self.prove_queued(rpc, message)).boxed(),
            self.client.query_nodes(message.destination, |rpc| self.prove_delivered(rpc, message)).boxed(),
            self.find_return_proof(message).boxed(),
        ];
        let mut running = Vec::new();
        for ((proof, request), has_step) in proofs.iter_mut().zip(requests).zip(has_step) {
            if has_step && proof.is_none() {
                running.push(async move { *proof = request.await.ok().flatten() });
            }
        }
        join_all(running).await;
    }
}
