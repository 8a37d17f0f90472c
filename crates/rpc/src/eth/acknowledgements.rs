//! The transactions whose sending has just succeeded.
//!
//! A wallet that pays twice with a stale nonce signs the same bytes twice. It does so at once, so an early repeat must not
//! succeed unless it is a retry (`journal/PAY-1-equal-payments.md`).

use std::time::Duration;

use foldhash::HashMap;
use interlane_primitives::Hash;
use parking_lot::Mutex;
use tokio::time::Instant;

/// For this long after a success, the same bytes can be a second payment.
pub(super) const REPEAT_WINDOW: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Records {
    times: HashMap<Hash, Instant>,
    pruned_at: Option<Instant>,
}

/// The successes of one method on one chain.
#[derive(Default)]
pub(crate) struct Acknowledgements(Mutex<Records>);

impl Acknowledgements {
    /// Records a success for `hash`, unless it has had one within [`REPEAT_WINDOW`]. Returns whether it did.
    pub fn record_success(&self, hash: Hash) -> bool {
        let (mut records, now) = (self.0.lock(), Instant::now());
        let is_recent = |time: Instant| now < time + REPEAT_WINDOW;
        if !records.pruned_at.is_some_and(is_recent) {
            records.pruned_at = Some(now);
            records.times.retain(|_, time| is_recent(*time));
            let capacity = 2 * records.times.len();
            records.times.shrink_to(capacity);
        }
        if records.times.get(&hash).copied().is_some_and(is_recent) {
            return false;
        }
        records.times.insert(hash, now);
        true
    }

    pub fn find_success_time(&self, hash: Hash) -> Option<Instant> {
        self.0.lock().times.get(&hash).copied()
    }
}
