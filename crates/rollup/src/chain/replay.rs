//! Replays the finalized inputs between a stored state and the live feed, from a feed of the chain's own.
//!
//! That feed is read only as fast as blocks execute, so a long replay takes bounded memory and delays no other chain.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use interlane_execution::ChainState;
use interlane_follower::{BaseFeed, FetchError, Pruned};
use interlane_primitives::{Commitment, Hash, Height, InputCursor};
use interlane_runtime::TimedOut;
use interlane_wire::base::ChainFilter;

use super::execution::PREFETCHED_BLOCKS;
use super::{FinalizedBlock, Halt, PendingBlock};
use crate::ChainHandle;
use crate::headers::FinalizedHeaders;
use crate::inputs::ChainInput;

/// A block whose data does not arrive within this time is assumed to be pruned.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(30);

/// Why a replay ended before the live feed.
#[derive(Debug, thiserror::Error)]
pub(super) enum ReplayError {
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error(transparent)]
    Pruned(#[from] Pruned),
    #[error("the data of a block is unavailable: {0}")]
    Unavailable(#[from] TimedOut),
    #[error("the input of block {number} is below the state's resume height")]
    MissingInput { number: u64 },
    #[error("wrong hash of a replayed block: expected {expected}, actual {actual}")]
    WrongBlock { expected: Hash, actual: Hash },
    #[error(transparent)]
    Halt(#[from] Halt),
}

pub(super) enum ReplayStep {
    Execute(Arc<ChainInput>),
    Finalize(Commitment, Height),
}

pub(super) struct Replay {
    /// The state after the steps that have been taken.
    pub state: ChainState,
    feed: BaseFeed,
    headers: Arc<FinalizedHeaders>,
    /// The cursor after the inputs that have been read.
    cursor: InputCursor,
    committed_number: u64,
    /// The replay reads on until this block's commitment, so that each earlier block gets its own.
    required_number: u64,
    steps: VecDeque<ReplayStep>,
}

impl ChainHandle {
    /// Executes the blocks after `start` until the next input is in the live feed's window.
    pub(super) async fn replay_blocks(&self, start: FinalizedBlock) -> Result<(), ReplayError> {
        let required_number =
            self.chain.progress.read().unchecked.front().map_or(0, |oldest| oldest.commitment.block_number);
        let mut replay = self.start_replay(start, required_number).await?;
        while let Some(step) = self.take_replay_step(&mut replay).await? {
            match step {
                ReplayStep::Execute(input) => self.push_block(self.replay_block(&mut replay, input).await?),
                ReplayStep::Finalize(commitment, height) => {
                    let committed = self.chain.progress.read().find_committed_state(&commitment).cloned();
                    if let Some(committed) = committed {
                        self.finalize_state(committed, commitment, height).await?;
                    }
                }
            }
        }
        Ok(())
    }

    pub(super) async fn start_replay(
        &self,
        start: FinalizedBlock,
        required_number: u64,
    ) -> Result<Replay, ReplayError> {
        let client = &self.node.base_client;
        let filter = ChainFilter::Only([self.index()].into_iter().collect());
        let base = client.fetch_state_at(start.resume_height.saturating_sub(1), &filter).await?;
        let headers = Arc::new(FinalizedHeaders::new(client.clone()));
        headers.insert(base.header.block().hash, base.header.header());
        let state = start.state;
        let cursor = state.header().input_cursor();
        let feed = client.follow(base, filter, true);
        Ok(Replay {
            state,
            feed,
            headers,
            cursor,
            committed_number: cursor.number,
            required_number,
            steps: VecDeque::new(),
        })
    }

    pub(super) async fn replay_block(
        &self,
        replay: &mut Replay,
        input: Arc<ChainInput>,
    ) -> Result<Arc<PendingBlock>, ReplayError> {
        let execution = self.execute_block(replay.state.clone(), input, &replay.headers);
        let block = self.node.runtime.timeout(BLOCK_TIMEOUT, execution).await?.map_err(Halt::from)?;
        replay.state = block.executed.state.clone();
        Ok(block)
    }

    /// Reads base blocks until enough steps are queued, and returns the first. There is none at the live window.
    pub(super) async fn take_replay_step(&self, replay: &mut Replay) -> Result<Option<ReplayStep>, ReplayError> {
        while (replay.steps.len() as u64) < PREFETCHED_BLOCKS {
            let (live_start, live_height) = {
                let progress = self.chain.progress.read();
                (progress.inputs.start(), progress.finalized_height)
            };
            if replay.cursor.number >= live_start.number && replay.committed_number >= replay.required_number {
                break;
            }
            if replay.headers.get_newest_height() >= live_height {
                return Err(ReplayError::MissingInput { number: replay.cursor.number + 1 });
            }
            for block in replay.feed.next().await?.finalized {
                replay.headers.insert(block.hash, &block.header);
                let Some(update) = block.find_chain(self.index()) else { continue };
                let known_number = replay.cursor.number;
                for input in update.inputs.iter().filter(|input| input.number > known_number) {
                    if input.parent_hash != replay.cursor.hash {
                        return Err(ReplayError::MissingInput { number: replay.cursor.number + 1 });
                    }
                    self.request_batches(input);
                    let input = ChainInput::new(input.clone(), Some(block.header.height), self.node.runtime.now());
                    replay.cursor = input.cursor;
                    replay.steps.push_back(ReplayStep::Execute(input));
                }
                let commitment = update.chain.record.commitment;
                if commitment.block_number > replay.committed_number {
                    replay.committed_number = commitment.block_number;
                    replay.steps.push_back(ReplayStep::Finalize(commitment, block.header.height));
                }
            }
        }
        Ok(replay.steps.pop_front())
    }
}
