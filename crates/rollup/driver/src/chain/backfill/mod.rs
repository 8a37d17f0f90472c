//! Restores, in the background, the blocks and outbox entries that a snapshot skipped and that the node's retention keeps.
//!
//! It copies them from the chain's other nodes (`blocks`, `entries`). If that may have left a gap, a `replay` from the floor
//! fills it, which needs no other node of the chain. Readiness waits only for a copy that no replay could replace.

mod blocks;
mod confirmation;
mod entries;
mod replay;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use interlane_history::{ChainHistory, HistoryError};
use interlane_primitives::NodeId;
use interlane_wire::Method;
use interlane_wire::rollup::{GetHistoryStatus, HistoryStatus};
use tokio::sync::watch;
use tracing::{info, warn};

use super::ChainDriver;
use crate::context::NodeContext;
use crate::timing::RETRY_DELAY;

/// Each page becomes one segment of the history.
pub(crate) const BLOCK_PAGE_BYTES: usize = 8 << 20;
pub(crate) const PART_BYTES: usize = 16 << 20;
/// Time for a peer to start or continue a response, and to finish it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause between attempts to copy doubles from the first value to the second.
const COPY_RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(10));
/// Readiness stops waiting for a copy that has gained no block for this long.
const STALLED_COPY_TIMEOUT: Duration = Duration::from_secs(15);

/// What the attempts to copy have established.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CopyState {
    Running,
    /// A gap may remain.
    Insufficient,
    /// A gap may remain, and the peers supply nothing more for now.
    Exhausted,
    /// The node has all that a correct node has, of which no replay could restore more.
    Sufficient,
}

/// The backfill after one start of the node, or one import of a snapshot.
struct Backfill {
    driver: Arc<ChainDriver>,
    node: Arc<NodeContext>,
    history: ChainHistory,
}

impl ChainDriver {
    pub(super) async fn backfill_history(self: Arc<Self>) {
        let history = self.chain.wait_until(|_| self.chain.get_history().ok().cloned()).await;
        let backfill = Backfill { driver: self.clone(), node: self.node.clone(), history };
        loop {
            self.chain.wait_until(|progress| progress.has_caught_up().then_some(())).await;
            let import_count = backfill.history.get_import_count();
            let wait_for_import =
                || self.chain.wait_until(|_| (backfill.history.get_import_count() != import_count).then_some(()));
            tokio::select! {
                biased;
                () = wait_for_import() => {}
                () = backfill.restore_history(import_count) => wait_for_import().await,
            }
        }
    }
}

impl Backfill {
    async fn restore_history(&self, import_count: u64) {
        let (sender, mut receiver) = watch::channel(CopyState::Running);
        let fill_gap = async {
            drop(receiver.wait_for(|&state| state > CopyState::Running).await);
            tokio::select! {
                biased;
                true = receiver.wait_for(|&state| state == CopyState::Sufficient).map(|result| result.is_ok()) => {}
                () = self.replay_until_final() => {}
            }
            // The marker keeps the node unready after a restart too.
            if !self.node.can_replay_retained_history() {
                drop(receiver.wait_for(|&state| state >= CopyState::Exhausted).await);
            }
            self.finish_backfill(import_count).await;
        };
        tokio::select! {
            biased;
            _ = join(self.copy_until_final(import_count, &sender), fill_gap) => {}
            () = self.wait_for_expiry() => self.finish_backfill(import_count).await,
        }
    }

    /// Returns once all that the history lacked at the call has left the retention.
    async fn wait_for_expiry(&self) {
        // A snapshot of an earlier release can omit unresolved messages. No floor is recorded before they are certified.
        let (runtime, retention) = (&self.node.runtime, self.node.config.retention.unwrap_or(Duration::MAX));
        let started_at = runtime.now();
        while runtime.now() - started_at < retention || self.node.has_legacy_history() {
            runtime.sleep(retention.clamp(COPY_RETRY_DELAYS.0, COPY_RETRY_DELAYS.1)).await;
        }
    }

    async fn finish_backfill(&self, import_count: u64) {
        loop {
            let history = self.history.clone();
            let Err(error) = self.node.runtime.run_blocking(move || history.finish_backfill(import_count)).await else {
                return;
            };
            warn!(chain = %self.history.chain_id(), %error, "failed to record the end of a backfill");
            self.node.runtime.sleep(COPY_RETRY_DELAYS.1).await;
        }
    }

    /// Copies until no peer can have more. One that is down may have the only copy of what no replay reaches.
    async fn copy_until_final(&self, import_count: u64, state: &watch::Sender<CopyState>) {
        let (mut retry_delay, mut progressed_at) = (COPY_RETRY_DELAYS.0, self.node.runtime.now());
        loop {
            let (started_at, previous_earliest) = (self.node.runtime.now(), self.history.get_earliest_number());
            let (mut reached, is_final) = self.copy_from_peers().await.unwrap_or_else(|error| {
                warn!(chain = %self.history.chain_id(), %error, "failed to copy older history");
                (CopyState::Insufficient, false)
            });
            if self.history.get_earliest_number() < previous_earliest {
                (retry_delay, progressed_at) = (COPY_RETRY_DELAYS.0, self.node.runtime.now());
            }
            if started_at > progressed_at + STALLED_COPY_TIMEOUT {
                reached = reached.max(CopyState::Exhausted);
            }
            state.send_modify(|state| *state = reached.max(*state));
            if reached >= CopyState::Exhausted {
                self.driver.chain.record_history_copy(import_count);
            }
            if is_final {
                return;
            }
            self.node.runtime.sleep(retry_delay).await;
            retry_delay = COPY_RETRY_DELAYS.1.min(2 * retry_delay);
        }
    }

    /// Copies all that the peers supply now. Also returns whether no later attempt could add to that.
    async fn copy_from_peers(&self) -> Result<(CopyState, bool), HistoryError> {
        if self.history.is_complete() {
            return Ok((CopyState::Sufficient, true));
        }
        while self.node.base.check_feed().is_err() {
            self.node.runtime.sleep(RETRY_DELAY).await;
        }
        // A status is read before the pages, which therefore include all that it covers.
        let peers = self.list_peers();
        let mut statuses = self.fetch_statuses(&peers).await;
        let (sources, min_timestamp_ms) = (Vec::from_iter(statuses.keys().copied()), self.get_min_timestamp_ms());
        let (started_at, previous_earliest) = (self.node.runtime.now(), self.history.get_earliest_number());
        let (blocks, entries) =
            join(self.copy_blocks(&sources, min_timestamp_ms), self.copy_entries(&sources, min_timestamp_ms)).await;
        let (blocks, entries) = (blocks?, entries?);
        if let block_count @ 1.. = previous_earliest.saturating_sub(self.history.get_earliest_number()) {
            let duration = self.node.runtime.now() - started_at;
            info!(chain = %self.history.chain_id(), block_count, ?duration, "copied older history");
        }
        statuses.retain(|peer, _| blocks.contains(peer) && entries.contains(peer));
        let is_complete = |peer: &&NodeId| statuses.get(peer) == Some(&HistoryStatus::Complete);
        let (verifiers, credible_count) = self.list_verifiers();
        let reached = if verifiers.iter().filter(is_complete).count() >= credible_count {
            CopyState::Sufficient
        } else if statuses.len() == peers.len() {
            CopyState::Exhausted
        } else {
            CopyState::Insufficient
        };
        let is_final =
            peers.iter().all(|peer| statuses.get(peer).is_some_and(|&status| status != HistoryStatus::Backfilling));
        Ok(if self.history.is_complete() { (CopyState::Sufficient, true) } else { (reached, is_final) })
    }

    async fn fetch_statuses(&self, peers: &[NodeId]) -> BTreeMap<NodeId, HistoryStatus> {
        let request = GetHistoryStatus { chain: self.history.chain_id(), retention_ms: self.node.get_retention_ms() };
        let statuses = join_all(peers.iter().map(|&peer| self.call_peer(peer, &request))).await;
        peers.iter().zip(statuses).filter_map(|(&peer, status)| Some((peer, status?))).collect()
    }

    /// Returns the chain's other nodes. They serve no pages to replicas.
    fn list_peers(&self) -> Vec<NodeId> {
        let nodes = BTreeSet::from_iter(self.node.shuffle_chain_nodes(self.history.chain_id()));
        nodes.into_iter().filter(|&peer| !self.node.is_replica() && peer != self.node.network.node_id()).collect()
    }

    /// Returns the chain's other verifiers, and how many of its verifiers include a correct one.
    fn list_verifiers(&self) -> (Vec<NodeId>, usize) {
        let (verifiers, credible_count) = self.node.list_verifiers(self.driver.chain.index());
        (verifiers.into_iter().filter(|&peer| peer != self.node.network.node_id()).collect(), credible_count)
    }

    /// Returns the timestamp before which the node's retention keeps nothing.
    fn get_min_timestamp_ms(&self) -> u64 {
        self.node.base.get_finalized().header.timestamp_ms.saturating_sub(self.node.get_retention_ms())
    }

    async fn call_peer<M: Method>(&self, peer: NodeId, request: &M) -> Option<M::Response> {
        let call = self.node.network.call_with_idle_timeout(peer, request, IDLE_TIMEOUT);
        self.node.runtime.timeout(RESPONSE_TIMEOUT, call).await.ok()?.ok()
    }
}
