//! Shares the threads that read the archive among peers, so that no peer's queries queue ahead of another's.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use interlane_network::Network;
use interlane_primitives::NodeId;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

const THREAD_COUNT: usize = 4;
/// Queries that run or wait for a thread, of one peer, and of all unregistered peers together.
const MAX_ACTIVE_QUERIES: usize = 2;

pub(crate) struct QueryPermits {
    /// Only peers with an unfinished query.
    peers: Mutex<BTreeMap<NodeId, Weak<Semaphore>>>,
    unregistered: Semaphore,
    threads: Semaphore,
}

impl Default for QueryPermits {
    fn default() -> Self {
        let (unregistered, threads) = (Semaphore::new(MAX_ACTIVE_QUERIES), Semaphore::new(THREAD_COUNT));
        Self { peers: Mutex::default(), unregistered, threads }
    }
}

impl QueryPermits {
    /// Waits for the turn of `peer`, which lasts until the result is dropped.
    pub async fn acquire_permit(&self, network: &Network, peer: NodeId) -> impl Send + use<'_> {
        let own = self.get_peer_semaphore(peer).acquire_owned().await;
        let shared = if network.is_registered(peer) { None } else { Some(self.unregistered.acquire().await) };
        (own, shared, self.threads.acquire().await)
    }

    fn get_peer_semaphore(&self, peer: NodeId) -> Arc<Semaphore> {
        let mut peers = self.peers.lock();
        peers.get(&peer).and_then(Weak::upgrade).unwrap_or_else(|| {
            let semaphore = Arc::new(Semaphore::new(MAX_ACTIVE_QUERIES));
            peers.retain(|_, semaphore| semaphore.strong_count() > 0);
            peers.insert(peer, Arc::downgrade(&semaphore));
            semaphore
        })
    }
}
