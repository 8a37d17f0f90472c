//! Decides which old blocks may be deleted.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use interlane_availability::{count_replayable_blocks, fetch_rebuild_height};
use interlane_primitives::{ChainIndex, Height, Registry};
use interlane_settlement::Settlement;
use tokio::sync::mpsc;

use crate::archiver::ArchiveWrite;
use crate::chain::SNAPSHOT_INTERVAL;
use crate::validator::Validator;

/// Leaves the disk to new blocks while a long history is pruned.
const STEP_DELAY: Duration = Duration::from_millis(200);

/// Prunes the blocks that no replay of the last `retention_ms` needs, and that no chain needs to be rebuilt.
pub(crate) async fn enforce_retention(validator: Arc<Validator>, retention_ms: u64) {
    let parameters = validator.genesis.parameters;
    // A joining validator needs a snapshot that f+1 others hold, although each of them prunes at another time.
    let min_retained_count = 2 * SNAPSHOT_INTERVAL;
    let replayable_count = count_replayable_blocks(retention_ms, parameters.block_time_ms);
    loop {
        validator.runtime().sleep(parameters.block_time() * SNAPSHOT_INTERVAL as u32).await;
        let registry = validator.chain.read().finalized.registry.clone();
        let ledger_height =
            validator.run_blocking(Validator::find_committed_ledger_height).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot read a snapshot, so nothing is pruned");
                0
            });
        let archived_height = validator.archive.get_archived_height();
        let replay_height = ledger_height.min(archived_height.saturating_sub(replayable_count));
        let height = (validator.fetch_prunable_height(&registry, replay_height).await)
            .min(archived_height.saturating_sub(min_retained_count));
        let (height, (completion, mut results)) = (height - height % SNAPSHOT_INTERVAL, mpsc::channel(1));
        loop {
            validator.archive_writes.send(ArchiveWrite::Prune { height, completion: completion.clone() }).await.ok();
            if results.recv().await != Some(false) {
                break;
            }
            validator.runtime().sleep(STEP_DELAY).await;
        }
    }
}

impl Validator {
    /// Returns the height up to which no rollup needs blocks, nor a replay from `replay_height`.
    async fn fetch_prunable_height(&self, registry: &Registry, replay_height: Height) -> Height {
        let parameters = *self.get_head().settlement.parameters();
        // Executing an input needs the headers that its proofs may cite.
        let header_count = parameters.max_unfinalized_blocks + parameters.max_anchor_lag + parameters.proof_window;
        fetch_rebuild_height(&self.network, registry).await.min(replay_height).saturating_sub(header_count)
    }

    /// Returns the newest snapshot's height if the ledger has committed all of its input up to there, and otherwise 0.
    ///
    /// The ledger has no snapshots in a storage group: every validator holds its committed state.
    fn find_committed_ledger_height(&self) -> io::Result<Height> {
        let height = self.archive.get_archived_height() / SNAPSHOT_INTERVAL * SNAPSHOT_INTERVAL;
        let snapshot = Settlement::decode_snapshot(&self.archive.read_snapshot(height)?).map_err(io::Error::other)?;
        let committed_number = self.chain.read().finalized.records[0].commitment.block_number;
        let record = snapshot.get_record(ChainIndex::LEDGER);
        Ok(if record.is_some_and(|record| record.input.number <= committed_number) { height } else { 0 })
    }
}
