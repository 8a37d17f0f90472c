//! The nonces that clients have read, which tell a second payment from a retry of the first.
//!
//! Both are the same bytes. But a wallet signs a nonce twice only if it has read it twice, or if it caches its reads
//! (`journal/PAY-25-repeat-read-as-low-nonce.md`).

use std::time::Duration;

use interlane_primitives::{Address, ChainId};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tokio::time::Instant;

const MAX_RECORDS: usize = 1 << 18;
/// A read that precedes a send by more than this does not count.
const READ_WINDOW: Duration = Duration::from_secs(10);

/// A chain, a sender and its nonce.
type Key = (ChainId, Address, u64);

/// The reads of all chains: the time of the last one, and of the one before it.
pub(crate) struct NonceReads(Mutex<Cache<Key, [Option<Instant>; 2]>>);

impl Default for NonceReads {
    fn default() -> Self {
        Self(Cache::new(MAX_RECORDS).into())
    }
}

impl NonceReads {
    pub fn record_read(&self, key: Key) {
        let mut reads = self.0.lock();
        let previous = reads.peek(&key).and_then(|&[last, _]| last);
        reads.insert(key, [Some(Instant::now()), previous]);
    }

    /// Returns the number of reads, up to 2, that can belong to a send that arrived at `received_at`.
    pub fn count_reads(&self, key: Key, received_at: Instant) -> usize {
        let times = self.0.lock().peek(&key).copied().unwrap_or_default();
        times.into_iter().flatten().filter(|&time| received_at < time + READ_WINDOW).count()
    }
}
