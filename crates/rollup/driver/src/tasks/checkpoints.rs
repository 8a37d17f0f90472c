//! Writes the finalized blocks of all chains to the disk: first their history, then their states in one atomic commit.

use std::sync::Arc;

use interlane_execution::ChainState;
use interlane_rollup_state::ChainCheckpoint;
use rand::Rng;
use tracing::{error, warn};

use crate::StorageError;
use crate::node::Node;
use crate::tracker::{ChainProgress, DueCheckpoint};

/// The head of an idle chain, in which only the resume height changes, is written at one checkpoint in this many.
const IDLE_CHECKPOINT_PERIOD: u64 = 16;

/// Runs a checkpoint at a fixed interval. After a failure, the next one covers its blocks.
pub(crate) async fn write_checkpoints(node: Arc<Node>) {
    let (context, mut has_failed) = (&node.context, false);
    let interval = context.config.checkpoint_interval;
    // Nodes that share a machine start together, and would otherwise write together.
    let mut delay = interval.mul_f64(context.runtime.create_rng().random_range(0.25..1.0));
    for checkpoint_index in 0u64.. {
        tokio::select! {
            biased;
            () = context.runtime.sleep(std::mem::replace(&mut delay, interval)) => {}
            () = context.checkpoints.requested.notified(), if !has_failed => {}
        }
        // With retention, an old resume height could fall below what the validators keep.
        let includes_idle_chains = context.config.retention.is_some() || checkpoint_index % IDLE_CHECKPOINT_PERIOD == 0;
        let started_at = context.runtime.now();
        let result = write_checkpoint(&node, includes_idle_chains).await;
        has_failed = result.is_err();
        if let Err(error) = result {
            error!(%error, "failed to write a checkpoint");
            metrics::counter!("interlane_rollup_checkpoint_failures_total").increment(1);
        }
        metrics::histogram!("interlane_rollup_checkpoint_seconds").record(context.runtime.now() - started_at);
        let states = context.states.clone();
        if let Err(error) = context.runtime.run_blocking(move || states.sweep_files()).await {
            warn!(%error, "failed to rewrite the state's files");
        }
    }
}

async fn write_checkpoint(node: &Arc<Node>, includes_idle_chains: bool) -> Result<(), StorageError> {
    let _guard = node.context.checkpoints.write_lock.lock().await;
    let evictor = node.clone();
    node.context.runtime.run_blocking(move || evict_idle_states(&evictor)).await;
    let (mut checkpoints, mut handles, mut proofs) = (Vec::new(), Vec::new(), Vec::new());
    for handle in node.list_chains() {
        let service = &handle.services().proofs;
        proofs.extend(service.prove_changed_outbox().map(|proof| (service.clone(), proof)));
        let due = handle.tracker().update_progress(ChainProgress::plan_checkpoint);
        if let Some(DueCheckpoint { block, changes, snapshot_height }) = due
            && (includes_idle_chains || !changes.is_empty() || snapshot_height.is_some())
        {
            checkpoints.push(ChainCheckpoint { index: handle.index(), block, changes });
            handles.push((handle, snapshot_height));
        }
    }
    if checkpoints.is_empty() && proofs.is_empty() {
        return Ok(());
    }
    let writer = node.clone();
    let write_all = move || {
        // If this fails, the history's backlog stops execution, and so bounds the unsynced values too.
        writer.context.state_history.sync()?;
        writer.history.sync()?;
        proofs.iter().try_for_each(|(service, proof)| service.store_outbox_proof(proof))?;
        if !proofs.is_empty() {
            writer.context.runtime.open_store()?.sync()?;
        }
        writer.context.states.write_checkpoints(&checkpoints)?;
        for ((handle, snapshot_height), ChainCheckpoint { changes, .. }) in handles.into_iter().zip(&checkpoints) {
            let mark_persisted = |progress: &mut ChainProgress| {
                progress.unpersisted_mut().mark_persisted(changes.len(), snapshot_height)
            };
            handle.tracker().update_progress(mark_persisted);
            snapshot_height.into_iter().for_each(|height| handle.services().snapshots.capture_snapshot(height));
        }
        Ok(())
    };
    node.context.runtime.run_blocking(write_all).await
}

/// Lets the chains without new blocks give up their part of the memory budget.
fn evict_idle_states(node: &Arc<Node>) {
    for handle in node.list_chains() {
        let idle = handle.tracker().read_progress().find_idle_state().cloned();
        if let Some(evicted) = idle.as_ref().and_then(ChainState::evict_nodes) {
            handle.tracker().update_progress(|progress| progress.replace_idle_state(evicted));
        }
    }
}
