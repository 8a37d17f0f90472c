//! Brings a chain from its disk, which may be old or empty, to the live feed.

use std::time::Duration;

use interlane_execution::{ChainState, GenesisError};
use interlane_wire::base::GetBaseStatus;
use tracing::{info, warn};

use super::replay::ReplayError;
use super::{FinalizedBlock, Halt, Progress};
use crate::{ChainHandle, StorageError};

/// Pause after every source of a chain's state has failed.
const RECOVERY_RETRY_DELAY: Duration = Duration::from_millis(500);
/// See [`crate::Config::max_replay_duration`].
const OPERATOR_REPLAY_FACTOR: u32 = 8;
/// How often a replay's speed is checked within its time limit.
const REPLAY_CHECK_COUNT: u32 = 4;

impl ChainHandle {
    /// Builds block 0 from the allocation file. It blocks on the disk.
    fn build_genesis_state(&self) -> Result<ChainState, Halt> {
        let registry = self.node.get_registry();
        let (_, spec) = registry.find_chain(self.id()).ok_or(GenesisError::UnknownChain(self.id()))?;
        let allocation = (self.node.config.load_allocation)(spec).map_err(Halt::Allocation)?;
        Ok(ChainState::from_genesis(self.node.network.network_id(), &registry, self.id(), &allocation)?)
    }

    pub(super) async fn load_genesis_state(&self) -> Result<ChainState, Halt> {
        let handle = self.clone();
        self.node.runtime.run_blocking(move || handle.build_genesis_state()).await
    }

    /// Opens the history, and makes the stored state, or else the genesis, the finalized one.
    pub(super) async fn load_stored_state(&self) -> Result<(), Halt> {
        let _permit = self.node.recovery_permits.acquire().await;
        let genesis = self.load_genesis_state().await?;
        loop {
            let (handle, genesis) = (self.clone(), genesis.clone());
            match self.node.runtime.run_blocking(move || handle.read_stored_state(genesis)).await {
                Ok(block) => {
                    self.reset_state(block);
                    return Ok(());
                }
                Err(error) => warn!(chain = %self.id(), %error, "failed to load the stored state"),
            }
            self.node.runtime.sleep(RECOVERY_RETRY_DELAY).await;
        }
    }

    fn read_stored_state(&self, genesis: ChainState) -> Result<FinalizedBlock, StorageError> {
        let history = self.node.history.open_chain(*genesis.header(), genesis.compute_state_root())?;
        self.chain.history.get_or_init(|| history);
        let Some(stored) = self.node.store.read_state(self.index())? else {
            return Ok(FinalizedBlock::from_genesis(genesis));
        };
        stored.restore(&genesis)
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
    pub(super) async fn catch_up(&self) -> Result<(), Halt> {
        let (mut has_tried_snapshot, mut min_resume_height) = (false, 0);
        while let Some(mut start) = self.find_replay_start().await {
            start.resume_height = start.resume_height.max(std::mem::take(&mut min_resume_height));
            let permit = self.node.recovery_permits.acquire().await;
            let prefers_replay = start.state.header().number > 0 && (start.state.is_ledger() || !self.is_verifier());
            let limit = self.node.config.max_replay_duration * if prefers_replay { OPERATOR_REPLAY_FACTOR } else { 1 };
            let known_genesis = (start.state.header().number == 0).then(|| start.state.clone());
            let has_replay_failed = tokio::select! {
                biased;
                () = self.wait_for_slow_replay(limit), if !has_tried_snapshot => false,
                result = self.replay_blocks(start) => match result {
                    Ok(()) => break,
                    Err(ReplayError::Halt(halt)) => return Err(halt),
                    Err(error) => {
                        warn!(chain = %self.id(), %error, "failed to replay");
                        true
                    }
                },
            };
            let Some(current) = self.find_replay_start().await else { break };
            has_tried_snapshot = true;
            let is_complete = self.get_history().is_ok_and(|history| history.get_earliest_number() == 1);
            let genesis = match known_genesis {
                Some(genesis) => genesis,
                None => self.load_genesis_state().await?,
            };
            let has_loaded = self.load_snapshot(genesis, &current, has_replay_failed).await;
            drop(permit);
            if has_loaded && is_complete && self.node.config.retention.is_none() {
                self.chain.progress.write().backfill_start = Some(current);
            }
            if has_replay_failed && !has_loaded {
                self.node.runtime.sleep(RECOVERY_RETRY_DELAY).await;
                // An added rollup has no snapshot at first, and its resume height can be pruned although none of its
                // inputs is. The replay detects a missing input, so the unproved height is safe.
                let earliest = self.node.base_client.fetch(&GetBaseStatus, |status| Ok(status.earliest_height)).await;
                min_resume_height = earliest.map_or(0, |height| height.saturating_add(1));
            }
        }
        Ok(())
    }

    /// Rolls back to the finalized block and returns it, if that is before the live feed's window.
    async fn find_replay_start(&self) -> Option<FinalizedBlock> {
        let find_start = |progress: &Progress| {
            progress.records.front()?;
            Some((progress.finalized.clone()?, progress.inputs.start().number))
        };
        let (start, window_number) = self.chain.wait_until(find_start).await;
        let number = start.state.header().number;
        if number >= window_number {
            return None;
        }
        info!(chain = %self.id(), number, missing_count = window_number - number, "catching up");
        self.chain.progress.write().has_caught_up = false;
        self.roll_back(number);
        Some(start)
    }

    /// Returns once the replay, at its speed so far, would need more than `limit` to reach the base layer's head.
    ///
    /// The number of missing blocks does not tell, because a block can hold one transaction or thousands.
    async fn wait_for_slow_replay(&self, limit: Duration) {
        let count_missing_blocks = || {
            let progress = self.chain.progress.read();
            progress.inputs.get_confirmed_tip().number.saturating_sub(progress.get_tip_number())
        };
        let initial_count = count_missing_blocks();
        for remaining_checks in (0..REPLAY_CHECK_COUNT).rev() {
            self.node.runtime.sleep(limit / REPLAY_CHECK_COUNT).await;
            if count_missing_blocks() > initial_count * u64::from(remaining_checks) / u64::from(REPLAY_CHECK_COUNT) {
                return;
            }
        }
    }
}
