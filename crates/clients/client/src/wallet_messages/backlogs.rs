//! Finds a wallet's open messages in the queues. No index has a recipient before the delivery, or a sender once the
//! sending is pruned.

use std::cmp::Reverse;
use std::time::Duration;

use futures::future::join_all;
use interlane_primitives::{Address, QueueEntries, QueueId, QueueKind};
use interlane_rpc_types::InterlaneApiClient;
use jsonrpsee::http_client::HttpClient;
use tokio::time::timeout;

use super::ranking::Candidate;
use crate::{ChannelSummary, Client, Partial};

/// This many of the longest backlogs are read, each up to this length.
const MAX_SCANNED_QUEUES: usize = 16;
const MAX_SCANNED_ENTRIES: u64 = 256;
const SCAN_TIMEOUT: Duration = Duration::from_secs(5);

/// The unconsumed entries of a queue.
struct Backlog {
    queue: QueueId,
    start: u64,
    length: u64,
}

fn list_backlogs(channel: ChannelSummary) -> [Backlog; 2] {
    let ChannelSummary { source, destination, sent, backlog, returns, return_backlog } = channel;
    let messages = QueueId { producer: source, consumer: destination, kind: QueueKind::Messages };
    let return_queue = QueueId { producer: destination, consumer: source, kind: QueueKind::Returns };
    [
        Backlog { queue: messages, start: sent - backlog, length: backlog },
        Backlog { queue: return_queue, start: returns - return_backlog, length: return_backlog },
    ]
}

impl Client {
    /// Returns the undelivered messages and unpaid returns of `wallet`, and whether the scan covered every backlog.
    pub(super) async fn scan_backlogs(&self, wallet: Address) -> (Vec<Candidate>, bool) {
        let scan = async {
            let Partial { value: channels, failures } = self.list_available_channels().await;
            let mut backlogs = Vec::from_iter(channels.into_iter().flat_map(list_backlogs));
            backlogs.retain(|backlog| backlog.length > 0);
            backlogs.sort_by_key(|backlog| Reverse(backlog.length));
            let mut is_complete = failures.is_empty() && backlogs.len() <= MAX_SCANNED_QUEUES;
            let scans = backlogs.into_iter().take(MAX_SCANNED_QUEUES).map(|backlog| self.scan_backlog(backlog, wallet));
            let mut candidates = Vec::new();
            for (found, is_queue_complete) in
                join_all(Vec::from_iter(scans)).await.into_iter().map(Option::unwrap_or_default)
            {
                candidates.extend(found);
                is_complete &= is_queue_complete;
            }
            (candidates, is_complete)
        };
        timeout(SCAN_TIMEOUT, scan).await.unwrap_or_default()
    }

    async fn scan_backlog(
        &self,
        Backlog { queue, start, length }: Backlog,
        wallet: Address,
    ) -> Option<(Vec<Candidate>, bool)> {
        let QueueId { producer, consumer, kind } = queue;
        let request = |rpc: HttpClient| async move {
            let proof = rpc.get_delivery_proof(consumer, kind, start, length.min(MAX_SCANNED_ENTRIES)).await?.0;
            Ok(Some(self.verifier.verify_delivery(queue, proof)?).filter(|proven| proven.delivery().start == start))
        };
        let proven = self.query_nodes(producer, request).await.ok()??;
        let (candidates, entry_count) = match &proven.delivery().entries {
            QueueEntries::Messages(messages) => {
                let entries = messages.iter().zip(proven.message_ids());
                let own = entries.filter(|(message, _)| [message.sender, message.recipient].contains(&wallet));
                let candidates = own.map(|(message, &id)| Candidate::from_queue(producer, consumer, message.nonce, id));
                (candidates.collect(), messages.len())
            }
            QueueEntries::Returns(returns) => {
                let own = returns.iter().filter(|entry| entry.sender == wallet);
                let candidates =
                    own.map(|entry| Candidate::from_queue(consumer, producer, entry.nonce, entry.message_id));
                (candidates.collect(), returns.len())
            }
        };
        Some((candidates, entry_count as u64 >= length))
    }
}
