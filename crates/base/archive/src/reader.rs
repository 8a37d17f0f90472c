//! Verified reads from one or several archives of a network.

use std::collections::VecDeque;
use std::sync::Arc;

use interlane_follower::{LightClient, VerificationError};
use interlane_network::Network;
use interlane_primitives::{Bytes, ChainIndex, Height, Signed};
use interlane_runtime::Task;

use crate::manifest::{MANIFEST_NAME, MAX_MANIFEST_BYTES};
use crate::origin::INDEX_NAME;
use crate::segment::{PREFIX_BYTES, Prefix, SegmentBlocks, get_group_start, get_segment_name};
use crate::storage::ObjectStorage;
use crate::{ArchiveError, BaseState, Location, LocationError, LogPage, Manifest, Origin, Segment};

/// Segments that a stream downloads and verifies at once.
const PREFETCHED_SEGMENT_COUNT: usize = 3;

/// Reads each object from the first location that has a valid copy. Clones are cheap.
#[derive(Clone)]
pub struct ArchiveReader {
    network: Network,
    light_client: LightClient,
    /// Not empty.
    storages: Arc<[ObjectStorage]>,
}

/// A segment with the bytes from which it was decoded.
pub(crate) struct StoredSegment {
    pub segment: Segment,
    pub parts: [Bytes; 3],
    /// Among the reader's locations.
    pub location_index: usize,
}

impl ArchiveReader {
    /// Returns a reader of `locations`, or `None` if there is none. It sends no request.
    pub fn open(
        network: &Network,
        light_client: &LightClient,
        locations: &[Location],
    ) -> Result<Option<Self>, LocationError> {
        let storages: Vec<_> = locations
            .iter()
            .map(|location| ObjectStorage::open(network.runtime(), location))
            .collect::<Result<_, _>>()?;
        Ok((!storages.is_empty()).then(|| Self::new(network, light_client, storages)))
    }

    pub(crate) fn new(network: &Network, light_client: &LightClient, storages: Vec<ObjectStorage>) -> Self {
        Self { network: network.clone(), light_client: light_client.clone(), storages: storages.into() }
    }

    /// Returns the first success of `read`, which gets each location's index. Otherwise an outage is the preferred
    /// error, because it may hide a valid copy, and then an invalid object.
    async fn read_from_any<T, F: Future<Output = Result<T, ArchiveError>>>(
        &self,
        read: impl Fn(usize) -> F,
    ) -> Result<T, ArchiveError> {
        let mut errors = Vec::new();
        for index in 0..self.storages.len() {
            match read(index).await {
                Ok(value) => return Ok(value),
                Err(error) => errors.push(error),
            }
        }
        let get_rank = |error: &ArchiveError| (error.is_damage(), matches!(error, ArchiveError::Missing { .. }));
        Err(errors.into_iter().min_by_key(get_rank).expect("a reader has a location"))
    }

    /// Returns the manifest of each location, and teaches the light client their handovers.
    pub async fn read_manifests(&self) -> Vec<Result<Signed<Manifest>, ArchiveError>> {
        futures::future::join_all(self.storages.iter().map(|storage| self.read_manifest(storage))).await
    }

    pub(crate) async fn read_manifest(&self, storage: &ObjectStorage) -> Result<Signed<Manifest>, ArchiveError> {
        let bytes = storage.read_object(MANIFEST_NAME, MAX_MANIFEST_BYTES).await?;
        let manifest = Manifest::decode(&bytes).map_err(|cause| storage.describe_invalid(MANIFEST_NAME, cause))?;
        let (expected, actual) = (self.light_client.network_id(), manifest.value.network_id);
        if expected != actual {
            return Err(ArchiveError::WrongNetwork {
                object: storage.describe_object(MANIFEST_NAME),
                expected,
                actual,
            });
        }
        let epochs = self.light_client.epochs();
        for handover in manifest.value.handovers.iter().skip(epochs.get_newest().number as usize) {
            let result = epochs.add_handover(handover).map_err(VerificationError::from);
            result.map_err(|cause| storage.describe_invalid(MANIFEST_NAME, cause.into()))?;
        }
        Ok(manifest)
    }

    /// Returns the height after which each location's blocks start, or `None` for a location that holds no archive.
    pub(crate) async fn list_starts(&self) -> Vec<Result<Option<Height>, ArchiveError>> {
        let allow_damage = |result: Result<Height, ArchiveError>| match result {
            Err(error) if error.is_damage() => Ok(None),
            result => result.map(Some),
        };
        let find_start = |index: usize| async move {
            let storage = &self.storages[index];
            let stated = allow_damage(self.read_manifest(storage).await.map(|signed| signed.value.start_height))?;
            if stated == Some(0) {
                return Ok(stated);
            }
            // An archive with an origin can have segments from before it, which end at pruned history.
            let origin = Origin::read(&self.network, &self.light_client, storage).await;
            match allow_damage(origin.map(|origin| origin.height()))? {
                None => allow_damage(self.read_prefix(index, 1).await.map(|_| 0)),
                height => Ok(height),
            }
        };
        futures::future::join_all((0..self.storages.len()).map(find_start)).await
    }

    /// Returns the lowest height after which any location has blocks. One that does not answer may have older ones, so
    /// it is an error unless another starts at the genesis.
    pub async fn find_start(&self) -> Result<Height, ArchiveError> {
        let starts = self.list_starts().await;
        if starts.iter().any(|start| matches!(start, Ok(Some(0)))) {
            return Ok(0);
        }
        let lowest = starts.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten().min();
        lowest.ok_or_else(|| ArchiveError::Missing { object: self.storages[0].describe_object(MANIFEST_NAME) })
    }

    /// Returns the origin of each location.
    pub async fn list_origins(&self) -> Vec<Result<Origin, ArchiveError>> {
        let reads = self.storages.iter().map(|storage| Origin::read(&self.network, &self.light_client, storage));
        futures::future::join_all(reads).await
    }

    /// Returns the origin at `height`.
    pub async fn read_origin(&self, height: Height) -> Result<Origin, ArchiveError> {
        self.read_from_any(|index| async move {
            let storage = &self.storages[index];
            let origin = Origin::read(&self.network, &self.light_client, storage).await?;
            let wrong_height = VerificationError::WrongHeight { expected: height, actual: origin.height() };
            (origin.height() == height)
                .then_some(origin)
                .ok_or_else(|| storage.describe_invalid(INDEX_NAME, wrong_height.into()))
        })
        .await
    }

    async fn read_prefix(&self, index: usize, first_height: Height) -> Result<(Prefix, Bytes), ArchiveError> {
        let (storage, name) = (&self.storages[index], get_segment_name(first_height));
        let bytes = storage.read_range(&name, 0..PREFIX_BYTES).await?;
        Ok((Prefix::decode(first_height, &bytes).map_err(|cause| storage.describe_invalid(&name, cause))?, bytes))
    }

    /// Returns the verified blocks of a segment, with the bytes of its prefix and base frame.
    async fn read_blocks(
        &self,
        index: usize,
        first_height: Height,
    ) -> Result<(SegmentBlocks, [Bytes; 2]), ArchiveError> {
        let (storage, name) = (&self.storages[index], get_segment_name(first_height));
        let (prefix, prefix_bytes) = self.read_prefix(index, first_height).await?;
        let base_frame = storage.read_range(&name, prefix.get_base_range()).await?;
        let (light_client, frame) = (self.light_client.clone(), base_frame.clone());
        let result =
            self.network.runtime().compute(move || SegmentBlocks::decode(&light_client, first_height, prefix, &frame));
        Ok((result.await.map_err(|cause| storage.describe_invalid(&name, cause))?, [prefix_bytes, base_frame]))
    }

    /// The verified blocks bound the length of the batch frames, which are read after them.
    pub(crate) async fn read_segment(&self, first_height: Height) -> Result<StoredSegment, ArchiveError> {
        self.read_from_any(|location_index| async move {
            let (storage, name) = (&self.storages[location_index], get_segment_name(first_height));
            let (blocks, [prefix, base_frame]) = self.read_blocks(location_index, first_height).await?;
            let range = (prefix.len() + base_frame.len()) as u64..blocks.length;
            let frames = if range.is_empty() { Bytes::new() } else { storage.read_range(&name, range.clone()).await? };
            let parts = [prefix, base_frame, frames.clone()];
            let result = self.network.runtime().compute(move || blocks.add_batches(&frames, range.start)).await;
            let segment = result.map_err(|cause| storage.describe_invalid(&name, cause))?;
            Ok(StoredSegment { segment, parts, location_index })
        })
        .await
    }

    /// Returns the verified blocks of the segment at one location that holds `height`, which is above 0.
    async fn find_blocks(&self, index: usize, height: Height) -> Result<SegmentBlocks, ArchiveError> {
        let mut first_height = get_group_start(height);
        while let last_height = self.read_prefix(index, first_height).await?.0.last_height
            && last_height < height
        {
            first_height = last_height + 1;
        }
        let (blocks, _) = self.read_blocks(index, first_height).await?;
        // The storage can answer two reads of the prefix differently.
        match first_height + blocks.blocks.len() as u64 > height {
            true => Ok(blocks),
            false => Err(self.storages[index].describe_invalid(
                &get_segment_name(first_height),
                crate::error::describe_malformed(format!("it ends before height {height}")),
            )),
        }
    }

    /// Returns the state after the block at `height`.
    pub async fn read_state(&self, height: Height) -> Result<BaseState, ArchiveError> {
        if height == 0 {
            return Ok(BaseState::from_genesis(&self.light_client));
        }
        let mut blocks = match self.read_from_any(|index| self.find_blocks(index, height)).await {
            Err(error) if error.is_damage() => match self.read_origin(height).await {
                Err(origin_error) if origin_error.is_damage() => return Err(error),
                result => return result.map(|origin| origin.to_base_state()),
            },
            result => result?,
        };
        blocks.blocks.retain(|block| block.base.header.height <= height);
        Ok(blocks.compute_end())
    }

    /// Returns the blocks of the segment that holds `height`, which is above 0, with the batches of only `chain`.
    pub async fn read_chain_page(&self, height: Height, chain: Option<ChainIndex>) -> Result<LogPage, ArchiveError> {
        self.read_from_any(|index| async move {
            let mut blocks = self.find_blocks(index, height).await?;
            let (storage, name) = (&self.storages[index], get_segment_name(blocks.start.height() + 1));
            let mut page = LogPage { blocks: blocks.blocks, ..LogPage::default() };
            if let Some(frame) = chain.and_then(|chain| blocks.batch_frames.remove(&chain)) {
                let bytes = storage.read_range(&name, frame.range.clone()).await?;
                let result = self.network.runtime().compute(move || frame.decode_batches(&bytes)).await;
                page.batches = result.map_err(|cause| storage.describe_invalid(&name, cause))?;
            }
            Ok(page)
        })
        .await
    }

    /// Returns the segments from the one that holds `height`, which is above 0.
    pub async fn find_segments(&self, height: Height) -> Result<SegmentStream, ArchiveError> {
        let blocks = self.read_from_any(|index| self.find_blocks(index, height)).await?;
        Ok(self.stream_segments(blocks.start.height() + 1))
    }

    pub(crate) fn stream_segments(&self, first_height: Height) -> SegmentStream {
        SegmentStream { reader: self.clone(), next_height: first_height, reads: VecDeque::new() }
    }
}

type SegmentRead = Task<Result<StoredSegment, ArchiveError>>;

/// Consecutive segments, read ahead. After an error, the next call reads the same segment again.
pub struct SegmentStream {
    reader: ArchiveReader,
    next_height: Height,
    /// Each with its first height, and the unverified last height in its prefix.
    reads: VecDeque<(Height, Height, SegmentRead)>,
}

impl SegmentStream {
    /// Returns the next segment. After the last one, the error is [`ArchiveError::Missing`].
    pub async fn read_next(&mut self) -> Result<Segment, ArchiveError> {
        Ok(self.read_next_stored().await?.segment)
    }

    pub(crate) async fn read_next_stored(&mut self) -> Result<StoredSegment, ArchiveError> {
        if self.reads.front().is_some_and(|&(first_height, ..)| first_height != self.next_height) {
            self.reads.clear();
        }
        while self.reads.len() < PREFETCHED_SEGMENT_COUNT {
            let first_height = self.reads.back().map_or(self.next_height, |&(_, last_height, _)| last_height + 1);
            let reader = self.reader.clone();
            let prefix = match reader.read_from_any(|index| reader.read_prefix(index, first_height)).await {
                Ok((prefix, _)) => prefix,
                Err(error) if self.reads.is_empty() => return Err(error),
                Err(_) => break,
            };
            let read = self.reader.network.runtime().spawn(async move { reader.read_segment(first_height).await });
            self.reads.push_back((first_height, prefix.last_height, read.abort_on_drop()));
        }
        let (.., read) = self.reads.pop_front().expect("a read has been started");
        // The task is aborted only when the process stops.
        let Ok(result) = read.await else { return std::future::pending().await };
        result.inspect(|stored| self.next_height += stored.segment.page.blocks.len() as u64)
    }
}
