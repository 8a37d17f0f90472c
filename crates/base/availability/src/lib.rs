//! The base layer's storage of batches and rollup snapshots, and its client.
//!
//! A node signs a manifest only after the batches are on its disk (`uploads`). It fetches every ordered batch that it
//! lacks (`repair`), and deletes only unpinned batches below the floor (`retention`). So each correct node
//! that has caught up can rebuild its rollups alone.

mod batch_store;
mod certified_snapshots;
mod client;
mod corruption;
mod gap;
mod history;
mod legacy_snapshots;
mod membership;
mod node;
mod progress;
mod repair;
mod retention;
mod server;
mod snapshot_pull;
mod unexpired_batches;
mod upload_quota;
mod uploads;

use std::sync::Arc;

pub use client::{FetchError, QuorumError, certify_batches, fetch_batches, find_assembling_leader};
use interlane_network::Network;
use interlane_primitives::Genesis;
use interlane_runtime::SCAN_INTERVAL;
use interlane_settlement::ConfigurationError;
pub use legacy_snapshots::{
    EXTRA_CHUNK_COUNT, ListedSnapshot, SnapshotListing, count_distinct_chunks, fetch_older_snapshot_listing,
    fetch_snapshot_chunk, fetch_snapshot_listing, find_max_chunk_count,
};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::node::StorageNode;

/// A storage node's local settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// How long batches are kept. Those above the network's floor, and those that a chain pins, are kept regardless. The
    /// default keeps everything.
    pub retention_ms: Option<u64>,
    /// Size of one file of batches, which is the unit of deletion.
    pub segment_size_bytes: u32,
    /// Pause after each pass of the scans of all batches and snapshots for corruption.
    pub scan_interval_ms: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self { retention_ms: None, segment_size_bytes: 32 << 20, scan_interval_ms: SCAN_INTERVAL.as_millis() as u64 }
    }
}

/// Why a storage node could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("invalid genesis: {0}")]
    Genesis(#[from] ConfigurationError),
    #[error("cannot open the batch storage: {0}")]
    Storage(#[from] std::io::Error),
}

/// A handle of a running storage node. The node runs until the process stops.
#[derive(Clone)]
pub struct Handle(Arc<StorageNode>);

impl Handle {
    /// Succeeds if the node holds the batches of all but the newest finalized blocks, has copied its group's unordered
    /// batches and snapshots since its start, and knows of no corrupt data. It takes uploads
    /// regardless, once it knows the head.
    pub fn get_readiness(&self) -> Result<(), String> {
        self.0.get_readiness()
    }

    /// Succeeds if the registry names the node's key in a storage group. Otherwise the node is idle.
    pub fn check_membership(&self) -> Result<(), String> {
        match self.0.groups.lock().is_empty() {
            true => Err(format!("key {} is in no storage group of the registry", self.0.network.node_id())),
            false => Ok(()),
        }
    }
}

/// Starts a storage node for every group that lists the key of `network`, now or after a later change.
pub fn start(network: &Network, genesis: Arc<Genesis>, config: Config) -> Result<Handle, StartError> {
    let (writes, write_receiver) = mpsc::channel(uploads::QUEUE_CAPACITY);
    let node = Arc::new(StorageNode::open(network, &genesis, config, writes)?);
    server::register_handlers(&node);
    let runtime = network.runtime();
    runtime.spawn(uploads::write_batches(node.clone(), write_receiver));
    runtime.spawn(repair::repair_batches(node.clone()));
    runtime.spawn(membership::signal_readiness(node.clone()));
    runtime.spawn(gap::fill_gap(node.clone()));
    runtime.spawn(history::follow_history(node.clone()));
    runtime.spawn(history::signal_snapshots(node.clone()));
    runtime.spawn(retention::follow_floor(node.clone()));
    runtime.spawn(unexpired_batches::restore_unexpired_batches(node.clone()));
    runtime.spawn(legacy_snapshots::repair_snapshots(node.clone()));
    interlane_snapshot::serve_snapshots(network, node.certified.clone());
    runtime.spawn(certified_snapshots::maintain_snapshots(node.clone()));
    corruption::start_scans(&node);
    runtime.spawn(corruption::replace_corrupt_data(node.clone()));
    runtime.spawn(retention::maintain_segments(node.clone()));
    Ok(Handle(node))
}
