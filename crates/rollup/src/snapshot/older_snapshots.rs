//! Reads the snapshots that the storage group keeps after their replacement, as the start of a replay.

use std::sync::Arc;

use interlane_history::ChainHistory;
use interlane_primitives::Bytes;
use interlane_storage::{SnapshotListing, fetch_older_snapshot_listing, find_max_chunk_count};
use interlane_wire::storage::SnapshotDescriptor;

use super::import::VerifiedSnapshot;
use super::sources::{Location, has_confirmed_size, has_expected_size};
use super::{Snapshot, SnapshotError, SnapshotService};
use crate::chain::{BulkJobs, FinalizedBlock};

impl SnapshotService {
    /// Returns the older snapshots whose size is credible, and whether every member of the group has answered.
    /// Members do not copy them from each other, so any silent one can hold the only copy.
    pub(crate) async fn list_older_snapshots(&self) -> (Vec<SnapshotDescriptor>, bool) {
        let SnapshotListing { mut snapshots, is_complete, .. } =
            fetch_older_snapshot_listing(&self.node.network, &self.chain.get_storage_group(), self.chain.id()).await;
        let spec = &self.node.get_registry().chains[usize::from(self.chain.index().0)];
        let max_chunk_count = find_max_chunk_count(spec, snapshots.iter().map(|listed| &listed.descriptor));
        snapshots.retain(|listed| has_expected_size(listed, spec, max_chunk_count) || has_confirmed_size(listed));
        (snapshots.into_iter().map(|listed| listed.descriptor.value).collect(), is_complete)
    }

    /// Downloads and checks a snapshot, and returns its block. It adds the outbox entries to `history`, with `timestamp_ms`.
    pub(crate) async fn load_older_snapshot(
        self: &Arc<Self>,
        descriptor: &SnapshotDescriptor,
        history: &ChainHistory,
        timestamp_ms: u64,
        jobs: &BulkJobs,
    ) -> Result<FinalizedBlock, SnapshotError> {
        let bytes = Bytes::from(self.download_snapshot(&Location::Storage(descriptor.clone()), 0).await?);
        let (service, history) = (self.clone(), history.clone());
        let verify = move || {
            let (snapshot, entries) = Snapshot::decode(&bytes)?;
            service.verify_snapshot(snapshot, entries, None)
        };
        let VerifiedSnapshot { snapshot, block, .. } = jobs.run_job(verify).await?;
        let insert_queues = move || history.insert_older_queues(snapshot.queues, &snapshot.release_nodes, timestamp_ms);
        self.node.runtime.run_blocking(insert_queues).await?;
        Ok(block)
    }
}
