//! Copies from the chain's other nodes the resolved outbox entries that this node lacks and that its retention would keep.

use std::collections::BTreeSet;
use std::sync::Arc;

use interlane_history::{ChainHistory, EntryPage, HistoryError};
use interlane_primitives::{Bytes, NodeId, QueueId, codec};
use interlane_wire::Refusal;
use interlane_wire::rollup::GetOlderEntries;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::SnapshotService;
use super::missing_history::PageClient;
use crate::node::Node;

const PAGE_BYTES: usize = 1 << 20;

pub(super) async fn read_page(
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
    /// Extends each queue downwards as far as the peers that answer can. Returns whether all have answered.
    pub(super) async fn copy_entries(
        &self,
        client: &PageClient,
        history: &ChainHistory,
        min_timestamp_ms: u64,
    ) -> Result<bool, HistoryError> {
        let (network, runtime, silent_peers) = (&self.node.network, &self.node.runtime, Mutex::new(BTreeSet::new()));
        let reader = history.clone();
        let expired_counts = runtime.run_blocking(move || reader.read_expired_counts(min_timestamp_ms)).await?;
        for queue in history.list_truncated_queues() {
            let (mut end, expired_count) =
                (history.get_queue_indexes(queue).start, expired_counts.get(&queue).copied());
            // What this node's own pruning deletes meanwhile is not copied again.
            while end > expired_count.unwrap_or(0) && end == history.get_queue_indexes(queue).start {
                let reader = history.clone();
                let release_count = runtime.run_blocking(move || reader.read_stored_release_count()).await?;
                let (request, silent_peers) =
                    (GetOlderEntries { queue, end, release_count, min_timestamp_ms }, &silent_peers);
                let fetch_page = |peer| async move {
                    let page = self.fetch_page(client, history.clone(), peer, request).await;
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
        client: &PageClient,
        history: ChainHistory,
        peer: NodeId,
        request: GetOlderEntries,
    ) -> Result<Option<EntryPage>, ()> {
        let Some(bytes) = client.call_peer(peer, &request).await? else { return Ok(None) };
        let verify_page = move || {
            let mut page: EntryPage = codec::decode(&bytes).map_err(drop)?;
            let is_valid = page.entries.queue == request.queue
                && history.verify_page(&mut page, request.release_count).map_err(drop)?;
            is_valid.then_some(Some(page)).ok_or(())
        };
        self.node.runtime.run_blocking(verify_page).await
    }
}
