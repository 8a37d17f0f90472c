//! Hedged requests to peers, and the memory of which peers are slow.

use std::collections::BTreeMap;
use std::time::Duration;

use interlane_primitives::NodeId;
use interlane_runtime::Instant;
use interlane_wire::Method;
use parking_lot::Mutex;

use super::{Hedge, MAX_HEDGE_DELAY};
use crate::Network;

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
/// The least latency that a failure counts as, and how long a caller that gives up waits for the last peers.
const FAILURE_LATENCY: Duration = Duration::from_millis(100);
/// After this long without a request, a peer that was slow gets its turn again.
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(10);

/// The recent duration of an attempt, and when it was last measured, by peer and method.
#[derive(Default)]
pub(crate) struct Latencies(Mutex<BTreeMap<(NodeId, u16), (Duration, Instant)>>);

impl Network {
    fn get_latency<M: Method>(&self, peer: NodeId) -> Option<Duration> {
        let (latency, measured_at) = *self.0.latencies.0.lock().get(&(peer, M::ID))?;
        (self.runtime().now() - measured_at < ESTIMATE_LIFETIME).then_some(latency)
    }

    fn record_latency<M: Method>(&self, peer: NodeId, sample: Duration) {
        let latency = self.get_latency::<M>(peer).map_or(sample, |latency| (latency * 3 + sample) / 4);
        self.0.latencies.0.lock().insert((peer, M::ID), (latency, self.runtime().now()));
    }

    /// Runs `attempt`, which sends requests of `M`, on `peers` until one succeeds. Peers that have been slow come last.
    ///
    /// The next peer starts after a failure, or beside the others after twice the usual duration. Once all have
    /// started, `should_give_up` gets the errors and the number of unfinished attempts. Errors are listed oldest first.
    pub async fn hedge_requests<M: Method, T, E, F: Future<Output = Result<T, E>>>(
        &self,
        mut peers: Vec<NodeId>,
        attempt: impl Fn(NodeId) -> F,
        should_give_up: impl Fn(&[&E], usize) -> bool,
    ) -> Result<T, Vec<E>> {
        let best_latency = peers.iter().filter_map(|&peer| self.get_latency::<M>(peer)).min().unwrap_or_default();
        let hedge = Hedge::new(peers.len(), best_latency, MIN_HEDGE_DELAY);
        let slow_latency = hedge.first_delay.max(best_latency * 2);
        peers.sort_by_cached_key(|&peer| self.get_latency::<M>(peer).filter(|&latency| latency > slow_latency));
        let start_times = &Mutex::new(BTreeMap::new());
        let send_request = |rank: usize| {
            let (peer, started_at) = (peers[rank], self.runtime().now());
            if !start_times.lock().is_empty() {
                metrics::counter!("interlane_network_hedged_requests_total", "method" => M::NAME).increment(1);
            }
            start_times.lock().insert(peer, started_at);
            let attempt = attempt(peer);
            async move {
                let result = attempt.await;
                start_times.lock().remove(&peer);
                let min_latency = if result.is_ok() { Duration::ZERO } else { FAILURE_LATENCY };
                self.record_latency::<M>(peer, (self.runtime().now() - started_at).max(min_latency));
                result
            }
        };
        let replies = hedge.collect_replies(
            send_request,
            |replies| usize::from(!replies.last().is_some_and(Result::is_ok)),
            |replies, unanswered_ranks| {
                let errors = Vec::from_iter(replies.iter().filter_map(|reply| reply.as_ref().err()));
                should_give_up(&errors, unanswered_ranks.len()).then_some(FAILURE_LATENCY)
            },
            |delay, rank| self.sleep_while_receiving::<M>(peers[rank], delay),
        );
        let replies = replies.await;
        for (&peer, &started_at) in &*start_times.lock() {
            // An abandoned attempt would have taken longer still.
            let latency = (self.runtime().now() - started_at) * 2;
            if latency > slow_latency {
                self.record_latency::<M>(peer, latency);
            }
        }
        let mut errors = Vec::new();
        replies.into_iter().find_map(|reply| reply.map_err(|error| errors.push(error)).ok()).ok_or(errors)
    }

    /// Sleeps for `delay`, or for up to [`MAX_HEDGE_DELAY`] while a large answer arrives from `peer`.
    async fn sleep_while_receiving<M: Method>(&self, peer: NodeId, delay: Duration) {
        let deadline = self.runtime().now() + MAX_HEDGE_DELAY;
        loop {
            let chunk_count = self.get_chunk_count::<M>(peer);
            self.runtime().sleep(delay).await;
            if self.get_chunk_count::<M>(peer) == chunk_count || self.runtime().now() >= deadline {
                return;
            }
        }
    }
}
