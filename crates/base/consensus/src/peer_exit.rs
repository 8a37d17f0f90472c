//! Skips the views of a validator from the moment at which its process exits.
//!
//! Simplex takes no hint about connections, and would first wait for two of that validator's views to time out. So its
//! clocks are advanced by the time that it would have waited. See `journal/decisions/planned-restarts.md`.

use std::time::Duration;

use futures::future::join_all;
use interlane_network::Network;
use interlane_primitives::NodeId;

use crate::adapter::Context;
use crate::progress::EpochProgress;

/// The last messages of the validator arrive on another connection, and would mark it as active again.
const DRAIN_DELAY: Duration = Duration::from_millis(5);
/// Keeps a faulty validator from making the others look inactive again and again.
const MIN_EXIT_INTERVAL: Duration = Duration::from_secs(10);

/// `validators` are in the order of their signer indexes. No timeout of simplex may exceed `skip_timeout`.
pub(crate) async fn watch_peer_exits(
    network: &Network,
    context: &Context,
    progress: &EpochProgress,
    validators: &[NodeId],
    skip_timeout: Duration,
) {
    let watch_peer = |(index, &peer)| async move {
        loop {
            network.wait_for_close(peer).await;
            network.runtime().sleep(DRAIN_DELAY).await;
            // Every validator now counts as inactive until its next message.
            context.batcher_clock().advance_time(skip_timeout);
            if progress.schedule.get_leader_index(progress.get_current_view()) == index {
                context.voter_clock().advance_time(skip_timeout);
            }
            network.runtime().sleep(MIN_EXIT_INTERVAL).await;
        }
    };
    join_all((0..).zip(validators).filter(|&(_, &peer)| peer != network.node_id()).map(watch_peer)).await;
}
