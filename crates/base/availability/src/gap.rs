//! Fetches, in the background, the batches that repair has passed and that the node's settings would keep.
//!
//! They are below the floor, so readiness does not wait for them. A silent peer may hold the last copy, and one that
//! only claims to cannot be told from it. `interlane_storage_gap_blocks` therefore shows what remains.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tracing::debug;

use crate::node::StorageNode;
use crate::progress::Gap;
use crate::repair::{BlockComparison, RepairError, create_position, fetch_earliest_heights};

/// The pause between two attempts. It doubles with each one that leaves a gap.
const RETRY_INTERVALS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(16));

pub(crate) async fn fill_gap(node: Arc<StorageNode>) {
    let mut interval = RETRY_INTERVALS.0;
    loop {
        node.runtime().sleep(interval).await;
        let gap = node.progress.lock().gap.clone();
        let block_count = gap.as_ref().map_or(0, |gap| gap.last_height.saturating_sub(gap.start.height));
        metrics::gauge!("interlane_storage_gap_blocks").set(block_count as f64);
        interval = if gap.is_some() { RETRY_INTERVALS.1.min(2 * interval) } else { RETRY_INTERVALS.0 };
        if let Some(gap) = gap
            && let Err(error) = shorten_gap(&node, gap).await
        {
            debug!(%error, "cannot fetch the batches below the floor");
        }
    }
}

/// Moves the start of `gap` over the blocks that no validator holds any more, and then over those that every member answers for.
async fn shorten_gap(node: &Arc<StorageNode>, mut gap: Gap) -> Result<(), RepairError> {
    let Some(history) = node.get_history() else { return Ok(()) };
    let (heights, has_all_responses) = fetch_earliest_heights(node).await;
    let mut start = gap.start.clone();
    let (kept_height, earliest_height) =
        (node.get_prunable_height(&history).max(start.height), heights.first().copied());
    if !has_all_responses && earliest_height.is_none_or(|height| height > kept_height) && kept_height < gap.last_height
    {
        return Ok(());
    }
    let start_height = earliest_height.unwrap_or(0).max(kept_height);
    if start_height > start.height {
        start = create_position(node, &history, start_height).await?;
    }
    let mut comparison = None;
    loop {
        let remaining = (start.height < gap.last_height).then(|| Gap { start: start.clone(), ..gap });
        {
            let mut progress = node.progress.lock();
            if progress.gap.as_ref() != Some(&gap) {
                return Err(RepairError::ProgressReset);
            }
            progress.gap = remaining.clone();
        }
        let Some(remaining) = remaining else { return Ok(()) };
        gap = remaining;
        let comparison = match &mut comparison {
            Some(comparison) => comparison,
            None => comparison.insert(BlockComparison::start(node, start).await?),
        };
        let blocks = comparison.read_blocks(|_| {}).await?;
        let mut silent_members = BTreeSet::new();
        start = comparison.restore_blocks(&blocks, &mut silent_members).await?;
        if !silent_members.is_empty() {
            return Ok(());
        }
    }
}
