//! Executes inputs as they arrive, and rolls back the blocks whose input has been replaced.

use std::sync::{Arc, OnceLock};

use interlane_execution::{ChainBlock, ChainState, ExecutionError, Origin};
use interlane_primitives::{Address, Height};
use tracing::{debug, warn};

use super::{Halt, PendingBlock, Progress, RETRY_DELAY};
use crate::ChainHandle;
use crate::batches::BatchCache;
use crate::headers::{ExecutionView, FinalizedHeaders};
use crate::inputs::ChainInput;
use crate::node::record_stage;

/// Blocks whose batches are fetched and recovered ahead of execution.
pub(super) const PREFETCHED_BLOCKS: u64 = 32;

enum Step {
    Execute { parent: ChainState, input: Arc<ChainInput> },
    RollBack { last_number: u64 },
    Replay,
}

impl ChainHandle {
    /// Follows the chain's inputs. Returns when the next one is older than the feed's window.
    pub(super) async fn execute_inputs(&self) -> Result<(), Halt> {
        loop {
            let (parent, input) =
                match self.chain.wait_until(|progress| find_next_step(progress, &self.node.batches)).await {
                    Step::Execute { parent, input } => (parent, input),
                    Step::RollBack { last_number } => {
                        self.roll_back(last_number);
                        continue;
                    }
                    Step::Replay => return Ok(()),
                };
            let number = input.cursor.number;
            self.prefetch_batches(number);
            // The anchor of a preview may never be finalized, so waiting for it ends when the input is replaced.
            let is_replaced =
                |progress: &Progress| progress.inputs.get_input(number).is_none_or(|now| now.cursor != input.cursor);
            let result = tokio::select! {
                biased;
                () = self.chain.wait_until(|progress| is_replaced(progress).then_some(())) => continue,
                result = self.execute_block(parent, input.clone(), &self.node.headers) => result,
            };
            match result {
                Ok(block) => {
                    record_stage("execution", block.executed_at - input.received_at);
                    self.push_block(block);
                }
                // Only a failure on finalized input halts the chain. A preview can name any anchor.
                Err(error) => {
                    warn!(chain = %self.id(), number, %error, "failed to execute a block");
                    let is_final = |progress: &Progress| progress.records[0].chain.record.input.number >= number;
                    let outcome = |progress: &Progress| match is_replaced(progress) {
                        true => Some(Ok(())),
                        false => is_final(progress).then(|| Err(error.clone())),
                    };
                    self.chain.wait_until(outcome).await?;
                }
            }
        }
    }

    fn prefetch_batches(&self, number: u64) {
        let progress = self.chain.progress.read();
        for input in (number..number + PREFETCHED_BLOCKS).map_while(|number| progress.inputs.get_input(number)) {
            if self.node.batches.is_obtainable(input) {
                self.request_batches(&input.input);
            }
        }
    }

    /// Drops the pending blocks after `last_number`. States are immutable, so nothing of them remains.
    pub(super) fn roll_back(&self, last_number: u64) {
        let dropped = self.chain.update_progress(|progress| {
            let kept_count = progress.pending.partition_point(|block| block.number() <= last_number);
            progress.pending.split_off(kept_count)
        });
        debug!(chain = %self.id(), last_number, block_count = dropped.len(), "rolled back");
        metrics::counter!("interlane_rollup_rolled_back_blocks_total").increment(dropped.len() as u64);
    }

    /// Waits for the batches and headers that `input` refers to, and executes it.
    pub(super) async fn execute_block(
        &self,
        parent: ChainState,
        input: Arc<ChainInput>,
        headers: &Arc<FinalizedHeaders>,
    ) -> Result<Arc<PendingBlock>, ExecutionError> {
        self.wait_for_disk().await;
        let batches = futures::future::join_all(self.request_batches(&input.input)).await;
        let mut required_height = input.input.anchor.height;
        loop {
            self.wait_for_header(headers, required_height).await;
            let view = ExecutionView { headers: headers.clone(), registry: self.node.get_registry() };
            let (parent, job_input, batches) = (parent.clone(), input.clone(), batches.clone());
            match self.node.runtime.compute(move || parent.execute_block(&job_input.input, &batches, &view)).await {
                Err(ExecutionError::MissingHeader(height)) => required_height = height,
                Err(ExecutionError::StaleRegistry { .. }) => self.node.runtime.sleep(RETRY_DELAY).await,
                result => {
                    let executed_at = self.node.runtime.now();
                    return Ok(Arc::new(PendingBlock {
                        input,
                        executed: result?,
                        executed_at,
                        report: OnceLock::new(),
                    }));
                }
            }
        }
    }

    /// Bounds the memory of finalized blocks while the disk is full or slow.
    async fn wait_for_disk(&self) {
        while self.node.history.is_backlogged() {
            self.node.runtime.sleep(RETRY_DELAY).await;
        }
    }

    async fn wait_for_header(&self, headers: &FinalizedHeaders, height: Height) {
        while let Err(error) = headers.load_header(height).await {
            debug!(chain = %self.id(), height, %error, "failed to fetch a base header");
            self.node.runtime.sleep(RETRY_DELAY).await;
        }
    }

    pub(super) fn push_block(&self, block: Arc<PendingBlock>) {
        let is_committed = self.chain.update_progress(|progress| {
            progress.pending.push_back(block.clone());
            block.number() <= progress.get_committed_number()
        });
        if is_committed {
            self.chain.commitment_changed.notify_waiters();
        }
        self.update_mempool(|mempool| mempool.apply_executed(iter_nonces(&block.executed.block), block.executed_at));
    }
}

fn find_next_step(progress: &Progress, batches: &BatchCache) -> Option<Step> {
    let Some(last_number) = progress.find_common_number() else { return Some(Step::Replay) };
    if last_number < progress.get_tip_number() {
        return Some(Step::RollBack { last_number });
    }
    let input = progress.inputs.get_input(last_number + 1).filter(|input| batches.is_obtainable(input))?.clone();
    Some(Step::Execute { parent: progress.get_tip_state()?.clone(), input })
}

/// Returns the sender and nonce of each executed transaction.
pub(super) fn iter_nonces(block: &ChainBlock) -> impl DoubleEndedIterator<Item = (Address, u64)> {
    block.receipts.iter().filter_map(|receipt| match &receipt.origin {
        Origin::Transaction(transaction) => Some((transaction.sender, transaction.nonce)),
        Origin::Message { .. } | Origin::Return { .. } => None,
    })
}
