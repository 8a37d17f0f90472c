//! The transactions whose sending has just succeeded, or still can.
//!
//! A wallet that pays twice with a stale nonce signs the same bytes twice. It does so at once, so an early repeat must not
//! succeed unless it is a retry (`journal/bugs/PAY-1-equal-payments.md`).

use std::time::Duration;

use foldhash::HashMap;
use interlane_primitives::Hash;
use parking_lot::Mutex;
use tokio::time::Instant;

/// For this long after a success, the same bytes can be a second payment.
pub(super) const REPEAT_WINDOW: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Record {
    succeeded_at: Option<Instant>,
    /// The number of its [`ActiveSend`]s.
    call_count: u32,
}

impl Record {
    fn has_recent_success(&self, now: Instant) -> bool {
        self.succeeded_at.is_some_and(|time| now < time + REPEAT_WINDOW)
    }

    fn is_live(&self, now: Instant) -> bool {
        self.call_count > 0 || self.has_recent_success(now)
    }
}

#[derive(Default)]
struct Records {
    by_hash: HashMap<Hash, Record>,
    pruned_at: Option<Instant>,
}

/// The sends of one chain, through any method.
#[derive(Default)]
pub struct Acknowledgements(Mutex<Records>);

/// A call whose transaction is admitted. If it is dropped without a success, it leaves no record.
pub(super) struct ActiveSend<'a> {
    acknowledgements: &'a Acknowledgements,
    hash: Hash,
    /// Whether another call for `hash` was active at its start, or had succeeded within [`REPEAT_WINDOW`].
    pub is_repeat: bool,
    has_succeeded: bool,
}

impl Acknowledgements {
    pub(super) fn start_send(&self, hash: Hash) -> ActiveSend<'_> {
        let (mut records, now) = (self.0.lock(), Instant::now());
        if records.pruned_at.is_none_or(|time| now >= time + REPEAT_WINDOW) {
            records.pruned_at = Some(now);
            records.by_hash.retain(|_, record| record.is_live(now));
            let capacity = 2 * records.by_hash.len();
            records.by_hash.shrink_to(capacity);
        }
        let record = records.by_hash.entry(hash).or_default();
        let is_repeat = record.is_live(now);
        record.call_count += 1;
        ActiveSend { acknowledgements: self, hash, is_repeat, has_succeeded: false }
    }

    pub fn find_success_time(&self, hash: Hash) -> Option<Instant> {
        self.0.lock().by_hash.get(&hash)?.succeeded_at
    }
}

impl ActiveSend<'_> {
    pub fn record_success(mut self) {
        self.has_succeeded = true;
    }
}

impl Drop for ActiveSend<'_> {
    fn drop(&mut self) {
        let (mut records, now) = (self.acknowledgements.0.lock(), Instant::now());
        let record = records.by_hash.get_mut(&self.hash).expect("a record with an active call is not pruned");
        record.call_count -= 1;
        if self.has_succeeded && !record.has_recent_success(now) {
            record.succeeded_at = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_send_is_a_repeat_while_another_is_active_and_for_a_second_after_its_success() {
        let acknowledgements = Acknowledgements::default();
        let is_repeat = || acknowledgements.start_send(Hash::ZERO).is_repeat;
        assert_eq!([is_repeat(), is_repeat()], [false; 2]);
        let first = acknowledgements.start_send(Hash::ZERO);
        acknowledgements.0.lock().pruned_at = None;
        assert!(is_repeat());
        first.record_success();
        let end = acknowledgements.find_success_time(Hash::ZERO).unwrap() + REPEAT_WINDOW;
        let record = &acknowledgements.0.lock().by_hash[&Hash::ZERO];
        assert_eq!([end - Duration::from_millis(1), end].map(|now| record.is_live(now)), [true, false]);
    }
}
