//! A single-threaded executor that handles many connections' events in batches (`journal/decisions/wallet-requests.md`).
//!
//! On a busy machine, each wake-up of a thread waits for a core and preempts another thread. So one that has just had
//! several events sleeps briefly instead of waiting for the next. A lone client has one at a time, and is never delayed.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

thread_local! {
    /// Events since this thread last ran out of work.
    static EVENT_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Counts an event, such as a request, for the current thread's batching executor.
pub fn record_batched_event() {
    EVENT_COUNT.set(EVENT_COUNT.get().saturating_add(1));
}

/// Returns an executor whose tasks call [`record_batched_event`], and that sleeps for `interval` after a batch.
pub fn build_batching_executor(interval: Duration) -> io::Result<Runtime> {
    let wait_for_batch = move || {
        if EVENT_COUNT.take() > 1 {
            std::thread::sleep(interval);
        }
    };
    Builder::new_current_thread().enable_all().on_thread_park(wait_for_batch).build()
}
