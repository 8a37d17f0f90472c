//! What a relayer knows of one chain: its channel records, the node that provides them, and its open queues.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use interlane_primitives::{ChainId, ChainIndex, ChannelRecord, Hash, Height, NodeId, QueueId, Registry};
use interlane_runtime::{Instant, Task};
use interlane_wire::base::ChainFilter;
use tracing::debug;

use crate::lateness::Lateness;
use crate::outboxes::{FollowError, FollowedChain, OutboxUpdate};
use crate::queue::OpenQueue;
use crate::transfers::Transfers;

/// Fetches in a row that another node may answer first before the records are followed there too.
const MAX_LOST_FETCHES: u32 = 3;

/// Identifies a request for deliveries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Fetch {
    pub node: NodeId,
    pub started_at: Instant,
}

/// Which of one producer's queues this relayer relays. It only watches the others.
#[derive(Default)]
pub(crate) struct ShardAssignment {
    /// How many relayers come before this one.
    pub rank: u64,
    /// The head height at which any of the queues last met its deadline.
    pub progress_height: Height,
    /// The head heights at which takeovers end: of one queue, or with `None` of all.
    pub end_heights: BTreeMap<Option<QueueId>, Height>,
    pub lateness: Lateness,
}

impl ShardAssignment {
    pub fn includes_queue(&self, queue: QueueId, head_height: Height) -> bool {
        self.rank == 0 || [None, Some(queue)].iter().any(|scope| self.end_heights.get(scope) > Some(&head_height))
    }
}

#[derive(Default)]
pub(crate) struct Chain {
    pub index: ChainIndex,
    /// The chain's operators and verifiers, by preference.
    nodes: Vec<NodeId>,
    /// The node that provided `records`, and their root.
    pub source: Option<(NodeId, Hash)>,
    pub records: BTreeMap<ChainId, ChannelRecord>,
    /// The producers whose queues `records` covers.
    pub filter: Option<Arc<ChainFilter>>,
    /// Shared by the chains of one subscription, which ends with the last of them.
    pub follower: Option<Arc<Task>>,
    /// How many nodes have been abandoned: in all, and since the last verified records.
    pub attempt: usize,
    failure_count: u64,
    lost_fetch_count: u32,
    /// The whole base blocks that the last fetch took.
    pub fetch_block_count: u64,
    /// The open queues that the chain produces.
    pub queues: BTreeMap<QueueId, OpenQueue>,
    pub assignment: ShardAssignment,
    pub fetch: Option<Fetch>,
    /// The first queue of the previous fetch. The next one starts after it, so that no queue is starved.
    pub last_fetched: Option<QueueId>,
}

impl Chain {
    pub fn new(index: ChainIndex, rank: u64) -> Self {
        Self { index, assignment: ShardAssignment { rank, ..ShardAssignment::default() }, ..Self::default() }
    }

    /// Orders the chain's nodes. Operators come before equally near verifiers, which spares those.
    pub fn rank_nodes(&mut self, registry: &Registry, transfers: &Transfers) {
        let spec = &registry.chains[usize::from(self.index.0)];
        let nodes = transfers.sort_by_distance([&spec.operators[..], &spec.verifiers[..]].concat());
        let has_other_preference = self.nodes.first() != nodes.first() && self.nodes.contains(&nodes[0]);
        if has_other_preference && !transfers.round_trip.is_zero() {
            (self.follower, self.attempt) = (None, (self.attempt + 1).next_multiple_of(nodes.len()));
        }
        self.nodes = nodes;
    }

    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// Returns the node of the current attempt.
    pub fn select_node(&self) -> NodeId {
        self.nodes[self.attempt % self.nodes.len()]
    }

    pub fn to_followed(&self, head_height: Height) -> FollowedChain {
        FollowedChain::new(self.index, self.attempt, self.failure_count, head_height)
    }

    /// Returns whether the node of `source` may be asked for deliveries now.
    pub fn can_fetch(&self) -> bool {
        self.fetch.is_none() && self.failure_count == 0
    }

    /// Moves to the next node with the next base block. The known records stay until that node provides newer ones.
    pub fn abandon_node(&mut self, error: &FollowError) {
        debug!(chain_index = %self.index, %error, "moving to the chain's next node");
        metrics::counter!("interlane_relayer_node_changes_total").increment(1);
        (self.follower, self.fetch) = (None, None);
        self.attempt += 1;
        self.failure_count += 1;
    }

    /// Records that `first_responder` answered a fetch that preferred `source`. A node that keeps losing sends late records too.
    pub fn record_first_responder(&mut self, source: NodeId, first_responder: NodeId) {
        self.lost_fetch_count = if first_responder == source { 0 } else { self.lost_fetch_count + 1 };
        let nodes = &self.nodes;
        let step = (0..nodes.len()).find(|step| nodes[(self.attempt + step) % nodes.len()] == first_responder);
        if let Some(step @ 1..) = step.filter(|_| self.lost_fetch_count >= MAX_LOST_FETCHES) {
            metrics::counter!("interlane_relayer_node_changes_total").increment(1);
            (self.follower, self.lost_fetch_count) = (None, 0);
            self.attempt += step;
        }
    }

    /// Returns the peers whose record may have changed.
    pub fn apply_update(&mut self, update: OutboxUpdate) -> BTreeSet<ChainId> {
        (self.source, self.failure_count) = (Some((update.node, update.root)), 0);
        self.filter = Some(update.filter);
        let mut peers: BTreeSet<_> = update.records.iter().map(|record| record.peer).collect();
        if update.is_complete {
            peers.extend(std::mem::take(&mut self.records).into_keys());
        }
        self.records.extend(update.records.into_iter().map(|record| (record.peer, record)));
        peers
    }
}
