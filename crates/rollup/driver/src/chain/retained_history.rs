//! On a pruned network, recomputes the blocks and outbox entries within the retention that no peer has supplied.
//!
//! The replay starts at one of the older snapshots that the storage group keeps. Its sources do not depend on any node of
//! the rollup, so the node's readiness does not wait for it.
//!
//! Nothing proves that the entries which a snapshot omits were resolved before it. So the snapshots of a threshold of
//! verifiers are loaded, of which one is correct.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use interlane_availability::count_replayable_blocks;
use interlane_follower::{FetchError, FinalizedState};
use interlane_history::{ChainHistory, HistoryError, SkippedBlock};
use interlane_primitives::{Height, NodeId};
use interlane_wire::base::ChainFilter;
use tracing::{info, warn};

use super::backfill::{PEER_TIMEOUT, RETRY_DELAYS};
use super::replay::{Replay, ReplayError};
use super::{ChainDriver, FinalizedBlock};
use crate::snapshot::{OlderSnapshot, SnapshotError};

/// Lets a copy from the peers finish, and its oldest block leave the retention.
const START_DELAY: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
enum RestoreError {
    #[error(transparent)]
    History(#[from] HistoryError),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error(transparent)]
    Replay(#[from] ReplayError),
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error(transparent)]
    Storage(#[from] crate::StorageError),
}

/// The state from which a replay starts.
enum ReplayStart {
    Snapshot(OlderSnapshot),
    /// The replay fails if the chain has an input up to this height.
    Genesis(Height),
}

impl ReplayStart {
    fn get_block_number(&self) -> u64 {
        match self {
            Self::Snapshot(snapshot) => snapshot.descriptor.block_number,
            Self::Genesis(_) => 0,
        }
    }
}

/// What the attempts after one import have in common.
#[derive(Default)]
struct ReplayAttempts {
    attempt_count: u32,
    /// Whether one has restored all blocks, after which the history no longer shows that entries may be missing.
    has_all_blocks: bool,
    /// The verifiers of which a snapshot from before the retention has been replayed.
    signers: Signers,
}

/// The threshold of each signer of a snapshot.
type Signers = BTreeMap<NodeId, usize>;

fn has_correct_signer(signers: &Signers) -> bool {
    signers.values().max().is_some_and(|&threshold| signers.len() >= threshold)
}

/// The end of the base blocks from before the retention.
#[derive(Default)]
struct Cutoff {
    height: Height,
    /// Whether a base block was not supplied, so that the true end can be lower.
    is_uncertain: bool,
}

/// Returns whether block `number` is known to be from before `min_timestamp_ms`.
fn is_block_expired(history: &ChainHistory, number: u64, min_timestamp_ms: u64) -> Result<bool, HistoryError> {
    match history.get_header(number) {
        Err(HistoryError::BlockPruned { .. }) => Ok(false),
        result => Ok(result?.is_some_and(|stored| stored.header.timestamp_ms < min_timestamp_ms)),
    }
}

/// Returns whether a snapshot may have skipped blocks or entries that are needed from `min_timestamp_ms` on.
fn may_lack_retained_data(history: &ChainHistory, min_timestamp_ms: u64) -> Result<bool, HistoryError> {
    let earliest = history.get_earliest_number();
    if earliest == 1 || !history.has_pending_replay()? || is_block_expired(history, earliest, min_timestamp_ms)? {
        return Ok(false);
    }
    if !is_block_expired(history, earliest - 1, min_timestamp_ms)? {
        return Ok(true);
    }
    // The skipped blocks are older, but their messages can have been resolved later.
    let expired_counts = history.read_expired_counts(min_timestamp_ms)?;
    let lacks_entries =
        |queue| history.get_queue_indexes(queue).start > expired_counts.get(&queue).copied().unwrap_or(0);
    Ok(history.list_truncated_queues().into_iter().any(lacks_entries))
}

impl ChainDriver {
    /// Runs after the start and after each snapshot, until nothing remains that a replay can restore.
    pub(super) async fn restore_retained_history(self: Arc<Self>) {
        let history = self.chain.wait_until(|_| self.chain.get_history().ok().cloned()).await;
        loop {
            let (import_count, mut retry_delay) = (history.get_import_count(), RETRY_DELAYS.0);
            let mut attempts = ReplayAttempts::default();
            let wait_for_import =
                || self.chain.wait_until(|_| (history.get_import_count() != import_count).then_some(()));
            while import_count > 0 || history.get_earliest_number() > 1 {
                while self.chain.check_operational().is_err() {
                    self.node.runtime.sleep(START_DELAY).await;
                }
                self.node.runtime.sleep(START_DELAY).await;
                match self.replay_retained_blocks(&history, &mut attempts).await {
                    Ok(true) => {
                        let history = history.clone();
                        match self.node.runtime.run_blocking(move || history.finish_replay(import_count)).await {
                            Ok(()) => break,
                            Err(error) => {
                                warn!(chain = %self.chain.id(), %error, "failed to record the end of a replay")
                            }
                        }
                    }
                    Ok(false) => {}
                    Err(error) => warn!(chain = %self.chain.id(), %error, "failed to check the retained history"),
                }
                if self.node.runtime.timeout(retry_delay, wait_for_import()).await.is_ok() {
                    break;
                }
                retry_delay = RETRY_DELAYS.1.min(2 * retry_delay);
            }
            wait_for_import().await;
        }
    }

    /// Returns whether another attempt could restore nothing more.
    async fn replay_retained_blocks(
        self: &Arc<Self>,
        history: &ChainHistory,
        attempts: &mut ReplayAttempts,
    ) -> Result<bool, RestoreError> {
        let _guard = self.limits.backfill_lock.lock().await;
        attempts.attempt_count += 1;
        let retention_ms = self.node.config.retention.map(|retention| retention.as_millis() as u64);
        let finalized = self.node.base.get_finalized().header.clone();
        let min_timestamp_ms =
            retention_ms.map_or(0, |retention_ms| finalized.timestamp_ms.saturating_sub(retention_ms));
        let reader = history.clone();
        if !attempts.has_all_blocks
            && !self.node.runtime.run_blocking(move || may_lack_retained_data(&reader, min_timestamp_ms)).await?
        {
            return Ok(true);
        }
        let (earliest, cutoff) =
            (history.get_earliest_number(), self.find_cutoff(finalized.height, min_timestamp_ms).await);
        let block_count =
            retention_ms.map(|retention_ms| count_replayable_blocks(retention_ms, self.node.parameters.block_time_ms));
        // A replay stores every message after its start, so one member must not be able to choose an arbitrarily old one.
        let min_height =
            block_count.map_or(0, |block_count| finalized.height.saturating_sub(block_count.saturating_mul(2)));

        // The newest start before the retention restores all of it. Of the later ones, the oldest restores the most.
        let (snapshots, is_complete) = self.snapshots.list_older_snapshots(min_height..=finalized.height).await;
        let is_sufficient = |snapshot: &OlderSnapshot| snapshot.descriptor.base_height <= cutoff.height;
        let (mut sufficient, mut partial): (Vec<_>, Vec<_>) = snapshots.into_iter().partition(is_sufficient);
        sufficient.retain(|snapshot| snapshot.descriptor.block_number < earliest);
        sufficient
            .sort_by_key(|OlderSnapshot { descriptor, .. }| Reverse((descriptor.block_number, descriptor.base_height)));
        partial.retain(|snapshot| snapshot.descriptor.block_number.saturating_add(1) < earliest);
        partial.sort_by_key(|snapshot| snapshot.descriptor.block_number);
        let mut starts = Vec::from_iter(sufficient.into_iter().map(ReplayStart::Snapshot));
        let mut is_final = is_complete && !cutoff.is_uncertain;
        // Without a retention, the backfill from the genesis covers this.
        if let Some(block_count) = block_count {
            let height = cutoff.height.min(finalized.height.saturating_sub(block_count));
            starts.push(ReplayStart::Genesis(height));
        }
        starts.extend(partial.into_iter().map(ReplayStart::Snapshot));

        // A replay from below this block would miss the same batch.
        let mut min_number = 0;
        // A faulty member can make each download from it time out, and a correct one can have lost a chunk. So each
        // attempt allows a member one more failed download.
        let mut failure_counts = BTreeMap::<NodeId, u32>::new();
        // The proofs of the restored entries need the release nodes of all later blocks.
        let (mut last_number, mut signers) = (history.get_latest_number(), attempts.signers.clone());
        for start in &starts {
            let number = start.get_block_number();
            let has_failed =
                |member: &NodeId| failure_counts.get(member).is_some_and(|&count| count >= attempts.attempt_count);
            let is_skipped = |snapshot: &OlderSnapshot| {
                signers.contains_key(&snapshot.signer) || snapshot.members.iter().all(has_failed)
            };
            if number < min_number || matches!(start, ReplayStart::Snapshot(snapshot) if is_skipped(snapshot)) {
                continue;
            }
            match (start, self.replay_from(start, last_number, history, min_timestamp_ms, &mut min_number).await) {
                (_, Ok(is_expired)) => {
                    info!(chain = %self.chain.id(), number, "replayed the retained history");
                    let ReplayStart::Snapshot(snapshot) = start else { return Ok(true) };
                    last_number = last_number.min(number);
                    attempts.has_all_blocks |= is_expired;
                    // No hash covers a descriptor's height, so only the block shows that it precedes the retention.
                    match (is_sufficient(snapshot), is_expired) {
                        (true, true) => drop(attempts.signers.insert(snapshot.signer, snapshot.threshold)),
                        (true, false) => continue,
                        (false, _) => {}
                    }
                    signers.insert(snapshot.signer, snapshot.threshold);
                    if has_correct_signer(&signers) {
                        return Ok(is_final || has_correct_signer(&attempts.signers));
                    }
                }
                // The chain is older than the replayable inputs.
                (ReplayStart::Genesis(_), Err(RestoreError::Replay(ReplayError::MissingInput { .. }))) => {}
                (_, Err(error)) => {
                    warn!(chain = %self.chain.id(), number, %error, "failed to replay the retained history");
                    is_final = false;
                    if let (ReplayStart::Snapshot(snapshot), RestoreError::Snapshot(SnapshotError::Fetch(_))) =
                        (start, error)
                    {
                        snapshot.members.iter().for_each(|&member| *failure_counts.entry(member).or_default() += 1);
                    }
                }
            }
        }
        Ok(is_final)
    }

    async fn fetch_base_state(&self, height: Height) -> Result<FinalizedState, FetchError> {
        let filter = ChainFilter::Only([self.chain.index()].into_iter().collect());
        self.node.base_client.fetch_state_at(height, &filter).await
    }

    /// Searches the base blocks below `finalized_height` for the last that is pruned or from before `min_timestamp_ms`.
    async fn find_cutoff(&self, finalized_height: Height, min_timestamp_ms: u64) -> Cutoff {
        let (mut cutoff, mut retained_height) = (Cutoff::default(), finalized_height);
        while min_timestamp_ms > 0 && cutoff.height + 1 < retained_height {
            let height = cutoff.height.midpoint(retained_height);
            match self.fetch_base_state(height).await {
                Ok(state) if state.header.header().timestamp_ms >= min_timestamp_ms => retained_height = height,
                result => cutoff = Cutoff { height, is_uncertain: result.is_err() },
            }
        }
        cutoff
    }

    /// Stores what the history lacks of the entries and unexpired blocks from `start` to block `last_number`, and returns
    /// whether the block of `start` is expired. If a batch is missing, it raises `min_number` above the last executed block.
    async fn replay_from(
        self: &Arc<Self>,
        start: &ReplayStart,
        last_number: u64,
        history: &ChainHistory,
        min_timestamp_ms: u64,
        min_number: &mut u64,
    ) -> Result<bool, RestoreError> {
        let jobs = self.create_bulk_jobs(None);
        // Pruning must spare the entries and nodes until the replay has joined them to the retained ones.
        let timestamp_ms = self.node.base.get_finalized().header.timestamp_ms;
        let mut block = match start {
            ReplayStart::Snapshot(OlderSnapshot { descriptor, .. }) => {
                // This fails before the download if the inputs are pruned.
                self.fetch_base_state(descriptor.base_height).await?;
                self.snapshots.load_older_snapshot(descriptor, history, timestamp_ms, &jobs).await?
            }
            &ReplayStart::Genesis(height) => {
                let store = self.chain.store().clone();
                FinalizedBlock { resume_height: height + 1, ..jobs.run_job(move || store.load_genesis()).await? }
            }
        };
        let is_expired = block.state.header().number == 0 || block.state.header().timestamp_ms < min_timestamp_ms;
        if block.state.header().number >= last_number {
            return Ok(is_expired);
        }
        block.resume_height = block.resume_height.max(block.state.header().input_cursor().anchor.height + 1);
        let mut replay = Replay::start(self, block, VecDeque::new(), PEER_TIMEOUT).await?;
        let history = history.clone();
        let write_blocks =
            move |blocks: &[SkippedBlock]| history.insert_retained_blocks(blocks, min_timestamp_ms, timestamp_ms);
        let is_done = |written_number| written_number >= last_number;
        let result = self.write_replayed_blocks(&mut replay, || last_number, is_done, write_blocks).await;
        self.remove_replay_state().await;
        if let Err(ReplayError::Batch(_)) = result {
            *min_number = replay.state.header().number + 1;
        }
        result?;
        Ok(is_expired)
    }
}
