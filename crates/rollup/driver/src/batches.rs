//! Batches with their senders recovered, from their announcement or first use until their block is finalized.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use interlane_availability::FetchError;
use interlane_execution::PreparedBatch;
use interlane_mempool::ChainPool;
use interlane_primitives::limits::MAX_BATCH_BYTES;
use interlane_primitives::{Batch, BatchInfo, BlockInput, ChainId, Hash, Hashable, InputContent, NodeId, get_quorum};
use interlane_runtime::Instant;
use interlane_wire::sequencer::AnnouncedBatch;
use interlane_wire::storage::GetBatches;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tracing::debug;

use crate::context::NodeContext;
use crate::inputs::ChainInput;
use crate::preparation::{Preparation, Preparer, start_preparations};
use crate::timing::RETRY_DELAY;
use crate::tracker::ChainTracker;

/// One sequencer's announced batches that no input has named. Further ones are fetched once they are ordered.
const MAX_UNORDERED_BYTES: usize = 32 * 1024 * 1024;
/// Counted for each announced batch, so that small ones are bounded too.
const ENTRY_OVERHEAD_BYTES: usize = 1024;
/// Requests to one storage group at one time.
const MAX_CONCURRENT_FETCHES: usize = 128;
/// A fetch is repeated for this long.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

/// A batch that is being fetched or prepared. The work stops when the last clone is dropped.
pub(crate) type BatchFuture = Shared<BoxFuture<'static, Arc<PreparedBatch>>>;

struct Entry {
    batch: BatchFuture,
    used_at: Instant,
    /// The announcing sequencer and the bytes counted for it, until an input names the batch.
    unordered: Option<(NodeId, usize)>,
}

#[derive(Default)]
struct Entries {
    by_digest: BTreeMap<(ChainId, Hash), Entry>,
    unordered_bytes: BTreeMap<NodeId, usize>,
}

impl Entry {
    fn release_budget(&mut self, unordered_bytes: &mut BTreeMap<NodeId, usize>) {
        if let Some((sequencer, byte_count)) = self.unordered.take() {
            *unordered_bytes.entry(sequencer).or_default() -= byte_count;
        }
    }
}

/// A cache: whatever is missing from it is fetched from the storage group again.
#[derive(Default)]
pub(crate) struct BatchCache {
    entries: Mutex<Entries>,
    /// By storage group, so that one that hangs does not delay the chains of the others.
    fetch_permits: Mutex<BTreeMap<Vec<NodeId>, Arc<Semaphore>>>,
}

/// Why a replay did not get its batches.
#[derive(Debug, thiserror::Error)]
pub(crate) enum BatchError {
    #[error("a quorum of the storage group does not have batch {0}")]
    Pruned(Hash),
    #[error(transparent)]
    Unreachable(#[from] FetchError),
}

pub(crate) fn list_batches(input: &BlockInput) -> &[BatchInfo] {
    match &input.content {
        InputContent::Batches(batches) => batches,
        InputContent::Forced(_) => &[],
    }
}

impl BatchCache {
    /// Removes the batches that were never ordered, or whose block was rolled back.
    pub fn remove_expired(&self, now: Instant, lifetime: Duration) {
        let Entries { by_digest, unordered_bytes } = &mut *self.entries.lock();
        for (_, mut entry) in by_digest.extract_if(.., |_, entry| now > entry.used_at + lifetime) {
            entry.release_budget(unordered_bytes);
        }
    }
}

fn share_batch<E>(result: impl Future<Output = Result<Arc<PreparedBatch>, E>> + Send + 'static) -> BatchFuture {
    let batch = async move {
        if let Ok(batch) = result.await {
            return batch;
        }
        // The process is stopping.
        std::future::pending().await
    };
    batch.boxed().shared()
}

/// Starts to recover the senders of batches that have not been ordered yet.
pub(crate) fn add_announced_batches(
    node: &NodeContext,
    sequencer: NodeId,
    batches: Vec<(Arc<BatchService>, AnnouncedBatch)>,
) {
    let preparations =
        batches.into_iter().filter_map(|(service, batch)| service.cache_announced_batch(sequencer, batch));
    start_preparations(node, preparations);
}

/// Provides the batches of one chain, from the process's cache or from the chain's storage group.
pub(crate) struct BatchService {
    node: Arc<NodeContext>,
    chain: Arc<ChainTracker>,
    cache: Arc<BatchCache>,
    preparer: Arc<Preparer>,
}

impl BatchService {
    pub fn new(node: Arc<NodeContext>, chain: Arc<ChainTracker>, pool: Arc<ChainPool>, cache: Arc<BatchCache>) -> Self {
        Self { preparer: Arc::new(Preparer::new(chain.clone(), pool)), node, chain, cache }
    }

    /// Returns whether the batches of `input` are known to exist. A preview can name any digest, so only the base
    /// layer makes the node fetch a batch.
    pub fn is_available(&self, input: &ChainInput) -> bool {
        let is_cached = |info: &BatchInfo| self.cache.entries.lock().by_digest.contains_key(&(info.chain, info.digest));
        input.base_height.is_some() || list_batches(&input.input).iter().all(is_cached)
    }

    pub fn remove_batches(&self, input: &BlockInput) {
        for info in list_batches(input) {
            let mut entries = self.cache.entries.lock();
            if let Some(mut entry) = entries.by_digest.remove(&(info.chain, info.digest)) {
                entry.release_budget(&mut entries.unordered_bytes);
                // The batch is freed outside the lock.
                drop(entries);
            }
        }
    }

    fn cache_announced_batch(&self, sequencer: NodeId, announced: AnnouncedBatch) -> Option<Preparation> {
        let key = (self.chain.id(), announced.batch.compute_hash());
        let batch_bytes = announced.batch.0.len();
        let hint_bytes: usize = announced.signer_hints.iter().flatten().map(|hint| hint.len()).sum();
        let byte_count = batch_bytes + hint_bytes + ENTRY_OVERHEAD_BYTES;
        let (output, receiver) = oneshot::channel();
        let batch = share_batch(receiver);
        {
            let Entries { by_digest, unordered_bytes } = &mut *self.cache.entries.lock();
            let unordered_bytes = unordered_bytes.entry(sequencer).or_default();
            if *unordered_bytes >= MAX_UNORDERED_BYTES || batch_bytes > MAX_BATCH_BYTES || by_digest.contains_key(&key)
            {
                return None;
            }
            *unordered_bytes += byte_count;
            by_digest.insert(
                key,
                Entry { batch, used_at: self.node.runtime.now(), unordered: Some((sequencer, byte_count)) },
            );
        }
        // The preview that names the batch can have arrived first.
        let has_unexecuted_input = {
            let progress = self.chain.read_progress();
            progress.inputs().get_tip().number > progress.get_tip_number()
        };
        if has_unexecuted_input {
            self.chain.notify_progress();
        }
        Some(Preparation::new(self.preparer.clone(), announced, output))
    }

    /// Returns the batches of `input`, and starts to fetch those that were not announced.
    pub fn request_batches(self: &Arc<Self>, input: &BlockInput) -> Vec<BatchFuture> {
        let used_at = self.node.runtime.now();
        let Entries { by_digest, unordered_bytes } = &mut *self.cache.entries.lock();
        let request_batch = |info: &BatchInfo| {
            let create_entry = || Entry { batch: self.start_fetch(info.digest), used_at, unordered: None };
            let entry = by_digest.entry((self.chain.id(), info.digest)).or_insert_with(create_entry);
            entry.used_at = used_at;
            entry.release_budget(unordered_bytes);
            entry.batch.clone()
        };
        list_batches(input).iter().map(request_batch).collect()
    }

    fn start_fetch(self: &Arc<Self>, digest: Hash) -> BatchFuture {
        let service = self.clone();
        let fetch = async move {
            let announced =
                AnnouncedBatch { batch: service.fetch_ordered_batch(digest).await, signer_hints: Arc::default() };
            let (output, receiver) = oneshot::channel();
            let preparation = Preparation::new(service.preparer.clone(), announced, output);
            start_preparations(&service.node, [preparation]);
            share_batch(receiver).await
        };
        share_batch(self.node.runtime.spawn(fetch).abort_on_drop())
    }

    /// Fetches a batch that the base layer has ordered, for as long as that takes.
    async fn fetch_ordered_batch(&self, digest: Hash) -> Batch {
        loop {
            match self.fetch_batches(&[digest]).await {
                Ok(mut batches) => return batches.remove(0),
                Err(error) => debug!(chain = %self.chain.id(), %error, "failed to fetch a batch"),
            }
        }
    }

    /// Fetches batches that may have been pruned, oldest first. Once a quorum lacks the first, the other members get
    /// only `peer_timeout` to return it.
    pub async fn fetch_old_batches(&self, digests: &[Hash], peer_timeout: Duration) -> Result<Vec<Batch>, BatchError> {
        let Some(&oldest) = digests.first() else { return Ok(Vec::new()) };
        let detect_pruning = async {
            self.node.runtime.sleep(peer_timeout).await;
            self.is_pruned(oldest, peer_timeout).await
        };
        let result = tokio::select! {
            biased;
            result = self.fetch_batches(digests) => result,
            true = detect_pruning => return Err(BatchError::Pruned(oldest)),
        };
        match result {
            Err(FetchError::Batch(digest)) if self.is_pruned(digest, peer_timeout).await => {
                Err(BatchError::Pruned(digest))
            }
            result => Ok(result?),
        }
    }

    /// Returns whether a quorum of the storage group responds that it lacks the ordered batch with `digest`. That
    /// quorum includes a correct member that has certified the batch.
    async fn is_pruned(&self, digest: Hash, timeout: Duration) -> bool {
        let (group, request) = (self.chain.get_storage_group(), GetBatches(vec![digest]));
        let responses =
            FuturesUnordered::from_iter(group.iter().map(|&member| self.node.network.call(member, &request, timeout)));
        let denials = responses.filter(|response| std::future::ready(matches!(response.as_deref(), Ok([None]))));
        let quorum = get_quorum(group.len());
        denials.take(quorum).count().await == quorum
    }

    /// Fetches the batches with `digests` from the storage group, and retries until `FETCH_TIMEOUT`.
    async fn fetch_batches(&self, digests: &[Hash]) -> Result<Vec<Batch>, FetchError> {
        let runtime = &self.node.runtime;
        let deadline = runtime.now() + FETCH_TIMEOUT;
        loop {
            let group = self.chain.get_storage_group();
            let create_permits = || Arc::new(Semaphore::new(MAX_CONCURRENT_FETCHES));
            let permits = self.cache.fetch_permits.lock().entry(group.clone()).or_insert_with(create_permits).clone();
            let permit = permits.acquire().await;
            match interlane_availability::fetch_batches(&self.node.network, &group, digests).await {
                Err(_) if runtime.now() < deadline => drop(permit),
                Err(error) => return Err(error),
                Ok(batches) => {
                    metrics::counter!("interlane_rollup_fetched_batches_total").increment(batches.len() as u64);
                    return Ok(batches);
                }
            }
            runtime.sleep(4 * RETRY_DELAY).await;
        }
    }
}
