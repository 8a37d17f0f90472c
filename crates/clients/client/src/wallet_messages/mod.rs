//! Lists a wallet's messages in the order of their sending, newest first. Endpoints only nominate them, and each is
//! then proved, so that one endpoint can neither invent, hide nor displace one (`journal/decisions/wallet-lists.md`).

mod backlogs;
mod cursor;
mod ranking;

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use futures::future::join_all;
use interlane_primitives::{Address, ChainId, MessageId};
use interlane_rpc_types::{ErrorCode, InterlaneApiClient, MessagePage, MessageStatus, PageCursor, PageRequest};
use jsonrpsee::http_client::HttpClient;

pub use self::cursor::WalletCursor;
use self::ranking::{Candidate, Ranking};
use crate::overview::MAX_CONCURRENT_REQUESTS;
use crate::{Client, ClientError, Partial};

/// The largest page that a node serves.
const MAX_PAGE_SIZE: usize = 100;
/// How many entries beyond its limit one list reads from an endpoint.
const MAX_EXTRA_ENTRIES: usize = 12_800;

/// The pages of two endpoints of each chain.
type Reports = BTreeMap<ChainId, Vec<MessagePage>>;

/// Consecutive messages of a wallet, newest first. One whose sending is pruned counts as the oldest until its delivery.
#[derive(Debug)]
pub struct WalletPage<T = MessageStatus> {
    pub messages: Vec<T>,
    /// Selects the older messages, if there may be any.
    pub next_cursor: Option<WalletCursor>,
    /// False if some queue or index was too long to read, or did not answer, so that a message may be missing.
    pub is_exhaustive: bool,
}

impl Client {
    /// Returns the messages of the first [`Self::list_wallet_page`].
    pub async fn list_wallet_messages(&self, wallet: Address, limit: usize) -> Partial<Vec<MessageStatus>> {
        let Partial { value: page, failures } = self.list_wallet_page(wallet, &WalletCursor::default(), limit).await;
        Partial { value: page.messages, failures }
    }

    /// Returns up to `limit` messages from or to `wallet`, from `cursor` on. A chain counts as a failure if it does not
    /// answer, or if its endpoints lack blocks that may hold one of those messages.
    pub async fn list_wallet_page(&self, wallet: Address, cursor: &WalletCursor, limit: usize) -> Partial<WalletPage> {
        let prove_message = |source, id, silent_chains: BTreeSet<ChainId>| async move {
            if silent_chains.contains(&source) {
                return Ok(None);
            }
            self.get_message_during_outage(source, id, |chain| silent_chains.contains(&chain)).await
        };
        self.list_wallet_page_with(wallet, cursor, limit, prove_message).await
    }

    /// Like [`Self::list_wallet_page`], for a caller that caches statuses. `prove_message` gets a message's source and
    /// id, and the chains that have not answered.
    pub async fn list_wallet_page_with<T, F>(
        &self,
        wallet: Address,
        cursor: &WalletCursor,
        limit: usize,
        prove_message: impl Fn(ChainId, MessageId, BTreeSet<ChainId>) -> F,
    ) -> Partial<WalletPage<T>>
    where
        T: Borrow<MessageStatus>,
        F: Future<Output = Result<Option<T>, ClientError>>,
    {
        // The backlogs are read first, so that a message that is delivered meanwhile is found in either place.
        let (backlog, is_backlog_scanned) = self.scan_backlogs(wallet).boxed().await;
        let (mut entry_count, mut ranking) = (limit.max(1), Ranking::new(wallet, cursor.end, limit));
        let (Partial { value: mut reports, mut failures }, registry) = tokio::join!(
            self.fetch_reports(self.list_chains(), wallet, cursor, entry_count).boxed(),
            self.fetch_available_registry().boxed()
        );
        let mut silent_chains = BTreeSet::from_iter(failures.keys().copied());
        let is_index_read = loop {
            let entries = reports.values().flatten().flat_map(|page| &page.messages);
            let mut candidates =
                BTreeSet::from_iter(entries.map(Candidate::from_report).chain(backlog.iter().copied()));
            while let Some(keys) = ranking.select_lookups(&mut candidates, limit.clamp(1, MAX_CONCURRENT_REQUESTS)) {
                let lookups =
                    Vec::from_iter(keys.iter().map(|&(source, id)| prove_message(source, id, silent_chains.clone())));
                for (key @ (source, _), result) in keys.into_iter().zip(join_all(lookups).await) {
                    silent_chains.extend(matches!(result, Err(ClientError::Unavailable(_))).then_some(source));
                    match result {
                        Ok(None) if silent_chains.contains(&source) => {}
                        Ok(message) => ranking.add_result(key, message),
                        Err(error) => drop(failures.entry(source).or_insert(error)),
                    }
                }
            }
            let is_too_short = |chain: &ChainId| {
                !silent_chains.contains(chain)
                    && reports[chain].iter().any(|page| ranking.needs_next_page(*chain, page))
            };
            let chains = Vec::from_iter(reports.keys().copied().filter(is_too_short));
            if chains.is_empty() || entry_count >= limit + MAX_EXTRA_ENTRIES {
                break chains.is_empty();
            }
            entry_count = (entry_count * 4).min(limit + MAX_EXTRA_ENTRIES);
            let longer = self.fetch_reports(chains, wallet, cursor, entry_count).boxed().await;
            silent_chains.extend(longer.failures.keys());
            failures.extend(longer.failures);
            reports.extend(longer.value);
        };
        let gaps = reports.iter().filter_map(|(&chain, pages)| Some((chain, describe_gap(pages, limit)?)));
        for (chain, error) in gaps.chain(registry.failures) {
            failures.entry(chain).or_insert(error);
        }
        let (next_cursor, is_exhaustive) =
            (ranking.find_next_cursor(cursor, &reports, &backlog), is_backlog_scanned && is_index_read);
        Partial { value: WalletPage { messages: ranking.into_messages(), next_cursor, is_exhaustive }, failures }
    }

    async fn fetch_reports(
        &self,
        chains: Vec<ChainId>,
        wallet: Address,
        cursor: &WalletCursor,
        entry_count: usize,
    ) -> Partial<Reports> {
        let fetch_pages = |chain| async move {
            let end = cursor.end_blocks.get(&chain).map(|&block_number| PageCursor { block_number, event_index: 0 });
            let fetch_page = |rpc| fetch_entries(rpc, wallet, end, entry_count);
            let endpoints = self.get_endpoints(chain)?;
            endpoints.fetch_complete_responses(2, |page| is_complete(page, entry_count), fetch_page).await
        };
        self.query_listed_chains(chains, fetch_pages).await
    }
}

/// Returns up to `entry_count` entries of the index of `wallet` on `rpc`, from before `end`.
async fn fetch_entries(
    rpc: HttpClient,
    wallet: Address,
    end: Option<PageCursor>,
    entry_count: usize,
) -> Result<MessagePage, ClientError> {
    let mut page = MessagePage { messages: Vec::new(), next_cursor: end, earliest_block: 1 };
    for start in (0..entry_count).step_by(MAX_PAGE_SIZE) {
        let size = MAX_PAGE_SIZE.min(entry_count - start);
        let request = PageRequest { cursor: page.next_cursor, limit: Some(size) };
        let next_page = rpc.get_messages_by_wallet(wallet, Some(request)).await?;
        page.messages.extend(next_page.messages.into_iter().take(size));
        (page.next_cursor, page.earliest_block) = (next_page.next_cursor, next_page.earliest_block);
        if page.next_cursor.is_none() {
            break;
        }
    }
    Ok(page)
}

/// Returns whether `page` is full or reaches the first block.
fn is_complete(page: &MessagePage, limit: usize) -> bool {
    (page.messages.len() >= limit && page.next_cursor.is_some()) || page.earliest_block <= 1
}

/// Returns an error if one of `pages` ends at missing blocks, unless two are complete. One complete page may be false.
fn describe_gap(pages: &[MessagePage], limit: usize) -> Option<ClientError> {
    let (complete, incomplete): (Vec<_>, Vec<_>) = pages.iter().partition(|page| is_complete(page, limit));
    let earliest_block = incomplete.iter().map(|page| page.earliest_block).max().filter(|_| complete.len() < 2)?;
    let message = format!("an endpoint lacks the blocks before {earliest_block}, and any messages in them");
    Some(ClientError::Refused { code: ErrorCode::PrunedHistory as i32, message, revert_data: None })
}
