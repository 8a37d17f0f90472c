//! Resolves block tags, numbers and hashes to blocks and states.

use std::sync::Arc;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::Log;
use alloy_rpc_types_eth::{Block, BlockTransactions, Header};
use interlane_api::ErrorCode;
use interlane_execution::{BlockHeader, ChainBlock, ChainState};

use super::format::{format_block, format_header_with_logs};
use crate::chain::Chain;
use crate::error::{Result, RpcError};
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
                let candidates = self.history.find_blocks_by_hash(hash.block_hash, self.number())?;
                let block = candidates.into_iter().find(|block| block.hash == hash.block_hash);
                self.confirm_lookup(hash.block_hash, block)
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
    pub(super) fn get_formatted_block(&self, id: BlockId, has_full_transactions: bool) -> Result<Option<Block>> {
        let is_latest = match id {
            BlockId::Hash(hash) => hash.block_hash == self.state.block_hash(),
            BlockId::Number(tag) => self.resolve_number(tag) == self.number(),
        };
        match self.find_block(id) {
            Ok(Some(block)) => {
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

impl Chain {
    /// Returns the state after the block with `id`, which is `latest` by default.
    pub(super) async fn find_state(&self, id: Option<BlockId>) -> Result<ChainState> {
        let view = self.get_retained_view()?;
        let number = match id.unwrap_or_default() {
            BlockId::Number(BlockNumberOrTag::Pending) => return Ok(view.handle.get_pending_state()?),
            BlockId::Number(tag) => Some(view.resolve_number(tag)).filter(|&number| number <= view.number()),
            id => self.query(move |view| view.find_block(id)).await?.map(|block| block.header.number),
        };
        match number {
            None => Err(RpcError::new(ErrorCode::NotFound, "header not found")),
            Some(number) if number == view.number() => Ok(view.state),
            Some(number) => self.find_retained_state(number).ok_or_else(|| {
                let latest = view.number();
                let message = format!("historical state of block {number} is not available; the latest is {latest}");
                RpcError::new(ErrorCode::PrunedHistory, message)
            }),
        }
    }
}
