//! A single-threaded executor that handles many connections' events in batches (`journal/wallet-requests.md`).
//!
//! Waking a thread for each request costs as much as the request. So a thread that has just had several events sleeps
//! for a moment instead of waiting for the next one. A lone client, which has one event at a time, is never delayed.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// Also the most that batching adds to each wait of a request.
const BATCH_INTERVAL: Duration = Duration::from_millis(2);

thread_local! {
    /// Events since this thread last ran out of work.
    static EVENT_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Counts an event, such as a request, for the current thread's batching executor.
pub fn record_batched_event() {
    EVENT_COUNT.set(EVENT_COUNT.get().saturating_add(1));
}

/// Returns an executor whose tasks call [`record_batched_event`].
pub fn build_batching_executor() -> io::Result<Runtime> {
    let wait_for_batch = || {
        if EVENT_COUNT.take() > 1 {
            std::thread::sleep(BATCH_INTERVAL);
        }
    };
    Builder::new_current_thread().enable_all().on_thread_park(wait_for_batch).build()
}
