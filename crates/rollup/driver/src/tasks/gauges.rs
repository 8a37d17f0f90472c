//! Sets the gauges, and removes the expired batches and proofs from their caches.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use interlane_history::ChainHistory;
use interlane_primitives::ChainId;
use metrics::gauge;

use crate::node::{ChainHandle, Node};

const GAUGE_INTERVAL: Duration = Duration::from_millis(500);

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
