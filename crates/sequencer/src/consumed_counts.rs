//! Tells the delivery pool where its queues stand in finalized state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use interlane_follower::fetch_consumed_counts;
use interlane_primitives::{BlockRef, ChainId, QueueId};
use interlane_runtime::Task;

use crate::Sequencer;
use crate::batcher::get_finalized_time_ms;

/// Only a queue whose count is unknown, that waits behind a gap or that has timed out causes a request.
const CHECK_INTERVAL: Duration = Duration::from_millis(40);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(400);

/// Keeps at most one request outstanding for each consumer.
pub(crate) async fn refresh_consumed_counts(sequencer: Arc<Sequencer>) {
    let mut requests = BTreeMap::<ChainId, Task<_>>::new();
    loop {
        sequencer.runtime().sleep(CHECK_INTERVAL).await;
        requests.retain(|_, task| task.now_or_never().is_none());
        let now_ms = get_finalized_time_ms(&sequencer.base.get_view(), sequencer.parameters());
        let mut stale = BTreeMap::<ChainId, Vec<QueueId>>::new();
        for queue in sequencer.batcher.lock().deliveries.list_stale_queues(now_ms) {
            stale.entry(queue.consumer).or_default().push(queue);
        }
        for (consumer, queues) in stale {
            let start_request = || sequencer.runtime().spawn(fetch_counts(sequencer.clone(), queues));
            requests.entry(consumer).or_insert_with(start_request);
        }
    }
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
    let now_ms = get_finalized_time_ms(&sequencer.base.get_view(), sequencer.parameters());
    let mut batcher = sequencer.batcher.lock();
    for (queue, count) in counts.unwrap_or_default() {
        batcher.deliveries.set_consumed_count(queue, count, now_ms);
    }
    sequencer.batch_signal.notify_one();
}
