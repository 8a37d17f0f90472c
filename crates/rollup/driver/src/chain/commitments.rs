//! Which executed blocks a node hashes, and which a verifier attests to.
//!
//! Every node checks every commitment, so committed blocks come first and in order: hashing a newer block before them
//! would hash their changes twice.
//!
//! The base layer needs k attestations to one block, so verifiers must choose the same blocks without talking to each
//! other. One that keeps up attests to every block. One that lags skips to round numbers, which the faster ones have
//! attested to as well.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::limits::MAX_REPORT_RELEASES;
use interlane_runtime::JobClass;

use super::ChainDriver;
use crate::timing::record_stage;
use crate::tracker::{ChainProgress, PendingBlock};

/// A verifier with at most this many unhashed blocks skips none.
const MAX_UNSKIPPED_BACKLOG: u64 = 3;
/// Pause, beyond two round trips, after which an attestation that has not led to a commitment is sent again.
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

/// Returns the executed blocks to hash next, oldest first: the committed ones, then one for a verifier to attest to.
fn list_blocks_to_hash(progress: &ChainProgress, is_verifier: bool) -> Vec<Arc<PendingBlock>> {
    let reported = progress.pending().iter().rfind(|block| block.report.get().is_some());
    let reported_number = reported.map_or(progress.get_finalized_number(), |block| block.number());
    let selected = select_number(reported_number.max(progress.get_committed_number()), progress.get_tip_number());
    let numbers = progress.iter_unhashed_commitments().chain(selected.filter(|_| is_verifier));
    numbers.map_while(|number| progress.get_pending_block(number)).cloned().collect()
}

/// Returns the newest executed block that the base layer could commit now.
fn find_uncommitted_block(progress: &ChainProgress) -> Option<Arc<PendingBlock>> {
    let number = progress.inputs().get_confirmed_tip().number.min(progress.get_tip_number());
    progress.get_pending_block(number).filter(|_| number > progress.get_committed_number()).cloned()
}

/// Returns the longest run of blocks, from the first uncommitted one up to `last`, whose releases fit one report.
///
/// It starts at the commitment in the base layer's head. A reorg lowers that, and so lengthens the next report.
fn list_reported_blocks(progress: &ChainProgress, last: &Arc<PendingBlock>) -> Vec<Arc<PendingBlock>> {
    if !progress.get_pending_block(last.number()).is_some_and(|block| Arc::ptr_eq(block, last)) {
        return Vec::new();
    }
    // A committed block is attested too, so that validators notice a result that contradicts it.
    let first_number = (progress.get_committed_number().max(progress.get_finalized_number()) + 1).min(last.number());
    let mut release_count = 0;
    let fits_report = |block: &&Arc<PendingBlock>| {
        release_count += block.executed.releases.len();
        release_count <= MAX_REPORT_RELEASES
    };
    (first_number..=last.number())
        .map_while(|number| progress.get_pending_block(number))
        .take_while(fits_report)
        .cloned()
        .collect()
}

impl ChainDriver {
    /// Hashes and attests to new blocks, and repeats an attestation that was lost or dropped by a reorg.
    pub(super) async fn report_commitments(&self) -> Infallible {
        let find_new_blocks = |progress: &ChainProgress| {
            Some(list_blocks_to_hash(progress, self.chain.is_verifier())).filter(|blocks| !blocks.is_empty())
        };
        let find_repeat =
            |progress: &ChainProgress| find_uncommitted_block(progress).filter(|_| self.chain.is_verifier());
        loop {
            let wait_for_repeat = async {
                self.chain.wait_until(find_repeat).await;
                self.node.runtime.sleep(self.get_repeat_interval()).await;
                Vec::from_iter(find_repeat(&self.chain.read_progress()))
            };
            let (blocks, is_new) = tokio::select! {
                biased;
                blocks = self.chain.wait_until(find_new_blocks) => (blocks, true),
                blocks = wait_for_repeat => (blocks, false),
            };
            let Some(last) = blocks.last().cloned() else { continue };
            self.hash_blocks(blocks).await;
            if self.chain.is_verifier() {
                self.attest_to_block(&last).await;
                if is_new {
                    record_stage("attestation", self.node.runtime.now() - last.executed_at);
                }
            }
        }
    }

    /// Queues the report of `last` or, if that has too many releases, of the newest earlier block whose report fits.
    async fn attest_to_block(&self, last: &Arc<PendingBlock>) {
        let blocks = list_reported_blocks(&self.chain.read_progress(), last);
        let Some(newest) = blocks.last() else { return };
        self.hash_blocks(vec![newest.clone()]).await;
        let releases = blocks.iter().flat_map(|block| &block.executed.releases).copied().collect();
        let is_overdue = self.node.runtime.now() - blocks[0].executed_at >= 2 * self.get_repeat_interval();
        self.reports.push_report(newest.compute_report().clone().with_releases(releases), is_overdue);
    }

    fn get_repeat_interval(&self) -> Duration {
        REPEAT_INTERVAL + 2 * self.node.get_registry().get_round_trip()
    }

    /// Sets the report of each of `blocks`. They share a job, so that a chain that is behind queues for a thread once.
    async fn hash_blocks(&self, blocks: Vec<Arc<PendingBlock>>) {
        let is_hashed = blocks.iter().all(|block| block.executed.state.count_unhashed_blocks() == 0);
        let chain = self.chain.clone();
        let job = move || {
            for block in blocks {
                block.compute_report();
                chain.notify_progress();
            }
        };
        if is_hashed { job() } else { self.chain.run_job(JobClass::Hashing, job).await }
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
