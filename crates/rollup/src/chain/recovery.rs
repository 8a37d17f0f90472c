//! Loads a chain's stored state, and shares the CPU between the chains that recover.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use interlane_execution::ChainState;
use interlane_primitives::Height;
use interlane_runtime::{Instant, Priority, Runtime};
use tokio::sync::{Semaphore, SemaphorePermit};
use tracing::warn;

use super::{ChainDriver, ChainTracker, FinalizedBlock, Halt, MAX_CHAIN_LAG};
use crate::StorageError;

/// Pause after every source of a chain's state has failed.
pub(super) const RECOVERY_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A chain with fewer committed blocks is new, and nothing is gained by delaying the work on it.
const MIN_BACKGROUND_BLOCKS: u64 = 128;
/// A recovery continues at normal priority after this time, so that it also ends on a machine that is never idle.
const MAX_BACKGROUND_DURATION: Duration = Duration::from_secs(20);

/// Chains that load their stored state at one time. Each load is parallel, so more would only delay the first.
const MAX_LOADING_CHAINS: usize = 4;
/// Chains that replay old blocks or fetch a snapshot at one time.
const MAX_RECOVERING_CHAINS: usize = 16;

/// Bounds the recovery work of all chains of a process.
pub(crate) struct RecoveryLimits {
    load_permits: Semaphore,
    pub(super) recovery_permits: Semaphore,
    pub(super) backfill_lock: tokio::sync::Mutex<()>,
}

impl Default for RecoveryLimits {
    fn default() -> Self {
        Self {
            load_permits: Semaphore::new(MAX_LOADING_CHAINS),
            recovery_permits: Semaphore::new(MAX_RECOVERING_CHAINS),
            backfill_lock: Default::default(),
        }
    }
}

impl RecoveryLimits {
    /// Returns whether any chain is loading its state or catching up.
    pub(super) fn is_recovering(&self) -> bool {
        self.load_permits.available_permits() < MAX_LOADING_CHAINS
            || self.recovery_permits.available_permits() < MAX_RECOVERING_CHAINS
    }
}

/// The CPU priority and the permits of one catch-up from an old state to the live feed.
pub(crate) struct Recovery {
    runtime: Runtime,
    chain: Arc<ChainTracker>,
    limits: Arc<RecoveryLimits>,
    started_at: Instant,
    is_resume_height_rejected: AtomicBool,
}

impl Recovery {
    /// Returns the base height from which to replay after `block`. Its own resume height can come from a snapshot, where
    /// nothing proves it. The anchor of its last input is proved, but can be much older.
    pub fn get_resume_height(&self, block: &FinalizedBlock) -> Height {
        let proved_height = block.state.header().input_cursor().anchor.height + 1;
        if self.is_resume_height_rejected.load(Ordering::Relaxed) {
            return proved_height;
        }
        block.resume_height.min(self.chain.read_progress().finalized_height() + 1).max(proved_height)
    }

    /// Records that an input is below the finalized block's resume height.
    pub fn reject_resume_height(&self) {
        self.is_resume_height_rejected.store(true, Ordering::Relaxed);
    }

    /// A recovery yields to live work while the chain's other nodes keep committing its blocks.
    pub fn get_priority(&self) -> Priority {
        let now = self.runtime.now();
        let is_stalled = {
            let progress = self.chain.read_progress();
            progress
                .get_arrival_after(progress.get_committed_number())
                .is_some_and(|arrival| now > arrival.max(self.started_at) + MAX_CHAIN_LAG)
        };
        if is_stalled || now > self.started_at + MAX_BACKGROUND_DURATION {
            return Priority::Normal;
        }
        get_bulk_priority(&self.chain)
    }

    /// Waits until the chain may build a whole state.
    pub async fn acquire_load_permit(&self) -> SemaphorePermit<'_> {
        self.limits.load_permits.acquire().await.expect("the semaphore is never closed")
    }
}

/// Returns the priority of work on the whole state or history of `chain`, for which no client is waiting.
pub(super) fn get_bulk_priority(chain: &ChainTracker) -> Priority {
    let is_new = chain.read_progress().get_committed_number() < MIN_BACKGROUND_BLOCKS;
    if is_new { Priority::Normal } else { Priority::Background }
}

impl ChainDriver {
    pub(super) async fn load_genesis_state(&self, priority: Priority) -> Result<ChainState, Halt> {
        let chain = self.chain.clone();
        self.node.runtime.run_bulk_job(priority, move || chain.build_genesis_state()).await
    }

    pub(super) fn start_recovery(&self) -> Recovery {
        let runtime = self.node.runtime.clone();
        Recovery {
            started_at: runtime.now(),
            runtime,
            chain: self.chain.clone(),
            limits: self.limits.clone(),
            is_resume_height_rejected: AtomicBool::new(false),
        }
    }

    /// Opens the history, and makes the stored state, or else the genesis, the finalized one.
    pub(super) async fn load_stored_state(&self, recovery: &Recovery) -> Result<(), Halt> {
        // The priority depends on the chain's record, but the load does not.
        let first_record = self.chain.wait_until(|progress| progress.get_finalized_record().map(drop));
        self.node.runtime.timeout(MAX_CHAIN_LAG, first_record).await.ok();
        let _permit = recovery.acquire_load_permit().await;
        loop {
            let genesis = self.load_genesis_state(recovery.get_priority()).await?;
            match self.read_stored_state(genesis, recovery.get_priority()).await {
                Ok(block) => {
                    self.chain.reset_state(block);
                    return Ok(());
                }
                Err(error) => warn!(chain = %self.chain.id(), %error, "failed to load the stored state"),
            }
            self.node.runtime.sleep(RECOVERY_RETRY_DELAY).await;
        }
    }

    async fn read_stored_state(&self, genesis: ChainState, priority: Priority) -> Result<FinalizedBlock, StorageError> {
        let (history, header, state_root) = (self.history.clone(), *genesis.header(), genesis.compute_state_root());
        let history = self.node.runtime.run_blocking(move || history.open_chain(header, state_root)).await?;
        self.chain.set_history(history.clone());
        let (store, index) = (self.store.clone(), self.chain.index());
        self.node.runtime.run_bulk_job(priority, move || store.restore_state(index, genesis, &history)).await
    }
}
