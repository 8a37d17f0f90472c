//! Consecutive entries of a queue, with the proofs of the entries and of their releases.
//!
//! A proof's nodes to the left of its last leaf never change, so they belong to the chunk's *content*. Only its *link*, the
//! few nodes to the right, depends on the block. A queue that nobody consumes is therefore transferred and stored once.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_channel::{OutboxStore, compute_leaves};
use interlane_history::{QueueSnapshot, ReleaseNodes};
use interlane_merkle::{
    ProofError, compute_proved_nodes, count_trailing_nodes, prove_leaves, prove_range, verify_range,
};
use interlane_primitives::{Bytes, Hash, Hashable, QueueEntries, QueueId, codec};
use interlane_wire::RequestError;

use crate::{SnapshotError, VerifiedManifest};

/// A chunk ends at every multiple of this index, so those parts of a queue can be requested together.
const SEGMENT_ENTRY_COUNT: u64 = 1024;
/// A chunk also ends with the entry that reaches this size.
const MAX_CHUNK_BYTES: usize = 1 << 20;

/// Verified entries of a queue, with the nodes that link their releases to the peaks of the release log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct QueueChunk {
    pub entries: QueueSnapshot,
    pub release_nodes: ReleaseNodes,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Content {
    entries: QueueSnapshot,
    release_nodes: Vec<Hash>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Link {
    queue_nodes: Vec<Hash>,
    release_nodes: Vec<Hash>,
}

/// The answer to a request for a chunk.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct QueuePart {
    pub link: Link,
    /// An encoded [`Content`]. Empty if the caller knows it.
    pub content: Bytes,
}

impl QueueChunk {
    pub fn get_indexes(&self) -> Range<u64> {
        self.entries.start..self.entries.start + self.entries.entries.len() as u64
    }
}

/// Returns the index at which a chunk from `start` ends at the latest.
pub(crate) fn find_segment_end(start: u64, leaf_count: u64) -> u64 {
    leaf_count.min((start | (SEGMENT_ENTRY_COUNT - 1)).saturating_add(1))
}

/// Iterates over the parts of `indexes` that start a chunk whatever the sizes of the entries.
pub(crate) fn iter_segments(indexes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let find_segment = move |start| (start < indexes.end).then(|| start..find_segment_end(start, indexes.end));
    std::iter::successors(find_segment(indexes.start), move |previous| find_segment(previous.end))
}

/// Returns how many of `entries` reach [`MAX_CHUNK_BYTES`], if they do.
fn count_filling_entries(entries: &QueueEntries) -> Option<usize> {
    let mut byte_count = 0;
    (1..=entries.len()).find(|count| {
        byte_count += match entries {
            QueueEntries::Messages(messages) => codec::get_encoded_length(&messages[count - 1]),
            QueueEntries::Returns(returns) => codec::get_encoded_length(&returns[count - 1]),
        };
        byte_count >= MAX_CHUNK_BYTES
    })
}

/// Returns whether the size of `entries` ends their chunk, so that a longer queue has the same one.
pub(crate) fn is_full_chunk(entries: &QueueSnapshot) -> bool {
    count_filling_entries(&entries.entries).is_some()
}

/// Returns the chunk from `start` of `queue` in the block of `manifest`. With `is_known` it has no content.
pub fn encode_queue_chunk<S: OutboxStore<Error: Into<SnapshotError>>>(
    store: &S,
    manifest: &VerifiedManifest,
    queue: QueueId,
    start: u64,
    is_known: bool,
) -> Result<Bytes, SnapshotError> {
    let head = manifest.iter_queues().find(|(other, head)| *other == queue && start < head.leaf_count);
    let leaf_count = head.ok_or_else(|| RequestError::NotFound(format!("entry {start} of the {queue}")))?.1.leaf_count;
    let entries =
        store.read_entries(queue, start..find_segment_end(start, leaf_count), MAX_CHUNK_BYTES).map_err(Into::into)?;
    let read_node = |queue| move |position| store.read_node(queue, position).ok()?;
    let mut peaks = prove_range(leaf_count, start..start + entries.len() as u64, read_node(queue))?;
    let queue_nodes = peaks.split_off(start.count_ones() as usize);
    let (indexes, release_count) =
        (Vec::from_iter(entries.iter_release_indexes()), manifest.release_log().leaf_count());
    let (mut release_nodes, mut trailing_nodes) = (Vec::new(), Vec::new());
    if let Some(&last_index) = indexes.last() {
        release_nodes = prove_leaves(release_count, &indexes, read_node(QueueId::for_release_log(queue.producer)))?;
        trailing_nodes =
            release_nodes.split_off(release_nodes.len() - count_trailing_nodes(release_count, last_index)?);
    }
    let content = Content { entries: QueueSnapshot { queue, start, peaks, entries }, release_nodes };
    let content = if is_known { Bytes::new() } else { codec::encode(&content).into() };
    Ok(codec::encode(&QueuePart { link: Link { queue_nodes, release_nodes: trailing_nodes }, content }).into())
}

/// Returns the chunk in the untrusted `bytes`, if it has the entry at `index` of `queue` in the block of `manifest`.
pub fn verify_queue_chunk(
    manifest: &VerifiedManifest,
    queue: QueueId,
    index: u64,
    bytes: &[u8],
) -> Result<QueueChunk, SnapshotError> {
    codec::decode::<QueuePart>(bytes)?.verify(manifest, queue, index)
}

impl QueuePart {
    /// See [`verify_queue_chunk`]. A chunk's start determines all of its content.
    pub fn verify(&self, manifest: &VerifiedManifest, queue: QueueId, index: u64) -> Result<QueueChunk, SnapshotError> {
        let refuse = |cause| SnapshotError::InvalidQueueChunk { queue, cause };
        if self.content.len() > 4 * MAX_CHUNK_BYTES {
            return Err(refuse("it is too large"));
        }
        let (consumer_index, record) = manifest.find_channel(queue.consumer).ok_or(refuse("the channel is unused"))?;
        let (Content { entries: chunk, release_nodes }, head) =
            (codec::decode(&self.content)?, record.get_head(queue.kind));
        let (start, entry_count) = (chunk.start, chunk.entries.len());
        let end = start.saturating_add(entry_count as u64);
        if chunk.queue != queue || chunk.entries.kind() != queue.kind || !(start..end).contains(&index) {
            return Err(refuse("it lacks the requested entry"));
        }
        let segment_end = find_segment_end(start, head.leaf_count);
        let has_canonical_end = match count_filling_entries(&chunk.entries) {
            Some(filling_count) => filling_count == entry_count && end <= segment_end,
            None => end == segment_end,
        };
        if !has_canonical_end || chunk.peaks.len() != start.count_ones() as usize {
            return Err(refuse("it is not canonical"));
        }
        let leaves = compute_leaves(manifest.channels().network_id(), &chunk.entries);
        verify_range(&head, start, &leaves, &[&chunk.peaks[..], &self.link.queue_nodes].concat())?;

        let releases = chunk.entries.iter_releases(consumer_index, start);
        let leaves = Vec::from_iter(releases.map(|(index, release)| (index, release.compute_hash())));
        let (expected, proof) =
            (manifest.release_log().compute_head(), [&release_nodes[..], &self.link.release_nodes].concat());
        let release_nodes = match leaves.last() {
            None if proof.is_empty() => ReleaseNodes::new(),
            Some(&(last_index, _))
                if count_trailing_nodes(expected.leaf_count, last_index)? == self.link.release_nodes.len() =>
            {
                let (actual, nodes) = compute_proved_nodes(expected.leaf_count, &leaves, &proof)?;
                if actual != expected {
                    return Err(ProofError::RootMismatch { expected: expected.root, actual: actual.root }.into());
                }
                nodes
            }
            _ => return Err(refuse("its release proof is not canonical")),
        };
        Ok(QueueChunk { entries: chunk, release_nodes })
    }
}
