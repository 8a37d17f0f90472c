//! Adds the blocks and outbox entries that a snapshot skipped or that pruning deleted.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use interlane_channel::QueueAppend;
use interlane_execution::ChainBlock;
use interlane_primitives::codec;
use interlane_runtime::WriteBatch;

use crate::block_codec::encode_receipts;
use crate::chain::{BlockRange, HeaderRow};
use crate::error::Result;
use crate::index::list_postings;
use crate::retention::SegmentUse;
use crate::tables::{Metadata, build_block_key, encode_value, read_value};
use crate::{BlockCommitment, ChainHistory, FinalizedHeader, QueueSnapshot, ReleaseNodes};

/// A finalized block that a backfill has executed again.
pub struct SkippedBlock {
    pub block: Arc<ChainBlock>,
    pub outbox: Vec<QueueAppend>,
    pub commitment: Option<BlockCommitment>,
}

impl ChainHistory {
    /// Returns whether no block and no outbox entry is missing.
    pub fn is_complete(&self) -> bool {
        self.get_earliest_number() == 1 && self.0.outbox.is_complete()
    }

    /// Stores what is missing of `blocks` and of their outbox entries.
    ///
    /// The caller passes blocks in order, from one below which none is missing. It continues until
    /// [`Self::is_complete`].
    pub fn insert_skipped_blocks(&self, blocks: &[SkippedBlock]) -> Result<()> {
        let Some(last_header) = blocks.last().map(|last| last.block.header) else { return Ok(()) };
        self.run_insertion(|| {
            self.write_skipped_blocks(blocks, 0, last_header.timestamp_ms)?;
            if last_header.number + 1 >= self.get_earliest_number() {
                let (tables, mut batch) = (&self.0.storage.tables, WriteBatch::new());
                let range = BlockRange { earliest: 1, ..BlockRange::read(tables, self.chain_id())? };
                range.write(tables, self.chain_id(), &mut batch);
                tables.store.commit(batch)?;
                self.set_earliest_number(1);
            }
            Ok(())
        })
    }

    /// Stores what is missing of the verified `queues` and authentic `release_nodes` of an older snapshot. They are
    /// served once [`Self::insert_retained_blocks`] has joined them to the retained entries. Their retention starts at
    /// `timestamp_ms`.
    pub fn insert_older_queues(
        &self,
        queues: Vec<QueueSnapshot>,
        release_nodes: &ReleaseNodes,
        timestamp_ms: u64,
    ) -> Result<()> {
        self.run_insertion(|| self.0.outbox.insert_older_queues(self.chain_id(), queues, release_nodes, timestamp_ms))
    }

    /// Like [`Self::insert_skipped_blocks`], for a replay that can start at an older snapshot. Of the blocks from before
    /// `min_timestamp_ms` it stores only the outbox entries. The retention of all entries starts at `timestamp_ms`.
    pub fn insert_retained_blocks(
        &self,
        blocks: &[SkippedBlock],
        min_timestamp_ms: u64,
        timestamp_ms: u64,
    ) -> Result<()> {
        self.run_insertion(|| self.write_skipped_blocks(blocks, min_timestamp_ms, timestamp_ms))?;
        self.include_stored_blocks().map(drop)
    }

    pub(crate) fn build_pending_replay_key(&self) -> Vec<u8> {
        Metadata::PendingReplay.build_key(&codec::encode(&self.chain_id()))
    }

    /// Returns whether a snapshot has been imported since the last [`Self::finish_replay`].
    pub fn has_pending_replay(&self) -> Result<bool> {
        Ok(self.0.storage.tables.metadata.get(self.build_pending_replay_key())?.is_some())
    }

    /// Records that no replay can restore more, unless [`Self::get_import_count`] has passed `import_count`.
    pub fn finish_replay(&self, import_count: u64) -> Result<()> {
        let (_guard, tables, mut batch) = (self.lock_writes(), &self.0.storage.tables, WriteBatch::new());
        if self.get_import_count() == import_count && self.has_pending_replay()? {
            batch.remove(&tables.metadata, self.build_pending_replay_key());
            tables.store.commit(batch)?;
            tables.store.sync()?;
        }
        Ok(())
    }

    fn run_insertion(&self, insert: impl FnOnce() -> Result<()>) -> Result<()> {
        let _guard = self.lock_writes();
        self.0.backfill_sequence.fetch_add(1, Ordering::SeqCst);
        let result = insert().and_then(|()| Ok(self.0.storage.tables.store.sync()?));
        self.0.backfill_sequence.fetch_add(1, Ordering::SeqCst);
        result
    }

    /// Returns a number that each [`Self::insert_skipped_blocks`] changes, or `None` during one. A search has missed no
    /// old block as long as this returns the number that it returned before that search.
    pub fn get_backfill_version(&self) -> Option<u64> {
        Some(self.0.backfill_sequence.load(Ordering::SeqCst)).filter(|sequence| sequence.is_multiple_of(2))
    }

    fn write_skipped_blocks(&self, blocks: &[SkippedBlock], min_timestamp_ms: u64, timestamp_ms: u64) -> Result<()> {
        let appends = blocks.iter().flat_map(|skipped| &skipped.outbox);
        self.0.outbox.insert_skipped_appends(appends, timestamp_ms)?;
        let (storage, earliest) = (&self.0.storage, self.get_earliest_number());
        let tables = &storage.tables;
        let (mut batch, mut postings, mut last_record) = (WriteBatch::new(), Vec::new(), None);
        for SkippedBlock { block, commitment, .. } in blocks {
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
