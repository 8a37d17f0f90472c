//! Exports blocks for a peer, and verifies and stores those of an untrusted peer.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_execution::{BlockHeader, ChainBlock, compute_details_leaf, list_receipt_leaves};
use interlane_merkle::compute_list_root;
use interlane_primitives::limits::MAX_PAYLOAD_BYTES;
use interlane_primitives::{Bytes, Hash, Hashable, codec};

use crate::block_codec::{decode_receipts, encode_receipts, read_decoded_size};
use crate::chain::{HeaderRow, read_record_location};
use crate::error::{HistoryError, Result};
use crate::index::{Posting, list_postings};
use crate::retention::SegmentUse;
use crate::tables::{build_block_key, encode_value};
use crate::{ChainHistory, FinalizedHeader};

/// A block in its stored form.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncodedBlock {
    pub header: FinalizedHeader,
    pub record: Bytes,
}

/// A block that matches its hash.
pub struct CopiedBlock {
    /// No hash covers its commitment.
    pub header: FinalizedHeader,
    /// The result of [`compute_details_leaf`], if the block is from before rules version 4 and so does not commit to it.
    pub unverified_details: Option<Hash>,
    record: Vec<u8>,
    postings: Vec<Posting>,
}

/// Each byte of a transaction, a log or a sent message costs gas. A consumed or returned message can be free.
fn bound_decoded_size(header: &BlockHeader) -> u64 {
    const RECEIPT_BYTES: u64 = 2 * MAX_PAYLOAD_BYTES as u64 + 4096;
    header.gas_used.saturating_add((u64::from(header.receipt_count) + 1) * RECEIPT_BYTES)
}

impl ChainHistory {
    /// Returns the retained blocks below `end`, newest first, and none from before `min_timestamp_ms`. It stops once they
    /// have `max_bytes`.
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

    /// Returns [`compute_details_leaf`] of block `number`, or `None` past the newest block.
    pub fn compute_block_details(&self, number: u64) -> Result<Option<Hash>> {
        Ok(self.read_block(number, false)?.map(|block| compute_details_leaf(&block.receipts)))
    }

    /// Checks that the untrusted `blocks` are those below `end`, which is at most one past the newest block.
    pub fn verify_copied_blocks(&self, end: u64, blocks: Vec<EncodedBlock>) -> Result<Vec<CopiedBlock>> {
        let (seed, chain) = (self.0.storage.index_seed, self.chain_id());
        let mut expected = match self.get_header(end)? {
            Some(child) => child.header.parent_hash,
            None => self.get_header(end - 1)?.map_or(Hash::ZERO, |newest| newest.header.compute_hash()),
        };
        let mut number = end;
        let verify_block = |EncodedBlock { header: stored, record }| {
            let (header, hash) = (stored.header, stored.header.compute_hash());
            number = number.saturating_sub(1);
            // The hash of block 0 does not cover its header.
            if hash != std::mem::replace(&mut expected, header.parent_hash) || header.number == 0 {
                return Err(HistoryError::InvalidBlock { chain, number });
            }
            if read_decoded_size(&record) > bound_decoded_size(&header) {
                return Err(HistoryError::InvalidBlock { chain, number });
            }
            let receipts = decode_receipts(&record, chain)?;
            let leaves = list_receipt_leaves(&header, &receipts);
            let has_details_leaf = leaves.len() > receipts.len();
            if !has_details_leaf && compute_list_root(&leaves) != header.receipts_root {
                return Err(HistoryError::InvalidBlock { chain, number });
            }
            let unverified_details =
                (!has_details_leaf && !receipts.is_empty()).then(|| compute_details_leaf(&receipts));
            // The peer's own encoding could be padded.
            let record = encode_receipts(&receipts);
            let postings = list_postings(seed, &ChainBlock { header, hash, receipts, skipped: Vec::new() });
            Ok(CopiedBlock { header: stored, unverified_details, record, postings })
        };
        blocks.into_iter().map(verify_block).collect()
    }

    /// Durably stores `blocks`, unless they no longer precede the earliest block. The caller has confirmed their commitments
    /// and unverified details.
    pub fn insert_copied_blocks(&self, blocks: &[CopiedBlock]) -> Result<()> {
        let (Some(newest), Some(oldest)) = (blocks.first(), blocks.last()) else { return Ok(()) };
        let (_guard, storage, newest) = (self.lock_writes(), &self.0.storage, &newest.header.header);
        if self.get_earliest_number() != newest.number + 1 {
            return Ok(());
        }
        // In a segment with new blocks they would outlive their retention, and take up to twice the disk space.
        storage.log.close_segment()?;
        let locations = storage.log.append_all(&Vec::from_iter(blocks.iter().map(|block| &block.record)))?;
        storage.log.close_segment()?;
        self.lower_earliest_number(oldest.header.header.number, |mut batch| {
            for (block, &location) in blocks.iter().zip(&locations) {
                let (key, row): (_, HeaderRow) =
                    (build_block_key(newest.chain, block.header.header.number), (block.header, Some(location)));
                batch.insert(&storage.tables.headers, key, encode_value(&row));
            }
            SegmentUse::new(locations[0].segment, newest).write(&storage.tables, &mut batch);
            let postings = blocks.iter().flat_map(|block| &block.postings).copied().collect();
            storage.commit_postings(postings, locations[locations.len() - 1], batch)
        })
    }
}
