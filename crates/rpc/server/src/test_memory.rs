//! A memory budget for unit tests.

use std::sync::Arc;

use interlane_rpc_methods::memory::ConnectionMemory;
use interlane_rpc_methods::quota::{Quota, Resource};

/// Returns the only connection of a budget of `limit_bytes`.
pub fn create_memory(limit_bytes: usize) -> Arc<ConnectionMemory> {
    ConnectionMemory::new(Quota::new(Resource::BufferedBytes, limit_bytes), Arc::default())
}
