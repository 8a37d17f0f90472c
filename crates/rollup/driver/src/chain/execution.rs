//! Executes inputs as they arrive, and rolls back the blocks whose input has been replaced.

use std::sync::Arc;

use futures::FutureExt;
use interlane_execution::{ChainState, ExecutionError};
use interlane_primitives::Height;
use interlane_runtime::{Instant, JobClass};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tracing::{debug, warn};

use super::job::{ExecutionJob, HashingPolicy, MAX_JOB_BLOCKS, ReadyInput};
use super::{ChainDriver, Halt};
use crate::batches::BatchService;
use crate::headers::ExecutionView;
use crate::inputs::ChainInput;
use crate::timing::{RETRY_DELAY, record_stage};
use crate::tracker::{ChainProgress, PendingBlock};

/// Blocks whose batches are fetched and recovered ahead of execution.
const PREFETCHED_BLOCKS: u64 = 32;
/// One chain's running jobs that began with a preview. A job cannot be cancelled when its preview is displaced.
const MAX_PREVIEW_JOBS: usize = 1;
/// A preview that declares more gas is not appended to a running job, because only a job's first preview takes a permit.
const MAX_APPENDED_PREVIEW_GAS: u64 = 50_000_000;

enum Step {
    Execute { parent: ChainState, input: Arc<ChainInput> },
    RollBack { last_number: u64 },
    Replay,
}

impl ChainDriver {
    /// Follows the chain's inputs. Returns when the next one is older than the feed's window.
    pub(super) async fn execute_inputs(self: &Arc<Self>) -> Result<(), Halt> {
        let preview_permits = Arc::new(Semaphore::new(MAX_PREVIEW_JOBS));
        loop {
            match self.chain.wait_until(|progress| find_next_step(progress, &self.batches)).await {
                Step::Execute { parent, input } => self.execute_input(parent, input, &preview_permits).await?,
                Step::RollBack { last_number } => self.roll_back(last_number),
                Step::Replay => return Ok(()),
            }
        }
    }

    /// Executes `input` and its ready successors, or returns without a block if `input` is no longer the next step.
    async fn execute_input(
        self: &Arc<Self>,
        parent: ChainState,
        input: Arc<ChainInput>,
        preview_permits: &Arc<Semaphore>,
    ) -> Result<(), Halt> {
        let cursor = input.cursor;
        self.prefetch_batches(cursor.number);
        // The anchor of a preview may never be finalized, and the batches of an old input may be pruned.
        let wait_for_removal = || {
            self.chain.wait_until(move |progress| {
                progress.inputs().get_input(cursor.number).is_none_or(|current| current.cursor != cursor).then_some(())
            })
        };
        let load_dependencies = async {
            self.wait_for_disk().await;
            self.wait_for_header(input.input.anchor.height).await;
            let started_at = self.node.runtime.now();
            (futures::future::join_all(self.batches.request_batches(&input.input)).await, started_at)
        };
        let (batches, started_at) = tokio::select! {
            biased;
            () = wait_for_removal() => return Ok(()),
            loaded = load_dependencies => loaded,
        };
        let first = ReadyInput { input, batches };
        loop {
            let is_ordered = |progress: &ChainProgress| {
                progress.inputs().get_confirmed_tip().number >= cursor.number && !progress.inputs().contradicts(cursor)
            };
            let run_job = async {
                let permit = tokio::select! {
                    biased;
                    () = self.chain.wait_until(|progress| is_ordered(progress).then_some(())) => None,
                    permit = preview_permits.clone().acquire_owned() => permit.ok(),
                };
                self.run_live_job(parent.clone(), first.clone(), permit, started_at).await
            };
            // A running job outlasts the window, however long it takes. Only another input makes its result useless.
            let result = tokio::select! {
                biased;
                () = self.chain.wait_until(|progress| progress.inputs().contradicts(cursor).then_some(())) => return Ok(()),
                result = run_job => result,
            };
            let Err(error) = result else { return Ok(()) };
            tokio::select! {
                biased;
                () = wait_for_removal() => return Ok(()),
                result = self.handle_live_error(cursor.number, error) => result?,
            }
        }
    }

    /// Pushes the blocks of one job as it executes them, and returns early once one of them is obsolete.
    async fn run_live_job(
        self: &Arc<Self>,
        parent: ChainState,
        first: ReadyInput,
        preview_permit: Option<OwnedSemaphorePermit>,
        mut started_at: Instant,
    ) -> Result<(), ExecutionError> {
        let view = ExecutionView { headers: self.node.headers.clone(), registry: self.node.get_registry() };
        let hashing = HashingPolicy::NewestBlock(self.chain.clone());
        let (job, driver) = (ExecutionJob { runtime: self.node.runtime.clone(), parent, view, hashing }, self.clone());
        // This sender outlives the job's, whose drop would wake the task a second time.
        let (sender, mut receiver) = mpsc::channel(MAX_JOB_BLOCKS);
        let job_sender = sender.clone();
        let mut job = self.chain.run_job(JobClass::Execution, move || {
            let (mut first, _permit) = (Some(first), preview_permit);
            let find_next =
                |parent: &ChainState| if job_sender.is_closed() { None } else { driver.find_ready_input(parent) };
            job.stream_blocks(
                |parent| first.take().or_else(|| find_next(parent)),
                |block| _ = job_sender.try_send(block),
            )
        });
        let mut pushed_cursor = None;
        let last = loop {
            let is_obsolete = |progress: &ChainProgress| progress.inputs().contradicts(pushed_cursor?).then_some(());
            let block: Arc<PendingBlock> = tokio::select! {
                biased;
                () = self.chain.wait_until(is_obsolete), if pushed_cursor.is_some() => return Ok(()),
                Some(block) = receiver.recv() => block,
                last = &mut job => break last?,
            };
            pushed_cursor = Some(block.input.cursor);
            if !self.push_current_block(block, &mut started_at) {
                return Ok(());
            }
        };
        for block in std::iter::from_fn(|| receiver.try_recv().ok()).chain(last) {
            if !self.push_current_block(block, &mut started_at) {
                break;
            }
        }
        Ok(())
    }

    /// Records the time since `started_at` as that of `block`, and advances it. Returns `false` for an obsolete block.
    fn push_current_block(&self, block: Arc<PendingBlock>, started_at: &mut Instant) -> bool {
        let (now, mut is_current) = (self.node.runtime.now(), false);
        self.chain.update_progress_if(|progress| {
            progress.record_execution(block.input.work, now - std::mem::replace(started_at, now), now);
            is_current = !progress.inputs().contradicts(block.input.cursor);
            false
        });
        if is_current {
            record_stage("execution", block.executed_at - block.input.received_at);
            self.push_block(block);
        }
        is_current
    }

    /// Returns the input after `parent`, if it needs no waiting.
    fn find_ready_input(&self, parent: &ChainState) -> Option<ReadyInput> {
        let progress = self.chain.read_progress();
        if self.must_wait_for_checkpoint(&progress) || self.must_wait_for_finalization(&progress) {
            return None;
        }
        let input = find_next_input(&progress, parent, &self.batches)?;
        drop(progress);
        if input.base_height.is_none() && input.input.content.compute_charge().gas > MAX_APPENDED_PREVIEW_GAS {
            return None;
        }
        let batches = self.batches.request_batches(&input.input).into_iter().map(FutureExt::now_or_never);
        Some(ReadyInput { batches: batches.collect::<Option<_>>()?, input })
    }

    /// Returns once block `number` can be tried again. Only a failure on finalized input halts the chain, because a
    /// preview can name any anchor.
    async fn handle_live_error(&self, number: u64, error: ExecutionError) -> Result<(), Halt> {
        let Err(error) = self.wait_for_dependency(error).await else { return Ok(()) };
        warn!(chain = %self.chain.id(), number, %error, "failed to execute a block");
        self.chain.wait_until(|progress| (progress.get_finalized_input_number() >= number).then_some(())).await;
        Err(error.into())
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

    /// Waits for the header or registry whose absence caused `error`. Returns any other error.
    pub(super) async fn wait_for_dependency(&self, error: ExecutionError) -> Result<(), ExecutionError> {
        match error {
            ExecutionError::MissingHeader(height) => self.wait_for_header(height).await,
            ExecutionError::StaleRegistry { .. } => self.node.runtime.sleep(RETRY_DELAY).await,
            error => return Err(error),
        }
        Ok(())
    }

    /// Retries without end, so the caller must also wait for its input to leave the window.
    async fn wait_for_header(&self, height: Height) {
        while let Err(error) = self.node.headers.load_header(height).await {
            debug!(chain = %self.chain.id(), height, %error, "failed to fetch a base header");
            self.node.runtime.sleep(RETRY_DELAY).await;
        }
    }

    pub(super) fn push_block(&self, block: Arc<PendingBlock>) {
        self.chain.update_progress(|progress| progress.push_block(block.clone()));
        // A busy pool takes milliseconds for a large block, which must not delay the next one.
        let (pool, executed, executed_at) = (self.pool.clone(), block.executed.block.clone(), block.executed_at);
        self.node.runtime.spawn(async move { pool.apply_executed(&executed, executed_at) });
    }
}

fn find_next_step(progress: &ChainProgress, batches: &BatchService) -> Option<Step> {
    let Some(last_number) = progress.find_common_number() else { return Some(Step::Replay) };
    if last_number < progress.get_tip_number() {
        return Some(Step::RollBack { last_number });
    }
    let parent = progress.get_tip_state()?;
    Some(Step::Execute { input: find_next_input(progress, parent, batches)?, parent: parent.clone() })
}

/// Returns the input after `parent`, if it can be executed now.
fn find_next_input(progress: &ChainProgress, parent: &ChainState, batches: &BatchService) -> Option<Arc<ChainInput>> {
    let input = progress.inputs().get_input(parent.header().number + 1)?;
    (batches.is_available(input) && !progress.must_wait_for_hashing(parent)).then(|| input.clone())
}
