//! The payload of a log record, which is a list of [`StateChanges`].
//!
//! A replay applies only what belongs to a generation and a file in the manifest. So writing the manifest both commits
//! a loaded state and retires the changes that a rewritten shard has.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use interlane_primitives::Hash;

use crate::files::{FileId, JobId};
use crate::run::Run;

/// What one commit has done to one state.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct StateChanges {
    pub generation: JobId,
    pub root: Hash,
    /// The [`Checkpoint::number`](crate::Checkpoint::number) of the version before the commit, and of that after it.
    pub previous_number: Option<u64>,
    pub number: Option<u64>,
    pub records: Vec<(Bytes, Bytes)>,
    /// Whether `records` are all those of the state.
    pub has_all_records: bool,
    pub shards: Vec<ShardChanges>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ShardChanges {
    pub file_id: FileId,
    pub run: Arc<Run>,
    /// For each bucket of `run`, its new hash, and whether it has exactly one entry. A start then reads no bucket.
    pub bucket_roots: Vec<(Hash, bool)>,
}
