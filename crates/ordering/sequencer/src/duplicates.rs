//! Detects a transaction that several nodes submit at about the same time.
//!
//! Clients retry on other nodes, so a transaction behind a nonce gap is in several pools, which all release it when the
//! gap closes. Each copy in a batch would cost every verifier a signature check.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use interlane_primitives::ChainId;
use interlane_runtime::Instant;

/// Shorter than the nodes' resubmission timeout, so that a transaction which was lost or skipped passes again.
const WINDOW: Duration = Duration::from_millis(700);
const MAX_ENTRIES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct DuplicateFilter {
    hasher: foldhash::quality::RandomState,
    hashes: foldhash::HashSet<u64>,
    by_arrival: VecDeque<(Instant, u64)>,
}

impl DuplicateFilter {
    /// Records the transaction `raw`, and returns whether it is new.
    pub fn insert_transaction(&mut self, chain: ChainId, raw: &[u8], now: Instant) -> bool {
        while let Some((_, hash)) =
            self.by_arrival.pop_front_if(|(arrival, _)| now - *arrival > WINDOW || self.hashes.len() >= MAX_ENTRIES)
        {
            self.hashes.remove(&hash);
        }
        let hash = self.hasher.hash_one((chain, raw));
        let is_new = self.hashes.insert(hash);
        self.by_arrival.extend(is_new.then_some((now, hash)));
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_is_dropped_and_resubmission_passes() {
        let mut filter = DuplicateFilter::default();
        let mut insert = |chain: u64, raw: &[u8], time_ms| {
            filter.insert_transaction(chain.into(), raw, Instant::default() + Duration::from_millis(time_ms))
        };
        assert!(insert(1, b"first", 0) && insert(1, b"second", 0) && insert(2, b"first", 0));
        assert!(!insert(1, b"first", 600));
        assert!(insert(1, b"first", 750));
    }
}
