//! The threads that accept and serve connections.
//!
//! Each has its own executor and its own poller. A shared poller serializes every connect and close, and a shared executor
//! wakes other threads for tasks that take microseconds (`journal/decisions/wallet-requests.md`).

use std::io;
use std::num::NonZeroUsize;
use std::time::Duration;

use interlane_rpc_methods::Config;
use tokio::runtime::Handle;

/// The most that a busy thread adds to each wait of a request.
const BATCH_INTERVAL: Duration = Duration::from_millis(2);

/// Starts a thread that runs until the process ends.
pub(crate) fn start_thread(name: &str) -> io::Result<Handle> {
    let executor = Box::leak(Box::new(interlane_runtime::build_batching_executor(BATCH_INTERVAL)?));
    let handle = executor.handle().clone();
    std::thread::Builder::new().name(name.into()).spawn(|| executor.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}

pub(crate) fn start_connection_threads(config: &Config) -> io::Result<Vec<Handle>> {
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let default_count = (core_count / 4).clamp(4, 16).min(core_count);
    (0..config.connection_threads.map_or(default_count, NonZeroUsize::get))
        .map(|_| start_thread("connections"))
        .collect()
}
