//! The states of all chains of a node on disk. Memory is their cache, within one budget.
//!
//! The root of a [`StateTrie`](interlane_merkle::StateTrie) is defined by key prefixes, so the disk holds only sorted
//! entries, and one hash for each *bucket*, a subtree of a few hundred keys that takes one read.
//!
//! | File | Content |
//! |---|---|
//! | `*.shard` | The buckets of one key prefix of one state. Immutable |
//! | `*.log` | For each commit, the changed entries of all states, and the new hashes of their buckets |
//! | `*.changes` | The keys that a range of numbered versions has changed, for an export. Immutable, and dispensable |
//! | `manifest` | The shards of each state, and the start of the log |
//! | `log-end` | How much of the log was synced, which tells damage from an interrupted write |
//!
//! The changes that a shard lacks are also in memory, as *runs*. A *sweep* rewrites one shard after another, in
//! proportion to the growth of the log. That bounds the runs and the log, and so the time to reopen.
//!
//! A *generation* is one loaded state and everything that is committed on top of it.
//!
//! `journal/decisions/state-shards.md` has the alternatives and measurements.

mod bucket_cache;
mod change_file;
mod change_log;
mod commit;
mod config;
mod earlier_versions;
mod encoding;
mod export;
mod files;
mod load;
mod log;
mod log_record;
mod manifest;
mod partition;
mod recovery;
mod run;
mod shard_file;
mod snapshot;
mod store;
mod sweep;

pub use commit::Checkpoint;
pub use config::StateStoreConfig;
pub use encoding::{
    Entry, MAX_ENTRY_BYTES, apply_changes, compute_changes, decode_entries, encode_entries, merge_changes,
};
pub use export::StateExport;
pub use load::StateLoader;
pub use partition::split_into_shards;
pub use store::{Records, StateId, StateStore, StateStoreStatistics, StoredState};
