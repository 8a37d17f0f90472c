//! What clients sent and saw. Every latency, and the client side of every invariant, is computed from this.

mod file;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
pub use file::{ChunkFile, RecordFile};
use interlane_primitives::{ChainIndex, Hash, MessageId};
use serde::Serialize;

use crate::schedule::Operation;

/// Counts the requests that no endpoint of their chain answered.
pub const UNANSWERED_COUNTER: &str = "unanswered_requests";

/// A part of the record. Neither the parts nor their entries are in a particular order.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RecordChunk {
    pub operations: Vec<OperationRecord>,
    /// The transactions that must not succeed.
    pub invalid_hashes: Vec<Hash>,
    /// The blocks that an endpoint reported as final.
    pub blocks: Vec<BlockRecord>,
    /// When clients were told that a block was final.
    pub finality_claims: Vec<FinalityClaim>,
    /// The scheduled time of each history query, and the time of its verified proof.
    pub proof_queries: Vec<(i64, Option<i64>)>,
    /// The swaps that succeeded in the replay, each with the gas of the receipt in which it ran.
    pub swaps: Vec<(Operation, u64)>,
}

impl RecordChunk {
    const FULL_LENGTH: usize = 16_384;

    /// Removes the entries, if there are enough for one write.
    pub fn take_if_full(&mut self) -> Option<Self> {
        let length = self.operations.len() + self.blocks.len() + self.swaps.len();
        (length >= Self::FULL_LENGTH).then(|| std::mem::take(self))
    }
}

/// What one client machine has counted, or several merged.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ClientTotals {
    /// The longest delay of a first send after its scheduled time. It is part of the measured latency.
    pub max_dispatch_lag_us: i64,
    pub counters: Counters,
    pub violations: Violations,
}

impl ClientTotals {
    /// Adds the totals of another client.
    pub fn merge(&mut self, other: Self) {
        self.max_dispatch_lag_us = self.max_dispatch_lag_us.max(other.max_dispatch_lag_us);
        self.counters.merge(other.counters);
        self.violations.merge(other.violations);
    }
}

/// One operation and its finalized results.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct OperationRecord {
    pub operation: Operation,
    pub transaction_hash: Hash,
    /// Whether a node returned the hash for it.
    pub is_admitted: bool,
    pub receipt: Option<Receipt>,
    /// Whether a wallet or a polling client got no response with one of its results.
    pub has_unreported_result: bool,
    /// The gas of the empty transaction that used the nonce after the client abandoned the operation.
    pub repair_gas_used: Option<u32>,
    /// What the transaction that used the nonce paid for each unit of gas.
    pub gas_price: u32,
    /// The messages sent so far, in route order.
    pub messages: Vec<MessageRecord>,
}

/// The finalized result of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// When the client saw it.
    pub time_us: i64,
    pub block_number: u64,
    pub gas_used: u32,
    pub is_success: bool,
}

/// One sent message and its finalized results.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct MessageRecord {
    pub id: MessageId,
    pub nonce: u64,
    pub delivery: Option<DeliveryRecord>,
    /// When the client saw the refund or the returned value on the message's source.
    pub return_time_us: Option<i64>,
    /// The outcome of the delivery, as that return states it.
    pub returned_outcome: Option<DeliveryOutcome>,
}

/// The finalized decision of a message's destination.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct DeliveryRecord {
    /// When the client saw it.
    pub time_us: i64,
    pub block_number: u64,
    pub block_timestamp_ms: u64,
    pub outcome: DeliveryOutcome,
}

/// What a destination did with a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DeliveryOutcome {
    Executed,
    Reverted,
    Expired,
}

/// How an operation ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationStatus {
    /// The transaction was refused, or was not finalized in time.
    NotFinalized,
    /// The transaction is finalized, and a message has no final outcome.
    Unresolved,
    Succeeded,
    RevertedAsIntended,
    RevertedUnexpectedly,
    Refunded,
}

impl OperationRecord {
    /// Returns the record of an operation that has not been sent.
    pub fn new(operation: Operation, transaction_hash: Hash) -> Self {
        Self {
            operation,
            transaction_hash,
            is_admitted: false,
            receipt: None,
            has_unreported_result: false,
            repair_gas_used: None,
            gas_price: 0,
            messages: Vec::new(),
        }
    }

    /// Returns when the client saw the intended result. Without one the latency is infinite.
    pub fn get_completion_time_us(&self) -> Option<i64> {
        let receipt = self.receipt.filter(|_| !self.has_unreported_result)?;
        let should_revert = self.operation.should_revert();
        let Some(last_hop_index) = self.operation.iter_hops().count().checked_sub(1) else {
            return (receipt.is_success != should_revert).then_some(receipt.time_us);
        };
        let delivery = self.messages.get(last_hop_index)?.delivery?;
        let expected = if should_revert { DeliveryOutcome::Reverted } else { DeliveryOutcome::Executed };
        (delivery.outcome == expected).then_some(delivery.time_us.max(receipt.time_us))
    }

    /// Returns the time from the scheduled send to the intended result, which may be infinite.
    pub fn compute_latency_ms(&self) -> f64 {
        compute_delay_ms(self.operation.time_us, self.get_completion_time_us())
    }

    /// Returns when the client saw the final outcome, after which none of the operation's value is in escrow.
    pub fn get_resolution_time_us(&self) -> Option<i64> {
        let receipt = self.receipt?;
        if !receipt.is_success || self.operation.kind.is_local() {
            return Some(receipt.time_us);
        }
        let last_message = self.messages.last()?;
        match last_message.delivery? {
            DeliveryRecord { outcome: DeliveryOutcome::Executed, time_us, .. } => {
                (self.messages.len() == self.operation.iter_hops().count()).then_some(time_us)
            }
            _ => last_message.return_time_us,
        }
    }

    /// Returns whether the operation has a final outcome, or a repair has used its nonce.
    pub fn is_resolved(&self) -> bool {
        self.repair_gas_used.is_some() || self.get_resolution_time_us().is_some()
    }

    /// Returns how the operation ended.
    pub fn get_status(&self) -> OperationStatus {
        let Some(receipt) = self.receipt else { return OperationStatus::NotFinalized };
        if self.get_resolution_time_us().is_none() {
            return OperationStatus::Unresolved;
        }
        match self.messages.last().and_then(|message| message.delivery).map(|delivery| delivery.outcome) {
            Some(DeliveryOutcome::Expired) => OperationStatus::Refunded,
            Some(DeliveryOutcome::Executed) | None if receipt.is_success => OperationStatus::Succeeded,
            _ if self.get_completion_time_us().is_some() => OperationStatus::RevertedAsIntended,
            _ => OperationStatus::RevertedUnexpectedly,
        }
    }
}

/// Returns the milliseconds from `start_us` to `end_us`, or infinity if there is no end.
pub fn compute_delay_ms(start_us: i64, end_us: Option<i64>) -> f64 {
    end_us.map_or(f64::INFINITY, |end_us| (end_us - start_us) as f64 / 1000.0)
}

/// A block that was reported as final.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockRecord {
    pub chain: ChainIndex,
    pub number: u64,
    pub hash: Hash,
}

/// A report that a block is final.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct FinalityClaim {
    pub chain: ChainIndex,
    pub number: u64,
    pub time_us: i64,
}

/// Counts of client events by name.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Counters(BTreeMap<String, u64>);

impl Counters {
    /// Adds `count` to the counter `name`.
    pub fn add(&mut self, name: &str, count: u64) {
        match self.0.get_mut(name) {
            Some(total) => *total += count,
            None => drop(self.0.insert(name.to_owned(), count)),
        }
    }

    /// Returns the value of the counter `name`.
    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Returns the name and the value of each counter.
    pub fn iter_counts(&self) -> impl Iterator<Item = (&str, u64)> {
        self.0.iter().map(|(name, &count)| (name.as_str(), count))
    }

    /// Adds the counts of `other`.
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(name, count)| *self.0.entry(name).or_default() += count);
    }
}

/// The invariants of `workloads/README.md`, by their numbers there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Invariant {
    /// 1
    SentUnderFinalRoot,
    /// 2
    SingleOutcome,
    /// 3
    NonceOrder,
    /// 4
    Deadline,
    /// 5
    RevertLeavesNoEffects,
    /// 6
    Supply,
    /// 7
    RootsMatchReexecution,
    /// 8
    FinalResultsPersist,
    /// 8, by the clocks. It is apart so that a clock error, which causes many of these, cannot hide a loss.
    NoReportBeforeFinality,
    /// 9
    InvalidSubmissionsMoveNoFunds,
    /// 10
    FinalBalances,
}

/// Breaches of invariants: a count for each, with the first few descriptions.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Violations(BTreeMap<Invariant, ViolationList>);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Serialize)]
struct ViolationList {
    count: u64,
    examples: Vec<String>,
}

impl Violations {
    const MAX_EXAMPLE_COUNT: usize = 5;

    /// Records one breach.
    pub fn add(&mut self, invariant: Invariant, description: String) {
        self.extend(invariant, ViolationList { count: 1, examples: vec![description] });
    }

    /// Adds the breaches of `other`.
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(invariant, list)| self.extend(invariant, list));
    }

    /// Returns the number of breaches.
    pub fn count(&self) -> u64 {
        self.0.values().map(|list| list.count).sum()
    }

    /// Returns the retained descriptions.
    pub fn iter_examples(&self) -> impl Iterator<Item = (Invariant, &str)> {
        self.0.iter().flat_map(|(&invariant, list)| list.examples.iter().map(move |text| (invariant, text.as_str())))
    }

    fn extend(&mut self, invariant: Invariant, other: ViolationList) {
        let list = self.0.entry(invariant).or_default();
        list.count += other.count;
        list.examples.extend(other.examples);
        list.examples.truncate(Self::MAX_EXAMPLE_COUNT);
    }
}
