//! Lists the messages that a wallet sent or is sent. Nodes only nominate them, and each is then proved.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use alloy_primitives::U64;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use interlane_client::{ChannelSummary, ClientError, Partial};
use interlane_primitives::{Address, ChainId, QueueEntries, QueueId, QueueKind};
use interlane_rpc_types::{InterlaneApiClient, MessagePage, PageRequest};
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use serde::Serialize;
use tokio::time::timeout;

use crate::Explorer;
use crate::search::{MAX_CONCURRENT_LOOKUPS, SearchResult};
use crate::tracking::{MessageKey, Outages, TrackedMessage};
use crate::wallet_ranking::{WalletPages, find_cutoff, get_timestamp_ms};

/// The largest page that a node serves.
const MAX_PAGE_SIZE: usize = 100;
/// A recipient is indexed only on delivery. Before that, this many channels' backlogs are read up to this length.
const MAX_SCANNED_CHANNELS: usize = 16;
const MAX_SCANNED_MESSAGES: u64 = 256;
const SCAN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct WalletSummary {
    address: Address,
    has_older_messages: bool,
    /// The `limit` that lists more of them, unless the maximum has been reached.
    next_limit: Option<usize>,
    /// Whether every undelivered message was examined.
    is_backlog_scanned: bool,
    /// The chains on which some node reports transactions of the wallet that are not final.
    pending_chains: BTreeSet<ChainId>,
}

/// What one endpoint reports about a wallet.
struct WalletReport {
    page: MessagePage,
    has_pending_transactions: bool,
}

async fn fetch_report(rpc: HttpClient, wallet: Address, limit: usize) -> Result<WalletReport, ClientError> {
    let pending_nonce: U64 = rpc.request("eth_getTransactionCount", (wallet, "pending")).await?;
    let finalized_nonce: U64 = rpc.request("eth_getTransactionCount", (wallet, "latest")).await?;
    let mut page = MessagePage { messages: Vec::new(), next_cursor: None, earliest_block: 1 };
    for start in (0..limit).step_by(MAX_PAGE_SIZE) {
        let size = MAX_PAGE_SIZE.min(limit - start);
        let request = PageRequest { cursor: page.next_cursor, limit: Some(size) };
        let next_page = rpc.get_messages_by_wallet(wallet, Some(request)).await?;
        page.messages.extend(next_page.messages.into_iter().take(size));
        (page.next_cursor, page.earliest_block) = (next_page.next_cursor, next_page.earliest_block);
        if page.next_cursor.is_none() {
            break;
        }
    }
    Ok(WalletReport { page, has_pending_transactions: pending_nonce > finalized_nonce })
}

impl Explorer {
    /// Returns the newest `limit` messages of `wallet`, and those on their way to it.
    pub(crate) async fn find_wallet(&self, wallet: Address, limit: usize, next_limit: usize) -> SearchResult {
        // The backlogs are read first, so that a message that is delivered meanwhile is found in either place.
        let scan = timeout(SCAN_TIMEOUT, self.scan_backlogs(wallet)).await;
        let (backlogs, is_backlog_scanned) = scan.unwrap_or_default();
        let mut has_older_messages = backlogs.iter().any(|backlog| backlog.len() > limit);
        let undelivered =
            Vec::from_iter(backlogs.into_iter().flat_map(|backlog| backlog.into_iter().rev().take(limit)));
        let fetch_reports = |chain| {
            let reports = self.collect_answers(chain, move |rpc| fetch_report(rpc, wallet, limit));
            reports.map(move |reports| (chain, reports)).boxed()
        };
        let requests: Vec<_> = self.list_chains().into_iter().map(fetch_reports).collect();
        let answers = stream::iter(requests).buffer_unordered(MAX_CONCURRENT_LOOKUPS).collect::<Vec<_>>();
        let (answers, unlisted_chains) = tokio::join!(answers, self.list_unlisted_chains());

        let mut result = SearchResult::default();
        result.unavailable_chains.extend(unlisted_chains);
        let (mut pages, mut pending_chains) = (WalletPages::default(), BTreeSet::new());
        for (chain, reports) in answers {
            let reports = reports.inspect_err(|error| result.record_failure(chain, error)).unwrap_or_default();
            // One complete list is not enough, because it may be the false one.
            let complete_count = reports.iter().filter(|report| report.page.earliest_block <= 1).count();
            if complete_count < reports.len().min(2) {
                result.pruned_chains.insert(chain);
            }
            for WalletReport { page, has_pending_transactions } in reports {
                pending_chains.extend(has_pending_transactions.then_some(chain));
                has_older_messages |= page.next_cursor.is_some();
                pages.add_page(chain, &page.messages);
            }
        }
        has_older_messages |= self.add_newest_messages(&mut result, wallet, undelivered, &pages, limit).await;
        result.messages.sort_by_key(|tracked| Reverse((get_timestamp_ms(&tracked.message), tracked.message.nonce)));
        let next_limit = (has_older_messages && next_limit > limit).then_some(next_limit);
        result.wallet =
            Some(WalletSummary { address: wallet, has_older_messages, next_limit, is_backlog_scanned, pending_chains });
        result
    }

    /// Adds `undelivered` and the newest `limit` messages of `pages` to `result`. Only proved messages of `wallet`
    /// count towards `limit`. Returns whether `pages` have others.
    async fn add_newest_messages(
        &self,
        result: &mut SearchResult,
        wallet: Address,
        undelivered: Vec<MessageKey>,
        pages: &WalletPages,
        limit: usize,
    ) -> bool {
        let outages = &Outages::new(result.unavailable_chains.clone());
        let mut candidates = pages.list_candidates();
        candidates.retain(|(key, _)| !undelivered.contains(key));
        let keys = undelivered.iter().chain(candidates.iter().map(|(key, _)| key));
        let requests: Vec<_> = keys.map(|&key| self.track_message(key, outages).boxed()).collect();
        let mut lookups = stream::iter(requests).buffered(MAX_CONCURRENT_LOOKUPS);
        let involves_wallet = |tracked: &TrackedMessage| {
            let content = tracked.message.content.as_ref();
            content.is_some_and(|content| [content.sender, content.recipient].contains(&wallet))
        };
        let (mut proved, mut cutoff, mut has_others) = (Vec::new(), None, false);
        let upper_bounds = candidates.iter().map(|&(key, upper_bound)| (key, Some(upper_bound)));
        let entries: Vec<_> = undelivered.iter().map(|&key| (key, None)).chain(upper_bounds).collect();
        for (key @ (source, _), upper_bound) in entries {
            if upper_bound.is_some() && upper_bound <= cutoff {
                has_others = true;
                break;
            }
            let lookup = lookups.next().await.expect("each key has a lookup");
            let lookup = lookup.inspect_err(|error| result.record_failure(source, error)).unwrap_or_default();
            let Some(tracked) = lookup.filter(involves_wallet) else { continue };
            let message = &tracked.message;
            let is_sender = message.content.as_ref().is_some_and(|content| content.sender == wallet);
            let chain = if is_sender { source } else { message.destination };
            let range = pages.get_position_range(chain, key, get_timestamp_ms(message));
            proved.push((range, tracked, upper_bound.is_none()));
            cutoff = find_cutoff(proved.iter().map(|(range, ..)| range), limit);
        }
        for (range, tracked, is_undelivered) in proved {
            match is_undelivered || Some(*range.end()) >= cutoff {
                true => result.messages.push(tracked),
                false => has_others = true,
            }
        }
        has_others
    }

    /// Returns each channel's undelivered messages to `recipient`, oldest first, and whether the scan covered every backlog.
    async fn scan_backlogs(&self, recipient: Address) -> (Vec<Vec<MessageKey>>, bool) {
        let Partial { value: mut channels, failures } = self.client.list_available_channels().await;
        channels.retain(|channel| channel.backlog > 0);
        channels.sort_by_key(|channel| Reverse(channel.backlog));
        let scans = channels.iter().take(MAX_SCANNED_CHANNELS).map(|&channel| self.scan_backlog(channel, recipient));
        let (mut keys, mut is_complete) = (Vec::new(), failures.is_empty() && channels.len() <= MAX_SCANNED_CHANNELS);
        for scan in join_all(scans.collect::<Vec<_>>()).await {
            let (channel_keys, is_channel_complete) = scan.unwrap_or_default();
            keys.push(channel_keys);
            is_complete &= is_channel_complete;
        }
        (keys, is_complete)
    }

    async fn scan_backlog(&self, channel: ChannelSummary, recipient: Address) -> Option<(Vec<MessageKey>, bool)> {
        let ChannelSummary { source, destination, sent, backlog, .. } = channel;
        let queue = QueueId { producer: source, consumer: destination, kind: QueueKind::Messages };
        let (start, count) = (sent - backlog, backlog.min(MAX_SCANNED_MESSAGES));
        let request = |rpc: HttpClient| async move {
            let proof = rpc.get_delivery_proof(destination, QueueKind::Messages, start, count).await?.0;
            Ok(Some(self.verifier.verify_delivery(queue, proof)?).filter(|proven| proven.delivery().start == start))
        };
        let proven = self.client.query_nodes(source, request).await.ok()??;
        let QueueEntries::Messages(messages) = &proven.delivery().entries else { return None };
        let incoming = messages.iter().zip(proven.message_ids()).filter(|(message, _)| message.recipient == recipient);
        Some((incoming.map(|(_, &id)| (source, id)).collect(), messages.len() as u64 >= backlog))
    }
}
