//! The clocks of the consensus library's actors.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use interlane_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The library subtracts timeouts from the time, so its clock starts well after the Unix epoch.
const CLOCK_START: Duration = Duration::from_secs(1 << 30);

/// The monotonic clock, advanced or slowed. Consensus uses time only for timeouts, so neither affects its safety.
pub(crate) struct ActorClock {
    runtime: Runtime,
    state: Mutex<ClockState>,
    change_signal: Notify,
}

/// The clock showed `start_time` at `started_at`, and has since run `slowdown` times slower than the monotonic one.
struct ClockState {
    started_at: Instant,
    start_time: SystemTime,
    slowdown: u32,
}

impl ClockState {
    fn compute_time(&self, now: Instant) -> SystemTime {
        self.start_time + (now - self.started_at) / self.slowdown
    }
}

impl ActorClock {
    pub fn new(runtime: &Runtime) -> Arc<Self> {
        let state = ClockState { started_at: Instant::default(), start_time: UNIX_EPOCH + CLOCK_START, slowdown: 1 };
        Arc::new(Self { runtime: runtime.clone(), state: state.into(), change_signal: Notify::new() })
    }

    pub fn get_time(&self) -> SystemTime {
        self.state.lock().compute_time(self.runtime.now())
    }

    /// Expires the timeouts that end within `duration` of this clock.
    pub fn advance_time(&self, duration: Duration) {
        self.state.lock().start_time += duration;
        self.change_signal.notify_waiters();
    }

    /// Makes every timeout, and the rest of each running one, last `slowdown` times as long as configured.
    pub fn set_slowdown(&self, slowdown: u32) {
        let mut state = self.state.lock();
        if state.slowdown != slowdown {
            let now = self.runtime.now();
            *state = ClockState { started_at: now, start_time: state.compute_time(now), slowdown };
            self.change_signal.notify_waiters();
        }
    }

    pub async fn sleep_until(self: Arc<Self>, deadline: SystemTime) {
        loop {
            let change = self.change_signal.notified();
            let slowdown = self.state.lock().slowdown;
            // An expired deadline must not wait for the next timer tick.
            let remaining = deadline.duration_since(self.get_time()).unwrap_or_default().saturating_mul(slowdown);
            if remaining.is_zero() || self.runtime.timeout(remaining, change).await.is_err() {
                return;
            }
        }
    }
}
