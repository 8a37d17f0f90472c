//! Unless a backfill can replay them, copies from the chain's other nodes the resolved outbox entries that this node lacks
//! and that its retention would keep.
//!
//! They prove the outcomes of their messages. After each start and each snapshot, the node is not ready before it has asked
//! each peer once, so that nodes which are rebuilt in turn keep them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interlane_history::{ChainHistory, EntryPage, HistoryError};
use interlane_primitives::{Bytes, NodeId, QueueId, codec};
use interlane_wire::Refusal;
use interlane_wire::rollup::GetOlderEntries;
use interlane_wire::storage::ListPruningNodes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tracing::warn;

use super::SnapshotService;
use crate::chain::RETRY_DELAY;
use crate::node::Node;

const PAGE_BYTES: usize = 1 << 20;
/// Pages that a node reads at one time.
const MAX_PAGE_JOBS: usize = 4;
/// Time for a peer to start or continue a page, and to finish it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause before silent peers are asked again doubles from the first value to the second.
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(10));

pub(crate) fn serve_older_entries(node: &Arc<Node>) {
    let (server, permits) = (node.clone(), Arc::new(Semaphore::new(MAX_PAGE_JOBS)));
    node.context.network.serve_calls(move |peer, request| read_page(server.clone(), permits.clone(), peer, request));
}

async fn read_page(
    node: Arc<Node>,
    permits: Arc<Semaphore>,
    peer: NodeId,
    GetOlderEntries { queue, end, release_count, min_timestamp_ms }: GetOlderEntries,
) -> Result<Option<Bytes>, Refusal> {
    if !node.context.base.get_head().registry.addresses.contains_key(&peer) || queue.is_release_log() {
        return Err(Refusal::Invalid(format!("node {peer} may not read the entries of {queue}")));
    }
    let history = node.require_chain(queue.producer)?.get_history()?.clone();
    let log = QueueId::for_release_log(queue.producer);
    if history.get_queue_indexes(queue).end < end || history.get_queue_indexes(log).end < release_count {
        return Err(Refusal::Unavailable(format!("this node has not reached entry {end} of {queue}")));
    }
    // The job holds the permit, because it continues after its caller has disconnected.
    let permit = permits.acquire_owned().await;
    let export_page = move || {
        let _permit = permit;
        if history.read_expired_counts(min_timestamp_ms)?.get(&queue).is_some_and(|&count| end <= count) {
            return Ok(None);
        }
        Ok(history.export_page(queue, end, release_count, PAGE_BYTES)?.map(|page| codec::encode(&page).into()))
    };
    let result: Result<_, HistoryError> = node.context.runtime.run_blocking(export_page).await;
    result.map_err(|error| Refusal::Unavailable(error.to_string()))
}

impl SnapshotService {
    /// Returns whether this node, a validator or a member of the storage group prunes, or no member answers.
    pub(super) async fn may_lack_old_inputs(&self) -> bool {
        if self.node.config.retention.is_some() {
            return true;
        }
        let group = self.chain.get_storage_group();
        let calls = group.iter().map(|&member| self.node.network.call(member, &ListPruningNodes, QUERY_TIMEOUT));
        let lists = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        lists.is_empty() || lists.iter().any(|nodes| !nodes.is_empty())
    }

    /// Runs after the start and after each snapshot, until every peer has answered or the retention has passed.
    pub(crate) async fn restore_older_entries(self: Arc<Self>) {
        let (runtime, retention) = (&self.node.runtime, self.node.config.retention.unwrap_or(Duration::MAX));
        let history = self.chain.wait_until(|_| self.chain.get_history().ok().cloned()).await;
        loop {
            let (import_count, started_at, mut retry_delay) =
                (history.get_import_count(), runtime.now(), RETRY_DELAYS.0);
            let wait_for_import =
                || self.chain.wait_until(|_| (history.get_import_count() != import_count).then_some(()));
            loop {
                match self.copy_missing_entries(&history, retention).await {
                    Ok(is_finished) => {
                        self.chain.record_entry_copy(import_count);
                        if is_finished || runtime.now() - started_at > retention {
                            break;
                        }
                    }
                    Err(error) => warn!(chain = %self.chain.id(), %error, "failed to copy entries"),
                }
                if runtime.timeout(retry_delay, wait_for_import()).await.is_ok() {
                    break;
                }
                retry_delay = RETRY_DELAYS.1.min(2 * retry_delay);
            }
            wait_for_import().await;
        }
    }

    /// Returns whether no peer can have more of the entries that `retention` keeps.
    async fn copy_missing_entries(&self, history: &ChainHistory, retention: Duration) -> Result<bool, HistoryError> {
        let mut queues = history.list_truncated_queues();
        if queues.is_empty() {
            return Ok(true);
        }
        while self.node.base.check_feed().is_err() {
            self.node.runtime.sleep(RETRY_DELAY).await;
        }
        let (timestamp_ms, reader) = (self.node.base.get_finalized().header.timestamp_ms, history.clone());
        let min_timestamp_ms = timestamp_ms.saturating_sub(retention.as_millis().try_into().unwrap_or(u64::MAX));
        let expired_counts =
            self.node.runtime.run_blocking(move || reader.read_expired_counts(min_timestamp_ms)).await?;
        queues
            .retain(|queue| history.get_queue_indexes(*queue).start > expired_counts.get(queue).copied().unwrap_or(0));
        // Otherwise a backfill restores them, unless pruning starts before it ends.
        Ok(queues.is_empty()
            || self.may_lack_old_inputs().await && self.copy_pages(history, queues, min_timestamp_ms).await?)
    }

    /// Extends `queues` downwards as far as the peers that answer can. Returns whether all have answered.
    async fn copy_pages(
        &self,
        history: &ChainHistory,
        queues: Vec<QueueId>,
        min_timestamp_ms: u64,
    ) -> Result<bool, HistoryError> {
        let (network, runtime, silent_peers) = (&self.node.network, &self.node.runtime, Mutex::new(BTreeSet::new()));
        for queue in queues {
            let mut end = history.get_queue_indexes(queue).start;
            // What this node's own pruning deletes meanwhile is not copied again.
            while end > 0 && end == history.get_queue_indexes(queue).start {
                let reader = history.clone();
                let release_count = runtime.run_blocking(move || reader.read_stored_release_count()).await?;
                let (request, silent_peers) =
                    (GetOlderEntries { queue, end, release_count, min_timestamp_ms }, &silent_peers);
                let fetch_page = |peer| async move {
                    let page = self.fetch_page(history.clone(), peer, request).await;
                    silent_peers.lock().extend(page.is_err().then_some(peer));
                    page?.ok_or(())
                };
                let mut peers = self.node.shuffle_chain_nodes(self.chain.id());
                peers.retain(|peer| *peer != network.node_id() && !silent_peers.lock().contains(peer));
                let answer = network.hedge_requests::<GetOlderEntries, _, _, _>(peers, fetch_page, |_, _| false);
                let (Ok(page), writer) = (answer.await, history.clone()) else { break };
                end = runtime.run_blocking(move || writer.insert_page(page)).await?;
            }
        }
        Ok(silent_peers.into_inner().is_empty())
    }

    /// Returns the verified page of `peer`, if it has one. A wrong page counts as no answer.
    async fn fetch_page(
        &self,
        history: ChainHistory,
        peer: NodeId,
        request: GetOlderEntries,
    ) -> Result<Option<EntryPage>, ()> {
        let call = self.node.network.call_with_idle_timeout(peer, &request, IDLE_TIMEOUT);
        let Some(bytes) = self.node.runtime.timeout(PAGE_TIMEOUT, call).await.map_err(drop)?.map_err(drop)? else {
            return Ok(None);
        };
        let verify_page = move || {
            let mut page: EntryPage = codec::decode(&bytes).map_err(drop)?;
            let is_valid = page.entries.queue == request.queue
                && history.verify_page(&mut page, request.release_count).map_err(drop)?;
            is_valid.then_some(Some(page)).ok_or(())
        };
        self.node.runtime.run_blocking(verify_page).await
    }
}
