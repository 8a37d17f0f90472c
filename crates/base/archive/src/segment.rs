//! The format of a segment, and its verification. Nothing here performs I/O.
//!
//! ```text
//! prefix        version, last height, length of the next part
//! base frame    zstd: the state before the first block, the blocks, a finality proof, the lengths of the next parts
//! batch frames  zstd: one for each chain with batches, by chain index, so that a replica reads only its own
//! ```

use std::collections::{BTreeMap, HashMap};
use std::io::Read;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_follower::{BaseView, LightClient, VerificationError};
use interlane_primitives::limits::{MAX_BATCH_BYTES, MAX_BODY_BYTES, MAX_REGISTRY_BYTES};
use interlane_primitives::{
    Batch, BatchInfo, Body, Bytes, ChainIndex, FinalityProof, Hash, Hashable, Header, Height, Registry, codec,
};
use interlane_wire::base::{BaseUpdate, ChainFilter, ChainUpdate};
use rayon::prelude::*;

use crate::error::describe_malformed;
use crate::{BaseState, FinalizedBlock, LogPage, SegmentError, list_batches};

const FORMAT_VERSION: u8 = 1;
/// A segment ends at every multiple of this height, so a reader finds any block without a listing.
pub const MAX_SEGMENT_BLOCKS: u64 = 128;
/// It also ends with the block that brings its batches and updates to this size. Both limits are part of the format.
pub(crate) const SEGMENT_BYTES: u64 = 32 << 20;
/// The base frame, before and after compression: the largest bodies, three registries, and the updates.
pub(crate) const MAX_BASE_BYTES: u64 =
    MAX_SEGMENT_BLOCKS * MAX_BODY_BYTES as u64 + 3 * MAX_REGISTRY_BYTES as u64 + 2 * SEGMENT_BYTES;
/// Segments in one directory, if none ends for its size: about two hours of 50 ms blocks.
const DIRECTORY_SEGMENT_COUNT: u64 = 1024;
pub(crate) const PREFIX_BYTES: u64 = 17;
const COMPRESSION_LEVEL: i32 = 3;

/// Returns the name of the segment that starts at `first_height`.
pub(crate) fn get_segment_name(first_height: Height) -> String {
    let directory_index = first_height / (DIRECTORY_SEGMENT_COUNT * MAX_SEGMENT_BLOCKS);
    format!("v1/segments/{directory_index:08}/{first_height:013}")
}

/// Returns the highest height up to `height`, which is above 0, at which a segment starts in every archive.
pub(crate) fn get_group_start(height: Height) -> Height {
    height - (height - 1) % MAX_SEGMENT_BLOCKS
}

/// The first bytes of a segment. They are verified with the base frame.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Prefix {
    pub last_height: Height,
    base_length: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct BaseFrame {
    start: BaseState,
    blocks: Vec<StoredBlock>,
    /// Of the last block.
    finality: FinalityProof,
    batch_frame_lengths: Vec<u64>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredBlock {
    header: Header,
    body: Body,
    chains: Vec<ChainUpdate>,
    /// Present if it differs from the parent's.
    registry: Option<std::sync::Arc<Registry>>,
}

/// Consecutive finalized blocks and their batches, verified.
#[derive(Clone, Debug)]
pub struct Segment {
    /// The state before the first block.
    pub start: BaseState,
    pub page: LogPage,
}

/// The verified base frame of a segment.
pub(crate) struct SegmentBlocks {
    pub start: BaseState,
    pub blocks: Vec<FinalizedBlock>,
    pub batch_frames: BTreeMap<ChainIndex, BatchFrame>,
    /// Of the whole segment.
    pub length: u64,
}

/// Where the batches of one chain are, and what they must be.
#[derive(Clone)]
pub(crate) struct BatchFrame {
    pub range: Range<u64>,
    index: ChainIndex,
    batches: Vec<BatchInfo>,
}

impl Prefix {
    pub fn decode(first_height: Height, bytes: &[u8]) -> Result<Self, SegmentError> {
        let prefix: Self = codec::decode_versioned(FORMAT_VERSION, bytes).map_err(describe_malformed)?;
        let Self { last_height, base_length } = prefix;
        let is_valid = (first_height..=first_height.next_multiple_of(MAX_SEGMENT_BLOCKS)).contains(&last_height)
            && (1..=MAX_BASE_BYTES).contains(&base_length);
        is_valid
            .then_some(prefix)
            .ok_or_else(|| describe_malformed(format!("last_height is {last_height} and base_length {base_length}")))
    }

    pub fn get_base_range(self) -> Range<u64> {
        PREFIX_BYTES..PREFIX_BYTES + self.base_length
    }
}

impl Segment {
    /// Returns the height of the last block.
    pub fn get_last_height(&self) -> Height {
        self.start.height() + self.page.blocks.len() as u64
    }

    /// Returns the state after the last block.
    pub fn compute_end(&self) -> BaseState {
        compute_end(&self.start, &self.page.blocks)
    }

    /// Returns the object's bytes. `finality` proves the last block, and the page has all of its batches.
    pub fn encode(&self, finality: FinalityProof) -> Bytes {
        let encode_batches = |infos: Vec<BatchInfo>| {
            compress_value(&Vec::from_iter(infos.iter().map(|info| &self.page.batches[&info.digest])))
        };
        let batches = Vec::from_iter(group_batches(&self.page.blocks).into_values());
        let batch_frames: Vec<_> = batches.into_par_iter().map(encode_batches).collect();
        let mut registry_hash = self.start.header.registry_hash;
        let to_stored = |FinalizedBlock { base, body }: &FinalizedBlock| {
            let is_changed = std::mem::replace(&mut registry_hash, base.header.registry_hash) != registry_hash;
            let registry = is_changed.then(|| base.registry.clone());
            StoredBlock { header: base.header.clone(), body: body.clone(), chains: base.chains.clone(), registry }
        };
        let base_frame = compress_value(&BaseFrame {
            start: self.start.clone(),
            blocks: self.page.blocks.iter().map(to_stored).collect(),
            finality,
            batch_frame_lengths: batch_frames.iter().map(|frame| frame.len() as u64).collect(),
        });
        let last_height = self.get_last_height();
        let prefix =
            codec::encode_versioned(FORMAT_VERSION, &Prefix { last_height, base_length: base_frame.len() as u64 });
        Vec::from_iter([prefix, base_frame].into_iter().chain(batch_frames)).concat().into()
    }

    /// Verifies the untrusted `bytes` of the segment that starts at `first_height`.
    pub fn decode(light_client: &LightClient, first_height: Height, bytes: &[u8]) -> Result<Self, SegmentError> {
        let prefix = Prefix::decode(first_height, get_range(bytes, 0..PREFIX_BYTES)?)?;
        let base_frame = get_range(bytes, prefix.get_base_range())?;
        SegmentBlocks::decode(light_client, first_height, prefix, base_frame)?.add_batches(bytes, 0)
    }
}

impl SegmentBlocks {
    /// Verifies the untrusted `base_frame` of the segment that starts at `first_height`.
    pub fn decode(
        light_client: &LightClient,
        first_height: Height,
        prefix: Prefix,
        base_frame: &[u8],
    ) -> Result<Self, SegmentError> {
        let frame: BaseFrame = decompress_value(base_frame, MAX_BASE_BYTES)?;
        frame.verify_headers(light_client, first_height, prefix.last_height)?;
        let BaseFrame { start, blocks, batch_frame_lengths, .. } = frame;
        start.verify_contents()?;
        let mut view = BaseView::new(start.to_finalized(), light_client.parameters(), ChainFilter::All, true);
        let verify_block = |StoredBlock { header, body, chains, registry }| {
            if body.compute_hash() != header.body_hash {
                return Err(SegmentError::WrongBody { height: header.height });
            }
            let event = view.apply(BaseUpdate { header, certificate: None, chains, registry, is_head: false })?;
            Ok(FinalizedBlock { base: event.block, body })
        };
        let blocks = blocks.into_iter().map(verify_block).collect::<Result<Vec<_>, _>>()?;

        let (mut lengths, mut length) = (batch_frame_lengths.into_iter(), prefix.get_base_range().end);
        let mut batch_frames = BTreeMap::new();
        for (index, batches) in group_batches(&blocks) {
            let max_length = zstd::zstd_safe::compress_bound(get_max_encoded_length(&batches) as usize) as u64;
            let frame_length = lengths.next().filter(|length| (1..=max_length).contains(length));
            let range = length..length + frame_length.ok_or(SegmentError::WrongBatches { index })?;
            length = range.end;
            batch_frames.insert(index, BatchFrame { range, index, batches });
        }
        Ok(Self { start, blocks, batch_frames, length })
    }

    pub fn compute_end(&self) -> BaseState {
        compute_end(&self.start, &self.blocks)
    }

    /// Verifies all batch frames. The untrusted `bytes` are those of the segment from `offset` on.
    pub fn add_batches(self, bytes: &[u8], offset: u64) -> Result<Segment, SegmentError> {
        let decode_frame = |frame: BatchFrame| {
            frame.decode_batches(get_range(bytes, frame.range.start - offset..frame.range.end - offset)?)
        };
        let frames = Vec::from_iter(self.batch_frames.into_values()).into_par_iter().map(decode_frame);
        // The first error is reported, whichever thread finds one first.
        let batches = frames.collect::<Vec<_>>().into_iter().collect::<Result<Vec<_>, _>>()?;
        let page = LogPage { blocks: self.blocks, batches: batches.into_iter().flatten().collect() };
        Ok(Segment { start: self.start, page })
    }
}

impl BaseFrame {
    /// Checks that the start and the blocks are the finalized ones at their heights.
    fn verify_headers(
        &self,
        light_client: &LightClient,
        first_height: Height,
        last_height: Height,
    ) -> Result<(), VerificationError> {
        let last = light_client.verify_finality(&self.finality)?.block();
        let mut expected_hash = last.hash;
        for header in self.blocks.iter().rev().map(|block| &block.header).chain([&self.start.header]) {
            if header.compute_hash() != expected_hash {
                return Err(VerificationError::BrokenLink { height: header.height });
            }
            expected_hash = header.parent_hash;
        }
        for (expected, actual) in [(first_height, self.start.height() + 1), (last_height, last.height)] {
            if expected != actual {
                return Err(VerificationError::WrongHeight { expected, actual });
            }
        }
        Ok(())
    }
}

impl BatchFrame {
    /// Verifies the untrusted `bytes` of this frame.
    pub fn decode_batches(&self, bytes: &[u8]) -> Result<HashMap<Hash, Batch>, SegmentError> {
        let batches: Vec<Batch> = decompress_value(bytes, get_max_encoded_length(&self.batches))?;
        let is_expected = |(batch, info): (&Batch, &BatchInfo)| batch.compute_hash() == info.digest;
        if batches.len() != self.batches.len() || !batches.par_iter().zip(&self.batches).all(is_expected) {
            return Err(SegmentError::WrongBatches { index: self.index });
        }
        Ok(self.batches.iter().map(|info| info.digest).zip(batches).collect())
    }
}

fn compute_end(start: &BaseState, blocks: &[FinalizedBlock]) -> BaseState {
    let mut state = start.clone();
    blocks.iter().for_each(|block| state.apply_block(&block.base));
    state
}

/// Returns the batches that `blocks` order, for each chain that has any.
fn group_batches(blocks: &[FinalizedBlock]) -> BTreeMap<ChainIndex, Vec<BatchInfo>> {
    let mut batches = BTreeMap::<_, Vec<_>>::new();
    for update in blocks.iter().flat_map(|block| &block.base.chains) {
        for &info in update.inputs.iter().flat_map(list_batches) {
            batches.entry(update.chain.proof.index).or_default().push(info);
        }
    }
    batches
}

/// Only a storage group has checked the stated sizes, so a wrong one must not keep a batch out of the archive.
fn get_max_encoded_length(batches: &[BatchInfo]) -> u64 {
    const LENGTH_BYTES: u64 = size_of::<u32>() as u64;
    let stated_bytes: u64 = batches.iter().map(|info| LENGTH_BYTES + info.usage.bytes).sum();
    LENGTH_BYTES + stated_bytes + SEGMENT_BYTES.min((batches.len() * MAX_BATCH_BYTES) as u64)
}

fn get_range(bytes: &[u8], range: Range<u64>) -> Result<&[u8], SegmentError> {
    let part = bytes.get(range.start as usize..range.end as usize);
    part.ok_or_else(|| describe_malformed(format!("it ends before byte {}", range.end)))
}

pub(crate) fn compress_value(value: &impl BorshSerialize) -> Vec<u8> {
    zstd::bulk::compress(&codec::encode(value), COMPRESSION_LEVEL).expect("the output has room for any input")
}

/// Memory grows with the bytes that the frame really holds, up to `max_length`.
pub(crate) fn decompress_value<T: BorshDeserialize>(frame: &[u8], max_length: u64) -> Result<T, SegmentError> {
    let mut bytes = Vec::new();
    zstd::Decoder::with_buffer(frame)?.take(max_length + 1).read_to_end(&mut bytes)?;
    if bytes.len() as u64 > max_length {
        return Err(describe_malformed(format!("a frame holds more than {max_length} bytes")));
    }
    codec::decode(&bytes).map_err(describe_malformed)
}
