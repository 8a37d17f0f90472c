//! Brings a chain from its disk, which may be old or empty, to the live feed.

use std::sync::Arc;
use std::time::Duration;

use interlane_execution::ChainState;
use interlane_runtime::{Instant, Priority, Runtime};
use interlane_wire::base::GetBaseStatus;
use tokio::sync::{Semaphore, SemaphorePermit};
use tracing::{info, warn};

use super::replay::{FeedPosition, Replay, ReplayError};
use super::{ChainDriver, ChainTracker, FinalizedBlock, Halt, MAX_CHAIN_LAG, Progress};
use crate::StorageError;
use crate::snapshot::SnapshotImport;

/// Pause after every source of a chain's state has failed.
const RECOVERY_RETRY_DELAY: Duration = Duration::from_millis(500);
/// See [`crate::Config::max_replay_duration`].
const OPERATOR_REPLAY_FACTOR: u32 = 8;
/// How often a replay's speed is checked.
const REPLAY_CHECK_COUNT: u32 = 4;
/// The time to replay a block of a busy chain, which holds a few hundred transactions.
const BUSY_BLOCK_REPLAY_DURATION: Duration = Duration::from_millis(20);
/// Live execution, which takes one block at a time at normal priority, starts at most this many finalized blocks behind.
const MAX_LIVE_BACKLOG: u64 = 16;
/// Batches that stay missing for this long are assumed to be lost, and not only unreachable.
const MISSING_BATCH_TIMEOUT: Duration = Duration::from_secs(30);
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
    recovery_permits: Semaphore,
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
}

impl Recovery {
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

/// Returns whether live execution can continue after block `number`.
fn is_near_head(progress: &Progress, number: u64) -> bool {
    let finalized_input_number = progress.get_finalized_record().map_or(0, |record| record.chain.record.input.number);
    number >= progress.inputs().start().number && number + MAX_LIVE_BACKLOG >= finalized_input_number
}

impl ChainDriver {
    pub(super) async fn load_genesis_state(&self, priority: Priority) -> Result<ChainState, Halt> {
        let chain = self.chain.clone();
        self.node.runtime.run_bulk_job(priority, move || chain.build_genesis_state()).await
    }

    pub(super) fn start_recovery(&self) -> Recovery {
        let runtime = self.node.runtime.clone();
        Recovery { started_at: runtime.now(), runtime, chain: self.chain.clone(), limits: self.limits.clone() }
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
        self.chain.set_history(history);
        let (store, index) = (self.store.clone(), self.chain.index());
        self.node.runtime.run_bulk_job(priority, move || store.restore_state(index, genesis)).await
    }

    /// Returns once the chain's next input is in the live feed's window.
    pub(super) async fn catch_up(self: &Arc<Self>, recovery: Recovery) -> Result<(), Halt> {
        let (mut has_tried_snapshot, mut min_resume_height, mut missing_since) = (false, 0, None);
        while let Some(mut start) = self.find_replay_start().await {
            let number = start.state.header().number;
            info!(chain = %self.chain.id(), number, missing_count = self.count_missing_blocks(), "catching up");
            start.resume_height = start.resume_height.max(std::mem::take(&mut min_resume_height));
            let permit = self.limits.recovery_permits.acquire().await;
            let prefers_replay = number > 0 && (start.state.is_ledger() || !self.chain.is_verifier());
            let limit = self.node.config.max_replay_duration * if prefers_replay { OPERATOR_REPLAY_FACTOR } else { 1 };
            let failure = tokio::select! {
                biased;
                () = self.wait_for_slow_replay(limit), if !has_tried_snapshot => None,
                result = self.replay_blocks(start, &recovery) => match result {
                    Ok(()) => break,
                    Err(ReplayError::Halt(halt)) => return Err(halt),
                    Err(error) => {
                        warn!(chain = %self.chain.id(), %error, "failed to replay");
                        Some(error)
                    }
                },
            };
            let Some(current) = self.find_replay_start().await else { break };
            has_tried_snapshot = true;
            let now = self.node.runtime.now();
            let is_in_window = current.state.header().number >= self.chain.read_progress().inputs().start().number;
            let is_last_resort = !is_in_window
                && failure.as_ref().is_some_and(|error| match error {
                    ReplayError::MissingBatch(_) => now > *missing_since.get_or_insert(now) + MISSING_BATCH_TIMEOUT,
                    _ => true,
                });
            let has_loaded = self.replace_by_snapshot(current, is_last_resort, &recovery).await?;
            drop(permit);
            if failure.is_some() && !has_loaded {
                if is_in_window {
                    break;
                }
                self.node.runtime.sleep(RECOVERY_RETRY_DELAY).await;
                // An added rollup has no snapshot at first, and its resume height can be pruned although none of its
                // inputs is. The replay detects a missing input, so the unproved height is safe.
                let earliest = self.node.base_client.fetch(&GetBaseStatus, |status| Ok(status.earliest_height)).await;
                min_resume_height = earliest.map_or(0, |height| height.saturating_add(1));
            }
        }
        Ok(())
    }

    /// Returns whether a snapshot has replaced `current`.
    async fn replace_by_snapshot(
        &self,
        current: FinalizedBlock,
        is_last_resort: bool,
        recovery: &Recovery,
    ) -> Result<bool, Halt> {
        let FinalizedBlock { commit_height, resume_height, .. } = current;
        let number = current.state.header().number;
        let mut import = SnapshotImport { number, resume_height, genesis: None, recovery };
        if number > 0 {
            let is_complete = self.chain.get_history().is_ok_and(|history| history.get_earliest_number() == 1);
            let has_loaded = self.snapshots.load_snapshot(&mut import, is_last_resort).await?;
            if has_loaded && is_complete && self.node.config.retention.is_none() {
                *self.backfill_start.lock() = Some(current);
            }
            return Ok(has_loaded);
        }
        // Building the genesis can be most of an import's work, so the chain gives up its own.
        self.chain.update_progress(|progress| progress.reset_state(None));
        import.genesis = Some(current.state);
        if self.snapshots.load_snapshot(&mut import, is_last_resort).await? {
            return Ok(true);
        }
        match import.genesis {
            Some(state) => self.chain.reset_state(FinalizedBlock { state, commit_height, resume_height }),
            None => self.load_stored_state(recovery).await?,
        }
        Ok(false)
    }

    /// Executes and finalizes the blocks after `start`, until live execution can take over.
    async fn replay_blocks(self: &Arc<Self>, start: FinalizedBlock, recovery: &Recovery) -> Result<(), ReplayError> {
        // The replay reads on until the live feed's first commitment, so that each earlier block gets its own.
        let required_number =
            self.chain.read_progress().get_oldest_unchecked().map_or(0, |oldest| oldest.commitment.block_number);
        let is_end = |FeedPosition { input, committed_number }| {
            committed_number >= required_number && is_near_head(&self.chain.read_progress(), input.number)
        };
        let mut replay = Replay::start(self, start).await?;
        while let Some(span) = replay.execute_next_span(recovery.get_priority(), is_end).await? {
            span.blocks.into_iter().for_each(|block| self.push_block(block));
            for (commitment, height) in span.commitments {
                let committed = self.chain.read_progress().find_committed_state(&commitment).cloned();
                if let Some(committed) = committed {
                    let block = self.chain.read_progress().get_pending_block(commitment.block_number).cloned();
                    self.hash_blocks(Vec::from_iter(block)).await;
                    self.finalize_state(committed, commitment, height)?;
                }
            }
            self.wait_for_disk().await;
        }
        Ok(())
    }

    /// Rolls back to the finalized block and returns it, unless live execution can continue from it.
    async fn find_replay_start(&self) -> Option<FinalizedBlock> {
        let find_start = |progress: &Progress| progress.get_finalized_record().and(progress.finalized().cloned());
        let start = self.chain.wait_until(find_start).await;
        let number = start.state.header().number;
        if is_near_head(&self.chain.read_progress(), number) {
            return None;
        }
        self.chain.update_progress(Progress::start_recovery);
        self.roll_back(number);
        Some(start)
    }

    fn count_missing_blocks(&self) -> u64 {
        let progress = self.chain.read_progress();
        progress.inputs().get_confirmed_tip().number.saturating_sub(progress.get_tip_number())
    }

    /// Returns once a snapshot is expected to be faster than the rest of the replay.
    async fn wait_for_slow_replay(&self, limit: Duration) {
        let missing_count = self.count_missing_blocks();
        let is_long = BUSY_BLOCK_REPLAY_DURATION.mul_f64(missing_count as f64) > limit;
        // A snapshot holds only what the history has written, so it costs less than a replay of most of that history.
        if is_long && missing_count > self.chain.read_progress().get_tip_number() {
            return;
        }
        // A block can hold one transaction or thousands, so the replay's own speed decides. A short replay gets the
        // whole limit, because its start competes with the loading of the other chains.
        let interval = if is_long { limit / REPLAY_CHECK_COUNT } else { limit };
        for remaining_checks in (0..REPLAY_CHECK_COUNT).rev() {
            self.node.runtime.sleep(interval).await;
            if self.count_missing_blocks() > missing_count * u64::from(remaining_checks) / u64::from(REPLAY_CHECK_COUNT)
            {
                return;
            }
        }
    }
}
