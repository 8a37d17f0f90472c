//! Selects among the RPC endpoints of one chain. `journal/endpoint-selection.md` explains the delays.

mod answers;
mod endpoint;
#[cfg(test)]
mod tests;
mod url;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use jsonrpsee::http_client::HttpClient;
use tokio::time::{Instant, sleep_until, timeout};

use self::endpoint::Endpoint;
pub use self::endpoint::LatencySample;
pub use self::url::EndpointUrl;
use crate::ClientError;
use crate::client::LastFailure;

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(25);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// How long the last endpoints may take once others have replied.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);

type Reply<T> = Result<T, ClientError>;

pub(crate) struct Endpoints(Vec<Endpoint>);

impl Endpoints {
    /// `urls` must not be empty. A repeated URL counts once, so that no node agrees with itself.
    pub fn new(urls: &[String]) -> Self {
        let mut ids = BTreeSet::new();
        Self(urls.iter().map(|url| Endpoint::new(url)).filter(|endpoint| ids.insert(endpoint.id)).collect())
    }

    /// Returns the size of a strict majority of the endpoints.
    pub fn get_majority(&self) -> usize {
        self.0.len() / 2 + 1
    }

    /// Returns the endpoints, fastest first.
    pub fn rank_endpoints(&self) -> Vec<&Endpoint> {
        let mut endpoints = Vec::from_iter(&self.0);
        endpoints.sort_by_cached_key(|endpoint| endpoint.get_latency());
        endpoints
    }

    /// Sends `request` to the fastest endpoints, each at most once, until `count_missing` of the replies is 0.
    ///
    /// `count_missing` returns the least number of further replies that could decide. That many requests run
    /// concurrently, and one more after each hedge delay without a reply. The result has at least one reply.
    async fn collect_replies<T, F>(
        &self,
        request: &impl Fn(HttpClient) -> F,
        count_missing: impl Fn(&[Reply<T>]) -> usize,
    ) -> Vec<Reply<T>>
    where
        F: Future<Output = Reply<T>>,
    {
        let ranked = self.rank_endpoints();
        let hedge_delay = (ranked[0].get_latency() * 2).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
        let send_request = |rank: usize| {
            let endpoint = ranked[rank];
            async move { (rank, endpoint.send_request(request).await) }
        };
        let (mut running, mut replies) = (FuturesUnordered::new(), Vec::new());
        let (mut unanswered_ranks, mut next_rank, mut hedge_count) = (BTreeSet::new(), 0, 0);
        while let missing_count @ 1.. = count_missing(&replies) {
            while running.len() < missing_count + hedge_count && next_rank < ranked.len() {
                running.push(send_request(next_rank));
                unanswered_ranks.insert(next_rank);
                next_rank += 1;
            }
            let is_usable = |reply: &&Reply<T>| matches!(reply, Ok(_) | Err(ClientError::Refused { .. }));
            let is_known_hung = |&rank: &usize| ranked[rank].get_latency() >= STRAGGLER_TIMEOUT * 2;
            let delay = if next_rank < ranked.len() {
                // It doubles, because a request that is slow everywhere gains nothing from more copies.
                (hedge_delay * (1 << hedge_count.min(8))).min(MAX_HEDGE_DELAY)
            } else if replies.iter().filter(is_usable).count() < running.len().min(2) {
                // One fast liar must not end the wait for several slow endpoints.
                Duration::MAX
            } else if unanswered_ranks.iter().all(is_known_hung) {
                hedge_delay
            } else {
                STRAGGLER_TIMEOUT
            };
            match timeout(delay, running.next()).await {
                Ok(Some((rank, reply))) => {
                    unanswered_ranks.remove(&rank);
                    replies.push(reply);
                }
                Err(_) if next_rank < ranked.len() => hedge_count += 1,
                Ok(None) | Err(_) => break,
            }
        }
        replies
    }

    /// Repeats `request` on each endpoint independently, every `interval`, until that endpoint has a result. Returns
    /// once `is_sufficient` accepts the results, which may be never. No endpoint can delay another.
    pub async fn poll_each<T, F>(
        &self,
        interval: Duration,
        last_failure: &LastFailure,
        request: impl Fn(HttpClient) -> F,
        is_sufficient: impl Fn(&[T]) -> bool,
    ) -> Vec<T>
    where
        F: Future<Output = Reply<Option<T>>>,
    {
        let (request, mut running, mut results) = (&request, FuturesUnordered::new(), Vec::new());
        for endpoint in &self.0 {
            running.push(async move {
                loop {
                    let next_poll = Instant::now() + interval;
                    match endpoint.send_request(request).await {
                        Ok(Some(result)) => return result,
                        Ok(None) => {}
                        Err(error) => last_failure.record_error(error),
                    }
                    sleep_until(next_poll).await;
                }
            });
        }
        while let Some(result) = running.next().await {
            results.push(result);
            if is_sufficient(&results) {
                return results;
            }
        }
        std::future::pending().await
    }
}
