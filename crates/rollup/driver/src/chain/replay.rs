//! Replays finalized inputs, from a base feed of the chain's own.
//!
//! The unit of work is a span of consecutive blocks: one request fetches its batches, and one job recovers their
//! senders. The feed is read only a few spans and one input window ahead, so a long replay takes bounded memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use interlane_execution::{ChainState, ExecutionError, PreparedBatch, UnpreparedBatch, prepare_batches};
use interlane_follower::{BaseFeed, FeedError, FetchError};
use interlane_primitives::{Commitment, Hash, Height, InputCursor};
use interlane_runtime::Task;
use interlane_wire::base::ChainFilter;

use super::job::{ExecutionJob, HashingPolicy, MAX_JOB_BLOCKS, ReadyInput};
use super::recovery::BulkJobs;
use super::{ChainDriver, FinalizedBlock, Halt, PendingBlock};
use crate::StorageError;
use crate::batches::{BatchError, list_batches};
use crate::headers::{ExecutionView, FinalizedHeaders};
use crate::inputs::{ChainInput, get_window_length};

/// A span ends with the base block that brings it to this size, which is about 3,000 transfers, or to this many blocks.
const SPAN_BYTES: u64 = 512 * 1024;
const SPAN_BLOCKS: usize = 64;
/// Spans whose batches are fetched and recovered ahead of execution.
const PREFETCHED_SPANS: usize = 3;

/// Why a replay ended early.
#[derive(Debug, thiserror::Error)]
pub(super) enum ReplayError {
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error(transparent)]
    Feed(#[from] FeedError),
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the input of block {number} is below the state's resume height")]
    MissingInput { number: u64 },
    #[error("wrong hash of a replayed block: expected {expected}, actual {actual}")]
    WrongBlock { expected: Hash, actual: Hash },
    #[error(transparent)]
    Halt(#[from] Halt),
}

/// The blocks that consecutive base blocks ordered, and the commitments that they accepted.
pub(super) struct Span<Block> {
    pub blocks: Vec<Arc<Block>>,
    /// Each with the height of its base block. It is to a block of this span or of an earlier one.
    pub commitments: Vec<(Commitment, Height)>,
}

type PreparedBatches = Vec<Arc<PreparedBatch>>;

struct PrefetchedSpan {
    span: Span<ChainInput>,
    batches: Task<Result<PreparedBatches, ReplayError>>,
}

/// How far a replay has read its feed.
#[derive(Clone, Copy)]
pub(super) struct FeedPosition {
    pub input: InputCursor,
    pub committed_number: u64,
}

pub(super) struct Replay {
    driver: Arc<ChainDriver>,
    /// The state after the blocks that have been returned or skipped.
    pub state: ChainState,
    /// The consecutive states after `state` that the node had executed before. Emptied at the first new block.
    executed: VecDeque<ChainState>,
    feed: BaseFeed,
    headers: Arc<FinalizedHeaders>,
    peer_timeout: Duration,
    position: FeedPosition,
    /// Stays set, because an end that follows the head can move faster than a span's round trip.
    end: Option<FeedEnd>,
    prefetched: VecDeque<PrefetchedSpan>,
    /// What remains of the current span.
    ready: VecDeque<ReadyInput>,
    commitments: VecDeque<(Commitment, Height)>,
}

#[derive(Clone, Copy)]
enum FeedEnd {
    Accepted,
    /// The feed has reached the live one without a position that the caller accepts.
    Exhausted,
}

impl Replay {
    /// Replays the inputs after `start`. Those that match `executed`, the states after `start`, are not executed again.
    pub async fn start(
        driver: &Arc<ChainDriver>,
        start: FinalizedBlock,
        executed: VecDeque<ChainState>,
        peer_timeout: Duration,
    ) -> Result<Self, ReplayError> {
        let client = &driver.node.base_client;
        let filter = ChainFilter::Only([driver.chain.index()].into_iter().collect());
        let base = client.fetch_state_at(start.resume_height.saturating_sub(1), &filter).await?;
        let headers = Arc::new(FinalizedHeaders::new(client.clone()));
        headers.insert(base.header.block().hash, base.header.header());
        let input = start.state.header().input_cursor();
        Ok(Self {
            driver: driver.clone(),
            state: start.state,
            executed,
            feed: client.follow(base, filter, true),
            headers,
            peer_timeout,
            position: FeedPosition { input, committed_number: input.number },
            end: None,
            prefetched: VecDeque::new(),
            ready: VecDeque::new(),
            commitments: VecDeque::new(),
        })
    }

    /// Runs the next job, and returns its blocks with the commitments that have become executed. There is none once
    /// everything has been returned up to a position that `is_end` accepts.
    ///
    /// Only the recovery of senders runs through `jobs`. It is most of the work, and paces the sequential execution.
    pub async fn execute_next_blocks(
        &mut self,
        jobs: &BulkJobs,
        is_end: impl Fn(FeedPosition) -> bool,
    ) -> Result<Option<Span<PendingBlock>>, ReplayError> {
        if self.ready.is_empty() && !self.load_next_span(jobs, is_end).await? {
            return Ok(None);
        }
        let blocks = if self.ready.is_empty() { Vec::new() } else { self.run_job().await? };
        let executed_count =
            self.commitments.partition_point(|(commitment, _)| commitment.block_number <= self.state.header().number);
        Ok(Some(Span { blocks, commitments: self.commitments.drain(..executed_count).collect() }))
    }

    /// Returns whether there was another span.
    async fn load_next_span(
        &mut self,
        jobs: &BulkJobs,
        is_end: impl Fn(FeedPosition) -> bool,
    ) -> Result<bool, ReplayError> {
        while self.prefetched.len() < PREFETCHED_SPANS && self.end.is_none() && self.can_read_ahead(&[]) {
            let span = self.read_span(&is_end).await?;
            let digests = span.blocks.iter().flat_map(|input| list_batches(&input.input)).map(|info| info.digest);
            let preparation = self.driver.clone().prepare_span(digests.collect(), self.peer_timeout, jobs.clone());
            let batches = self.driver.node.runtime.spawn(preparation).abort_on_drop();
            self.prefetched.push_back(PrefetchedSpan { span, batches });
        }
        let Some(PrefetchedSpan { span, batches }) = self.prefetched.pop_front() else {
            return match self.end {
                Some(FeedEnd::Exhausted) => Err(ReplayError::MissingInput { number: self.position.input.number + 1 }),
                _ => Ok(false),
            };
        };
        // The task is aborted only when the process stops.
        let Ok(batches) = batches.await else { return std::future::pending().await };
        let mut batches = batches?.into_iter();
        for input in span.blocks {
            let batches = batches.by_ref().take(list_batches(&input.input).len()).collect();
            self.ready.push_back(ReadyInput { input, batches });
        }
        self.commitments.extend(span.commitments);
        Ok(true)
    }

    /// Moves `state` to the executed state with `input_hash`, and returns whether there is one.
    fn skip_to_executed(&mut self, number: u64, input_hash: Hash) -> bool {
        let is_match = |state: &ChainState| state.header().number == number && state.header().input_hash == input_hash;
        let Some(index) = self.executed.iter().position(is_match) else { return false };
        self.state = self.executed.drain(..=index).next_back().expect("the range is not empty");
        self.position.input = self.state.header().input_cursor();
        true
    }

    /// Returns whether `headers` would, after the next base block, still hold every header that the unexecuted inputs
    /// can refer to. Those are the prefetched inputs and then `new_inputs`.
    fn can_read_ahead(&self, new_inputs: &[Arc<ChainInput>]) -> bool {
        let mut inputs = self.prefetched.iter().flat_map(|next| &next.span.blocks).chain(new_inputs);
        let window_length = get_window_length(&self.driver.node.parameters);
        let oldest_height = inputs.next().and_then(|input| input.base_height);
        oldest_height.is_none_or(|height| self.headers.get_newest_height() < height.saturating_add(window_length))
    }

    async fn read_span(&mut self, is_end: impl Fn(FeedPosition) -> bool) -> Result<Span<ChainInput>, ReplayError> {
        let (mut span, mut byte_count) = (Span { blocks: Vec::new(), commitments: Vec::new() }, 0);
        while byte_count < SPAN_BYTES && span.blocks.len() < SPAN_BLOCKS && self.can_read_ahead(&span.blocks) {
            if is_end(self.position) {
                self.end = Some(FeedEnd::Accepted);
                break;
            }
            // Every end is at or below the live feed's height, which can only have grown since `is_end` was called.
            if self.headers.get_newest_height() >= self.driver.chain.read_progress().finalized_height() {
                self.end = Some(FeedEnd::Exhausted);
                break;
            }
            for block in self.feed.next().await?.finalized {
                self.headers.insert(block.hash, &block.header);
                let Some(update) = block.find_chain(self.driver.chain.index()) else { continue };
                let known_number = self.position.input.number;
                for input in update.inputs.iter().filter(|input| input.number > known_number) {
                    // The validators can have pruned the inputs of blocks that this node has executed.
                    if input.parent_hash != self.position.input.hash
                        && !self.skip_to_executed(input.number - 1, input.parent_hash)
                    {
                        return Err(ReplayError::MissingInput { number: self.position.input.number + 1 });
                    }
                    let input =
                        ChainInput::new(input.clone(), Some(block.header.height), self.driver.node.runtime.now());
                    if self.skip_to_executed(input.cursor.number, input.cursor.hash) {
                        continue;
                    }
                    self.executed.clear();
                    byte_count += input.input.content.compute_charge().bytes;
                    self.position.input = input.cursor;
                    span.blocks.push(input);
                }
                let commitment = update.chain.record.commitment;
                if commitment.block_number > self.position.committed_number {
                    self.position.committed_number = commitment.block_number;
                    span.commitments.push((commitment, block.header.height));
                }
            }
        }
        Ok(span)
    }

    async fn run_job(&mut self) -> Result<Vec<Arc<PendingBlock>>, ReplayError> {
        let node = &self.driver.node;
        loop {
            // The last blocks of a span are committed in the next ones.
            let commitments =
                self.commitments.iter().chain(self.prefetched.iter().flat_map(|next| &next.span.commitments));
            let job = ExecutionJob {
                runtime: node.runtime.clone(),
                parent: self.state.clone(),
                view: ExecutionView { headers: self.headers.clone(), registry: node.get_registry() },
                hashing: HashingPolicy::CommittedBlocks(
                    commitments.map(|(commitment, _)| commitment.block_number).collect(),
                ),
            };
            let mut inputs = Vec::from_iter(self.ready.iter().take(MAX_JOB_BLOCKS).cloned()).into_iter();
            match node.runtime.run_blocking(move || job.execute_blocks(|_| inputs.next())).await {
                Ok(blocks) => {
                    self.ready.drain(..blocks.len());
                    if let Some(last) = blocks.last() {
                        self.state = last.executed.state.clone();
                    }
                    return Ok(blocks);
                }
                // The validators may have pruned it, and then only a snapshot helps.
                Err(ExecutionError::MissingHeader(height)) => self.headers.load_header(height).await?,
                Err(error) => self.driver.wait_for_dependency(error).await.map_err(Halt::from)?,
            }
        }
    }
}

impl ChainDriver {
    /// Fetches the batches with `digests`, and recovers their senders.
    async fn prepare_span(
        self: Arc<Self>,
        digests: Vec<Hash>,
        peer_timeout: Duration,
        jobs: BulkJobs,
    ) -> Result<PreparedBatches, ReplayError> {
        let batches = self.batches.fetch_old_batches(&digests, peer_timeout).await?;
        let (network_id, chain) = (self.node.network.network_id(), self.chain.id());
        let prepare = move || {
            let items = Vec::from_iter(batches.iter().map(|batch| batch.decode_items().unwrap_or_default()));
            let batches = Vec::from_iter(items.iter().map(|items| UnpreparedBatch {
                chain,
                items,
                signer_hints: &[],
                recovered: &[],
            }));
            prepare_batches(network_id, &batches).into_iter().map(Arc::new).collect()
        };
        Ok(jobs.run_job(prepare).await)
    }
}
