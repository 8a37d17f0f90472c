//! The inputs between a chain's snapshot and an origin, with their batches and the headers that they can cite.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_follower::{BaseClient, InputReader, VerificationError};
use interlane_primitives::{
    Batch, BlockInput, BlockRef, ChainIndex, ChainRecord, Hashable, Header, Height, InputCursor, Parameters, codec,
};

use crate::origin::{Provider, list_members};
use crate::segment::MAX_BASE_BYTES;
use crate::{ArchiveError, Origin, SegmentError, SourceError, list_batches};

/// A page ends with the input that brings it to this size.
const PAGE_BYTES: usize = 8 << 20;

/// One input, with all that its execution needs.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PinnedInput {
    pub input: BlockInput,
    pub batches: Vec<Batch>,
    /// Those that it can cite and that came with no earlier input, newest first.
    pub headers: Vec<Header>,
}

/// Reads a chain's inputs from its snapshot up to its record at the origin.
pub struct PinnedInputs {
    origin: Origin,
    chain: ChainIndex,
    position: InputCursor,
    /// That of the last returned input.
    anchor_height: Option<Height>,
    last: InputCursor,
    /// The validators' inputs, and what remains of their last page.
    reader: Option<(InputReader, VecDeque<BlockInput>)>,
}

impl Origin {
    /// Opens the inputs of `chain`, which exists at the origin. An abandoned chain has none. It performs no I/O.
    pub fn open_inputs(&self, chain: ChainIndex) -> PinnedInputs {
        let (settlement, snapshot) = (self.settlement(), self.find_snapshot(chain));
        let genesis =
            ChainRecord::from_genesis(settlement.network_id(), &settlement.registry().chains[usize::from(chain.0)]);
        let last = settlement.get_record(chain).expect("the chain exists").input;
        let first = if self.list_abandoned_chains().contains(&genesis.commitment.chain) { last } else { genesis.input };
        let position = snapshot.map_or(first, |manifest| manifest.header().input_cursor());
        PinnedInputs { origin: self.clone(), chain, position, anchor_height: None, last, reader: None }
    }
}

impl PinnedInputs {
    /// Returns the next inputs, and none after the last. An error ends the reading.
    ///
    /// Only the last input authenticates those from an archive, so a caller publishes no result before it has read that.
    pub async fn read_page(&mut self) -> Result<Vec<PinnedInput>, ArchiveError> {
        if self.position.number >= self.last.number {
            return Ok(Vec::new());
        }
        let name = format!("inputs-{}-{}", self.chain, self.position.number);
        let page = match self.origin.provider.clone() {
            Provider::Network(client, registry) => self.fetch_page(&client, &registry).await?,
            Provider::Archive(storage) => {
                let page: Vec<_> = self.origin.read_part(&storage, &name, MAX_BASE_BYTES).await?;
                let describe_invalid = |cause| storage.describe_invalid(&self.origin.get_part_name(&name), cause);
                (self.position, self.anchor_height) = self.verify_page(&page).map_err(describe_invalid)?;
                page
            }
        };
        self.origin.copy_part(&name, page).await
    }

    async fn fetch_page(
        &mut self,
        client: &BaseClient,
        registry: &interlane_primitives::Registry,
    ) -> Result<Vec<PinnedInput>, SourceError> {
        let (reader, inputs) = match &mut self.reader {
            Some(reader) => reader,
            None => self
                .reader
                .insert((client.open_inputs(self.chain, self.position.number, self.last).await?, VecDeque::new())),
        };
        let (mut page, mut byte_count, members) = (Vec::new(), 0, list_members(registry, self.chain));
        while byte_count < PAGE_BYTES && self.position.number < self.last.number {
            if inputs.is_empty() {
                inputs.extend(reader.next_page().await?);
            }
            let input = inputs.pop_front().expect("the reader ends with the last input");
            let digests = Vec::from_iter(list_batches(&input).iter().map(|info| info.digest));
            let batches = match digests.is_empty() {
                true => Vec::new(),
                false => interlane_availability::fetch_batches(&self.origin.network, members, &digests).await?,
            };
            let headers = fetch_cited_headers(client, input.anchor, input.anchor.height, self.anchor_height).await?;
            (self.position, self.anchor_height) = (input.to_cursor(), Some(input.anchor.height));
            let pinned = PinnedInput { input, batches, headers };
            byte_count += codec::get_encoded_length(&pinned);
            page.push(pinned);
        }
        Ok(page)
    }

    /// Returns the position and the anchor after `page`.
    fn verify_page(&self, page: &[PinnedInput]) -> Result<(InputCursor, Option<Height>), SegmentError> {
        let (mut position, mut anchor_height) = (self.position, self.anchor_height);
        let wrong_inputs = || VerificationError::WrongInputPage { chain: self.chain, last_number: self.last.number };
        for PinnedInput { input, batches, headers } in page {
            if (input.number, input.parent_hash) != (position.number + 1, position.hash) {
                return Err(wrong_inputs().into());
            }
            if !batches.iter().map(Hashable::compute_hash).eq(list_batches(input).iter().map(|info| info.digest)) {
                return Err(SegmentError::WrongBatches { index: self.chain });
            }
            let parameters = self.origin.light_client.parameters();
            verify_cited_headers(parameters, headers, input.anchor, input.anchor.height, anchor_height)?;
            (position, anchor_height) = (input.to_cursor(), Some(input.anchor.height));
        }
        if page.is_empty() || (position.number >= self.last.number && position != self.last) {
            return Err(wrong_inputs().into());
        }
        Ok((position, anchor_height))
    }
}

/// Returns how many headers from `newest` downwards cover the proof window of `lowest_anchor`, above `known_height`.
fn count_cited_headers(
    parameters: &Parameters,
    newest: Height,
    lowest_anchor: &Header,
    known_height: Option<Height>,
) -> u64 {
    let first_height = lowest_anchor.height.saturating_sub(parameters.get_effective(lowest_anchor).proof_window);
    newest - first_height.max(known_height.map_or(0, |height| height + 1)) + 1
}

/// Returns the headers that an input with an anchor from `lowest_anchor` up to `newest` can cite, newest first. Those up to
/// `known_height` are left out.
pub(crate) async fn fetch_cited_headers(
    client: &BaseClient,
    newest: BlockRef,
    lowest_anchor: Height,
    known_height: Option<Height>,
) -> Result<Vec<Header>, SourceError> {
    if known_height >= Some(newest.height) {
        return Ok(Vec::new());
    }
    let anchors = client.fetch_headers(newest, newest.height - lowest_anchor + 1).await?;
    let anchor = anchors.last().expect("the count is above 0");
    let count = count_cited_headers(client.light_client().parameters(), newest.height, anchor, known_height);
    Ok(client.fetch_headers(newest, count).await?)
}

/// Checks that the untrusted `headers` are the result of [`fetch_cited_headers`].
pub(crate) fn verify_cited_headers(
    parameters: &Parameters,
    headers: &[Header],
    newest: BlockRef,
    lowest_anchor: Height,
    known_height: Option<Height>,
) -> Result<(), VerificationError> {
    let link = |expected: BlockRef, header: &Header| {
        let parent = BlockRef { height: header.height.saturating_sub(1), hash: header.parent_hash };
        (header.compute_ref() == expected).then_some(parent)
    };
    let expected_count = match headers.iter().find(|header| header.height == lowest_anchor) {
        _ if known_height >= Some(newest.height) => Some(0),
        anchor => anchor.map(|anchor| count_cited_headers(parameters, newest.height, anchor, known_height)),
    };
    let is_valid = headers.iter().try_fold(newest, link).is_some() && expected_count == Some(headers.len() as u64);
    is_valid.then_some(()).ok_or(VerificationError::BrokenLink { height: newest.height })
}
