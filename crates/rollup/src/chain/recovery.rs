//! Brings a chain from its disk, which may be old or empty, to the live feed.

use std::time::Duration;

use interlane_execution::{ChainState, GenesisError};
use tracing::{info, warn};

use super::replay::ReplayError;
use super::{FinalizedBlock, Halt};
use crate::{ChainHandle, StorageError};

/// Pause after every source of a chain's state has failed.
const RECOVERY_RETRY_DELAY: Duration = Duration::from_millis(500);

impl ChainHandle {
    /// Builds block 0 from the allocation file. It blocks on the disk.
    fn build_genesis_state(&self) -> Result<ChainState, Halt> {
        let registry = self.node.get_registry();
        let (_, spec) = registry.find_chain(self.id()).ok_or(GenesisError::UnknownChain(self.id()))?;
        let allocation = (self.node.config.load_allocation)(spec).map_err(Halt::Allocation)?;
        Ok(ChainState::from_genesis(self.node.network.network_id(), &registry, self.id(), &allocation)?)
    }

    async fn load_genesis_state(&self) -> Result<ChainState, Halt> {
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
            return Ok(FinalizedBlock { state: genesis, commit_height: 0, resume_height: 1 });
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
        let (mut has_replay_failed, mut has_loaded_snapshot) = (false, false);
        loop {
            let (start, missing_count) = self
                .chain
                .wait_until(|progress| {
                    progress.records.front()?;
                    let missing_count = progress.inputs.start().number.saturating_sub(progress.get_finalized_number());
                    Some((progress.finalized.clone()?, missing_count))
                })
                .await;
            if missing_count == 0 {
                return Ok(());
            }
            let number = start.state.header().number;
            info!(chain = %self.id(), number, missing_count, "catching up");
            self.chain.progress.write().has_caught_up = false;
            self.roll_back(number);
            let permit = self.node.recovery_permits.acquire().await;
            let skipped_base_blocks = self.node.headers.get_newest_height().saturating_sub(start.resume_height);
            let is_far_behind =
                !has_loaded_snapshot && missing_count.max(skipped_base_blocks / 4) > self.node.config.max_replay_blocks;
            if (is_far_behind || has_replay_failed)
                && self.load_snapshot(self.load_genesis_state().await?, &start, has_replay_failed).await
            {
                (has_replay_failed, has_loaded_snapshot) = (false, true);
                continue;
            }
            match self.replay_blocks(start).await {
                Ok(()) => return Ok(()),
                Err(ReplayError::Halt(halt)) => return Err(halt),
                Err(error) => warn!(chain = %self.id(), %error, "failed to replay"),
            }
            drop(permit);
            if std::mem::replace(&mut has_replay_failed, true) {
                self.node.runtime.sleep(RECOVERY_RETRY_DELAY).await;
            }
        }
    }
}
