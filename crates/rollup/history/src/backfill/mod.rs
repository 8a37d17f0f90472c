//! Adds the blocks and outbox entries that a snapshot skipped or that pruning deleted.
//!
//! A copy from a peer extends the history downwards (`copied`, and `outbox::older_entries`). A replay fills it upwards
//! (`replayed`, and `outbox::earlier_ranges`). They may run together.

mod copied;
mod replayed;

use std::sync::atomic::Ordering;

use interlane_primitives::{ChainId, codec};
use interlane_runtime::WriteBatch;

pub use self::copied::{CopiedBlock, EncodedBlock};
pub use self::replayed::ReplayedBlock;
use crate::ChainHistory;
use crate::chain::{BlockRange, read_record_location};
use crate::error::Result;
use crate::tables::Metadata;

/// Rows that are read while syncs wait.
const MAX_STEP_BLOCKS: usize = 4096;

pub(crate) fn build_backfill_key(chain: ChainId) -> Vec<u8> {
    Metadata::PendingBackfill.build_key(&codec::encode(&chain))
}

impl ChainHistory {
    /// Returns whether no block and no outbox entry is missing.
    pub fn is_complete(&self) -> bool {
        self.get_earliest_number() == 1 && self.0.outbox.is_complete()
    }

    /// Returns whether a snapshot has been imported since the last [`Self::finish_backfill`].
    pub fn is_backfill_pending(&self) -> bool {
        self.0.is_backfill_pending.load(Ordering::SeqCst)
    }

    /// Durably ends the backfill, unless [`Self::get_import_count`] has passed `import_count`.
    pub fn finish_backfill(&self, import_count: u64) -> Result<()> {
        let (_guard, tables, mut batch) = (self.lock_writes(), &self.0.storage.tables, WriteBatch::new());
        if self.get_import_count() == import_count && self.is_backfill_pending() {
            batch.remove(&tables.metadata, build_backfill_key(self.chain_id()));
            tables.store.commit(batch)?;
            tables.store.sync()?;
            self.0.is_backfill_pending.store(false, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Returns a number that each insertion of a backfill changes, or `None` during one. A search has missed no old block
    /// as long as this returns the number that it returned before that search.
    pub fn get_backfill_version(&self) -> Option<u64> {
        Some(self.0.backfill_sequence.load(Ordering::SeqCst)).filter(|sequence| sequence.is_multiple_of(2))
    }

    /// Lowers the earliest block over those that the history has stored below a gap that is now filled, and returns it.
    pub fn include_stored_blocks(&self) -> Result<u64> {
        let storage = &self.0.storage;
        loop {
            let (_guard, previous) = (self.lock_writes(), self.get_earliest_number());
            let mut earliest = previous;
            for number in (1..previous).rev().take(MAX_STEP_BLOCKS) {
                match read_record_location(&storage.tables, self.chain_id(), number)? {
                    Some(location) if storage.log.contains_segment(location.segment) => earliest = number,
                    _ => break,
                }
            }
            if earliest == previous {
                return Ok(earliest);
            }
            self.lower_earliest_number(earliest, |batch| Ok(storage.tables.store.commit(batch)?))?;
        }
    }

    /// Durably makes `earliest` the first block, with a batch that `commit` may extend. The caller holds the write lock.
    fn lower_earliest_number(&self, earliest: u64, commit: impl FnOnce(WriteBatch) -> Result<()>) -> Result<()> {
        let (tables, chain, mut batch) = (&self.0.storage.tables, self.chain_id(), WriteBatch::new());
        BlockRange { earliest, ..BlockRange::read(tables, chain)? }.write(tables, chain, &mut batch);
        self.run_insertion(|| commit(batch).map(|()| self.set_earliest_number(earliest)))
    }

    /// Runs `insert`, and syncs its rows. The caller holds the write lock.
    fn run_insertion(&self, insert: impl FnOnce() -> Result<()>) -> Result<()> {
        self.0.backfill_sequence.fetch_add(1, Ordering::SeqCst);
        let result = insert();
        self.0.backfill_sequence.fetch_add(1, Ordering::SeqCst);
        result.and_then(|()| Ok(self.0.storage.tables.store.sync()?))
    }
}
