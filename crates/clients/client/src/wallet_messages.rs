//! Lists a wallet's messages. Endpoints only nominate them, and each is then proved.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use futures::{StreamExt, TryFutureExt, stream};
use interlane_primitives::Address;
use interlane_rpc_types::{ErrorCode, InterlaneApiClient, MessagePage, MessageStatus, PageRequest};
use jsonrpsee::http_client::HttpClient;

use crate::overview::MAX_CONCURRENT_REQUESTS;
use crate::{Client, ClientError, Partial};

impl Client {
    /// Returns the newest `limit` messages that `wallet` sent or received, from two endpoints of each chain. A chain
    /// counts as a failure if it does not answer, or if its endpoints lack blocks that may hold one of those messages.
    pub async fn list_wallet_messages(&self, wallet: Address, limit: usize) -> Partial<Vec<MessageStatus>> {
        let fetch_page = |rpc: HttpClient| async move {
            let mut page =
                rpc.get_messages_by_wallet(wallet, Some(PageRequest { cursor: None, limit: Some(limit) })).await?;
            page.messages.truncate(limit);
            Ok(page)
        };
        let (Partial { value: pages, mut failures }, registry) = tokio::join!(
            self.query_chains(|chain| async move {
                self.get_endpoints(chain)?.fetch_complete_answers(2, |page| is_complete(page, limit), fetch_page).await
            }),
            self.fetch_available_registry()
        );
        // A correct endpoint lists each of the newest messages, so the latest reported time is an upper bound.
        let reports = pages.values().flatten().flat_map(|page| &page.messages);
        let mut candidates = Vec::from_iter(reports.map(|report| (get_timestamp_ms(report), report.source, report.id)));
        candidates.sort_by_key(|&(timestamp_ms, ..)| Reverse(timestamp_ms));
        let mut seen_keys = BTreeSet::new();
        candidates.retain(|&(_, source, id)| !failures.contains_key(&source) && seen_keys.insert((source, id)));

        let silent_chains = &BTreeSet::from_iter(failures.keys().copied());
        let fetch_message = |(_, source, id)| {
            let message = self.get_message_during_outage(source, id, |chain| silent_chains.contains(&chain));
            message.map_err(move |error| (source, error))
        };
        let mut results =
            stream::iter(candidates.clone()).map(fetch_message).buffered(limit.clamp(1, MAX_CONCURRENT_REQUESTS));
        let involves_wallet = |message: &MessageStatus| {
            message.content.as_ref().is_none_or(|content| content.sender == wallet || content.recipient == wallet)
        };
        // Invented entries, those of other wallets and those with false times do not count towards `limit`.
        let mut messages = Vec::new();
        for (upper_bound_ms, ..) in candidates {
            if messages.iter().filter(|message| get_timestamp_ms(message) >= upper_bound_ms).count() >= limit {
                break;
            }
            match results.next().await.expect("each candidate has a result") {
                Ok(message) => messages.extend(message.filter(involves_wallet)),
                Err((source, error)) => drop(failures.insert(source, error)),
            }
        }
        messages.sort_by_key(|message| Reverse(get_timestamp_ms(message)));
        messages.truncate(limit);
        failures.extend(pages.iter().filter_map(|(&chain, pages)| Some((chain, describe_gap(pages, limit)?))));
        failures.extend(registry.failures);
        Partial { value: messages, failures }
    }
}

/// Returns whether `page` is full or reaches the first block.
fn is_complete(page: &MessagePage, limit: usize) -> bool {
    page.messages.len() >= limit || page.earliest_block <= 1
}

/// Returns an error if one of `pages` ends at missing blocks, unless two are complete. One complete page may be false.
fn describe_gap(pages: &[MessagePage], limit: usize) -> Option<ClientError> {
    let (complete, incomplete): (Vec<_>, Vec<_>) = pages.iter().partition(|page| is_complete(page, limit));
    let earliest_block = incomplete.iter().map(|page| page.earliest_block).max().filter(|_| complete.len() < 2)?;
    let message = format!("an endpoint lacks the blocks before {earliest_block}, and any messages in them");
    Some(ClientError::Refused { code: ErrorCode::PrunedHistory as i32, message, revert_data: None })
}

fn get_timestamp_ms(message: &MessageStatus) -> Option<u64> {
    message.queued.as_ref().or(message.delivered.as_ref()).map(|step| step.timestamp_ms)
}
