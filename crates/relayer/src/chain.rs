//! What a relayer knows of one chain: its channel records, the node that provides them, and its open queues.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use interlane_primitives::{ChainId, ChainIndex, ChannelRecord, Hash, Height, NodeId, QueueId, Registry};
use interlane_runtime::{Instant, Task};
use interlane_wire::base::ChainFilter;
use tracing::debug;

use crate::outboxes::{FollowError, FollowedChain, OutboxUpdate};
use crate::queue::OpenQueue;

/// Identifies a request for deliveries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Fetch {
    pub node: NodeId,
    pub started_at: Instant,
}

/// Which of one producer's queues this relayer relays. It only watches the others.
#[derive(Default)]
pub(crate) struct Duty {
    /// How many relayers come before this one.
    pub rank: u64,
    /// The head height at which any of the queues last met its deadline.
    pub progress_height: Height,
    /// The head heights at which takeovers end: of one queue, or with `None` of all.
    pub end_heights: BTreeMap<Option<QueueId>, Height>,
}

impl Duty {
    pub fn includes_queue(&self, queue: QueueId, head_height: Height) -> bool {
        self.rank == 0 || [None, Some(queue)].iter().any(|scope| self.end_heights.get(scope) > Some(&head_height))
    }
}

#[derive(Default)]
pub(crate) struct Chain {
    pub index: ChainIndex,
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
    /// The open queues that the chain produces.
    pub queues: BTreeMap<QueueId, OpenQueue>,
    pub duty: Duty,
    pub fetch: Option<Fetch>,
    /// The first queue of the previous fetch. The next one starts after it, so that no queue is starved.
    pub last_fetched: Option<QueueId>,
}

impl Chain {
    pub fn new(index: ChainIndex, rank: u64) -> Self {
        Self { index, duty: Duty { rank, ..Duty::default() }, ..Self::default() }
    }

    /// Returns the node of the current attempt. Operators come first, which spares the verifiers.
    pub fn select_node(&self, registry: &Registry) -> NodeId {
        let spec = &registry.chains[usize::from(self.index.0)];
        let nodes = [&spec.operators[..], &spec.verifiers[..]].concat();
        nodes[self.attempt % nodes.len()]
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
