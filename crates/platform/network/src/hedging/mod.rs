//! Asks one server after another without waiting for a slow one. Nodes and the Rust client both use this.

mod peers;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
pub(crate) use peers::Latencies;

const MAX_HEDGE_DELAY: Duration = Duration::from_millis(500);

/// One request that several servers can answer. A server is identified by its rank, from 0 for the preferred one.
#[derive(Clone, Copy)]
pub struct Hedge {
    server_count: usize,
    /// How long the first server may take before the second is asked too.
    pub first_delay: Duration,
}

impl Hedge {
    /// `best_latency` is the usual latency of the fastest server.
    pub fn new(server_count: usize, best_latency: Duration, min_delay: Duration) -> Self {
        Self { server_count, first_delay: (best_latency * 2).max(min_delay).min(MAX_HEDGE_DELAY) }
    }

    /// Calls `send_request` with each rank at most once, until `count_missing` of the replies is 0.
    ///
    /// - `count_missing` returns the least number of further replies that could decide. That many requests run
    ///   concurrently, and one more after each delay without a reply.
    /// - `get_straggler_timeout` limits the wait once every server has been asked, given the replies and the
    ///   unanswered ranks.
    /// - `sleep` waits for a delay, and also gets the rank that was asked last.
    pub async fn collect_replies<R, F: Future<Output = R>, S: Future<Output = ()>>(
        self,
        send_request: impl Fn(usize) -> F,
        count_missing: impl Fn(&[R]) -> usize,
        get_straggler_timeout: impl Fn(&[R], &BTreeSet<usize>) -> Option<Duration>,
        sleep: impl Fn(Duration, usize) -> S,
    ) -> Vec<R> {
        let (mut running, mut replies) = (FuturesUnordered::new(), Vec::new());
        let (mut unanswered_ranks, mut next_rank, mut hedge_count) = (BTreeSet::new(), 0, 0);
        while let missing_count @ 1.. = count_missing(&replies) {
            while running.len() < missing_count + hedge_count && next_rank < self.server_count {
                running.push(send_request(next_rank).map(move |reply| (next_rank, reply)));
                unanswered_ranks.insert(next_rank);
                next_rank += 1;
            }
            let delay = if next_rank < self.server_count {
                // It doubles, because a request that is slow everywhere gains nothing from more copies.
                Some((self.first_delay * (1 << hedge_count.min(8))).min(MAX_HEDGE_DELAY))
            } else {
                get_straggler_timeout(&replies, &unanswered_ranks)
            };
            let finished = tokio::select! {
                biased;
                finished = running.next() => finished,
                () = async { sleep(delay.unwrap_or_default(), next_rank - 1).await }, if delay.is_some() => None,
            };
            match finished {
                Some((rank, reply)) => {
                    unanswered_ranks.remove(&rank);
                    replies.push(reply);
                }
                None if next_rank < self.server_count => hedge_count += 1,
                None => break,
            }
        }
        replies
    }
}
