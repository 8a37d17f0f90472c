//! Resolves block tags, numbers and hashes to blocks and states.

use std::sync::Arc;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_rpc_types_eth::Block;
use interlane_api::ErrorCode;
use interlane_execution::{ChainBlock, ChainState};
use interlane_history::HistoryError;

use super::format::{format_block, format_header};
use crate::chain::Chain;
use crate::error::{Result, RpcError};
use crate::view::View;

impl View {
    /// Returns the finalized block number that `tag` means. Only finalized blocks have logs and fee history.
    pub(super) fn resolve_number(&self, tag: BlockNumberOrTag) -> u64 {
        match (tag, self.history.get_earliest_number()) {
            (BlockNumberOrTag::Number(number), _) => number,
            (BlockNumberOrTag::Earliest, 1) => 0,
            (BlockNumberOrTag::Earliest, earliest) => earliest.min(self.number()),
            _ => self.number(),
        }
    }

    /// Returns the block with `id`. `pending` is the newest speculative block, if there is one.
    pub(super) fn find_block(&self, id: BlockId) -> Result<Option<Arc<ChainBlock>>> {
        match id {
            BlockId::Hash(hash) => {
                let candidates = self.history.find_blocks_by_hash(hash.block_hash, self.number())?;
                Ok(candidates.into_iter().find(|block| block.hash == hash.block_hash))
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
        let is_newest_tag = matches!(id, BlockId::Number(tag) if !tag.is_number() && !tag.is_earliest());
        let block = match self.find_block(id) {
            // Wallets read the base fee from `latest` before each send. If that failed on an idle chain whose last
            // block is pruned, they could never produce the next block.
            Err(_)
                if is_newest_tag
                    && matches!(self.history.get_block(self.number()), Err(HistoryError::BlockPruned { .. })) =>
            {
                let (header, hash) = (*self.state.header(), self.state.block_hash());
                Some(Arc::new(ChainBlock { header, hash, receipts: Vec::new(), skipped: Vec::new() }))
            }
            result => result?,
        };
        let Some(block) = block else { return Ok(None) };
        let finalized = self.history.get_header(block.header.number)?.filter(|stored| stored.header == block.header);
        let header = format_header(
            &block,
            finalized.and_then(|stored| stored.commitment),
            self.node.get_fee_account(block.header.chain),
        );
        Ok(Some(format_block(&block, header, has_full_transactions)))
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
