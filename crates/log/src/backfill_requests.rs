//! Fails the requests for missed entries that a peer has stopped answering.
//!
//! The library times each request on its own, so many large answers on one narrow link would all arrive too late. Its
//! timeout is therefore long, and a peer's requests get the library's own error message once nothing arrives from it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use interlane_network::Network;
use interlane_primitives::NodeId;
use interlane_runtime::Instant;
use interlane_wire::log::BackfillMessage;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// A resolver message starts with a big-endian request id and a tag.
const REQUEST_TAG: u8 = 0;
const ERROR_TAG: u8 = 2;
const CHECKS_PER_TIMEOUT: u32 = 8;

/// One peer's unanswered requests.
struct PeerRequests {
    ids: BTreeSet<u64>,
    chunk_count: u64,
    last_progress_at: Instant,
}

pub(crate) struct BackfillRequests {
    network: Network,
    peers: Mutex<BTreeMap<NodeId, PeerRequests>>,
    request_signal: Notify,
}

fn decode_prefix(message: &[u8]) -> Option<(u64, u8)> {
    let (id, payload) = message.split_first_chunk()?;
    Some((u64::from_be_bytes(*id), *payload.first()?))
}

impl BackfillRequests {
    pub fn new(network: &Network) -> Self {
        Self { network: network.clone(), peers: Mutex::default(), request_signal: Notify::new() }
    }

    pub fn record_sent_message(&self, peer: NodeId, message: &[u8]) {
        if let Some((id, REQUEST_TAG)) = decode_prefix(message) {
            let create_requests = || PeerRequests {
                ids: BTreeSet::new(),
                chunk_count: self.network.get_chunk_count::<BackfillMessage>(peer),
                last_progress_at: self.network.runtime().now(),
            };
            self.peers.lock().entry(peer).or_insert_with(create_requests).ids.insert(id);
            self.request_signal.notify_one();
        }
    }

    pub fn record_received_message(&self, peer: NodeId, message: &[u8]) {
        let mut peers = self.peers.lock();
        if let Some((id, _)) = decode_prefix(message).filter(|&(_, tag)| tag != REQUEST_TAG)
            && let Some(requests) = peers.get_mut(&peer)
            && requests.ids.remove(&id)
        {
            requests.last_progress_at = self.network.runtime().now();
            peers.retain(|_, requests| !requests.ids.is_empty());
        }
    }

    /// Waits until a peer with unanswered requests has been idle for `idle_timeout`. Returns an error message for each.
    pub async fn wait_for_idle_peer(&self, idle_timeout: Duration) -> (NodeId, Vec<Bytes>) {
        loop {
            if let Some((peer, requests)) = self.take_idle_peer(idle_timeout) {
                let encode_error = |id: u64| [&id.to_be_bytes()[..], &[ERROR_TAG]].concat().into();
                return (peer, requests.ids.into_iter().map(encode_error).collect());
            }
            if self.peers.lock().is_empty() {
                self.request_signal.notified().await;
            }
            self.network.runtime().sleep(idle_timeout / CHECKS_PER_TIMEOUT).await;
        }
    }

    fn take_idle_peer(&self, idle_timeout: Duration) -> Option<(NodeId, PeerRequests)> {
        let (mut peers, now) = (self.peers.lock(), self.network.runtime().now());
        let is_idle = |&peer: &NodeId, requests: &mut PeerRequests| {
            let chunk_count = self.network.get_chunk_count::<BackfillMessage>(peer);
            if std::mem::replace(&mut requests.chunk_count, chunk_count) < chunk_count {
                requests.last_progress_at = now;
            }
            now - requests.last_progress_at >= idle_timeout
        };
        peers.extract_if(.., is_idle).next()
    }
}
