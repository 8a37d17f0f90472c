//! Finds the oldest segments by height, and deletes them.

use std::io;

use interlane_primitives::Height;
use tracing::warn;

use super::{
    BatchStore, COMMIT_ENTRY_COUNT, HeightPosition, RecordHeader, SegmentSummary, create_location_key,
    create_unindexed_key,
};

/// Summaries that one step of pruning reads.
pub(super) const PRUNING_STEP_SEGMENTS: usize = 64;

/// Where pruning searches the segments by height.
#[derive(Default)]
pub(super) struct PruningCursor {
    /// No segment precedes it. Starting there skips the tombstones of the pruned ones.
    pub first: HeightPosition,
    /// Where the next step continues, unless it starts at `first`.
    next: Option<HeightPosition>,
}

impl BatchStore {
    /// Returns the next few of the segments that reach no further than `max_height`, and then starts again.
    ///
    /// Those that the caller keeps, such as a stopped rollup's, so neither hide the others nor add to the work of a step.
    pub fn list_pruning_candidates(&self, max_height: Height) -> io::Result<Vec<SegmentSummary>> {
        let mut cursor = self.pruning_cursor.lock();
        let positions = self.iter_positions(cursor.next.unwrap_or(cursor.first));
        let mut positions = positions.take(PRUNING_STEP_SEGMENTS + 1).collect::<io::Result<Vec<_>>>()?;
        if cursor.next.is_none() {
            cursor.first = positions.first().copied().unwrap_or(cursor.first);
        }
        positions.retain(|&(height, _)| height <= max_height);
        cursor.next = positions.get(PRUNING_STEP_SEGMENTS).copied();
        let segments = positions.iter().take(PRUNING_STEP_SEGMENTS).map(|&(_, segment)| segment);
        segments.filter_map(|segment| self.read_summary(segment).transpose()).collect()
    }

    /// Deletes a segment that has a summary. After a crash in between, the segment is indexed and deleted again.
    pub fn remove_segment(&self, segment: u32) -> io::Result<()> {
        let mut writes = self.prepare_summary_removal(segment)?;
        // A corrupt segment must not stop all pruning. Its index entries stay, and lead to no record.
        let records = self.log.read_segment(segment).inspect_err(|error| warn!(%error, "pruning a corrupt segment"));
        for (_, payload) in records.unwrap_or_default() {
            writes.remove(&self.keyspace, create_location_key(RecordHeader::decode(&payload)?.digest, segment));
            if writes.len() >= COMMIT_ENTRY_COUNT {
                self.store.commit(std::mem::take(&mut writes))?;
            }
        }
        self.store.commit(writes)?;
        self.store.sync()?;
        self.log.remove_segment(segment)?;
        self.remove_value(&create_unindexed_key(segment))
    }
}
