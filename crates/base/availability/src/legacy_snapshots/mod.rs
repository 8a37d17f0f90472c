//! The snapshots that the verifiers of earlier releases have uploaded. Those releases may have pruned the inputs before them.
//!
//! No node makes one any more. A storage node serves, copies and repairs them until the floor first moves, when every such
//! rollup has a certified snapshot below it, and then deletes them.

mod client;
mod repair;
mod store;

pub use client::{
    ListedSnapshot, SnapshotListing, fetch_older_snapshot_listing, fetch_snapshot_chunk, fetch_snapshot_listing,
};
pub(crate) use repair::{copy_chain_snapshots, copy_snapshots, repair_snapshots};
pub use store::{EXTRA_CHUNK_COUNT, count_distinct_chunks, find_max_chunk_count};
pub(crate) use store::{LegacySnapshots, Series};
