//! What remains of a chain's newest block when its receipts are pruned, or skipped by a snapshot.
//!
//! Wallets read the newest block before each send, and an idle chain makes no later one. So a node always has the
//! fields that the block's `receipts_root` covers, which it can take from an untrusted peer.

use std::io;

use alloy_primitives::Log;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_execution::{BlockHeader, Receipt, compute_receipt_leaf, list_receipt_leaves};
use interlane_merkle::compute_list_root;
use interlane_primitives::{ChainId, Hash, codec};
use interlane_runtime::WriteBatch;

use crate::block_codec::StoredLog;
use crate::error::Result;
use crate::tables::{Metadata, Tables, encode_value, read_value};

#[derive(BorshSerialize, BorshDeserialize)]
struct HashedReceipt {
    hash: Hash,
    is_success: bool,
    gas_used: u64,
    logs: Vec<StoredLog<'static>>,
}

impl HashedReceipt {
    fn list_logs(&self) -> Vec<Log> {
        self.logs.iter().cloned().map(Log::from).collect()
    }
}

/// The hash, result and logs of each receipt of one block.
#[derive(Default)]
pub struct HashedReceipts {
    receipts: Vec<HashedReceipt>,
    /// Present from rules version 4 on.
    details_leaf: Option<Hash>,
}

/// Set in the encoded length of the receipts if the details leaf follows them. Earlier releases encoded only the vector.
const DETAILS_FLAG: u32 = 1 << 31;

impl BorshSerialize for HashedReceipts {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.receipts.len() as u32 | self.details_leaf.map_or(0, |_| DETAILS_FLAG)).serialize(writer)?;
        self.receipts.iter().try_for_each(|receipt| receipt.serialize(writer))?;
        self.details_leaf.iter().try_for_each(|leaf| leaf.serialize(writer))
    }
}

impl BorshDeserialize for HashedReceipts {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::deserialize_reader(reader)?;
        let receipts = (0..length & !DETAILS_FLAG).map(|_| HashedReceipt::deserialize_reader(reader));
        let receipts = receipts.collect::<io::Result<_>>()?;
        let details_leaf = (length & DETAILS_FLAG != 0).then(|| Hash::deserialize_reader(reader)).transpose()?;
        Ok(Self { receipts, details_leaf })
    }
}

fn build_key(chain: ChainId) -> Vec<u8> {
    Metadata::HashedReceipts.build_key(&codec::encode(&chain))
}

impl HashedReceipts {
    pub(crate) fn new(header: &BlockHeader, receipts: &[Receipt]) -> Self {
        let copy_log = |log: &Log| StoredLog {
            address: log.address,
            topics: log.topics().to_vec().into(),
            data: log.data.data.to_vec().into(),
        };
        let copy_receipt = |&Receipt { hash, is_success, gas_used, ref logs, .. }: &Receipt| HashedReceipt {
            hash,
            is_success,
            gas_used,
            logs: logs.iter().map(copy_log).collect(),
        };
        let details_leaf = list_receipt_leaves(header, receipts).get(receipts.len()).copied();
        Self { receipts: receipts.iter().map(copy_receipt).collect(), details_leaf }
    }

    /// Returns whether these are the receipts of the block with `header`.
    pub fn matches_header(&self, header: &BlockHeader) -> bool {
        let compute_leaf = |receipt: &HashedReceipt| {
            compute_receipt_leaf(receipt.hash, receipt.is_success, receipt.gas_used, &receipt.list_logs())
        };
        let leaves = Vec::from_iter(self.receipts.iter().map(compute_leaf).chain(self.details_leaf));
        // The last receipt's leaf could otherwise pass for the details leaf.
        self.receipts.len() == header.receipt_count as usize && compute_list_root(&leaves) == header.receipts_root
    }

    /// Returns the hash of each receipt's transaction.
    pub fn list_hashes(&self) -> Vec<Hash> {
        self.receipts.iter().map(|receipt| receipt.hash).collect()
    }

    /// Returns the logs of the block.
    pub fn list_logs(&self) -> Vec<Log> {
        self.receipts.iter().flat_map(HashedReceipt::list_logs).collect()
    }

    /// Returns the stored receipts of `chain`, if they belong to block `number`.
    pub(crate) fn read(tables: &Tables, chain: ChainId, number: u64) -> Result<Option<Self>> {
        let stored: Option<(u64, Self)> = read_value(&tables.metadata, build_key(chain))?;
        Ok(stored.and_then(|(stored_number, receipts)| (stored_number == number).then_some(receipts)))
    }

    /// Returns the number of the block whose receipts are stored for `chain`.
    pub(crate) fn read_number(tables: &Tables, chain: ChainId) -> Result<Option<u64>> {
        Ok(read_value::<(u64, Self)>(&tables.metadata, build_key(chain))?.map(|(number, _)| number))
    }

    /// Replaces the stored receipts of `chain` by these, which belong to block `number`.
    pub(crate) fn write(&self, tables: &Tables, chain: ChainId, number: u64, batch: &mut WriteBatch) {
        batch.insert(&tables.metadata, build_key(chain), encode_value(&(number, self)));
    }
}
