//! The settings of a rollup node.

use std::sync::Arc;
use std::time::Duration;

use interlane_archive::ArchiveReader;
use interlane_primitives::{ChainId, Genesis};
use interlane_rollup_state::AllocationLoader;

use crate::memory_limit::DEFAULT_STATE_MEMORY_BYTES;

/// A longer retention counts as this, which keeps the arithmetic of timestamps in range.
const MAX_RETENTION: Duration = Duration::from_secs(1_000 * 365 * 86_400);

/// The settings of a rollup node. Which chains it hosts, and in which role, follows from the registry.
#[derive(Clone)]
pub struct Config {
    pub genesis: Arc<Genesis>,
    pub load_allocation: AllocationLoader,
    /// Makes the node a read replica of these rollups, or of all if the list is empty.
    pub replicated_chains: Option<Vec<ChainId>>,
    /// Makes a read replica replay whatever history this archive has, where it would load a recent snapshot.
    pub archive: Option<ArchiveReader>,
    /// How long blocks and resolved messages are kept. `None` keeps them forever.
    pub retention: Option<Duration>,
    /// Memory for one chain's admitted and unfinalized transactions.
    pub pool_capacity_bytes: usize,
    /// Memory for the unchecked transactions that all saturated chains together hold for clients.
    pub deferred_capacity_bytes: usize,
    /// How long a transaction waits in the pool for a lower nonce, after its sender last advanced.
    pub gap_timeout: Duration,
    /// Memory for the states of all chains together. They are on the disk, and this is their cache.
    pub state_memory_bytes: usize,
    /// How long a replaced state stays readable, unless `retention` is shorter.
    pub state_retention: Duration,
    /// Time between writes of finalized state. A longer one merges more writes and replays more after a crash.
    pub checkpoint_interval: Duration,
    /// A node whose replay is estimated to take longer loads a snapshot, and restores the skipped history later.
    /// Clients rely on an operator's receipts, so one that still has its disk replays eight times as long.
    pub max_replay_duration: Duration,
}

impl Config {
    /// Returns the default settings.
    pub fn new(genesis: Arc<Genesis>, load_allocation: AllocationLoader) -> Self {
        // About 100,000 transactions per second, for one finality wait and a burst of 10 s. Only a backlog uses it.
        let buffered_seconds = genesis.parameters.finality_wait().as_secs().min(60) as usize + 16;
        let gap_timeout = Duration::from_secs(180) + 8 * genesis.parameters.finality_wait();
        Self {
            genesis,
            load_allocation,
            replicated_chains: None,
            archive: None,
            retention: None,
            pool_capacity_bytes: buffered_seconds * 64 * 1024 * 1024,
            deferred_capacity_bytes: (*DEFAULT_STATE_MEMORY_BYTES / 4).min(4 << 30),
            gap_timeout,
            state_memory_bytes: *DEFAULT_STATE_MEMORY_BYTES,
            state_retention: Duration::from_secs(3_600),
            checkpoint_interval: Duration::from_secs(2),
            max_replay_duration: Duration::from_secs(15),
        }
    }

    /// Returns how long a replaced state stays readable.
    pub(crate) fn get_state_retention(&self) -> Duration {
        self.state_retention.min(self.retention.unwrap_or(MAX_RETENTION))
    }
}
