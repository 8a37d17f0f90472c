//! Follows the finalized history table, and signals the snapshots that the node holds and the table lacks.

use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{
    ChainIndex, ChainSpec, Feature, Hash, Header, Height, HistoryClaim, HistorySignal, HistoryTable, NodeGroup,
    Registry,
};
use interlane_wire::base::{MAX_HISTORY_SIGNALS, MAX_SIGNALLED_SNAPSHOTS, PostHistorySignals};
use tracing::debug;

use crate::node::StorageNode;
use crate::repair::{POLL_INTERVAL, RETRY_DELAY};

const TABLE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Pause between two signals for one snapshot. It is far below the default lifetime of a signal.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(250);

/// The history table at one finalized block.
#[derive(Clone)]
pub(crate) struct FinalizedHistory {
    pub header: Header,
    pub table: Arc<HistoryTable>,
    /// A signal of this node from before its start can name no later height. Absent if there can have been none.
    last_signal_height: Option<Height>,
}

pub(crate) async fn follow_history(node: Arc<StorageNode>) {
    let base = loop {
        match node.base.get() {
            Some(base) => break base,
            None if node.groups.lock().is_empty() => node.runtime().sleep(RETRY_DELAY).await,
            None => node.runtime().sleep(POLL_INTERVAL).await,
        }
    };
    let view = base.get_view();
    let (head, policy) = (&view.head().header, &view.registry().rules.history);
    let has_snapshots = head.decode_added_fields().history_hash != Hash::ZERO
        || head.height >= policy.get_snapshot_interval(node.parameters().block_time_ms);
    let last_signal_height =
        (has_snapshots && head.rules.version.has(Feature::CertifiedHistory)).then_some(head.height);
    let (mut table, mut table_hash, mut table_height) = (Arc::<HistoryTable>::default(), Hash::ZERO, 0);
    loop {
        let mut header = base.get_view().finalized().header.clone();
        if header.height >= table_height && header.decode_added_fields().history_hash != table_hash {
            match node.client.fetch_history(header.height).await {
                Ok((finalized, fetched)) => (header, table) = (finalized.header().clone(), fetched),
                Err(error) => debug!(%error, "cannot fetch the history table"),
            }
            table_hash = table.compute_header_hash();
        }
        if header.height >= table_height && header.decode_added_fields().history_hash == table_hash {
            table_height = header.height;
            *node.history.lock() = Some(FinalizedHistory { header, table: table.clone(), last_signal_height });
        }
        node.runtime().sleep(TABLE_CHECK_INTERVAL).await;
    }
}

pub(crate) async fn signal_snapshots(node: Arc<StorageNode>) {
    let network = &node.network;
    loop {
        node.runtime().sleep(SIGNAL_INTERVAL).await;
        let (Some(FinalizedHistory { header, table, .. }), registry) = (node.get_history(), node.get_registry()) else {
            continue;
        };
        // It records when the node held every snapshot, however rarely its readiness is requested.
        node.check_certified_snapshots().ok();
        let mut signals = Vec::new();
        for (index, spec, group) in node.iter_snapshot_chains(&registry) {
            if !registry.get_members(NodeGroup::Storage(group)).contains(&network.node_id()) {
                continue;
            }
            let recorded_height = table.get_snapshots(index).last().map(|last| last.base_height);
            let mut snapshots = node.certified.list_snapshots(spec.id);
            snapshots.retain(|snapshot| Some(snapshot.base_height) > recorded_height);
            for &snapshot in &snapshots[snapshots.len().saturating_sub(MAX_SIGNALLED_SNAPSHOTS)..] {
                let signal = HistorySignal { claim: HistoryClaim::Snapshot(snapshot), height: header.height };
                signals.push(network.key().sign(network.network_id(), signal));
            }
        }
        for signals in signals.chunks(MAX_HISTORY_SIGNALS) {
            network.broadcast(&node.client.list_recipients(), &PostHistorySignals(signals.into()));
        }
    }
}

impl StorageNode {
    /// Returns the newest known table, once the validators have answered.
    pub fn get_history(&self) -> Option<FinalizedHistory> {
        self.history.lock().clone()
    }

    /// Returns the chains whose snapshots this node holds, the ledger included, each with the index of its storage group.
    pub fn iter_snapshot_chains<'a>(
        &self,
        registry: &'a Registry,
    ) -> impl Iterator<Item = (ChainIndex, &'a ChainSpec, u16)> + use<'a> {
        let groups = self.groups.lock().clone();
        let chains = registry
            .iter_chains()
            .filter_map(|(index, spec)| Some((index, spec, registry.find_snapshot_group(index)?)));
        chains.filter(move |(_, _, group)| groups.contains(group))
    }

    /// Succeeds if the node holds every certified snapshot, and no signal that it has forgotten can certify another.
    ///
    /// A quorum certifies a snapshot before the slowest member has it. So a node that has held them all may lack new ones
    /// for one interval. That is safe, because a rebuilt node gets no such delay.
    pub fn check_certified_snapshots(&self) -> Result<(), String> {
        let FinalizedHistory { header, table, last_signal_height } =
            self.get_history().ok_or("storage has not received the list of certified snapshots")?;
        let genesis_parameters = self.client.light_client().parameters();
        let lowest_height = genesis_parameters.get_effective(&header).get_lowest_anchor_height(&header);
        if last_signal_height.is_some_and(|height| height >= lowest_height) {
            return Err("storage waits until its snapshot signals from before the start have expired".into());
        }
        let registry = self.get_registry();
        let interval = registry.rules.history.get_snapshot_interval(genesis_parameters.block_time_ms);
        let held = self.progress.lock().held_table.clone().filter(|(height, _)| header.height <= height + interval);
        let mut is_complete = true;
        for (index, spec, _) in self.iter_snapshot_chains(&registry) {
            for missing in table.get_snapshots(index).iter().filter(|id| !self.certified.holds_snapshot(spec.id, id)) {
                if held.as_ref().is_none_or(|(_, held)| held.get_snapshots(index).contains(missing)) {
                    return Err(format!(
                        "storage lacks the snapshot of chain {} at height {}",
                        spec.id, missing.base_height
                    ));
                }
                is_complete = false;
            }
        }
        if is_complete {
            self.progress.lock().held_table = Some((header.height, table));
        }
        Ok(())
    }
}
