//! What a client has last read with `eth_blockNumber`.
//!
//! ethers reads the block number with each send and before `waitForTransaction`, and reuses every answer for
//! [`CLIENT_CACHE_DURATION`]. Finality is faster than that, and an idle chain makes no further block that would correct
//! a stale number (`journal/PAY-1-equal-payments.md`, `journal/STUCK-2-held-receipts.md`).

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) const CLIENT_CACHE_DURATION: Duration = Duration::from_millis(250);
/// Time for a client that has got a receipt to subscribe to new headers.
const SUBSCRIPTION_WINDOW: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct HeadRead {
    number: u64,
    read_at: Instant,
    /// The block and the time of the last receipt that was answered from above `number`.
    newer_receipt: Option<(u64, Instant)>,
}

/// One chain's head, as a WebSocket connection or the HTTP requests of an address know it.
#[derive(Default)]
pub(crate) struct ClientHead(Mutex<Option<HeadRead>>);

impl ClientHead {
    pub fn record_read(&self, number: u64) {
        *self.0.lock() = Some(HeadRead { number, read_at: Instant::now(), newer_receipt: None });
    }

    /// Returns whether the client may have had the block number in its cache at `time` or later.
    pub fn is_cached_since(&self, time: Instant) -> bool {
        self.0.lock().is_some_and(|read| time < read.read_at + CLIENT_CACHE_DURATION)
    }

    pub fn record_receipt(&self, block_number: u64) {
        if let Some(read) = self.0.lock().as_mut().filter(|read| read.number < block_number) {
            read.newer_receipt = Some((block_number, Instant::now()));
        }
    }

    /// Returns, once, the block of a recent receipt for whose header the client may be waiting.
    pub fn take_unconfirmed_number(&self) -> Option<u64> {
        let (number, answered_at) = self.0.lock().as_mut()?.newer_receipt.take()?;
        (answered_at.elapsed() < SUBSCRIPTION_WINDOW).then_some(number)
    }
}
