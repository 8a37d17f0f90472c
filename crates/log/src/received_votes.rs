//! The newest votes of each other validator, from which it learns whether all of its own files are an old copy.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use interlane_network::Network;
use interlane_primitives::NodeId;
use interlane_wire::log::{GetReceivedVotes, MAX_RECEIVED_VOTES};
use parking_lot::Mutex;

/// Encoded votes by sender, newest first. They are unverified, since only their sender reads them.
#[derive(Default)]
pub(crate) struct ReceivedVotes(Mutex<BTreeMap<NodeId, VecDeque<Bytes>>>);

impl ReceivedVotes {
    /// Creates an empty record, and answers [`GetReceivedVotes`] from it.
    pub fn serve_peers(network: &Network) -> Arc<Self> {
        let votes = Arc::<Self>::default();
        let shared = votes.clone();
        network.serve_calls(move |peer, GetReceivedVotes| {
            std::future::ready(Ok(shared.0.lock().get(&peer).into_iter().flatten().cloned().collect()))
        });
        votes
    }

    pub fn insert_vote(&self, validator: NodeId, vote: &Bytes) {
        let mut senders = self.0.lock();
        let votes = senders.entry(validator).or_default();
        if !votes.contains(vote) {
            votes.push_front(vote.clone());
            votes.truncate(MAX_RECEIVED_VOTES);
        }
    }
}
