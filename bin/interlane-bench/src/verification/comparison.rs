//! Compares the replayed blocks with what clients were told. It holds only the part of the record that is near the replay.

use std::collections::BTreeMap;

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use interlane_execution::{ChainBlock, Origin};
use interlane_primitives::{Address, ChainId, ChainIndex, Hash, MessageId, ReturnReason};

use crate::record::{
    BlockRecord, DeliveryOutcome, Invariant, OperationRecord, Receipt, RecordChunk, RecordFile, Violations,
};
use crate::signing::Signer;

/// Tells when the replay needs each chunk of the record: before the first block that the chunk makes a claim about.
#[derive(Default)]
pub(super) struct RecordIndex {
    /// What makes no claim about a block: the operations without a receipt, and the invalid transactions.
    pub unclaimed: RecordChunk,
    pub last_blocks: HashMap<ChainIndex, BlockRecord>,
    pub operation_count: usize,
    /// By chain and block number.
    chunk_indexes: BTreeMap<(ChainId, u64), Vec<usize>>,
    /// By chunk index.
    is_loaded: Vec<bool>,
}

impl RecordIndex {
    /// Adds the next chunk of the record.
    pub fn add_chunk(&mut self, chunk: RecordChunk, signer: &Signer) {
        let receipts =
            chunk.operations.iter().filter_map(|entry| Some((entry.operation.source, entry.receipt?.block_number)));
        let blocks = chunk.blocks.iter().map(|block| (block.chain, block.number));
        let claims = chunk.finality_claims.iter().map(|claim| (claim.chain, claim.number));
        let mut first_numbers = HashMap::default();
        for (chain, number) in receipts.chain(blocks).chain(claims) {
            first_numbers.entry(chain).and_modify(|first| *first = number.min(*first)).or_insert(number);
        }
        for (chain, number) in first_numbers {
            self.chunk_indexes.entry((signer.get_chain_id(chain), number)).or_default().push(self.is_loaded.len());
        }
        self.is_loaded.push(false);
        for block in chunk.blocks {
            let last_block = self.last_blocks.entry(block.chain).or_insert(block);
            *last_block = std::cmp::max_by_key(*last_block, block, |block| block.number);
        }
        self.operation_count += chunk.operations.len();
        self.unclaimed.operations.extend(chunk.operations.into_iter().filter(|entry| entry.receipt.is_none()));
        self.unclaimed.invalid_hashes.extend(chunk.invalid_hashes);
    }

    /// Returns the chunks that the replay first needs for `block`. If that is absent, returns all that it has not needed.
    pub fn take_chunk_indexes(&mut self, block: Option<(ChainId, u64)>) -> Vec<usize> {
        let mut indexes = match block {
            Some(block) => self.chunk_indexes.remove(&block).unwrap_or_default(),
            None => (0..self.is_loaded.len()).collect(),
        };
        indexes.retain(|&index| !std::mem::replace(&mut self.is_loaded[index], true));
        indexes
    }

    /// Returns the chunk at `chunk_index` of `record`, without the operations that are in `unclaimed`.
    pub fn read_claims(record: &RecordFile, chunk_index: usize) -> Result<RecordChunk> {
        let mut chunk = record.read_chunk(chunk_index)?;
        chunk.operations.retain(|entry| entry.receipt.is_some());
        Ok(chunk)
    }
}

/// What clients were told. Entries are removed as the replay confirms them.
#[derive(Default)]
pub(super) struct RecordComparison {
    /// By transaction hash.
    unconfirmed_receipts: HashMap<Hash, Option<Receipt>>,
    invalid_hashes: HashSet<Hash>,
    unconfirmed_blocks: HashMap<(ChainId, u64), Hash>,
    unconfirmed_deliveries: HashMap<MessageId, DeliveryOutcome>,
    unconfirmed_returns: HashSet<MessageId>,
    /// By chain and sender.
    last_nonces: HashMap<(ChainId, Address), u64>,
    pub unreported_operation_count: u64,
    pub violations: Violations,
}

impl RecordComparison {
    /// Adds the claims of `chunk`, which must precede the blocks that they are about.
    pub fn add_chunk(&mut self, chunk: &RecordChunk, signer: &Signer) {
        for OperationRecord { transaction_hash, receipt, messages, .. } in &chunk.operations {
            self.unconfirmed_receipts.insert(*transaction_hash, *receipt);
            for message in messages {
                self.unconfirmed_deliveries.extend(message.delivery.map(|delivery| (message.id, delivery.outcome)));
                self.unconfirmed_returns.extend(message.return_time_us.map(|_| message.id));
            }
        }
        self.invalid_hashes.extend(&chunk.invalid_hashes);
        for &BlockRecord { chain, number, hash } in &chunk.blocks {
            let chain = signer.get_chain_id(chain);
            if let Some(other) = self.unconfirmed_blocks.insert((chain, number), hash).filter(|&other| other != hash) {
                let description = format!("block {number} of chain {chain} was reported as {other} and as {hash}");
                self.violations.add(Invariant::FinalResultsPersist, description);
            }
        }
    }

    pub fn compare_block(&mut self, block: &ChainBlock) {
        let (chain, number) = (block.header.chain, block.header.number);
        let reported_hash = self.unconfirmed_blocks.remove(&(chain, number));
        self.compare_result(format_args!("block {number} of chain {chain}"), reported_hash, block.hash);
        for receipt in &block.receipts {
            match &receipt.origin {
                Origin::Transaction(transaction) => {
                    self.check_nonce(receipt.hash, chain, transaction.sender, transaction.nonce);
                    self.compare_transaction(receipt.hash, number, receipt.is_success, receipt.gas_used)
                }
                Origin::Message { id, return_reason, .. } => {
                    let outcome = match return_reason {
                        None => DeliveryOutcome::Executed,
                        Some(ReturnReason::Reverted) => DeliveryOutcome::Reverted,
                        Some(ReturnReason::Expired) => DeliveryOutcome::Expired,
                    };
                    let reported_outcome = self.unconfirmed_deliveries.remove(id);
                    self.compare_result(format_args!("message {id}"), reported_outcome, outcome);
                }
                Origin::Return { entry, .. } => drop(self.unconfirmed_returns.remove(&entry.message_id)),
                Origin::Issuance(_) => {}
            }
        }
    }

    /// Checks that the transaction with `hash` is not a repeat, which would have a used nonce.
    pub fn check_nonce(&mut self, hash: Hash, chain: ChainId, sender: Address, nonce: u64) {
        if let Some(last_nonce) = self.last_nonces.insert((chain, sender), nonce).filter(|&last| last >= nonce) {
            let description = format!("transaction {hash} executed with nonce {nonce}, after nonce {last_nonce}");
            self.violations.add(Invariant::InvalidSubmissionsMoveNoFunds, description);
        }
    }

    pub fn compare_transaction(&mut self, hash: Hash, block_number: u64, is_success: bool, gas_used: u64) {
        let Some(receipt) = self.unconfirmed_receipts.remove(&hash) else {
            if is_success && self.invalid_hashes.contains(&hash) {
                self.violations
                    .add(Invariant::InvalidSubmissionsMoveNoFunds, format!("invalid transaction {hash} succeeded"));
            }
            return;
        };
        let reported = receipt.map(|receipt| (receipt.block_number, receipt.is_success, u64::from(receipt.gas_used)));
        self.unreported_operation_count += u64::from(reported.is_none());
        self.compare_result(format_args!("transaction {hash}"), reported, (block_number, is_success, gas_used));
    }

    /// Reports everything that a client saw as final and the whole replay did not contain.
    pub fn check_nothing_lost(&mut self) {
        let receipts = self.unconfirmed_receipts.iter().filter(|(_, receipt)| receipt.is_some());
        let operations = receipts.map(|(hash, _)| format!("transaction {hash}"));
        let blocks = self.unconfirmed_blocks.keys().map(|(chain, number)| format!("block {number} of chain {chain}"));
        let deliveries = self.unconfirmed_deliveries.keys().map(|id| format!("the outcome of message {id}"));
        let returns = self.unconfirmed_returns.iter().map(|id| format!("the return of message {id}"));
        for subject in blocks.chain(operations).chain(deliveries).chain(returns) {
            self.violations
                .add(Invariant::FinalResultsPersist, format!("{subject} was reported as final and is not in the log"));
        }
    }

    fn compare_result<T: PartialEq + std::fmt::Debug>(
        &mut self,
        subject: std::fmt::Arguments,
        reported: Option<T>,
        replayed: T,
    ) {
        if let Some(reported) = reported.filter(|reported| *reported != replayed) {
            self.violations.add(
                Invariant::FinalResultsPersist,
                format!("{subject} was reported as {reported:?}, and replays as {replayed:?}"),
            );
        }
    }
}
