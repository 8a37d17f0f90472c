//! Blocks and receipts: what execution reports.

use std::io;
use std::sync::Arc;

use alloy_primitives::Log;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_merkle::compute_list_root;
use interlane_primitives::{
    Address, AssetIndex, BlockRef, Bytes, ChainId, DrainTime, Hash, Hashable, InputCursor, LOWEST_BASE_FEE, Message,
    MessageId, Return, ReturnReason, hash_value, implement_extended_borsh, prefetch_memory,
};

use crate::{Transaction, TransactionError};

/// Revert data that a receipt keeps.
pub const MAX_REVERT_DATA_BYTES: usize = 1024;
const PREFETCHED_RECEIPT_COUNT: usize = 32;

/// The header of a rollup or ledger block.
///
/// It has no state root, so that the next block never waits for the trie. The commitment binds both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockHeader {
    pub chain: ChainId,
    pub number: u64,
    pub parent_hash: Hash,
    pub timestamp_ms: u64,
    pub anchor: BlockRef,
    pub input_hash: Hash,
    /// How many assets the anchor's header counts. 0 in block 0.
    pub asset_count: u16,
    /// The list root over [`list_receipt_leaves`].
    pub receipts_root: Hash,
    pub receipt_count: u32,
    pub gas_used: u64,
    /// Absent under rules version 1.
    pub fees: Option<BlockFees>,
}

// A chain id can have its top bit set, so `number` flags `fees`.
implement_extended_borsh! {
    BlockHeader {
        [chain] number, parent_hash, timestamp_ms, anchor, input_hash, asset_count, receipts_root, receipt_count, gas_used
    }
    extension: fees
}

/// A block's price, and what the next block's price follows from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockFees {
    pub base_fee: u64,
    /// After the block.
    pub drain_time: DrainTime,
}

impl Hashable for BlockHeader {
    const DOMAIN: &'static str = "chain-block";

    /// The hash of block 0 is the seed of the input hash.
    fn compute_hash(&self) -> Hash {
        if self.number == 0 { self.input_hash } else { hash_value(Self::DOMAIN, self) }
    }
}

impl BlockHeader {
    /// Returns the lowest gas price in this block.
    pub fn base_fee(&self) -> u64 {
        self.fees.map_or(LOWEST_BASE_FEE, |fees| fees.base_fee)
    }

    /// Returns the chain's drain time after this block.
    pub fn drain_time(&self) -> DrainTime {
        self.fees.map(|fees| fees.drain_time).unwrap_or_default()
    }

    /// Returns the end of the chain's input after this block.
    pub fn input_cursor(&self) -> InputCursor {
        InputCursor { number: self.number, hash: self.input_hash, timestamp_ms: self.timestamp_ms, anchor: self.anchor }
    }
}

/// An executed block of a rollup or of the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainBlock {
    pub header: BlockHeader,
    pub hash: Hash,
    /// One for each issuance, executed transaction, consumed message and consumed return.
    pub receipts: Vec<Receipt>,
    /// Correctly signed transactions of the input that had no effect.
    pub skipped: Vec<SkippedTransaction>,
}

/// A transaction that was ordered but could not run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SkippedTransaction {
    pub transaction: Arc<Transaction>,
    pub error: TransactionError,
}

/// A message with its id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdentifiedMessage {
    pub id: MessageId,
    pub message: Message,
}

/// What a receipt is for. Ethereum RPC shows all but the first as transactions from the gateway.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origin {
    Transaction(Arc<Transaction>),
    /// A consumed message. `return_reason` is absent if it executed.
    Message {
        id: MessageId,
        message: Box<Message>,
        return_reason: Option<ReturnReason>,
    },
    /// A consumed return, at `index` in the queue of the message's `destination`.
    Return {
        destination: ChainId,
        index: u64,
        entry: Box<Return>,
    },
    /// The ledger's credit of an added asset's supply to its issuer.
    Issuance(AssetIndex),
}

/// The result of one transaction, message, return or issuance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The transaction's hash, the message's id, or the result of [`compute_return_hash`] or [`compute_issuance_hash`].
    pub hash: Hash,
    pub origin: Origin,
    /// Always true for a return, even if its callback failed.
    pub is_success: bool,
    pub gas_used: u64,
    pub logs: Vec<Log>,
    /// The start of a failed call's output. A halt, such as running out of gas, is given as an `Error(string)`.
    pub revert_data: Bytes,
    /// The messages that were queued, in the order of their `MessageQueued` logs.
    pub sent_messages: Vec<IdentifiedMessage>,
}

impl Receipt {
    /// Returns the receipt's leaf under [`BlockHeader::receipts_root`].
    pub fn compute_leaf(&self) -> Hash {
        compute_receipt_leaf(self.hash, self.is_success, self.gas_used, &self.logs)
    }

    /// Returns the address that a creation transaction deploys to.
    pub fn get_contract_address(&self) -> Option<Address> {
        match &self.origin {
            Origin::Transaction(transaction) if transaction.to.is_none() => {
                Some(transaction.sender.create(transaction.nonce))
            }
            _ => None,
        }
    }
}

/// Iterates over `receipts`, and loads the memory that each points to ahead of its use.
pub fn iter_prefetched_receipts(receipts: &[Receipt]) -> impl Iterator<Item = &Receipt> {
    receipts.chunks(PREFETCHED_RECEIPT_COUNT).flat_map(|receipts| {
        let transactions = receipts.iter().filter_map(|receipt| match &receipt.origin {
            Origin::Transaction(transaction) => Some(&**transaction),
            _ => None,
        });
        transactions.clone().for_each(prefetch_memory);
        receipts.iter().for_each(|receipt| prefetch_memory(&receipt.logs[..]));
        transactions.for_each(|transaction| prefetch_memory(&transaction.raw[..]));
        for log in receipts.iter().filter_map(|receipt| receipt.logs.first()) {
            prefetch_memory(log.topics());
            prefetch_memory(&log.data.data[..]);
        }
        receipts
    })
}

/// Returns the hash of the receipt with which the source pays back message `message_id`.
pub fn compute_return_hash(message_id: MessageId) -> Hash {
    hash_value("return-receipt", &message_id)
}

/// Returns the hash of the receipt with which the ledger issues `asset`.
pub fn compute_issuance_hash(asset: AssetIndex) -> Hash {
    hash_value("issuance-receipt", &asset)
}

/// Returns the leaf of a receipt with these fields. A log is encoded as address, topics and data.
pub fn compute_receipt_leaf(hash: Hash, is_success: bool, gas_used: u64, logs: &[Log]) -> Hash {
    let logs: Vec<_> = logs.iter().map(|log| (&log.address, log.topics(), &log.data.data[..])).collect();
    hash_value("receipt", &(hash, is_success, gas_used, logs))
}

/// The fields of a block's receipts that their own leaves omit. A transaction's hash covers its bytes.
struct ReceiptDetails<'a>(&'a [Receipt]);

impl BorshSerialize for ReceiptDetails<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        for receipt in self.0 {
            match &receipt.origin {
                Origin::Transaction(transaction) => (0_u8, transaction.sender).serialize(writer),
                Origin::Message { message, return_reason, .. } => (1_u8, message, return_reason).serialize(writer),
                Origin::Return { destination, index, entry } => (2_u8, destination, index, entry).serialize(writer),
                Origin::Issuance(asset) => (3_u8, asset).serialize(writer),
            }?;
            (&receipt.revert_data[..], receipt.sent_messages.len() as u32).serialize(writer)?;
            receipt.sent_messages.iter().try_for_each(|sent| (sent.id, &sent.message).serialize(writer))?;
        }
        Ok(())
    }
}

/// Returns the hash of every field of `receipts` that [`Receipt::compute_leaf`] omits.
pub fn compute_details_leaf(receipts: &[Receipt]) -> Hash {
    hash_value("receipt-details", &ReceiptDetails(receipts))
}

/// Returns the leaf of each of `receipts`, followed by [`compute_details_leaf`] if `header` commits to that. It does so
/// from rules version 4 on, unless the block has no receipts.
pub fn list_receipt_leaves(header: &BlockHeader, receipts: &[Receipt]) -> Vec<Hash> {
    let mut leaves = Vec::from_iter(receipts.iter().map(Receipt::compute_leaf).chain([compute_details_leaf(receipts)]));
    if compute_list_root(&leaves) != header.receipts_root {
        leaves.pop();
    }
    leaves
}
