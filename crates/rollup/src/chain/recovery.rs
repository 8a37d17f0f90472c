//! Brings a chain from its disk, which may be old or empty, to the live feed.

use std::time::Duration;

use interlane_execution::{ChainState, GenesisError};
use interlane_runtime::{Instant, Priority};
use interlane_wire::base::GetBaseStatus;
use tracing::{info, warn};

use super::replay::{FeedPosition, Replay, ReplayError};
use super::{FinalizedBlock, Halt, MAX_CHAIN_LAG, Progress};
use crate::snapshot::SnapshotImport;
use crate::{ChainHandle, StorageError};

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

/// One passage from an old state to the live feed.
pub(crate) struct Recovery {
    started_at: Instant,
}

impl Recovery {
    pub fn new(started_at: Instant) -> Self {
        Self { started_at }
    }
}

/// Returns whether live execution can continue after block `number`.
fn is_near_head(progress: &Progress, number: u64) -> bool {
    let finalized_input_number = progress.records.front().map_or(0, |record| record.chain.record.input.number);
    number >= progress.inputs.start().number && number + MAX_LIVE_BACKLOG >= finalized_input_number
}

impl ChainHandle {
    /// Builds block 0 from the allocation file. It blocks on the disk.
    pub(crate) fn build_genesis_state(&self) -> Result<ChainState, Halt> {
        let registry = self.node.get_registry();
        let (_, spec) = registry.find_chain(self.id()).ok_or(GenesisError::UnknownChain(self.id()))?;
        let allocation = (self.node.config.load_allocation)(spec).map_err(Halt::Allocation)?;
        let (network_id, budget) = (self.node.network.network_id(), Some(self.node.state_budget.clone()));
        Ok(ChainState::from_genesis_with_budget(network_id, &registry, self.id(), &allocation, budget)?)
    }

    pub(super) async fn load_genesis_state(&self, priority: Priority) -> Result<ChainState, Halt> {
        let handle = self.clone();
        self.node.runtime.run_bulk_job(priority, move || handle.build_genesis_state()).await
    }

    /// Returns the priority of work on the chain's whole state or history, for which no client is waiting.
    pub(super) fn get_bulk_priority(&self) -> Priority {
        let is_new = self.chain.progress.read().get_committed_number() < MIN_BACKGROUND_BLOCKS;
        if is_new { Priority::Normal } else { Priority::Background }
    }

    /// A recovery yields to live work while the chain's other nodes keep committing its blocks.
    pub(crate) fn get_recovery_priority(&self, recovery: &Recovery) -> Priority {
        let now = self.node.runtime.now();
        let is_stalled = {
            let progress = self.chain.progress.read();
            progress
                .get_arrival_after(progress.get_committed_number())
                .is_some_and(|arrival| now > arrival.max(recovery.started_at) + MAX_CHAIN_LAG)
        };
        if is_stalled || now > recovery.started_at + MAX_BACKGROUND_DURATION {
            return Priority::Normal;
        }
        self.get_bulk_priority()
    }

    /// Opens the history, and makes the stored state, or else the genesis, the finalized one.
    pub(super) async fn load_stored_state(&self, recovery: &Recovery) -> Result<(), Halt> {
        // The priority depends on the chain's record, but the load does not.
        let first_record = self.chain.wait_until(|progress| progress.records.front().map(drop));
        self.node.runtime.timeout(MAX_CHAIN_LAG, first_record).await.ok();
        let _permit = self.node.load_permits.acquire().await;
        loop {
            let genesis = self.load_genesis_state(self.get_recovery_priority(recovery)).await?;
            match self.read_stored_state(genesis, self.get_recovery_priority(recovery)).await {
                Ok(block) => {
                    self.reset_state(block);
                    return Ok(());
                }
                Err(error) => warn!(chain = %self.id(), %error, "failed to load the stored state"),
            }
            self.node.runtime.sleep(RECOVERY_RETRY_DELAY).await;
        }
    }

    async fn read_stored_state(&self, genesis: ChainState, priority: Priority) -> Result<FinalizedBlock, StorageError> {
        let (node, header, state_root) = (self.node.clone(), *genesis.header(), genesis.compute_state_root());
        let history = self.node.runtime.run_blocking(move || node.history.open_chain(header, state_root)).await?;
        self.chain.history.get_or_init(|| history);
        let (node, index) = (self.node.clone(), self.index());
        self.node.runtime.run_bulk_job(priority, move || node.store.restore_state(index, genesis)).await
    }

    /// Replaces everything that the node has executed by `block`, which is on the disk.
    pub(crate) fn reset_state(&self, block: FinalizedBlock) {
        let number = block.state.header().number;
        self.chain.update_progress(|progress| {
            progress.pending.clear();
            progress.unpersisted.clear();
            progress.finalized = Some(block);
        });
        self.chain.finalized_number.send_replace(number);
        self.chain.commitment_changed.notify_waiters();
    }

    /// Returns once the chain's next input is in the live feed's window.
    pub(super) async fn catch_up(&self, recovery: Recovery) -> Result<(), Halt> {
        let (mut has_tried_snapshot, mut min_resume_height, mut missing_since) = (false, 0, None);
        while let Some(mut start) = self.find_replay_start().await {
            let number = start.state.header().number;
            info!(chain = %self.id(), number, missing_count = self.count_missing_blocks(), "catching up");
            start.resume_height = start.resume_height.max(std::mem::take(&mut min_resume_height));
            let permit = self.node.recovery_permits.acquire().await;
            let prefers_replay = number > 0 && (start.state.is_ledger() || !self.is_verifier());
            let limit = self.node.config.max_replay_duration * if prefers_replay { OPERATOR_REPLAY_FACTOR } else { 1 };
            let failure = tokio::select! {
                biased;
                () = self.wait_for_slow_replay(limit), if !has_tried_snapshot => None,
                result = self.replay_blocks(start, &recovery) => match result {
                    Ok(()) => break,
                    Err(ReplayError::Halt(halt)) => return Err(halt),
                    Err(error) => {
                        warn!(chain = %self.id(), %error, "failed to replay");
                        Some(error)
                    }
                },
            };
            let Some(current) = self.find_replay_start().await else { break };
            has_tried_snapshot = true;
            let now = self.node.runtime.now();
            let is_in_window = current.state.header().number >= self.chain.progress.read().inputs.start().number;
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
            let is_complete = self.get_history().is_ok_and(|history| history.get_earliest_number() == 1);
            let has_loaded = self.load_snapshot(&mut import, is_last_resort).await?;
            if has_loaded && is_complete && self.node.config.retention.is_none() {
                self.chain.progress.write().backfill_start = Some(current);
            }
            return Ok(has_loaded);
        }
        // Building the genesis can be most of an import's work, so the chain gives up its own.
        self.chain.progress.write().finalized = None;
        import.genesis = Some(current.state);
        if self.load_snapshot(&mut import, is_last_resort).await? {
            return Ok(true);
        }
        match import.genesis {
            Some(state) => self.reset_state(FinalizedBlock { state, commit_height, resume_height }),
            None => self.load_stored_state(recovery).await?,
        }
        Ok(false)
    }

    /// Executes and finalizes the blocks after `start`, until live execution can take over.
    async fn replay_blocks(&self, start: FinalizedBlock, recovery: &Recovery) -> Result<(), ReplayError> {
        // The replay reads on until the live feed's first commitment, so that each earlier block gets its own.
        let required_number =
            self.chain.progress.read().unchecked.front().map_or(0, |oldest| oldest.commitment.block_number);
        let is_end = |FeedPosition { input, committed_number }| {
            committed_number >= required_number && is_near_head(&self.chain.progress.read(), input.number)
        };
        let mut replay = Replay::start(self, start).await?;
        while let Some(span) = replay.execute_next_span(self.get_recovery_priority(recovery), is_end).await? {
            span.blocks.into_iter().for_each(|block| self.push_block(block));
            for (commitment, height) in span.commitments {
                let committed = self.chain.progress.read().find_committed_state(&commitment).cloned();
                if let Some(committed) = committed {
                    let block = self.chain.progress.read().get_pending_block(commitment.block_number).cloned();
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
        let find_start = |progress: &Progress| progress.records.front().and(progress.finalized.clone());
        let start = self.chain.wait_until(find_start).await;
        let number = start.state.header().number;
        if is_near_head(&self.chain.progress.read(), number) {
            return None;
        }
        self.chain.progress.write().has_caught_up = false;
        self.roll_back(number);
        Some(start)
    }

    fn count_missing_blocks(&self) -> u64 {
        let progress = self.chain.progress.read();
        progress.inputs.get_confirmed_tip().number.saturating_sub(progress.get_tip_number())
    }

    /// Returns once a snapshot is expected to be faster than the rest of the replay.
    async fn wait_for_slow_replay(&self, limit: Duration) {
        let missing_count = self.count_missing_blocks();
        let is_long = BUSY_BLOCK_REPLAY_DURATION.mul_f64(missing_count as f64) > limit;
        // A snapshot holds only what the history has written, so it costs less than a replay of most of that history.
        if is_long && missing_count > self.chain.progress.read().get_tip_number() {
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
