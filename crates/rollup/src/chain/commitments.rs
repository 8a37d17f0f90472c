//! A verifier's commitments: which executed blocks it hashes and attests to.
//!
//! The base layer needs k attestations to one block, so verifiers must choose the same blocks without talking to each
//! other. One that keeps up attests to every block. One that lags skips to round numbers, which the faster ones have
//! attested to as well.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::CommitmentReport;

use super::{PendingBlock, Progress};
use crate::ChainHandle;
use crate::node::record_stage;

/// A verifier with at most this many unhashed blocks skips none.
const MAX_UNSKIPPED_BACKLOG: u64 = 3;
/// Pause after which an attestation that has not led to a commitment is sent again.
const REPEAT_INTERVAL: Duration = Duration::from_millis(150);

/// Returns the next block to attest to after `last_number`, when blocks up to `tip_number` are executed.
fn select_number(last_number: u64, tip_number: u64) -> Option<u64> {
    let backlog = tip_number.checked_sub(last_number).filter(|&backlog| backlog > 0)?;
    if backlog <= MAX_UNSKIPPED_BACKLOG {
        return Some(last_number + 1);
    }
    // The number in the backlog with the most trailing zeros. Every verifier that passes it selects it.
    let shift = (last_number ^ tip_number).ilog2();
    Some(tip_number >> shift << shift)
}

fn find_unreported_block(progress: &Progress) -> Option<Arc<PendingBlock>> {
    let reported = progress.pending.iter().rfind(|block| block.report.get().is_some());
    let reported_number = reported.map_or(progress.get_finalized_number(), |block| block.number());
    let number = select_number(reported_number, progress.get_tip_number())?;
    progress.get_pending_block(number).cloned()
}

/// Returns the newest executed block that the base layer could commit now.
fn find_uncommitted_block(progress: &Progress) -> Option<Arc<PendingBlock>> {
    let number = progress.inputs.get_confirmed_tip().number.min(progress.get_tip_number());
    progress.get_pending_block(number).filter(|_| number > progress.get_committed_number()).cloned()
}

/// Returns the block of the oldest unfinalized commitment that is not hashed, as on an operator. Every commitment is
/// checked, so hashing a newer one first would hash the older one's changes twice.
fn find_unhashed_commitment(progress: &Progress) -> Option<Arc<PendingBlock>> {
    let numbers = progress.records.iter().skip(1).rev().map(|record| record.chain.record.commitment.block_number);
    let blocks = numbers.filter_map(|number| progress.get_pending_block(number));
    blocks.take_while(|block| block.report.get().is_none()).last().cloned()
}

impl ChainHandle {
    /// Returns whether the registry at the base head counts this node's attestations.
    pub(crate) fn is_verifier(&self) -> bool {
        let status = self.node.base.read();
        let spec = status.head.registry.chains.get(usize::from(self.index().0));
        spec.is_some_and(|spec| spec.verifiers.contains(&self.node.network.node_id()))
    }

    /// Attests to new blocks, and repeats an attestation that was lost or dropped by a reorg.
    pub(super) async fn report_commitments(&self) -> Infallible {
        loop {
            let wait_for_block = |find: fn(&Progress) -> Option<Arc<PendingBlock>>| {
                self.chain.wait_until(move |progress| if self.is_verifier() { find(progress) } else { None })
            };
            let wait_for_repeat = async {
                wait_for_block(find_uncommitted_block).await;
                self.node.runtime.sleep(REPEAT_INTERVAL).await;
                find_uncommitted_block(&self.chain.progress.read())
            };
            let (block, is_new) = tokio::select! {
                biased;
                block = wait_for_block(find_unreported_block) => (Some(block), true),
                // Hashing during the finality wait takes it off the latency path.
                block = self.chain.wait_until(find_unhashed_commitment) => {
                    self.compute_report(&block).await;
                    continue;
                }
                block = wait_for_repeat => (block, false),
            };
            let Some(block) = block else { continue };
            self.node.reports.push_report(self.compute_report(&block).await.clone());
            if is_new {
                record_stage("attestation", self.node.runtime.now() - block.executed_at);
            }
        }
    }

    async fn compute_report<'a>(&self, block: &'a PendingBlock) -> &'a CommitmentReport {
        let state = block.executed.state.clone();
        let report = match state.count_unhashed_blocks() {
            0 => state.compute_report(),
            _ => self.node.runtime.compute(move || state.compute_report()).await,
        };
        block.report.get_or_init(|| report)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the blocks that a verifier attests to if `step` blocks are executed during each hash.
    fn list_selected(step: u64, last_number: u64) -> Vec<u64> {
        let mut tip_number = 0;
        let select_next = |&number: &u64| {
            tip_number = last_number.min(tip_number + step);
            select_number(number, tip_number)
        };
        std::iter::successors(Some(0), select_next).skip(1).collect()
    }

    #[test]
    fn verifier_that_keeps_up_attests_to_every_block() {
        assert_eq!(list_selected(1, 100), Vec::from_iter(1..=100));
    }

    #[test]
    fn verifiers_of_any_speed_attest_to_common_blocks() {
        for step in 2..30 {
            let selected = list_selected(step, 1001);
            assert!(selected.len() < 520, "step {step} selected {} blocks", selected.len());
            for number in (128..1001).step_by(128).chain([1001]) {
                assert!(selected.contains(&number), "step {step} skipped block {number}");
            }
        }
    }
}
