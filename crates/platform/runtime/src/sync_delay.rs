//! A slow disk for fault tests on real processes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

static SYNC_DELAY_MS: AtomicU64 = AtomicU64::new(0);

/// Makes each sync of a real file or store in this process take `delay_ms` longer. Nodes never call it.
pub fn set_sync_delay_ms(delay_ms: u64) {
    SYNC_DELAY_MS.store(delay_ms, Relaxed);
}

pub(crate) fn apply_sync_delay() {
    if let delay_ms @ 1.. = SYNC_DELAY_MS.load(Relaxed) {
        std::thread::sleep(Duration::from_millis(delay_ms));
    }
}
