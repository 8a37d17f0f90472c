//! Learns where the queues of waiting deliveries stand. The base layer holds only the root over those counters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use interlane_follower::fetch_consumed_counts;
use interlane_primitives::{BlockRef, ChainId, QueueId};
use interlane_runtime::Task;

use crate::validator::Validator;

/// Only a queue whose count is unknown, or that waits behind a gap, causes a request.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Keeps at most one request outstanding for each consumer.
pub(crate) async fn refresh_consumed_counts(validator: Arc<Validator>) {
    let mut requests = BTreeMap::<ChainId, Task<_>>::new();
    loop {
        validator.runtime().sleep(CHECK_INTERVAL).await;
        requests.retain(|_, task| task.now_or_never().is_none());
        let mut stale = BTreeMap::<ChainId, Vec<QueueId>>::new();
        for queue in validator.pools.forced.lock().deliveries.list_stale_queues(0) {
            stale.entry(queue.consumer).or_default().push(queue);
        }
        for (consumer, queues) in stale {
            let start_request = || validator.runtime().spawn(fetch_counts(validator.clone(), queues));
            requests.entry(consumer).or_insert_with(start_request);
        }
    }
}

/// After a failure the queues stay stale, and are requested again.
async fn fetch_counts(validator: Arc<Validator>, queues: Vec<QueueId>) {
    let registry = validator.get_head().settlement.registry().clone();
    let get_chains_root = |header: BlockRef| {
        let is_finalized = header.height <= validator.chain.read().finalized.header.height;
        is_finalized.then_some(validator.get_header(header.height).ok()?.header.chains_root)
    };
    let counts = fetch_consumed_counts(&validator.network, &registry, &queues, REQUEST_TIMEOUT, get_chains_root).await;
    let mut forced = validator.pools.forced.lock();
    for (queue, count) in counts.unwrap_or_default() {
        forced.deliveries.set_consumed_count(queue, count, 0);
    }
}
