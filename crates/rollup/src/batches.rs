//! Batches with their senders recovered, from their announcement or first use until their block is finalized.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::keccak256;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use interlane_execution::{PreparedBatch, prepare_batch};
use interlane_primitives::limits::MAX_BATCH_BYTES;
use interlane_primitives::{Batch, BatchInfo, BlockInput, Bytes, ChainId, Hash, Hashable, InputContent, NodeId};
use interlane_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tracing::debug;

use crate::ChainHandle;
use crate::chain::RETRY_DELAY;
use crate::inputs::ChainInput;

/// One sequencer's announced batches that no input has named. Further ones are fetched once they are ordered.
const MAX_UNORDERED_BYTES: usize = 32 * 1024 * 1024;
/// Counted for each announced batch, so that small ones are bounded too.
const ENTRY_OVERHEAD_BYTES: usize = 1024;
/// Requests to storage nodes at one time.
const MAX_CONCURRENT_FETCHES: usize = 128;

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
}

impl Default for BatchCache {
    fn default() -> Self {
        Self { entries: Mutex::default(), fetch_permits: Semaphore::new(MAX_CONCURRENT_FETCHES) }
    }
}

fn list_batches(input: &BlockInput) -> &[BatchInfo] {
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

impl ChainHandle {
    /// Starts to recover the senders of a batch that has not been ordered yet.
    pub(crate) fn add_announced_batch(&self, sequencer: NodeId, batch: Batch) {
        let key = (self.id(), batch.compute_hash());
        let byte_count = batch.0.len() + ENTRY_OVERHEAD_BYTES;
        {
            let Entries { by_digest, unordered_bytes } = &mut *self.node.batches.entries.lock();
            let unordered_bytes = unordered_bytes.entry(sequencer).or_default();
            if *unordered_bytes >= MAX_UNORDERED_BYTES
                || batch.0.len() > MAX_BATCH_BYTES
                || by_digest.contains_key(&key)
            {
                return;
            }
            *unordered_bytes += byte_count;
            let batch = self.start_preparation(batch).boxed().shared();
            by_digest.insert(
                key,
                Entry { batch, used_at: self.node.runtime.now(), unordered: Some((sequencer, byte_count)) },
            );
        }
        // The preview that names the batch can have arrived first.
        self.chain.update_progress_if(|progress| progress.inputs.get_tip().number > progress.get_tip_number());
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
        let fetch = async move { handle.start_preparation(handle.fetch_batch(digest).await).await };
        let task = self.node.runtime.spawn(fetch).abort_on_drop();
        let wait_for_task = async move {
            match task.await {
                Ok(batch) => batch,
                // The process is stopping.
                Err(_) => std::future::pending().await,
            }
        };
        wait_for_task.boxed().shared()
    }

    async fn fetch_batch(&self, digest: Hash) -> Batch {
        metrics::counter!("interlane_rollup_fetched_batches_total").increment(1);
        loop {
            let permit = self.node.batches.fetch_permits.acquire().await;
            match interlane_storage::fetch_batches(&self.node.network, &self.get_storage_group(), &[digest]).await {
                Ok(mut batches) => return batches.remove(0),
                Err(error) => debug!(chain = %self.id(), %error, "failed to fetch a batch"),
            }
            drop(permit);
            self.node.runtime.sleep(4 * RETRY_DELAY).await;
        }
    }

    fn start_preparation(&self, batch: Batch) -> impl Future<Output = Arc<PreparedBatch>> + use<> {
        let (network_id, chain) = (self.node.network.network_id(), self.chain.clone());
        self.node.runtime.compute(move || {
            // The node that admitted a transaction has already recovered its sender.
            let has_admitted = chain.mempool.read().get_transaction_count() > 0;
            let find_recovered = |raw: &Bytes| {
                let hash = has_admitted.then(|| keccak256(raw))?;
                chain.mempool.read().get_transaction(&hash).cloned()
            };
            Arc::new(prepare_batch(network_id, chain.id, &batch, find_recovered))
        })
    }
}
