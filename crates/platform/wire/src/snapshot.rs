//! What storage nodes and rollup nodes both answer about the snapshots that they hold. No answer is trusted.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Bytes, ChainId, ChainRecord, FinalityProof, Hash, Height, Inclusion, QueueId};

crate::define_methods! {
    600: GetManifest => ManifestResponse,
    601: GetSnapshotPart => Bytes,
}

/// Hashes in one [`SnapshotPart::Code`].
pub const MAX_REQUESTED_CODES: usize = 256;

/// Call: the manifest of one snapshot of `chain`. A rollup node then keeps that snapshot while its parts are requested.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetManifest {
    pub chain: ChainId,
    pub selector: ManifestSelector,
}

/// Which snapshot is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ManifestSelector {
    /// A rollup node's last checkpoint, or a storage node's newest snapshot, if that is above this block.
    NewestAbove(u64),
    /// The one whose manifest has this hash.
    Hash(Hash),
    /// Any of this block. The caller knows its commitment, and gets no proof.
    Block(u64),
}

/// The answer to [`GetManifest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ManifestResponse {
    pub manifest: Bytes,
    pub proof: Option<SnapshotProof>,
}

/// Shows that the commitment to a snapshot's block is finalized.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SnapshotProof {
    pub finality: FinalityProof,
    /// Under the finalized header.
    pub record: Inclusion<ChainRecord>,
    /// The source's unproved claim that no input after the block is in a base block below this height.
    pub resume_height: Height,
}

/// Call: one part of a snapshot, which the caller can verify with any manifest of that block.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetSnapshotPart {
    pub chain: ChainId,
    pub block_number: u64,
    pub part: SnapshotPart,
}

/// A part of a snapshot. `interlane-snapshot` defines the answers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotPart {
    /// The state entries whose keys share the first `depth` bits with `key`, or their changes since block `base_number`.
    State { key: Hash, depth: u8, base_number: Option<u64> },
    /// The contract code with these hashes.
    Code(Vec<Hash>),
    /// The chunk of `queue` that has the entry at `index`. With `is_known`, only the nodes that link it to this block.
    Queue { queue: QueueId, index: u64, is_known: bool },
    /// One page of the block's encoded receipts.
    Receipts { page_index: u32 },
}
