//! The unread messages of one channel. Each peer has its own queue, so a flood displaces no other peer.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Receiver};
use interlane_primitives::NodeId;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Unread messages of one peer.
pub(super) const QUEUE_CAPACITY: usize = 128;

#[derive(Debug, Default)]
struct Queues {
    /// None is empty.
    by_peer: BTreeMap<NodeId, VecDeque<Bytes>>,
    /// The peers of `by_peer`, in the order in which they are read.
    turns: VecDeque<PublicKey>,
}

/// Reads its peers' queues in turn. Clones share the queues, and only one of them receives.
#[derive(Clone, Debug)]
pub(crate) struct Inbox {
    peer_count: usize,
    queues: Arc<Mutex<Queues>>,
    message_signal: Arc<Notify>,
}

impl Inbox {
    /// The library sizes its batches by `peer_count`, which need not stay exact.
    pub(super) fn new(peer_count: usize) -> Self {
        Self { peer_count, queues: Arc::default(), message_signal: Arc::default() }
    }

    /// Returns `false` if `capacity` messages of `sender` are unread.
    pub(super) fn push_message(&self, sender: &PublicKey, bytes: Bytes, capacity: usize) -> bool {
        let Queues { by_peer, turns } = &mut *self.queues.lock();
        let queue = by_peer.entry(sender.into()).or_insert_with(|| {
            turns.push_back(sender.clone());
            VecDeque::new()
        });
        let has_capacity = queue.len() < capacity;
        queue.extend(has_capacity.then_some(bytes));
        self.message_signal.notify_one();
        has_capacity
    }

    fn pop_message(&self) -> Option<Message<PublicKey>> {
        let Queues { by_peer, turns } = &mut *self.queues.lock();
        let sender = turns.pop_front()?;
        let queue = by_peer.get_mut(&NodeId::from(&sender))?;
        let bytes = queue.pop_front()?;
        if queue.is_empty() {
            by_peer.remove(&NodeId::from(&sender));
        } else {
            turns.push_back(sender.clone());
        }
        Some((sender, bytes.into()))
    }
}

impl Receiver for Inbox {
    type Error = commonware_runtime::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Self::Error> {
        // A reader that always finds a message must still let other tasks run.
        tokio::task::coop::consume_budget().await;
        loop {
            if let Some(message) = self.pop_message() {
                return Ok(message);
            }
            self.message_signal.notified().await;
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        NonZeroUsize::new(self.peer_count * QUEUE_CAPACITY).unwrap_or(NonZeroUsize::MIN)
    }
}
