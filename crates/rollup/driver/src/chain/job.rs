//! The job that executes consecutive blocks, for live execution, replay and backfill alike.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use interlane_execution::{ChainState, ExecutionError, PreparedBatch};
use interlane_runtime::Runtime;

use crate::headers::ExecutionView;
use crate::inputs::ChainInput;
use crate::tracker::{ChainTracker, PendingBlock};

pub(super) const MAX_JOB_BLOCKS: usize = 32;
/// A job takes no further block once its blocks have used this much gas, which is about 10 ms of transfers. A slow
/// block therefore ends its job, and can be attested to while the next one executes.
const MAX_JOB_GAS: u64 = 50_000_000;
/// The limits of a job that publishes each block at once. A longer one would lose its thread's priority.
const MAX_STREAMED_GAS: u64 = 400_000_000;
const MAX_STREAMING_DURATION: Duration = Duration::from_millis(80);
/// A block that used at most this much gas is hashed by the job that executed it, while its trie paths are in the CPU's
/// cache. A larger one is hashed beside the execution of its successor.
const MAX_EAGERLY_HASHED_GAS: u64 = 8_000_000;

/// An input whose batches are prepared.
#[derive(Clone)]
pub(super) struct ReadyInput {
    pub input: Arc<ChainInput>,
    pub batches: Vec<Arc<PreparedBatch>>,
}

/// Which blocks a job hashes itself. The others are left to `commitments`.
pub(super) enum HashingPolicy {
    /// A small block that is the chain's newest input, and whose parent is hashed.
    NewestBlock(Arc<ChainTracker>),
    /// The blocks with these numbers, which are known to be committed.
    CommittedBlocks(Vec<u64>),
}

pub(super) struct ExecutionJob {
    pub runtime: Runtime,
    pub parent: ChainState,
    pub view: ExecutionView,
    pub hashing: HashingPolicy,
}

impl ExecutionJob {
    /// Executes the inputs that `find_input` returns for each parent state, up to the limits of a job. A chain that is
    /// behind thus does not queue for a thread once for each block.
    ///
    /// Only the first block's error is returned. A later block that fails is the first of the next job.
    pub fn execute_blocks(
        self,
        find_input: impl FnMut(&ChainState) -> Option<ReadyInput>,
    ) -> Result<Vec<Arc<PendingBlock>>, ExecutionError> {
        let mut blocks = Vec::new();
        let last = self.execute_until(|gas_used| gas_used >= MAX_JOB_GAS, find_input, |block| blocks.push(block))?;
        blocks.extend(last);
        Ok(blocks)
    }

    /// Like [`Self::execute_blocks`], but passes each block to `publish` before it executes the next, and returns only the
    /// last. On a busy machine, a chain would otherwise wait for two threads between any two large blocks.
    pub fn stream_blocks(
        self,
        find_input: impl FnMut(&ChainState) -> Option<ReadyInput>,
        publish: impl FnMut(Arc<PendingBlock>),
    ) -> Result<Option<Arc<PendingBlock>>, ExecutionError> {
        let (runtime, deadline) = (self.runtime.clone(), self.runtime.now() + MAX_STREAMING_DURATION);
        self.execute_until(|gas_used| gas_used >= MAX_STREAMED_GAS || runtime.now() >= deadline, find_input, publish)
    }

    /// Asks `is_exhausted` after each block, with the gas that the job has used.
    fn execute_until(
        mut self,
        is_exhausted: impl Fn(u64) -> bool,
        mut find_input: impl FnMut(&ChainState) -> Option<ReadyInput>,
        mut publish: impl FnMut(Arc<PendingBlock>),
    ) -> Result<Option<Arc<PendingBlock>>, ExecutionError> {
        let (mut last, mut gas_used) = (None, 0);
        for block_index in 0..MAX_JOB_BLOCKS {
            let Some(ReadyInput { input, batches }) = find_input(&self.parent) else { break };
            last.take().into_iter().for_each(&mut publish);
            let executed = match self.parent.execute_block(&input.input, &batches, &self.view) {
                Ok(executed) => executed,
                Err(error) if block_index == 0 => return Err(error),
                Err(_) => break,
            };
            gas_used += executed.block.header.gas_used;
            self.parent = executed.state.clone();
            let block = PendingBlock { input, executed, executed_at: self.runtime.now(), report: OnceLock::new() };
            match &self.hashing {
                HashingPolicy::CommittedBlocks(numbers) if numbers.contains(&block.number()) => {
                    _ = block.compute_report()
                }
                HashingPolicy::NewestBlock(chain)
                    if gas_used <= MAX_EAGERLY_HASHED_GAS
                        && self.parent.count_unhashed_blocks() == 1
                        && chain.read_progress().inputs().get_tip().number <= block.number() =>
                {
                    self.parent.compute_state_root();
                }
                _ => {}
            }
            last = Some(Arc::new(block));
            if is_exhausted(gas_used) {
                break;
            }
        }
        Ok(last)
    }
}
