//! Copies, from peers, the blocks that a snapshot skipped. On a pruned network, no replay restores them.

use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_execution::ChainBlock;
use interlane_primitives::{Bytes, Hash, Hashable, codec};
use interlane_runtime::WriteBatch;

use crate::block_codec::{decode_receipts, encode_receipts};
use crate::chain::{BlockRange, HeaderRow, read_record_location};
use crate::error::{HistoryError, Result};
use crate::index::list_postings;
use crate::retention::SegmentUse;
use crate::tables::{build_block_key, encode_value};
use crate::{ChainHistory, FinalizedHeader, HashedReceipts};

/// Rows that are read while syncs wait.
const MAX_STEP_BLOCKS: usize = 4096;

/// A block in its stored form.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncodedBlock {
    pub header: FinalizedHeader,
    pub record: Bytes,
}

impl ChainHistory {
    /// Returns about `max_bytes` of the retained blocks below `end`, newest first, and none from before `min_timestamp_ms`.
    pub fn export_blocks(&self, end: u64, min_timestamp_ms: u64, max_bytes: usize) -> Result<Vec<EncodedBlock>> {
        let (storage, mut blocks, mut byte_count) = (&self.0.storage, Vec::new(), 0);
        for number in (self.get_earliest_number()..end).rev() {
            let header = self.get_header(number)?.filter(|stored| stored.header.timestamp_ms >= min_timestamp_ms);
            let Some(header) = header.filter(|_| byte_count < max_bytes) else { break };
            let record = match self.get_unsynced_block(number) {
                Some((_, block)) => encode_receipts(&block.receipts).into(),
                None => match read_record_location(&storage.tables, self.chain_id(), number)? {
                    Some(location) => storage.log.read(location)?,
                    None => break,
                },
            };
            let block = EncodedBlock { header, record };
            byte_count += codec::get_encoded_length(&block);
            blocks.push(block);
        }
        Ok(blocks)
    }

    /// Lowers the earliest block over those that the history has kept from before a snapshot, and returns it.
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

    /// Durably stores `blocks`, a result of [`Self::export_blocks`], unless they no longer precede the earliest block.
    ///
    /// It checks what the headers hash. The caller vouches for the rest, such as senders, revert data and commitments.
    pub fn insert_older_blocks(&self, blocks: &[EncodedBlock]) -> Result<()> {
        let (Some(newest), Some(oldest)) = (blocks.first(), blocks.last()) else { return Ok(()) };
        let (storage, chain, number) = (&self.0.storage, self.chain_id(), newest.header.header.number);
        let mut expected: Hash = match self.get_header(number.saturating_add(1)) {
            Ok(Some(child)) => child.header.parent_hash,
            Ok(None) => self.get_header(number)?.map_or(Hash::ZERO, |own| own.header.compute_hash()),
            Err(error) => return Err(error),
        };
        let mut postings = Vec::new();
        for (EncodedBlock { header: FinalizedHeader { header, .. }, record }, offset) in blocks.iter().zip(0..) {
            let (hash, receipts) = (header.compute_hash(), decode_receipts(record, chain)?);
            if hash != expected
                || offset == number
                || HashedReceipts::new(&receipts).compute_root() != header.receipts_root
            {
                return Err(HistoryError::InvalidBlock { chain, number: number - offset });
            }
            expected = header.parent_hash;
            postings.extend(list_postings(
                storage.index_seed,
                &ChainBlock { header: *header, hash, receipts, skipped: Vec::new() },
            ));
        }

        let _guard = self.lock_writes();
        if self.get_earliest_number() != number + 1 {
            return Ok(());
        }
        // In a segment with new blocks they would outlive their retention, and take up to twice the disk space.
        storage.log.close_segment()?;
        let locations = storage.log.append_all(&Vec::from_iter(blocks.iter().map(|block| &block.record)))?;
        storage.log.close_segment()?;
        self.lower_earliest_number(oldest.header.header.number, |mut batch| {
            for (block, &location) in blocks.iter().zip(&locations) {
                let row: HeaderRow = (block.header, Some(location));
                batch.insert(
                    &storage.tables.headers,
                    build_block_key(chain, block.header.header.number),
                    encode_value(&row),
                );
            }
            SegmentUse::new(locations[0].segment, &newest.header.header).write(&storage.tables, &mut batch);
            storage.commit_postings(postings, locations[locations.len() - 1], batch)
        })
    }

    /// Durably makes `earliest` the first block, with a batch that `commit` may extend. The caller holds the write lock.
    fn lower_earliest_number(&self, earliest: u64, commit: impl FnOnce(WriteBatch) -> Result<()>) -> Result<()> {
        let (tables, mut batch) = (&self.0.storage.tables, WriteBatch::new());
        BlockRange { earliest, ..BlockRange::read(tables, self.chain_id())? }.write(
            tables,
            self.chain_id(),
            &mut batch,
        );
        self.0.backfill_sequence.fetch_add(1, Ordering::SeqCst);
        let result = commit(batch).map(|()| self.set_earliest_number(earliest));
        self.0.backfill_sequence.fetch_add(1, Ordering::SeqCst);
        result.and_then(|()| Ok(tables.store.sync()?))
    }
}
