//! Reads a chain's finalized inputs and commitments in spans: first those that it pins below the start, then a base feed.
//! A node with an archive reads both from there, for as long as that has them.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use interlane_execution::ChainState;
use interlane_follower::{BaseBlock, BaseFeed, InputReader};
use interlane_primitives::{Batch, BlockInput, BlockRef, Commitment, Hash, Height, InputCursor};
use interlane_rollup_state::FinalizedBlock;
use interlane_wire::base::ChainFilter;
use tracing::warn;

use super::archived::{ArchivedItem, ArchivedLog};
use super::{ReplayError, Span};
use crate::chain::ChainDriver;
use crate::headers::FinalizedHeaders;
use crate::inputs::{ChainInput, get_window_length};

/// A span ends with the base block that brings it to this size, which is about 3,000 transfers, or to this many blocks.
const SPAN_BYTES: u64 = 512 * 1024;
const SPAN_BLOCKS: usize = 64;

/// How far a replay has read.
#[derive(Clone, Copy)]
pub(in crate::chain) struct FeedPosition {
    pub input: InputCursor,
    pub committed_number: u64,
}

#[derive(Clone, Copy)]
pub(super) enum FeedEnd {
    Accepted,
    /// The feed has reached the live one without a position that the caller accepts.
    Exhausted,
}

/// The inputs up to the base block at which the feed starts: those that were uncommitted at a snapshot, or are below the floor.
struct PinnedInputs {
    reader: InputReader,
    page: std::vec::IntoIter<BlockInput>,
    /// The chain's commitment at that base block.
    commitment: Commitment,
}

pub(super) struct SpanReader {
    driver: Arc<ChainDriver>,
    /// The consecutive states after the start that the node had executed before. Emptied at the first new block.
    executed: VecDeque<ChainState>,
    /// The newest of them that matches the inputs, until the caller takes it.
    pub skipped_state: Option<ChainState>,
    pinned: Option<PinnedInputs>,
    /// Absent while `archived` is read.
    feed: Option<BaseFeed>,
    archived: Option<ArchivedLog>,
    pub headers: Arc<FinalizedHeaders>,
    pub position: FeedPosition,
    /// Stays set, because an end that follows the head can move faster than a span's round trip.
    pub end: Option<FeedEnd>,
}

impl SpanReader {
    pub async fn open(
        driver: &Arc<ChainDriver>,
        start: &FinalizedBlock,
        executed: VecDeque<ChainState>,
    ) -> Result<Self, ReplayError> {
        let (input, height) = (start.state.header().input_cursor(), start.resume_height.saturating_sub(1));
        let mut opened = Self {
            driver: driver.clone(),
            executed,
            skipped_state: None,
            pinned: None,
            feed: None,
            archived: None,
            headers: Arc::new(FinalizedHeaders::new(driver.node.base_client.clone())),
            position: FeedPosition { input, committed_number: input.number },
            end: None,
        };
        // Before the first floor, an earlier release may have pruned any height.
        let floor_height = driver.node.get_floor_height();
        if let Some(archive) =
            driver.node.config.archive.as_ref().filter(|_| floor_height == 0 || height < floor_height)
        {
            match ArchivedLog::open(archive, driver.chain.index(), input, height, &opened.headers).await {
                Ok(archived) => opened.archived = archived,
                Err(error) => warn!(chain = %driver.chain.id(), %error, "replaying without the archive"),
            }
        }
        if opened.archived.is_none() {
            opened.open_feed(height).await?;
        }
        Ok(opened)
    }

    /// Continues with the validators' blocks after `height`.
    async fn open_feed(&mut self, height: Height) -> Result<(), ReplayError> {
        let (client, index) = (self.driver.node.base_client.clone(), self.driver.chain.index());
        let filter = ChainFilter::Only([index].into_iter().collect());
        let base = client.fetch_state_at(height, &filter).await?;
        self.headers.insert(base.header.block().hash, base.header.header());
        let record = base.chains.iter().find(|chain| chain.proof.index == index).map(|chain| chain.record);
        self.feed = Some(client.follow(base, filter, true));
        let number = self.position.input.number;
        if let Some(record) = record.filter(|record| record.input.number > number)
            && !self.skip_to_executed(record.input.number, record.input.hash)
        {
            let reader = client.open_inputs(index, number, record.input).await?;
            self.pinned = Some(PinnedInputs { reader, page: Default::default(), commitment: record.commitment });
        }
        Ok(())
    }

    /// Returns the batches that the archive has supplied since the last call.
    pub fn take_archived_batches(&mut self) -> HashMap<Hash, Batch> {
        self.archived.as_mut().map(|archived| std::mem::take(&mut archived.batches)).unwrap_or_default()
    }

    /// Loads the header at `height`, which a finalized input with `anchor` cites.
    pub async fn load_cited_header(&mut self, height: Height, anchor: BlockRef) -> Result<(), ReplayError> {
        if let Some(archived) = self.archived.as_ref().filter(|archived| height <= archived.height) {
            archived.load_header(height, &self.headers).await?;
        }
        if self.headers.get_header(height).is_none() {
            self.headers.load_cited_header(height, anchor).await?;
        }
        Ok(())
    }

    /// Returns whether `headers` would, after the next base block, still hold every header that the `oldest` unexecuted
    /// input can refer to.
    pub fn can_read_ahead(&self, oldest: Option<&Arc<ChainInput>>) -> bool {
        let window_length = get_window_length(&self.driver.node.parameters);
        let oldest_height = oldest.and_then(|input| input.base_height);
        oldest_height.is_none_or(|height| self.headers.get_newest_height() < height.saturating_add(window_length))
    }

    /// Reads the next span, or up to a position that `is_end` accepts. `oldest` is the first unexecuted input before it.
    pub async fn read_span(
        &mut self,
        oldest: Option<&Arc<ChainInput>>,
        is_end: impl Fn(FeedPosition) -> bool,
    ) -> Result<Span<ChainInput>, ReplayError> {
        let mut span = Span::<ChainInput> { blocks: Vec::new(), commitments: Vec::new() };
        while span.blocks.len() < SPAN_BLOCKS
            && span.blocks.iter().map(|input| input.input.content.compute_charge().bytes).sum::<u64>() < SPAN_BYTES
            && self.can_read_ahead(oldest.or(span.blocks.first()))
        {
            if is_end(self.position) {
                self.end = Some(FeedEnd::Accepted);
                break;
            } else if self.pinned.is_some() {
                self.read_pinned_input(&mut span).await?;
            // Every end is at or below the live feed's height, which can only have grown since `is_end` was called.
            } else if self.archived.as_ref().is_none_or(ArchivedLog::has_passed_origin)
                && self.headers.get_newest_height() >= self.driver.chain.read_progress().finalized_height()
            {
                self.end = Some(FeedEnd::Exhausted);
                break;
            } else {
                self.read_base_blocks(&mut span).await?;
            }
        }
        Ok(span)
    }

    async fn read_pinned_input(&mut self, span: &mut Span<ChainInput>) -> Result<(), ReplayError> {
        let Some(pinned) = &mut self.pinned else { return Ok(()) };
        if pinned.page.len() == 0 {
            pinned.page = pinned.reader.next_page().await?.into_iter();
        }
        let (Some(input), commitment) = (pinned.page.next(), pinned.commitment) else {
            self.pinned = None;
            return Ok(());
        };
        self.push_pinned_input(span, &input, commitment)
    }

    fn push_pinned_input(
        &mut self,
        span: &mut Span<ChainInput>,
        input: &BlockInput,
        commitment: Commitment,
    ) -> Result<(), ReplayError> {
        // A replay that resumes after this input starts at the same base block.
        self.push_input(span, input, self.headers.get_newest_height() + 1)?;
        if input.number == commitment.block_number {
            self.push_commitment(span, commitment, 0);
        }
        Ok(())
    }

    async fn read_base_blocks(&mut self, span: &mut Span<ChainInput>) -> Result<(), ReplayError> {
        if let Some(feed) = &mut self.feed {
            return feed.next().await?.finalized.iter().try_for_each(|block| self.push_block(span, block));
        }
        let archived = self.archived.as_mut().expect("a reader has a feed or an archive");
        match (archived.read_next(&self.headers).await, archived.height) {
            (Ok(ArchivedItem::Input(pinned)), _) => self.push_pinned_input(span, &pinned.0, pinned.1),
            (Ok(ArchivedItem::Block(block)), _) => self.push_block(span, &block),
            // The archive has ended or failed. If the validators lack the blocks too, its error is the cause.
            (Err(error), height) if archived.has_passed_origin() => self.open_feed(height).await.or(Err(error.into())),
            (Err(error), _) => Err(error.into()),
        }
    }

    fn push_block(&mut self, span: &mut Span<ChainInput>, block: &BaseBlock) -> Result<(), ReplayError> {
        self.headers.insert(block.hash, &block.header);
        if let Some(update) = block.find_chain(self.driver.chain.index()) {
            update.inputs.iter().try_for_each(|input| self.push_input(span, input, block.header.height))?;
            self.push_commitment(span, update.chain.record.commitment, block.header.height);
        }
        Ok(())
    }

    fn push_input(
        &mut self,
        span: &mut Span<ChainInput>,
        input: &BlockInput,
        height: Height,
    ) -> Result<(), ReplayError> {
        if input.number <= self.position.input.number {
            return Ok(());
        }
        // The validators can have pruned the inputs of blocks that this node has executed.
        if input.parent_hash != self.position.input.hash && !self.skip_to_executed(input.number - 1, input.parent_hash)
        {
            return Err(ReplayError::MissingInput { number: self.position.input.number + 1 });
        }
        let input = ChainInput::new(input.clone(), Some(height), self.driver.node.runtime.now());
        if !self.skip_to_executed(input.cursor.number, input.cursor.hash) {
            self.executed.clear();
            self.position.input = input.cursor;
            span.blocks.push(input);
        }
        Ok(())
    }

    fn push_commitment(&mut self, span: &mut Span<ChainInput>, commitment: Commitment, height: Height) {
        if commitment.block_number > self.position.committed_number {
            self.position.committed_number = commitment.block_number;
            span.commitments.push((commitment, height));
        }
    }

    /// Moves on to the executed state with `input_hash`, and returns whether there is one.
    fn skip_to_executed(&mut self, number: u64, input_hash: Hash) -> bool {
        let is_match = |state: &ChainState| state.header().number == number && state.header().input_hash == input_hash;
        let Some(index) = self.executed.iter().position(is_match) else { return false };
        self.position.input = self.executed[index].header().input_cursor();
        self.skipped_state = self.executed.drain(..=index).next_back();
        true
    }
}
