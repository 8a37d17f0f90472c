//! Stores the blocks and outbox entries that a replay has computed again.

use std::sync::Arc;

use interlane_channel::QueueAppend;
use interlane_execution::ChainBlock;
use interlane_runtime::WriteBatch;

use crate::block_codec::encode_receipts;
use crate::chain::HeaderRow;
use crate::error::Result;
use crate::index::list_postings;
use crate::retention::SegmentUse;
use crate::tables::{build_block_key, encode_value, read_value};
use crate::{BlockCommitment, ChainHistory, FinalizedHeader, QueueSnapshot, ReleaseNodes};

/// A finalized block that a backfill has executed again.
pub struct ReplayedBlock {
    pub block: Arc<ChainBlock>,
    pub outbox: Vec<QueueAppend>,
    pub commitment: Option<BlockCommitment>,
}

impl ChainHistory {
    /// Stores what is missing of the verified `queues` and authentic `release_nodes` of the snapshot at which a replay
    /// starts. They are served once [`Self::insert_replayed_blocks`] has joined them to the retained entries. Their
    /// retention starts at `timestamp_ms`.
    pub fn insert_older_queues(
        &self,
        queues: Vec<QueueSnapshot>,
        release_nodes: &ReleaseNodes,
        timestamp_ms: u64,
    ) -> Result<()> {
        let _guard = self.lock_writes();
        self.run_insertion(|| self.0.outbox.insert_older_queues(self.chain_id(), queues, release_nodes, timestamp_ms))
    }

    /// Stores what is missing of the next consecutive `blocks` of a replay. Of those from before `min_timestamp_ms` it stores
    /// only the outbox entries. The retention of all entries starts at `timestamp_ms`.
    pub fn insert_replayed_blocks(
        &self,
        blocks: &[ReplayedBlock],
        min_timestamp_ms: u64,
        timestamp_ms: u64,
    ) -> Result<()> {
        let guard = self.lock_writes();
        self.run_insertion(|| self.write_replayed_blocks(blocks, min_timestamp_ms, timestamp_ms))?;
        drop(guard);
        self.include_stored_blocks().map(drop)
    }

    fn write_replayed_blocks(&self, blocks: &[ReplayedBlock], min_timestamp_ms: u64, timestamp_ms: u64) -> Result<()> {
        let appends = blocks.iter().flat_map(|replayed| &replayed.outbox);
        self.0.outbox.insert_skipped_appends(appends, timestamp_ms)?;
        let (storage, earliest) = (&self.0.storage, self.get_earliest_number());
        let tables = &storage.tables;
        let (mut batch, mut postings, mut last_record) = (WriteBatch::new(), Vec::new(), None);
        for ReplayedBlock { block, commitment, .. } in blocks {
            if block.header.number >= earliest || block.header.timestamp_ms < min_timestamp_ms {
                continue;
            }
            let key = build_block_key(self.chain_id(), block.header.number);
            let known: Option<HeaderRow> = read_value(&tables.headers, key)?;
            // Pruning leaves the row of a chain's newest block, and rows from before a snapshot.
            if known
                .and_then(|(_, location)| location)
                .is_some_and(|location| storage.log.contains_segment(location.segment))
            {
                continue;
            }
            let location = storage.log.append(&encode_receipts(&block.receipts))?;
            let commitment = commitment.or(known.and_then(|(header, _)| header.commitment));
            let row: HeaderRow = (FinalizedHeader { header: block.header, commitment }, Some(location));
            batch.insert(&tables.headers, key, encode_value(&row));
            SegmentUse::new(location.segment, &block.header).write_if_newer(tables, &mut batch)?;
            postings.extend(list_postings(storage.index_seed, block));
            last_record = Some(location);
        }
        if let Some(last_record) = last_record {
            storage.log.sync()?;
            storage.commit_postings(postings, last_record, batch)?;
        }
        Ok(())
    }
}
