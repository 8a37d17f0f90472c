//! Executes inputs as they arrive, and rolls back the blocks whose input has been replaced.

use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use interlane_execution::{ChainState, ExecutedBlock, ExecutionError};
use interlane_primitives::Height;
use tracing::{debug, warn};

use super::{ChainDriver, Halt, PendingBlock, Progress, RETRY_DELAY};
use crate::batches::BatchService;
use crate::context::record_stage;
use crate::headers::{ExecutionView, FinalizedHeaders};
use crate::inputs::ChainInput;

/// Blocks whose batches are fetched and recovered ahead of execution.
const PREFETCHED_BLOCKS: u64 = 32;
/// A job takes no further block once its blocks have used this much gas, which is about 10 ms of transfers.
const MAX_JOB_GAS: u64 = 50_000_000;
/// A block that used at most this much gas is hashed by the job that executed it, while its trie paths are in the CPU's
/// cache. A larger one is hashed beside the execution of its successor.
const MAX_EAGERLY_HASHED_GAS: u64 = 8_000_000;

enum Step {
    Execute { parent: ChainState, input: Arc<ChainInput> },
    RollBack { last_number: u64 },
    Replay,
}

impl ChainDriver {
    /// Follows the chain's inputs. Returns when the next one is older than the feed's window.
    pub(super) async fn execute_inputs(self: &Arc<Self>) -> Result<(), Halt> {
        loop {
            let (parent, input) = match self.chain.wait_until(|progress| find_next_step(progress, &self.batches)).await
            {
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
                |progress: &Progress| progress.inputs().get_input(number).is_none_or(|now| now.cursor != input.cursor);
            let execution = self.run_execution_job(parent, input.clone());
            let result = tokio::select! {
                biased;
                () = self.chain.wait_until(|progress| is_replaced(progress).then_some(())) => continue,
                result = execution => result,
            };
            match result {
                Ok(blocks) => {
                    let is_current = |block: &Arc<PendingBlock>| {
                        self.chain.read_progress().inputs().get_input_hash(block.number())
                            == Some(block.input.cursor.hash)
                    };
                    for block in blocks.into_iter().take_while(is_current) {
                        record_stage("execution", block.executed_at - block.input.received_at);
                        self.push_block(block);
                    }
                }
                // Only a failure on finalized input halts the chain. A preview can name any anchor.
                Err(error) => {
                    warn!(chain = %self.chain.id(), number, %error, "failed to execute a block");
                    let is_final = |progress: &Progress| {
                        progress.get_finalized_record().is_some_and(|record| record.chain.record.input.number >= number)
                    };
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
        let progress = self.chain.read_progress();
        for input in (number..number + PREFETCHED_BLOCKS).map_while(|number| progress.inputs().get_input(number)) {
            if self.batches.is_available(input) {
                self.batches.request_batches(&input.input);
            }
        }
    }

    /// Drops the pending blocks after `last_number`. States are immutable, so nothing of them remains.
    pub(super) fn roll_back(&self, last_number: u64) {
        let dropped = self.chain.update_progress(|progress| progress.roll_back(last_number));
        debug!(chain = %self.chain.id(), last_number, block_count = dropped.len(), "rolled back");
        metrics::counter!("interlane_rollup_rolled_back_blocks_total").increment(dropped.len() as u64);
    }

    /// Waits for the batches and headers that `input` refers to, and executes it with its ready successors.
    async fn run_execution_job(
        self: &Arc<Self>,
        parent: ChainState,
        input: Arc<ChainInput>,
    ) -> Result<Vec<Arc<PendingBlock>>, ExecutionError> {
        let headers = &self.node.headers;
        self.wait_for_disk().await;
        let batches = futures::future::join_all(self.batches.request_batches(&input.input)).await;
        self.wait_for_header(headers, input.input.anchor.height).await;
        loop {
            let view = ExecutionView { headers: headers.clone(), registry: self.node.get_registry() };
            let (driver, parent, input, batches) = (self.clone(), parent.clone(), input.clone(), batches.clone());
            let job = move || {
                let executed = parent.execute_block(&input.input, &batches, &view)?;
                Ok(driver.execute_successors(driver.create_pending_block(input, executed), &view))
            };
            match self.node.runtime.compute(job).await {
                Ok(blocks) => return Ok(blocks),
                Err(error) => self.wait_for_dependency(headers, error).await?,
            }
        }
    }

    /// Waits for the header or registry whose absence caused `error`. Returns any other error.
    pub(super) async fn wait_for_dependency(
        &self,
        headers: &FinalizedHeaders,
        error: ExecutionError,
    ) -> Result<(), ExecutionError> {
        match error {
            ExecutionError::MissingHeader(height) => self.wait_for_header(headers, height).await,
            ExecutionError::StaleRegistry { .. } => self.node.runtime.sleep(RETRY_DELAY).await,
            error => return Err(error),
        }
        Ok(())
    }

    /// Returns `first` and the blocks after it that need no waiting, so that a chain that is behind does not queue for
    /// a thread once for each block.
    fn execute_successors(&self, first: Arc<PendingBlock>, view: &ExecutionView) -> Vec<Arc<PendingBlock>> {
        let (last_number, mut gas_used) = (first.number() + PREFETCHED_BLOCKS - 1, 0);
        let execute_next = |parent: &Arc<PendingBlock>| {
            gas_used += parent.executed.block.header.gas_used;
            let input = find_next_input(&self.chain.read_progress(), &parent.executed.state, &self.batches)?;
            if gas_used >= MAX_JOB_GAS || parent.number() >= last_number {
                return None;
            }
            let batches: Option<Vec<_>> =
                self.batches.request_batches(&input.input).into_iter().map(FutureExt::now_or_never).collect();
            // A block that fails is the first of the next job, which handles the error.
            let executed = parent.executed.state.execute_block(&input.input, &batches?, view).ok()?;
            Some(self.create_pending_block(input, executed))
        };
        let blocks = Vec::from_iter(std::iter::successors(Some(first), execute_next));
        let state = &blocks[0].executed.state;
        let has_backlog = self.chain.read_progress().inputs().get_tip().number > blocks[0].number();
        if gas_used <= MAX_EAGERLY_HASHED_GAS && !has_backlog && state.count_unhashed_blocks() == 1 {
            state.compute_state_root();
        }
        blocks
    }

    fn create_pending_block(&self, input: Arc<ChainInput>, executed: ExecutedBlock) -> Arc<PendingBlock> {
        self.admission.record_executed(&executed.block);
        Arc::new(PendingBlock { input, executed, executed_at: self.node.runtime.now(), report: OnceLock::new() })
    }

    /// Bounds the memory of finalized blocks while the disk is full or slow.
    pub(super) async fn wait_for_disk(&self) {
        while self.history.is_backlogged() {
            self.node.runtime.sleep(RETRY_DELAY).await;
        }
    }

    async fn wait_for_header(&self, headers: &FinalizedHeaders, height: Height) {
        while let Err(error) = headers.load_header(height).await {
            debug!(chain = %self.chain.id(), height, %error, "failed to fetch a base header");
            self.node.runtime.sleep(RETRY_DELAY).await;
        }
    }

    pub(super) fn push_block(&self, block: Arc<PendingBlock>) {
        self.chain.update_progress(|progress| progress.push_block(block.clone()));
        self.pool.apply_executed(&block.executed.block, block.executed_at);
    }
}

fn find_next_step(progress: &Progress, batches: &BatchService) -> Option<Step> {
    let Some(last_number) = progress.find_common_number() else { return Some(Step::Replay) };
    if last_number < progress.get_tip_number() {
        return Some(Step::RollBack { last_number });
    }
    let parent = progress.get_tip_state()?;
    Some(Step::Execute { input: find_next_input(progress, parent, batches)?, parent: parent.clone() })
}

/// Returns the input after `parent`, if it can be executed now.
fn find_next_input(progress: &Progress, parent: &ChainState, batches: &BatchService) -> Option<Arc<ChainInput>> {
    let input = progress.inputs().get_input(parent.header().number + 1)?;
    (batches.is_available(input) && !progress.must_wait_for_hashing(parent)).then(|| input.clone())
}
