//! Tells the delivery pool where its queues stand in finalized state.

use std::sync::Arc;
use std::time::Duration;

use interlane_follower::{fetch_consumed_counts, refresh_stale_queues};
use interlane_primitives::{BlockRef, QueueId};

use crate::Sequencer;

/// Only a queue whose count is unknown, that waits behind a gap or that has timed out causes a request.
const CHECK_INTERVAL: Duration = Duration::from_millis(40);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(400);

pub(crate) async fn refresh_consumed_counts(sequencer: Arc<Sequencer>) {
    let list_stale_queues = || {
        let now_ms = sequencer.slot_chain.lock().retry_clock_ms();
        sequencer.batcher.lock().deliveries.list_stale_queues(now_ms)
    };
    let refresh_counts = |queues| fetch_counts(sequencer.clone(), queues);
    refresh_stale_queues(sequencer.runtime(), CHECK_INTERVAL, list_stale_queues, refresh_counts).await;
}

/// After a failure the queues stay stale, and are requested again.
async fn fetch_counts(sequencer: Arc<Sequencer>, queues: Vec<QueueId>) {
    let registry = sequencer.base.get_view().registry().clone();
    let get_chains_root = |header: BlockRef| {
        let view = sequencer.base.get_view();
        view.get_chains_root(header).filter(|_| header.height <= view.finalized().header.height)
    };
    let timeout = REQUEST_TIMEOUT + 2 * sequencer.parameters().block_time();
    let counts = fetch_consumed_counts(&sequencer.network, &registry, &queues, timeout, get_chains_root).await;
    let now_ms = sequencer.slot_chain.lock().retry_clock_ms();
    let mut batcher = sequencer.batcher.lock();
    for (queue, count) in counts.into_iter().flat_map(|(_, counts)| counts) {
        batcher.deliveries.set_consumed_count(queue, count, now_ms);
    }
    sequencer.batch_signal.notify_one();
}
