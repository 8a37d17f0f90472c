//! Lists the stored snapshots whose signer and size are credible. Only a whole one can be verified.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::future::join;
use interlane_availability::{
    EXTRA_CHUNK_COUNT, count_distinct_chunks, fetch_older_snapshot_listing, fetch_snapshot_listing,
    find_max_chunk_count,
};
use interlane_primitives::{ChainIndex, NodeId};
use interlane_wire::base::ChainFilter;
use interlane_wire::storage::SnapshotDescriptor;
use tracing::warn;

use super::LegacyError;
use crate::context::NodeContext;
use crate::tracker::ChainTracker;

/// Requests for past registries that run at one time.
const MAX_CONCURRENT_LOOKUPS: usize = 16;

/// A snapshot whose content is not checked yet.
pub(crate) struct ListedSnapshot {
    pub descriptor: SnapshotDescriptor,
    pub signer: NodeId,
    /// That of the verifiers to which `signer` belongs or belonged.
    pub threshold: usize,
    /// The members of the storage group that list it.
    pub members: BTreeSet<NodeId>,
}

/// Returns the snapshots of `chain` by increasing block number, and whether every member has answered. Any one can hold the
/// only copy of an older snapshot.
///
/// One member can invent signers. So a former verifier's snapshot counts only if the registry at its base height names the
/// signer, or if f+1 members list it.
pub(crate) async fn list_snapshots(node: &NodeContext, chain: &ChainTracker) -> (Vec<ListedSnapshot>, bool) {
    if chain.index() == ChainIndex::LEDGER {
        return (Vec::new(), true);
    }
    let (network, group, index) = (&node.network, chain.get_storage_group(), usize::from(chain.index().0));
    let (older, newest) = join(
        fetch_older_snapshot_listing(network, &group, chain.id()),
        fetch_snapshot_listing(network, &group, chain.id()),
    )
    .await;
    let (is_complete, snapshots) =
        (older.is_complete && newest.is_complete, Vec::from_iter(older.snapshots.into_iter().chain(newest.snapshots)));
    let current = &node.get_registry().chains[index];
    let former = snapshots.iter().filter(|listed| !current.verifiers.contains(&listed.descriptor.signature.signer));
    let heights = BTreeSet::from_iter(former.map(|listed| listed.descriptor.value.base_height));
    let fetch_spec = |height| async move {
        let state = node.base_client.fetch_state_at(height, &ChainFilter::Only(Default::default())).await.ok()?;
        Some((height, state.registry.chains.get(index)?.clone()))
    };
    let lookups = futures::stream::iter(heights).map(fetch_spec).buffer_unordered(MAX_CONCURRENT_LOOKUPS);
    let past_specs: BTreeMap<_, _> = lookups.filter_map(std::future::ready).collect().await;

    let mut credible = Vec::new();
    for listed in &snapshots {
        let (descriptor, signer) = (&listed.descriptor.value, listed.descriptor.signature.signer);
        let past = past_specs.get(&descriptor.base_height).filter(|_| !current.verifiers.contains(&signer));
        let (spec, chunk_count) = (past.unwrap_or(current), descriptor.chunk_hashes.len() as u64);
        let max_chunk_count = find_max_chunk_count(spec, snapshots.iter().map(|listed| &listed.descriptor));
        // A correct member has checked the signer and the size of a confirmed snapshot, but counts a repeated chunk once.
        if (spec.verifiers.contains(&signer) && chunk_count <= max_chunk_count)
            || (listed.is_confirmed && chunk_count - count_distinct_chunks(descriptor) <= EXTRA_CHUNK_COUNT)
        {
            let (descriptor, members) = (descriptor.clone(), listed.members.clone());
            credible.push(ListedSnapshot { descriptor, signer, threshold: spec.threshold.into(), members });
        }
    }
    credible.sort_by_key(|listed| (listed.descriptor.block_number, listed.descriptor.base_height));
    (credible, is_complete)
}

/// The verifiers whose snapshots one attempt has loaded.
#[derive(Default)]
pub(crate) struct SignerSet {
    thresholds: BTreeMap<NodeId, usize>,
    /// A faulty member can make each download from it time out.
    failed_members: BTreeSet<NodeId>,
}

impl SignerSet {
    pub fn count(&self) -> usize {
        self.thresholds.len()
    }

    pub fn has_correct_signer(&self) -> bool {
        self.thresholds.values().max().is_some_and(|&threshold| self.count() >= threshold)
    }

    pub fn has_failed_download(&self) -> bool {
        !self.failed_members.is_empty()
    }

    pub fn should_skip(&self, listed: &ListedSnapshot) -> bool {
        self.thresholds.contains_key(&listed.signer) || listed.members.is_subset(&self.failed_members)
    }

    pub fn record_success(&mut self, listed: &ListedSnapshot) {
        self.thresholds.insert(listed.signer, listed.threshold);
    }

    pub fn record_failure(&mut self, listed: &ListedSnapshot, error: &LegacyError) {
        let SnapshotDescriptor { chain, block_number, .. } = listed.descriptor;
        warn!(%chain, block_number, %error, "skipped a snapshot of an earlier release");
        if matches!(error, LegacyError::Fetch(_)) && listed.members.len() == 1 {
            self.failed_members.extend(&listed.members);
        }
    }
}
