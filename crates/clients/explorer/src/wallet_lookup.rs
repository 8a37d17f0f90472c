//! Lists the messages that a wallet sent or is sent.

use std::collections::BTreeSet;

use alloy_primitives::U64;
use futures::{FutureExt, StreamExt, stream};
use interlane_client::{Partial, WalletCursor, WalletPage};
use interlane_primitives::{Address, ChainId};
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use serde::Serialize;

use crate::Explorer;
use crate::search::{MAX_CONCURRENT_LOOKUPS, SearchResult};
use crate::tracking::Outages;

const DEFAULT_LIMIT: usize = 25;
const MAX_LIMIT: usize = 400;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct WalletSummary {
    address: Address,
    /// Present if the wallet has older messages.
    next_page: Option<PageParameters>,
    is_exhaustive: bool,
    /// The chains on which some node reports transactions of the wallet that are not final.
    pending_chains: BTreeSet<ChainId>,
}

/// The parameters of a search, besides its query.
#[derive(Serialize)]
struct PageParameters {
    limit: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<String>,
}

impl Explorer {
    /// Returns up to `limit` messages of `wallet` from `cursor` on.
    pub(crate) async fn find_wallet(
        &self,
        wallet: Address,
        cursor: Option<WalletCursor>,
        limit: Option<usize>,
    ) -> SearchResult {
        let (outages, limit) = (&Outages::default(), limit.unwrap_or(DEFAULT_LIMIT).clamp(1, MAX_LIMIT));
        let prove_message = |source, id, silent_chains| {
            outages.lock().extend::<BTreeSet<_>>(silent_chains);
            self.track_message((source, id), outages).boxed()
        };
        let start = cursor.clone().unwrap_or_default();
        let (Partial { value: WalletPage { messages, next_cursor, is_exhaustive }, failures }, pending_chains) = tokio::join!(
            self.client.list_wallet_page_with(wallet, &start, limit, prove_message).boxed(),
            self.list_pending_chains(wallet)
        );
        // A list grows until it has the largest size, and then continues on another page.
        let next_page = next_cursor.map(|next_cursor| PageParameters {
            limit: (2 * limit).min(MAX_LIMIT),
            cursor: if limit < MAX_LIMIT { cursor } else { Some(next_cursor) }.map(|cursor| cursor.to_string()),
        });
        let mut result = SearchResult::default();
        failures.iter().for_each(|(&chain, error)| result.record_failure(chain, error));
        result.messages = messages;
        result.wallet = Some(WalletSummary { address: wallet, next_page, is_exhaustive, pending_chains });
        result
    }

    async fn list_pending_chains(&self, wallet: Address) -> BTreeSet<ChainId> {
        let check_chain = |chain| {
            let compare_nonces = move |rpc: HttpClient| async move {
                let pending_nonce: U64 = rpc.request("eth_getTransactionCount", (wallet, "pending")).await?;
                let finalized_nonce: U64 = rpc.request("eth_getTransactionCount", (wallet, "latest")).await?;
                Ok((pending_nonce > finalized_nonce).then_some(chain))
            };
            self.client.query_nodes(chain, compare_nonces).boxed()
        };
        let requests: Vec<_> = self.list_chains().into_iter().map(check_chain).collect();
        let results: Vec<_> = stream::iter(requests).buffer_unordered(MAX_CONCURRENT_LOOKUPS).collect().await;
        results.into_iter().flatten().flatten().collect()
    }
}
