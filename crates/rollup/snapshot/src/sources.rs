//! Spreads the requests for one snapshot over the nodes that may have it, of which any may be slow or lie.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use interlane_network::{Network, NetworkError};
use interlane_primitives::{Bytes, ChainId, Commitment, NodeId};
use interlane_runtime::{Instant, Runtime};
use interlane_wire::RequestError;
use interlane_wire::snapshot::{GetSnapshotPart, SnapshotPart};
use parking_lot::Mutex;
use rand::seq::SliceRandom;

use crate::SnapshotError;

/// A request fails once no byte of its response has arrived for this long.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A second source is asked after this time, or after [`HEDGE_FACTOR`] times the best latency.
const MIN_HEDGE_DELAY: Duration = Duration::from_secs(1);
const HEDGE_FACTOR: u32 = 4;
/// Rounds over all sources while one of them fails for a reason that may pass.
const MAX_ROUND_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_millis(500);

struct Source {
    peer: NodeId,
    /// Requests since its last success that have failed, or that another source has answered first.
    failure_count: u32,
    open_count: u32,
    latency: Option<Duration>,
}

/// Limits the rate of the responses to any number of [`Sources`].
pub(crate) struct Pacer {
    bytes_per_second: f64,
    next_request_at: Mutex<Instant>,
}

impl Pacer {
    pub fn new(runtime: &Runtime, bytes_per_second: u64) -> Self {
        Self { bytes_per_second: bytes_per_second as f64, next_request_at: runtime.now().into() }
    }

    fn record_response(&self, now: Instant, byte_count: usize) -> Instant {
        let mut next_request_at = self.next_request_at.lock();
        *next_request_at =
            now.max(*next_request_at) + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        *next_request_at
    }
}

/// Takes the position of [`Sources::call_peer`], such as to read the responses from an archive or to store them there.
pub type Transport =
    Arc<dyn Fn(NodeId, GetSnapshotPart) -> BoxFuture<'static, Result<Bytes, SnapshotError>> + Send + Sync>;

/// The nodes that are asked for the parts of one block's snapshot.
pub struct Sources {
    network: Network,
    chain: ChainId,
    block_number: u64,
    sources: Mutex<Vec<Source>>,
    pacer: Option<Arc<Pacer>>,
    transport: Option<Transport>,
}

/// One open request. Dropping it counts as a failure of its source.
struct Attempt<'a> {
    sources: &'a Sources,
    index: usize,
    latency: Option<Duration>,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let source = &mut self.sources.sources.lock()[self.index];
        source.open_count -= 1;
        source.failure_count = if self.latency.is_some() { 0 } else { source.failure_count.saturating_add(1) };
        if let Some(sample) = self.latency {
            source.latency = Some(source.latency.map_or(sample, |latency| (latency * 3 + sample) / 4));
        }
    }
}

/// Returns the distinct routes to `peers` in random order, without this node.
pub(crate) fn list_routes(network: &Network, peers: &[NodeId]) -> Vec<NodeId> {
    let mut peers = Vec::from_iter(peers.iter().copied().filter(|&peer| peer != network.node_id()));
    peers.sort_unstable();
    peers.dedup();
    peers.shuffle(&mut network.runtime().create_rng());
    network.list_distinct_routes(&peers)
}

impl Sources {
    pub fn new(network: &Network, commitment: &Commitment, peers: &[NodeId]) -> Self {
        let create_source = |peer| Source { peer, failure_count: 0, open_count: 0, latency: None };
        let sources = Vec::from_iter(list_routes(network, peers).into_iter().map(create_source)).into();
        Self {
            network: network.clone(),
            chain: commitment.chain,
            block_number: commitment.block_number,
            sources,
            pacer: None,
            transport: None,
        }
    }

    pub fn with_transport(self, transport: Transport) -> Self {
        Self { transport: Some(transport), ..self }
    }

    pub(crate) fn with_pacer(self, pacer: Arc<Pacer>) -> Self {
        Self { pacer: Some(pacer), ..self }
    }

    pub(crate) fn runtime(&self) -> &Runtime {
        self.network.runtime()
    }

    /// Returns the first response for `part` that passes `verify`, which runs on a blocking thread.
    pub(crate) async fn fetch_part<T: Send + 'static>(
        &self,
        part: SnapshotPart,
        verify: impl Fn(Bytes) -> Result<T, SnapshotError> + Send + Sync + 'static,
    ) -> Result<T, SnapshotError> {
        let (part, verify) = (&part, &Arc::new(verify));
        let fetch_from = |peer| async move {
            let (bytes, verify) = (self.request_part(peer, part.clone()).await?, verify.clone());
            let byte_count = bytes.len();
            Ok((self.runtime().run_blocking(move || verify(bytes)).await?, byte_count))
        };
        let (value, byte_count) = self.try_sources(fetch_from).await?;
        // Only verified bytes count, or a faulty source could use up the rate.
        if let Some(pacer) = &self.pacer {
            self.runtime().sleep_until(pacer.record_response(self.runtime().now(), byte_count)).await;
        }
        Ok(value)
    }

    pub(crate) async fn request_part(&self, peer: NodeId, part: SnapshotPart) -> Result<Bytes, SnapshotError> {
        let request = GetSnapshotPart { chain: self.chain, block_number: self.block_number, part };
        match &self.transport {
            Some(transport) => transport(peer, request).await,
            None => Self::call_peer(&self.network, peer, &request).await,
        }
    }

    /// Returns the unverified response of `peer`.
    pub async fn call_peer(network: &Network, peer: NodeId, request: &GetSnapshotPart) -> Result<Bytes, SnapshotError> {
        let bytes = network.call_with_idle_timeout(peer, request, IDLE_TIMEOUT).await?;
        metrics::counter!("interlane_snapshot_received_bytes_total").increment(bytes.len() as u64);
        Ok(bytes)
    }

    /// Runs `fetch_from` on one source after another, and on several at once if they are slow, until it succeeds.
    pub(crate) async fn try_sources<T, F: Future<Output = Result<T, SnapshotError>>>(
        &self,
        fetch_from: impl Fn(NodeId) -> F,
    ) -> Result<T, SnapshotError> {
        let mut last_error = SnapshotError::NoSource { chain: self.chain, block_number: self.block_number };
        let (mut untried, mut attempts) = (Vec::from_iter(0..self.sources.lock().len()), FuturesUnordered::new());
        let (mut retryable, mut round_count) = (Vec::new(), 1);
        loop {
            if let Some((mut attempt, peer)) = self.start_attempt(&mut untried) {
                let (started_at, fetch) = (self.runtime().now(), fetch_from(peer));
                attempts.push(async move {
                    let result = fetch.await;
                    attempt.latency = result.is_ok().then(|| self.runtime().now() - started_at);
                    (attempt, result)
                });
            }
            match self.runtime().timeout(self.get_hedge_delay(), attempts.next()).await {
                Ok(Some((_, Ok(value)))) => return Ok(value),
                Ok(Some((attempt, Err(error)))) => {
                    retryable.extend(is_transient(&error).then_some(attempt.index));
                    last_error = error;
                }
                Ok(None) if retryable.is_empty() || round_count == MAX_ROUND_COUNT => return Err(last_error),
                Ok(None) => {
                    (untried, round_count) = (std::mem::take(&mut retryable), round_count + 1);
                    self.runtime().sleep(RETRY_DELAY).await;
                }
                Err(_) => {}
            }
        }
    }

    /// Removes from `untried` the source that should answer first.
    fn start_attempt(&self, untried: &mut Vec<usize>) -> Option<(Attempt<'_>, NodeId)> {
        let mut sources = self.sources.lock();
        let rank = |Source { failure_count, open_count, latency, .. }: &Source| {
            (*failure_count, latency.unwrap_or(Duration::from_micros(1)) * (open_count + 1))
        };
        let index = untried.swap_remove((0..untried.len()).min_by_key(|&position| rank(&sources[untried[position]]))?);
        sources[index].open_count += 1;
        Some((Attempt { sources: self, index, latency: None }, sources[index].peer))
    }

    fn get_hedge_delay(&self) -> Duration {
        let best_latency = self.sources.lock().iter().filter_map(|source| source.latency).min();
        MIN_HEDGE_DELAY.max(best_latency.unwrap_or_default() * HEDGE_FACTOR)
    }
}

/// A timeout is not among them: each further round would take as long again.
fn is_transient(error: &SnapshotError) -> bool {
    matches!(
        error,
        SnapshotError::Network(
            NetworkError::Disconnected { .. }
                | NetworkError::QueueFull { .. }
                | NetworkError::Refused(RequestError::Unavailable(_))
        )
    )
}
