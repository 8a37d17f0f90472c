//! Replays finalized inputs, from a base feed of the chain's own.
//!
//! The unit of work is a span of consecutive blocks: one request fetches its batches, one job recovers their senders
//! and one job executes them. The feed is read only a few spans ahead, so a long replay takes bounded memory.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use interlane_execution::{ChainState, ExecutionError, PreparedBatch, UnpreparedBatch, prepare_batches};
use interlane_follower::{BaseFeed, FeedError, FetchError};
use interlane_primitives::{Commitment, Hash, Height, InputCursor};
use interlane_runtime::{Priority, Task};
use interlane_wire::base::ChainFilter;

use super::{ChainDriver, FinalizedBlock, Halt, PendingBlock};
use crate::batches::list_batches;
use crate::headers::{ExecutionView, FinalizedHeaders};
use crate::inputs::ChainInput;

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
    MissingBatch(#[from] interlane_storage::FetchError),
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
    /// The state after the spans that have been returned.
    pub state: ChainState,
    feed: BaseFeed,
    headers: Arc<FinalizedHeaders>,
    position: FeedPosition,
    /// Stays set, because an end that follows the head can move faster than a span's round trip.
    has_reached_end: bool,
    prefetched: VecDeque<PrefetchedSpan>,
}

impl Replay {
    pub async fn start(driver: &Arc<ChainDriver>, start: FinalizedBlock) -> Result<Self, ReplayError> {
        let client = &driver.node.base_client;
        let filter = ChainFilter::Only([driver.chain.index()].into_iter().collect());
        let base = client.fetch_state_at(start.resume_height.saturating_sub(1), &filter).await?;
        let headers = Arc::new(FinalizedHeaders::new(client.clone()));
        headers.insert(base.header.block().hash, base.header.header());
        let input = start.state.header().input_cursor();
        Ok(Self {
            driver: driver.clone(),
            state: start.state,
            feed: client.follow(base, filter, true),
            headers,
            position: FeedPosition { input, committed_number: input.number },
            has_reached_end: false,
            prefetched: VecDeque::new(),
        })
    }

    /// Executes the next span. There is none once everything has been returned up to a position that `is_end` accepts.
    ///
    /// Only the recovery of senders has `priority`. It is most of the work, and paces the sequential execution.
    pub async fn execute_next_span(
        &mut self,
        priority: Priority,
        is_end: impl Fn(FeedPosition) -> bool,
    ) -> Result<Option<Span<PendingBlock>>, ReplayError> {
        while self.prefetched.len() < PREFETCHED_SPANS && !self.has_reached_end {
            let span = self.read_span(&is_end).await?;
            let batches = span.blocks.iter().flat_map(|input| list_batches(&input.input));
            let preparation = self.driver.clone().prepare_span(batches.map(|info| info.digest).collect(), priority);
            let batches = self.driver.node.runtime.spawn(preparation).abort_on_drop();
            self.prefetched.push_back(PrefetchedSpan { span, batches });
        }
        let Some(PrefetchedSpan { span, batches }) = self.prefetched.pop_front() else { return Ok(None) };
        // The task is aborted only when the process stops.
        let Ok(batches) = batches.await else { return std::future::pending().await };
        Ok(Some(self.execute_span(span, batches?).await?))
    }

    async fn read_span(&mut self, is_end: impl Fn(FeedPosition) -> bool) -> Result<Span<ChainInput>, ReplayError> {
        let (mut span, mut byte_count) = (Span { blocks: Vec::new(), commitments: Vec::new() }, 0);
        while byte_count < SPAN_BYTES && span.blocks.len() < SPAN_BLOCKS {
            if is_end(self.position) {
                self.has_reached_end = true;
                break;
            }
            // Every end is at or below the live feed's height, which can only have grown since `is_end` was called.
            if self.headers.get_newest_height() >= self.driver.chain.read_progress().finalized_height() {
                return Err(ReplayError::MissingInput { number: self.position.input.number + 1 });
            }
            for block in self.feed.next().await?.finalized {
                self.headers.insert(block.hash, &block.header);
                let Some(update) = block.find_chain(self.driver.chain.index()) else { continue };
                let known_number = self.position.input.number;
                for input in update.inputs.iter().filter(|input| input.number > known_number) {
                    if input.parent_hash != self.position.input.hash {
                        return Err(ReplayError::MissingInput { number: self.position.input.number + 1 });
                    }
                    byte_count += input.content.compute_charge().bytes;
                    let input =
                        ChainInput::new(input.clone(), Some(block.header.height), self.driver.node.runtime.now());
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

    async fn execute_span(
        &mut self,
        Span { blocks: inputs, commitments }: Span<ChainInput>,
        batches: PreparedBatches,
    ) -> Result<Span<PendingBlock>, Halt> {
        let node = &self.driver.node;
        // The last blocks of a span are committed in the next ones.
        let known_commitments =
            commitments.iter().chain(self.prefetched.iter().flat_map(|next| &next.span.commitments));
        let committed_numbers = known_commitments.map(|(commitment, _)| commitment.block_number).collect();
        let output = Span { blocks: Vec::new(), commitments };
        let mut job = SpanJob { state: self.state.clone(), inputs, batches, committed_numbers, output };
        loop {
            let view = ExecutionView { headers: self.headers.clone(), registry: node.get_registry() };
            let result;
            (result, job) = node.runtime.run_blocking(move || (job.execute_blocks(&view), job)).await;
            match result {
                Ok(()) => break,
                Err(error) => self.driver.wait_for_dependency(&self.headers, error).await?,
            }
        }
        self.state = job.state;
        Ok(job.output)
    }
}

struct SpanJob {
    /// The state after the blocks of `output`.
    state: ChainState,
    inputs: Vec<Arc<ChainInput>>,
    /// Those of the inputs that are not executed yet.
    batches: PreparedBatches,
    committed_numbers: Vec<u64>,
    output: Span<PendingBlock>,
}

impl SpanJob {
    /// Executes the remaining inputs, and hashes the committed blocks. After an error, a further call continues.
    fn execute_blocks(&mut self, view: &ExecutionView) -> Result<(), ExecutionError> {
        for input in &self.inputs[self.output.blocks.len()..] {
            let batch_count = list_batches(&input.input).len();
            let executed = self.state.execute_block(&input.input, &self.batches[..batch_count], view)?;
            self.batches.drain(..batch_count);
            self.state = executed.state.clone();
            let block = PendingBlock {
                input: input.clone(),
                executed,
                executed_at: input.received_at,
                report: OnceLock::new(),
            };
            if self.committed_numbers.contains(&block.number()) {
                block.compute_report();
            }
            self.output.blocks.push(Arc::new(block));
        }
        Ok(())
    }
}

impl ChainDriver {
    /// Fetches the batches with `digests`, and recovers their senders.
    async fn prepare_span(
        self: Arc<Self>,
        digests: Vec<Hash>,
        priority: Priority,
    ) -> Result<PreparedBatches, ReplayError> {
        let batches = self.batches.fetch_batches(&digests).await?;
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
        Ok(self.node.runtime.run_bulk_job(priority, prepare).await)
    }
}
