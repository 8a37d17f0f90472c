//! Commonware's runtime and peer-to-peer traits, implemented on the node's own runtime and network.
//!
//! Consensus therefore shares the node's port and threads, and sees every fault that a simulation injects.

mod archive;
mod certificate_gossip;
mod clock;
mod context;
mod inbox;
mod memory_directory;
mod outbound;
mod storage;
mod transport;
mod vote_queue;
mod write_ahead_log;

pub(crate) use archive::MarshalArchive;
pub(crate) use context::Context;
pub(crate) use inbox::Inbox;
pub(crate) use outbound::Outbound;
pub(crate) use storage::{BlobStore, MARSHAL_PARTITION_PREFIX, format_journal_partition};
pub use storage::{LOG_DIRECTORY, set_log_aside};
pub(crate) use transport::{Transport, VoteObservers};
pub(crate) use vote_queue::VoteQueue;
