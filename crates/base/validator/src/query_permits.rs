//! The threads that read the archive, or check requests that anyone may send.

use interlane_network::PeerPermits;

const THREAD_COUNT: usize = 4;
/// Queries that run or wait for a thread, of one peer, and of all unregistered peers together.
const MAX_ACTIVE_QUERIES: usize = 2;

pub(crate) struct QueryPermits(pub PeerPermits);

impl Default for QueryPermits {
    fn default() -> Self {
        Self(PeerPermits::new(THREAD_COUNT, MAX_ACTIVE_QUERIES))
    }
}
