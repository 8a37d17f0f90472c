//! Adds the blocks that a snapshot skipped.

use std::sync::Arc;

use interlane_execution::ChainBlock;
use interlane_runtime::WriteBatch;

use crate::block_codec::encode_receipts;
use crate::chain::{BlockRange, HeaderRow};
use crate::error::Result;
use crate::index::list_postings;
use crate::retention::SegmentUse;
use crate::tables::{build_block_key, encode_value, read_value};
use crate::{BlockCommitment, ChainHistory, FinalizedHeader};

impl ChainHistory {
    /// Stores those of the finalized `blocks` that are missing. Their outbox entries were consumed, and are not added.
    ///
    /// The caller passes blocks in order, from one below which none is missing. Once they reach the earliest block,
    /// the history is complete.
    pub fn insert_skipped_blocks(&self, blocks: &[(Arc<ChainBlock>, Option<BlockCommitment>)]) -> Result<()> {
        let _guard = self.lock_writes();
        let (storage, earliest) = (&self.0.storage, self.get_earliest_number());
        let tables = &storage.tables;
        let (mut batch, mut postings, mut last_record) = (WriteBatch::new(), Vec::new(), None);
        for (block, commitment) in blocks.iter().filter(|(block, _)| block.header.number < earliest) {
            let key = build_block_key(self.chain_id(), block.header.number);
            let known: Option<HeaderRow> = read_value(&tables.headers, key)?;
            if known.is_some_and(|(_, location)| location.is_some()) {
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
        if blocks.last().is_some_and(|(block, _)| block.header.number + 1 >= earliest) {
            let mut batch = WriteBatch::new();
            BlockRange { earliest: 1, ..BlockRange::read(tables, self.chain_id())? }.write(
                tables,
                self.chain_id(),
                &mut batch,
            );
            tables.store.commit(batch)?;
            self.set_earliest_number(1);
        }
        Ok(tables.store.sync()?)
    }
}
