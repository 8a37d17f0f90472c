//! What remains of a chain's newest block when its receipts are pruned, or skipped by a snapshot.
//!
//! Wallets read the newest block before each send, and an idle chain makes no later one. So a node always has the
//! fields that the block's `receipts_root` covers, which it can take from an untrusted peer.

use alloy_primitives::Log;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_execution::{Receipt, compute_receipt_leaf};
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
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct HashedReceipts(Vec<HashedReceipt>);

fn build_key(chain: ChainId) -> Vec<u8> {
    Metadata::HashedReceipts.build_key(&codec::encode(&chain))
}

impl HashedReceipts {
    pub(crate) fn new(receipts: &[Receipt]) -> Self {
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
        Self(receipts.iter().map(copy_receipt).collect())
    }

    /// Returns the `receipts_root` of the block that has these receipts.
    pub fn compute_root(&self) -> Hash {
        let compute_leaf = |receipt: &HashedReceipt| {
            compute_receipt_leaf(receipt.hash, receipt.is_success, receipt.gas_used, &receipt.list_logs())
        };
        compute_list_root(&Vec::from_iter(self.0.iter().map(compute_leaf)))
    }

    /// Returns the hash of each receipt's transaction.
    pub fn list_hashes(&self) -> Vec<Hash> {
        self.0.iter().map(|receipt| receipt.hash).collect()
    }

    /// Returns the logs of the block.
    pub fn list_logs(&self) -> Vec<Log> {
        self.0.iter().flat_map(HashedReceipt::list_logs).collect()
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
