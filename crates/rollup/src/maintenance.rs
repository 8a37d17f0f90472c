//! Periodic work: gauges, expiry of cached batches, and pruning.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_history::HistoryError;
use metrics::gauge;
use tracing::warn;

use crate::ChainHandle;
use crate::consumption::list_queues;
use crate::node::Node;

const GAUGE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn update_gauges(node: Arc<Node>) {
    let batch_lifetime = Duration::from_secs(5) + 2 * node.context.parameters.finality_wait();
    loop {
        node.context.runtime.sleep(GAUGE_INTERVAL).await;
        node.batches.remove_expired(node.context.runtime.now(), batch_lifetime);
        for handle in node.list_chains() {
            handle.services().proofs.expire_proved_state();
            record_gauges(&handle);
        }
    }
}

fn record_gauges(handle: &ChainHandle) {
    let labels = [("chain", handle.id().to_string())];
    gauge!("interlane_rollup_ready", &labels).set(u8::from(handle.check_ready().is_ok()));
    gauge!("interlane_rollup_pool_transactions", &labels).set(handle.pool().lock().get_transaction_count() as f64);
    let progress = handle.tracker().read_progress();
    let input_number = progress.inputs().get_confirmed_tip().number;
    gauge!("interlane_rollup_finalized_block_number", &labels).set(progress.get_finalized_number() as f64);
    gauge!("interlane_rollup_unexecuted_blocks", &labels)
        .set(input_number.saturating_sub(progress.get_tip_number()) as f64);
    gauge!("interlane_rollup_uncommitted_blocks", &labels)
        .set(input_number.saturating_sub(progress.get_committed_number()) as f64);
}

/// Deletes the blocks, and the consumed outbox entries, that are older than `retention`.
pub(crate) async fn prune_history(node: Arc<Node>, retention: Duration) {
    loop {
        node.context.runtime.sleep((retention / 8).clamp(Duration::from_secs(1), Duration::from_secs(60))).await;
        let mut histories = BTreeMap::new();
        for handle in node.list_chains() {
            let (Ok(state), Ok(history)) = (handle.get_finalized_state(), handle.get_history()) else { continue };
            let queues = list_queues(handle.id(), state.channels().iter_records().map(|(_, record)| record));
            histories.extend(queues.into_iter().map(|(queue, _)| (queue, history.clone())));
        }
        let consumers = histories.keys().map(|queue| queue.consumer).collect();
        node.consumed.refresh_counts(consumers, Duration::ZERO).await;

        let before_ms =
            node.context.base.get_finalized().header.timestamp_ms.saturating_sub(retention.as_millis() as u64);
        let pruner = node.clone();
        let prune_all = move || -> Result<(), HistoryError> {
            pruner.history.prune_blocks(before_ms)?;
            histories.into_iter().try_for_each(|(queue, history)| {
                history.prune_queue(queue, pruner.consumed.get_count(queue), before_ms)
            })
        };
        if let Err(error) = node.context.runtime.run_blocking(prune_all).await {
            warn!(%error, "failed to prune the history");
        }
    }
}
