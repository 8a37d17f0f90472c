//! Finds messages by id, transaction hash or wallet, and lists the proofs behind one message's status.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use interlane_api::{
    ChainProof, ChannelProof, DeliveryProof, Encoded, InterlaneApiClient, MessageStatus, OutcomeProof, Status,
};
use interlane_client::ClientError;
use interlane_client::parse::{parse_address, parse_hexadecimal};
use interlane_primitives::{AssetSpec, BlockRef, Hash, LogCertificate, QueueKind, codec};
use jsonrpsee::http_client::HttpClient;
use serde::{Deserialize, Serialize};

use crate::Explorer;

const MAX_WALLET_MESSAGES: usize = 25;

#[derive(Deserialize)]
pub(crate) struct SearchRequest {
    query: String,
}

#[derive(Serialize)]
pub(crate) struct SearchResult {
    messages: Vec<MessageStatus>,
    assets: Vec<AssetSpec>,
    /// For a single message: the proofs of its queued, delivered and returned steps.
    proofs: [Option<ProofSummary>; 3],
}

/// The path from a channel's record to a finalized base header.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct ProofSummary {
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
    answer: impl Serialize,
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
        encoding: serde_json::json!(answer),
    }
}

fn extract_channel_proof(DeliveryProof { finality, delivery }: DeliveryProof) -> ChannelProof {
    ChannelProof { chain: ChainProof { finality, chain: delivery.chain }, channel: delivery.channel }
}

type ProofResult = Result<Option<ProofSummary>, ClientError>;

impl Explorer {
    async fn prove_queued(&self, rpc: HttpClient, message: &MessageStatus) -> ProofResult {
        let answer = rpc.get_delivery_proof(message.destination, QueueKind::Messages, message.nonce, 1).await?;
        self.verifier.verify_message(message.source, message.id, answer.0.clone())?;
        let path = extract_channel_proof(answer.0.clone());
        let statement =
            format!("The message is leaf {} of a queue of {}.", message.nonce, path.channel.record.messages.leaf_count);
        Ok(Some(summarize_proof("interlane_getDeliveryProof", statement, path, answer)))
    }

    async fn prove_delivered(&self, rpc: HttpClient, message: &MessageStatus) -> ProofResult {
        let Some(answer) = rpc.get_outcome_proof(message.source, message.nonce).await? else { return Ok(None) };
        self.verifier.verify_outcome(message.source, message.destination, message.nonce, answer.0.clone())?;
        let path = match answer.0.clone() {
            OutcomeProof::NoReturns(proof) => *proof,
            OutcomeProof::Returns(proof) => extract_channel_proof(*proof),
        };
        let (next_nonce, nonce) = (path.channel.record.consumed_messages, message.nonce);
        let verb = if message.status == Status::Executed { "skips" } else { "holds" };
        let statement = format!("The channel's next nonce is {next_nonce}, and its return queue {verb} nonce {nonce}.");
        Ok(Some(summarize_proof("interlane_getOutcomeProof", statement, path, answer)))
    }

    async fn prove_returned(&self, rpc: HttpClient, message: &MessageStatus) -> ProofResult {
        let Some(Encoded(path)) = rpc.get_channel_proof(message.destination).await? else { return Ok(None) };
        let paid_count = self.verifier.verify_channel(message.source, message.destination, &path)?.consumed_returns;
        let statement = format!("The source has paid every return of the channel below index {paid_count}.");
        Ok(Some(summarize_proof("interlane_getChannelProof", statement, path.clone(), Encoded(path))))
    }

    async fn list_proofs(&self, message: &MessageStatus) -> Result<[Option<ProofSummary>; 3], ClientError> {
        let mut proofs = [None, None, None];
        if message.status >= Status::Sent {
            proofs[0] = self.client.query_nodes(message.source, |rpc| self.prove_queued(rpc, message)).await?;
        }
        if message.status > Status::Sent {
            proofs[1] = self.client.query_nodes(message.destination, |rpc| self.prove_delivered(rpc, message)).await?;
        }
        if matches!(message.status, Status::Returned | Status::Refunded) {
            proofs[2] = self.client.query_nodes(message.source, |rpc| self.prove_returned(rpc, message)).await?;
        }
        Ok(proofs)
    }
}

pub(crate) async fn search_messages(
    State(explorer): State<Arc<Explorer>>,
    Query(SearchRequest { query }): Query<SearchRequest>,
) -> Result<Json<SearchResult>, (StatusCode, String)> {
    let describe_overload = |_| (StatusCode::TOO_MANY_REQUESTS, "Too many searches are running.".to_owned());
    let describe_failure = |error: ClientError| (StatusCode::BAD_GATEWAY, error.to_string());
    let _permit = explorer.searches.try_acquire().map_err(describe_overload)?;
    let (client, bytes) = (&explorer.client, parse_hexadecimal(&query).unwrap_or_default());
    let messages = match bytes.len() {
        32 => client.find_messages(Hash::from_slice(&bytes)).await,
        20 => {
            let wallet = parse_address(&query).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
            client.list_wallet_messages(wallet, MAX_WALLET_MESSAGES).await.map(Some)
        }
        _ => {
            let expected = "a message id or transaction hash (64 hexadecimal digits), or an address (40)";
            return Err((StatusCode::BAD_REQUEST, format!("Expected {expected}, actual: {query}")));
        }
    };
    let describe_absence =
        || (StatusCode::NOT_FOUND, "No chain has a message or transaction with this hash.".to_owned());
    let messages = messages.map_err(describe_failure)?.ok_or_else(describe_absence)?;
    let last_asset = messages.iter().filter_map(|message| Some(message.content.as_ref()?.asset)).max();
    let assets = client.list_assets(last_asset.unwrap_or_default()).await.map_err(describe_failure)?;
    let proofs = match &messages[..] {
        [message] => explorer.list_proofs(message).await.map_err(describe_failure)?,
        _ => Default::default(),
    };
    Ok(Json(SearchResult { messages, assets, proofs }))
}
