//! Recomputes what no peer has supplied, from an older snapshot or the genesis. The chains of a process take turns.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::join_all;
use interlane_execution::ChainState;
use interlane_follower::FetchError;
use interlane_history::{BlockCommitment, HistoryError, ReplayedBlock};
use interlane_primitives::{ChainIndex, SnapshotId};
use interlane_rollup_state::FinalizedBlock;
use interlane_wire::base::{ChainFilter, GetBaseStatus};
use tokio::sync::OwnedMutexGuard;
use tracing::{info, warn};

use super::Backfill;
use crate::StorageError;
use crate::bulk_jobs::BulkJobs;
use crate::chain::replay::{FeedPosition, Replay, ReplayError};
use crate::context::NodeContext;
use crate::legacy_snapshot::{self, SignerSet};
use crate::snapshot::{LoadedSnapshot, SnapshotError};
use crate::timing::RETRY_DELAY;

/// Lets a peer that is briefly silent make the replay unnecessary.
const START_DELAY: Duration = Duration::from_secs(2);
/// The pause after a failed replay doubles from the first value to the second.
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(3600));
/// No client waits for a backfill, so it waits long for a slow storage node.
const PEER_TIMEOUT: Duration = Duration::from_secs(10);
/// Checked blocks are written once there are this many.
const BLOCKS_PER_WRITE: usize = 128;

#[derive(Debug, thiserror::Error)]
enum BackfillError {
    #[error(transparent)]
    History(#[from] HistoryError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error(transparent)]
    Replay(#[from] ReplayError),
    #[error("expected the snapshots of a threshold of verifiers from before rules version 4, actual {count}")]
    TooFewSigners { count: usize },
}

impl BackfillError {
    /// Returns whether no later attempt from the same start can succeed.
    fn is_pruned(&self) -> bool {
        matches!(self, Self::Replay(error) if error.is_pruned())
    }
}

/// Holds `backfill_lock`. Its drop frees the disk space of the replayed state, also if the replay is cancelled.
struct ReplayGuard<'a> {
    node: &'a NodeContext,
    guard: Option<OwnedMutexGuard<()>>,
}

impl Drop for ReplayGuard<'_> {
    fn drop(&mut self) {
        let (runtime, states, guard) = (self.node.runtime.clone(), self.node.states.clone(), self.guard.take());
        self.node.runtime.spawn(async move {
            if let Err(error) = runtime.run_blocking(move || (states.remove_replay_state(), guard).0).await {
                warn!(%error, "failed to delete the state of a replay");
            }
        });
    }
}

impl Backfill {
    /// Returns once no replay can restore more. One that is interrupted starts again, so nothing depends on its progress.
    pub(super) async fn replay_until_final(&self) {
        let mut retry_delay = RETRY_DELAYS.0;
        // A node whose retention has been removed has no pending backfill.
        while self.history.is_backfill_pending() || self.node.config.retention.is_none() {
            self.node.runtime.sleep(START_DELAY).await;
            if self.driver.chain.check_operational().is_err() {
                continue;
            }
            let guard = Some(self.driver.limits.backfill_lock.clone().lock_owned().await);
            let guard = ReplayGuard { node: &self.node, guard };
            let Err(error) = self.replay_retained_history().await else { return };
            drop(guard);
            warn!(chain = %self.history.chain_id(), %error, "failed to backfill the history");
            self.node.runtime.sleep(retry_delay).await;
            retry_delay = RETRY_DELAYS.1.min(2 * retry_delay);
        }
    }

    /// Starts at the newest certified snapshot before the node's retention. Without one it starts as early as possible.
    async fn replay_retained_history(&self) -> Result<(), BackfillError> {
        let (height, index) = (self.node.base.get_finalized().header.height, self.driver.chain.index());
        let (_, table) = self.node.base_client.fetch_history(height).await?;
        let cutoff_height = self.node.get_cutoff_height();
        // An upstream replica passes on no stored snapshot.
        let (jobs, has_snapshots) = (self.driver.create_bulk_jobs(None), !self.node.network.has_upstream());
        if let Some(id) = table.get_snapshots(index).iter().rfind(|id| has_snapshots && id.base_height <= cutoff_height)
        {
            return self.replay_from_snapshot(id, &jobs).await;
        }
        let origin = table.find_origin(index);
        // Validators and storage nodes may keep more than the floor requires.
        let Err(genesis_error) = self.replay_from_genesis(origin.is_some(), &jobs).await else { return Ok(()) };
        match origin {
            _ if !self.history.is_backfill_pending() || !has_snapshots => {}
            Some(id) => self.replay_from_snapshot(id, &jobs).await?,
            None if table.floor_height == 0 && genesis_error.is_pruned() => {
                return self.replay_from_legacy(&jobs).await;
            }
            None => return Err(genesis_error),
        }
        if genesis_error.is_pruned() { Ok(()) } else { Err(genesis_error) }
    }

    async fn replay_from_genesis(&self, has_origin: bool, jobs: &BulkJobs) -> Result<(), BackfillError> {
        let (registry, store) = (self.node.get_registry(), self.driver.chain.store().clone());
        let validators = &registry.chains[usize::from(ChainIndex::LEDGER.0)].verifiers;
        let statuses = join_all(validators.iter().map(|&validator| self.call_peer(validator, &GetBaseStatus))).await;
        // The replay fails at once if the chain has an input that is pruned, so this height needs no proof.
        let earliest_height = statuses.iter().flatten().map(|status| status.earliest_height).min();
        let earliest_height = earliest_height.filter(|_| self.node.config.archive.is_none()).unwrap_or(0);
        if has_origin && earliest_height > 0 {
            let filter = ChainFilter::Only([self.driver.chain.index()].into_iter().collect());
            let earliest = self.node.base_client.fetch_state_at(earliest_height, &filter).await;
            // This spares the load of a large allocation.
            if !earliest.is_ok_and(|state| state.chains.iter().all(|chain| chain.record.input.number == 0)) {
                return Err(ReplayError::MissingInput { number: 1 }.into());
            }
        }
        let genesis = jobs.run_job(move || store.load_genesis()).await?;
        self.replay_blocks(FinalizedBlock { resume_height: earliest_height.saturating_add(1), ..genesis }, jobs).await
    }

    async fn replay_from_snapshot(&self, id: &SnapshotId, jobs: &BulkJobs) -> Result<(), BackfillError> {
        let manifest = self.driver.snapshots.fetch_manifest(id).await?;
        let block = self.insert_queues(self.driver.snapshots.load(&manifest).await?).await?;
        self.replay_blocks(FinalizedBlock { resume_height: id.base_height + 1, ..block }, jobs).await
    }

    /// Replays from the oldest snapshot that still has its inputs, and adds the queues of further verifiers' snapshots.
    async fn replay_from_legacy(&self, jobs: &BulkJobs) -> Result<(), BackfillError> {
        let (node, chain, mut signers) = (&self.node, &self.driver.chain, SignerSet::default());
        let (listing, mut is_complete) = legacy_snapshot::list_snapshots(node, chain).await;
        for listed in &listing {
            if signers.should_skip(listed) {
                continue;
            }
            let snapshot = match legacy_snapshot::load_snapshot(node, chain, &listed.descriptor, jobs).await {
                Ok(snapshot) => snapshot,
                Err(error) => {
                    signers.record_failure(listed, &error);
                    continue;
                }
            };
            let block = self.insert_queues(snapshot).await?;
            if signers.count() == 0
                && let Err(error) = self.replay_blocks(block, jobs).await
            {
                is_complete &= error.is_pruned();
                continue;
            }
            signers.record_success(listed);
            if signers.has_correct_signer() {
                break;
            }
        }
        let is_final = is_complete && signers.has_correct_signer() && !signers.has_failed_download();
        is_final.then_some(()).ok_or(BackfillError::TooFewSigners { count: signers.count() })
    }

    async fn insert_queues(&self, snapshot: LoadedSnapshot) -> Result<FinalizedBlock, HistoryError> {
        // Pruning must spare the entries until the replay has joined them to the retained ones.
        let (history, timestamp_ms) = (self.history.clone(), self.node.base.get_finalized().header.timestamp_ms);
        let LoadedSnapshot { block, queues, release_nodes, .. } = snapshot;
        self.node
            .runtime
            .run_blocking(move || history.insert_older_queues(queues, &release_nodes, timestamp_ms))
            .await?;
        Ok(block)
    }

    /// Continues at the floor if the base blocks after `start` are pruned, with the inputs that the chain pins below it.
    async fn replay_blocks(&self, start: FinalizedBlock, jobs: &BulkJobs) -> Result<(), BackfillError> {
        let proved_height = start.state.header().input_cursor().anchor.height + 1;
        let resume_height = start.resume_height.min(self.node.base.get_finalized().header.height).max(proved_height);
        let result = self.write_replayed_blocks(FinalizedBlock { resume_height, ..start.clone() }, jobs).await;
        match self.node.get_floor_height() {
            floor_height if result.is_err() && floor_height >= resume_height => {
                self.write_replayed_blocks(FinalizedBlock { resume_height: floor_height + 1, ..start }, jobs).await
            }
            _ => result,
        }
    }

    /// Stores the blocks after `start` once a commitment has confirmed them. It continues to the newest block, because the
    /// proofs of the restored entries need the release nodes of all later ones.
    async fn write_replayed_blocks(&self, start: FinalizedBlock, jobs: &BulkJobs) -> Result<(), BackfillError> {
        let (first_number, last_number) = (start.state.header().number + 1, self.history.get_latest_number());
        if first_number > last_number {
            return Ok(());
        }
        let mut replay = Replay::start(&self.driver, start, VecDeque::new(), PEER_TIMEOUT).await?;
        let (is_end, mut blocks) = (|position: FeedPosition| position.committed_number >= last_number, Vec::new());
        loop {
            while self.driver.limits.is_recovering() {
                self.node.runtime.sleep(RETRY_DELAY).await;
            }
            let missing = ReplayError::MissingInput { number: replay.state.header().number + 1 };
            let span = replay.execute_next_blocks(jobs, &is_end).await?.ok_or(missing)?;
            blocks.extend(span.blocks.iter().map(|pending| ReplayedBlock {
                block: pending.executed.block.clone(),
                outbox: pending.executed.outbox.clone(),
                commitment: None,
            }));
            // Freeing the states of a span takes too long for an I/O thread.
            self.node.runtime.compute(move || drop(span.blocks)).await;
            for (commitment, base_height) in span.commitments {
                let is_committed =
                    |replayed: &&mut ReplayedBlock| replayed.block.header.number == commitment.block_number;
                let Some(committed) = blocks.iter_mut().rfind(is_committed) else { continue };
                let (expected, actual) = (commitment.block_hash, committed.block.hash);
                if expected != actual {
                    return Err(ReplayError::WrongBlock { expected, actual }.into());
                }
                committed.commitment = Some(BlockCommitment { state_root: commitment.state_root, base_height });
            }
            let Some(index) = blocks.iter().rposition(|replayed| replayed.commitment.is_some()) else { continue };
            let is_done = blocks[index].block.header.number >= last_number;
            if is_done || index + 1 >= BLOCKS_PER_WRITE {
                self.write_blocks(blocks.drain(..=index).collect(), replay.state.clone()).await?;
            }
            if is_done {
                info!(chain = %self.history.chain_id(), first_number, last_number, "replayed the history");
                return Ok(());
            }
        }
    }

    /// Also stores the replayed `state`, so that its changes can leave memory.
    async fn write_blocks(&self, blocks: Vec<ReplayedBlock>, state: ChainState) -> Result<(), StorageError> {
        let (history, states) = (self.history.clone(), self.node.states.clone());
        let (min_timestamp_ms, timestamp_ms) =
            (self.get_min_timestamp_ms(), self.node.base.get_finalized().header.timestamp_ms);
        let write_all = move || {
            history.insert_replayed_blocks(&blocks, min_timestamp_ms, timestamp_ms)?;
            Ok(states.write_replay_state(state.compute_trie().clone())?)
        };
        self.node.runtime.run_blocking(write_all).await
    }
}
