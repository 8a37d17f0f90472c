//! Owns a rollup node's pending transactions, from a client's bytes until their nonce is finalized.
//!
//! 1. `admission` recovers a transaction's sender, checks it, and adds it to its chain's `pool`.
//! 2. The `log` syncs it to the disk before the client gets its hash, and admits it again after a restart.
//! 3. `submission` sends it to the chain's batcher, as fast as the `window` allows, and again if it is not ordered.
//! 4. The node reports each executed and finalized block to the [`ChainPool`], which then forgets it.
//!
//! For a client with a backlog, `overload` defers or refuses transactions before step 1.
//!
//! The crate sees the node only through [`NodeSource`] and [`ChainSource`]. A state can be on the disk, so none is read
//! under a pool's lock.

mod admission;
mod batcher_latency;
mod chain;
mod client;
mod context;
mod empty_blocks;
mod error;
mod forwarding;
mod generations;
mod log;
mod ordering;
mod overload;
mod pool;
mod price;
mod service;
mod source;
mod submission;
#[cfg(test)]
mod test_node;
mod window;

pub use chain::ChainPool;
pub use client::{ClientId, SubmitOptions};
pub use context::Config;
pub use error::{AdmissionError, NotReady, Overload};
pub use log::TransactionLog;
pub use pool::{DropCause, DroppedTransaction};
pub use price::FeeQuote;
pub use service::Mempool;
pub use source::{ChainSource, NodeSource};
pub use window::{CapacityEstimator, ChainLoad, compute_work};
