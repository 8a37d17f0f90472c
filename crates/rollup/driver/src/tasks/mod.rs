//! The process-wide tasks, each of which serves all hosted chains.

mod base_feed;
mod checkpoints;
mod exports;
mod gauges;
mod migration;
mod previews;
mod pruning;

use std::sync::Arc;

use crate::attestation::post_attestations;
use crate::node::Node;

pub(crate) fn spawn_tasks(node: &Arc<Node>) {
    let (runtime, context) = (&node.context.runtime, node.context.clone());
    runtime.spawn(base_feed::follow_base(node.clone()));
    runtime.spawn(async move { context.base.correct_lag(&context.network, &context.base_client).await });
    runtime.spawn(previews::follow_sequencers(node.clone()));
    runtime.spawn(post_attestations(node.context.clone(), node.reports.clone()));
    runtime.spawn(checkpoints::write_checkpoints(node.clone()));
    runtime.spawn(migration::finish_migration(node.clone()));
    runtime.spawn(node.context.states.clone().scan_files(runtime));
    runtime.spawn(gauges::update_gauges(node.clone()));
    runtime.spawn(pruning::remove_expired_states(node.context.clone()));
    runtime.spawn(exports::maintain_exports(node.clone()));
    if let Some(retention) = node.context.config.retention {
        runtime.spawn(pruning::prune_history(node.clone(), retention));
    } else {
        runtime.spawn(pruning::sample_resolved_counts(node.clone()));
    }
}
