//! The stored form of a block's receipts. It borrows from the block while encoding, so nothing is copied twice.

use std::borrow::Cow;
use std::sync::Arc;

use alloy_primitives::Log;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_execution::{
    IdentifiedMessage, Origin, Receipt, UnrecoveredTransaction, compute_issuance_hash, compute_return_hash,
    iter_prefetched_receipts,
};
use interlane_primitives::{Address, AssetIndex, ChainId, Hash, Message, MessageId, Return, ReturnReason};

use crate::error::{HistoryError, Result};
use crate::tables::{compress_encoding, decompress_value, encode_value};

const TYPICAL_RECEIPT_BYTES: usize = 384;

#[derive(BorshSerialize, BorshDeserialize)]
enum StoredOrigin<'a> {
    /// The hash is recomputed on a read, because 32 random bytes would add a fifth to a stored transfer.
    Transaction {
        sender: Address,
        raw: Cow<'a, [u8]>,
    },
    Message {
        id: MessageId,
        message: Cow<'a, Message>,
        return_reason: Option<ReturnReason>,
    },
    Return {
        destination: ChainId,
        index: u64,
        entry: Cow<'a, Return>,
    },
    Issuance(AssetIndex),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredLog<'a> {
    pub address: Address,
    pub topics: Cow<'a, [Hash]>,
    pub data: Cow<'a, [u8]>,
}

impl From<StoredLog<'_>> for Log {
    fn from(log: StoredLog) -> Self {
        Self::new_unchecked(log.address, log.topics.into_owned(), log.data.into_owned().into())
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredReceipt<'a> {
    origin: StoredOrigin<'a>,
    is_success: bool,
    gas_used: u64,
    logs: Vec<StoredLog<'a>>,
    revert_data: Cow<'a, [u8]>,
    sent_messages: Vec<(MessageId, Cow<'a, Message>)>,
}

impl<'a> From<&'a Receipt> for StoredReceipt<'a> {
    fn from(receipt: &'a Receipt) -> Self {
        let origin = match receipt.origin {
            Origin::Transaction(ref transaction) => {
                StoredOrigin::Transaction { sender: transaction.sender, raw: Cow::Borrowed(&transaction.raw) }
            }
            Origin::Message { id, ref message, return_reason } => {
                StoredOrigin::Message { id, message: Cow::Borrowed(message), return_reason }
            }
            Origin::Return { destination, index, ref entry } => {
                StoredOrigin::Return { destination, index, entry: Cow::Borrowed(entry) }
            }
            Origin::Issuance(asset) => StoredOrigin::Issuance(asset),
        };
        let borrow_log = |log: &'a Log| StoredLog {
            address: log.address,
            topics: Cow::Borrowed(log.topics()),
            data: Cow::Borrowed(&log.data.data),
        };
        Self {
            origin,
            is_success: receipt.is_success,
            gas_used: receipt.gas_used,
            logs: receipt.logs.iter().map(borrow_log).collect(),
            revert_data: Cow::Borrowed(&receipt.revert_data),
            sent_messages: receipt.sent_messages.iter().map(|sent| (sent.id, Cow::Borrowed(&sent.message))).collect(),
        }
    }
}

impl StoredReceipt<'_> {
    fn into_receipt(self, chain: ChainId) -> Result<Receipt> {
        let (hash, origin) = match self.origin {
            StoredOrigin::Transaction { sender, raw } => {
                let transaction = UnrecoveredTransaction::decode(raw.into_owned().into(), chain)
                    .map_err(|error| HistoryError::Corrupt(error.to_string()))?
                    .with_sender(sender);
                (transaction.hash, Origin::Transaction(Arc::new(transaction)))
            }
            StoredOrigin::Message { id, message, return_reason } => {
                (id, Origin::Message { id, message: Box::new(message.into_owned()), return_reason })
            }
            StoredOrigin::Return { destination, index, entry } => {
                let entry = Box::new(entry.into_owned());
                (compute_return_hash(entry.message_id), Origin::Return { destination, index, entry })
            }
            StoredOrigin::Issuance(asset) => (compute_issuance_hash(asset), Origin::Issuance(asset)),
        };

        let restore_message =
            |(id, message): (_, Cow<Message>)| IdentifiedMessage { id, message: message.into_owned() };
        Ok(Receipt {
            hash,
            origin,
            is_success: self.is_success,
            gas_used: self.gas_used,
            logs: self.logs.into_iter().map(Log::from).collect(),
            revert_data: self.revert_data.into_owned().into(),
            sent_messages: self.sent_messages.into_iter().map(restore_message).collect(),
        })
    }
}

/// Returns the record of a block with `receipts`.
pub fn encode_receipts(receipts: &[Receipt]) -> Vec<u8> {
    // The encoding of a vector, in one pass over receipts that have left the CPU's cache.
    let mut bytes = encode_value(&u32::try_from(receipts.len()).expect("a header counts its receipts in 32 bits"));
    bytes.reserve(receipts.len() * TYPICAL_RECEIPT_BYTES);
    for receipt in iter_prefetched_receipts(receipts) {
        StoredReceipt::from(receipt).serialize(&mut bytes).expect("writing to a vector cannot fail");
    }
    compress_encoding(&bytes)
}

pub(crate) fn decode_receipts(record: &[u8], chain: ChainId) -> Result<Vec<Receipt>> {
    decompress_value::<Vec<StoredReceipt>>(record)?.into_iter().map(|stored| stored.into_receipt(chain)).collect()
}

/// Returns the size that the untrusted `record` claims to have once it is decompressed.
pub(crate) fn read_decoded_size(record: &[u8]) -> u64 {
    lz4_flex::block::uncompressed_size(record).map_or(0, |(size, _)| size as u64)
}

/// Returns roughly the bytes of memory that `receipts` occupy.
pub(crate) fn estimate_memory_bytes(receipts: &[Receipt]) -> u64 {
    const OBJECT_BYTES: usize = 256;
    let estimate_receipt = |receipt: &Receipt| {
        let origin_bytes = match &receipt.origin {
            Origin::Transaction(transaction) => 2 * transaction.raw.len(),
            Origin::Message { message, .. } => message.payload.len(),
            Origin::Return { .. } | Origin::Issuance(_) => 0,
        };
        let log_bytes = receipt.logs.iter().map(|log| log.data.data.len());
        let payload_bytes = receipt.sent_messages.iter().map(|sent| sent.message.payload.len());
        let parts = [origin_bytes, receipt.revert_data.len()].into_iter().chain(log_bytes).chain(payload_bytes);
        parts.map(|bytes| OBJECT_BYTES + bytes).sum::<usize>()
    };
    (OBJECT_BYTES + receipts.iter().map(estimate_receipt).sum::<usize>()) as u64
}
