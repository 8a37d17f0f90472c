//! Reads the snapshots that the storage group keeps after their replacement, as the start of a replay.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::StreamExt;
use interlane_availability::{ListedSnapshot, SnapshotListing, fetch_older_snapshot_listing, find_max_chunk_count};
use interlane_history::ChainHistory;
use interlane_primitives::{Bytes, ChainSpec, Height, NodeId};
use interlane_wire::base::ChainFilter;
use interlane_wire::storage::SnapshotDescriptor;

use super::import::VerifiedSnapshot;
use super::sources::{Location, has_confirmed_size, has_expected_size};
use super::{SnapshotError, SnapshotService};
use crate::chain::{BulkJobs, FinalizedBlock};

/// Requests for past registries that run at one time.
const MAX_CONCURRENT_LOOKUPS: usize = 16;

/// A listed snapshot whose signer and size are credible. Its content is not checked yet.
pub(crate) struct OlderSnapshot {
    pub descriptor: SnapshotDescriptor,
    pub signer: NodeId,
    /// That of the verifiers to which `signer` belongs or belonged.
    pub threshold: usize,
    /// The members of the storage group that list it.
    pub members: BTreeSet<NodeId>,
}

impl SnapshotService {
    /// Returns the credible older snapshots, and whether no other can exist. Members do not copy them from each other, so
    /// any one can hold the only copy.
    ///
    /// One member can invent signers. So a former verifier's snapshot counts only if its base height is in
    /// `former_heights` and the registry at that height names the signer, or if f+1 members list it.
    pub(crate) async fn list_older_snapshots(
        &self,
        former_heights: RangeInclusive<Height>,
    ) -> (Vec<OlderSnapshot>, bool) {
        let SnapshotListing { snapshots, is_complete, .. } =
            fetch_older_snapshot_listing(&self.node.network, &self.chain.get_storage_group(), self.chain.id()).await;
        let current = &self.node.get_registry().chains[usize::from(self.chain.index().0)];
        let descriptors = Vec::from_iter(snapshots.iter().map(|listed| &listed.descriptor));
        let is_former = |listed: &&ListedSnapshot| !current.verifiers.contains(&listed.descriptor.signature.signer);
        let heights = snapshots.iter().filter(is_former).map(|listed| listed.descriptor.value.base_height);
        let heights = BTreeSet::from_iter(heights.filter(|height| former_heights.contains(height)));
        let height_count = heights.len();
        let past_specs = self.fetch_past_specs(heights).await;

        let mut credible = Vec::new();
        for listed in &snapshots {
            let (descriptor, signer) = (&listed.descriptor.value, listed.descriptor.signature.signer);
            let past = past_specs.get(&descriptor.base_height).and_then(Option::as_ref);
            let spec = past.filter(|_| is_former(&listed)).unwrap_or(current);
            let max_chunk_count = find_max_chunk_count(spec, descriptors.iter().copied());
            if has_expected_size(listed, spec, max_chunk_count) || has_confirmed_size(listed) {
                credible.push(OlderSnapshot {
                    descriptor: descriptor.clone(),
                    signer,
                    threshold: spec.threshold.into(),
                    members: listed.members.clone(),
                });
            }
        }
        (credible, is_complete && past_specs.len() == height_count)
    }

    /// Returns the chain's entry in the registry, if it had one, at each of `heights` that a validator supplies.
    async fn fetch_past_specs(&self, heights: BTreeSet<Height>) -> BTreeMap<Height, Option<ChainSpec>> {
        let fetch_spec = |height| async move {
            let state =
                self.node.base_client.fetch_state_at(height, &ChainFilter::Only(Default::default())).await.ok()?;
            Some((height, state.registry.chains.get(usize::from(self.chain.index().0)).cloned()))
        };
        let lookups = futures::stream::iter(heights).map(fetch_spec).buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        lookups.filter_map(std::future::ready).collect().await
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
        let VerifiedSnapshot { snapshot, block } = jobs.run_job(move || service.verify_snapshot(&bytes)).await?;
        let insert_queues = move || history.insert_older_queues(snapshot.queues, &snapshot.release_nodes, timestamp_ms);
        self.node.runtime.run_blocking(insert_queues).await?;
        Ok(block)
    }
}
