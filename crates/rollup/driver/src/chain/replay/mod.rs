//! Replays finalized inputs, from a base feed of the chain's own.
//!
//! The unit of work is a span of consecutive blocks: one request fetches its batches, and one job recovers their
//! senders. The feed is read only a few spans and one input window ahead, so a long replay takes bounded memory.

mod archived;
mod reader;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use interlane_execution::{ChainState, ExecutionError, PreparedBatch, UnpreparedBatch, prepare_batches};
use interlane_follower::{FeedError, FetchError};
use interlane_network::NetworkError;
use interlane_primitives::{Batch, Commitment, Hash, Height};
use interlane_rollup_state::FinalizedBlock;
use interlane_runtime::Task;
use interlane_wire::RequestError;

pub(super) use self::reader::FeedPosition;
use self::reader::{FeedEnd, SpanReader};
use super::job::{ExecutionJob, HashingPolicy, MAX_JOB_BLOCKS, ReadyInput};
use super::{ChainDriver, Halt};
use crate::batches::{BatchError, list_batches};
use crate::bulk_jobs::BulkJobs;
use crate::headers::ExecutionView;
use crate::inputs::ChainInput;
use crate::tracker::PendingBlock;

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
    Archive(#[from] interlane_archive::ArchiveError),
    #[error("the input of block {number} is below the state's resume height")]
    MissingInput { number: u64 },
    #[error("wrong hash of a replayed block: expected {expected}, actual {actual}")]
    WrongBlock { expected: Hash, actual: Hash },
    #[error(transparent)]
    Halt(#[from] Halt),
}

impl ReplayError {
    /// Returns whether an input or a batch is no longer stored.
    pub fn is_pruned(&self) -> bool {
        matches!(
            self,
            Self::Fetch(FetchError::Network(NetworkError::Refused(
                RequestError::Pruned(_) | RequestError::NotFound(_)
            ))) | Self::Feed(FeedError::Pruned { .. })
                | Self::Batch(BatchError::Pruned(_))
                | Self::MissingInput { .. }
        )
    }
}

/// The blocks that consecutive base blocks ordered, and the commitments that they accepted.
pub(super) struct Span<Block> {
    pub blocks: Vec<Arc<Block>>,
    /// Each with the height of its base block, or 0 if that is unknown. It is to a block of this span or of an earlier one.
    pub commitments: Vec<(Commitment, Height)>,
}

type PreparedBatches = Vec<Arc<PreparedBatch>>;

struct PrefetchedSpan {
    span: Span<ChainInput>,
    batches: Task<Result<PreparedBatches, ReplayError>>,
}

pub(super) struct Replay {
    driver: Arc<ChainDriver>,
    /// The state after the blocks that have been returned or skipped.
    pub state: ChainState,
    reader: SpanReader,
    peer_timeout: Duration,
    prefetched: VecDeque<PrefetchedSpan>,
    /// What remains of the current span.
    ready: VecDeque<ReadyInput>,
    commitments: VecDeque<(Commitment, Height)>,
}

impl Replay {
    /// Replays the inputs after `start`. Those that match `executed`, the states after `start`, are not executed again.
    pub async fn start(
        driver: &Arc<ChainDriver>,
        start: FinalizedBlock,
        executed: VecDeque<ChainState>,
        peer_timeout: Duration,
    ) -> Result<Self, ReplayError> {
        Ok(Self {
            driver: driver.clone(),
            reader: SpanReader::open(driver, &start, executed).await?,
            state: start.state,
            peer_timeout,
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
        while self.prefetched.len() < PREFETCHED_SPANS && self.reader.end.is_none() {
            let oldest = self.prefetched.iter().find_map(|next| next.span.blocks.first());
            if !self.reader.can_read_ahead(oldest) {
                break;
            }
            let span = self.reader.read_span(oldest, &is_end).await?;
            let digests = span.blocks.iter().flat_map(|input| list_batches(&input.input)).map(|info| info.digest);
            let (digests, archived) = (digests.collect(), self.reader.take_archived_batches());
            let preparation = self.driver.clone().prepare_span(digests, archived, self.peer_timeout, jobs.clone());
            let batches = self.driver.node.runtime.spawn(preparation).abort_on_drop();
            self.prefetched.push_back(PrefetchedSpan { span, batches });
        }
        if let Some(state) = self.reader.skipped_state.take() {
            self.state = state;
        }
        let Some(PrefetchedSpan { span, batches }) = self.prefetched.pop_front() else {
            return match self.reader.end {
                Some(FeedEnd::Exhausted) => {
                    Err(ReplayError::MissingInput { number: self.reader.position.input.number + 1 })
                }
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

    async fn run_job(&mut self) -> Result<Vec<Arc<PendingBlock>>, ReplayError> {
        let node = &self.driver.node;
        loop {
            // The last blocks of a span are committed in the next ones.
            let commitments =
                self.commitments.iter().chain(self.prefetched.iter().flat_map(|next| &next.span.commitments));
            let job = ExecutionJob {
                runtime: node.runtime.clone(),
                parent: self.state.clone(),
                view: ExecutionView { headers: self.reader.headers.clone(), registry: node.get_registry() },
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
                Err(ExecutionError::MissingHeader(height)) => {
                    self.reader.load_cited_header(height, self.ready[0].input.cursor.anchor).await?
                }
                Err(error) => self.driver.wait_for_dependency(error).await.map_err(Halt::from)?,
            }
        }
    }
}

impl ChainDriver {
    /// Fetches the batches with `digests` that are not among `archived`, and recovers their senders.
    async fn prepare_span(
        self: Arc<Self>,
        digests: Vec<Hash>,
        archived: HashMap<Hash, Batch>,
        peer_timeout: Duration,
        jobs: BulkJobs,
    ) -> Result<PreparedBatches, ReplayError> {
        let missing = Vec::from_iter(digests.iter().copied().filter(|digest| !archived.contains_key(digest)));
        let mut fetched = self.batches.fetch_old_batches(&missing, peer_timeout).await?.into_iter();
        let batches = Vec::from_iter(
            digests.iter().filter_map(|digest| archived.get(digest).cloned().or_else(|| fetched.next())),
        );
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
