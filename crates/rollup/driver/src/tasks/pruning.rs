//! Deletes the blocks, outbox entries and states that have outlived their retention.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_history::ChainHistory;
use interlane_primitives::QueueId;
use tracing::warn;

use crate::StorageError;
use crate::consumption::list_queues;
use crate::context::NodeContext;
use crate::node::Node;
use crate::retention::RetentionClock;

/// Samples of the consumed counts in one retention period.
const CONSUMPTION_SAMPLE_COUNT: u32 = 16;
/// Without retention, the time between samples doubles from the first value to the second.
const ARCHIVE_SAMPLE_INTERVALS: (Duration, Duration) = (Duration::from_secs(60), Duration::from_secs(3_600));

/// Returns the history of each hosted queue, and a lower bound of its resolved entries.
async fn fetch_resolved_counts(node: &Arc<Node>) -> (BTreeMap<QueueId, ChainHistory>, BTreeMap<QueueId, u64>) {
    let (mut histories, mut consumed_returns) = (BTreeMap::new(), Vec::new());
    for handle in node.list_chains() {
        let (Ok(state), Ok(history)) = (handle.get_finalized_state(), handle.get_history()) else { continue };
        for (_, record) in state.channels().iter_records() {
            for (queue, _) in list_queues(handle.id(), std::iter::once(record)) {
                histories.insert(queue, history.clone());
                consumed_returns.push((queue, record.consumed_returns));
            }
        }
    }
    node.consumed.refresh_counts(histories.keys().map(|queue| queue.consumer).collect(), Duration::ZERO).await;
    let counts =
        consumed_returns.into_iter().map(|(queue, count)| (queue, node.consumed.get_resolved_count(queue, count)));
    (histories, counts.collect())
}

/// Lets a node without retention tell which entries a peer with retention does not need.
pub(crate) async fn sample_resolved_counts(node: Arc<Node>) {
    let mut interval = ARCHIVE_SAMPLE_INTERVALS.0;
    loop {
        node.context.runtime.sleep(interval).await;
        interval = ARCHIVE_SAMPLE_INTERVALS.1.min(2 * interval);
        let ((_, counts), history) = (fetch_resolved_counts(&node).await, node.history.clone());
        if node.context.base.check_feed().is_err() {
            continue;
        }
        let timestamp_ms = node.context.base.get_finalized().header.timestamp_ms;
        let store_sample = move || history.sample_resolved_counts(&counts, timestamp_ms, 0, 0);
        if let Err(error) = node.context.runtime.run_blocking(store_sample).await {
            warn!(%error, "failed to store the resolved counts");
        }
    }
}

/// Deletes the blocks that are older than `retention`, and the outbox entries that were resolved as long ago.
/// An entry proves its message's outcome, so its retention starts at the resolution, however long it has waited.
pub(crate) async fn prune_history(node: Arc<Node>, retention: Duration) {
    let mut clock = RetentionClock::new(retention);
    loop {
        node.context.runtime.sleep((retention / 8).clamp(Duration::from_secs(1), Duration::from_secs(60))).await;
        let (histories, counts) = fetch_resolved_counts(&node).await;
        // The genesis or an old head would hold the cutoff back for a whole retention period.
        if node.context.base.check_feed().is_err() {
            continue;
        }
        let timestamp_ms = node.context.base.get_finalized().header.timestamp_ms;
        let before_ms = clock.update_cutoff_ms(timestamp_ms, node.context.runtime.now());
        let pruner = node.clone();
        let prune_all = move || -> Result<(), StorageError> {
            pruner.history.prune_blocks(before_ms)?;
            let interval_ms = (retention / CONSUMPTION_SAMPLE_COUNT).as_millis() as u64;
            let old_counts = pruner.history.sample_resolved_counts(&counts, timestamp_ms, interval_ms, before_ms)?;
            let mut producers = BTreeMap::new();
            for (queue, history) in histories {
                history.prune_queue(queue, old_counts.get(&queue).copied().unwrap_or(0), before_ms)?;
                producers.insert(queue.producer, history);
            }
            Ok(producers.values().try_for_each(|history| history.prune_release_log(before_ms))?)
        };
        if let Err(error) = node.context.runtime.run_blocking(prune_all).await {
            warn!(%error, "failed to prune the history");
        }
    }
}

pub(crate) async fn remove_expired_states(context: Arc<NodeContext>) {
    let retention = context.config.get_state_retention();
    let mut clock = RetentionClock::new(retention);
    loop {
        context.runtime.sleep((retention / 16).clamp(Duration::from_secs(1), Duration::from_secs(60))).await;
        // The genesis or an old head would hold the cutoff back for a whole retention period.
        if context.base.check_feed().is_err() {
            continue;
        }
        let before_ms = clock.update_cutoff_ms(context.base.get_finalized().header.timestamp_ms, context.runtime.now());
        let history = context.state_history.clone();
        if let Err(error) = context.runtime.run_blocking(move || history.remove_before(before_ms)).await {
            warn!(%error, "failed to delete old states");
        }
    }
}
