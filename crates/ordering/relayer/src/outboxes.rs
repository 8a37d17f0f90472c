//! Follows the channel records of several chains through one subscription to one of their nodes.
//!
//! No node is trusted: the records count only once their root is the outbox root of a commitment on the base layer.

use std::collections::BTreeMap;
use std::sync::Arc;

use interlane_follower::{BaseView, ViewWatch};
use interlane_merkle::IndexTree;
use interlane_network::{Network, NetworkError};
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{BlockRef, ChainId, ChainIndex, ChannelRecord, Hash, Hashable, Height, NodeId};
use interlane_wire::base::ChainFilter;
use interlane_wire::rollup::{ChainChannels, SubscribeChannels};
use tokio::sync::mpsc;

/// Base blocks for which a node's records may be out of date. Each node that fails in a row adds one, up to twice this.
const MAX_LAG_BLOCKS: u64 = 4;

/// Which records a follower requests, and how often.
#[derive(Clone)]
pub(crate) struct Selection {
    /// The producers whose queues are followed.
    pub filter: Arc<ChainFilter>,
    pub min_interval_ms: u32,
    /// The base blocks by which `min_interval_ms` may make records more out of date.
    pub extra_lag_blocks: u64,
    /// The same for the distance of the node.
    pub round_trip_blocks: u64,
}

/// What a follower reports about one chain. After an error it reports no more.
pub(crate) struct OutboxEvent {
    pub chain: ChainId,
    /// The [`FollowedChain::attempt`] that the event belongs to.
    pub attempt: usize,
    pub result: Result<OutboxUpdate, FollowError>,
}

/// Verified changes to a chain's channel records.
pub(crate) struct OutboxUpdate {
    /// The node that provided the records, and can prove their entries.
    pub node: NodeId,
    pub root: Hash,
    /// The producers whose queues the records cover.
    pub filter: Arc<ChainFilter>,
    /// Whether `records` replaces every earlier record.
    pub is_complete: bool,
    pub records: Vec<ChannelRecord>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum FollowError {
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("the records have not matched the committed outbox root for {0} base blocks")]
    Stale(u64),
    #[error("the node did not prove a committed range")]
    NoProof,
    #[error("the registry no longer assigns the chain to the node")]
    Removed,
}

/// The blocks of a view under which a chain has one outbox root.
#[derive(Clone, Copy)]
pub(crate) struct RootSpan {
    /// The first is the header that is finalized soonest.
    pub first: BlockRef,
    pub last: BlockRef,
    /// The number of the chain's committed block under `last`.
    pub block_number: u64,
}

/// Returns where, from the finalized block to the head, the chain at `index` has the outbox root `root`.
pub(crate) fn find_root(view: &BaseView, index: ChainIndex, root: Hash) -> Option<RootSpan> {
    let mut record = view.get_finalized_record(index);
    let mut span = None::<RootSpan>;
    for block in std::iter::once(view.finalized()).chain(view.iter_unfinalized()) {
        record = block.find_chain(index).map(|update| &update.chain.record).or(record);
        if let Some(record) = record.filter(|record| record.commitment.outbox_root == root) {
            let (last, block_number) = (block.to_ref(), record.commitment.block_number);
            span = Some(RootSpan { first: span.map_or(last, |span| span.first), last, block_number });
        }
    }
    span
}

/// The records of one subscription.
#[derive(Default)]
struct ReceivedRecords {
    tree: IndexTree,
    reported_root: Option<Hash>,
    unreported: BTreeMap<ChainIndex, ChannelRecord>,
}

impl ReceivedRecords {
    fn apply_changes(&mut self, changes: ChainChannels, chain_index: ChainIndex, filter: &ChainFilter) {
        if changes.is_complete {
            *self = Self::default();
        }
        let is_selected = |peer| filter.contains(chain_index) || filter.contains(peer);
        // Invalid changes are skipped. If a valid one is missing, the root does not match.
        for (index, record) in changes.channels {
            if usize::from(index.0) < MAX_CHAINS && is_selected(index) {
                self.tree.set(index, record.compute_hash());
                self.unreported.insert(index, record);
            }
        }
        for subtree in changes.subtrees {
            self.tree.set_subtree(subtree, is_selected);
        }
    }

    fn take_update(&mut self, node: NodeId, filter: &Arc<ChainFilter>) -> Option<OutboxUpdate> {
        let root = self.tree.root();
        let previous_root = self.reported_root.replace(root);
        let records: Vec<_> = std::mem::take(&mut self.unreported).into_values().collect();
        let is_complete = previous_root.is_none();
        (previous_root != Some(root)).then(|| OutboxUpdate { node, root, filter: filter.clone(), is_complete, records })
    }
}

/// One chain of a subscription.
pub(crate) struct FollowedChain {
    index: ChainIndex,
    /// How many nodes the relayer has tried for the chain before this one.
    attempt: usize,
    max_lag_blocks: u64,
    records: ReceivedRecords,
    /// The newest height at which the records were the committed ones.
    matched_height: Height,
}

impl FollowedChain {
    pub fn new(index: ChainIndex, attempt: usize, failure_count: u64, head_height: Height) -> Self {
        let max_lag_blocks = MAX_LAG_BLOCKS + MAX_LAG_BLOCKS.min(failure_count);
        Self { index, attempt, max_lag_blocks, records: ReceivedRecords::default(), matched_height: head_height }
    }

    fn verify_records(
        &mut self,
        view: &BaseView,
        node: NodeId,
        selection: &Selection,
    ) -> Option<Result<OutboxUpdate, FollowError>> {
        let update = find_root(view, self.index, self.records.tree.root()).and_then(|span| {
            self.matched_height = span.last.height.max(self.matched_height);
            self.records.take_update(node, &selection.filter)
        });
        let lag_blocks = view.head().header.height.saturating_sub(self.matched_height);
        if lag_blocks > self.max_lag_blocks + selection.extra_lag_blocks + selection.round_trip_blocks {
            Some(Err(FollowError::Stale(lag_blocks)))
        } else {
            update.map(Ok)
        }
    }
}

/// Reports the records of `chains` from `node`, until each chain has had an error.
pub(crate) async fn follow_node(
    network: Network,
    mut base: ViewWatch,
    node: NodeId,
    selection: Selection,
    mut chains: BTreeMap<ChainId, FollowedChain>,
    events: mpsc::Sender<OutboxEvent>,
) {
    let request = SubscribeChannels {
        chains: chains.keys().copied().collect(),
        filter: ChainFilter::clone(&selection.filter),
        min_interval_ms: selection.min_interval_ms,
    };
    let mut subscription = network.subscribe(node, &request);
    let (mut view, mut claimed_height) = (base.get_view(), 0);
    while !chains.is_empty() {
        let affected: Vec<_> = tokio::select! {
            biased;
            changed = base.wait_for_change() => {
                view = changed;
                chains.keys().copied().collect()
            }
            // Records from a node that is ahead of the view wait for their block, or none would ever be verified.
            update = subscription.next(), if claimed_height <= view.head().header.height => match update {
                Ok(update) => {
                    claimed_height = update.header.height;
                    update.chains.into_iter().filter_map(|changes| apply_changes(&mut chains, changes, &selection.filter)).collect()
                }
                Err(error) => {
                    for (chain, FollowedChain { attempt, .. }) in chains {
                        events.send(OutboxEvent { chain, attempt, result: Err(error.clone().into()) }).await.ok();
                    }
                    return;
                }
            },
        };
        for chain in affected {
            let Some(followed) = chains.get_mut(&chain) else { continue };
            let Some(result) = followed.verify_records(&view, node, &selection) else { continue };
            let attempt = followed.attempt;
            if result.is_err() {
                chains.remove(&chain);
            }
            events.send(OutboxEvent { chain, attempt, result }).await.ok();
        }
    }
}

fn apply_changes(
    chains: &mut BTreeMap<ChainId, FollowedChain>,
    changes: ChainChannels,
    filter: &ChainFilter,
) -> Option<ChainId> {
    let (id, chain) = (changes.chain, chains.get_mut(&changes.chain)?);
    chain.records.apply_changes(changes, chain.index, filter);
    Some(id)
}
