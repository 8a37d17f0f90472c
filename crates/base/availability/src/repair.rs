//! Fetches, from the rest of the group, the finalized batches that this node lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use interlane_follower::{BaseBlock, BaseEvent, FeedError, FinalizedState};
use interlane_network::NetworkError;
use interlane_primitives::{BatchInfo, ChainId, Height, InputContent, NodeId, get_fault_tolerance, get_quorum};
use interlane_wire::Refusal;
use interlane_wire::base::{ChainFilter, GetBaseStatus, GetBlocks};
use tracing::warn;

use crate::FetchError;
use crate::batch_store::BatchRecord;
use crate::client::{QUERY_TIMEOUT, collect_batches, fetch_member_heights};
use crate::membership::wait_for_group;
use crate::node::StorageNode;
use crate::retention::Progress;
use crate::snapshot_repair::{copy_snapshots, holds_group_snapshots};
use crate::snapshot_store::Coverage;
use crate::uploads::store_records;

pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Pause between two checks of a condition that holds soon after the start.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Finalized blocks that are compared with the disk in one step.
const MAX_STEP_BLOCKS: usize = 128;
/// Batches that are held in memory between their fetch and their write.
const MAX_FETCHED_BYTES: u64 = 8 << 20;

#[derive(Debug, thiserror::Error)]
pub(crate) enum RepairError {
    #[error("a validator omitted inputs of chain {chain} at height {height}")]
    OmittedInputs { chain: ChainId, height: Height },
    #[error("a stored batch was lost or a silent peer answers, so the comparison starts again")]
    ProgressReset,
    #[error("too few storage nodes have supplied their snapshots of chain {0}")]
    MissingSnapshots(ChainId),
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
    /// Whether the batch is uncommitted, or no stored snapshot of a current or former verifier replaces it.
    is_required: bool,
}

pub(crate) async fn repair_batches(node: Arc<StorageNode>) {
    let no_chains = ChainFilter::Only(Default::default());
    let start_registry = wait_for_group(&node).await;
    node.start_registry.get_or_init(|| start_registry);
    let base = node.client.watch_latest(no_chains).await;
    node.base.get_or_init(|| base);
    let (mut has_failed, mut is_stalled) = (false, false);
    loop {
        let result = repair_groups(&node, has_failed, &mut is_stalled).await;
        has_failed = result.is_err();
        if let Err(error) = result {
            warn!(%error, "repair of the batch storage was interrupted; check that all validators and storage nodes run");
        }
        node.runtime().sleep(RETRY_DELAY).await;
    }
}

/// Follows the blocks of the node's groups, if it has any, until its groups change.
async fn repair_groups(node: &Arc<StorageNode>, has_failed: bool, is_stalled: &mut bool) -> Result<(), RepairError> {
    if let Some(groups) = node.find_changed_groups() {
        node.adopt_groups(groups).await?;
    }
    if node.groups.lock().is_empty() {
        return Ok(());
    }
    let may_skip = has_failed || (node.config.retention_ms.is_some() && node.progress.lock().height == 0);
    follow_blocks(node, may_skip, is_stalled).await
}

fn create_filter(node: &StorageNode) -> ChainFilter {
    let registry = node.get_registry();
    ChainFilter::select_with_future_chains(&registry, |spec| node.find_rollup(&registry, spec.id).is_ok())
}

/// Returns the value that f+1 of the `sorted` heights reach, so also that of a correct node.
fn find_confirmed_height(sorted: &[Height]) -> Height {
    sorted[sorted.len() - 1 - get_fault_tolerance(sorted.len())]
}

/// Returns the height up to which the validators confirm that repair cannot read the base blocks, and those of them that
/// do not answer and may keep blocks that this node should compare.
///
/// Nothing proves that a validator has the blocks that it claims. If the feed `is_stalled`, those that claim the most count
/// as silent.
async fn fetch_pruned_height(node: &StorageNode, is_stalled: bool) -> (Height, BTreeSet<NodeId>) {
    let validators = &node.client.get_validators();
    let statuses = node.query_peers(validators, &GetBaseStatus).await;
    let mut silent =
        BTreeSet::from_iter(validators.iter().copied().filter(|validator| !statuses.contains_key(validator)));
    let mut earliest_heights = vec![0; silent.len()];
    earliest_heights.extend(statuses.values().map(|status| status.earliest_height));
    earliest_heights.sort_unstable();
    if node.config.retention_ms.is_some() {
        return (find_confirmed_height(&earliest_heights), BTreeSet::new());
    }
    let max_faulty_count = get_fault_tolerance(validators.len());
    let height = earliest_heights[if is_stalled { max_faulty_count } else { silent.len().min(max_faulty_count) }];
    for (&validator, status) in statuses.iter().filter(|(_, status)| status.earliest_height < height) {
        if !has_false_status(node, validator, status.earliest_height).await {
            silent.insert(validator);
        }
    }
    (height, silent)
}

/// Returns whether `validator` refuses the block at its `earliest_height` as pruned, and still claims it afterwards.
async fn has_false_status(node: &StorageNode, validator: NodeId, earliest_height: Height) -> bool {
    let request = GetBlocks { start_height: earliest_height.max(1), count: 1 };
    let response = node.network.call(validator, &request, QUERY_TIMEOUT).await;
    matches!(response, Err(NetworkError::Refused(Refusal::Pruned(_))))
        && (node.network.call(validator, &GetBaseStatus, QUERY_TIMEOUT).await)
            .is_ok_and(|status| status.earliest_height <= earliest_height)
}

/// Advances the progress over the blocks that other nodes have released, and whose inputs the stored snapshots replace.
async fn skip_covered_blocks(node: &StorageNode, latest: &FinalizedState, is_stalled: bool) {
    let (pruned_height, silent_validators) = fetch_pruned_height(node, is_stalled).await;
    let mut max_height = pruned_height;
    if node.config.retention_ms.is_some() {
        let groups = node.list_groups();
        let groups = join_all(groups.iter().map(|group| fetch_member_heights(&node.network, group))).await;
        max_height = max_height.max(groups.iter().map(|heights| find_confirmed_height(heights)).min().unwrap_or(0));
    }
    let records = latest.chains.iter().map(|chain| (chain.record.commitment.chain, chain.record.input.number));
    let height = latest.header.block().height.min(max_height);
    let mut skipped = Progress { height, block_numbers: records.collect(), ..Progress::default() };
    for (_, spec) in Vec::from_iter(node.iter_rollups(&latest.registry)) {
        let coverage = node.snapshots.get_coverage(spec);
        if skipped.block_numbers.get(&spec.id).is_none_or(|&number| number > coverage.block_number) {
            // Validators prune past a snapshot, or the genesis, while its rollup has no later input.
            let was_idle =
                coverage.base_height < pruned_height && holds_group_snapshots(node, &latest.registry, spec).await;
            skipped.height = skipped.height.min(if was_idle { pruned_height } else { coverage.base_height });
        }
    }
    let mut progress = node.progress.lock();
    if skipped.height > progress.height {
        if !silent_validators.is_empty() {
            progress.open_gap().silent_validators.extend(silent_validators);
        }
        let pre_upgrade_height =
            if skipped.height <= progress.pre_upgrade_height { progress.pre_upgrade_height } else { 0 };
        *progress = Progress { gap: progress.gap.take(), pre_upgrade_height, ..skipped };
    }
}

/// `is_stalled` is whether the last call has failed before its feed supplied a finalized block.
async fn follow_blocks(node: &Arc<StorageNode>, may_skip: bool, is_stalled: &mut bool) -> Result<(), RepairError> {
    if may_skip {
        // Peers and validators delete only what a snapshot replaces.
        copy_snapshots(node, |_| true).await;
    }
    let filter = create_filter(node);
    let latest = node.client.fetch_latest_state(&filter).await?;
    if may_skip {
        skip_covered_blocks(node, &latest, *is_stalled).await;
    }
    *is_stalled = true;
    let commitments = latest.chains.iter().map(|chain| chain.record.commitment);
    let committed_numbers = commitments.map(|commitment| (commitment.chain, commitment.block_number)).collect();
    let mut height = node.progress.lock().height;
    let mut feed = node.client.follow(node.client.fetch_state_at(height, &filter).await?, filter, true);
    while node.find_changed_groups().is_none() {
        let mut blocks = record_ordered_batches(node, feed.next().await?);
        while blocks.len() < MAX_STEP_BLOCKS
            && let Some(event) = feed.next().now_or_never()
        {
            blocks.extend(record_ordered_batches(node, event?));
        }
        let Some(last) = blocks.last() else { continue };
        *is_stalled = false;
        let block_numbers = collect_block_numbers(&node.progress.lock(), &blocks)?;
        let mut silent_members = BTreeSet::new();
        for (group, ordered) in list_ordered_batches(node, &blocks, &committed_numbers) {
            // The members at the time of an old block may have been replaced.
            let group = &node.get_registry().storage_groups[usize::from(group)];
            silent_members.extend(restore_batches(node, group, ordered).await?);
        }

        let mut progress = node.progress.lock();
        if progress.height != height {
            return Err(RepairError::ProgressReset);
        }
        if !silent_members.is_empty() {
            progress.open_gap().silent_members.extend(silent_members);
        }
        height = last.header.height;
        progress.block_numbers.extend(block_numbers);
        for block in &blocks {
            block.chains.iter().for_each(|update| progress.record_update(block.header.height, update));
        }
        progress.height = height;
        metrics::gauge!("interlane_storage_repaired_height").set(progress.height as f64);
    }
    Ok(())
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

/// Returns, by storage group, the batches of `blocks` that this node should hold.
fn list_ordered_batches(
    node: &StorageNode,
    blocks: &[Arc<BaseBlock>],
    committed_numbers: &BTreeMap<ChainId, u64>,
) -> BTreeMap<u16, Vec<OrderedBatch>> {
    let (mut groups, registry) = (BTreeMap::<_, Vec<_>>::new(), node.get_registry());
    for block in blocks {
        for (index, spec) in node.iter_rollups(&block.registry) {
            let Some(update) = block.find_chain(index) else { continue };
            // The verifiers of an old block may have been replaced since, and their snapshots deleted.
            let spec = node.find_rollup(&registry, spec.id).unwrap_or(spec);
            let (coverage, former_coverage) =
                (node.snapshots.get_coverage(spec), node.snapshots.get_former_coverage(spec));
            let (committed_number, height) =
                (committed_numbers.get(&spec.id).copied().unwrap_or(0), block.header.height);
            for input in &update.inputs {
                let InputContent::Batches(batches) = &input.content else { continue };
                let is_replaced_by = |coverage: Coverage| {
                    input.number <= committed_number
                        && (input.number <= coverage.block_number || height <= coverage.base_height)
                };
                if node.config.retention_ms.is_none() || !is_replaced_by(coverage) {
                    let is_required = !is_replaced_by(coverage) && !is_replaced_by(former_coverage);
                    let ordered = batches.iter().map(|&info| OrderedBatch { info, height, is_required });
                    groups.entry(spec.storage_group).or_default().extend(ordered);
                }
            }
        }
    }
    groups
}

/// Stores those of `ordered` that this node lacks. Returns the members that may hold a batch that it has left out.
async fn restore_batches(
    node: &Arc<StorageNode>,
    group: &[NodeId],
    mut ordered: Vec<OrderedBatch>,
) -> Result<BTreeSet<NodeId>, RepairError> {
    let find_missing = move |node: &StorageNode| {
        ordered.retain(|OrderedBatch { info, height, .. }| {
            !node.batches.retains_batch(info.digest, info.chain, *height).unwrap_or(false)
        });
        Ok(ordered)
    };
    let (missing, mut silent_members) = (node.access_disk(find_missing).await?, BTreeSet::new());
    let mut remaining = &missing[..];
    while !remaining.is_empty() {
        let mut byte_count = 0;
        let fitting = remaining.iter().take_while(|batch| {
            byte_count += batch.info.usage.bytes;
            byte_count <= MAX_FETCHED_BYTES
        });
        let step;
        (step, remaining) = remaining.split_at(fitting.count());
        copy_batches(node, group, step, &mut silent_members).await?;
    }
    Ok(silent_members)
}

/// Leaves out only those batches of `missing` that are not required, and that a quorum reports as absent. It then adds
/// the other members to `silent_members`.
async fn copy_batches(
    node: &StorageNode,
    group: &[NodeId],
    missing: &[OrderedBatch],
    silent_members: &mut BTreeSet<NodeId>,
) -> Result<(), RepairError> {
    // A timeout in each step would keep repair from ever reaching the head.
    let mut members = group.to_vec();
    let gap_members = node.progress.lock().gap.as_ref().map(|gap| gap.silent_members.clone()).unwrap_or_default();
    members.retain(|member| !silent_members.contains(member) && !gap_members.contains(member));
    if members.len() < get_quorum(group.len()) {
        members = group.to_vec();
    }
    let digests = Vec::from_iter(missing.iter().map(|batch| batch.info.digest));
    let (batches, responders) = collect_batches(&node.network, &members, &digests).await;
    let mut records = Vec::new();
    for (ordered, batch) in missing.iter().zip(batches) {
        let BatchInfo { chain, digest, .. } = ordered.info;
        let batch = match batch {
            Some(batch) => batch,
            None if ordered.is_required || responders.len() < get_quorum(group.len()) => {
                return Err(FetchError::Batch(digest).into());
            }
            None => {
                silent_members.extend(group.iter().filter(|member| !responders.contains(member)));
                continue;
            }
        };
        records.push(BatchRecord { chain, digest, last_height: ordered.height, batch });
    }
    if let record_count @ 1.. = records.len() {
        store_records(node, records).await?;
        metrics::counter!("interlane_storage_repaired_batches_total").increment(record_count as u64);
    }
    Ok(())
}
