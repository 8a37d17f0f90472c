//! Fetches, from the rest of the group, the finalized batches that this node lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use interlane_follower::{BaseBlock, BaseEvent, BaseFeed, FeedError};
use interlane_primitives::{
    BatchInfo, ChainId, Feature, Height, InputContent, NodeId, get_fault_tolerance, get_quorum,
};
use interlane_wire::RequestError;
use interlane_wire::base::{ChainFilter, GetBaseStatus};
use tracing::warn;

use crate::FetchError;
use crate::batch_store::BatchRecord;
use crate::client::{QUERY_TIMEOUT, collect_batches};
use crate::history::FinalizedHistory;
use crate::membership::wait_for_group;
use crate::node::StorageNode;
use crate::progress::Position;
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
    #[error("a stored batch was lost, so the comparison starts again")]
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
    Refused(#[from] RequestError),
}

pub(crate) struct OrderedBatch {
    pub info: BatchInfo,
    /// A copy must be kept for as long as this height is.
    pub height: Height,
    /// The [`BatchRecord::last_height`] of a new copy.
    pub last_height: Height,
    /// Whether a ready node holds the batch.
    pub is_required: bool,
}

pub(crate) async fn repair_batches(node: Arc<StorageNode>) {
    let no_chains = ChainFilter::Only(Default::default());
    let start_registry = wait_for_group(&node).await;
    node.start_registry.get_or_init(|| start_registry);
    let base = node.client.watch_latest(no_chains).await;
    node.base.get_or_init(|| base);
    let mut stall_count = 0;
    loop {
        if let Err(error) = repair_groups(&node, &mut stall_count).await {
            stall_count += usize::from(matches!(error, RepairError::Base(_) | RepairError::Feed(_)));
            warn!(%error, "repair of the batch storage was interrupted; check that all validators and storage nodes run");
        }
        node.runtime().sleep(RETRY_DELAY).await;
    }
}

/// Follows the blocks of the node's groups, if it has any, until its groups change.
///
/// `stall_count` is how often the validators have failed to supply blocks since the node was last at the head.
async fn repair_groups(node: &Arc<StorageNode>, stall_count: &mut usize) -> Result<(), RepairError> {
    if let Some(groups) = node.find_changed_groups() {
        node.adopt_groups(groups).await?;
    }
    if node.groups.lock().is_empty() {
        return Ok(());
    }
    skip_pruned_blocks(node, &wait_for_history(node).await, *stall_count).await?;
    let start = node.progress.lock().position.clone();
    let mut comparison = BlockComparison::start(node, start).await?;
    // A timeout in each step would keep repair from ever reaching the head.
    let mut silent_members = BTreeSet::new();
    while node.find_changed_groups().is_none() {
        let height = comparison.position.height;
        let blocks = comparison.read_blocks(|event| record_ordered_batches(node, event)).await?;
        let position = comparison.restore_blocks(&blocks, &mut silent_members).await?;
        let floor_height = node.get_history().map_or(0, |history| history.table.floor_height);
        {
            let mut progress = node.progress.lock();
            // The floor has overtaken the comparison, which then passes batches that only a new pass of the pins requires.
            if height < floor_height && progress.pins.is_none_or(|pins| pins.floor_height < floor_height) {
                (progress.pins, progress.is_pinning) = (None, false);
            }
            if progress.position.height != height {
                return Err(RepairError::ProgressReset);
            }
            if std::mem::take(&mut comparison.has_omitted_batches) {
                progress.extend_gap(position.height);
            }
            metrics::gauge!("interlane_storage_repaired_height").set(position.height as f64);
            progress.position = position;
        }
        if node.check_repair().is_ok() {
            *stall_count = 0;
            silent_members.clear();
        }
    }
    Ok(())
}

async fn wait_for_history(node: &StorageNode) -> FinalizedHistory {
    loop {
        match node.get_history() {
            Some(history) => return history,
            None => node.runtime().sleep(POLL_INTERVAL).await,
        }
    }
}

fn create_filter(node: &StorageNode) -> ChainFilter {
    let registry = node.get_registry();
    ChainFilter::select_with_future_chains(&registry, |spec| node.find_rollup(&registry, spec.id).is_ok())
}

/// Returns whether a release without a floor may have pruned blocks that no floor has passed yet.
fn may_lack_early_blocks(node: &StorageNode, history: &FinalizedHistory) -> bool {
    let genesis_version = node.client.light_client().genesis_header().rules.version;
    history.table.floor_height == 0 && !genesis_version.has(Feature::CertifiedHistory)
}

/// Returns, in ascending order, the unproved earliest heights of the validators that answer, and whether all of them have.
pub(crate) async fn fetch_earliest_heights(node: &StorageNode) -> (Vec<Height>, bool) {
    let validators = node.client.get_validators();
    let calls = validators.iter().map(|&validator| node.network.call(validator, &GetBaseStatus, QUERY_TIMEOUT));
    let mut heights = Vec::from_iter(join_all(calls).await.into_iter().flatten().map(|status| status.earliest_height));
    heights.sort_unstable();
    let has_all_responses = heights.len() == validators.len();
    (heights, has_all_responses)
}

/// Returns the position at `height`, which is at most the floor of `history` unless there is none yet.
pub(crate) async fn create_position(
    node: &StorageNode,
    history: &FinalizedHistory,
    height: Height,
) -> Result<Position, RepairError> {
    let state = match history.table.floor_height {
        floor_height if floor_height >= height => node.client.fetch_state_at(floor_height, &ChainFilter::All).await?,
        _ => node.client.fetch_latest_state(&ChainFilter::All).await?,
    };
    let records = state.chains.iter().map(|chain| (chain.record.commitment.chain, chain.record.input.number));
    Ok(Position { height, block_numbers: records.collect() })
}

/// Advances the position to the lowest block that the node's settings keep and a validator claims, and never past the floor.
///
/// Nothing proves such a claim, so each of `stall_count` failures disregards one more of the lowest claims.
async fn skip_pruned_blocks(
    node: &StorageNode,
    history: &FinalizedHistory,
    stall_count: usize,
) -> Result<(), RepairError> {
    let (start_height, mut max_height) = (node.progress.lock().position.height, history.table.floor_height);
    let may_lack_blocks = may_lack_early_blocks(node, history);
    if start_height >= max_height && !(may_lack_blocks && (start_height == 0 || stall_count > 0)) {
        return Ok(());
    }
    let (heights, _) = fetch_earliest_heights(node).await;
    if may_lack_blocks {
        // One of the f+1 validators that have pruned most is correct, so that release's snapshots replace those blocks.
        let max_faulty_count = get_fault_tolerance(node.client.get_validators().len());
        max_height = heights.iter().nth_back(max_faulty_count).copied().unwrap_or(0);
    }
    let prunable_height = node.get_prunable_height(history);
    let height = heights.get(stall_count).map_or(max_height, |&height| height.max(prunable_height).min(max_height));
    if height > start_height {
        let position = create_position(node, history, height).await?;
        let mut progress = node.progress.lock();
        if height > prunable_height {
            progress.extend_gap(height);
        }
        (progress.position, progress.pins, progress.is_pinning) = (position, None, false);
    }
    Ok(())
}

/// Compares consecutive finalized blocks with the stored batches.
pub(crate) struct BlockComparison<'a> {
    node: &'a Arc<StorageNode>,
    feed: BaseFeed,
    position: Position,
    /// For each chain, a block that was committed before the start. Empty unless an earlier release may have pruned.
    committed_numbers: BTreeMap<ChainId, u64>,
    /// Set when a batch is left out that a silent member may hold.
    has_omitted_batches: bool,
}

impl<'a> BlockComparison<'a> {
    pub async fn start(node: &'a Arc<StorageNode>, position: Position) -> Result<Self, RepairError> {
        let (filter, mut committed_numbers) = (create_filter(node), BTreeMap::new());
        if may_lack_early_blocks(node, &wait_for_history(node).await) {
            let latest = node.client.fetch_latest_state(&filter).await?;
            let commitments = latest.chains.iter().map(|chain| chain.record.commitment);
            committed_numbers.extend(commitments.map(|commitment| (commitment.chain, commitment.block_number)));
        }
        let feed = node.client.follow(node.client.fetch_state_at(position.height, &filter).await?, filter, true);
        Ok(Self { node, feed, position, committed_numbers, has_omitted_batches: false })
    }

    /// Returns the next finalized blocks, at least one, and passes each event of the feed to `observe`.
    pub async fn read_blocks(&mut self, observe: impl Fn(&BaseEvent)) -> Result<Vec<Arc<BaseBlock>>, FeedError> {
        let mut blocks = Vec::new();
        while blocks.len() < MAX_STEP_BLOCKS {
            let event = if blocks.is_empty() { Some(self.feed.next().await) } else { self.feed.next().now_or_never() };
            let Some(event) = event.transpose()? else { break };
            observe(&event);
            blocks.extend(event.finalized);
        }
        Ok(blocks)
    }

    /// Stores the missing batches of the result of [`Self::read_blocks`], and returns the position after them.
    pub async fn restore_blocks(
        &mut self,
        blocks: &[Arc<BaseBlock>],
        silent_members: &mut BTreeSet<NodeId>,
    ) -> Result<Position, RepairError> {
        let block_numbers = collect_block_numbers(&self.position, blocks)?;
        for (group, ordered) in self.list_ordered_batches(blocks) {
            self.has_omitted_batches |= restore_batches(self.node, group, ordered, silent_members).await?;
        }
        self.position.block_numbers.extend(block_numbers);
        self.position.height = blocks.last().map_or(self.position.height, |last| last.header.height);
        Ok(self.position.clone())
    }

    /// Returns, by storage group, the batches of `blocks` that this node should hold.
    fn list_ordered_batches(&self, blocks: &[Arc<BaseBlock>]) -> BTreeMap<u16, Vec<OrderedBatch>> {
        let (node, mut groups) = (self.node, BTreeMap::<_, Vec<_>>::new());
        let (registry, history) = (node.get_registry(), node.get_history());
        let floor_height = history.as_ref().map_or(0, |history| history.table.floor_height);
        // Those that are pinned below it have a pass of their own.
        let prunable_height = history.map_or(0, |history| node.get_prunable_height(&history));
        for block in blocks.iter().filter(|block| block.header.height > prunable_height) {
            let height = block.header.height;
            for (index, spec) in node.iter_rollups(&block.registry) {
                let Some(update) = block.find_chain(index) else { continue };
                // The verifiers of an old block may have been replaced since, and their snapshots deleted.
                let spec = node.find_rollup(&registry, spec.id).unwrap_or(spec);
                for input in &update.inputs {
                    let InputContent::Batches(batches) = &input.content else { continue };
                    // An earlier release has pruned only committed inputs that its snapshots replace.
                    let is_replaced = self
                        .committed_numbers
                        .get(&spec.id)
                        .is_some_and(|&number| input.number <= number)
                        && !block.header.rules.version.has(interlane_primitives::Feature::CertifiedHistory)
                        && [node.legacy_snapshots.get_coverage(spec), node.legacy_snapshots.get_former_coverage(spec)]
                            .iter()
                            .any(|coverage| input.number <= coverage.block_number || height <= coverage.base_height);
                    let is_required = height > floor_height && !is_replaced;
                    let ordered =
                        batches.iter().map(|&info| OrderedBatch { info, height, last_height: height, is_required });
                    groups.entry(spec.storage_group).or_default().extend(ordered);
                }
            }
        }
        groups
    }
}

/// Credits the batches of the new head to their uploaders.
fn record_ordered_batches(node: &StorageNode, event: &BaseEvent) {
    let expiry_height = event.block.header.height.saturating_add(node.parameters().certificate_lifetime);
    let mut quota = node.quota.lock();
    for input in event.block.chains.iter().flat_map(|update| &update.inputs) {
        if let InputContent::Batches(batches) = &input.content {
            batches.iter().for_each(|batch| quota.record_ordered(batch, expiry_height));
        }
    }
}

/// Returns the last block number of each chain that `blocks` change, after checking that no input is missing.
///
/// A feed that starts at an old height cannot check the first inputs of each chain by itself.
fn collect_block_numbers(
    position: &Position,
    blocks: &[Arc<BaseBlock>],
) -> Result<BTreeMap<ChainId, u64>, RepairError> {
    let mut numbers = BTreeMap::new();
    for block in blocks {
        for update in &block.chains {
            let (chain, number) = (update.chain.record.commitment.chain, update.chain.record.input.number);
            let previous = numbers.insert(chain, number).or(position.block_numbers.get(&chain).copied());
            if previous.unwrap_or(0) + (update.inputs.len() as u64) < number {
                return Err(RepairError::OmittedInputs { chain, height: block.header.height });
            }
        }
    }
    Ok(numbers)
}

/// Stores those of `ordered` that this node lacks, from the storage group at `index`.
///
/// Returns whether it has left out a batch that one of `silent_members` may hold. They are not asked again unless needed.
pub(crate) async fn restore_batches(
    node: &Arc<StorageNode>,
    index: u16,
    mut ordered: Vec<OrderedBatch>,
    silent_members: &mut BTreeSet<NodeId>,
) -> Result<bool, RepairError> {
    // The members at the time of an old block may have been replaced.
    let group = &node.get_registry().storage_groups[usize::from(index)];
    let find_missing = move |node: &StorageNode| {
        ordered.retain(|OrderedBatch { info, height, .. }| {
            !node.batches.retains_batch(info.digest, info.chain, *height).unwrap_or(false)
        });
        Ok(ordered)
    };
    let (missing, mut has_omitted_batches) = (node.access_disk(find_missing).await?, false);
    let mut remaining = &missing[..];
    while !remaining.is_empty() {
        let mut byte_count = 0;
        let fitting = remaining.iter().take_while(|batch| {
            byte_count += batch.info.usage.bytes;
            byte_count <= MAX_FETCHED_BYTES
        });
        let step;
        (step, remaining) = remaining.split_at(fitting.count());
        has_omitted_batches |= copy_batches(node, group, step, silent_members).await?;
    }
    Ok(has_omitted_batches)
}

/// Leaves out only those batches of `missing` that are not required, and that a quorum reports as absent. It then adds
/// the other members to `silent_members`, and returns whether there were any.
async fn copy_batches(
    node: &StorageNode,
    group: &[NodeId],
    missing: &[OrderedBatch],
    silent_members: &mut BTreeSet<NodeId>,
) -> Result<bool, RepairError> {
    let mut members = group.to_vec();
    members.retain(|member| !silent_members.contains(member));
    if members.len() < get_quorum(group.len()) {
        members = group.to_vec();
    }
    let digests = Vec::from_iter(missing.iter().map(|batch| batch.info.digest));
    let (batches, responders) = collect_batches(&node.network, &members, &digests).await;
    let (mut records, mut has_omitted_batches) = (Vec::new(), false);
    for (ordered, batch) in missing.iter().zip(batches) {
        let BatchInfo { chain, digest, .. } = ordered.info;
        let batch = match batch {
            Some(batch) => batch,
            None if ordered.is_required || responders.len() < get_quorum(group.len()) => {
                return Err(FetchError::Batch(digest).into());
            }
            None => {
                silent_members.extend(group.iter().filter(|member| !responders.contains(member)));
                has_omitted_batches |= responders.len() < group.len();
                continue;
            }
        };
        records.push(BatchRecord { chain, digest, last_height: ordered.last_height, batch });
    }
    if let record_count @ 1.. = records.len() {
        store_records(node, records).await?;
        metrics::counter!("interlane_storage_repaired_batches_total").increment(record_count as u64);
    }
    Ok(has_omitted_batches)
}
