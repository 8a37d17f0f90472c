//! Upper estimates of JSON sizes, by which an answer is refused or split before it is built.

use alloy_primitives::Log;
use interlane_execution::{ChainBlock, Origin, Receipt};
use jsonrpsee::types::ErrorObjectOwned;
use jsonrpsee::types::error::OVERSIZED_RESPONSE_CODE;

use crate::Config;
use crate::caller::Caller;
use crate::error::{Result, RpcError};

/// A hash or topic in a list.
pub(crate) const HASH_BYTES: usize = 69;
/// The members of each object, apart from its variable-length ones.
const LOG_BYTES: usize = 420;
const RECEIPT_BYTES: usize = 1200;
const TRANSACTION_BYTES: usize = 900;

pub(crate) fn estimate_log_bytes(log: &Log) -> usize {
    LOG_BYTES + HASH_BYTES * log.topics().len() + 2 * log.data.data.len()
}

pub(crate) fn estimate_receipt_bytes(receipt: &Receipt) -> usize {
    RECEIPT_BYTES + receipt.logs.iter().map(estimate_log_bytes).sum::<usize>()
}

pub(crate) fn estimate_transaction_bytes(receipt: &Receipt) -> usize {
    let variable_bytes = match &receipt.origin {
        Origin::Transaction(transaction) => {
            let access_hashes = transaction.access_list.iter().map(|item| 2 + item.storage_keys.len());
            2 * transaction.input.len() + HASH_BYTES * access_hashes.sum::<usize>()
        }
        Origin::Message { message, .. } => 2 * message.payload.len(),
        Origin::Return { .. } | Origin::Issuance(_) => 0,
    };
    TRANSACTION_BYTES + variable_bytes
}

/// Returns the size of the transactions and receipts of `block`, which exceeds its size in memory.
pub(crate) fn estimate_block_bytes(block: &ChainBlock) -> usize {
    block.receipts.iter().map(|receipt| estimate_transaction_bytes(receipt) + estimate_receipt_bytes(receipt)).sum()
}

/// `remedy` says how to get the same data in parts.
pub(crate) fn describe_oversized_response(config: &Config, subject: &str, remedy: &str) -> RpcError {
    let message = format!("{subject} exceed max_response_bytes = {}; {remedy}", config.max_response_bytes);
    ErrorObjectOwned::owned(OVERSIZED_RESPONSE_CODE, message, None::<()>).into()
}

/// Reserves the memory of an answer that lists the `byte_count` bytes of a block's transactions or receipts.
pub(crate) fn reserve_block_response(config: &Config, caller: &Caller, byte_count: usize) -> Result<()> {
    if byte_count > config.max_response_bytes as usize {
        let remedy = "list the block's transaction hashes, or use their indexes, and ask for each by itself";
        return Err(describe_oversized_response(config, "the block's transactions or receipts", remedy));
    }
    caller.reserve_response(byte_count)
}
