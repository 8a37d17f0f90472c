//! The root of a snapshot, and its check against a commitment.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_channel::{Channel, Channels};
use interlane_execution::{BlockHeader, CheckpointSummary, summarize_checkpoint};
use interlane_merkle::{KeyPrefix, MountainRange, hash_state_branch};
use interlane_primitives::{
    Bytes, ChainId, ChainIndex, ChannelRecord, Commitment, Hash, Hashable, NetworkId, QueueHead, QueueId, QueueKind,
    codec,
};

use crate::SnapshotError;

/// A stored snapshot divides the state into the largest subtrees with at most this many entries.
pub const MAX_CHUNK_ENTRIES: usize = 1 << 17;
/// Entries or changes in one response. A rollup node's chunks are its shards, which grow until they are rewritten.
pub(crate) const MAX_RESPONSE_ENTRIES: usize = 4 * MAX_CHUNK_ENTRIES;
/// Version of the manifest and of the parts. Earlier releases have written the versions up to 5, in another format.
const MANIFEST_VERSION: u8 = 6;

/// The index of the first entry that a snapshot has, for each queue that is not empty.
pub type QueueStarts = BTreeMap<QueueId, u64>;

/// One subtree of the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateChunk {
    pub depth: u8,
    /// Zero if it has no entries.
    pub hash: Hash,
}

/// Describes a snapshot. A block's commitment fixes all of it but the division of the state, and `queue_starts`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The result of `ChainState::encode_checkpoint`.
    pub checkpoint: Vec<u8>,
    /// By the peer's index.
    pub channels: BTreeMap<ChainIndex, Channel>,
    pub queue_starts: QueueStarts,
    /// In key order. They cover every key, and each one's parent has several entries.
    pub state_chunks: Vec<StateChunk>,
}

impl Hashable for Manifest {
    const DOMAIN: &'static str = "snapshot-manifest";
}

/// A manifest with the commitment that it matches.
#[derive(Clone, Debug)]
pub struct VerifiedManifest {
    manifest: Manifest,
    commitment: Commitment,
    header: BlockHeader,
    release_log: MountainRange,
    channels: Channels,
    /// Of each state chunk.
    prefixes: Vec<KeyPrefix>,
}

impl Manifest {
    pub fn encode(&self) -> Bytes {
        codec::encode_versioned(MANIFEST_VERSION, self).into()
    }

    /// Decodes untrusted `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, SnapshotError> {
        Ok(codec::decode_versioned(MANIFEST_VERSION, bytes)?)
    }

    /// Checks that this describes the block of `commitment`. Block 0 has no snapshot, because its hash binds no header.
    pub fn verify(self, network_id: NetworkId, commitment: &Commitment) -> Result<VerifiedManifest, SnapshotError> {
        let CheckpointSummary { header, flow_hash, release_log } = summarize_checkpoint(&self.checkpoint)?;
        let channels = Channels::restore(network_id, header.chain, self.channels.clone())
            .map_err(|_| SnapshotError::InvalidManifest("a channel's index is out of range"))?;
        let (state_root, prefixes) = fold_chunks(&self.state_chunks)
            .ok_or(SnapshotError::InvalidManifest("its chunks do not cover every key exactly once"))?;
        let actual = Commitment {
            chain: header.chain,
            block_number: header.number,
            input_hash: header.input_hash,
            block_hash: header.compute_hash(),
            state_root,
            outbox_root: channels.outbox_root(),
            flow_hash,
        };
        if actual != *commitment || header.number == 0 {
            return Err(SnapshotError::InvalidManifest("it does not match the finalized commitment"));
        }
        let heads = BTreeMap::from_iter(iter_queues(&channels));
        if !heads.keys().eq(self.queue_starts.keys())
            || heads.values().zip(self.queue_starts.values()).any(|(head, &start)| start > head.leaf_count)
        {
            return Err(SnapshotError::InvalidManifest("its queues are not those of its channels"));
        }
        Ok(VerifiedManifest { manifest: self, commitment: actual, header, release_log, channels, prefixes })
    }
}

/// Returns the root above `chunks` and the prefix of each, if they cover every key once.
fn fold_chunks(chunks: &[StateChunk]) -> Option<(Hash, Vec<KeyPrefix>)> {
    let (mut next_prefix, mut prefixes, mut stack) = (Some(KeyPrefix::ROOT), Vec::new(), Vec::<StateChunk>::new());
    for &chunk in chunks {
        let largest = next_prefix.filter(|largest| largest.depth() <= chunk.depth.into())?;
        let (prefix, mut subtree) = (KeyPrefix::new(largest.first_key(), chunk.depth.into()), chunk);
        next_prefix = prefix.find_successor();
        prefixes.push(prefix);
        while let Some(left) = stack.pop_if(|left| left.depth == subtree.depth) {
            subtree = StateChunk { depth: left.depth - 1, hash: hash_state_branch(&left.hash, &subtree.hash) };
        }
        stack.push(subtree);
    }
    next_prefix.is_none().then(|| (stack[0].hash, prefixes))
}

/// Iterates over the queues of `channels` that are not empty.
pub(crate) fn iter_queues(channels: &Channels) -> impl Iterator<Item = (QueueId, QueueHead)> {
    let queues = channels.iter_records().flat_map(|(_, record)| {
        let (producer, consumer) = (channels.chain(), record.peer);
        QueueKind::ALL.map(|kind| (QueueId { producer, consumer, kind }, record.get_head(kind)))
    });
    queues.filter(|(_, head)| head.leaf_count > 0)
}

/// Returns the highest start of `queue` that `credible_count` of `manifests` reach. If they come from distinct verifiers
/// of which one must be correct, the entries below it are consumed.
pub fn find_credible_start<'a>(
    queue: QueueId,
    manifests: impl Iterator<Item = &'a VerifiedManifest>,
    credible_count: usize,
) -> u64 {
    let mut starts = Vec::from_iter(manifests.filter_map(|manifest| manifest.queue_starts().get(&queue).copied()));
    starts.sort_unstable();
    starts.into_iter().nth_back(credible_count.saturating_sub(1)).unwrap_or(0)
}

impl VerifiedManifest {
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn commitment(&self) -> &Commitment {
        &self.commitment
    }

    pub fn header(&self) -> &BlockHeader {
        &self.header
    }

    pub fn channels(&self) -> &Channels {
        &self.channels
    }

    /// Returns the peaks of the release log.
    pub fn release_log(&self) -> &MountainRange {
        &self.release_log
    }

    /// Returns the source's choice, which no commitment proves.
    pub fn queue_starts(&self) -> &QueueStarts {
        &self.manifest.queue_starts
    }

    /// Returns the index of the chain `peer` and the record of the channel to it, if that was ever used.
    pub fn find_channel(&self, peer: ChainId) -> Option<(ChainIndex, &ChannelRecord)> {
        self.channels.iter_records().find(|(_, record)| record.peer == peer)
    }

    /// Iterates over the queues that are not empty.
    pub fn iter_queues(&self) -> impl Iterator<Item = (QueueId, QueueHead)> {
        iter_queues(&self.channels)
    }

    /// Iterates over the prefix and the hash of each state chunk, in key order.
    pub fn iter_chunks(&self) -> impl Iterator<Item = (KeyPrefix, Hash)> {
        self.prefixes.iter().zip(&self.manifest.state_chunks).map(|(prefix, chunk)| (*prefix, chunk.hash))
    }

    /// Returns the hash of the state chunk at exactly `prefix`.
    pub(crate) fn find_chunk(&self, prefix: KeyPrefix) -> Option<Hash> {
        let index = self.prefixes.binary_search_by_key(prefix.first_key(), |chunk| *chunk.first_key()).ok()?;
        (self.prefixes[index] == prefix).then(|| self.manifest.state_chunks[index].hash)
    }

    /// Iterates over the hashes of the state chunks that share a key with `prefix`.
    pub(crate) fn iter_overlapping_chunks(&self, prefix: KeyPrefix) -> impl Iterator<Item = Hash> {
        let count_chunks_up_to = |key: Hash| self.prefixes.partition_point(|chunk| *chunk.first_key() <= key);
        let indexes = count_chunks_up_to(*prefix.first_key()) - 1..count_chunks_up_to(prefix.compute_last_key());
        self.manifest.state_chunks[indexes].iter().map(|chunk| chunk.hash)
    }
}
