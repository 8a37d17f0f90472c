//! Follows one chain's channel records through whichever of its nodes is correct and up to date.
//!
//! No node is trusted: the records count only once their root is the outbox root of a commitment on the base layer.

use std::collections::BTreeMap;
use std::sync::Arc;

use interlane_follower::{BaseView, ViewWatch};
use interlane_merkle::IndexTree;
use interlane_network::{Network, NetworkError};
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{BlockRef, ChainId, ChainIndex, ChannelRecord, Hash, Hashable, NodeId};
use interlane_wire::rollup::{ChainChannels, SubscribeChannels};
use tokio::sync::{Notify, mpsc};
use tracing::debug;

/// Base blocks for which a node's records may be out of date. Each node that fails in a row adds one, up to twice this.
const MAX_LAG_BLOCKS: u64 = 4;

/// Verified changes to a chain's channel records.
pub(crate) struct OutboxUpdate {
    pub chain: ChainId,
    /// The node that provided the records, and can prove their entries.
    pub node: NodeId,
    pub root: Hash,
    /// Whether `records` replaces every earlier record.
    pub is_complete: bool,
    pub records: Vec<ChannelRecord>,
}

#[derive(Debug, thiserror::Error)]
enum FollowError {
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("channel index {0} is not below {MAX_CHAINS}")]
    Index(ChainIndex),
    #[error("the records have not matched the committed outbox root for {0} base blocks")]
    Stale(u64),
    #[error("the node did not prove a committed range")]
    NoProof,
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
    /// Zero, as in a chain's genesis commitment, until the first block.
    root: Hash,
    has_reported: bool,
    unreported: BTreeMap<ChainIndex, ChannelRecord>,
}

impl ReceivedRecords {
    fn apply_changes(&mut self, changes: ChainChannels) -> Result<(), FollowError> {
        if changes.is_complete {
            *self = Self::default();
        }
        for (index, record) in changes.channels {
            if usize::from(index.0) >= MAX_CHAINS {
                return Err(FollowError::Index(index));
            }
            self.tree.set(index, record.compute_hash());
            self.unreported.insert(index, record);
        }
        let is_genesis =
            self.root.is_zero() && self.unreported.is_empty() && changes.chain.record.commitment.outbox_root.is_zero();
        if !is_genesis {
            self.root = self.tree.root();
        }
        Ok(())
    }

    fn has_unreported(&self) -> bool {
        !self.has_reported || !self.unreported.is_empty()
    }
}

pub(crate) struct OutboxFollower {
    pub network: Network,
    pub base: ViewWatch,
    pub chain: ChainId,
    pub index: ChainIndex,
    pub updates: mpsc::Sender<OutboxUpdate>,
    /// Asks the follower to move to the chain's next node.
    pub rotation_signal: Arc<Notify>,
}

impl OutboxFollower {
    pub async fn run(mut self) {
        let mut failure_count = 0;
        for attempt in 0.. {
            let view = self.base.wait_for_change().await;
            let Some((_, spec)) = view.registry().find_chain(self.chain) else { continue };
            let nodes = [&spec.operators[..], &spec.verifiers[..]].concat();
            let node = nodes[attempt % nodes.len()];
            let Err(error) = self.follow_node(node, &mut failure_count).await;
            debug!(chain = %self.chain, %node, %error, "moving to the chain's next node");
            metrics::counter!("interlane_relayer_node_changes_total").increment(1);
            failure_count += 1;
        }
    }

    async fn follow_node(
        &mut self,
        node: NodeId,
        failure_count: &mut u64,
    ) -> Result<std::convert::Infallible, FollowError> {
        let mut subscription = self.network.subscribe(node, &SubscribeChannels { chains: vec![self.chain] });
        let rotation_signal = self.rotation_signal.clone();
        let mut rotation = std::pin::pin!(rotation_signal.notified());
        let mut records = ReceivedRecords::default();
        let (mut claimed_height, mut matched_height) = (0, self.base.get_view().head().header.height);
        loop {
            let view = self.base.get_view();
            let head_height = view.head().header.height;
            if let Some(span) = find_root(&view, self.index, records.root) {
                matched_height = span.last.height.max(matched_height);
                if records.has_unreported() {
                    let is_complete = !std::mem::replace(&mut records.has_reported, true);
                    let (root, records) =
                        (records.root, std::mem::take(&mut records.unreported).into_values().collect());
                    self.updates.send(OutboxUpdate { chain: self.chain, node, root, is_complete, records }).await.ok();
                    *failure_count = 0;
                }
            }
            let lag_blocks = head_height.saturating_sub(matched_height);
            if lag_blocks > MAX_LAG_BLOCKS + MAX_LAG_BLOCKS.min(*failure_count) {
                return Err(FollowError::Stale(lag_blocks));
            }
            // Records from a node that is ahead of the view wait for their block, or none would ever be verified.
            let is_ahead = records.has_unreported() && claimed_height > head_height;
            tokio::select! {
                biased;
                () = &mut rotation => return Err(FollowError::NoProof),
                _ = self.base.wait_for_change() => {}
                update = subscription.next(), if !is_ahead => {
                    let update = update?;
                    claimed_height = update.header.height;
                    update.chains.into_iter().try_for_each(|changes| records.apply_changes(changes))?;
                }
            }
        }
    }
}
