//! The nonces that clients have read, which tell a second payment from a retry of the first.
//!
//! Both are the same bytes. But a wallet signs a nonce twice only if it has read it twice, or if it caches its reads
//! (`journal/bugs/PAY-25-repeat-read-as-low-nonce.md`).

use std::time::Duration;

use interlane_primitives::{Address, ChainId, Hash};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tokio::time::Instant;

const MAX_RECORDS: usize = 1 << 18;
/// A read that precedes a send by more than this does not count.
const READ_WINDOW: Duration = Duration::from_secs(10);

/// A chain, a sender and its nonce.
type Key = (ChainId, Address, u64);

#[derive(Clone, Copy, Default)]
struct Record {
    /// The time of the last read, and of the one before it.
    read_times: [Option<Instant>; 2],
    /// The times of the first and the last read from finalized state, which gives the nonce until its transaction is finalized.
    finalized_read_times: Option<(Instant, Instant)>,
    /// The transaction that followed such a read, and the arrival of its first send.
    first_send: Option<(Hash, Instant)>,
}

/// The reads of all chains.
pub struct NonceReads(Mutex<Cache<Key, Record>>);

impl Default for NonceReads {
    fn default() -> Self {
        Self(Cache::new(MAX_RECORDS).into())
    }
}

impl NonceReads {
    /// Starts with the `sends` that followed a read from finalized state in the previous process.
    pub fn restore(sends: Vec<(Key, Hash)>) -> Self {
        let (reads, now) = (Self::default(), Instant::now());
        for (key, hash) in sends {
            let record =
                Record { finalized_read_times: Some((now, now)), first_send: Some((hash, now)), ..Record::default() };
            reads.0.lock().insert(key, record);
        }
        reads
    }

    /// Returns whether a send that arrived at `received_at` follows a read from finalized state.
    pub fn has_finalized_read(&self, key: Key, received_at: Instant) -> bool {
        let times = self.0.lock().peek(&key).and_then(|record| record.finalized_read_times);
        times.is_some_and(|(first, last)| first <= received_at && received_at < last + READ_WINDOW)
    }

    pub fn record_read(&self, key: Key, is_pending: bool) {
        let (mut records, now) = (self.0.lock(), Instant::now());
        let mut record = records.peek(&key).copied().unwrap_or_default();
        record.read_times = [Some(now), record.read_times[0]];
        if !is_pending {
            record.finalized_read_times.get_or_insert((now, now)).1 = now;
        }
        records.insert(key, record);
    }

    /// Records a send of `hash` that arrived at `received_at`. Returns whether both it and the first send of `hash` have
    /// followed a read of their own from finalized state, as the equal payments of cast do (`journal/bugs/PAY-49-latest-nonce.md`).
    pub fn record_send(&self, key: Key, hash: Hash, received_at: Instant) -> bool {
        let mut records = self.0.lock();
        let Some(mut record) = records.peek_mut(&key) else { return false };
        let times = record.finalized_read_times.filter(|&(_, time)| received_at < time + READ_WINDOW);
        let Some((first_read_time, last_read_time)) = times else { return false };
        match record.first_send {
            Some((first_hash, send_time)) if first_hash == hash => send_time < last_read_time,
            _ => {
                record.first_send = (first_read_time <= received_at).then_some((hash, received_at));
                false
            }
        }
    }

    /// Returns the number of reads, up to 2, that can belong to a send that arrived at `received_at`.
    pub fn count_reads(&self, key: Key, received_at: Instant) -> usize {
        let times = self.0.lock().peek(&key).map(|record| record.read_times).unwrap_or_default();
        times.into_iter().flatten().filter(|&time| received_at < time + READ_WINDOW).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_send_is_a_second_payment_only_if_each_send_has_followed_a_finalized_read() {
        for (steps, expected) in [
            ("latest send latest send", true),
            ("latest send latest send latest send", true),
            ("latest send send", false),
            ("latest send pending send", false),
            ("latest send latest replacement", false),
            ("pending send latest send", false),
            ("send latest send", false),
            ("restore latest send", true),
            ("restore send", false),
            ("restore pending send", false),
        ] {
            let (mut reads, key, mut actual) = (NonceReads::default(), (ChainId(1), Address::ZERO, 0), false);
            for step in steps.split(' ') {
                // Each step needs a time of its own.
                std::thread::sleep(Duration::from_millis(1));
                match step {
                    "latest" | "pending" => reads.record_read(key, step == "pending"),
                    "restore" => reads = NonceReads::restore(vec![(key, Hash::repeat_byte(1))]),
                    _ => actual = reads.record_send(key, Hash::repeat_byte(u8::from(step == "send")), Instant::now()),
                }
            }
            assert_eq!(actual, expected, "{steps}");
        }
    }
}
