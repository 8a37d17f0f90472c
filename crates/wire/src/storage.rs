//! What storage nodes answer.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Batch, Hash, Manifest, NodeSignature};

crate::define_methods! {
    200: UploadBatches => NodeSignature,
    201: GetBatches => Vec<Option<Batch>>,
}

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
