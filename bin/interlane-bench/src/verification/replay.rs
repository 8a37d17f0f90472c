//! Audits the finalized log, and compares the replay with everything that clients were told.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use alloy_primitives::U256;
use foldhash::HashMap;
use interlane_audit::{AuditError, AuditReport, Auditor, Promise, Replayer};
use interlane_execution::{ChainBlock, Origin};
use interlane_network::Network;
use interlane_primitives::{ChainId, ChainIndex, Hash, MessageId, ReturnReason};
use interlane_runtime::Runtime;
use rayon::prelude::*;
use serde::Serialize;

use super::expected_state::{ExpectedState, StateKey};
use super::finality::FinalityComparison;
use crate::cluster::genesis::build_allocation;
use crate::record::{ClientRecord, DeliveryOutcome, Invariant, MessageRecord, OperationRecord, Violations};
use crate::scenario::Scenario;
use crate::signing::Signer;
use crate::swaps::{SwapModel, SwapSummary};

/// What a finished audit covered.
#[derive(Debug, Serialize)]
pub struct AuditSummary {
    pub duration_s: f64,
    /// Balances and storage slots that were compared with the clients' outcomes.
    pub compared_value_count: usize,
    /// Values that could not be compared, because an operation without an outcome touches them.
    pub skipped_value_count: usize,
    /// Operations that are in the finalized log, and whose receipt no client saw before the drain ended.
    pub unreported_operation_count: u64,
    pub replay: AuditReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub swaps: Option<SwapSummary>,
    /// The time and the encoded size of each base block.
    #[serde(skip)]
    base_blocks: Vec<(i64, usize)>,
}

impl AuditSummary {
    /// Returns the growth of one copy of the base log during `window_us`.
    pub fn compute_base_bytes_per_s(&self, window_us: &Range<i64>) -> f64 {
        let blocks = self.base_blocks.iter().filter(|(time_us, _)| window_us.contains(time_us));
        blocks.map(|&(_, byte_count)| byte_count as f64).sum::<f64>() * 1e6 / (window_us.end - window_us.start) as f64
    }
}

/// Replays the log up to its finalized head, and adds every breach to `record`. A broken promise ends the replay.
pub async fn audit_record(
    scenario: &Scenario<'_>,
    origin_unix_ms: u64,
    expected: &ExpectedState,
    finality: &FinalityComparison,
    record: &mut ClientRecord,
) -> Result<AuditSummary, AuditError> {
    let mut comparison = RecordComparison::new(record, &scenario.signer);
    let result = replay_log(scenario, origin_unix_ms, expected, finality, &record.operations, &mut comparison).await;
    let mut violations = comparison.violations;
    if let Err(AuditError::Violation(violation)) = &result {
        let invariant = match violation.promise {
            Promise::OneOutcome => Invariant::SingleOutcome,
            Promise::ProvedOnce => Invariant::SentUnderFinalRoot,
            Promise::NonceOrder => Invariant::NonceOrder,
            Promise::Deadline => Invariant::Deadline,
            Promise::Supply => Invariant::Supply,
            Promise::CorrectCommitment | Promise::OneSlotChain => Invariant::RootsMatchReexecution,
        };
        violations.add(invariant, violation.to_string());
    }
    record.violations.merge(violations);
    result
}

async fn replay_log(
    scenario: &Scenario<'_>,
    origin_unix_ms: u64,
    expected: &ExpectedState,
    finality: &FinalityComparison,
    operations: &[OperationRecord],
    comparison: &mut RecordComparison<'_>,
) -> Result<AuditSummary, AuditError> {
    let start = Instant::now();
    let genesis = &scenario.signer.network.genesis;
    let chains = Vec::from_iter(genesis.registry.iter_chains()).into_par_iter();
    let allocations: HashMap<_, _> = chains
        .map(|(chain, spec)| {
            (spec.genesis.allocation_hash, build_allocation(scenario.workload, scenario.signer.wallets, chain))
        })
        .collect();
    let load_allocation = Arc::new(move |hash: Hash| Ok(allocations.get(&hash).cloned().unwrap_or_default()));
    let auditor =
        Auditor::new(&Network::from_genesis(&Runtime::without_storage(), genesis, None), genesis, load_allocation)
            .await?;

    let (workload, wallets) = (scenario.workload, scenario.signer.wallets);
    let mut swaps = workload.swaps.map(|markets| SwapModel::new(markets, workload.rollups.count, wallets, operations));
    let mut base_blocks = Vec::new();
    let finalized_height = auditor.fetch_finalized_height().await?;
    let replay = auditor.advance_to(finalized_height, |height| {
        base_blocks.push(((height.base.header.timestamp_ms as i64 - origin_unix_ms as i64) * 1000, height.log_bytes));
        for block in &height.blocks {
            comparison.compare_block(block);
            swaps.iter_mut().for_each(|swaps| swaps.apply_block(block));
            let (header, violations) = (&block.header, &mut comparison.violations);
            finality.compare_block(header.chain, header.number, height.base.header.height, violations);
        }
    });
    let auditor = replay.await?;
    let replayer = auditor.replayer();
    comparison.check_nothing_lost();
    let chains = expected
        .par_iter()
        .enumerate()
        .map(|(index, values)| compare_state(replayer, scenario.signer.get_chain_id(ChainIndex(index as u16)), values));
    chains.collect::<Vec<_>>().into_iter().for_each(|violations| comparison.violations.merge(violations));
    let get_state =
        |chain| replayer.get_state(scenario.signer.get_chain_id(chain)).expect("the chain is in the genesis");
    let swaps = swaps.map(|swaps| swaps.compare_states(get_state, &mut comparison.violations));

    let count_values =
        |is_known| expected.iter().flat_map(HashMap::values).filter(|value| value.is_some() == is_known).count();
    Ok(AuditSummary {
        replay: replayer.compute_report()?,
        compared_value_count: count_values(true),
        skipped_value_count: count_values(false),
        unreported_operation_count: comparison.unreported_operation_count,
        swaps,
        base_blocks,
        duration_s: start.elapsed().as_secs_f64(),
    })
}

fn compare_state(replayer: &Replayer, chain: ChainId, values: &HashMap<StateKey, Option<i128>>) -> Violations {
    let state = replayer.get_state(chain).expect("the replay covers every chain of the genesis");
    let mut violations = Violations::default();
    for (&key, expected) in values.iter().filter_map(|(key, value)| Some((key, (*value)?))) {
        let actual = match key {
            StateKey::Balance { holder, asset } => U256::from(state.get_balance(asset, holder)),
            StateKey::Storage { contract, slot } => state.get_storage(contract, U256::from(slot)).into(),
        };
        if i128::try_from(actual) != Ok(expected) {
            violations
                .add(key.get_invariant(), format!("{key} on chain {chain}: expected {expected}, actual {actual}"));
        }
    }
    violations
}

/// What clients were told. Entries are marked or removed as the replay confirms them.
pub(super) struct RecordComparison<'a> {
    /// Each operation, and whether the replay has executed it.
    operations: HashMap<&'a Hash, (&'a OperationRecord, bool)>,
    invalid_hashes: foldhash::HashSet<Hash>,
    unconfirmed_blocks: HashMap<(ChainId, u64), Hash>,
    unconfirmed_deliveries: HashMap<MessageId, DeliveryOutcome>,
    unconfirmed_returns: foldhash::HashSet<MessageId>,
    unreported_operation_count: u64,
    pub(super) violations: Violations,
}

impl<'a> RecordComparison<'a> {
    pub(super) fn new(record: &'a ClientRecord, signer: &Signer) -> Self {
        let iter_messages = || record.operations.iter().flat_map(|entry| &entry.messages);
        let get_outcome = |message: &MessageRecord| Some((message.id, message.delivery?.outcome));
        Self {
            operations: record.operations.iter().map(|entry| (&entry.transaction_hash, (entry, false))).collect(),
            invalid_hashes: record.invalid_hashes.iter().copied().collect(),
            unconfirmed_blocks: record
                .blocks
                .iter()
                .map(|block| ((signer.get_chain_id(block.chain), block.number), block.hash))
                .collect(),
            unconfirmed_deliveries: iter_messages().filter_map(get_outcome).collect(),
            unconfirmed_returns: iter_messages()
                .filter(|message| message.return_time_us.is_some())
                .map(|message| message.id)
                .collect(),
            unreported_operation_count: 0,
            violations: Violations::default(),
        }
    }

    pub(super) fn compare_block(&mut self, block: &ChainBlock) {
        let (chain, number) = (block.header.chain, block.header.number);
        let reported_hash = self.unconfirmed_blocks.remove(&(chain, number));
        self.compare_result(format_args!("block {number} of chain {chain}"), reported_hash, block.hash);
        for receipt in &block.receipts {
            match &receipt.origin {
                Origin::Transaction(_) => {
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

    pub(super) fn compare_transaction(&mut self, hash: Hash, block_number: u64, is_success: bool, gas_used: u64) {
        let Some((entry, is_executed)) = self.operations.get_mut(&hash) else {
            if is_success && self.invalid_hashes.contains(&hash) {
                self.violations
                    .add(Invariant::InvalidSubmissionsMoveNoFunds, format!("invalid transaction {hash} succeeded"));
            }
            return;
        };
        if std::mem::replace(is_executed, true) {
            return self
                .violations
                .add(Invariant::InvalidSubmissionsMoveNoFunds, format!("transaction {hash} executed twice"));
        }
        let reported =
            entry.receipt.map(|receipt| (receipt.block_number, receipt.is_success, u64::from(receipt.gas_used)));
        self.unreported_operation_count += u64::from(reported.is_none());
        self.compare_result(format_args!("transaction {hash}"), reported, (block_number, is_success, gas_used));
    }

    /// Reports everything that a client saw as final and the whole replay did not contain.
    pub(super) fn check_nothing_lost(&mut self) {
        let operations =
            self.operations.iter().filter(|(_, (entry, is_executed))| entry.receipt.is_some() && !is_executed);
        let operations = operations.map(|(hash, _)| format!("transaction {hash}"));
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
