//! Samples each channel's backlog and oldest message, the message rate and the latency.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures::future::join_all;
use interlane_client::{ChannelSummary, Client, ClientError, Partial};
use interlane_primitives::{ChainId, QueueEntries, QueueKind};
use interlane_rpc_types::{ErrorCode, InterlaneApiClient, MessageStatus};
use jsonrpsee::http_client::HttpClient;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::Instant;

use crate::Explorer;
use crate::overview::Series;

const MAX_AGE_LOOKUPS: usize = 32;
const LATENCY_SAMPLE_SIZE: usize = 24;
/// The page gets the channels with the largest backlog, then those with the most messages.
const MAX_LISTED_CHANNELS: usize = 2048;

type ChannelKey = (ChainId, ChainId);

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct ChannelRow {
    #[serde(flatten)]
    summary: ChannelSummary,
    /// Of the oldest open message.
    queuing_time: QueuingTime,
}

/// When a message was queued. That is looked up once the message has outlived a sample.
#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
enum QueuingTime {
    Unknown,
    /// After the previous sample.
    New,
    /// In a block that the nodes have pruned.
    Pruned,
    TimestampMs(u64),
}

impl ChannelRow {
    fn get_key(&self) -> ChannelKey {
        (self.summary.source, self.summary.destination)
    }

    fn get_next_nonce(&self) -> u64 {
        self.summary.sent - self.summary.backlog
    }

    /// Returns the queue and index of the oldest open entry. An unpaid return is older than any undelivered message.
    fn find_oldest_entry(&self) -> Option<(QueueKind, u64)> {
        let ChannelSummary { backlog, returns, return_backlog, .. } = self.summary;
        let oldest_return = (return_backlog > 0).then(|| (QueueKind::Returns, returns - return_backlog));
        oldest_return.or((backlog > 0).then(|| (QueueKind::Messages, self.get_next_nonce())))
    }
}

#[derive(Default)]
pub(crate) struct ChannelSampler {
    previous: Mutex<Option<(Instant, BTreeMap<ChannelKey, ChannelRow>)>>,
}

impl ChannelSampler {
    pub async fn take_sample(&self, explorer: &Explorer) -> Result<(), ClientError> {
        let (client, time) = (&explorer.client, Instant::now());
        let Partial { value: summaries, mut failures } = client.list_available_channels().await;
        if explorer.list_chains().iter().all(|chain| failures.contains_key(chain)) {
            return failures.pop_first().map_or(Ok(()), |(_, error)| Err(error));
        }
        let omitted_chains: Vec<_> = failures.into_keys().collect();
        let mut rows: Vec<_> =
            summaries.into_iter().map(|summary| ChannelRow { summary, queuing_time: QueuingTime::Unknown }).collect();
        let count_open = |row: &ChannelRow| row.summary.backlog.saturating_add(row.summary.return_backlog);
        rows.sort_by_key(|row| Reverse((count_open(row), row.summary.sent)));

        // A channel that reappears would count all its messages as new.
        let is_comparable = explorer.overview.lock().omitted_chains == omitted_chains;
        let previous = self.previous.lock().take().filter(|_| is_comparable);
        if let Some((previous_time, previous_rows)) = previous {
            let (consumed_count, sampled) = draw_consumed_messages(&rows, &previous_rows);
            let latencies = join_all(sampled.into_iter().map(|(key, nonce)| fetch_latency_ms(client, key, nonce)));
            let (latencies, ()) = tokio::join!(latencies, fill_queuing_times(client, &mut rows, &previous_rows));
            let mut latencies: Vec<u64> = latencies.into_iter().flatten().collect();
            latencies.sort_unstable();

            let mut overview = explorer.overview.lock();
            overview.add_point(Series::MessageRate, consumed_count as f64 / (time - previous_time).as_secs_f64());
            if let Some(&highest) = latencies.last() {
                overview.add_point(Series::MedianLatencyMs, latencies[latencies.len() / 2] as f64);
                overview.add_point(Series::HighestLatencyMs, highest as f64);
            }
        }
        *self.previous.lock() = Some((time, rows.iter().map(|row| (row.get_key(), *row)).collect()));
        let mut overview = explorer.overview.lock();
        overview.backlog = rows.iter().map(count_open).fold(0, u64::saturating_add);
        rows.truncate(MAX_LISTED_CHANNELS);
        (overview.channels, overview.omitted_chains) = (rows, omitted_chains);
        Ok(())
    }
}

/// Returns how many messages were consumed since `previous`, and a uniform sample of their channels and nonces.
fn draw_consumed_messages(
    rows: &[ChannelRow],
    previous: &BTreeMap<ChannelKey, ChannelRow>,
) -> (u64, Vec<(ChannelKey, u64)>) {
    let add_consumed = |total: &mut u64, row: &ChannelRow| {
        let first_nonce = previous.get(&row.get_key()).map_or(0, ChannelRow::get_next_nonce);
        *total = total.saturating_add(row.get_next_nonce().saturating_sub(first_nonce));
        Some(*total)
    };
    let totals: Vec<u64> = rows.iter().scan(0, add_consumed).collect();
    let count = totals.last().copied().unwrap_or(0);
    let locate_message = |position: usize| {
        let index = totals.partition_point(|&total| total <= position as u64);
        (rows[index].get_key(), rows[index].get_next_nonce() - (totals[index] - position as u64))
    };
    let positions = rand::seq::index::sample(&mut rand::rng(), count as usize, LATENCY_SAMPLE_SIZE.min(count as usize));
    (count, positions.into_iter().map(locate_message).collect())
}

async fn fill_queuing_times(client: &Client, rows: &mut [ChannelRow], previous: &BTreeMap<ChannelKey, ChannelRow>) {
    let mut lookups = Vec::new();
    for row in rows {
        let (key, earlier) = (row.get_key(), previous.get(&row.get_key()));
        let Some(oldest @ (kind, index)) = row.find_oldest_entry() else { continue };
        let count_entries =
            |row: &ChannelRow| if kind == QueueKind::Returns { row.summary.returns } else { row.summary.sent };
        let known = earlier.filter(|earlier| earlier.find_oldest_entry() == Some(oldest));
        match known.map(|earlier| earlier.queuing_time) {
            Some(time @ (QueuingTime::Pruned | QueuingTime::TimestampMs(_))) => row.queuing_time = time,
            _ if index >= earlier.map_or(0, count_entries) => row.queuing_time = QueuingTime::New,
            _ if lookups.len() < MAX_AGE_LOOKUPS => lookups.push(async move {
                row.queuing_time = fetch_queuing_time(client, key, kind, index).await.unwrap_or(QueuingTime::Unknown);
            }),
            _ => {}
        }
    }
    join_all(lookups).await;
}

/// Returns when the message was queued whose entry, or whose return's, is at `index` of the channel's queue of `kind`.
async fn fetch_queuing_time(client: &Client, key: ChannelKey, kind: QueueKind, index: u64) -> Option<QueuingTime> {
    let fetch_nonce = |rpc: HttpClient| async move {
        Ok(match rpc.get_delivery_proof(key.0, kind, index, 1).await?.0.delivery.entries {
            QueueEntries::Returns(returns) => returns.first().map(|entry| entry.nonce),
            QueueEntries::Messages(_) => None,
        })
    };
    let nonce = if kind == QueueKind::Returns { client.query_nodes(key.1, fetch_nonce).await.ok()?? } else { index };
    match fetch_message(client, key, nonce).await {
        Ok(message) => Some(QueuingTime::TimestampMs(message?.queued?.timestamp_ms)),
        Err(error) => error.has_code(ErrorCode::PrunedHistory).then_some(QueuingTime::Pruned),
    }
}

/// A failed lookup leaves a gap in a sample, and the next sample repeats it.
async fn fetch_message(
    client: &Client,
    (source, destination): ChannelKey,
    nonce: u64,
) -> Result<Option<MessageStatus>, ClientError> {
    client.query_nodes(source, |rpc| async move { Ok(rpc.get_message_by_nonce(destination, nonce).await?) }).await
}

/// Returns the time from the block that queued a message to the block that consumed it.
async fn fetch_latency_ms(client: &Client, key: ChannelKey, nonce: u64) -> Option<u64> {
    let MessageStatus { id, destination, queued, mut delivered, .. } =
        fetch_message(client, key, nonce).await.ok()??;
    if delivered.is_none() {
        let status = client.query_nodes(destination, |rpc| async move { Ok(rpc.get_message_status(id).await?) });
        delivered = status.await.ok()??.delivered;
    }
    delivered?.timestamp_ms.checked_sub(queued?.timestamp_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_row(destination: u64, sent: u64, backlog: u64) -> ChannelRow {
        let (source, destination) = (ChainId(1), ChainId(destination));
        let summary = ChannelSummary { source, destination, sent, backlog, returns: 0, return_backlog: 0 };
        ChannelRow { summary, queuing_time: QueuingTime::Unknown }
    }

    #[test]
    fn samples_exactly_the_newly_consumed_messages() {
        let previous = [create_row(2, 6, 1), create_row(3, 9, 4)].map(|row| (row.get_key(), row)).into();
        let rows = [create_row(2, 9, 2), create_row(3, 12, 7), create_row(4, 1, 0)];
        let (count, mut sampled) = draw_consumed_messages(&rows, &previous);
        sampled.sort();
        assert_eq!((count, sampled), (3, vec![(rows[0].get_key(), 5), (rows[0].get_key(), 6), (rows[2].get_key(), 0)]));
    }
}
