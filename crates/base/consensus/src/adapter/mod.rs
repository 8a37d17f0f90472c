//! Commonware's runtime and peer-to-peer traits, implemented on the node's own runtime and network.
//!
//! Consensus therefore shares the node's port and threads, and sees every fault that a simulation injects.

mod archive;
mod clock;
mod context;
mod memory_directory;
mod storage;
mod transport;
mod write_ahead_log;

pub(crate) use archive::MarshalArchive;
pub(crate) use context::Context;
pub(crate) use storage::{BlobStore, JOURNAL_PARTITION, MARSHAL_PARTITION_PREFIX};
pub use storage::{LOG_DIRECTORY, set_log_aside};
pub(crate) use transport::{Channel, Inbound, Transport};
