//! Keeps the pins of the floor, and deletes the blocks that are below both the floor and the node's own retention.

use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{Header, Height, Registry};
use tokio::sync::mpsc;

use crate::archiver::ArchiveWrite;
use crate::validator::Validator;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Leaves the disk to new blocks while a long history is pruned.
const STEP_DELAY: Duration = Duration::from_millis(200);

pub(crate) async fn follow_floor(validator: Arc<Validator>) {
    let (archive, mut pruned_height) = (&validator.archive, 0);
    loop {
        validator.runtime().sleep(CHECK_INTERVAL).await;
        let finalized = validator.chain.read().finalized.clone();
        let floor_height = finalized.history.floor_height;
        validator.record_floor_metrics(&finalized);
        let needs_pins = validator.config.retention_ms.is_some() || archive.get_pruned_height() > 0;
        // While the validator applies the entries after an imported snapshot, their floors can precede that snapshot.
        let is_retained = (archive.get_pruned_height()..=archive.get_archived_height()).contains(&floor_height);
        if !needs_pins || !is_retained {
            continue;
        }
        if archive.get_pinned_height() < floor_height
            && let Err(error) = validator.update_pins(finalized.history.clone()).await
        {
            tracing::warn!(floor_height, %error, "cannot store the inputs and headers that chains pin below the floor");
            continue;
        }
        let height = validator.get_prunable_height(&finalized.header, &finalized.registry);
        if height > pruned_height {
            prune_blocks(&validator, height).await;
            pruned_height = height;
        }
    }
}

async fn prune_blocks(validator: &Validator, height: Height) {
    let (completion, mut results) = mpsc::channel(1);
    loop {
        validator.archive_writes.send(ArchiveWrite::Prune { height, completion: completion.clone() }).await.ok();
        if results.recv().await != Some(false) {
            return;
        }
        validator.runtime().sleep(STEP_DELAY).await;
    }
}

impl Validator {
    /// Returns the height up to which the floor and this node's settings allow deletion, at the `finalized` header.
    pub fn get_prunable_height(&self, finalized: &Header, registry: &Registry) -> Height {
        let block_time_ms = self.genesis.parameters.block_time_ms;
        registry.rules.history.get_prunable_height(block_time_ms, finalized, self.config.retention_ms)
    }

    /// Succeeds if the validator holds the blocks above the floor, and what the chains pin below it.
    pub fn check_floor(&self) -> Result<(), String> {
        let floor_height = self.chain.read().finalized.history.floor_height;
        // An earlier release has pruned only what no chain needed, before the first floor.
        let pruned_height = self.archive.get_pruned_height();
        if floor_height > 0 && self.archive.get_pinned_height() < pruned_height {
            return Err(format!(
                "the validator has not copied the inputs that chains pin below height {pruned_height}"
            ));
        }
        Ok(())
    }

    fn record_floor_metrics(&self, finalized: &crate::chain::FinalizedState) {
        let (history, policy) = (&finalized.history, &finalized.registry.rules.history);
        let get_age_seconds = |height: Height| {
            (finalized.header.height.saturating_sub(height) * self.genesis.parameters.block_time_ms) as f64 / 1000.0
        };
        metrics::gauge!("interlane_base_floor_height").set(history.floor_height as f64);
        for ((index, spec), _) in finalized.registry.iter_chains().zip(&history.chains) {
            let gauge = metrics::gauge!("interlane_base_snapshot_awaited", "chain" => spec.id.to_string());
            gauge.set(f64::from(history.awaits_snapshot(index)));
        }
        // The floor moves at the latest one step after the retention.
        let own_seconds = self.config.retention_ms.map(|retention_ms| retention_ms as f64 / 1000.0);
        let policy_ms = policy.retention_ms.unwrap_or(0).max(policy.snapshot_interval_ms);
        let due_seconds = own_seconds.map(|seconds| 2.0 * seconds.max(policy_ms as f64 / 1000.0));
        let is_paused = due_seconds.is_some_and(|due_seconds| {
            policy.retention_ms.is_none() || get_age_seconds(history.floor_height) > due_seconds
        });
        metrics::gauge!("interlane_base_pruning_paused").set(f64::from(is_paused));
    }
}
