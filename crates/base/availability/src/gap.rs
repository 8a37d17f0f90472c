//! Lets repair pass old batches that only a silent peer can still hold, and return to them once that peer answers.
//!
//! Snapshots replace such batches, so only an audit or a backfill needs them. The node is unready meanwhile, unless each
//! silent peer is known to prune. Any other peer may hold the last copy, and must not be rebuilt yet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::{join, join_all};
use interlane_primitives::{ChainId, Hash, Height, NodeId, get_fault_tolerance};
use interlane_wire::Method;
use interlane_wire::base::GetBaseStatus;
use interlane_wire::storage::{GetBatches, ListPruningNodes};
use tracing::{info, warn};

use crate::client::QUERY_TIMEOUT;
use crate::node::StorageNode;
use crate::retention::{InputRange, Progress};

/// The pause between two probes. It doubles with each return to the gap, because a faulty peer can answer only probes.
const PROBE_INTERVALS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));
const PRUNING_QUERY_INTERVAL: Duration = Duration::from_secs(5);

/// The [`Progress`] before the first batch that repair has left out, and the peers that did not answer for any such batch.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    height: Height,
    block_numbers: BTreeMap<ChainId, u64>,
    uncommitted: BTreeMap<ChainId, Vec<InputRange>>,
    pub silent_members: BTreeSet<NodeId>,
    pub silent_validators: BTreeSet<NodeId>,
}

impl Progress {
    /// Returns the gap, which starts after `self.height` if there was none.
    pub fn open_gap(&mut self) -> &mut Gap {
        self.gap.get_or_insert_with(|| Gap {
            height: self.height,
            block_numbers: self.block_numbers.clone(),
            uncommitted: self.uncommitted.clone(),
            silent_members: BTreeSet::new(),
            silent_validators: BTreeSet::new(),
        })
    }

    fn rewind_to_gap(&mut self) {
        if let Some(Gap { height, block_numbers, uncommitted, .. }) = self.gap.take() {
            *self = Self { height, block_numbers, uncommitted, gap: None, pre_upgrade_height: self.pre_upgrade_height };
        }
    }
}

impl StorageNode {
    /// Fails if a silent peer that may keep all history can hold batches that this node lacks.
    pub fn check_gap(&self) -> Result<(), String> {
        let Progress { gap: Some(mut gap), pre_upgrade_height, .. } = self.progress.lock().clone() else {
            return Ok(());
        };
        if pre_upgrade_height > 0 {
            // The node compared all the skipped blocks before its upgrade, and earlier releases do not record who prunes.
            gap.silent_validators.clear();
        }
        // A removed node may never answer again.
        let peers = [self.list_groups().concat(), self.client.get_validators()].concat();
        let may_hold_batches = |peer: &&NodeId| peers.contains(peer) && !self.pruning_nodes.lock().contains(peer);
        match gap.silent_members.union(&gap.silent_validators).find(may_hold_batches) {
            Some(peer) => Err(format!("storage lacks batches after height {} that node {peer} may hold", gap.height)),
            None => Ok(()),
        }
    }

    /// Returns the responses of those of `peers` that answer `request`.
    pub async fn query_peers<M: Method>(
        &self,
        peers: impl IntoIterator<Item = &NodeId>,
        request: &M,
    ) -> BTreeMap<NodeId, M::Response> {
        let call = async |&peer: &NodeId| Some((peer, self.network.call(peer, request, QUERY_TIMEOUT).await.ok()?));
        let calls = Vec::from_iter(peers.into_iter().map(call));
        join_all(calls).await.into_iter().flatten().collect()
    }
}

pub(crate) async fn probe_silent_peers(node: Arc<StorageNode>) {
    let mut interval = PROBE_INTERVALS.0;
    loop {
        node.runtime().sleep(interval).await;
        let Some(gap) = node.progress.lock().gap.clone() else {
            if node.check_repair().is_ok() {
                interval = PROBE_INTERVALS.0;
            }
            continue;
        };
        let request = GetBatches(vec![Hash::ZERO]);
        let (members, validators) = join(
            node.query_peers(&gap.silent_members, &request),
            node.query_peers(&gap.silent_validators, &GetBaseStatus),
        )
        .await;
        if members.len() + validators.len() > 0 {
            info!(height = gap.height, "a silent peer answers; fetching the batches that were left out");
            node.progress.lock().rewind_to_gap();
            interval = PROBE_INTERVALS.1.min(2 * interval);
        }
    }
}

/// Keeps [`StorageNode::pruning_nodes`] current. A node's own answer counts, and in its absence that of f+1 members.
pub(crate) async fn track_pruning_nodes(node: Arc<StorageNode>) {
    loop {
        let groups = node.list_groups();
        if groups.is_empty() {
            node.runtime().sleep(crate::repair::RETRY_DELAY).await;
            continue;
        }
        let members = BTreeSet::from_iter(groups.concat());
        let validators = &BTreeSet::from_iter(node.client.get_validators()) - &members;
        let (lists, statuses) =
            join(node.query_peers(&members, &ListPruningNodes), node.query_peers(&validators, &GetBaseStatus)).await;
        let known = node.pruning_nodes.lock().clone();
        let is_confirmed = |peer: &NodeId, is_listed: bool| {
            groups.iter().any(|group| {
                let member_lists = group.iter().filter_map(|member| lists.get(member));
                member_lists.filter(|list| list.contains(peer) == is_listed).count() > get_fault_tolerance(group.len())
            })
        };
        let is_pruning = |peer: &NodeId| match (lists.get(peer), statuses.get(peer)) {
            (Some(list), _) => list.contains(peer),
            (_, Some(status)) => status.earliest_height > 0,
            // The peer's settings may have changed while this node was stopped.
            _ => !is_confirmed(peer, false) && (known.contains(peer) || is_confirmed(peer, true)),
        };
        let pruning_nodes = BTreeSet::from_iter(members.union(&validators).copied().filter(is_pruning));
        if pruning_nodes != known {
            let write_nodes = move |node: &StorageNode| {
                node.batches.write_pruning_nodes(&pruning_nodes)?;
                *node.pruning_nodes.lock() = pruning_nodes;
                Ok(())
            };
            if let Err(error) = node.access_disk(write_nodes).await {
                warn!(%error, "cannot store which nodes prune");
            }
        }
        node.runtime().sleep(PRUNING_QUERY_INTERVAL).await;
    }
}
