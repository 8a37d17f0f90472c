//! The settings and resources that the pools of one process share.

use std::sync::Arc;
use std::time::Duration;

use interlane_network::Network;
use interlane_primitives::Genesis;
use interlane_runtime::Runtime;
use parking_lot::RwLock;

use crate::NodeSource;
use crate::admission::SmallQueues;
use crate::overload::{DeferredMemory, FinalizedFilter};
use crate::pool::SharedPoolState;
use crate::submission::SubmissionQueue;

/// The settings of a [`crate::Mempool`].
#[derive(Clone)]
pub struct Config {
    pub genesis: Arc<Genesis>,
    /// A read replica submits to a chain's nodes instead of its batchers.
    pub is_replica: bool,
    /// Memory for one chain's admitted and unfinalized transactions.
    pub pool_capacity_bytes: usize,
    /// Memory for the unchecked transactions of all chains.
    pub deferred_capacity_bytes: usize,
    /// How long a transaction waits in the pool for a lower nonce, after its sender last advanced.
    pub gap_timeout: Duration,
}

pub(crate) struct Context {
    pub runtime: Runtime,
    pub network: Network,
    pub config: Config,
    pub source: Arc<dyn NodeSource>,
    pub small_queues: Arc<SmallQueues>,
    pub submissions: SubmissionQueue,
    pub deferred_memory: Arc<DeferredMemory>,
    pub finalized_filter: RwLock<FinalizedFilter>,
    pub shared_pool_state: Arc<SharedPoolState>,
}

impl Context {
    pub fn get_block_time(&self) -> Duration {
        self.config.genesis.parameters.block_time()
    }

    /// Returns how long a batcher has to get a transaction ordered.
    pub fn compute_resubmit_timeout(&self) -> Duration {
        Duration::from_millis(750) + 3 * (self.get_block_time() + self.source.get_registry().get_round_trip())
    }
}
