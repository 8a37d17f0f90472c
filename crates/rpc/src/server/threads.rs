//! The threads that serve connections.
//!
//! Each has its own executor and its own poller. A shared poller serializes every connect and close, and a shared executor
//! wakes other threads for tasks that take microseconds (`journal/wallet-requests.md`).

use std::io;
use std::num::NonZeroUsize;

use tokio::runtime::{Builder, Handle};

use crate::Config;

/// Starts the threads, which run until the process ends.
pub(super) fn start_connection_threads(config: &Config) -> io::Result<Vec<Handle>> {
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let default_count = (core_count / 4).clamp(4, 16).min(core_count);
    let start_thread = |_| {
        let executor = Box::leak(Box::new(Builder::new_current_thread().enable_all().build()?));
        let handle = executor.handle().clone();
        std::thread::Builder::new()
            .name("connections".into())
            .spawn(|| executor.block_on(std::future::pending::<()>()))?;
        Ok(handle)
    };
    (0..config.connection_threads.map_or(default_count, NonZeroUsize::get)).map(start_thread).collect()
}
