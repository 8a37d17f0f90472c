//! Runs the actions of the state machine in `sync`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{ChainIndex, Height};
use interlane_wire::base::GetBaseStatus;
use tracing::{info, warn};

use super::recovery::RECOVERY_RETRY_DELAY;
use super::replay::{FeedPosition, Replay, ReplayError};
use super::sync::{
    FailureCause, MAX_LIVE_BACKLOG, SyncAction, SyncOutcome, SyncPosition, SyncState, select_sync_action,
};
use super::{ChainDriver, Halt, Recovery};
use crate::batches::BatchError;
use crate::tracker::ChainProgress;

/// See [`crate::Config::max_replay_duration`].
const OPERATOR_REPLAY_FACTOR: u32 = 8;
/// How often a replay's speed is checked.
const REPLAY_CHECK_COUNT: u32 = 4;
/// The time to replay a block of a busy chain, which holds a few hundred transactions.
const BUSY_BLOCK_REPLAY_DURATION: Duration = Duration::from_millis(20);

/// Returns `None` until both the state and the chain's record are known.
fn find_sync_position(progress: &ChainProgress) -> Option<SyncPosition> {
    let (record, _) = progress.get_finalized_record().zip(progress.finalized())?;
    let commitment = &record.chain.record.commitment;
    Some(SyncPosition {
        live_backlog: progress
            .find_common_number()
            .map(|number| progress.get_finalized_input_number().saturating_sub(number)),
        is_past_commitment: progress.get_tip_number() > commitment.block_number
            && progress.find_committed_state(commitment).is_some(),
    })
}

/// Returns how many blocks the newest possible snapshot would skip.
fn count_skippable_blocks(progress: &ChainProgress) -> u64 {
    let committed_number =
        progress.get_finalized_record().map_or(0, |record| record.chain.record.commitment.block_number);
    committed_number.saturating_sub(progress.get_tip_number())
}

impl ChainDriver {
    pub(super) async fn run_sync_actions(self: &Arc<Self>, mut recovery: Recovery) -> Result<Infallible, Halt> {
        let mut state = SyncState::Behind;
        loop {
            let position = self.chain.wait_until(find_sync_position).await;
            let action = select_sync_action(state, position, self.node.runtime.now());
            if action != SyncAction::ExecuteLive {
                let number = self.chain.read_progress().get_tip_number();
                info!(chain = %self.chain.id(), number, ?action, "catching up");
            }
            let peer_timeout = state.get_peer_timeout();
            let outcome = match action {
                SyncAction::ExecuteLive => {
                    self.run_with_finalization(false, self.execute_inputs()).await??;
                    recovery = self.start_recovery();
                    SyncOutcome::LeftWindow
                }
                SyncAction::Replay { checks_speed } => {
                    self.run_replay(0, checks_speed, peer_timeout, &recovery).await?
                }
                SyncAction::RetryReplay => {
                    self.node.runtime.sleep(RECOVERY_RETRY_DELAY).await;
                    let min_height = self.fetch_retained_height().await.saturating_add(1);
                    self.run_replay(min_height, false, peer_timeout, &recovery).await?
                }
                SyncAction::LoadSnapshot { is_replay_impossible: false }
                    if !matches!(state, SyncState::ReplayFailed(FailureCause::MissingData, _))
                        && self.must_replay() =>
                {
                    SyncOutcome::SnapshotUnavailable
                }
                SyncAction::LoadSnapshot { is_replay_impossible } => {
                    self.replace_by_snapshot(is_replay_impossible, state, &recovery).await?
                }
            };
            state = state.apply_outcome(outcome, self.node.runtime.now());
        }
    }

    /// Finalizes blocks while `execution` produces them. A snapshot's import must have the history to itself.
    async fn run_with_finalization<T>(
        &self,
        is_replaying: bool,
        execution: impl Future<Output = T>,
    ) -> Result<T, Halt> {
        tokio::select! {
            biased;
            Err(halt) = self.finalize_blocks(is_replaying) => Err(halt),
            output = execution => Ok(output),
        }
    }

    async fn run_replay(
        self: &Arc<Self>,
        min_height: Height,
        checks_speed: bool,
        peer_timeout: Duration,
        recovery: &Recovery,
    ) -> Result<SyncOutcome, Halt> {
        let required_number = self.chain.update_progress(ChainProgress::start_replay);
        let _permit = self.limits.recovery_permits.acquire().await;
        let replay = self.replay_blocks(min_height, required_number, peer_timeout, recovery);
        let result = tokio::select! {
            biased;
            () = self.wait_for_slow_replay(), if checks_speed => return Ok(SyncOutcome::ReplayTooSlow),
            result = self.run_with_finalization(true, replay) => result?,
        };
        let Err(error) = result else { return Ok(SyncOutcome::ReplayFinished) };
        warn!(chain = %self.chain.id(), %error, "failed to replay");
        let resume_height = self.chain.read_progress().finalized().map(|block| block.resume_height);
        if matches!(error, ReplayError::MissingInput { .. }) && resume_height > Some(min_height) {
            recovery.reject_resume_height();
        }
        match error {
            ReplayError::Halt(halt) => Err(halt),
            ReplayError::Batch(BatchError::Unreachable(_)) => {
                Ok(SyncOutcome::ReplayFailed(FailureCause::UnreachableBatch))
            }
            _ => Ok(SyncOutcome::ReplayFailed(FailureCause::MissingData)),
        }
    }

    /// Executes finalized inputs from `min_height` or above, until live execution can take over and the commitments
    /// up to block `required_number` have been read.
    async fn replay_blocks(
        self: &Arc<Self>,
        min_height: Height,
        required_number: u64,
        peer_timeout: Duration,
        recovery: &Recovery,
    ) -> Result<(), ReplayError> {
        let is_end = |FeedPosition { input, committed_number }| {
            let progress = self.chain.read_progress();
            committed_number >= required_number
                && input.number >= progress.inputs().start().number
                && input.number + MAX_LIVE_BACKLOG >= progress.get_finalized_input_number()
        };
        let find_start = |progress: &ChainProgress| {
            let executed = progress.pending().iter().map(|block| block.executed.state.clone()).collect();
            Some((progress.finalized()?.clone(), executed))
        };
        // Live execution may have left the window because it was waiting for the disk.
        self.wait_for_disk().await;
        let (mut start, executed) = self.chain.wait_until(find_start).await;
        start.resume_height = recovery.get_resume_height(&start).max(min_height);
        let mut replay = Replay::start(self, start, executed, peer_timeout).await?;
        while let Some(span) = replay.execute_next_blocks(&recovery.jobs, is_end).await? {
            if let Some(first) = span.blocks.first() {
                self.discard_after(first.number() - 1);
            }
            span.blocks.into_iter().for_each(|block| self.push_block(block));
            self.chain.update_progress(|progress| {
                for (commitment, height) in span.commitments {
                    progress.push_replayed(commitment, height, self.node.runtime.now());
                }
            });
            self.wait_for_disk().await;
            self.chain.wait_until(|progress| (!progress.must_wait_for_hashing(&replay.state)).then_some(())).await;
        }
        Ok(())
    }

    /// Rolls back the blocks after `last_number`, if there are any.
    fn discard_after(&self, last_number: u64) {
        let tip_number = self.chain.read_progress().get_tip_number();
        if tip_number > last_number {
            self.roll_back(last_number);
        }
    }

    /// Returns a height from which the validators have every base block. The resume height of an idle, stopped or added
    /// rollup can be below it although none of its later inputs is pruned.
    async fn fetch_retained_height(&self) -> Height {
        match self.node.get_floor_height() {
            _ if self.node.config.archive.is_some() => 0,
            // The replay detects a missing input, so the unproved height is safe.
            0 => self.node.base_client.fetch(&GetBaseStatus, |status| Ok(status.earliest_height)).await.unwrap_or(0),
            floor_height => floor_height,
        }
    }

    /// Returns whether the node keeps all of its history, while the floor could pass what a snapshot would skip before a
    /// backfill reaches it. Without a floor or a governed retention, nothing more is pruned.
    fn must_replay(&self) -> bool {
        let has_history = self.chain.read_progress().get_finalized_number() > 0;
        let may_prune =
            self.node.get_floor_height() > 0 || self.node.get_registry().rules.history.retention_ms.is_some();
        has_history && may_prune && self.node.config.retention.is_none()
    }

    async fn replace_by_snapshot(
        &self,
        is_replay_impossible: bool,
        state: SyncState,
        recovery: &Recovery,
    ) -> Result<SyncOutcome, Halt> {
        let _permit = self.limits.recovery_permits.acquire().await;
        // Executed blocks are given up only if no replay can confirm them.
        let above_number = match state.has_failed_repeatedly() {
            true => self.chain.read_progress().get_finalized_number(),
            false => self.chain.read_progress().get_tip_number(),
        };
        let is_only_source = is_replay_impossible && state.has_failed_repeatedly();
        let is_loaded = self.import_snapshot(above_number, is_only_source, state.get_peer_timeout(), recovery).await?;
        Ok(if is_loaded { SyncOutcome::SnapshotLoaded } else { SyncOutcome::SnapshotUnavailable })
    }

    /// Returns whether a replay from the genesis is expected to exceed its limit.
    pub(super) fn is_replay_long(&self) -> bool {
        let block_count = count_skippable_blocks(&self.chain.read_progress());
        BUSY_BLOCK_REPLAY_DURATION.mul_f64(block_count as f64) > self.node.config.max_replay_duration
    }

    /// Returns once a snapshot is expected to be faster than the rest of the replay. Uncommitted blocks never count,
    /// because no snapshot has them.
    async fn wait_for_slow_replay(&self) {
        let has_state = self.chain.read_progress().get_finalized_number() > 0;
        let prefers_replay = has_state && (self.chain.index() == ChainIndex::LEDGER || !self.chain.is_verifier());
        let limit = self.node.config.max_replay_duration * if prefers_replay { OPERATOR_REPLAY_FACTOR } else { 1 };
        loop {
            let find_count =
                |progress: &ChainProgress| Some(count_skippable_blocks(progress)).filter(|&count| count > 0);
            let missing_count = self.chain.wait_until(find_count).await;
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
                if count_skippable_blocks(&self.chain.read_progress())
                    > missing_count * u64::from(remaining_checks) / u64::from(REPLAY_CHECK_COUNT)
                {
                    return;
                }
            }
        }
    }
}
