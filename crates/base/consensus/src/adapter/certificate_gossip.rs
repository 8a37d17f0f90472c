//! Limits the copies of the certificates that simplex broadcasts.
//!
//! Every validator receives all votes, and assembles each certificate itself. A copy matters only to one that lacks
//! votes, and a broadcast by everybody grows as the square of their number. So a certificate goes at once to a few peers,
//! and to all only if no later one follows it. See `journal/decisions/validator-traffic.md`.

use std::time::Duration;

use commonware_consensus::Viewable;
use interlane_primitives::NodeId;
use parking_lot::Mutex;

use crate::certificate::Certificate;

/// The peers that get a certificate at once. Each validator also receives it from this many.
const FANOUT: usize = 3;

pub(crate) struct CertificateGossip {
    /// How long a certificate may remain the newest of its kind before all peers get it.
    pub broadcast_delay: Duration,
    /// The highest views of the sent notarizations and finalizations.
    newest_views: Mutex<[u64; 2]>,
}

/// A nullification is rare, and the next term waits for it, so it has no index.
fn find_kind_index(certificate: &Certificate) -> Option<usize> {
    match certificate {
        Certificate::Notarization(_) => Some(0),
        Certificate::Finalization(_) => Some(1),
        Certificate::Nullification(_) => None,
    }
}

impl CertificateGossip {
    pub fn new(broadcast_delay: Duration) -> Self {
        Self { broadcast_delay, newest_views: Mutex::default() }
    }

    /// Removes from the sorted `peers` of `own_id` those that do not get `certificate` at once, and returns them.
    pub fn defer_peers(&self, certificate: &Certificate, own_id: NodeId, peers: &mut Vec<NodeId>) -> Vec<NodeId> {
        let (view, mut newest_views) = (certificate.view().get(), self.newest_views.lock());
        let Some(index) = find_kind_index(certificate).filter(|_| peers.len() > FANOUT) else { return Vec::new() };
        // Simplex repeats a certificate while it cannot leave the next view.
        if view == newest_views[index] {
            return Vec::new();
        }
        newest_views[index] = view.max(newest_views[index]);
        let first_offset = (view % peers.len() as u64) as usize * FANOUT;
        let start = (peers.partition_point(|&peer| peer < own_id) + first_offset) % peers.len();
        peers.rotate_left(start);
        peers.split_off(FANOUT)
    }

    /// Returns whether no later certificate of the same kind has been sent.
    pub fn is_newest(&self, certificate: &Certificate) -> bool {
        find_kind_index(certificate).is_some_and(|index| self.newest_views.lock()[index] == certificate.view().get())
    }
}
