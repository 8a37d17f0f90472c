//! The bound on the requests and answers that the server buffers, over all connections.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use interlane_api::ErrorCode;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::error::{Result, RpcError};

/// What a connection may buffer even if the budget is exhausted, so that small requests are always served.
const GUARANTEED_BYTES: usize = 256 << 10;
/// A connection's subscriptions pause while it has more unsent bytes than this.
const MAX_UNSENT_BYTES: usize = 256 << 10;
const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The bytes that all connections share.
pub(crate) struct MemoryBudget {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { limit_bytes, used_bytes: 0.into() })
    }

    pub fn add_connection(self: &Arc<Self>) -> Arc<ConnectionMemory> {
        Arc::new(ConnectionMemory { budget: self.clone(), usage: Mutex::default(), drained: Notify::new() })
    }
}

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    /// Answers that jsonrpsee has queued for the socket.
    unsent_bytes: usize,
    /// The sizes of the WebSocket messages whose calls are running.
    message_sizes: BinaryHeap<Reverse<usize>>,
}

/// One connection's share of the budget, which is released when the connection closes.
pub(crate) struct ConnectionMemory {
    budget: Arc<MemoryBudget>,
    usage: Mutex<Usage>,
    drained: Notify,
}

impl ConnectionMemory {
    /// Returns an empty reservation.
    pub fn create_reservation(self: &Arc<Self>) -> Reservation {
        Reservation { memory: self.clone(), byte_count: 0 }
    }

    fn has_capacity(&self, usage: &Usage, used_bytes: usize, byte_count: usize) -> bool {
        usage.total_bytes + byte_count <= GUARANTEED_BYTES || used_bytes + byte_count <= self.budget.limit_bytes
    }

    fn release_bytes(&self, usage: &mut Usage, byte_count: usize) {
        usage.total_bytes -= byte_count;
        self.budget.used_bytes.fetch_sub(byte_count, Ordering::Relaxed);
    }

    /// Releases `byte_count` bytes that [`Reservation::hold_until_sent`] has held.
    pub fn release_sent_bytes(&self, byte_count: usize) {
        let usage = &mut *self.usage.lock();
        let (byte_count, was_congested) = (byte_count.min(usage.unsent_bytes), usage.unsent_bytes > MAX_UNSENT_BYTES);
        usage.unsent_bytes -= byte_count;
        self.release_bytes(usage, byte_count);
        if was_congested && usage.unsent_bytes <= MAX_UNSENT_BYTES {
            self.drained.notify_waiters();
        }
    }

    /// Releases one message that [`Reservation::hold_until_answered`] has held. jsonrpsee does not say which message a
    /// call came from, so this is the smallest, which never undercounts.
    pub fn release_message(&self) {
        let usage = &mut *self.usage.lock();
        if let Some(Reverse(byte_count)) = usage.message_sizes.pop() {
            self.release_bytes(usage, byte_count);
        }
    }

    /// Returns whether the peer has too much left to read for its subscriptions to continue.
    pub fn is_congested(&self) -> bool {
        self.usage.lock().unsent_bytes > MAX_UNSENT_BYTES
    }

    /// Waits until the connection is not congested, and could reserve `byte_count` bytes.
    pub async fn wait_for_capacity(&self, byte_count: usize) {
        loop {
            let (drained, used_bytes) = (self.drained.notified(), self.budget.used_bytes.load(Ordering::Relaxed));
            if !self.is_congested() && self.has_capacity(&self.usage.lock(), used_bytes, byte_count) {
                return;
            }
            // Other connections release the budget without a notification.
            tokio::time::timeout(CAPACITY_POLL_INTERVAL, drained).await.ok();
        }
    }
}

impl Drop for ConnectionMemory {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.usage.get_mut().total_bytes, Ordering::Relaxed);
    }
}

/// Bytes of one connection, which are released on drop.
pub(crate) struct Reservation {
    memory: Arc<ConnectionMemory>,
    byte_count: usize,
}

impl Reservation {
    pub fn add_bytes(&mut self, byte_count: usize) -> Result<()> {
        let (budget, usage) = (&self.memory.budget, &mut *self.memory.usage.lock());
        let add = |used_bytes| self.memory.has_capacity(usage, used_bytes, byte_count).then(|| used_bytes + byte_count);
        if budget.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).is_err() {
            metrics::counter!("interlane_rpc_refused_buffers_total").increment(1);
            let limit = budget.limit_bytes;
            let message = format!("overloaded, retry later: requests and answers exceed max_buffered_bytes = {limit}");
            return Err(RpcError::new(ErrorCode::Overloaded, message));
        }
        usage.total_bytes += byte_count;
        self.byte_count += byte_count;
        Ok(())
    }

    /// Keeps the reserved bytes until the connection has written as many.
    pub fn hold_until_sent(&mut self) {
        self.memory.usage.lock().unsent_bytes += std::mem::take(&mut self.byte_count);
    }

    /// Keeps the reserved bytes, those of one WebSocket message, until a call of the connection ends.
    pub fn hold_until_answered(&mut self) {
        self.memory.usage.lock().message_sizes.push(Reverse(std::mem::take(&mut self.byte_count)));
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.memory.release_bytes(&mut self.memory.usage.lock(), self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const LIMIT_BYTES: usize = 1 << 20;

    #[test]
    fn an_exhausted_budget_leaves_each_connection_its_guaranteed_bytes() {
        let budget = MemoryBudget::new(LIMIT_BYTES);
        let [mut first, mut second] = [(); 2].map(|()| budget.add_connection().create_reservation());
        first.add_bytes(LIMIT_BYTES).unwrap();
        second.add_bytes(GUARANTEED_BYTES).unwrap();
        assert_eq!(second.add_bytes(1).unwrap_err().0.code(), ErrorCode::Overloaded as i32);
        first.hold_until_sent();
        drop(first);
        second.add_bytes(LIMIT_BYTES - GUARANTEED_BYTES).unwrap();
    }

    #[tokio::test]
    async fn unsent_answers_pause_subscriptions_until_they_are_written() {
        let budget = MemoryBudget::new(LIMIT_BYTES);
        let memory = budget.add_connection();
        let mut answer = memory.create_reservation();
        answer.add_bytes(LIMIT_BYTES).unwrap();
        answer.hold_until_sent();
        drop(answer);
        let mut wait = Box::pin(memory.wait_for_capacity(1));
        assert!(wait.as_mut().now_or_never().is_none());
        memory.release_sent_bytes(2 * LIMIT_BYTES);
        assert!(wait.now_or_never().is_some());
        assert_eq!(budget.used_bytes.load(Ordering::Relaxed), 0);
    }
}
