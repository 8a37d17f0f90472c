//! Resolves block tags, numbers and hashes to blocks and states.

use std::sync::Arc;
use std::time::Duration;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::Log;
use alloy_rpc_types_eth::{BlockTransactions, Header};
use interlane_execution::{BlockHeader, ChainBlock, ChainState};
use interlane_rpc_types::ErrorCode;

use super::format::{Block, format_block, format_header_with_logs};
use crate::caller::Caller;
use crate::chain::Chain;
use crate::error::{Result, RpcError};
use crate::size::{HASH_BYTES, estimate_transaction_bytes, reserve_block_answer};
use crate::view::View;

/// How long a read waits for a speculative block, which another node may already have announced as final.
const FINALIZATION_TIMEOUT: Duration = Duration::from_secs(1);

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
                reserve_block_answer(self.config(), caller, byte_count)?;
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
        let view = self.get_view()?;
        let number = match id.unwrap_or_default() {
            BlockId::Number(BlockNumberOrTag::Pending) => return Ok(view.handle.get_pending_state()?),
            BlockId::Number(tag) => Some(view.resolve_number(tag)),
            id => self.query(move |view| view.find_block(id)).await?.map(|block| block.header.number),
        };
        let describe_absence = || RpcError::new(ErrorCode::NotFound, "header not found");
        let (number, mut latest) = (number.ok_or_else(describe_absence)?, view.state);
        if number > latest.header().number && number <= view.handle.get_pending_state()?.header().number {
            let deadline = Caller::get_current().received_at + FINALIZATION_TIMEOUT;
            tokio::time::timeout_at(deadline, self.wait_for_block(number)).await.ok();
            latest = view.handle.get_finalized_state()?;
        }
        match latest.header().number {
            latest_number if number == latest_number => Ok(latest),
            latest_number if number > latest_number => Err(describe_absence()),
            latest_number => {
                self.query(move |view| Ok(view.handle.find_recent_state(number))).await?.ok_or_else(|| {
                    let retention_ms = self.config().state_retention_ms;
                    let message = format!(
                        "historical state of block {number} is not available; the latest is {latest_number}, and a \
                     replaced state is kept for state_retention_ms = {retention_ms}"
                    );
                    RpcError::new(ErrorCode::PrunedHistory, message)
                })
            }
        }
    }
}
