//! The bound on the requests and answers that the server buffers, over all connections.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::error::Result;
use crate::quota::{Quota, Usage};

/// Reserved for each entry of a batch or list before any of them runs. It covers a transaction's hash.
pub const PREPAID_ENTRY_BYTES: usize = 128;
/// What a connection may buffer even if the budget is exhausted, so that small requests are always served.
const GUARANTEED_BYTES: usize = 64 << 10;
/// A connection's subscriptions pause while it has more unsent bytes than this.
const MAX_UNSENT_BYTES: usize = 256 << 10;
const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(250);

struct ByteCounts {
    /// That of the client that the bytes count for.
    client_usage: Arc<Usage>,
    total: usize,
    /// When `total` last fell to 0.
    emptied_at: Instant,
    /// Answers that are queued for the socket.
    unsent: usize,
    sent: usize,
    /// Each gets its signal once `sent` reaches its number.
    sent_signals: VecDeque<(usize, oneshot::Sender<()>)>,
}

/// One connection's share of the budget, which is released when the connection closes.
pub struct ConnectionMemory {
    budget: Arc<Quota>,
    counts: Mutex<ByteCounts>,
    drained: Notify,
    has_open_payment: AtomicBool,
}

impl ConnectionMemory {
    pub fn new(budget: Arc<Quota>, client_usage: Arc<Usage>) -> Arc<Self> {
        Arc::new(Self {
            budget,
            counts: Mutex::new(ByteCounts {
                client_usage,
                total: 0,
                emptied_at: Instant::now(),
                unsent: 0,
                sent: 0,
                sent_signals: VecDeque::new(),
            }),
            drained: Notify::new(),
            has_open_payment: false.into(),
        })
    }

    /// Records that the connection's wallet has started a payment, or has got its receipt.
    pub fn set_open_payment(&self, is_open: bool) {
        self.has_open_payment.store(is_open, Ordering::Relaxed);
    }

    /// Returns whether the connection's wallet is about to send the next request of a payment.
    pub fn has_open_payment(&self) -> bool {
        self.has_open_payment.load(Ordering::Relaxed)
    }

    pub fn get_client_usage(&self) -> Arc<Usage> {
        self.counts.lock().client_usage.clone()
    }

    /// Counts the connection's bytes for another client. A proxy's connection serves one after another.
    pub fn set_client_usage(&self, usage: Arc<Usage>) {
        let counts = &mut *self.counts.lock();
        self.budget.add(&usage, counts.total);
        self.budget.subtract(&counts.client_usage, counts.total);
        counts.client_usage = usage;
    }

    /// Returns since when the connection has had no request, subscription or unsent answer. Each of these holds bytes.
    pub fn find_idle_time(&self) -> Option<Instant> {
        let counts = self.counts.lock();
        (counts.total == 0).then_some(counts.emptied_at)
    }

    /// Returns an empty reservation.
    pub fn create_reservation(self: &Arc<Self>) -> Reservation {
        Reservation { memory: self.clone(), byte_count: 0 }
    }

    /// Counts an answer that can no longer be refused, until the connection has written as many bytes.
    pub fn add_unsent_bytes(&self, byte_count: usize) {
        let counts = &mut *self.counts.lock();
        self.budget.add(&counts.client_usage, byte_count);
        counts.total += byte_count;
        counts.unsent += byte_count;
    }

    /// Sends each of `signals` once the connection has written the bytes that are unsent now, and drops it otherwise.
    ///
    /// Only for HTTP. On a WebSocket, the count includes notifications that are written later or never.
    pub fn signal_when_sent(&self, signals: Vec<oneshot::Sender<()>>) {
        let counts = &mut *self.counts.lock();
        let end = counts.sent + counts.unsent;
        counts.sent_signals.extend(signals.into_iter().map(|signal| (end, signal)));
    }

    /// Returns whether a signal of [`Self::signal_when_sent`] waits for the connection's writes.
    pub fn has_sent_signals(&self) -> bool {
        !self.counts.lock().sent_signals.is_empty()
    }

    fn release_bytes(&self, counts: &mut ByteCounts, byte_count: usize) {
        counts.total -= byte_count;
        if counts.total == 0 && byte_count > 0 {
            counts.emptied_at = Instant::now();
        }
        self.budget.subtract(&counts.client_usage, byte_count);
    }

    /// Releases up to `byte_count` unsent bytes.
    pub fn release_sent_bytes(&self, byte_count: usize) {
        let counts = &mut *self.counts.lock();
        let (byte_count, was_congested) = (byte_count.min(counts.unsent), counts.unsent > MAX_UNSENT_BYTES);
        (counts.unsent, counts.sent) = (counts.unsent - byte_count, counts.sent + byte_count);
        while let Some((_, signal)) = counts.sent_signals.pop_front_if(|(end, _)| *end <= counts.sent) {
            signal.send(()).ok();
        }
        self.release_bytes(counts, byte_count);
        if was_congested && counts.unsent <= MAX_UNSENT_BYTES {
            self.drained.notify_waiters();
        }
    }

    /// Returns whether the peer has too much left to read for its subscriptions to continue.
    pub fn is_congested(&self) -> bool {
        self.counts.lock().unsent > MAX_UNSENT_BYTES
    }

    /// Waits until the connection is not congested, and could reserve `byte_count` bytes.
    pub async fn wait_for_capacity(&self, byte_count: usize) {
        loop {
            let drained = self.drained.notified();
            let is_guaranteed = self.counts.lock().total + byte_count <= GUARANTEED_BYTES;
            if !self.is_congested() && (is_guaranteed || self.budget.has_capacity(&self.get_client_usage(), byte_count))
            {
                return;
            }
            // Other connections release the budget without a notification.
            tokio::time::timeout(CAPACITY_POLL_INTERVAL, drained).await.ok();
        }
    }
}

impl Drop for ConnectionMemory {
    fn drop(&mut self) {
        let counts = self.counts.get_mut();
        self.budget.subtract(&counts.client_usage, counts.total);
    }
}

/// Bytes of one connection, which are released on drop.
pub struct Reservation {
    memory: Arc<ConnectionMemory>,
    byte_count: usize,
}

impl Reservation {
    pub fn add_bytes(&mut self, byte_count: usize) -> Result<()> {
        let ConnectionMemory { budget, counts, .. } = &*self.memory;
        let counts = &mut *counts.lock();
        if counts.total + byte_count <= GUARANTEED_BYTES {
            budget.add(&counts.client_usage, byte_count);
        } else {
            let count_refusal = |_: &_| metrics::counter!("interlane_rpc_refused_buffers_total").increment(1);
            budget.try_add(&counts.client_usage, byte_count).inspect_err(count_refusal)?;
        }
        counts.total += byte_count;
        self.byte_count += byte_count;
        Ok(())
    }

    /// Keeps the reserved bytes until the connection has written as many.
    pub fn hold_until_sent(&mut self) {
        self.memory.counts.lock().unsent += std::mem::take(&mut self.byte_count);
    }

    /// Moves the reserved bytes to a new reservation.
    pub fn take_bytes(&mut self) -> Self {
        Self { memory: self.memory.clone(), byte_count: std::mem::take(&mut self.byte_count) }
    }

    pub fn clear(&mut self) {
        if self.byte_count > 0 {
            self.memory.release_bytes(&mut self.memory.counts.lock(), std::mem::take(&mut self.byte_count));
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.clear();
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use futures::FutureExt;
    use interlane_rpc_types::ErrorCode;

    use super::*;
    use crate::quota::Resource;

    const LIMIT_BYTES: usize = 1 << 20;

    /// Returns the only connection of a budget of `limit_bytes`.
    pub fn create_memory(limit_bytes: usize) -> Arc<ConnectionMemory> {
        ConnectionMemory::new(Quota::new(Resource::BufferedBytes, limit_bytes), Arc::default())
    }

    #[test]
    fn an_exhausted_budget_leaves_each_connection_its_guaranteed_bytes() {
        let budget = Quota::new(Resource::BufferedBytes, LIMIT_BYTES);
        let [mut first, mut second] =
            [(); 2].map(|()| ConnectionMemory::new(budget.clone(), Arc::default()).create_reservation());
        first.add_bytes(LIMIT_BYTES).unwrap();
        second.add_bytes(GUARANTEED_BYTES).unwrap();
        assert_eq!(second.add_bytes(1).unwrap_err().0.code(), ErrorCode::Overloaded as i32);
        first.hold_until_sent();
        drop(first);
        second.add_bytes(LIMIT_BYTES - GUARANTEED_BYTES).unwrap();
    }

    #[tokio::test]
    async fn unsent_answers_pause_subscriptions_until_they_are_written() {
        let memory = create_memory(LIMIT_BYTES);
        let mut response = memory.create_reservation();
        response.add_bytes(LIMIT_BYTES).unwrap();
        response.hold_until_sent();
        drop(response);
        let mut wait = Box::pin(memory.wait_for_capacity(1));
        assert!(wait.as_mut().now_or_never().is_none());
        memory.release_sent_bytes(2 * LIMIT_BYTES);
        assert!(wait.now_or_never().is_some());
        assert!(memory.budget.has_capacity(&memory.get_client_usage(), LIMIT_BYTES));
    }
}
