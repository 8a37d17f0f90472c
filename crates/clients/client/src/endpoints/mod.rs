//! Selects among the RPC endpoints of one chain. `journal/decisions/endpoint-selection.md` explains the delays.

mod endpoint;
mod responses;
#[cfg(test)]
mod tests;
mod url;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_network::Hedge;
use jsonrpsee::http_client::HttpClient;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use self::endpoint::Endpoint;
pub use self::endpoint::LatencySample;
use self::responses::describe_cause;
pub use self::url::EndpointUrl;
use crate::{ClientError, Verifier};

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(25);
/// How long the last endpoints may take once others have replied.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);

type Reply<T> = Result<T, ClientError>;

pub(crate) struct Endpoints(Vec<Endpoint>);

impl Endpoints {
    /// `urls` must not be empty. A repeated URL counts once, so that no node agrees with itself.
    pub fn new(urls: &[String], verifier: &Arc<Verifier>) -> Self {
        let mut ids = BTreeSet::new();
        let endpoints = urls.iter().map(|url| Endpoint::new(url, verifier.clone()));
        Self(endpoints.filter(|endpoint| ids.insert(endpoint.id)).collect())
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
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
    /// While `is_disputed` holds for them, only its own timeout ends the wait for a request.
    /// The result has at least one reply. See [`Hedge::collect_replies`].
    async fn collect_replies<T, F>(
        &self,
        request: &impl Fn(HttpClient) -> F,
        count_missing: impl Fn(&[Reply<T>]) -> usize,
        is_disputed: impl Fn(&[Reply<T>]) -> bool,
    ) -> Vec<Reply<T>>
    where
        F: Future<Output = Reply<T>>,
    {
        let ranked = self.rank_endpoints();
        let hedge = Hedge::new(ranked.len(), ranked[0].get_latency(), MIN_HEDGE_DELAY);
        let get_straggler_timeout = |replies: &[Reply<T>], unanswered_ranks: &BTreeSet<usize>| {
            if is_disputed(replies) {
                return None;
            }
            let is_usable = |reply: &&Reply<T>| matches!(reply, Ok(_) | Err(ClientError::Refused { .. }));
            let is_known_hung = |&rank: &usize| ranked[rank].get_latency() >= STRAGGLER_TIMEOUT * 2;
            let usable_count = replies.iter().filter(is_usable).count();
            // One fast liar must not end the wait for several slow endpoints, unless all of those have timed out.
            if usable_count < unanswered_ranks.len().min(2) {
                let have_timed_out = unanswered_ranks.iter().all(|&rank| ranked[rank].has_timed_out());
                return (usable_count > 0 && have_timed_out).then_some(STRAGGLER_TIMEOUT);
            }
            // A high latency does not single out the unanswered endpoints if one that has replied is slow too.
            let has_slow_reply = (0..ranked.len())
                .any(|rank| !unanswered_ranks.contains(&rank) && ranked[rank].get_latency() >= STRAGGLER_TIMEOUT);
            let are_hung = !has_slow_reply && unanswered_ranks.iter().all(is_known_hung);
            Some(if are_hung { hedge.first_delay } else { STRAGGLER_TIMEOUT })
        };
        let send_request = |rank: usize| ranked[rank].send_request(request);
        hedge.collect_replies(send_request, count_missing, get_straggler_timeout, |delay, _| sleep(delay)).await
    }

    /// Repeats `request` on each endpoint independently, every `interval`, until that endpoint has a result. Returns
    /// once `is_sufficient` accepts the results, which may be never. No endpoint can delay another.
    ///
    /// `record_error` gets only errors that [`Self::is_credible`] accepts.
    pub async fn poll_each<T, F>(
        &self,
        interval: Duration,
        record_error: impl Fn(ClientError),
        request: impl Fn(HttpClient) -> F,
        is_sufficient: impl Fn(&[T]) -> bool,
    ) -> Vec<T>
    where
        F: Future<Output = Reply<Option<T>>>,
    {
        let (record_error, causes) = (&record_error, &Mutex::new(vec![None; self.0.len()]));
        let (request, mut running, mut results) = (&request, FuturesUnordered::new(), Vec::new());
        for (index, endpoint) in self.0.iter().enumerate() {
            running.push(async move {
                loop {
                    let next_poll = Instant::now() + interval;
                    let reply = endpoint.send_request(request).await;
                    causes.lock()[index] = reply.as_ref().err().map(describe_cause);
                    match reply {
                        Ok(Some(result)) => return result,
                        Err(error) if Self::is_credible(&causes.lock(), index) => record_error(error),
                        Ok(None) | Err(_) => {}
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

    /// Returns whether the cause at `index` of each endpoint's latest `causes` is shared by another endpoint, or else
    /// is one of a majority's, of which no two are equal.
    fn is_credible(causes: &[Option<String>], index: usize) -> bool {
        let count_equal = |cause: &Option<String>| causes.iter().filter(|other| *other == cause).count();
        let failures = Vec::from_iter(causes.iter().filter(|cause| cause.is_some()));
        let are_distinct = failures.iter().all(|cause| count_equal(cause) == 1);
        count_equal(&causes[index]) >= 2 || (are_distinct && failures.len() > causes.len() / 2)
    }
}
