//! The sending half of one channel of the [`Transport`].

use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::Decode;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_runtime::IoBufs;
use interlane_primitives::NodeId;
use interlane_wire::compression::CompressedField;
use interlane_wire::log::{BackfillMessage, BlockMessage, CompressedBlockMessage, ConsensusMessage, EpochNumber};

use super::transport::{Channel, EpochRoute, Transport, decode_vote};
use crate::certificate::Certificate;
use crate::vote_mark::VoteId;

#[derive(Clone)]
pub(crate) struct Outbound {
    transport: Transport,
    channel: Channel,
    /// Absent for a channel that spans all epochs.
    route: Option<Arc<EpochRoute>>,
    /// Votes in lower views are dropped.
    pub min_vote_view: u64,
}

impl Outbound {
    pub(super) fn new(transport: Transport, channel: Channel, route: Option<Arc<EpochRoute>>) -> Self {
        Self { transport, channel, route, min_vote_view: 0 }
    }

    fn get_epoch_number(&self) -> u64 {
        self.route.as_ref().map_or(0, |route| route.number)
    }

    fn enqueue_vote(&self, peers: Vec<NodeId>, bytes: Bytes) {
        let vote = decode_vote(bytes.clone()).expect("simplex has just encoded the vote");
        if let Some(observers) = self.route.as_ref().and_then(|route| route.observers.as_ref()) {
            observers.view_timeouts.lock().record_own_vote(vote);
        }
        let network = self.transport.0.network.clone();
        let send = Box::new(move || network.broadcast(&peers, &ConsensusMessage::Vote(bytes)));
        let send = (vote.view >= self.min_vote_view).then_some(send as _);
        self.transport.0.vote_queue.push_vote(self.get_epoch_number(), vote, send);
    }

    /// Sends a certificate, which simplex addresses to all validators, once this node's vote in it is durable.
    fn enqueue_certificate(&self, peers: Vec<NodeId>, bytes: Bytes) {
        let Some(route) = self.route.clone() else { return };
        let Ok(certificate) = Certificate::decode_cfg(bytes.clone(), &route.validators.len()) else { return };
        let (outbound, epoch, vote) = (self.clone(), route.number, VoteId::from(&certificate));
        let send = move || outbound.gossip_certificate(route, certificate, peers, bytes);
        self.transport.0.vote_queue.run_after_vote(epoch, vote, send);
    }

    /// Returns the candidates that are not among `recipients`. They get every block and finalization.
    fn list_other_candidates(&self, recipients: &[NodeId]) -> Vec<NodeId> {
        let sets = self.transport.0.peers.read_sets();
        sets.candidates.iter().copied().filter(|candidate| !recipients.contains(candidate)).collect()
    }

    fn gossip_certificate(
        &self,
        route: Arc<EpochRoute>,
        certificate: Certificate,
        mut peers: Vec<NodeId>,
        bytes: Bytes,
    ) {
        let network = self.transport.0.network.clone();
        let candidates = self.list_other_candidates(&peers);
        let deferred = route.gossip.defer_peers(&certificate, network.node_id(), &mut peers);
        if matches!(certificate, Certificate::Finalization(_)) {
            peers.extend(candidates);
        }
        let message = ConsensusMessage::Certificate(bytes);
        network.broadcast(&peers, &message);
        if !deferred.is_empty() {
            network.runtime().clone().spawn(async move {
                network.runtime().sleep(route.gossip.broadcast_delay).await;
                if route.gossip.is_newest(&certificate) {
                    network.broadcast(&deferred, &message);
                }
            });
        }
    }
}

pub(crate) struct AddressedOutbound<'a> {
    outbound: &'a Outbound,
    peers: Vec<NodeId>,
    is_broadcast: bool,
}

impl LimitedSender for Outbound {
    type PublicKey = PublicKey;
    type Checked<'a> = AddressedOutbound<'a>;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<AddressedOutbound<'_>, SystemTime> {
        let (shared, is_broadcast) = (&self.transport.0, matches!(recipients, Recipients::All));
        let mut peers = match (recipients, &self.route) {
            (Recipients::All, Some(route)) => route.validators.keys().copied().collect(),
            (Recipients::All, None) => shared.peers.read_sets().validators.iter().copied().collect(),
            (Recipients::Some(keys), _) => keys.iter().map(NodeId::from).collect(),
            (Recipients::One(key), _) => vec![NodeId::from(&key)],
        };
        peers.retain(|&peer| peer != shared.network.node_id() && !shared.is_blocked(peer));
        Ok(AddressedOutbound { outbound: self, peers, is_broadcast })
    }
}

impl CheckedSender for AddressedOutbound<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        let find_key = |peer: &NodeId| match &self.outbound.route {
            Some(route) => route.validators.get(peer).cloned(),
            None => peer.to_public_key(),
        };
        self.peers.iter().filter_map(find_key).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let Self { outbound, mut peers, is_broadcast } = self;
        let shared = &outbound.transport.0;
        // A resolver would wait for the answer of a blocked peer, instead of asking another.
        if peers.is_empty() && matches!(outbound.channel, Channel::Resolver | Channel::Backfill) {
            return Unreliable::Rejected;
        }
        let bytes = Bytes::copy_from_slice(message.into().coalesce().as_ref());
        if is_broadcast && outbound.channel == Channel::Block {
            peers.extend(outbound.list_other_candidates(&peers));
        }
        match outbound.channel {
            Channel::Vote => outbound.enqueue_vote(peers, bytes),
            Channel::Certificate | Channel::Resolver if !shared.vote_queue.has_capacity() => {
                return Unreliable::Rejected;
            }
            Channel::Certificate => outbound.enqueue_certificate(peers, bytes),
            Channel::Resolver => {
                let message = ConsensusMessage::Resolver(bytes, EpochNumber(outbound.get_epoch_number()));
                let network = shared.network.clone();
                // An answer holds a certificate.
                shared.vote_queue.run_after_all_votes(move || network.broadcast(&peers, &message));
            }
            Channel::Block if shared.has_regions() => {
                shared.network.broadcast(&peers, &CompressedBlockMessage(CompressedField::compress_bytes(&bytes)));
            }
            Channel::Block => shared.network.broadcast(&peers, &BlockMessage(bytes)),
            Channel::Backfill => {
                peers.iter().for_each(|&peer| shared.backfill_requests.record_sent_message(peer, &bytes));
                shared.network.broadcast(&peers, &BackfillMessage(bytes));
            }
        }
        Unreliable::new(Feedback::Ok)
    }
}
