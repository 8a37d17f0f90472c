//! Learns from the sequencers that the relayer whose first backup this one is has exited.

use std::sync::Arc;
use std::time::Duration;

use interlane_follower::ViewWatch;
use interlane_network::Network;
use interlane_wire::sequencer::SubscribeRelayerExits;
use tokio::sync::Notify;

use crate::Config;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Notifies `exit_signal` of each exit. All relayers use the first sequencer; while it is down, timeouts apply.
pub(crate) async fn watch_predecessor(network: Network, base: ViewWatch, config: Config, exit_signal: Arc<Notify>) {
    let Config { index, count, .. } = config;
    let request = SubscribeRelayerExits { index, watched_index: index.checked_sub(1).unwrap_or(count - 1) };
    loop {
        let mut subscription = network.subscribe(base.get_view().registry().sequencers[0], &request);
        while subscription.next().await.is_ok() {
            exit_signal.notify_one();
        }
        network.runtime().sleep(RETRY_DELAY).await;
    }
}
