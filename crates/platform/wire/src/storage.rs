//! What storage nodes answer.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{
    Batch, Bytes, ChainId, Hash, Hashable, Height, Manifest, NodeSignature, Signed, hash_value,
};

crate::define_methods! {
    200: UploadBatches => NodeSignature,
    201: GetBatches => Vec<Option<Batch>>; max_elements = MAX_REQUESTED_BATCHES,
    202: ListUnexpiredBatches => BatchList,
    212: ListStoredSnapshots => Vec<Signed<SnapshotDescriptor>>,
    213: GetStoredSnapshotChunk => Bytes,
    215: ListOlderSnapshots => Vec<Signed<SnapshotDescriptor>>,
}

/// Digests in one [`GetBatches`].
pub const MAX_REQUESTED_BATCHES: usize = 4096;
/// Size of one chunk of a snapshot: 2 MiB, one further state entry, and the overhead of compression.
pub const MAX_SNAPSHOT_CHUNK_BYTES: usize = (2 << 20) + (128 << 10);
/// Chunks of one snapshot.
pub const MAX_SNAPSHOT_CHUNKS: usize = 16_384;

/// Call, from sequencers only: stores the batches durably, and then signs the manifest.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct UploadBatches {
    pub manifest: Manifest,
    /// In the manifest's order.
    pub batches: Vec<Batch>,
}

/// Call: the batches with these digests. The answer covers as long a prefix as fits one response.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetBatches(pub Vec<Hash>);

/// Call, from storage nodes only: one page of the stored batches that can be ordered at `min_height` or above.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListUnexpiredBatches {
    pub min_height: Height,
    /// The [`BatchList::next_cursor`] of the previous page, or 0.
    pub cursor: u64,
}

/// The answer to [`ListUnexpiredBatches`].
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct BatchList {
    pub batches: Vec<ListedBatch>,
    /// Absent on the last page.
    pub next_cursor: Option<u64>,
}

/// A batch that a storage node holds.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListedBatch {
    pub chain: ChainId,
    pub digest: Hash,
    /// The highest base height at which the batch can be ordered.
    pub last_height: Height,
}

/// Identifies one verifier's snapshot of a rollup, from an earlier release. Storage nodes do not interpret the chunks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotDescriptor {
    pub chain: ChainId,
    /// A finalized height. The blocks after the snapshot have their inputs above it.
    pub base_height: Height,
    pub block_number: u64,
    /// The results of [`SnapshotDescriptor::hash_chunk`].
    pub chunk_hashes: Vec<Hash>,
}

impl Hashable for SnapshotDescriptor {
    const DOMAIN: &'static str = "snapshot-descriptor";
}

impl SnapshotDescriptor {
    /// Returns the hash that identifies `chunk`.
    pub fn hash_chunk(chunk: &[u8]) -> Hash {
        hash_value("snapshot-chunk", chunk)
    }
}

/// Call: the newest complete snapshot of a chain from each verifier.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListStoredSnapshots(pub ChainId);

/// Call: the snapshots of a chain that the node keeps as starts of a replay, oldest first.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListOlderSnapshots(pub ChainId);

/// Call: one chunk of a listed snapshot.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetStoredSnapshotChunk {
    pub chain: ChainId,
    pub hash: Hash,
}
