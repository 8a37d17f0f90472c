//! Unless a backfill can replay them, copies from the chain's other nodes the blocks and resolved outbox entries that this
//! node lacks and that its retention would keep.
//!
//! After each start and each snapshot, the node is not ready before it has asked each peer once, so that nodes which are
//! rebuilt in turn keep them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use interlane_history::{ChainHistory, HistoryError};
use interlane_network::Network;
use interlane_primitives::NodeId;
use interlane_wire::Method;
use interlane_wire::storage::ListPruningNodes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tracing::warn;

use super::older_blocks::BlockCopy;
use super::{SnapshotService, older_blocks, older_entries};
use crate::chain::RETRY_DELAY;
use crate::node::Node;

/// Pages of each kind that a node reads at one time.
const MAX_PAGE_JOBS: usize = 4;
/// Time for a peer to start or continue a page, and to finish it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// For one page from a peer that has already answered.
const MAX_PAGE_ATTEMPTS: usize = 5;
/// How long a node stays unready for a verifier that could confirm blocks, and may be down for good.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(30);
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause before silent peers are asked again doubles from the first value to the second.
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(5));

/// Requests the pages of one attempt to copy history.
pub(super) struct PageClient {
    network: Network,
    /// The peers that have answered. They are running, so one failure must not end the copy, and make this node ready.
    responsive_peers: Mutex<BTreeSet<NodeId>>,
}

impl PageClient {
    pub async fn call_peer<M: Method>(&self, peer: NodeId, request: &M) -> Result<M::Response, ()> {
        let runtime = self.network.runtime();
        for _ in 0..MAX_PAGE_ATTEMPTS {
            let call = self.network.call_with_idle_timeout(peer, request, IDLE_TIMEOUT);
            match runtime.timeout(PAGE_TIMEOUT, call).await {
                Ok(Ok(response)) => {
                    self.responsive_peers.lock().insert(peer);
                    return Ok(response);
                }
                _ if !self.responsive_peers.lock().contains(&peer) => break,
                _ => runtime.sleep(RETRY_DELAYS.0).await,
            }
        }
        self.responsive_peers.lock().remove(&peer);
        Err(())
    }
}

pub(crate) fn serve_older_history(node: &Arc<Node>) {
    let (network, server, permits) = (&node.context.network, node.clone(), Arc::new(Semaphore::new(MAX_PAGE_JOBS)));
    network.serve_calls(move |peer, request| older_entries::read_page(server.clone(), permits.clone(), peer, request));
    let (server, permits) = (node.clone(), Arc::new(Semaphore::new(MAX_PAGE_JOBS)));
    network.serve_calls(move |peer, request| older_blocks::read_page(server.clone(), permits.clone(), peer, request));
}

impl SnapshotService {
    /// Returns whether this node, a validator or a member of the storage group prunes, or no member answers.
    pub(crate) async fn may_lack_old_inputs(&self) -> bool {
        if self.node.config.retention.is_some() {
            return true;
        }
        let group = self.chain.get_storage_group();
        let calls = group.iter().map(|&member| self.node.network.call(member, &ListPruningNodes, QUERY_TIMEOUT));
        let lists = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        lists.is_empty() || lists.iter().any(|nodes| !nodes.is_empty())
    }

    /// Runs after the start and after each snapshot, until nothing is missing or the retention has passed.
    pub(crate) async fn restore_missing_history(self: Arc<Self>) {
        let (runtime, retention) = (&self.node.runtime, self.node.config.retention.unwrap_or(Duration::MAX));
        let history = self.chain.wait_until(|_| self.chain.get_history().ok().cloned()).await;
        loop {
            let (import_count, started_at, mut retry_delay) =
                (history.get_import_count(), runtime.now(), RETRY_DELAYS.0);
            let wait_for_import =
                || self.chain.wait_until(|_| (history.get_import_count() != import_count).then_some(()));
            let (mut has_entries, mut unconfirmed_at) = (false, None);
            loop {
                match self.copy_missing_history(&history, retention, &mut has_entries).await {
                    Ok(result) => {
                        let is_expired = runtime.now() - started_at > retention;
                        let is_waiting = result == BlockCopy::Unconfirmed
                            && runtime.now() - *unconfirmed_at.get_or_insert(runtime.now()) < CONFIRMATION_TIMEOUT;
                        self.chain.record_history_copy((!is_waiting || is_expired).then_some(import_count));
                        if has_entries && result == BlockCopy::Complete || is_expired {
                            break;
                        }
                    }
                    Err(error) => warn!(chain = %self.chain.id(), %error, "failed to copy older history"),
                }
                if runtime.timeout(retry_delay, wait_for_import()).await.is_ok() {
                    break;
                }
                retry_delay = RETRY_DELAYS.1.min(2 * retry_delay);
            }
            wait_for_import().await;
        }
    }

    /// Copies what `retention` keeps. It sets `has_entries` once no peer can have more outbox entries.
    async fn copy_missing_history(
        &self,
        history: &ChainHistory,
        retention: Duration,
        has_entries: &mut bool,
    ) -> Result<BlockCopy, HistoryError> {
        if history.is_complete() {
            *has_entries = true;
            return Ok(BlockCopy::Complete);
        }
        while self.node.base.check_feed().is_err() {
            self.node.runtime.sleep(RETRY_DELAY).await;
        }
        // A backfill restores it, unless pruning starts before that ends.
        if !self.may_lack_old_inputs().await {
            return Ok(BlockCopy::Unavailable);
        }
        let timestamp_ms = self.node.base.get_finalized().header.timestamp_ms;
        let min_timestamp_ms = timestamp_ms.saturating_sub(retention.as_millis().try_into().unwrap_or(u64::MAX));
        let client = &PageClient { network: self.node.network.clone(), responsive_peers: Mutex::default() };
        let earliest = history.get_earliest_number();
        let (entries, blocks) = join(
            async {
                Ok::<_, HistoryError>(*has_entries || self.copy_entries(client, history, min_timestamp_ms).await?)
            },
            self.copy_blocks(client, history, min_timestamp_ms),
        )
        .await;
        // Peers that have gained blocks by a replay have gained their entries too.
        *has_entries = entries? && history.get_earliest_number() >= earliest;
        blocks
    }
}
