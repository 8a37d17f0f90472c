//! The finalized past of every chain that one process hosts: blocks, receipts, their indexes, and outbox queues.
//!
//! [`ChainHistory::append`] only touches memory, so it can sit on the latency path. [`History::sync`] then writes
//! everything new, for all chains at once:
//!
//! | Data | Location |
//! |---|---|
//! | Receipts and transactions | one compressed record for each block, in a segment log |
//! | Hashes, wallets, log addresses and topics | immutable sorted runs that map each to its blocks |
//! | Headers, outbox entries and nodes, and the list of runs | the key-value store, in one atomic batch |
//!
//! [`StateHistory`] holds the values that blocks have overwritten, for a period of its own.

mod backfill;
mod block_codec;
mod chain;
mod error;
mod hashed_receipts;
mod index;
mod outbox;
mod past_state;
mod process;
mod retention;
mod steps;
mod tables;

pub use backfill::{CopiedBlock, EncodedBlock, ReplayedBlock};
pub use block_codec::encode_receipts;
pub use chain::{BlockCommitment, ChainHistory, FinalizedHeader};
pub use error::HistoryError;
pub use hashed_receipts::HashedReceipts;
pub use index::Term;
pub use outbox::{EarlierEntries, EntryPage, OutboxProof, QueueSnapshot, ReleaseNodes};
pub use past_state::{MAX_PAST_READS, PastReader, StateHistory};
pub use process::History;
pub use steps::{Step, StepKind, iter_steps};
