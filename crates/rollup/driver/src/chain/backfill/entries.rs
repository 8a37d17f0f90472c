//! Copies resolved outbox entries, newest first. A page comes from one peer, and the queue's own peaks authenticate it.

use std::collections::BTreeSet;

use interlane_history::{EntryPage, HistoryError};
use interlane_primitives::{NodeId, codec};
use interlane_wire::rollup::GetOlderEntries;
use parking_lot::Mutex;

use super::Backfill;

impl Backfill {
    /// Extends each queue downwards as far as `peers` can. Returns those that have no further entry for this node.
    pub(super) async fn copy_entries(
        &self,
        peers: &[NodeId],
        min_timestamp_ms: u64,
    ) -> Result<BTreeSet<NodeId>, HistoryError> {
        let (history, runtime) = (&self.history, &self.node.runtime);
        let (sources, reader) = (&Mutex::new(BTreeSet::from_iter(peers.iter().copied())), history.clone());
        let expired_counts = runtime.run_blocking(move || reader.read_expired_counts(min_timestamp_ms)).await?;
        for queue in history.list_truncated_queues() {
            let mut end = history.get_queue_indexes(queue).start;
            // What this node's own pruning deletes meanwhile is not copied again.
            while end > expired_counts.get(&queue).copied().unwrap_or(0)
                && end == history.get_queue_indexes(queue).start
            {
                let reader = history.clone();
                let release_count = runtime.run_blocking(move || reader.read_stored_release_count()).await?;
                let request = GetOlderEntries { queue, end, release_count, min_timestamp_ms };
                let fetch_page = |peer| async move {
                    let page = self.fetch_entry_page(peer, request).await;
                    if page.is_none() {
                        sources.lock().remove(&peer);
                    }
                    page.flatten().ok_or(())
                };
                let peers = Vec::from_iter(sources.lock().iter().copied());
                let page =
                    self.node.network.hedge_requests::<GetOlderEntries, _, _, _>(peers, fetch_page, |_, _| false);
                let (Ok(page), writer) = (page.await, history.clone()) else { break };
                end = runtime.run_blocking(move || writer.insert_page(page)).await?;
            }
        }
        Ok(sources.lock().clone())
    }

    /// Returns the page of `peer` if it has one, and `None` if it does not answer or its page is wrong.
    async fn fetch_entry_page(&self, peer: NodeId, request: GetOlderEntries) -> Option<Option<EntryPage>> {
        let (Some(bytes), history) = (self.call_peer(peer, &request).await?, self.history.clone()) else {
            return Some(None);
        };
        let verify_page = move || {
            let mut page: EntryPage = codec::decode(&bytes).ok()?;
            let is_valid =
                page.entries.queue == request.queue && history.verify_page(&mut page, request.release_count).ok()?;
            is_valid.then_some(Some(page))
        };
        self.node.runtime.run_blocking(verify_page).await
    }
}
