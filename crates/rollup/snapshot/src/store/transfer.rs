//! Fetches the parts of one snapshot that a store lacks, and divides its state canonically.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, stream};
use interlane_execution::find_code_hash;
use interlane_merkle::KeyPrefix;
use interlane_primitives::{Hash, QueueId, codec};
use interlane_state_store::{Entry, split_into_shards};
use interlane_wire::snapshot::MAX_REQUESTED_CODES;
use tokio::sync::Semaphore;

use super::chain::{ChainSnapshots, StoredQueueChunk, StoredSnapshot};
use crate::parts::{RECEIPT_PAGE_BYTES, hash_entries};
use crate::queue_chunk::{is_full_chunk, iter_segments};
use crate::{SnapshotError, Sources, StateChunk, VerifiedManifest};

/// Chunks of one snapshot that are fetched at one time.
const TRANSFER_WINDOW: usize = 4;

/// A stored subtree.
#[derive(Clone, Copy)]
struct Subtree {
    prefix: KeyPrefix,
    hash: Hash,
    entry_count: usize,
}

/// One attempt to store a snapshot. Its creator holds the chain's write lock.
pub(super) struct SnapshotTransfer {
    pub chain: Arc<ChainSnapshots>,
    pub sources: Sources,
    /// The source's division of the state.
    pub plan: Arc<VerifiedManifest>,
    /// The stored snapshot that is the most similar, and whether all of its code is stored.
    pub base: Option<(Arc<StoredSnapshot>, bool)>,
    pub max_chunk_entries: usize,
    /// Shared by all chains.
    pub chunk_permits: Arc<Semaphore>,
}

/// Runs `job` on each of `inputs`, several at a time, and returns the outputs in order. After an error it starts no further
/// job, and waits for the started ones, because they must not write after the lock's release.
async fn run_jobs<I, T, F: Future<Output = Result<T, SnapshotError>>>(
    inputs: Vec<I>,
    job: impl Fn(I) -> F,
) -> Result<Vec<T>, SnapshotError> {
    let (mut inputs, mut jobs, mut result) = (inputs.into_iter(), stream::FuturesOrdered::new(), Ok(Vec::new()));
    loop {
        let free_count = if result.is_ok() { TRANSFER_WINDOW - jobs.len() } else { 0 };
        jobs.extend(inputs.by_ref().take(free_count).map(&job));
        match (jobs.next().await, &mut result) {
            (None, _) => return result,
            (Some(Ok(output)), Ok(outputs)) => outputs.push(output),
            (Some(Err(error)), Ok(_)) => result = Err(error),
            (Some(_), Err(_)) => {}
        }
    }
}

impl SnapshotTransfer {
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let transfer = self.clone();
        self.sources.runtime().run_blocking(move || job(&transfer)).await
    }

    /// Stores the state and its code, and returns its canonical chunks: the largest subtrees within `max_chunk_entries`.
    pub async fn store_state(self: &Arc<Self>) -> Result<Vec<StateChunk>, SnapshotError> {
        let chunks = Vec::from_iter(self.plan.iter_chunks());
        let subtrees = run_jobs(chunks, |(prefix, hash)| self.store_chunk(prefix, hash)).await?.concat();
        Ok(self.run_blocking(move |transfer| transfer.merge_small_subtrees(subtrees)).await?)
    }

    /// Returns the hash of the base's chunk at exactly `prefix`.
    fn find_base_chunk(&self, prefix: KeyPrefix) -> Option<Hash> {
        self.base.as_ref()?.0.manifest.find_chunk(prefix)
    }

    /// Returns the base's entries with `prefix`, if they are readable and few enough.
    fn read_base_entries(&self, prefix: KeyPrefix) -> Option<Vec<Entry>> {
        self.chain.read_entries(&self.base.as_ref()?.0, prefix).ok()?
    }

    /// Stores one chunk of the plan with its code, as subtrees within `max_chunk_entries`.
    async fn store_chunk(self: &Arc<Self>, prefix: KeyPrefix, hash: Hash) -> Result<Vec<Subtree>, SnapshotError> {
        let has_base_code = self.base.as_ref().is_some_and(|(_, has_code)| *has_code);
        if let Some(entry_count) = self.chain.files.count_entries(hash)
            && has_base_code
            && self.find_base_chunk(prefix) == Some(hash)
        {
            return Ok(vec![Subtree { prefix, hash, entry_count }]);
        }
        let _permit = self.chunk_permits.acquire().await;
        let read_stored =
            move |transfer: &Self| Ok((transfer.chain.files.read_chunk(hash).ok(), transfer.read_base_entries(prefix)));
        let (stored, base) = self.run_blocking(read_stored).await?;
        let base = base.map(Arc::new);
        let entries = match stored {
            Some(entries) => entries,
            None => {
                let base_number = self.base.as_ref().map(|(base, _)| base.record.id.block_number);
                self.sources.fetch_state_chunk(prefix, hash, base_number.zip(base.clone())).await?
            }
        };
        let write_entries = move |transfer: &Self| {
            let base = base.as_deref().map(Vec::as_slice);
            let write_subtree = |(own_prefix, entries): (KeyPrefix, &[Entry])| {
                let hash = if own_prefix == prefix { hash } else { hash_entries(own_prefix, entries) };
                transfer.write_subtree(own_prefix, hash, entries, base.map(|base| own_prefix.select_entries(base)))
            };
            let subtrees =
                split_into_shards(prefix, &entries, transfer.max_chunk_entries).into_iter().map(write_subtree);
            let subtrees = subtrees.collect::<io::Result<Vec<_>>>()?;
            let stored_entries = base.filter(|_| has_base_code).unwrap_or_default();
            let new_hashes = entries
                .iter()
                .filter_map(|entry| find_code_hash(entry).filter(|_| stored_entries.binary_search(entry).is_err()));
            Ok((subtrees, transfer.chain.codes.list_missing(new_hashes)?))
        };
        let (subtrees, missing_codes) = self.run_blocking(write_entries).await?;
        for hashes in missing_codes.chunks(MAX_REQUESTED_CODES) {
            let codes = Vec::from_iter(hashes.iter().copied().zip(self.sources.fetch_codes(hashes.to_vec()).await?));
            self.run_blocking(move |transfer| transfer.chain.codes.write_codes(codes.into_iter())).await?;
        }
        Ok(subtrees)
    }

    fn write_subtree(
        &self,
        prefix: KeyPrefix,
        hash: Hash,
        entries: &[Entry],
        base: Option<&[Entry]>,
    ) -> io::Result<Subtree> {
        self.chain.files.write_chunk(hash, entries, self.find_base_chunk(prefix).zip(base))?;
        Ok(Subtree { prefix, hash, entry_count: entries.len() })
    }

    /// Replaces siblings that fit one chunk by their parent.
    fn merge_small_subtrees(&self, subtrees: Vec<Subtree>) -> io::Result<Vec<StateChunk>> {
        // The prefix of each canonical chunk, its number of entries, and the indexes of its subtrees.
        let mut groups = Vec::<(KeyPrefix, usize, Range<usize>)>::new();
        for (index, subtree) in subtrees.iter().enumerate() {
            let (mut prefix, mut entry_count, mut start) = (subtree.prefix, subtree.entry_count, index);
            while let Some((_, left_count, left_indexes)) = groups.pop_if(|(left, left_count, _)| {
                let is_sibling = left.depth() == prefix.depth()
                    && KeyPrefix::new(left.first_key(), left.depth() - 1).contains(prefix.first_key());
                is_sibling && *left_count + entry_count <= self.max_chunk_entries
            }) {
                (prefix, entry_count, start) = (
                    KeyPrefix::new(prefix.first_key(), prefix.depth() - 1),
                    left_count + entry_count,
                    left_indexes.start,
                );
            }
            groups.push((prefix, entry_count, start..index + 1));
        }
        let store_group = |(prefix, _, indexes): (KeyPrefix, usize, Range<usize>)| {
            let hash = match &subtrees[indexes] {
                [only] => only.hash,
                parts => {
                    let entries = parts
                        .iter()
                        .map(|part| self.chain.files.read_chunk(part.hash))
                        .collect::<io::Result<Vec<_>>>()?
                        .concat();
                    let (hash, base) = (hash_entries(prefix, &entries), self.read_base_entries(prefix));
                    self.write_subtree(prefix, hash, &entries, base.as_deref())?.hash
                }
            };
            Ok(StateChunk { depth: prefix.depth() as u8, hash })
        };
        groups.into_iter().map(store_group).collect()
    }

    /// Stores the entries of each queue at the given indexes, which reach its end.
    pub async fn store_queues(
        self: &Arc<Self>,
        queues: impl Iterator<Item = (QueueId, Range<u64>)>,
    ) -> Result<BTreeMap<(QueueId, u64), StoredQueueChunk>, SnapshotError> {
        let segments = queues.flat_map(|(queue, indexes)| iter_segments(indexes).map(move |segment| (queue, segment)));
        let chunks = run_jobs(Vec::from_iter(segments), |(queue, segment)| self.store_segment(queue, segment)).await?;
        Ok(chunks.into_iter().flatten().collect())
    }

    async fn store_segment(
        self: &Arc<Self>,
        queue: QueueId,
        segment: Range<u64>,
    ) -> Result<Vec<((QueueId, u64), StoredQueueChunk)>, SnapshotError> {
        let (_permit, mut chunks, mut start) = (self.chunk_permits.acquire().await, Vec::new(), segment.start);
        while start < segment.end {
            let stored = self.base.as_ref().and_then(|(base, _)| base.record.queue_chunks.get(&(queue, start)));
            // The base can be the later block, and the last chunk of an earlier one may since have grown.
            let is_equal =
                |stored: &&StoredQueueChunk| stored.end == segment.end || (stored.is_full && stored.end < segment.end);
            let known_content = match stored.filter(is_equal).map(|stored| stored.content) {
                Some(hash) => self.run_blocking(move |transfer| transfer.chain.files.read_file(hash)).await.ok(),
                None => None,
            };
            let (chunk, part) = self.sources.fetch_queue_chunk(self.plan.clone(), queue, start, known_content).await?;
            let content = self.run_blocking(move |transfer| transfer.chain.files.write_blob(&part.content)).await?;
            let (end, is_full) = (chunk.get_indexes().end, is_full_chunk(&chunk.entries));
            chunks.push(((queue, start), StoredQueueChunk { end, is_full, content, link: part.link }));
            start = end;
        }
        Ok(chunks)
    }

    /// Returns the names of the pages.
    pub async fn store_receipts(self: &Arc<Self>) -> Result<Vec<Hash>, SnapshotError> {
        let receipts = self.sources.fetch_receipts(*self.plan.header()).await?;
        let write_pages = move |transfer: &Self| {
            codec::encode(&receipts)
                .chunks(RECEIPT_PAGE_BYTES)
                .map(|page| transfer.chain.files.write_blob(page))
                .collect()
        };
        Ok(self.run_blocking(write_pages).await?)
    }
}
