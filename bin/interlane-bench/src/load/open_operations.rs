//! The operations that have been sent, and are not in the record yet.

use std::collections::BTreeMap;

use alloy_primitives::Bytes;
use foldhash::HashMap;
use interlane_primitives::Hash;

use super::polling::PollLog;
use crate::record::OperationRecord;
use crate::signing::SignedTransaction;

/// An operation, and what its client still needs.
pub struct OpenOperation {
    pub record: OperationRecord,
    pub transaction: Bytes,
    /// The transaction that competes for the nonce, once the client has abandoned the operation.
    pub repair: Option<Box<SignedTransaction>>,
    pub polls: PollLog,
    /// Whether its latest status query has not ended. It sends no other, or a slow node would get more load.
    pub is_polling: bool,
}

/// Open operations by their index in the client's schedule, and by hash.
///
/// One hash table would stop the dispatcher for up to seconds whenever it grows.
pub struct OpenOperations {
    entries: BTreeMap<usize, Box<OpenOperation>>,
    /// By the hash of the operation's transaction, or of its repair. The hash's first byte selects the table.
    indexes: [HashMap<Hash, usize>; 256],
    /// The number of operations that were ever added.
    pub added_count: usize,
}

impl Default for OpenOperations {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), indexes: std::array::from_fn(|_| HashMap::default()), added_count: 0 }
    }
}

impl OpenOperations {
    /// Adds the next operation, and returns its index.
    pub fn add_operation(&mut self, record: OperationRecord, transaction: Bytes) -> usize {
        let (index, hash) = (self.added_count, record.transaction_hash);
        self.indexes[usize::from(hash[0])].insert(hash, index);
        let entry = OpenOperation { record, transaction, repair: None, polls: PollLog::default(), is_polling: false };
        self.entries.insert(index, Box::new(entry));
        self.added_count += 1;
        index
    }

    /// Notes that `repair` competes for the nonce of the operation at `index`.
    pub fn add_repair(&mut self, index: usize, repair: SignedTransaction) {
        if let Some(entry) = self.entries.get_mut(&index) {
            self.indexes[usize::from(repair.hash[0])].insert(repair.hash, index);
            entry.repair = Some(Box::new(repair));
        }
    }

    /// Returns the operation at `index`, unless it has been removed.
    pub fn get_mut(&mut self, index: usize) -> Option<&mut OpenOperation> {
        self.entries.get_mut(&index).map(Box::as_mut)
    }

    /// Returns the index of the operation whose transaction or repair has `hash`.
    pub fn find_index(&self, hash: Hash) -> Option<usize> {
        self.indexes[usize::from(hash[0])].get(&hash).copied()
    }

    /// Returns the first operation whose index is at least `min_index`, with its index.
    pub fn find_first(&mut self, min_index: usize) -> Option<(usize, &mut OpenOperation)> {
        self.entries.range_mut(min_index..).next().map(|(&index, entry)| (index, entry.as_mut()))
    }

    /// Removes and returns the operation at `index`.
    pub fn remove_operation(&mut self, index: usize) -> Option<OpenOperation> {
        let entry = self.entries.remove(&index)?;
        for hash in [entry.record.transaction_hash].into_iter().chain(entry.repair.as_ref().map(|repair| repair.hash)) {
            self.indexes[usize::from(hash[0])].remove(&hash);
        }
        Some(*entry)
    }
}
