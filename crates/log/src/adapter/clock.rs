//! The clocks of the consensus library's actors.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use interlane_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The library subtracts timeouts from the time, so its clock starts well after the Unix epoch.
const CLOCK_START: Duration = Duration::from_secs(1 << 30);

/// The monotonic clock plus an offset. Consensus uses time only for timeouts, so no offset affects its safety.
pub(crate) struct ActorClock {
    runtime: Runtime,
    offset: Mutex<Duration>,
    advance_signal: Notify,
}

impl ActorClock {
    pub fn new(runtime: &Runtime) -> Arc<Self> {
        Arc::new(Self { runtime: runtime.clone(), offset: CLOCK_START.into(), advance_signal: Notify::new() })
    }

    pub fn get_time(&self) -> SystemTime {
        UNIX_EPOCH + *self.offset.lock() + (self.runtime.now() - Instant::default())
    }

    /// Expires the timeouts that end within `duration`.
    pub fn advance_time(&self, duration: Duration) {
        *self.offset.lock() += duration;
        self.advance_signal.notify_waiters();
    }

    pub async fn sleep_until(self: Arc<Self>, deadline: SystemTime) {
        loop {
            let advance = self.advance_signal.notified();
            // An expired deadline must not wait for the next timer tick.
            let remaining = deadline.duration_since(self.get_time()).unwrap_or_default();
            if remaining.is_zero() || self.runtime.timeout(remaining, advance).await.is_err() {
                return;
            }
        }
    }
}
