//! Audits the finalized log, and compares the replay with everything that clients were told.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::U256;
use anyhow::Result;
use foldhash::HashMap;
use interlane_audit::{AuditConfig, AuditError, AuditReport, Auditor, Promise, Replayer};
use interlane_execution::ChainBlock;
use interlane_network::Network;
use interlane_primitives::{ChainId, ChainIndex, Hash, Height};
use interlane_runtime::Runtime;
use rayon::prelude::*;
use serde::Serialize;

use super::comparison::{RecordComparison, RecordIndex};
use super::expected_state::{ExpectedState, StateKey};
use super::finality::FinalityComparison;
use crate::cluster::genesis::build_allocation;
use crate::record::{Invariant, RecordChunk, Violations};
use crate::scenario::Scenario;
use crate::swaps::{SwapModel, SwapSummary};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);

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

/// Replays the log up to its finalized head, and adds every breach to `violations`. A broken promise ends the replay.
pub(super) async fn audit_record(
    scenario: &Scenario<'_>,
    config: AuditConfig,
    origin_unix_ms: u64,
    mut index: RecordIndex,
    expected_parts: impl Iterator<Item = Result<ExpectedState>>,
    finality: FinalityComparison,
    violations: &mut Violations,
) -> Result<AuditSummary> {
    let Scenario { workload, signer, .. } = scenario;
    let unclaimed = std::mem::take(&mut index.unclaimed);
    let swaps = workload.swaps.map(|markets| SwapModel::new(markets, workload.rollups.count, signer.wallets));
    let (comparison, replayed_swaps) = Default::default();
    let mut checks = ReplayChecks { scenario, index, comparison, finality, swaps, replayed_swaps };
    checks.add_chunk(unclaimed);
    let result = replay_log(config, origin_unix_ms, expected_parts, &mut checks).await;
    violations.merge(checks.comparison.violations);
    if let Some(AuditError::Violation(violation)) = result.as_ref().err().and_then(anyhow::Error::downcast_ref) {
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
    result
}

/// Everything that is compared with the replayed blocks.
struct ReplayChecks<'a> {
    scenario: &'a Scenario<'a>,
    index: RecordIndex,
    comparison: RecordComparison,
    finality: FinalityComparison,
    swaps: Option<SwapModel<'a>>,
    /// Not yet in the record.
    replayed_swaps: RecordChunk,
}

impl ReplayChecks<'_> {
    fn add_chunk(&mut self, chunk: RecordChunk) {
        self.comparison.add_chunk(&chunk, &self.scenario.signer);
        self.finality.add_claims(&chunk.finality_claims, &self.scenario.signer);
        self.swaps.iter_mut().for_each(|swaps| swaps.add_operations(&chunk.operations));
    }

    /// Checks `block`, which the base block at `height` committed.
    fn check_block(&mut self, block: &ChainBlock, height: Height) -> Result<()> {
        let (chain, number, record) = (block.header.chain, block.header.number, &self.scenario.record);
        for chunk_index in self.index.take_chunk_indexes(Some((chain, number))) {
            self.add_chunk(RecordIndex::read_claims(record, chunk_index)?);
        }
        self.comparison.compare_block(block);
        self.finality.compare_block(chain, number, height, &mut self.comparison.violations);
        self.replayed_swaps.swaps.extend(self.swaps.iter_mut().flat_map(|swaps| swaps.apply_block(block)));
        self.replayed_swaps.take_if_full().map_or(Ok(()), |chunk| record.append_chunk(&chunk))
    }

    /// Checks the claims that no block has confirmed.
    fn finish_blocks(&mut self) -> Result<()> {
        for chunk_index in self.index.take_chunk_indexes(None) {
            self.add_chunk(RecordIndex::read_claims(&self.scenario.record, chunk_index)?);
        }
        self.comparison.check_nothing_lost();
        self.scenario.record.append_chunk(&self.replayed_swaps)
    }
}

async fn replay_log(
    config: AuditConfig,
    origin_unix_ms: u64,
    expected_parts: impl Iterator<Item = Result<ExpectedState>>,
    checks: &mut ReplayChecks<'_>,
) -> Result<AuditSummary> {
    let (start, scenario) = (Instant::now(), checks.scenario);
    let genesis = &scenario.signer.network.genesis;
    let chains = Vec::from_iter(genesis.registry.iter_chains()).into_par_iter();
    let allocations: HashMap<_, _> = chains
        .map(|(chain, spec)| {
            (spec.genesis.allocation_hash, build_allocation(scenario.workload, scenario.signer.wallets, chain))
        })
        .collect();
    let load_allocation = Arc::new(move |hash: Hash| Ok(allocations.get(&hash).cloned().unwrap_or_default()));
    let network = Network::from_genesis(&Runtime::without_storage(), genesis, None);
    let auditor = Auditor::open(&network, genesis, load_allocation, config).await?;

    let (mut base_blocks, mut result) = (Vec::new(), Ok(()));
    let finalized_height = auditor.fetch_finalized_height().await?;
    let mut progress_time = Instant::now();
    let replay = auditor.advance_to(finalized_height, |height| {
        if progress_time.elapsed() >= PROGRESS_INTERVAL {
            progress_time = Instant::now();
            eprintln!("replayed base height {} of {finalized_height}", height.base.header.height);
        }
        base_blocks.push(((height.base.header.timestamp_ms as i64 - origin_unix_ms as i64) * 1000, height.log_bytes));
        if result.is_ok() {
            result = height.blocks.iter().try_for_each(|block| checks.check_block(block, height.base.header.height));
        }
    });
    let auditor = replay.await?;
    result?;
    checks.finish_blocks()?;

    let (replayer, violations) = (auditor.replayer(), &mut checks.comparison.violations);
    let (mut compared_value_count, mut skipped_value_count) = (0, 0);
    for expected in expected_parts {
        let expected = expected?;
        let chains = expected.par_iter().enumerate().map(|(index, values)| {
            compare_state(replayer, scenario.signer.get_chain_id(ChainIndex(index as u16)), values)
        });
        chains.collect::<Vec<_>>().into_iter().for_each(|found| violations.merge(found));
        let iter_values = || expected.iter().flatten().map(|(_, value)| value);
        compared_value_count += iter_values().filter(|value| value.is_some()).count();
        skipped_value_count += iter_values().filter(|value| value.is_none()).count();
    }
    let get_state =
        |chain| replayer.get_state(scenario.signer.get_chain_id(chain)).expect("the chain is in the genesis");
    let swaps = checks.swaps.take().map(|swaps| swaps.compare_states(get_state, violations));
    Ok(AuditSummary {
        replay: replayer.compute_report()?,
        compared_value_count,
        skipped_value_count,
        unreported_operation_count: checks.comparison.unreported_operation_count,
        swaps,
        base_blocks,
        duration_s: start.elapsed().as_secs_f64(),
    })
}

fn compare_state(replayer: &Replayer, chain: ChainId, values: &[(StateKey, Option<i128>)]) -> Violations {
    let state = replayer.get_state(chain).expect("the replay covers every chain of the genesis");
    let mut violations = Violations::default();
    for (key, expected) in values.iter().filter_map(|&(key, value)| Some((key, value?))) {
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
