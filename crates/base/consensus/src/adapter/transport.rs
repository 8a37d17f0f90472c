//! The library's five best-effort channels among validators, as notifications of the node's network.
//!
//! Blocks and backfill span all epochs. Simplex blocks the sender of another epoch's message, so each epoch has its own
//! channels for votes, certificates and their resolver.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_codec::{DecodeExt, ReadExt};
use commonware_consensus::simplex::types::Vote;
use commonware_consensus::types::Epoch;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::{self as p2p, PeerSetUpdate, TrackedPeers};
use commonware_utils::channel::ring;
use commonware_utils::ordered::Set;
use interlane_network::Network;
use interlane_primitives::{NodeId, ValidatorEpoch};
use interlane_runtime::Instant;
use interlane_wire::log::{BackfillMessage, BlockMessage, CompressedBlockMessage, ConsensusMessage};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::certificate_gossip::CertificateGossip;
use super::inbox::{Inbox, QUEUE_CAPACITY};
use super::outbound::Outbound;
use super::vote_queue::VoteQueue;
use crate::Config;
use crate::backfill_requests::BackfillRequests;
use crate::certificate::Scheme;
use crate::entry::MAX_ENTRY_BYTES;
use crate::peers::{PeerSets, Peers};
use crate::progress::ConsensusProgress;
use crate::received_votes::ReceivedVotes;
use crate::view_timeouts::ViewTimeouts;
use crate::vote_mark::VoteId;

/// A certificate of a thousand validators fits.
const MAX_CONTROL_MESSAGE_BYTES: usize = 128 * 1024;
const MAX_BULK_MESSAGE_BYTES: usize = MAX_CONTROL_MESSAGE_BYTES + MAX_ENTRY_BYTES;
/// How long a peer that sent an invalid or conflicting message is ignored.
const BLOCK_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Channel {
    Vote,
    Certificate,
    Resolver,
    Block,
    Backfill,
}

/// What observes the votes of an epoch in which this node is a validator.
#[derive(Clone)]
pub(crate) struct VoteObservers {
    pub received_votes: Arc<ReceivedVotes>,
    pub view_timeouts: Arc<Mutex<ViewTimeouts>>,
}

/// The channels of one epoch.
pub(super) struct EpochRoute {
    pub number: u64,
    pub validators: BTreeMap<NodeId, PublicKey>,
    pub observers: Option<VoteObservers>,
    pub gossip: CertificateGossip,
    /// Whether the epoch has a `round_trip_ms`, which no program without [`CompressedBlockMessage`] can follow.
    has_regions: bool,
    /// Votes, certificates and resolver messages.
    inboxes: [Inbox; 3],
}

#[derive(Default)]
struct Routes {
    current: Option<Arc<EpochRoute>>,
    /// Each peer's newest messages of later epochs, which it may enter a moment before this node does.
    early_messages: BTreeMap<NodeId, VecDeque<(u64, Channel, Bytes)>>,
}

pub(super) struct Shared {
    pub network: Network,
    pub peers: Peers,
    pub vote_queue: VoteQueue,
    pub backfill_requests: BackfillRequests,
    progress: Arc<ConsensusProgress>,
    routes: Mutex<Routes>,
    blocks: Inbox,
    backfill: Inbox,
    blocked_until: Mutex<BTreeMap<NodeId, Instant>>,
}

/// The connections to the [`Peers`].
#[derive(Clone)]
pub(crate) struct Transport(pub(super) Arc<Shared>);

impl Transport {
    pub fn new(network: &Network, peers: Peers, vote_queue: VoteQueue, progress: Arc<ConsensusProgress>) -> Self {
        let [blocks, backfill] = std::array::from_fn(|_| Inbox::new(peers.list_sources().len() + 1));
        let shared = Arc::new(Shared {
            network: network.clone(),
            peers,
            vote_queue,
            backfill_requests: BackfillRequests::new(network),
            progress,
            routes: Mutex::default(),
            blocks,
            backfill,
            blocked_until: Mutex::default(),
        });
        let receiver = shared.clone();
        network.serve_notifications(move |peer, message: ConsensusMessage| {
            let (epoch, channel, bytes) = match message {
                ConsensusMessage::Vote(bytes) => (peek_epoch(&bytes), Channel::Vote, bytes),
                ConsensusMessage::Certificate(bytes) => (peek_epoch(&bytes), Channel::Certificate, bytes),
                ConsensusMessage::Resolver(bytes, epoch) => (Some(epoch.0), Channel::Resolver, bytes),
            };
            let epoch = epoch.filter(|_| bytes.len() <= MAX_CONTROL_MESSAGE_BYTES);
            count_if_dropped(epoch.is_some_and(|epoch| receiver.route_message(epoch, channel, peer, bytes)));
        });
        let receiver = shared.clone();
        network.serve_notifications(move |peer, BlockMessage(bytes)| {
            count_if_dropped(receiver.enqueue_bulk_message(&receiver.blocks, peer, bytes));
        });
        let receiver = shared.clone();
        network.serve_notifications(move |peer, CompressedBlockMessage(field)| {
            let decompress = || field.decompress_bytes(MAX_BULK_MESSAGE_BYTES).ok();
            let bytes = receiver.peers.contains_peer(peer).then(decompress).flatten();
            count_if_dropped(
                bytes.is_some_and(|bytes| receiver.enqueue_bulk_message(&receiver.blocks, peer, bytes.into())),
            );
        });
        let receiver = shared.clone();
        network.serve_notifications(move |peer, BackfillMessage(bytes)| {
            let is_queued = receiver.enqueue_bulk_message(&receiver.backfill, peer, bytes.clone());
            count_if_dropped(is_queued);
            if is_queued {
                receiver.backfill_requests.record_received_message(peer, &bytes);
            }
        });
        Self(shared)
    }

    /// Fails the backfill requests to each peer that sends nothing of their answers for `idle_timeout`.
    pub async fn expire_backfill_requests(self, idle_timeout: Duration) {
        loop {
            let (peer, errors) = self.0.backfill_requests.wait_for_idle_peer(idle_timeout).await;
            let Some(key) = peer.to_public_key() else { continue };
            // Each error ends one of the library's requests, whose number is bounded.
            errors.into_iter().for_each(|error| _ = self.0.backfill.push_message(&key, error, usize::MAX));
        }
    }

    pub fn open_block_channel(&self) -> (Outbound, Inbox) {
        (Outbound::new(self.clone(), Channel::Block, None), self.0.blocks.clone())
    }

    pub fn open_backfill_channel(&self) -> (Outbound, Inbox) {
        (Outbound::new(self.clone(), Channel::Backfill, None), self.0.backfill.clone())
    }

    /// Returns the vote, certificate and resolver channels of `epoch`. Those of earlier epochs get no more messages.
    pub fn open_epoch_channels(
        &self,
        epoch: &ValidatorEpoch,
        validators: &Set<PublicKey>,
        observers: Option<VoteObservers>,
        config: &Config,
    ) -> [(Outbound, Inbox); 3] {
        let (number, has_regions) = (epoch.number, epoch.parameters.round_trip_ms > 0);
        let inboxes = std::array::from_fn(|_| Inbox::new(validators.len()));
        let validators = validators.iter().map(|key| (key.into(), key.clone())).collect();
        // Half of the margin remains for the peers that get a certificate late.
        let gossip = CertificateGossip::new(config.block_time + config.timeout_margin / 2);
        let route = Arc::new(EpochRoute { number, validators, observers, gossip, has_regions, inboxes });
        let mut routes = self.0.routes.lock();
        routes.current = Some(route.clone());
        for (peer, messages) in std::mem::take(&mut routes.early_messages) {
            for (_, channel, bytes) in messages.into_iter().filter(|&(epoch, ..)| epoch == number) {
                count_if_dropped(self.0.enqueue_message(&route, channel, peer, bytes));
            }
        }
        [Channel::Vote, Channel::Certificate, Channel::Resolver].map(|channel| {
            (Outbound::new(self.clone(), channel, Some(route.clone())), route.inboxes[channel as usize].clone())
        })
    }
}

impl Shared {
    pub fn has_regions(&self) -> bool {
        self.routes.lock().current.as_ref().is_some_and(|route| route.has_regions)
    }

    pub fn is_blocked(&self, peer: NodeId) -> bool {
        self.blocked_until.lock().get(&peer).is_some_and(|&until| self.network.runtime().now() < until)
    }

    /// Returns `false` if the message is dropped for another reason than that its epoch has ended.
    fn route_message(&self, epoch: u64, channel: Channel, peer: NodeId, bytes: Bytes) -> bool {
        let mut routes = self.routes.lock();
        if let Some(route) = routes.current.clone().filter(|route| epoch <= route.number) {
            drop(routes);
            return epoch < route.number || self.enqueue_message(&route, channel, peer, bytes);
        }
        if self.network.is_registered(peer) {
            self.progress.later_epoch_peer.send_replace(Some(peer));
        }
        let sets = self.peers.read_sets();
        routes.early_messages.retain(|&sender, _| sets.contains_peer(sender));
        if sets.contains_peer(peer) {
            let messages = routes.early_messages.entry(peer).or_default();
            messages.drain(..(messages.len() + 1).saturating_sub(QUEUE_CAPACITY));
            messages.push_back((epoch, channel, bytes));
        }
        sets.contains_peer(peer)
    }

    fn enqueue_message(&self, route: &EpochRoute, channel: Channel, peer: NodeId, bytes: Bytes) -> bool {
        let Some(key) = route.validators.get(&peer) else { return false };
        if channel == Channel::Vote
            && let Some(observers) = &route.observers
            && let Ok(vote) = decode_vote(bytes.clone())
        {
            observers.received_votes.insert_vote(peer, vote, &bytes);
            observers.view_timeouts.lock().record_peer_vote(peer, vote);
        }
        !self.is_blocked(peer) && route.inboxes[channel as usize].push_message(key, bytes, QUEUE_CAPACITY)
    }

    fn enqueue_bulk_message(&self, inbox: &Inbox, peer: NodeId, bytes: Bytes) -> bool {
        bytes.len() <= MAX_BULK_MESSAGE_BYTES
            && self.peers.contains_peer(peer)
            && !self.is_blocked(peer)
            && peer.to_public_key().is_some_and(|key| inbox.push_message(&key, bytes, QUEUE_CAPACITY))
    }
}

fn count_if_dropped(is_accepted: bool) {
    if !is_accepted {
        metrics::counter!("interlane_log_dropped_messages_total").increment(1);
    }
}

/// Every encoded vote and certificate starts with a tag and its epoch.
fn peek_epoch(message: &Bytes) -> Option<u64> {
    let mut remaining = message.clone();
    u8::read(&mut remaining).and_then(|_| Epoch::read(&mut remaining)).ok().map(Epoch::get)
}

pub(super) fn decode_vote(bytes: Bytes) -> std::io::Result<VoteId> {
    Ok(VoteId::from(&Vote::<Scheme, Digest>::decode(bytes).map_err(std::io::Error::other)?))
}

impl std::fmt::Debug for Transport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Transport").finish_non_exhaustive()
    }
}

/// The library fetches from `latest`, and caches the blocks of `all`.
fn create_update(index: u64, sets: &PeerSets, own_id: NodeId) -> PeerSetUpdate<PublicKey> {
    let track_peers = |others: &[NodeId]| {
        TrackedPeers::primary(Set::from_iter_dedup(others.iter().chain([&own_id]).filter_map(|id| id.to_public_key())))
    };
    let mut peers = sets.list_sources();
    let latest = track_peers(&peers);
    peers.extend(&sets.candidates);
    PeerSetUpdate { index, latest, all: track_peers(&peers) }
}

impl p2p::Provider for Transport {
    type PublicKey = PublicKey;

    /// The library's actors only subscribe.
    async fn peer_set(&mut self, _index: u64) -> Option<TrackedPeers<PublicKey>> {
        None
    }

    async fn subscribe(&mut self) -> p2p::PeerSetSubscription<PublicKey> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (mut index, own_id) = (0, self.0.network.node_id());
        self.0.peers.observe_sets(self.0.network.runtime(), move |sets| {
            sender.send(create_update(index, &sets, own_id)).ok();
            index += 1;
        });
        receiver
    }
}

impl p2p::Blocker for Transport {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        metrics::counter!("interlane_log_blocked_peers_total").increment(1);
        let (now, mut blocked_until) = (self.0.network.runtime().now(), self.0.blocked_until.lock());
        blocked_until.retain(|_, until| now < *until);
        blocked_until.insert((&peer).into(), now + BLOCK_DURATION);
        Feedback::Ok
    }

    /// Returns a closed subscription: resolvers skip a blocked peer when [`Outbound`] refuses to send to it.
    fn blocked(&mut self) -> p2p::BlockedSubscription<PublicKey> {
        ring::channel(NonZeroUsize::MIN).1
    }
}
