//! Batches with their senders recovered, from their announcement or first use until their block is finalized.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use interlane_execution::PreparedBatch;
use interlane_primitives::limits::MAX_BATCH_BYTES;
use interlane_primitives::{Batch, BatchInfo, BlockInput, ChainId, Hash, Hashable, InputContent, NodeId};
use interlane_runtime::Instant;
use interlane_wire::sequencer::AnnouncedBatch;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tracing::debug;

use crate::ChainHandle;
use crate::chain::RETRY_DELAY;
use crate::inputs::ChainInput;
use crate::node::Node;
use crate::preparation::{Preparation, Preparer};

/// One sequencer's announced batches that no input has named. Further ones are fetched once they are ordered.
const MAX_UNORDERED_BYTES: usize = 32 * 1024 * 1024;
/// Counted for each announced batch, so that small ones are bounded too.
const ENTRY_OVERHEAD_BYTES: usize = 1024;
/// Requests to storage nodes at one time.
const MAX_CONCURRENT_FETCHES: usize = 128;
/// A replay assumes that a batch is pruned if no storage node returns it within this time.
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
pub(crate) struct BatchCache {
    entries: Mutex<Entries>,
    fetch_permits: Semaphore,
    preparer: Preparer,
}

impl Default for BatchCache {
    fn default() -> Self {
        Self {
            entries: Mutex::default(),
            fetch_permits: Semaphore::new(MAX_CONCURRENT_FETCHES),
            preparer: Preparer::default(),
        }
    }
}

pub(crate) fn list_batches(input: &BlockInput) -> &[BatchInfo] {
    match &input.content {
        InputContent::Batches(batches) => batches,
        InputContent::Forced(_) => &[],
    }
}

impl BatchCache {
    /// Returns whether the batches of `input` are known to exist. A preview can name any digest, so only the base
    /// layer makes the node fetch a batch.
    pub fn is_obtainable(&self, input: &ChainInput) -> bool {
        let is_cached = |info: &BatchInfo| self.entries.lock().by_digest.contains_key(&(info.chain, info.digest));
        input.base_height.is_some() || list_batches(&input.input).iter().all(is_cached)
    }

    pub fn remove_batches(&self, input: &BlockInput) {
        for info in list_batches(input) {
            let mut entries = self.entries.lock();
            if let Some(mut entry) = entries.by_digest.remove(&(info.chain, info.digest)) {
                entry.release_budget(&mut entries.unordered_bytes);
                // The batch is freed outside the lock.
                drop(entries);
            }
        }
    }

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
pub(crate) fn add_announced_batches(node: &Node, sequencer: NodeId, batches: Vec<(ChainHandle, AnnouncedBatch)>) {
    let preparations = batches.into_iter().filter_map(|(handle, batch)| handle.cache_announced_batch(sequencer, batch));
    node.batches.preparer.start_preparations(node, preparations);
}

impl ChainHandle {
    fn cache_announced_batch(&self, sequencer: NodeId, announced: AnnouncedBatch) -> Option<Preparation> {
        let key = (self.id(), announced.batch.compute_hash());
        let batch_bytes = announced.batch.0.len();
        let hint_bytes: usize = announced.signer_hints.iter().flatten().map(|hint| hint.len()).sum();
        let byte_count = batch_bytes + hint_bytes + ENTRY_OVERHEAD_BYTES;
        let (output, receiver) = oneshot::channel();
        let batch = share_batch(receiver);
        {
            let Entries { by_digest, unordered_bytes } = &mut *self.node.batches.entries.lock();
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
        self.chain.update_progress_if(|progress| progress.inputs.get_tip().number > progress.get_tip_number());
        Some(Preparation::new(self.clone(), announced, output))
    }

    /// Returns the batches of `input`, and starts to fetch those that were not announced.
    pub(crate) fn request_batches(&self, input: &BlockInput) -> Vec<BatchFuture> {
        let used_at = self.node.runtime.now();
        let Entries { by_digest, unordered_bytes } = &mut *self.node.batches.entries.lock();
        let request_batch = |info: &BatchInfo| {
            let create_entry = || Entry { batch: self.start_fetch(info.digest), used_at, unordered: None };
            let entry = by_digest.entry((self.id(), info.digest)).or_insert_with(create_entry);
            entry.used_at = used_at;
            entry.release_budget(unordered_bytes);
            entry.batch.clone()
        };
        list_batches(input).iter().map(request_batch).collect()
    }

    /// Returns the members of the chain's storage group.
    pub(crate) fn get_storage_group(&self) -> Vec<NodeId> {
        let registry = self.node.get_registry();
        let spec = &registry.chains[usize::from(self.index().0)];
        registry.storage_groups.get(usize::from(spec.storage_group)).cloned().unwrap_or_default()
    }

    fn start_fetch(&self, digest: Hash) -> BatchFuture {
        let handle = self.clone();
        let fetch = async move {
            let announced =
                AnnouncedBatch { batch: handle.fetch_ordered_batch(digest).await, signer_hints: Arc::default() };
            let (output, receiver) = oneshot::channel();
            let preparation = Preparation::new(handle.clone(), announced, output);
            handle.node.batches.preparer.start_preparations(&handle.node, [preparation]);
            share_batch(receiver).await
        };
        share_batch(self.node.runtime.spawn(fetch).abort_on_drop())
    }

    /// Fetches a batch that the base layer has ordered, for as long as that takes.
    async fn fetch_ordered_batch(&self, digest: Hash) -> Batch {
        loop {
            match self.fetch_batches(&[digest]).await {
                Ok(mut batches) => return batches.remove(0),
                Err(error) => debug!(chain = %self.id(), %error, "failed to fetch a batch"),
            }
        }
    }

    /// Fetches the batches with `digests` from the storage group, and retries until `FETCH_TIMEOUT`.
    pub(crate) async fn fetch_batches(&self, digests: &[Hash]) -> Result<Vec<Batch>, interlane_storage::FetchError> {
        let runtime = &self.node.runtime;
        let deadline = runtime.now() + FETCH_TIMEOUT;
        loop {
            let permit = self.node.batches.fetch_permits.acquire().await;
            match interlane_storage::fetch_batches(&self.node.network, &self.get_storage_group(), digests).await {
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
