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

    /// Returns `false` for a vote that must not be sent.
    fn record_vote(&self, bytes: Bytes) -> std::io::Result<bool> {
        let vote = decode_vote(bytes)?;
        if let Some(observers) = self.route.as_ref().and_then(|route| route.observers.as_ref()) {
            observers.view_timeouts.lock().record_own_vote(vote);
        }
        Ok(vote.view >= self.min_vote_view && self.transport.0.vote_mark.record_vote(self.get_epoch_number(), vote)?)
    }

    /// Returns the candidates that are not among `recipients`. They get every block and finalization.
    fn list_other_candidates(&self, recipients: &[NodeId]) -> Vec<NodeId> {
        let sets = self.transport.0.peers.read_sets();
        sets.candidates.iter().copied().filter(|candidate| !recipients.contains(candidate)).collect()
    }

    /// Sends a certificate that simplex addresses to all of `peers`.
    fn gossip_certificate(&self, mut peers: Vec<NodeId>, bytes: Bytes) {
        let network = self.transport.0.network.clone();
        let Some(route) = self.route.clone() else { return };
        let Ok(certificate) = Certificate::decode_cfg(bytes.clone(), &route.validators.len()) else { return };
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
            Channel::Vote => match outbound.record_vote(bytes.clone()) {
                Ok(false) => {}
                Ok(true) => shared.network.broadcast(&peers, &ConsensusMessage::Vote(bytes)),
                Err(error) => {
                    tracing::error!(%error, "cannot write the vote mark, so the vote is not sent");
                    return Unreliable::Rejected;
                }
            },
            Channel::Certificate if is_broadcast => outbound.gossip_certificate(peers, bytes),
            Channel::Certificate => shared.network.broadcast(&peers, &ConsensusMessage::Certificate(bytes)),
            Channel::Resolver => {
                let epoch = EpochNumber(outbound.get_epoch_number());
                shared.network.broadcast(&peers, &ConsensusMessage::Resolver(bytes, epoch));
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
