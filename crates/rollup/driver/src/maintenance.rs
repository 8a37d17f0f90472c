//! Periodic work: gauges, expiry of cached batches and states, and pruning.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use interlane_history::ChainHistory;
use interlane_primitives::{ChainId, QueueId};
use metrics::gauge;
use tracing::warn;

use crate::consumption::list_queues;
use crate::node::Node;
use crate::retention::RetentionClock;
use crate::{ChainHandle, StorageError};

const GAUGE_INTERVAL: Duration = Duration::from_millis(500);
/// Samples of the consumed counts in one retention period.
const CONSUMPTION_SAMPLE_COUNT: u32 = 16;
/// Without retention, the time between samples doubles from the first value to the second.
const ARCHIVE_SAMPLE_INTERVALS: (Duration, Duration) = (Duration::from_secs(60), Duration::from_secs(3_600));

pub(crate) async fn update_gauges(node: Arc<Node>) {
    let batch_lifetime = Duration::from_secs(5) + 2 * node.context.parameters.finality_wait();
    let (mut reported_ids, mut stalled_at) = (BTreeSet::new(), None);
    loop {
        node.context.runtime.sleep(GAUGE_INTERVAL).await;
        // Batches of deliveries wait for finality, however long that takes. One that is missing stops all previews.
        let (now, head) = (node.context.runtime.now(), node.context.base.get_head());
        let unfinalized_count = head.header.height - head.header.finalized.height;
        if unfinalized_count > node.context.parameters.finality_depth {
            stalled_at = Some(now);
        } else if stalled_at.is_none_or(|stalled_at| now > stalled_at + batch_lifetime) {
            node.batches.remove_expired(now, batch_lifetime);
        }
        node.context.states.record_metrics();
        let handles = node.list_chains();
        let hosted_ids = BTreeSet::from_iter(handles.iter().map(ChainHandle::id));
        reported_ids.difference(&hosted_ids).copied().for_each(clear_gauges);
        reported_ids = hosted_ids;
        for handle in handles {
            handle.services().proofs.expire_proved_state();
            record_gauges(&handle);
        }
    }
}

/// The exporter cannot remove a series. Prometheus ignores NaN in comparisons, `min` and `max`.
fn clear_gauges(id: ChainId) {
    let labels = [("chain", id.to_string())];
    for name in
        ["interlane_rollup_halted", "interlane_rollup_pool_transactions", "interlane_rollup_deferred_transactions"]
    {
        gauge!(name, &labels).set(0);
    }
    for name in [
        "interlane_rollup_ready",
        "interlane_rollup_backfill_pending",
        "interlane_rollup_base_fee",
        "interlane_rollup_gas_backlog_seconds",
        "interlane_rollup_finalized_block_number",
        "interlane_rollup_unexecuted_blocks",
        "interlane_rollup_uncommitted_blocks",
    ] {
        gauge!(name, &labels).set(f64::NAN);
    }
}

fn record_gauges(handle: &ChainHandle) {
    let labels = [("chain", handle.id().to_string())];
    gauge!("interlane_rollup_ready", &labels).set(u8::from(handle.tracker().check_operational().is_ok()));
    let is_backfill_pending = handle.get_history().is_ok_and(ChainHistory::is_backfill_pending);
    gauge!("interlane_rollup_backfill_pending", &labels).set(u8::from(is_backfill_pending));
    handle.pool().record_gauges();
    let progress = handle.tracker().read_progress();
    let input_number = progress.inputs().get_confirmed_tip().number;
    gauge!("interlane_rollup_finalized_block_number", &labels).set(progress.get_finalized_number() as f64);
    gauge!("interlane_rollup_unexecuted_blocks", &labels)
        .set(input_number.saturating_sub(progress.get_tip_number()) as f64);
    gauge!("interlane_rollup_uncommitted_blocks", &labels)
        .set(input_number.saturating_sub(progress.get_committed_number()) as f64);
}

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
