//! Snapshots of a chain, of any size.
//!
//! A [`Manifest`] has the block's header and channels, and the hashes of subtrees that cover the state. A finalized
//! commitment verifies it, and it verifies each other part alone:
//!
//! | Part | Verified by |
//! |---|---|
//! | The entries of one subtree, or their changes since an earlier block | The subtree's hash |
//! | Contract code | The hash in a state entry |
//! | Consecutive entries of a queue, with their releases | The peaks of the queue and of the release log |
//! | The block's receipts | Its header |
//!
//! Every transfer is a request of the node that needs the part, to any node that may have it. So nothing unverified is
//! stored, and a faulty source costs only time. A rollup node serves an [`Export`], and loads through an [`Import`]. A
//! storage node keeps a [`SnapshotStore`]. `journal/decisions/certified-snapshots.md` has the alternatives.

mod download;
mod error;
mod export;
mod import;
mod manifest;
mod parts;
mod queue_chunk;
mod server;
mod sources;
mod store;

pub use download::{ProvedManifest, SnapshotItem, download_snapshot, fetch_manifests, fetch_proved_manifests};
pub use error::SnapshotError;
pub use export::Export;
pub use import::{Import, LoadedSnapshot};
pub use manifest::{MAX_CHUNK_ENTRIES, Manifest, QueueStarts, StateChunk, VerifiedManifest, find_credible_start};
pub use parts::{verify_codes, verify_receipts, verify_state_chunk};
pub use queue_chunk::{QueueChunk, encode_queue_chunk, verify_queue_chunk};
pub use server::{SnapshotProvider, serve_snapshots};
pub use sources::Sources;
pub use store::{ChainTarget, SnapshotStore, StoreConfig, Target};
