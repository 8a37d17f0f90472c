//! The job that executes consecutive blocks, for live execution, replay and backfill alike.

use std::sync::{Arc, OnceLock};

use interlane_execution::{ChainState, ExecutionError, PreparedBatch};
use interlane_runtime::Runtime;

use super::{ChainTracker, PendingBlock};
use crate::headers::ExecutionView;
use crate::inputs::ChainInput;

pub(super) const MAX_JOB_BLOCKS: usize = 32;
/// A job takes no further block once its blocks have used this much gas, which is about 10 ms of transfers. A slow
/// block therefore ends its job, and can be attested to while the next one executes.
const MAX_JOB_GAS: u64 = 50_000_000;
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
        mut self,
        mut find_input: impl FnMut(&ChainState) -> Option<ReadyInput>,
    ) -> Result<Vec<Arc<PendingBlock>>, ExecutionError> {
        let (mut blocks, mut gas_used) = (Vec::new(), 0);
        while blocks.len() < MAX_JOB_BLOCKS
            && gas_used < MAX_JOB_GAS
            && let Some(ReadyInput { input, batches }) = find_input(&self.parent)
        {
            let executed = match self.parent.execute_block(&input.input, &batches, &self.view) {
                Ok(executed) => executed,
                Err(error) if blocks.is_empty() => return Err(error),
                Err(_) => break,
            };
            gas_used += executed.block.header.gas_used;
            self.parent = executed.state.clone();
            let block = PendingBlock { input, executed, executed_at: self.runtime.now(), report: OnceLock::new() };
            if matches!(&self.hashing, HashingPolicy::CommittedBlocks(numbers) if numbers.contains(&block.number())) {
                block.compute_report();
            }
            blocks.push(Arc::new(block));
        }
        if let (HashingPolicy::NewestBlock(chain), [block]) = (&self.hashing, &blocks[..]) {
            let is_newest = chain.read_progress().inputs().get_tip().number <= block.number();
            if is_newest && gas_used <= MAX_EAGERLY_HASHED_GAS && self.parent.count_unhashed_blocks() == 1 {
                self.parent.compute_state_root();
            }
        }
        Ok(blocks)
    }
}
