//! Failover between the RPC endpoints of one chain.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_api::ErrorCode;
use jsonrpsee::http_client::HttpClient;
use tokio::time::{Instant, sleep, timeout};

use crate::ClientError;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A full page of messages with the largest payloads exceeds jsonrpsee's default of 10 MiB.
const MAX_RESPONSE_BYTES: u32 = 32 << 20;
/// How long a request runs alone before the next endpoint is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// How long requests are repeated while every endpoint is unavailable.
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);

pub(crate) struct Endpoints {
    endpoints: Vec<(String, OnceLock<HttpClient>)>,
    /// The endpoint that is asked first, modulo their number.
    preferred_index: AtomicUsize,
}

impl Endpoints {
    /// `urls` must not be empty.
    pub fn new(urls: &[String]) -> Self {
        Self { endpoints: urls.iter().map(|url| (url.clone(), OnceLock::new())).collect(), preferred_index: 0.into() }
    }

    pub fn get_preferred_url(&self) -> &str {
        &self.endpoints[self.preferred_index.load(Ordering::Relaxed) % self.endpoints.len()].0
    }

    pub fn prefer_endpoint(&self, index: usize) {
        self.preferred_index.store(index, Ordering::Relaxed);
    }

    /// Returns the first successful result of `request`.
    pub async fn fetch_answer<T, F>(&self, request: impl Fn(HttpClient) -> F) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let answer = self.find_answer(|rpc| futures::TryFutureExt::map_ok(request(rpc), Some)).await?;
        Ok(answer.expect("no endpoint answers None"))
    }

    /// Returns the first result of `request` that is not `None`, because a node can falsely deny knowing something.
    pub async fn find_answer<T, F>(&self, request: impl Fn(HttpClient) -> F) -> Result<Option<T>, ClientError>
    where
        F: Future<Output = Result<Option<T>, ClientError>>,
    {
        let start = Instant::now();
        loop {
            match self.query_endpoints(&request).await {
                Err(ClientError::Unavailable(_)) if start.elapsed() < RETRY_TIMEOUT => {
                    sleep(MIN_RETRY_DELAY + start.elapsed() / 4).await;
                }
                result => return result,
            }
        }
    }

    /// Returns whether every endpoint answers `request` with `None`. One that fails may be the only honest one.
    pub async fn is_absent_everywhere<T, F>(&self, request: impl Fn(HttpClient) -> F) -> bool
    where
        F: Future<Output = Result<Option<T>, ClientError>>,
    {
        let request = &request;
        let answers =
            (0..self.endpoints.len()).map(|index| async move { request(self.connect_endpoint(index)?).await });
        futures::future::join_all(answers).await.iter().all(|answer| matches!(answer, Ok(None)))
    }

    /// Asks each endpoint at most once.
    async fn query_endpoints<T, F>(&self, request: &impl Fn(HttpClient) -> F) -> Result<Option<T>, ClientError>
    where
        F: Future<Output = Result<Option<T>, ClientError>>,
    {
        let (first_index, count) = (self.preferred_index.load(Ordering::Relaxed), self.endpoints.len());
        let mut running = FuturesUnordered::new();
        let (mut is_absent, mut errors) = (false, Vec::new());
        let is_pruned = |error: &ClientError| error.has_code(ErrorCode::PrunedHistory);
        for offset in 0.. {
            if offset < count {
                let index = (first_index + offset) % count;
                running.push(async move { (index, async { request(self.connect_endpoint(index)?).await }.await) });
            }
            match timeout(HEDGE_DELAY, running.next()).await {
                Ok(Some((index, Ok(Some(answer))))) => {
                    self.prefer_endpoint(index);
                    return Ok(Some(answer));
                }
                Ok(Some((_, Ok(None)))) => is_absent = true,
                Ok(Some((index, Err(error)))) => errors.push(self.annotate_error(index, error)),
                Ok(None) => break,
                // A frozen node does not hold back what the others have said.
                Err(_) if offset >= count && (is_absent || errors.iter().any(is_pruned)) => break,
                Err(_) => {}
            }
        }
        let rank_error = |error: &ClientError| match error {
            ClientError::Refused { .. } => 0,
            ClientError::Unavailable(_) => 1,
            _ => 2,
        };
        errors.into_iter().min_by_key(rank_error).filter(|_| !is_absent).map_or(Ok(None), Err)
    }

    fn annotate_error(&self, index: usize, error: ClientError) -> ClientError {
        let url = &self.endpoints[index].0;
        match error {
            ClientError::Unavailable(cause) => {
                ClientError::Unavailable(format!("no endpoint is available; {url}: {cause}"))
            }
            ClientError::InvalidAnswer(_) => {
                tracing::warn!(url, %error, "ignored an endpoint's answer");
                error
            }
            _ => error,
        }
    }

    fn connect_endpoint(&self, index: usize) -> Result<HttpClient, ClientError> {
        let (url, cached) = &self.endpoints[index];
        if let Some(client) = cached.get() {
            return Ok(client.clone());
        }
        let client =
            HttpClient::builder().request_timeout(REQUEST_TIMEOUT).max_response_size(MAX_RESPONSE_BYTES).build(url)?;
        Ok(cached.get_or_init(|| client).clone())
    }
}
