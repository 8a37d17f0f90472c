//! Fetches, from the rest of the group, the finalized batches and the snapshots that this node lacks.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use interlane_follower::{BaseBlock, BaseEvent, FeedError, FinalizedState};
use interlane_primitives::{BatchInfo, ChainId, ChainSpec, Height, InputContent, NodeId, Registry, Signed};
use interlane_wire::Refusal;
use interlane_wire::base::ChainFilter;
use interlane_wire::storage::SnapshotDescriptor;
use tracing::{debug, warn};

use crate::batch_store::BatchRecord;
use crate::node::StorageNode;
use crate::retention::Progress;
use crate::server::check_descriptor;
use crate::snapshot_store::SnapshotStore;
use crate::uploads::store_records;
use crate::{FetchError, fetch_batches, fetch_snapshot_chunk, list_snapshots};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A node that keeps everything skips the blocks below its snapshots only after this many failures at one height.
const MAX_FAILURES_BEFORE_SKIP: u32 = 4;
const SNAPSHOT_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// An unpaced copy fills the link that a validator's votes and new uploads also use (`journal/retention.md`).
const SNAPSHOT_COPY_BYTES_PER_SECOND: f64 = 25e6;
/// Finalized blocks that are compared with the disk in one step.
const MAX_STEP_BLOCKS: usize = 128;
/// Batches that are held in memory between their fetch and their write.
const MAX_FETCHED_BYTES: u64 = 8 << 20;

#[derive(Debug, thiserror::Error)]
pub(crate) enum RepairError {
    #[error("a validator omitted inputs of chain {chain} at height {height}")]
    OmittedInputs { chain: ChainId, height: Height },
    #[error("a stored batch was lost, so the comparison starts again")]
    ProgressReset,
    #[error(transparent)]
    Base(#[from] interlane_follower::FetchError),
    #[error(transparent)]
    Feed(#[from] FeedError),
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

struct OrderedBatch {
    info: BatchInfo,
    height: Height,
    /// Whether no stored snapshot replaces the batch.
    is_required: bool,
}

pub(crate) async fn repair_batches(node: Arc<StorageNode>) {
    let base = node.client.watch_latest(ChainFilter::Only(Default::default())).await;
    node.base.get_or_init(|| base);
    let (mut failed_height, mut failure_count) = (0, 0);
    loop {
        let Err(error) = follow_blocks(&node).await;
        let height = node.progress.lock().height;
        failure_count = if std::mem::replace(&mut failed_height, height) == height { failure_count + 1 } else { 1 };
        warn!(%error, "repair of the batch storage was interrupted");
        node.runtime().sleep(RETRY_DELAY).await;
        // Peers and validators delete only what a snapshot replaces.
        copy_snapshots(&node).await;
        if (node.config.retention_ms.is_some() || failure_count >= MAX_FAILURES_BEFORE_SKIP)
            && let Ok(latest) = node.client.fetch_latest_state(&create_filter(&node)).await
        {
            skip_covered_blocks(&node, &latest);
        }
    }
}

fn create_filter(node: &StorageNode) -> ChainFilter {
    let registry = node.get_registry();
    ChainFilter::select_with_future_chains(&registry, |spec| node.find_rollup(&registry, spec.id).is_ok())
}

fn skip_covered_blocks(node: &StorageNode, latest: &FinalizedState) {
    let records = latest.chains.iter().map(|chain| (chain.record.commitment.chain, chain.record.input.number));
    let mut skipped = Progress { height: latest.header.block().height, block_numbers: records.collect() };
    for (_, spec) in node.iter_rollups(&latest.registry) {
        let coverage = node.snapshots.get_coverage(spec);
        if skipped.block_numbers.get(&spec.id).is_none_or(|&number| number > coverage.block_number) {
            skipped.height = skipped.height.min(coverage.base_height);
        }
    }
    let mut progress = node.progress.lock();
    if skipped.height > progress.height {
        *progress = skipped;
    }
}

async fn follow_blocks(node: &Arc<StorageNode>) -> Result<Infallible, RepairError> {
    let (filter, mut height) = (create_filter(node), node.progress.lock().height);
    let mut feed = node.client.follow(node.client.fetch_state_at(height, &filter).await?, filter, true);
    loop {
        let mut blocks = record_ordered_batches(node, feed.next().await?);
        while blocks.len() < MAX_STEP_BLOCKS
            && let Some(event) = feed.next().now_or_never()
        {
            blocks.extend(record_ordered_batches(node, event?));
        }
        let Some(last) = blocks.last() else { continue };
        let block_numbers = collect_block_numbers(&node.progress.lock(), &blocks)?;
        for (group, ordered) in list_ordered_batches(node, &blocks) {
            restore_batches(node, &last.registry.storage_groups[usize::from(group)], ordered).await?;
        }

        let mut progress = node.progress.lock();
        if progress.height != height {
            return Err(RepairError::ProgressReset);
        }
        height = last.header.height;
        progress.block_numbers.extend(block_numbers);
        progress.height = height;
        metrics::gauge!("interlane_storage_repaired_height").set(progress.height as f64);
    }
}

/// Credits the batches of the new head to their uploaders, and returns the blocks that it finalized.
fn record_ordered_batches(node: &StorageNode, event: BaseEvent) -> Vec<Arc<BaseBlock>> {
    let expiry_height = event.block.header.height.saturating_add(node.parameters().certificate_lifetime);
    let mut quota = node.quota.lock();
    for input in event.block.chains.iter().flat_map(|update| &update.inputs) {
        if let InputContent::Batches(batches) = &input.content {
            batches.iter().for_each(|batch| quota.record_ordered(batch, expiry_height));
        }
    }
    event.finalized
}

/// Returns the last block number of each chain that `blocks` change, after checking that no input is missing.
///
/// A feed that starts at an old height cannot check the first inputs of each chain by itself.
fn collect_block_numbers(
    progress: &Progress,
    blocks: &[Arc<BaseBlock>],
) -> Result<BTreeMap<ChainId, u64>, RepairError> {
    let mut numbers = BTreeMap::new();
    for block in blocks {
        for update in &block.chains {
            let (chain, number) = (update.chain.record.commitment.chain, update.chain.record.input.number);
            let previous = numbers.insert(chain, number).or(progress.block_numbers.get(&chain).copied());
            if previous.unwrap_or(0) + (update.inputs.len() as u64) < number {
                return Err(RepairError::OmittedInputs { chain, height: block.header.height });
            }
        }
    }
    Ok(numbers)
}

/// Returns, by storage group, the batches of `blocks` that this node must hold.
fn list_ordered_batches(node: &StorageNode, blocks: &[Arc<BaseBlock>]) -> BTreeMap<u16, Vec<OrderedBatch>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for block in blocks {
        for (index, spec) in node.iter_rollups(&block.registry) {
            let Some(update) = block.find_chain(index) else { continue };
            let covered_number = node.snapshots.get_coverage(spec).block_number;
            for input in &update.inputs {
                if let InputContent::Batches(batches) = &input.content {
                    let (height, is_required) = (block.header.height, input.number > covered_number);
                    let ordered = batches.iter().map(|&info| OrderedBatch { info, height, is_required });
                    groups.entry(spec.storage_group).or_default().extend(ordered);
                }
            }
        }
    }
    groups
}

async fn restore_batches(
    node: &Arc<StorageNode>,
    group: &[NodeId],
    mut ordered: Vec<OrderedBatch>,
) -> Result<(), RepairError> {
    let find_missing = move |node: &StorageNode| {
        ordered.retain(|OrderedBatch { info, height, .. }| {
            !node.batches.retains_batch(info.digest, info.chain, *height).unwrap_or(false)
        });
        Ok(ordered.into_iter().partition(|batch| batch.is_required))
    };
    let (required, covered): (Vec<_>, Vec<_>) = node.access_disk(find_missing).await?;
    if node.config.retention_ms.is_none()
        && let Err(error) = copy_batches(node, group, &covered).await
    {
        debug!(%error, "batches below a snapshot were not restored");
    }
    copy_batches(node, group, &required).await
}

async fn copy_batches(node: &StorageNode, group: &[NodeId], mut missing: &[OrderedBatch]) -> Result<(), RepairError> {
    while !missing.is_empty() {
        let mut byte_count = 0;
        let fitting = missing.iter().take_while(|batch| {
            byte_count += batch.info.usage.bytes;
            byte_count <= MAX_FETCHED_BYTES
        });
        let digests: Vec<_> = fitting.map(|batch| batch.info.digest).collect();
        let batches = fetch_batches(&node.network, group, &digests).await?;
        let records = missing.iter().zip(batches).map(|(ordered, batch)| BatchRecord {
            chain: ordered.info.chain,
            digest: ordered.info.digest,
            last_height: ordered.height,
            batch,
        });
        store_records(node, records.collect()).await?;
        metrics::counter!("interlane_storage_repaired_batches_total").increment(digests.len() as u64);
        missing = &missing[digests.len()..];
    }
    Ok(())
}

/// A verifier uploads a snapshot once, so a node that was down at that time gets it from its peers.
pub(crate) async fn repair_snapshots(node: Arc<StorageNode>) {
    loop {
        node.runtime().sleep(SNAPSHOT_CHECK_INTERVAL).await;
        copy_snapshots(&node).await;
    }
}

async fn copy_snapshots(node: &Arc<StorageNode>) {
    let registry = node.get_registry();
    for (_, spec) in node.iter_rollups(&registry).collect::<Vec<_>>() {
        if let Err(error) = copy_chain_snapshots(node, &registry, spec).await {
            debug!(chain = %spec.id, %error, "cannot copy a snapshot");
        }
    }
}

/// Copies the snapshots of the chain `spec` that are newer than this node's. An error is returned only if the
/// node is left without a snapshot from enough verifiers.
pub(crate) async fn copy_chain_snapshots(
    node: &Arc<StorageNode>,
    registry: &Registry,
    spec: &ChainSpec,
) -> Result<(), RepairError> {
    let (group, mut result) = (&registry.storage_groups[usize::from(spec.storage_group)], Ok(()));
    for descriptor in list_snapshots(&node.network, group, spec.id).await {
        if !node.snapshots.is_superseded(&descriptor) {
            result = result.and(copy_snapshot(node, spec, group, descriptor).await);
        }
    }
    // A faulty member can list a snapshot that nobody holds.
    result.or_else(|error| if node.snapshots.get_coverage(spec).block_number > 0 { Ok(()) } else { Err(error) })
}

async fn copy_snapshot(
    node: &Arc<StorageNode>,
    spec: &ChainSpec,
    group: &[NodeId],
    descriptor: Signed<SnapshotDescriptor>,
) -> Result<(), RepairError> {
    check_descriptor(node.network.network_id(), spec, &descriptor)?;
    let (chain, signer, spec) = (spec.id, descriptor.signature.signer, spec.clone());
    let offer_snapshot = move |snapshots: &SnapshotStore| snapshots.offer_snapshot(&spec, descriptor);
    for hash in node.write_snapshots(offer_snapshot.clone()).await? {
        let chunk = fetch_snapshot_chunk(&node.network, group, chain, hash).await?;
        node.runtime().sleep(Duration::from_secs_f64(chunk.len() as f64 / SNAPSHOT_COPY_BYTES_PER_SECOND)).await;
        node.write_snapshots(move |snapshots| snapshots.write_chunk(chain, signer, &chunk)).await?;
    }
    node.write_snapshots(offer_snapshot).await?;
    Ok(())
}
