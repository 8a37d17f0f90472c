//! Matches finalized blocks with the operations that a client sent. Free of I/O.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use interlane_primitives::{ChainId, ChainIndex, Hash, MessageId};
use interlane_rpc_types::{BlockOutcomes, MessageEvent, Status, TransactionOutcome};

use super::open_operations::OpenOperations;
use crate::record::{
    BlockRecord, ClientTotals, DeliveryOutcome, DeliveryRecord, FinalityClaim, Invariant, MessageRecord, Receipt,
    RecordChunk,
};
use crate::report::statistics::Histogram;
use crate::schedule::Operation;

/// The newest blocks of a chain, with which a second report is compared at once. The audit compares an older one.
const MAX_RECENT_BLOCKS: usize = 4096;

/// The events of one message. Its source and destination report independently, so they arrive in any order.
#[derive(Default)]
struct MessageTrace {
    nonce: u64,
    cause: Option<Hash>,
    delivery: Option<DeliveryRecord>,
    return_time_us: Option<i64>,
    returned_outcome: Option<DeliveryOutcome>,
    operation_index: Option<usize>,
}

#[derive(Default)]
struct ChainProgress {
    block_hashes: BTreeMap<u64, Hash>,
    next_delivery_nonces: HashMap<ChainId, u64>,
    last_finalized_operation: Option<Operation>,
}

/// Builds the record from finalized blocks.
#[derive(Default)]
pub struct Tracker {
    pub operations: OpenOperations,
    /// The part of the record that has not been written.
    pub chunk: RecordChunk,
    pub totals: ClientTotals,
    /// Operations with a final outcome, or whose nonce was used by a repair.
    pub resolved_count: usize,
    /// When each of those was resolved, and its index, until the caller removes it.
    pub resolutions: VecDeque<(i64, usize)>,
    pub finalized_count: usize,
    /// Latencies of the single-hop operations that were resolved since the caller last emptied it.
    pub recent_cross_latencies_ms: Histogram,
    /// Those of all clients. A hash table would stop the dispatcher for up to seconds whenever it grows.
    messages: BTreeMap<MessageId, MessageTrace>,
    /// When each of them was first reported.
    message_times_us: VecDeque<(i64, MessageId)>,
    /// By the hash of the transaction, or the id of the message, that sent them.
    caused_messages: BTreeMap<Hash, MessageId>,
    chains: HashMap<ChainIndex, ChainProgress>,
}

impl Tracker {
    /// Drops the messages that were first reported before `now_us` and before any open operation was sent.
    pub fn drop_old_messages(&mut self, now_us: i64) {
        let end_us = self.operations.find_first(0).map_or(now_us, |(_, entry)| entry.record.operation.time_us);
        while let Some((_, id)) = self.message_times_us.pop_front_if(|(time_us, _)| *time_us < end_us) {
            if let Some(cause) = self.messages.remove(&id).and_then(|trace| trace.cause) {
                self.caused_messages.remove(&cause);
            }
        }
    }

    /// Notes that a node returned `hash` for the transaction of the operation at `operation_index`.
    pub fn apply_admission(&mut self, operation_index: usize, hash: Hash) {
        let Some(entry) = self.operations.get_mut(operation_index).map(|entry| &mut entry.record) else { return };
        entry.is_admitted = true;
        if hash != entry.transaction_hash {
            let description = format!("transaction {} was admitted as {hash}", entry.transaction_hash);
            self.totals.violations.add(Invariant::FinalResultsPersist, description);
        }
    }

    /// Returns the newest operation that is finalized on `chain`.
    pub fn get_last_finalized(&self, chain: ChainIndex) -> Option<&Operation> {
        self.chains.get(&chain)?.last_finalized_operation.as_ref()
    }

    /// Applies a block that the client received at `time_us`. A repeated block is only compared with the first.
    pub fn apply_block(&mut self, chain: ChainIndex, time_us: i64, block: &BlockOutcomes) {
        let BlockOutcomes { number, hash, .. } = *block;
        let block_hashes = &mut self.chains.entry(chain).or_default().block_hashes;
        if let Some(first_hash) = block_hashes.insert(number, hash) {
            if first_hash != hash {
                let description = format!("block {number} of chain {chain} was reported as {first_hash} and as {hash}");
                self.totals.violations.add(Invariant::FinalResultsPersist, description);
            }
            return;
        }
        self.chunk.blocks.push(BlockRecord { chain, number, hash });
        if block_hashes.len() > MAX_RECENT_BLOCKS && block_hashes.pop_first() == Some((number, hash)) {
            return;
        }
        self.chunk.finality_claims.push(FinalityClaim { chain, number, time_us });
        block.transactions.iter().for_each(|outcome| self.apply_transaction(time_us, block, outcome));
        block.messages.iter().for_each(|event| self.apply_message_event(chain, time_us, block, event));
    }

    fn apply_transaction(&mut self, time_us: i64, block: &BlockOutcomes, outcome: &TransactionOutcome) {
        let Some(operation_index) = self.operations.find_index(outcome.hash) else { return };
        let Some(entry) = self.operations.get_mut(operation_index).map(|entry| &mut entry.record) else { return };
        if entry.receipt.is_some() || entry.repair_gas_used.is_some() {
            let description = format!("the nonce of transaction {} was used twice", outcome.hash);
            return self.totals.violations.add(Invariant::InvalidSubmissionsMoveNoFunds, description);
        }
        let gas_used = outcome.gas_used.try_into().unwrap_or(u32::MAX);
        let block_number = block.number;
        entry.gas_price = block.base_fee.try_into().unwrap_or(u32::MAX);
        if outcome.hash == entry.transaction_hash {
            entry.receipt = Some(Receipt { time_us, block_number, gas_used, is_success: outcome.success });
            self.finalized_count += 1;
        } else {
            entry.repair_gas_used = Some(gas_used);
        }
        if entry.is_resolved() {
            self.resolved_count += 1;
            self.resolutions.push_back((time_us, operation_index));
        }
        self.chains.entry(entry.operation.source).or_default().last_finalized_operation = Some(entry.operation.clone());
    }

    fn apply_message_event(&mut self, chain: ChainIndex, time_us: i64, block: &BlockOutcomes, event: &MessageEvent) {
        let (block_number, block_timestamp_ms) = (block.number, block.timestamp_ms);
        let trace = self.messages.entry(event.id).or_insert_with(|| {
            self.message_times_us.push_back((time_us, event.id));
            MessageTrace::default()
        });
        (trace.nonce, trace.cause) = (event.nonce, event.cause.or(trace.cause));
        let mut operation_index = trace.operation_index;
        let mut deliver = |outcome| {
            trace.delivery.replace(DeliveryRecord { time_us, block_number, block_timestamp_ms, outcome }).is_some()
        };
        let is_repeated = match event.status {
            Status::Executed => deliver(DeliveryOutcome::Executed),
            Status::Reverted => deliver(DeliveryOutcome::Reverted),
            Status::Expired => deliver(DeliveryOutcome::Expired),
            Status::Returned | Status::Refunded => {
                let is_refund = event.status == Status::Refunded;
                trace.returned_outcome =
                    Some(if is_refund { DeliveryOutcome::Expired } else { DeliveryOutcome::Reverted });
                trace.return_time_us.replace(time_us).is_some()
            }
            Status::Pending | Status::Unknown | Status::Sent => false,
        };
        let is_executed = trace.delivery.is_some_and(|delivery| delivery.outcome == DeliveryOutcome::Executed);
        if is_repeated || (is_executed && trace.return_time_us.is_some()) {
            let description = format!("message {} got the second outcome {} on chain {chain}", event.id, event.status);
            self.totals.violations.add(Invariant::SingleOutcome, description);
        }
        if matches!(event.status, Status::Executed | Status::Reverted | Status::Expired) {
            self.check_nonce_order(chain, event);
        }
        if let Some(cause) = event.cause {
            self.caused_messages.insert(cause, event.id);
            operation_index = self.operations.find_index(cause).or_else(|| self.messages.get(&cause)?.operation_index);
        }
        if let Some(operation_index) = operation_index {
            self.collect_messages(operation_index, time_us);
        }
    }

    fn check_nonce_order(&mut self, chain: ChainIndex, event: &MessageEvent) {
        let MessageEvent { peer, nonce, .. } = *event;
        let expected = self.chains.entry(chain).or_default().next_delivery_nonces.insert(peer, nonce.saturating_add(1));
        if let Some(expected) = expected.filter(|&expected| expected != nonce) {
            let description =
                format!("chain {chain} consumed out of order from {peer}: expected {expected}, actual {nonce}");
            self.totals.violations.add(Invariant::NonceOrder, description);
        }
    }

    /// Rebuilds an operation's messages by following causes from its transaction.
    fn collect_messages(&mut self, operation_index: usize, time_us: i64) {
        let Some(entry) = self.operations.get_mut(operation_index).map(|entry| &mut entry.record) else { return };
        let was_resolved = entry.get_resolution_time_us().is_some();
        entry.messages.clear();
        let mut cause = entry.transaction_hash;
        for _ in entry.operation.iter_hops() {
            let Some(&id) = self.caused_messages.get(&cause) else { break };
            let Some(trace) = self.messages.get_mut(&id) else { break };
            trace.operation_index = Some(operation_index);
            let MessageTrace { nonce, delivery, return_time_us, returned_outcome, .. } = *trace;
            entry.messages.push(MessageRecord { id, nonce, delivery, return_time_us, returned_outcome });
            cause = id;
        }
        if !was_resolved && entry.get_resolution_time_us().is_some() {
            self.resolved_count += 1;
            self.resolutions.push_back((time_us, operation_index));
            if entry.operation.kind.is_single_hop() {
                self.recent_cross_latencies_ms.add_value(entry.compute_latency_ms());
            }
        }
    }
}
