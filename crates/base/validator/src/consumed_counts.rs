//! Learns where the queues of waiting deliveries stand. The base layer holds only the root over those counters.

use std::sync::Arc;
use std::time::Duration;

use interlane_follower::{fetch_consumed_counts, refresh_stale_queues};
use interlane_primitives::{BlockRef, QueueId};

use crate::validator::Validator;

/// Only a queue whose count is unknown, or that waits behind a gap, causes a request.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The interval for queues whose count is predicted from posted deliveries.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) async fn refresh_consumed_counts(validator: Arc<Validator>) {
    let list_stale_queues = || validator.pools.forced.lock().deliveries.list_stale_queues(0);
    let refresh_counts = |queues| fetch_counts(validator.clone(), queues);
    let list_unconfirmed_queues = || {
        let head = validator.get_head();
        validator.pools.forced.lock().posted_ranges.list_committed_queues(&head.settlement)
    };
    futures::future::join(
        refresh_stale_queues(validator.runtime(), CHECK_INTERVAL, list_stale_queues, refresh_counts),
        refresh_stale_queues(validator.runtime(), CONFIRMATION_INTERVAL, list_unconfirmed_queues, refresh_counts),
    )
    .await;
}

/// After a failure the queues stay stale, and are requested again.
async fn fetch_counts(validator: Arc<Validator>, queues: Vec<QueueId>) {
    let registry = validator.get_head().settlement.registry().clone();
    let get_chains_root = |header: BlockRef| {
        let is_finalized = header.height <= validator.chain.read().finalized.header.height;
        is_finalized.then_some(validator.get_header(header.height).ok()?.header.chains_root)
    };
    let counts = fetch_consumed_counts(&validator.network, &registry, &queues, REQUEST_TIMEOUT, get_chains_root).await;
    let (block_number, counts) = counts.unwrap_or_default();
    let mut forced = validator.pools.forced.lock();
    for (queue, count) in counts {
        forced.record_proved_count(queue, block_number, count);
    }
}
