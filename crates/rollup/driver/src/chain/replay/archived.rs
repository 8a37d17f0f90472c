//! One chain's inputs, batches and base blocks from an archive.

use std::collections::HashMap;
use std::sync::Arc;

use interlane_archive::{ArchiveError, ArchiveReader, FinalizedBlock, Origin, PinnedInput, PinnedInputs, list_batches};
use interlane_follower::BaseBlock;
use interlane_primitives::{Batch, BlockInput, ChainIndex, Commitment, Hash, Hashable, Height, InputCursor};

use crate::headers::FinalizedHeaders;

pub(super) enum ArchivedItem {
    /// An input up to the archive's origin, with the chain's commitment there.
    Input(Box<(BlockInput, Commitment)>),
    Block(Arc<BaseBlock>),
}

pub(super) struct ArchivedLog {
    reader: ArchiveReader,
    chain: ChainIndex,
    /// Absent if the archive starts at the genesis.
    origin: Option<Origin>,
    pinned: Option<(PinnedInputs, std::vec::IntoIter<PinnedInput>, Commitment)>,
    /// That of the last returned block.
    pub height: Height,
    /// What remains of the current segment.
    blocks: std::vec::IntoIter<FinalizedBlock>,
    segment_batches: HashMap<Hash, Batch>,
    /// Those of the returned items, until the caller takes them.
    pub batches: HashMap<Hash, Batch>,
}

impl ArchivedLog {
    /// Opens the log after `position`, whose later inputs are said to be above `height`, and starts `headers` there.
    ///
    /// Returns `None` if the archive starts after that input, so that the chain needs the archive's snapshot first.
    pub async fn open(
        reader: &ArchiveReader,
        chain: ChainIndex,
        position: InputCursor,
        height: Height,
        headers: &FinalizedHeaders,
    ) -> Result<Option<Self>, ArchiveError> {
        let start_height = reader.find_start().await?;
        let origin = if start_height > 0 { Some(reader.read_origin(start_height).await?) } else { None };
        let mut state = reader.read_state(height.max(start_height)).await?;
        let find_later_record = |state: &interlane_archive::BaseState| {
            state.records.get(usize::from(chain.0)).copied().filter(|record| record.input.number > position.number)
        };
        // After a snapshot, the inputs that were uncommitted at `height` are below it.
        if find_later_record(&state).is_some() {
            state = reader.read_state(position.anchor.height.max(start_height)).await?;
        }
        let pinned = match (find_later_record(&state), &origin) {
            (None, _) => None,
            (Some(record), Some(origin))
                if origin.find_snapshot(chain).is_none_or(|manifest| manifest.header().number <= position.number) =>
            {
                Some((origin.open_inputs(chain), Default::default(), record.commitment))
            }
            (Some(_), _) => return Ok(None),
        };
        headers.insert(state.header.compute_hash(), &state.header);
        let (blocks, segment_batches, batches) = Default::default();
        let (reader, height) = (reader.clone(), state.height());
        Ok(Some(Self { reader, chain, origin, pinned, height, blocks, segment_batches, batches }))
    }

    /// Returns whether the next item is a block.
    pub fn has_passed_origin(&self) -> bool {
        self.pinned.is_none()
    }

    /// Returns the next item. The headers that an input can cite go into `headers`.
    pub async fn read_next(&mut self, headers: &FinalizedHeaders) -> Result<ArchivedItem, ArchiveError> {
        if let Some((inputs, page, commitment)) = &mut self.pinned {
            if page.len() == 0 {
                *page = inputs.read_page().await?.into_iter();
            }
            if let Some(PinnedInput { input, batches, headers: cited }) = page.next() {
                headers.insert_older(cited);
                self.batches.extend(list_batches(&input).iter().map(|info| info.digest).zip(batches));
                return Ok(ArchivedItem::Input((input, *commitment).into()));
            }
            self.pinned = None;
        }
        if self.blocks.len() == 0 {
            let mut page = self.reader.read_chain_page(self.height + 1, Some(self.chain)).await?;
            page.blocks.retain(|block| block.base.header.height > self.height);
            (self.blocks, self.segment_batches) = (page.blocks.into_iter(), page.batches);
        }
        let block = self.blocks.next().expect("the page has the requested height").base;
        for info in block.find_chain(self.chain).into_iter().flat_map(|update| &update.inputs).flat_map(list_batches) {
            self.batches.insert(info.digest, self.segment_batches[&info.digest].clone());
        }
        self.height = block.header.height;
        Ok(ArchivedItem::Block(block))
    }

    /// Adds the header at `height`, which an input has cited, and some of its neighbors to `headers`.
    pub async fn load_header(&self, height: Height, headers: &FinalizedHeaders) -> Result<(), ArchiveError> {
        match &self.origin {
            Some(origin) if height <= origin.height() => {
                headers.insert_older(origin.headers().to_vec());
                let mut inputs = origin.open_inputs(self.chain);
                while headers.get_header(height).is_none()
                    && let page = inputs.read_page().await?
                    && !page.is_empty()
                {
                    page.into_iter().for_each(|pinned| headers.insert_older(pinned.headers));
                }
            }
            _ if height == 0 => headers.insert_older(vec![self.reader.read_state(0).await?.header]),
            _ => {
                let blocks = self.reader.read_chain_page(height, None).await?.blocks;
                headers.insert_older(blocks.iter().map(|block| block.base.header.clone()).collect());
            }
        }
        Ok(())
    }
}
