//! Stores what the chains still need of the blocks up to the floor: the inputs after their origins, and the headers
//! that those and later inputs can cite. A validator takes them from its own blocks or, after a rebuild, from any peer.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use interlane_follower::FetchError;
use interlane_primitives::{BlockRef, ChainIndex, Hash, Hashable, Header, Height, HistoryTable, InputCursor};
use interlane_wire::RequestError;
use interlane_wire::base::{GetHeaders, GetInputs};

use crate::archive::HeaderRecord;
use crate::validator::{Validator, convert_read_error};

/// Headers that are read and stored in one step.
const HEADER_PAGE_LENGTH: u64 = 1024;

#[derive(Debug, thiserror::Error)]
pub(crate) enum PinError {
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error(transparent)]
    Read(#[from] RequestError),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

impl Validator {
    /// Stores the pins of the finalized `history`, whose floor is a retained height, and deletes all others.
    pub async fn update_pins(self: &Arc<Self>, history: Arc<HistoryTable>) -> Result<(), PinError> {
        let floor_height = history.floor_height;
        let floor = self.run_blocking(move |validator| validator.get_settlement(floor_height)).await?;
        let mut anchors = BTreeMap::new();
        for (chain, _) in floor.registry().iter_chains() {
            let last = floor.get_record(chain).expect("every chain of the registry has a record").input;
            self.pin_inputs(chain, history.get_origin_number(chain), last, &mut anchors).await?;
        }

        // The anchor of a later input is at or above the lowest valid one.
        let lowest_height = floor.parameters().get_lowest_anchor_height(floor.header());
        let lowest = self.pin_headers(floor.head(), lowest_height).await?;
        anchors.insert(lowest.height, lowest.compute_hash());
        // By decreasing height. `oldest` is the first header of the last range.
        let (mut ranges, mut oldest) = (vec![lowest.height..=floor_height], lowest);
        for (height, hash) in anchors.into_iter().rev() {
            if height < oldest.height {
                oldest = self.pin_headers(BlockRef { height, hash }, height).await?;
                ranges.push(height..=height);
            }
            let anchor = self.run_blocking(move |validator| validator.read_any_header(height)).await?.header;
            let first_height = height.saturating_sub(self.genesis.parameters.get_effective(&anchor).proof_window);
            if first_height < oldest.height {
                oldest = self.pin_headers(oldest.compute_ref(), first_height).await?;
                let range = ranges.last_mut().expect("the floor has a range");
                *range = first_height..=*range.end();
            }
        }

        let remove_others = move |validator: &Self| {
            let archive = &validator.archive;
            archive.write_pinned_height(floor_height)?;
            for (chain, _) in floor.registry().iter_chains() {
                archive.unpin_inputs(chain, history.get_origin_number(chain))?;
            }
            let mut first_height = 0;
            for heights in ranges.into_iter().rev() {
                if first_height < *heights.start() {
                    archive.unpin_headers(first_height..=heights.start() - 1)?;
                }
                first_height = heights.end() + 1;
            }
            Ok(())
        };
        self.run_blocking(remove_others).await
    }

    /// Stores the inputs of `chain` after block `origin_number` up to `last`, and adds their anchors to `anchors`.
    async fn pin_inputs(
        self: &Arc<Self>,
        chain: ChainIndex,
        origin_number: u64,
        last: InputCursor,
        anchors: &mut BTreeMap<Height, Hash>,
    ) -> Result<(), PinError> {
        let mut end = (last.number, last.hash);
        while end.0 > origin_number {
            let request = GetInputs { chain, first_number: origin_number + 1, last_number: end.0 };
            let page = match self.run_blocking(move |validator| validator.get_inputs(request)).await {
                Ok(page) => page,
                Err(_) => self.client.fetch_input_page(chain, origin_number, end).await?,
            };
            anchors.extend(page.iter().map(|input| (input.anchor.height, input.anchor.hash)));
            end = page.last().map_or(end, |oldest| (oldest.number - 1, oldest.parent_hash));
            self.run_blocking(move |validator| validator.archive.pin_inputs(chain, &page)).await?;
        }
        Ok(())
    }

    /// Stores `last` and its ancestors down to `first_height`, and returns the header there.
    async fn pin_headers(self: &Arc<Self>, mut last: BlockRef, first_height: Height) -> Result<Header, PinError> {
        loop {
            let count = HEADER_PAGE_LENGTH.min(last.height - first_height + 1);
            let request = GetHeaders { last, count: count as u32 };
            let page = match self.run_blocking(move |validator| validator.get_headers(request)).await {
                Ok(page) => page,
                Err(_) => self.client.fetch_headers(last, count).await?,
            };
            let oldest = page.last().expect("a page has a header").clone();
            self.run_blocking(move |validator| validator.archive.pin_headers(&page)).await?;
            if oldest.height <= first_height {
                return Ok(oldest);
            }
            last = BlockRef { height: oldest.height - 1, hash: oldest.parent_hash };
        }
    }

    /// Returns the canonical header at `height`, which may be a pinned one without a certificate.
    pub fn read_any_header(&self, height: Height) -> Result<HeaderRecord, RequestError> {
        self.get_header(height).or_else(|refusal| {
            let header = self.archive.read_pinned_header(height).map_err(convert_read_error)?.ok_or(refusal)?;
            Ok(HeaderRecord { hash: header.compute_hash(), header, certificate: None })
        })
    }
}
