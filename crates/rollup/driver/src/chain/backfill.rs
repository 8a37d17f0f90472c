//! Recomputes, in the background, the receipts and outbox entries that a snapshot skipped or that pruning deleted.
//!
//! It replays from the base layer, because every peer may have skipped the same blocks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use interlane_history::{BlockCommitment, HistoryError, SkippedBlock};
use tracing::{info, warn};

use super::replay::{FeedPosition, Replay, ReplayError};
use super::{ChainDriver, Halt, RETRY_DELAY};
use crate::StorageError;

/// Pause for each replayed receipt, which holds a backfill to about half a core.
const PAUSE_PER_RECEIPT: Duration = Duration::from_micros(200);
/// Checked blocks are written once there are this many.
const BLOCKS_PER_WRITE: usize = 128;
/// The pause after a failed backfill doubles from the first value to the second.
pub(super) const RETRY_DELAYS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(3600));
/// No client waits for a backfill, so it waits long for a slow storage node.
pub(super) const PEER_TIMEOUT: Duration = Duration::from_secs(10);

impl ChainDriver {
    /// Completes the history whenever it has a gap. The chains of a process take turns.
    pub(super) async fn backfill_history(self: Arc<Self>) {
        let mut retry_delay = RETRY_DELAYS.0;
        loop {
            let has_gap = || self.chain.get_history().is_ok_and(|history| !history.is_complete());
            self.chain.wait_until(|progress| (progress.has_caught_up() && has_gap()).then_some(())).await;
            let guard = self.limits.backfill_lock.lock().await;
            let result = self.replay_skipped_blocks().await;
            self.remove_replay_state().await;
            drop(guard);
            if let Err(error) = result.and(self.remove_obsolete_start().await) {
                warn!(chain = %self.chain.id(), %error, "failed to backfill the history");
                self.node.runtime.sleep(retry_delay).await;
                retry_delay = RETRY_DELAYS.1.min(2 * retry_delay);
            }
        }
    }

    async fn remove_obsolete_start(&self) -> Result<(), ReplayError> {
        let (_guard, store) = (self.node.checkpoints.write_lock.lock().await, self.chain.store().clone());
        if self.chain.get_history().is_ok_and(|history| history.get_earliest_number() == 1) {
            self.node.runtime.run_blocking(move || store.remove_backfill_start()).await.map_err(StorageError::from)?;
        }
        Ok(())
    }

    /// Frees the disk space of what [`Self::write_replayed_blocks`] has executed. The caller holds the backfill lock.
    pub(super) async fn remove_replay_state(&self) {
        let states = self.node.states.clone();
        if let Err(error) = self.node.runtime.run_blocking(move || states.remove_replay_state()).await {
            warn!(chain = %self.chain.id(), %error, "failed to delete the state of a replay");
        }
    }

    async fn replay_skipped_blocks(self: &Arc<Self>) -> Result<(), ReplayError> {
        let Ok(history) = self.chain.get_history() else { return Ok(()) };
        let (jobs, store) = (self.create_bulk_jobs(None), self.chain.store().clone());
        // If only outbox entries are missing, they are from before the last snapshot.
        let start = if history.get_earliest_number() == 1 {
            jobs.run_job(move || store.load_genesis()).await?
        } else {
            let guard = self.node.checkpoints.write_lock.lock().await;
            let saved = store.read_backfill_start()?;
            drop(guard);
            jobs.run_job(move || saved.as_ref().map_or_else(|| store.load_genesis(), |block| store.load_copy(block)))
                .await?
        };
        let mut replay = Replay::start(self, start, VecDeque::new(), PEER_TIMEOUT).await?;
        let latest_number = history.get_latest_number();
        // If only outbox entries are missing, any block may have appended them.
        let get_last_number = || match history.get_earliest_number() {
            1 => latest_number,
            earliest => earliest - 1,
        };
        let writer = history.clone();
        let write_blocks = move |blocks: &[SkippedBlock]| writer.insert_skipped_blocks(blocks);
        self.write_replayed_blocks(&mut replay, get_last_number, |_| history.is_complete(), write_blocks).await?;
        info!(chain = %self.chain.id(), "backfilled the history");
        Ok(())
    }

    /// Passes the blocks of `replay` to `write_blocks` once a commitment has confirmed them, until `is_done` accepts the
    /// number of the last written one. The feed is read up to the commitment of `get_last_number`.
    pub(super) async fn write_replayed_blocks(
        &self,
        replay: &mut Replay,
        get_last_number: impl Fn() -> u64,
        is_done: impl Fn(u64) -> bool,
        write_blocks: impl Fn(&[SkippedBlock]) -> Result<(), HistoryError> + Clone + Send + 'static,
    ) -> Result<(), ReplayError> {
        let is_end = |position: FeedPosition| position.committed_number >= get_last_number();
        let (jobs, mut blocks, mut checked_count) = (self.create_bulk_jobs(None), Vec::new(), 0);
        let mut written_number = replay.state.header().number;
        while !is_done(written_number) {
            while self.limits.is_recovering() {
                self.node.runtime.sleep(RETRY_DELAY).await;
            }
            let missing = ReplayError::MissingInput { number: replay.state.header().number + 1 };
            let span = replay.execute_next_blocks(&jobs, &is_end).await?.ok_or(missing)?;
            let receipt_count: u32 = span.blocks.iter().map(|block| block.executed.block.header.receipt_count).sum();
            blocks.extend(span.blocks.iter().map(|pending| SkippedBlock {
                block: pending.executed.block.clone(),
                outbox: pending.executed.outbox.clone(),
                commitment: None,
            }));
            // Freeing the states of a span takes too long for an I/O thread.
            self.node.runtime.compute(move || drop(span.blocks)).await;
            self.node.runtime.sleep(PAUSE_PER_RECEIPT * receipt_count).await;
            for (commitment, base_height) in span.commitments {
                let position =
                    blocks.iter().rposition(|skipped| skipped.block.header.number == commitment.block_number);
                let Some(index) = position else { continue };
                let (expected, actual) = (commitment.block_hash, blocks[index].block.hash);
                if expected != actual {
                    return Err(ReplayError::WrongBlock { expected, actual });
                }
                blocks[index].commitment = Some(BlockCommitment { state_root: commitment.state_root, base_height });
                checked_count = index + 1;
            }
            let Some(last) = blocks[..checked_count].last() else { continue };
            if checked_count >= BLOCKS_PER_WRITE || last.block.header.number >= get_last_number() {
                written_number = last.block.header.number;
                let (write_blocks, checked) =
                    (write_blocks.clone(), Vec::from_iter(blocks.drain(..std::mem::take(&mut checked_count))));
                self.node.runtime.run_blocking(move || write_blocks(&checked)).await.map_err(Halt::from)?;
                let (states, state) = (self.node.states.clone(), replay.state.clone());
                let write_state = move || states.write_replay_state(state.compute_trie().clone());
                self.node.runtime.run_blocking(write_state).await.map_err(StorageError::from)?;
            }
        }
        Ok(())
    }
}
