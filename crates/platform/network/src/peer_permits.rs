//! Shares the threads of a method that anyone may call, so that no peer's backlog queues ahead of another's request.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use interlane_primitives::NodeId;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::Network;

/// The turns of peers on a fixed number of threads.
pub struct PeerPermits {
    max_active_count: usize,
    /// Only peers with an unfinished request.
    peers: Mutex<BTreeMap<NodeId, Weak<Semaphore>>>,
    unregistered: Semaphore,
    threads: Semaphore,
}

impl PeerPermits {
    /// `max_active_count` bounds the requests that run or wait for a thread: of one peer, and of all unregistered ones.
    pub fn new(thread_count: usize, max_active_count: usize) -> Self {
        let (unregistered, threads) = (Semaphore::new(max_active_count), Semaphore::new(thread_count));
        Self { max_active_count, peers: Mutex::default(), unregistered, threads }
    }

    /// Waits for the turn of `peer`, which lasts until the result is dropped.
    pub async fn acquire_permit(&self, network: &Network, peer: NodeId) -> impl Send + use<'_> {
        let own = self.get_peer_semaphore(peer).acquire_owned().await;
        let shared = if network.is_registered(peer) { None } else { Some(self.unregistered.acquire().await) };
        (own, shared, self.threads.acquire().await)
    }

    fn get_peer_semaphore(&self, peer: NodeId) -> Arc<Semaphore> {
        let mut peers = self.peers.lock();
        peers.get(&peer).and_then(Weak::upgrade).unwrap_or_else(|| {
            let semaphore = Arc::new(Semaphore::new(self.max_active_count));
            peers.retain(|_, semaphore| semaphore.strong_count() > 0);
            peers.insert(peer, Arc::downgrade(&semaphore));
            semaphore
        })
    }
}
