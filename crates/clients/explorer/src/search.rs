//! The search endpoint, and what its lookups by hash and by wallet share.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use futures::{FutureExt, StreamExt, stream};
use interlane_client::ClientError;
use interlane_client::parse::{parse_address, parse_hexadecimal};
use interlane_primitives::{AssetSpec, ChainId, Hash};
use interlane_rpc_types::{ErrorCode, Status};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Explorer;
use crate::hash_lookup::{DropSummary, TransactionSummary};
use crate::proofs::StepProofs;
use crate::tracking::{MessageKey, Outages, TrackedMessage};
use crate::wallet_lookup::WalletSummary;

const MAX_RUNNING_SEARCHES: usize = 16;
/// Running and waiting searches.
const MAX_ADMITTED_SEARCHES: usize = 128;
pub(crate) const MAX_CONCURRENT_LOOKUPS: usize = 32;

pub(crate) struct SearchQueue {
    admitted: Semaphore,
    running: Semaphore,
}

impl Default for SearchQueue {
    fn default() -> Self {
        Self { admitted: Semaphore::new(MAX_ADMITTED_SEARCHES), running: Semaphore::new(MAX_RUNNING_SEARCHES) }
    }
}

impl SearchQueue {
    pub async fn acquire_permits(&self) -> Result<[SemaphorePermit<'_>; 2], (StatusCode, String)> {
        let describe_overload = |_| (StatusCode::TOO_MANY_REQUESTS, "Too many searches are waiting.".to_owned());
        let admission = self.admitted.try_acquire().map_err(describe_overload)?;
        Ok([admission, self.running.acquire().await.expect("the semaphore is never closed")])
    }
}

#[derive(Deserialize)]
pub(crate) struct SearchRequest {
    query: String,
    /// How many of a wallet's messages are listed.
    limit: Option<usize>,
    /// Where that list starts.
    cursor: Option<String>,
}

#[derive(Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct SearchResult {
    pub messages: Vec<TrackedMessage>,
    pub transaction: Option<TransactionSummary>,
    /// The chain of a signed transaction that a node has, and whose nonce is provably unused.
    pub unresolved_chain: Option<ChainId>,
    pub drop_report: Option<DropSummary>,
    pub wallet: Option<WalletSummary>,
    /// The chains that gave no usable answer, and may have what is missing.
    pub unavailable_chains: BTreeSet<ChainId>,
    /// The chains whose nodes have pruned blocks that may have had what is missing.
    pub pruned_chains: BTreeSet<ChainId>,
    assets: Vec<AssetSpec>,
    /// Only for a single message.
    proofs: StepProofs,
}

impl SearchResult {
    pub fn record_failure(&mut self, chain: ChainId, error: &ClientError) {
        let is_pruned = error.has_code(ErrorCode::PrunedHistory);
        if is_pruned { &mut self.pruned_chains } else { &mut self.unavailable_chains }.insert(chain);
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.transaction.is_none()
    }

    /// Returns whether every chain has answered, from its whole history, that it has nothing.
    fn is_absent(&self) -> bool {
        let is_exhaustive = self.unavailable_chains.is_empty() && self.pruned_chains.is_empty();
        is_exhaustive
            && self.is_empty()
            && self.unresolved_chain.is_none()
            && self.drop_report.is_none()
            && self.wallet.is_none()
    }
}

impl Explorer {
    pub(crate) fn list_chains(&self) -> Vec<ChainId> {
        self.client.network().iter_chains().map(|chain| chain.chain_id).collect()
    }

    /// Returns the registered chains that the network file lacks, as far as the base layer answers.
    pub(crate) async fn list_unlisted_chains(&self) -> Vec<ChainId> {
        let chains = self.client.fetch_registry().await.map(|registry| registry.chains).unwrap_or_default();
        chains.iter().map(|chain| chain.id).filter(|&id| self.client.network().find_chain(id).is_none()).collect()
    }

    /// Returns each of `keys`, in order, with its latest proved status.
    pub(crate) async fn track_messages(
        &self,
        keys: Vec<MessageKey>,
    ) -> Vec<(MessageKey, Result<Option<TrackedMessage>, ClientError>)> {
        let outages = &Outages::default();
        let track_message = |key| self.track_message(key, outages).map(move |result| (key, result)).boxed();
        let requests: Vec<_> = keys.into_iter().map(track_message).collect();
        stream::iter(requests).buffered(MAX_CONCURRENT_LOOKUPS).collect().await
    }
}

pub(crate) async fn search_messages(
    State(explorer): State<Arc<Explorer>>,
    Query(SearchRequest { query, limit, cursor }): Query<SearchRequest>,
) -> Result<Json<SearchResult>, (StatusCode, String)> {
    let _permits = explorer.searches.acquire_permits().await?;
    let bytes = parse_hexadecimal(&query).unwrap_or_default();
    let mut result = match bytes.len() {
        32 => explorer.find_hash(Hash::from_slice(&bytes)).boxed().await,
        20 => {
            let wallet = parse_address(&query).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
            let cursor = cursor.as_deref().map(str::parse).transpose();
            let cursor = cursor.map_err(|error| (StatusCode::BAD_REQUEST, format!("Invalid cursor: {error}")))?;
            explorer.find_wallet(wallet, cursor, limit).boxed().await
        }
        _ => {
            let expected = "a message id or transaction hash (64 hexadecimal digits), or an address (40)";
            return Err((StatusCode::BAD_REQUEST, format!("Expected {expected}, actual: {query}")));
        }
    };
    if result.is_absent() {
        return Err((StatusCode::NOT_FOUND, "No chain has a message or transaction with this hash yet.".to_owned()));
    }
    let last_asset = result.messages.iter().filter_map(|tracked| Some(tracked.message.content.as_ref()?.asset)).max();
    // Without the registry, the page shows an added asset by its index.
    let assets = explorer.client.list_assets(last_asset.unwrap_or_default()).await;
    result.assets = assets.unwrap_or_else(|_| explorer.client.network().genesis.registry.assets.clone());
    if let [tracked] = &result.messages[..]
        && result.wallet.is_none()
        && tracked.message.status != Status::Pending
    {
        result.proofs = explorer.list_proofs(tracked).boxed().await;
    }
    Ok(Json(result))
}
