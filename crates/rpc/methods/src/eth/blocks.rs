//! Resolves block tags, numbers and hashes to blocks.

use std::sync::Arc;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::Log;
use alloy_rpc_types_eth::{BlockTransactions, Header};
use interlane_execution::{BlockHeader, ChainBlock};

use super::format::{Block, format_block, format_header_with_logs};
use crate::caller::Caller;
use crate::error::Result;
use crate::size::{HASH_BYTES, estimate_transaction_bytes, reserve_block_response};
use crate::view::View;

impl View {
    /// Returns the finalized block number that `tag` means. Only finalized blocks have logs and fee history.
    pub(super) fn resolve_number(&self, tag: BlockNumberOrTag) -> u64 {
        match tag {
            BlockNumberOrTag::Number(number) => number,
            BlockNumberOrTag::Earliest => 0,
            _ => self.number(),
        }
    }

    /// Returns the block with `id`. `pending` is the newest speculative block, if there is one.
    pub(super) fn find_block(&self, id: BlockId) -> Result<Option<Arc<ChainBlock>>> {
        match id {
            BlockId::Hash(hash) => {
                let candidates = self.history.find_blocks_by_hash(hash.block_hash, u64::MAX)?;
                let block = candidates.into_iter().find(|block| block.hash == hash.block_hash);
                Ok(self.confirm_lookup(hash.block_hash, block)?.filter(|block| block.header.number <= self.number()))
            }
            BlockId::Number(BlockNumberOrTag::Pending) => match self.handle.list_pending_blocks().pop() {
                None => self.find_block(BlockId::latest()),
                pending => Ok(pending),
            },
            BlockId::Number(tag) => match self.resolve_number(tag) {
                number if number > self.number() => Ok(None),
                number => Ok(self.history.get_block(number)?),
            },
        }
    }

    /// Returns the block with `id` in Ethereum's form.
    pub(super) fn get_formatted_block(
        &self,
        id: BlockId,
        has_full_transactions: bool,
        caller: &Caller,
    ) -> Result<Option<Block>> {
        let is_latest = match id {
            BlockId::Hash(hash) => hash.block_hash == self.state.block_hash(),
            BlockId::Number(tag) => self.resolve_number(tag) == self.number(),
        };
        match self.find_block(id) {
            Ok(Some(block)) => {
                let byte_count = match has_full_transactions {
                    true => block.receipts.iter().map(estimate_transaction_bytes).sum(),
                    false => HASH_BYTES * block.receipts.len(),
                };
                reserve_block_response(self.config(), caller, byte_count)?;
                let logs = block.receipts.iter().flat_map(|receipt| &receipt.logs);
                Ok(Some(format_block(&block, self.get_formatted_header(&block.header, logs)?, has_full_transactions)))
            }
            // Wallets read the base fee from `latest` before each send, also on an idle chain whose last block is pruned.
            Err(_) if is_latest && !has_full_transactions => self.format_pruned_latest_block().map(Some),
            result => result.map(|_| None),
        }
    }

    fn format_pruned_latest_block(&self) -> Result<Block> {
        let receipts = self.history.get_hashed_receipts(self.number())?;
        let header = self.get_formatted_header(self.state.header(), receipts.list_logs().iter())?;
        Ok(Block::new(header, BlockTransactions::Hashes(receipts.list_hashes())))
    }

    fn get_formatted_header<'a>(
        &self,
        header: &BlockHeader,
        logs: impl Iterator<Item = &'a Log> + Clone,
    ) -> Result<Header> {
        let finalized = self.history.get_header(header.number)?.filter(|stored| stored.header == *header);
        let fee_account = self.node.get_fee_account(header.chain);
        Ok(format_header_with_logs(header, logs, finalized.and_then(|stored| stored.commitment), fee_account))
    }
}
