//! Measures the round trips to peers, so that a caller with a choice can prefer those in its own region.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use interlane_primitives::NodeId;
use interlane_runtime::Instant;
use interlane_wire::Ping;
use parking_lot::Mutex;

use crate::Network;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);
/// A distance is the least of this many round trips, since load and handshakes only add to it.
const SAMPLE_COUNT: usize = 16;
/// Peers whose round trip exceeds the shortest by at most this count as equally near.
const NEAR_MARGIN: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Distance {
    round_trips: VecDeque<Duration>,
    is_probing: bool,
    next_probe_at: Instant,
}

#[derive(Default)]
pub(crate) struct Distances(Mutex<BTreeMap<NodeId, Distance>>);

impl Network {
    /// Moves the nearest of `peers` to the front, and otherwise keeps their order. A peer that fails keeps its distance.
    ///
    /// Calls start the measurements in the background, so the first ones change nothing.
    pub fn sort_nearest_first(&self, peers: &mut [NodeId]) {
        let round_trips = BTreeMap::from_iter(peers.iter().filter_map(|&peer| Some((peer, self.probe_peer(peer)?))));
        if let Some(&shortest) = round_trips.values().min() {
            peers.sort_by_key(|peer| round_trips.get(peer).is_none_or(|&value| value > shortest + NEAR_MARGIN));
        }
    }

    /// Returns the known round trip to `peer`, and starts another measurement if one is due.
    fn probe_peer(&self, peer: NodeId) -> Option<Duration> {
        let (mut distances, started_at) = (self.0.distances.0.lock(), self.runtime().now());
        let distance = distances.entry(peer).or_default();
        if !distance.is_probing && started_at >= distance.next_probe_at {
            (distance.is_probing, distance.next_probe_at) = (true, started_at + PROBE_INTERVAL);
            let (network, call) = (self.clone(), self.call(peer, &Ping, PROBE_TIMEOUT));
            self.runtime().spawn(async move {
                let round_trip = call.await.ok().map(|()| network.runtime().now() - started_at);
                let mut distances = network.0.distances.0.lock();
                let Distance { round_trips, is_probing, .. } = distances.entry(peer).or_default();
                *is_probing = false;
                round_trips.extend(round_trip);
                round_trips.drain(..round_trips.len().saturating_sub(SAMPLE_COUNT));
            });
        }
        distance.round_trips.iter().min().copied()
    }
}
