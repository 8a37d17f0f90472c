//! Loads a chain's stored state, and shares the CPU between the chains that recover.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use interlane_history::ChainHistory;
use interlane_primitives::Height;
use interlane_rollup_state::FinalizedBlock;
use interlane_runtime::Instant;
use tokio::sync::{Semaphore, SemaphorePermit};
use tracing::{info, warn};

use super::{ChainDriver, Halt};
use crate::StorageError;
use crate::bulk_jobs::BulkJobs;
use crate::timing::MAX_CHAIN_LAG;
use crate::tracker::ChainTracker;

/// Pause after every source of a chain's state has failed.
pub(super) const RECOVERY_RETRY_DELAY: Duration = Duration::from_millis(500);
/// The pause after a failed load doubles up to this, because each attempt can fill the disk again.
const MAX_LOAD_RETRY_DELAY: Duration = Duration::from_secs(8);

/// Chains that write a whole state at one time. Each load is parallel, so more would only delay the first.
const MAX_LOADING_CHAINS: usize = 4;
/// Chains that replay old blocks or fetch a snapshot at one time.
const MAX_RECOVERING_CHAINS: usize = 16;
/// Pages of older blocks that are copied at one time.
const MAX_BLOCK_COPIES: usize = 4;

/// Bounds the recovery work of all chains of a process.
pub(crate) struct RecoveryLimits {
    load_permits: Semaphore,
    pub(super) recovery_permits: Semaphore,
    pub(super) copy_permits: Semaphore,
    /// Held by the one backfill that replays, and so uses the store's slot for a second state.
    pub(super) backfill_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Default for RecoveryLimits {
    fn default() -> Self {
        Self {
            load_permits: Semaphore::new(MAX_LOADING_CHAINS),
            recovery_permits: Semaphore::new(MAX_RECOVERING_CHAINS),
            copy_permits: Semaphore::new(MAX_BLOCK_COPIES),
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
    pub jobs: BulkJobs,
    chain: Arc<ChainTracker>,
    limits: Arc<RecoveryLimits>,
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

    /// Waits until the chain may build a whole state.
    pub async fn acquire_load_permit(&self) -> SemaphorePermit<'_> {
        self.limits.load_permits.acquire().await.expect("the semaphore is never closed")
    }
}

impl ChainDriver {
    pub(super) fn create_bulk_jobs(&self, recovery_start: Option<Instant>) -> BulkJobs {
        BulkJobs { runtime: self.node.runtime.clone(), chain: self.chain.clone(), recovery_start }
    }

    pub(super) fn start_recovery(&self) -> Recovery {
        Recovery {
            jobs: self.create_bulk_jobs(Some(self.node.runtime.now())),
            chain: self.chain.clone(),
            limits: self.limits.clone(),
            is_resume_height_rejected: AtomicBool::new(false),
        }
    }

    /// Opens the history, and makes the stored state, or else the genesis, the finalized one.
    pub(super) async fn load_stored_state(&self, recovery: &Recovery) -> Result<(), Halt> {
        let mut retry_delay = RECOVERY_RETRY_DELAY;
        loop {
            match self.open_stored_state(recovery).await {
                Ok(()) => return Ok(()),
                Err(error) if error.is_allocation_error() => return Err(Halt::Allocation(error)),
                Err(error) => warn!(chain = %self.chain.id(), %error, "failed to load the stored state"),
            }
            self.node.runtime.sleep(retry_delay).await;
            retry_delay = MAX_LOAD_RETRY_DELAY.min(2 * retry_delay);
        }
    }

    async fn open_stored_state(&self, recovery: &Recovery) -> Result<(), StorageError> {
        let (runtime, history, (header, state_root)) =
            (&self.node.runtime, self.history.clone(), self.chain.store().describe_genesis());
        let history = runtime.run_blocking(move || history.open_chain(header, state_root)).await?;
        self.chain.set_history(history.clone());
        if !self.chain.store().has_state() {
            self.create_stored_state(history.clone(), recovery).await?;
        }
        // A checkpoint can still be writing what the chain had finalized before the registry reassigned it.
        let (_guard, store) = (self.node.checkpoints.write_lock.lock().await, self.chain.store().clone());
        let block = runtime.run_blocking(move || store.read_checked_state(&history)).await?;
        let (number, state_root) = (block.state.header().number, block.state.compute_state_root());
        info!(chain = %self.chain.id(), number, %state_root, "opened the stored state");
        self.chain.reset_state(block);
        Ok(())
    }

    /// Migrates the state of an earlier release, or else stores a snapshot or the genesis.
    async fn create_stored_state(&self, history: ChainHistory, recovery: &Recovery) -> Result<(), StorageError> {
        let permit = recovery.acquire_load_permit().await;
        // A bulk job can run twice at once, which would double the disk space that a migration needs.
        let store = self.chain.store().clone();
        self.node.runtime.run_blocking(move || store.migrate_states(&history)).await?;
        drop(permit);
        if !self.chain.store().has_state() {
            // The priority depends on the chain's record, but the load does not.
            let first_record = self.chain.wait_until(|progress| progress.get_finalized_record().map(drop));
            self.node.runtime.timeout(MAX_CHAIN_LAG, first_record).await.ok();
            if self.is_replay_long() && self.import_first_snapshot(recovery).await {
                return Ok(());
            }
            let _permit = recovery.acquire_load_permit().await;
            let (loader, store) = (self.chain.store().clone(), self.chain.store().clone());
            let genesis = recovery.jobs.run_job(move || loader.load_genesis()).await?;
            self.node.runtime.run_blocking(move || store.create_state(&genesis)).await?;
        }
        Ok(())
    }
}
