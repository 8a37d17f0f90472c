//! Fetches, from the rest of the group, the snapshots that this node lacks, and deletes all once the floor has moved.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use interlane_primitives::{ChainId, ChainSpec, NodeId, Registry, Signed};
use interlane_wire::storage::{MAX_SNAPSHOT_CHUNKS, SnapshotDescriptor};
use tracing::{debug, warn};

use super::store::{Coverage, Series, count_distinct_chunks, find_max_chunk_count};
use super::{
    ListedSnapshot, SnapshotListing, fetch_older_snapshot_listing, fetch_snapshot_chunk, fetch_snapshot_listing,
};
use crate::node::StorageNode;
use crate::repair::{POLL_INTERVAL, RETRY_DELAY, RepairError};
use crate::server::check_limit;

const FLOOR_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const SNAPSHOT_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// An unpaced copy fills the link that a validator's votes and new uploads also use (`journal/decisions/retention.md`).
const SNAPSHOT_COPY_BYTES_PER_SECOND: f64 = 25e6;
/// A silent member delays the listing of each chain by a timeout, so this many run at one time.
const MAX_CONCURRENT_CHAINS: usize = 64;

fn has_floor(node: &StorageNode) -> bool {
    node.base.get().is_some_and(|base| base.get_view().finalized().header.get_floor_height() > 0)
}

pub(crate) async fn repair_snapshots(node: Arc<StorageNode>) {
    while node.base.get().is_none() || node.groups.lock().is_empty() {
        node.runtime().sleep(POLL_INTERVAL).await;
    }
    let mut failed_chains = copy_snapshots(&node, |_| true).await;
    while !failed_chains.is_empty() {
        node.runtime().sleep(RETRY_DELAY).await;
        failed_chains = copy_snapshots(&node, |chain| failed_chains.contains(&chain)).await;
    }
    node.has_snapshots.store(true, Ordering::SeqCst);
    let mut checked_at = node.runtime().now();
    loop {
        if has_floor(&node) {
            let _guard = node.snapshot_copy_lock.lock().await;
            match node.access_disk(|node| node.legacy_snapshots.delete_all()).await {
                Ok(()) => return,
                Err(error) => warn!(%error, "cannot delete the snapshots of earlier releases"),
            }
        } else if node.runtime().now() >= checked_at + SNAPSHOT_CHECK_INTERVAL {
            copy_snapshots(&node, |_| true).await;
            checked_at = node.runtime().now();
        }
        node.runtime().sleep(FLOOR_CHECK_INTERVAL).await;
    }
}

/// Runs [`copy_chain_snapshots`] for the rollups that pass `is_selected`, and returns those for which it has failed.
pub(crate) async fn copy_snapshots(node: &Arc<StorageNode>, is_selected: impl Fn(ChainId) -> bool) -> Vec<ChainId> {
    let registry = &node.get_registry();
    let mut copies = Vec::new();
    for (_, spec) in node.iter_rollups(registry).filter(|(_, spec)| is_selected(spec.id)) {
        copies.push(async move {
            let error = copy_chain_snapshots(node, registry, spec).await.err()?;
            debug!(chain = %spec.id, %error, "cannot copy a snapshot");
            Some(spec.id)
        });
    }
    futures::stream::iter(copies).buffer_unordered(MAX_CONCURRENT_CHAINS).filter_map(std::future::ready).collect().await
}

/// Copies the snapshots of the chain `spec` that are newer than this node's. It succeeds if a quorum has listed its
/// snapshots, and the node holds or covers as much as those that f+1 members list. Any other may exist nowhere.
pub(crate) async fn copy_chain_snapshots(
    node: &Arc<StorageNode>,
    registry: &Registry,
    spec: &ChainSpec,
) -> Result<(), RepairError> {
    if has_floor(node) {
        return Ok(());
    }
    let group = &registry.storage_groups[usize::from(spec.storage_group)];
    // One member's list does not show that the snapshot has passed the checks of an offer.
    let is_missing = |listing: &SnapshotListing, ListedSnapshot { descriptor, is_confirmed, .. }: &ListedSnapshot| {
        let max_chunk_count = find_max_chunk_count(spec, listing.snapshots.iter().map(|listed| &listed.descriptor));
        let is_acceptable = spec.verifiers.contains(&descriptor.signature.signer)
            && registry.rules.find_freeze(spec.id).is_none()
            && count_distinct_chunks(&descriptor.value) <= max_chunk_count;
        (*is_confirmed || is_acceptable) && !node.legacy_snapshots.is_superseded(Series::Newest, descriptor)
    };
    let (listing, older_listing) = futures::join!(
        fetch_snapshot_listing(&node.network, group, spec.id),
        fetch_older_snapshot_listing(&node.network, group, spec.id)
    );
    let mut result = Ok(());
    for listed in listing.snapshots.iter().filter(|listed| is_missing(&listing, listed)).collect::<Vec<_>>() {
        result = result.and(copy_snapshot(node, group, Series::Newest, listed.descriptor.clone()).await);
    }
    // No state depends on the older ones, and earlier releases did not repair them.
    for listed in older_listing.snapshots.into_iter().filter(|listed| listed.is_confirmed).collect::<Vec<_>>() {
        if let Err(error) = copy_snapshot(node, group, Series::Older, listed.descriptor).await {
            debug!(chain = %spec.id, %error, "cannot copy an older snapshot");
        }
    }
    let is_former = |listed: &ListedSnapshot| !spec.verifiers.contains(&listed.descriptor.signature.signer);
    let lacks_former = listing.snapshots.iter().any(|listed| is_former(listed) && is_missing(&listing, listed));
    let confirmed = listing.snapshots.into_iter().filter(|listed| listed.is_confirmed).map(|listed| listed.descriptor);
    let (expected, actual) =
        (Coverage::from_descriptors(spec, &Vec::from_iter(confirmed)), node.legacy_snapshots.get_coverage(spec));
    let is_covered = actual.base_height >= expected.base_height && actual.block_number >= expected.block_number;
    if listing.has_quorum && is_covered && !lacks_former {
        return Ok(());
    }
    result.and(Err(RepairError::MissingSnapshots(spec.id)))
}

/// Copies the snapshot with `descriptor`, whose signature the listing has checked.
async fn copy_snapshot(
    node: &Arc<StorageNode>,
    group: &[NodeId],
    series: Series,
    descriptor: Signed<SnapshotDescriptor>,
) -> Result<(), RepairError> {
    check_limit("chunk count", descriptor.value.chunk_hashes.len(), MAX_SNAPSHOT_CHUNKS)?;
    let _guard = node.snapshot_copy_lock.lock().await;
    if has_floor(node) || node.legacy_snapshots.is_superseded(series, &descriptor) {
        return Ok(());
    }
    let (chain, value) = (descriptor.value.chain, descriptor.value.clone());
    for hash in node.access_disk(move |node| node.legacy_snapshots.prepare_copy(&value)).await? {
        let chunk = fetch_snapshot_chunk(&node.network, group, chain, hash).await?;
        node.runtime().sleep(Duration::from_secs_f64(chunk.len() as f64 / SNAPSHOT_COPY_BYTES_PER_SECOND)).await;
        node.access_disk(move |node| node.legacy_snapshots.write_chunk(chain, &chunk)).await?;
    }
    Ok(node.access_disk(move |node| node.legacy_snapshots.write_descriptor(series, descriptor)).await?)
}
