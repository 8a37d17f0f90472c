//! Avoids the batchers that have failed or are slow, until they recover.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use interlane_follower::BaseView;
use interlane_primitives::{ChainId, Delivery, NodeId};
use interlane_runtime::Instant;

use super::{Completion, Relayer};
use crate::queue::Route;
use crate::transfers::{MAX_EXTRA_BATCHER_LATENCY, Transfers};

/// Probes that decide whether a batcher is slow, and the other batchers that they compare it with.
const PROBE_COUNT: u32 = 5;
const MAX_COMPARED_BATCHERS: usize = 2;

impl Relayer {
    /// Avoids `batcher` until it answers again, and about as fast as `alternatives`.
    pub(super) fn record_batcher_failure(&mut self, batcher: NodeId, alternatives: Vec<NodeId>) {
        let recovery_count = self.failed_batchers.entry(batcher).or_default();
        // A timeout starts a comparison too, whose result must outlast the first probe that succeeds.
        if *recovery_count == 0 || !alternatives.is_empty() {
            *recovery_count += 1;
            self.requests.push(wait_for_recovery(self.transfers.clone(), batcher, alternatives).boxed());
        }
    }

    /// After a slow submission, finds out whether the batcher is the cause, or the size, the distance or this relayer.
    pub(super) fn compare_slow_batcher(&mut self, route: Route, sent_at: Instant, deliveries: &[Arc<Delivery>]) {
        let transfers = self.transfers.clone();
        let (Route::Batcher(batcher), Some(delivery)) = (route, deliveries.first()) else { return };
        if transfers.network.runtime().now() - sent_at <= MAX_EXTRA_BATCHER_LATENCY + transfers.round_trip
            || self.failed_batchers.contains_key(&batcher)
            || !self.compared_batchers.insert(batcher)
        {
            return;
        }
        let routes = list_routes(&self.view, &self.transfers, &self.failed_batchers, delivery.queue().consumer);
        let get_alternative =
            |route| if let Route::Batcher(node) = route { Some(node).filter(|&node| node != batcher) } else { None };
        let alternatives: Vec<_> = routes.into_iter().filter_map(get_alternative).take(MAX_COMPARED_BATCHERS).collect();
        let compare = async move {
            let mut slow_count = 0;
            for _ in 0..PROBE_COUNT {
                slow_count += u32::from(transfers.is_batcher_slow(batcher, &alternatives).await);
                transfers.network.runtime().sleep(MAX_EXTRA_BATCHER_LATENCY).await;
            }
            Completion::Comparison { batcher, alternatives, is_slow: 2 * slow_count > PROBE_COUNT }
        };
        self.requests.push(compare.boxed());
    }
}

/// Returns the routes into `consumer`, by preference. The ledger has no batchers.
pub(super) fn list_routes(
    view: &BaseView,
    transfers: &Transfers,
    failed_batchers: &BTreeMap<NodeId, u32>,
    consumer: ChainId,
) -> Vec<Route> {
    let registry = view.registry();
    let batchers = registry.find_chain(consumer).into_iter().flat_map(|(_, spec)| registry.iter_batchers(spec));
    let batchers = batchers.filter(|batcher| !failed_batchers.contains_key(batcher)).collect();
    transfers.sort_by_distance(batchers).into_iter().map(Route::Batcher).chain([Route::Validators]).collect()
}

/// A batcher that was slow may answer some probes in time, so it needs several in a row.
async fn wait_for_recovery(transfers: Transfers, batcher: NodeId, alternatives: Vec<NodeId>) -> Completion {
    let mut success_count = 0;
    while success_count < if alternatives.is_empty() { 1 } else { PROBE_COUNT } {
        transfers.network.runtime().sleep(transfers.timeout).await;
        success_count = if transfers.is_batcher_slow(batcher, &alternatives).await { 0 } else { success_count + 1 };
    }
    Completion::Recovery { batcher }
}
