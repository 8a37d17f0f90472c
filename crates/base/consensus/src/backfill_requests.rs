//! Fails the requests for missed entries that a peer has stopped answering.
//!
//! The library times each request on its own, so many large answers on one narrow link would all arrive too late. Its
//! timeout is therefore long, and a peer's requests get the library's own error message once nothing arrives from it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::Decode;
use interlane_network::Network;
use interlane_primitives::NodeId;
use interlane_runtime::Instant;
use interlane_wire::log::BackfillMessage;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// A resolver message starts with a big-endian request id and a tag.
const REQUEST_TAG: u8 = 0;
const RESPONSE_TAG: u8 = 1;
const ERROR_TAG: u8 = 2;
const CHECKS_PER_TIMEOUT: u32 = 8;
/// The answers to failed requests still occupy the link, so repeated false timeouts would congest it without end.
const SLOW_PEER_TIMEOUT_FACTOR: u32 = 8;
/// A false timeout repeats every open request, so a peer gets one timeout for this many of them, up to the maximum.
const REQUESTS_PER_TIMEOUT: usize = 4;
const MAX_BULK_TIMEOUT_FACTOR: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerStatus {
    Responsive,
    /// It has sent nothing since its requests failed.
    Silent,
    /// It has answered after a timeout, and has had unanswered requests ever since.
    Slow,
}

/// One peer's unanswered requests.
struct PeerRequests {
    ids: BTreeSet<u64>,
    chunk_count: u64,
    last_progress_at: Instant,
    status: PeerStatus,
}

impl PeerRequests {
    fn get_timeout_factor(&self) -> u32 {
        match self.status {
            PeerStatus::Responsive => (self.ids.len() / REQUESTS_PER_TIMEOUT).clamp(1, MAX_BULK_TIMEOUT_FACTOR) as u32,
            PeerStatus::Silent => 1,
            PeerStatus::Slow => SLOW_PEER_TIMEOUT_FACTOR,
        }
    }

    fn record_progress(&mut self, now: Instant) {
        self.last_progress_at = now;
        if self.status == PeerStatus::Silent {
            self.status = PeerStatus::Slow;
        }
    }
}

pub(crate) struct BackfillRequests {
    network: Network,
    peers: Mutex<BTreeMap<NodeId, PeerRequests>>,
    request_signal: Notify,
}

fn encode_prefix(id: u64, tag: u8) -> Bytes {
    [&id.to_be_bytes()[..], &[tag]].concat().into()
}

fn decode_prefix(message: &[u8]) -> Option<(u64, u8)> {
    let (id, payload) = message.split_first_chunk()?;
    Some((u64::from_be_bytes(*id), *payload.first()?))
}

/// Returns the id and the tag of a response or an error. The library ignores a malformed one, whose request stays open.
fn decode_response(message: &Bytes) -> Option<(u64, u8)> {
    let (id, tag) = decode_prefix(message)?;
    let body = message.slice(size_of_val(&id) + size_of_val(&tag)..);
    let is_well_formed = match tag {
        RESPONSE_TAG => Bytes::decode_cfg(body, &(..).into()).is_ok(),
        ERROR_TAG => body.is_empty(),
        _ => false,
    };
    is_well_formed.then_some((id, tag))
}

impl BackfillRequests {
    pub fn new(network: &Network) -> Self {
        Self { network: network.clone(), peers: Mutex::default(), request_signal: Notify::new() }
    }

    pub fn record_sent_message(&self, peer: NodeId, message: &[u8]) {
        if let Some((id, REQUEST_TAG)) = decode_prefix(message) {
            let mut peers = self.peers.lock();
            let previous = peers.remove(&peer);
            let status = previous.as_ref().map_or(PeerStatus::Responsive, |requests| requests.status);
            let mut requests = previous.filter(|requests| !requests.ids.is_empty()).unwrap_or_else(|| PeerRequests {
                ids: BTreeSet::new(),
                chunk_count: self.network.get_chunk_count::<BackfillMessage>(peer),
                last_progress_at: self.network.runtime().now(),
                status,
            });
            requests.ids.insert(id);
            peers.insert(peer, requests);
            self.request_signal.notify_one();
        }
    }

    /// A response to a failed request is progress too, because the open requests are queued behind it. An error is
    /// not: it takes no bandwidth, and the retries of one request would keep a lost one from expiring.
    pub fn record_received_message(&self, peer: NodeId, message: &Bytes) {
        let mut peers = self.peers.lock();
        if let Some((id, tag)) = decode_response(message)
            && let Some(requests) = peers.get_mut(&peer)
        {
            if tag == RESPONSE_TAG {
                requests.record_progress(self.network.runtime().now());
            }
            if requests.ids.remove(&id) && requests.ids.is_empty() {
                peers.remove(&peer);
            }
        }
    }

    /// Waits until a peer with unanswered requests has been idle for `idle_timeout`. Returns an error message for each.
    pub async fn wait_for_idle_peer(&self, idle_timeout: Duration) -> (NodeId, Vec<Bytes>) {
        loop {
            if let Some((peer, ids)) = self.take_idle_requests(idle_timeout) {
                return (peer, ids.into_iter().map(|id| encode_prefix(id, ERROR_TAG)).collect());
            }
            if self.peers.lock().values().all(|requests| requests.ids.is_empty()) {
                self.request_signal.notified().await;
            }
            self.network.runtime().sleep(idle_timeout / CHECKS_PER_TIMEOUT).await;
        }
    }

    fn take_idle_requests(&self, idle_timeout: Duration) -> Option<(NodeId, BTreeSet<u64>)> {
        let now = self.network.runtime().now();
        self.peers.lock().iter_mut().find_map(|(&peer, requests)| {
            let chunk_count = self.network.get_chunk_count::<BackfillMessage>(peer);
            if std::mem::replace(&mut requests.chunk_count, chunk_count) < chunk_count {
                requests.record_progress(now);
            }
            let factor = requests.get_timeout_factor();
            (!requests.ids.is_empty() && now - requests.last_progress_at >= idle_timeout * factor).then(|| {
                requests.status = PeerStatus::Silent;
                (peer, std::mem::take(&mut requests.ids))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use interlane_primitives::{NetworkId, NodeKey};
    use interlane_runtime::simulation::Simulation;

    use super::*;

    #[test]
    fn errors_for_other_requests_do_not_keep_a_lost_request_open() {
        Simulation::run(1, |simulation| async move {
            let (runtime, key) = (simulation.start_process("replica"), NodeKey::from_secret([1; 32]));
            let (peer, timeout) = (NodeKey::from_secret([2; 32]).id(), Duration::from_millis(500));
            let requests = BackfillRequests::new(&Network::new(&runtime, NetworkId::default(), key));
            requests.record_sent_message(peer, &encode_prefix(0, REQUEST_TAG));
            for id in 1..=5 {
                requests.record_sent_message(peer, &encode_prefix(id, REQUEST_TAG));
                simulation.sleep(timeout / 4).await;
                requests.record_received_message(peer, &encode_prefix(id, ERROR_TAG));
            }
            assert_eq!(requests.take_idle_requests(timeout), Some((peer, BTreeSet::from([0]))));
        });
    }
}
