//! Skips the views of a validator from the moment at which its process exits.
//!
//! Simplex takes no hint about connections, and would first wait for two of that validator's views to time out. So its
//! clocks are advanced by the time that it would have waited. See `journal/decisions/planned-restarts.md`.

use std::sync::Arc;
use std::time::Duration;

use interlane_network::Network;
use interlane_primitives::NodeId;

use crate::adapter::Context;
use crate::progress::Progress;

/// The last messages of the validator arrive on another connection, and would mark it as active again.
const DRAIN_DELAY: Duration = Duration::from_millis(5);
/// Keeps a faulty validator from making the others look inactive again and again.
const MIN_EXIT_INTERVAL: Duration = Duration::from_secs(10);

/// `validators` are in the order in which they lead. No timeout of simplex may exceed `skip_timeout`.
pub(crate) fn watch_peer_exits(
    network: &Network,
    context: &Context,
    progress: &Arc<Progress>,
    validators: Vec<NodeId>,
    skip_timeout: Duration,
) {
    let validator_count = validators.len() as u64;
    for (index, peer) in (0..).zip(validators).filter(|(_, peer)| *peer != network.node_id()) {
        let (network, context, progress) = (network.clone(), context.clone(), progress.clone());
        network.runtime().clone().spawn(async move {
            loop {
                network.wait_for_close(peer).await;
                network.runtime().sleep(DRAIN_DELAY).await;
                // Every validator now counts as inactive until its next message.
                context.batcher_clock().advance_time(skip_timeout);
                if progress.get_current_view() % validator_count == index {
                    context.voter_clock().advance_time(skip_timeout);
                }
                network.runtime().sleep(MIN_EXIT_INTERVAL).await;
            }
        });
    }
}
