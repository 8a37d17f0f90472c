//! The library's five best-effort channels among validators, as notifications of the node's network.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::DecodeExt;
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::{self as p2p, PeerSetUpdate, Recipients, TrackedPeers};
use commonware_runtime::IoBufs;
use commonware_utils::channel::ring;
use commonware_utils::ordered::Set;
use futures::StreamExt;
use futures::stream::{self, BoxStream, SelectAll};
use interlane_network::Network;
use interlane_primitives::NodeId;
use interlane_runtime::Instant;
use interlane_wire::log::{BackfillMessage, BlockMessage, ConsensusMessage};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::backfill_requests::BackfillRequests;
use crate::certificate::Scheme;
use crate::entry::MAX_ENTRY_BYTES;
use crate::received_votes::ReceivedVotes;
use crate::view_timeouts::ViewTimeouts;
use crate::vote_mark::{VoteId, VoteMark};

/// Unread messages of one peer on one channel. Each peer has its own queue, so a flood displaces no other peer.
const QUEUE_CAPACITY: usize = 128;
/// A certificate of a thousand validators fits.
const MAX_CONTROL_MESSAGE_BYTES: usize = 128 * 1024;
/// How long a peer that sent an invalid or conflicting message is ignored.
const BLOCK_DURATION: Duration = Duration::from_secs(10);

type Message = p2p::Message<PublicKey>;
type PeerQueue = (PublicKey, mpsc::Sender<Message>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Channel {
    Vote,
    Certificate,
    Resolver,
    Block,
    Backfill,
}

struct Shared {
    network: Network,
    validators: Set<PublicKey>,
    vote_mark: Arc<VoteMark>,
    received_votes: Arc<ReceivedVotes>,
    view_timeouts: Arc<Mutex<ViewTimeouts>>,
    backfill_requests: BackfillRequests,
    queues: Mutex<BTreeMap<(Channel, NodeId), PeerQueue>>,
    blocked_until: Mutex<BTreeMap<NodeId, Instant>>,
    /// The library's actors stop when their subscription to the peer set closes.
    peer_set_senders: Mutex<Vec<mpsc::UnboundedSender<PeerSetUpdate<PublicKey>>>>,
}

/// The connections to a fixed set of validators.
#[derive(Clone)]
pub(crate) struct Transport(Arc<Shared>);

impl Transport {
    pub fn new(
        network: &Network,
        validators: Set<PublicKey>,
        vote_mark: Arc<VoteMark>,
        received_votes: Arc<ReceivedVotes>,
        view_timeouts: Arc<Mutex<ViewTimeouts>>,
    ) -> Self {
        let shared = Arc::new(Shared {
            network: network.clone(),
            validators,
            vote_mark,
            received_votes,
            view_timeouts,
            backfill_requests: BackfillRequests::new(network),
            queues: Mutex::default(),
            blocked_until: Mutex::default(),
            peer_set_senders: Mutex::default(),
        });
        let receiver = shared.clone();
        network.serve_notifications(move |peer, message: ConsensusMessage| match message {
            ConsensusMessage::Vote(bytes) => receiver.enqueue_message(Channel::Vote, peer, bytes),
            ConsensusMessage::Certificate(bytes) => receiver.enqueue_message(Channel::Certificate, peer, bytes),
            ConsensusMessage::Resolver(bytes) => receiver.enqueue_message(Channel::Resolver, peer, bytes),
        });
        let receiver = shared.clone();
        network.serve_notifications(move |peer, BlockMessage(bytes)| {
            receiver.enqueue_message(Channel::Block, peer, bytes);
        });
        let receiver = shared.clone();
        network.serve_notifications(move |peer, BackfillMessage(bytes)| {
            receiver.enqueue_message(Channel::Backfill, peer, bytes);
        });
        Self(shared)
    }

    /// Fails the backfill requests to each peer that sends nothing of their answers for `idle_timeout`.
    pub async fn expire_backfill_requests(self, idle_timeout: Duration) {
        loop {
            let (peer, errors) = self.0.backfill_requests.wait_for_idle_peer(idle_timeout).await;
            let Some((key, queue)) = self.0.queues.lock().get(&(Channel::Backfill, peer)).cloned() else { continue };
            for error in errors {
                queue.send((key.clone(), error.into())).await.ok();
            }
        }
    }

    pub fn open_channel(&self, channel: Channel) -> (Outbound, Inbound) {
        let mut streams = SelectAll::new();
        for key in self.0.validators.iter() {
            let (sender, mut receiver) = mpsc::channel(QUEUE_CAPACITY);
            self.0.queues.lock().insert((channel, key.into()), (key.clone(), sender));
            streams.push(stream::poll_fn(move |context| receiver.poll_recv(context)).boxed());
        }
        (Outbound { transport: self.clone(), channel, min_vote_view: 0 }, Inbound(streams))
    }
}

impl Shared {
    fn is_blocked(&self, peer: NodeId) -> bool {
        self.blocked_until.lock().get(&peer).is_some_and(|&until| self.network.runtime().now() < until)
    }

    fn enqueue_message(&self, channel: Channel, peer: NodeId, bytes: Bytes) {
        let carries_blocks = matches!(channel, Channel::Block | Channel::Backfill);
        let max_length = MAX_CONTROL_MESSAGE_BYTES + if carries_blocks { MAX_ENTRY_BYTES } else { 0 };
        if channel == Channel::Vote
            && bytes.len() <= max_length
            && self.queues.lock().contains_key(&(channel, peer))
            && let Ok(vote) = decode_vote(bytes.clone())
        {
            self.received_votes.insert_vote(peer, vote, &bytes);
            self.view_timeouts.lock().record_peer_vote(peer, vote);
        }
        let enqueue = |(key, queue): &PeerQueue| {
            bytes.len() <= max_length && queue.try_send((key.clone(), bytes.clone().into())).is_ok()
        };
        if self.is_blocked(peer) || !self.queues.lock().get(&(channel, peer)).is_some_and(enqueue) {
            metrics::counter!("interlane_log_dropped_messages_total").increment(1);
        } else if channel == Channel::Backfill {
            self.backfill_requests.record_received_message(peer, &bytes);
        }
    }

    /// Returns `false` for a vote below `min_view`, which must not be sent.
    fn record_vote(&self, bytes: Bytes, min_view: u64) -> std::io::Result<bool> {
        let vote = decode_vote(bytes)?;
        self.view_timeouts.lock().record_own_vote(vote);
        if vote.view < min_view { Ok(false) } else { self.vote_mark.record_vote(vote).map(|()| true) }
    }
}

fn decode_vote(bytes: Bytes) -> std::io::Result<VoteId> {
    Ok(VoteId::from(&Vote::<Scheme, Digest>::decode(bytes).map_err(std::io::Error::other)?))
}

impl std::fmt::Debug for Transport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Transport").finish_non_exhaustive()
    }
}

impl p2p::Provider for Transport {
    type PublicKey = PublicKey;

    async fn peer_set(&mut self, index: u64) -> Option<TrackedPeers<PublicKey>> {
        (index == 0).then(|| self.0.validators.clone().into())
    }

    async fn subscribe(&mut self) -> p2p::PeerSetSubscription<PublicKey> {
        let peers = TrackedPeers::primary(self.0.validators.clone());
        let (sender, receiver) = mpsc::unbounded_channel();
        sender.send(PeerSetUpdate { index: 0, latest: peers.clone(), all: peers }).ok();
        self.0.peer_set_senders.lock().push(sender);
        receiver
    }
}

impl p2p::Blocker for Transport {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        metrics::counter!("interlane_log_blocked_peers_total").increment(1);
        self.0.blocked_until.lock().insert((&peer).into(), self.0.network.runtime().now() + BLOCK_DURATION);
        Feedback::Ok
    }

    /// Returns a closed subscription: resolvers skip a blocked peer when [`Outbound`] refuses to send to it.
    fn blocked(&mut self) -> p2p::BlockedSubscription<PublicKey> {
        ring::channel(NonZeroUsize::MIN).1
    }
}

/// The sending half of one channel.
#[derive(Clone)]
pub(crate) struct Outbound {
    transport: Transport,
    channel: Channel,
    /// Votes in lower views are dropped.
    pub min_vote_view: u64,
}

pub(crate) struct AddressedOutbound<'a> {
    outbound: &'a Outbound,
    recipients: Vec<PublicKey>,
}

impl p2p::LimitedSender for Outbound {
    type PublicKey = PublicKey;
    type Checked<'a> = AddressedOutbound<'a>;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<AddressedOutbound<'_>, SystemTime> {
        let shared = &self.transport.0;
        let mut recipients = match recipients {
            Recipients::All => shared.validators.iter().cloned().collect(),
            Recipients::Some(keys) => keys,
            Recipients::One(key) => vec![key],
        };
        recipients.retain(|key| NodeId::from(key) != shared.network.node_id() && !shared.is_blocked(key.into()));
        Ok(AddressedOutbound { outbound: self, recipients })
    }
}

impl p2p::CheckedSender for AddressedOutbound<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.recipients.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let shared = &self.outbound.transport.0;
        let peers: Vec<_> = self.recipients.iter().map(NodeId::from).collect();
        // A resolver would wait for the answer of a blocked peer, instead of asking another.
        if peers.is_empty() && matches!(self.outbound.channel, Channel::Resolver | Channel::Backfill) {
            return Unreliable::Rejected;
        }
        let bytes = Bytes::copy_from_slice(message.into().coalesce().as_ref());
        match self.outbound.channel {
            Channel::Vote => match shared.record_vote(bytes.clone(), self.outbound.min_vote_view) {
                Ok(false) => {}
                Ok(true) => shared.network.broadcast(&peers, &ConsensusMessage::Vote(bytes)),
                Err(error) => {
                    tracing::error!(%error, "cannot write the vote mark, so the vote is not sent");
                    return Unreliable::Rejected;
                }
            },
            Channel::Certificate => shared.network.broadcast(&peers, &ConsensusMessage::Certificate(bytes)),
            Channel::Resolver => shared.network.broadcast(&peers, &ConsensusMessage::Resolver(bytes)),
            Channel::Block => shared.network.broadcast(&peers, &BlockMessage(bytes)),
            Channel::Backfill => {
                peers.iter().for_each(|&peer| shared.backfill_requests.record_sent_message(peer, &bytes));
                shared.network.broadcast(&peers, &BackfillMessage(bytes));
            }
        }
        Unreliable::new(Feedback::Ok)
    }
}

/// The receiving half of one channel, which reads its peers' queues in turn.
#[derive(Default)]
pub(crate) struct Inbound(SelectAll<BoxStream<'static, Message>>);

impl std::fmt::Debug for Inbound {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Inbound").finish_non_exhaustive()
    }
}

impl p2p::Receiver for Inbound {
    type Error = commonware_runtime::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message, Self::Error> {
        self.0.next().await.ok_or(commonware_runtime::Error::Closed)
    }

    fn capacity(&self) -> NonZeroUsize {
        NonZeroUsize::new(self.0.len() * QUEUE_CAPACITY).unwrap_or(NonZeroUsize::MIN)
    }
}
