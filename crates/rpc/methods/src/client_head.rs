//! What a client has last read with `eth_blockNumber`, and whether it waits for a further block.
//!
//! ethers reads the block number with each send and before `waitForTransaction`, and reuses every answer for
//! [`CLIENT_CACHE_DURATION`]. Libraries count confirmations, and poll filters, only when that number rises, which on an
//! idle chain needs an empty block (`journal/bugs/PAY-1-equal-payments.md`, `journal/bugs/WRONG-27-last-event.md`).

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) const CLIENT_CACHE_DURATION: Duration = Duration::from_millis(250);
/// Time for a client that has got a receipt to subscribe to new headers.
const SUBSCRIPTION_WINDOW: Duration = Duration::from_secs(2);
/// A client that sees no new block for this long may get an empty one.
pub(crate) const IDLE_DURATION: Duration = Duration::from_secs(3);
/// A client polls once it has made this many reads, each within [`MAX_POLL_INTERVAL`] of the one before.
const MIN_POLL_COUNT: u32 = 3;
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(60);
/// Empty blocks give a receipt up to this many confirmations, within [`CONFIRMATION_TIMEOUT`] of its last request.
pub(crate) const MAX_CONFIRMATIONS: u64 = 64;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(900);

/// Returns whether a receipt of `block_number` that was answered at `responded_at` gets an empty block after `number`.
pub(crate) fn needs_confirmation(block_number: u64, responded_at: Instant, number: u64) -> bool {
    number + 1 < block_number + MAX_CONFIRMATIONS && responded_at.elapsed() < CONFIRMATION_TIMEOUT
}

#[derive(Clone, Copy)]
struct HeadRead {
    number: u64,
    /// The first read of `number`.
    first_read_at: Instant,
    read_at: Instant,
    poll_count: u32,
}

#[derive(Default)]
struct Reads {
    head: Option<HeadRead>,
    /// The highest block of a receipt, and the time of the last receipt from it.
    receipt: Option<(u64, Instant)>,
    /// When a receipt was answered from above a block number that the client may have had in its cache.
    unconfirmed_at: Option<Instant>,
}

/// One chain's head, as a WebSocket connection or the HTTP requests of an address know it.
#[derive(Default)]
pub struct ClientHead(Mutex<Reads>);

impl ClientHead {
    /// Returns whether the client polls, and has got `number` for [`IDLE_DURATION`].
    pub fn record_read(&self, number: u64, now: Instant) -> bool {
        let mut reads = self.0.lock();
        let previous = reads.head.filter(|read| now < read.read_at + MAX_POLL_INTERVAL);
        let first_read_at = previous.filter(|read| read.number == number).map_or(now, |read| read.first_read_at);
        let poll_count = previous.map_or(1, |read| read.poll_count.saturating_add(1));
        reads.head = Some(HeadRead { number, first_read_at, read_at: now, poll_count });
        poll_count >= MIN_POLL_COUNT && now >= first_read_at + IDLE_DURATION
    }

    /// Returns whether the client may have had the block number in its cache at `time` or later.
    pub fn is_cached_since(&self, time: Instant) -> bool {
        self.0.lock().head.is_some_and(|read| time < read.read_at + CLIENT_CACHE_DURATION)
    }

    /// Returns whether the client may poll again, so that this record must outlive its connections. A receipt needs no
    /// record once the finalized block, which has `head_number`, gives it all its confirmations.
    pub fn is_active(&self, head_number: u64, now: Instant) -> bool {
        let reads = self.0.lock();
        let receipt = reads.receipt.filter(|&(block_number, _)| head_number < block_number + MAX_CONFIRMATIONS);
        let times = [reads.head.map(|read| read.read_at), receipt.map(|(_, time)| time)];
        times.into_iter().flatten().any(|time| now < time + MAX_POLL_INTERVAL)
    }

    /// Records the answer to a request that arrived at `requested_at`.
    pub fn record_receipt(&self, block_number: u64, requested_at: Instant) {
        let (mut reads, now) = (self.0.lock(), Instant::now());
        if reads
            .head
            .is_some_and(|read| read.number < block_number && requested_at < read.read_at + SUBSCRIPTION_WINDOW)
        {
            reads.unconfirmed_at = Some(now);
        }
        reads.receipt = reads.receipt.max(Some((block_number, now)));
    }

    /// Returns whether the client may wait for a receipt's confirmation by a block after `number`.
    pub fn awaits_confirmation(&self, number: u64) -> bool {
        self.0
            .lock()
            .receipt
            .is_some_and(|(block_number, responded_at)| needs_confirmation(block_number, responded_at, number))
    }

    /// Returns, once, whether the client may be waiting for the header that confirms a recent receipt.
    pub fn take_unconfirmed_receipt(&self) -> bool {
        self.0.lock().unconfirmed_at.take().is_some_and(|time| time.elapsed() < SUBSCRIPTION_WINDOW)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_client_that_polls_an_unchanged_number_after_a_receipt_gets_empty_blocks() {
        let (head, start) = (ClientHead::default(), Instant::now());
        let reads = [(0, 7), (4, 7), (8, 7), (12, 8), (14, 8), (16, 8), (76, 8)];
        let results = reads.map(|(seconds, number)| head.record_read(number, start + Duration::from_secs(seconds)));
        assert_eq!(results, [false, false, true, false, false, true, false]);
        assert!(!head.awaits_confirmation(8));
        head.record_receipt(7, start);
        assert_eq!([69, 70].map(|number| head.awaits_confirmation(number)), [true, false]);
    }

    #[test]
    fn a_receipt_keeps_its_record_only_until_it_has_all_confirmations() {
        let (head, now) = (ClientHead::default(), Instant::now());
        head.record_receipt(7, now);
        assert_eq!([7, 70, 71].map(|number| head.is_active(number, now)), [true, true, false]);
    }
}
