//! The time limits and the wait that the services share, and the histogram of a payment's stages.

use std::time::Duration;

use tokio::sync::Notify;

/// A chain is unready once a finalized commitment has waited this long, and one block time, for the node's own result.
pub(crate) const MAX_CHAIN_LAG: Duration = Duration::from_secs(1);
/// A node is unready once an ordered input has waited this long, and one block time, for its execution.
pub(crate) const MAX_EXECUTION_LAG: Duration = Duration::from_millis(2500);
/// Pause before a failed request to other nodes is repeated.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Waits until `find` returns a value, and calls it again after each [`Notify::notify_waiters`] of `changed`.
///
/// A `watch` channel would wake its receivers in an order that a simulation's seed does not fix.
pub(crate) async fn wait_until<T>(changed: &Notify, mut find: impl FnMut() -> Option<T>) -> T {
    loop {
        let notified = changed.notified();
        if let Some(value) = find() {
            return value;
        }
        notified.await;
    }
}

/// Records the duration of one stage of a payment's path.
pub(crate) fn record_stage(stage: &'static str, duration: Duration) {
    metrics::histogram!("interlane_stage_seconds", "stage" => stage).record(duration);
}
