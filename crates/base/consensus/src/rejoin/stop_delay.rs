//! How long a starting validator waits for silent peers and followers after a stop of the log.
//!
//! To a validator, a restored copy of its disk looks like such a stop, and a slow node may prove its later votes.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use interlane_runtime::{Instant, Runtime};

use crate::store::EntryStore;

/// A stop up to this long, such as a restart of the processes, causes no delay.
const SHORT_STOP_DURATION: Duration = Duration::from_secs(5);
const MAX_DELAY: Duration = Duration::from_secs(20);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Lasts for as long as the stop did, within the limits above. It ends once the other validators commit a new entry.
pub(crate) struct StopDelay {
    runtime: Runtime,
    store: Arc<EntryStore>,
    genesis_timestamp_ms: u64,
    started_at: OnceLock<Instant>,
}

impl StopDelay {
    pub fn new(runtime: &Runtime, store: Arc<EntryStore>, genesis_timestamp_ms: u64) -> Self {
        Self { runtime: runtime.clone(), store, genesis_timestamp_ms, started_at: OnceLock::new() }
    }

    /// Starts the delay unless it has started, and returns the time since then.
    pub fn start_timer(&self) -> Duration {
        self.runtime.now() - *self.started_at.get_or_init(|| self.runtime.now())
    }

    pub fn is_running(&self) -> bool {
        let elapsed = self.start_timer();
        // The age includes the time that has elapsed.
        elapsed < MAX_DELAY && self.read_newest_age() > SHORT_STOP_DURATION + 2 * elapsed
    }

    /// Returns whether a validator that started `uptime` ago found the log stopped, and may still refuse the jump of block
    /// time. The application's wait for the clocks has the limits above.
    pub fn may_refuse_blocks(&self, uptime: Duration) -> bool {
        uptime < MAX_DELAY && self.read_newest_age() > SHORT_STOP_DURATION + uptime
    }

    pub async fn wait_for_end(&self) {
        while self.is_running() {
            self.runtime.sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns the age of the newest committed entry. A genesis with a `timestamp_ms` of 0 names no time.
    fn read_newest_age(&self) -> Duration {
        let last_index = self.store.entries.lock_indexes().last_index();
        let entry = last_index.and_then(|index| self.store.entries.read_value(index).ok()?);
        match entry.map_or(self.genesis_timestamp_ms, |entry| entry.block.header.timestamp_ms) {
            0 => Duration::ZERO,
            timestamp_ms => Duration::from_millis(self.runtime.get_unix_time_ms().saturating_sub(timestamp_ms)),
        }
    }
}
