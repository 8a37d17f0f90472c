//! What a wallet or a polling client learns from its queries, and whether that agrees with the finalized outcomes.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{ChainIndex, Hash};
use serde::Deserialize;

use crate::record::{DeliveryOutcome, DeliveryRecord, FinalityClaim, Invariant, OperationRecord, Violations};

/// One status query: of the operation's message at `hop_index`, or else of its transaction.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Poll {
    pub operation_index: usize,
    pub hop_index: Option<u8>,
}

/// The statuses of transactions and of messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "lowercase")]
pub enum PolledStatus {
    Queued,
    Submitted,
    Pending,
    Dropped,
    Sent,
    Executed,
    Reverted,
    Returned,
    Expired,
    Refunded,
}

#[derive(Clone, Copy, Debug, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "camelCase")]
pub struct PolledStep {
    pub block_number: u64,
}

/// The fields of a transaction's or a message's status that the runner checks.
#[derive(Clone, Copy, Debug, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "camelCase")]
pub struct PollResponse {
    #[serde(alias = "hash")]
    pub id: Hash,
    pub status: PolledStatus,
    pub block_number: Option<u64>,
    pub queued: Option<PolledStep>,
    pub delivered: Option<PolledStep>,
    pub returned: Option<PolledStep>,
}

/// The first response that reported one status.
#[derive(Clone, Copy)]
struct Observation {
    hop_index: Option<u8>,
    response: PollResponse,
    time_us: i64,
}

impl Observation {
    /// Returns how many results of its operation it reports: the receipt, each delivery, and then the return.
    fn count_results(&self) -> usize {
        let delivery_count = self.hop_index.map_or(0, |index| usize::from(index) + 1);
        match self.response.status {
            PolledStatus::Queued | PolledStatus::Submitted | PolledStatus::Pending | PolledStatus::Dropped => 0,
            PolledStatus::Sent => delivery_count,
            PolledStatus::Executed | PolledStatus::Reverted | PolledStatus::Expired => 1 + delivery_count,
            PolledStatus::Returned | PolledStatus::Refunded => 2 + delivery_count,
        }
    }

    /// Returns the block that the response says is final, unless the response contradicts the results of `entry`.
    fn find_claimed_block(&self, entry: &OperationRecord) -> Option<(ChainIndex, Option<u64>)> {
        let PollResponse { id, status, block_number, queued, delivered, returned } = self.response;
        let Some(hop_index) = self.hop_index.map(usize::from) else {
            let receipt = entry.receipt?;
            let expected = if receipt.is_success { PolledStatus::Executed } else { PolledStatus::Reverted };
            let is_correct =
                (id, status, block_number) == (entry.transaction_hash, expected, Some(receipt.block_number));
            return is_correct.then_some((entry.operation.source, block_number));
        };
        let (source, destination) = entry.operation.iter_hops().nth(hop_index)?;
        let message = entry.messages.get(hop_index).filter(|message| message.id == id)?;
        let (outcome, has_returned) = match status {
            PolledStatus::Sent => return Some((source, queued.map(|step| step.block_number))),
            PolledStatus::Executed => (DeliveryOutcome::Executed, false),
            PolledStatus::Reverted | PolledStatus::Returned => {
                (DeliveryOutcome::Reverted, status == PolledStatus::Returned)
            }
            _ => (DeliveryOutcome::Expired, status == PolledStatus::Refunded),
        };
        let delivered_number = delivered.map(|step| step.block_number);
        let delivery_number = match message.delivery {
            Some(DeliveryRecord { outcome: recorded, block_number, .. }) => {
                let is_correct = recorded == outcome && delivered_number.is_none_or(|number| number == block_number);
                Some(is_correct.then_some(block_number)?)
            }
            // The drain may end when the source's subscription has reported the return, and the destination's lags.
            None if message.returned_outcome == Some(outcome) => delivered_number,
            None => return None,
        };
        match has_returned {
            true => message.return_time_us.map(|_| (source, returned.map(|step| step.block_number))),
            false => Some((destination, delivery_number)),
        }
    }
}

/// The distinct responses that reported a result of one operation.
#[derive(Default)]
pub struct PollLog(Vec<Observation>);

fn iter_result_times(entry: &mut OperationRecord) -> impl Iterator<Item = &mut i64> {
    let message_times = entry.messages.iter_mut().flat_map(|message| {
        message.delivery.iter_mut().map(|delivery| &mut delivery.time_us).chain(&mut message.return_time_us)
    });
    entry.receipt.iter_mut().map(|receipt| &mut receipt.time_us).chain(message_times)
}

impl PollLog {
    /// Records that a node gave `response` to the query of `hop_index` at `time_us`.
    pub fn add_response(&mut self, hop_index: Option<u8>, response: PollResponse, time_us: i64) {
        let (observations, observation) = (&mut self.0, Observation { hop_index, response, time_us });
        let get_key = |known: &Observation| (known.hop_index, known.response.id, known.response.status);
        if observation.count_results() > 0 && observations.iter().all(|known| get_key(known) != get_key(&observation)) {
            // Most operations get only one.
            observations.reserve_exact(1);
            observations.push(observation);
        }
    }

    /// Returns whether `entry` has a result that no response has reported.
    pub fn has_unreported_result(&self, entry: &mut OperationRecord) -> bool {
        let reported_count = self.0.iter().map(Observation::count_results).max().unwrap_or(0);
        iter_result_times(entry).count() > reported_count
    }

    /// Checks every response against `entry`, and delays each result until its first report.
    pub fn apply_responses(
        &self,
        entry: &mut OperationRecord,
        claims: &mut Vec<FinalityClaim>,
        violations: &mut Violations,
    ) {
        // The drain may have ended between a response and the subscription's report of the same result.
        let (is_resolved, result_count) = (entry.is_resolved(), iter_result_times(entry).count());
        for observation in self.0.iter().filter(|known| is_resolved || known.count_results() <= result_count) {
            match observation.find_claimed_block(entry) {
                Some((chain, number)) => {
                    claims.extend(number.map(|number| FinalityClaim { chain, number, time_us: observation.time_us }))
                }
                None => violations.add(
                    Invariant::FinalResultsPersist,
                    format!("{:?} contradicts the outcome of {}", observation.response, entry.transaction_hash),
                ),
            }
        }
        let mut is_unreported = false;
        for (result_index, time_us) in iter_result_times(entry).enumerate() {
            let reports = self.0.iter().filter(|known| known.count_results() > result_index);
            match reports.map(|known| known.time_us).min() {
                Some(report_time_us) => *time_us = report_time_us.max(*time_us),
                None => is_unreported = true,
            }
        }
        entry.has_unreported_result = is_unreported;
    }
}
